//! What the server says to a request, over either version of HTTP.

use crate::worker::Worker;
use bytes::Bytes;
use http::StatusCode;
use http::header::{self, HeaderName, HeaderValue};
use std::cell::RefCell;
use std::time::{Duration, Instant, SystemTime};
use tallow_cashu::treasury::SIGNATURE_HEADER;
use tallow_gateway::Response;

/// A longer body is written in pieces, so that the libraries hold little of it and it can still be evicted.
pub(crate) const CHUNK_BYTES_MAX: usize = 16 << 10;
const RETRY_AFTER_SECONDS_MAX: u16 = 5;

type Header = (HeaderName, HeaderValue);

const fn fixed(name: HeaderName, value: &'static str) -> Header {
    (name, HeaderValue::from_static(value))
}

/// Any page may call the bank, since no request carries credentials that a browser would add by itself.
///
/// A cache may keep an answer that does not forbid it, and every answer can change. Even a keyset's keys come with `active`.
static ANSWER: [Header; 2] =
    [fixed(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"), fixed(header::CACHE_CONTROL, "no-store")];
static JSON: Header = fixed(header::CONTENT_TYPE, "application/json");
static BINARY: Header = fixed(header::CONTENT_TYPE, "application/octet-stream");
static PREFLIGHT: [Header; 5] = [
    fixed(header::CACHE_CONTROL, "max-age=86400"),
    fixed(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    fixed(header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
    fixed(header::ACCESS_CONTROL_ALLOW_HEADERS, "*"),
    fixed(header::ACCESS_CONTROL_MAX_AGE, "86400"),
];
static UPGRADE: [Header; 2] = [fixed(header::CONNECTION, "Upgrade"), fixed(header::UPGRADE, "websocket")];

pub(crate) enum Reply {
    Json(Response),
    Preflight,
    /// Accepts a WebSocket, with this key.
    Upgrade(HeaderValue),
}

impl Reply {
    pub(crate) fn status(&self) -> StatusCode {
        match self {
            Self::Json(response) => StatusCode::from_u16(response.status).expect("the gateway's statuses are valid"),
            Self::Preflight => StatusCode::NO_CONTENT,
            Self::Upgrade(_) => StatusCode::SWITCHING_PROTOCOLS,
        }
    }

    pub(crate) fn body(&self) -> Option<&Bytes> {
        if let Self::Json(response) = self { Some(&response.body) } else { None }
    }

    /// Gives each of its headers, but for those that say where it ends.
    pub(crate) fn headers(&self, worker: &Worker, mut add: impl FnMut(&HeaderName, &HeaderValue)) {
        match self {
            Self::Json(response) => {
                let media_type = if response.is_binary { &BINARY } else { &JSON };
                [media_type].into_iter().chain(&ANSWER).for_each(|(name, value)| add(name, value));
                response.allow.inspect(|methods| add(&header::ALLOW, &HeaderValue::from_static(methods)));
                if let Some(signature) = &response.signature {
                    let value = signature.to_string().try_into().expect("hex is plain text");
                    add(&HeaderName::from_static(SIGNATURE_HEADER), &value);
                }
                if response.status == StatusCode::SERVICE_UNAVAILABLE {
                    let seconds = worker.front.with(|_, cx| cx.random.u16(1..=RETRY_AFTER_SECONDS_MAX));
                    add(&header::RETRY_AFTER, &seconds.into());
                    add(&header::ACCESS_CONTROL_EXPOSE_HEADERS, &HeaderValue::from_static("retry-after"));
                } else if response.status == StatusCode::UPGRADE_REQUIRED {
                    // It must name the protocol (RFC 9110, 15.5.22).
                    UPGRADE.iter().for_each(|(name, value)| add(name, value));
                    add(&header::SEC_WEBSOCKET_VERSION, &HeaderValue::from_static("13"));
                }
            }
            Self::Preflight => PREFLIGHT.iter().for_each(|(name, value)| add(name, value)),
            Self::Upgrade(key) => {
                UPGRADE.iter().for_each(|(name, value)| add(name, value));
                add(&header::SEC_WEBSOCKET_ACCEPT, key);
            }
        }
        worker.date.with(worker.tasks.now(), |date| add(&header::DATE, date));
    }
}

/// The value of the `Date` header, and until when it is fresh.
#[derive(Default)]
pub(crate) struct Date(RefCell<Option<(HeaderValue, Instant)>>);

impl Date {
    fn with(&self, now: Instant, call: impl FnOnce(&HeaderValue)) {
        let mut date = self.0.borrow_mut();
        date.take_if(|(_, until)| now >= *until);
        let format = || httpdate::fmt_http_date(SystemTime::now()).try_into().expect("a date is plain text");
        call(&date.get_or_insert_with(|| (format(), now + Duration::from_secs(1))).0);
    }
}
