//! Posting a payment to the URL that its request names (NUT-18).

use crate::client::{roots, tls_config};
use crate::route::{self, Route};
use crate::{ClientError, attempt_limit, backoff, seeded};
use std::path::Path;
use std::time::{Duration, Instant};

/// So much of a payee's reply is passed on.
const REPLY_CHARS_MAX: usize = 200;
/// An attempt gets this long, however little patience is left.
const ATTEMPT_MIN: Duration = Duration::from_secs(2);

/// What a payee made of a payment. Only the bank can say who has the coins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// It answered with a 2xx other than 202, which promises nothing.
    Accepted,
    /// It answered with a 4xx and a JSON object. The reason is a stranger's text.
    Refused(String),
    /// It gave none, for this reason.
    Unknown(String),
}

/// Where a payment is posted.
#[derive(Debug)]
pub struct Payee {
    route: Route,
    path: String,
}

impl Payee {
    /// It is reached through the same proxies as a bank. Its certificate must be from an authority in `SSL_CERT_FILE`,
    /// or from the public web if that is not set.
    pub fn new(url: &str) -> Result<Self, ClientError> {
        let bad = || ClientError::Url(url.into());
        let uri: ureq::http::Uri = url.parse().map_err(|_| bad())?;
        let origin = format!("{}://{}", uri.scheme_str().ok_or_else(bad)?, uri.authority().ok_or_else(bad)?);
        let authority =
            std::env::var_os("SSL_CERT_FILE").filter(|it| !it.is_empty() && uri.scheme_str() == Some("https"));
        let mut route = Route::new(
            &origin,
            &Route::parse(&origin).ok_or_else(bad)?,
            tls_config(roots(authority.as_deref().map(Path::new))?),
            &route::from_process,
        )?;
        // The bank's own authority must not be able to pose as any payee.
        route.takes_authority = false;
        Ok(Self { route, path: uri.path_and_query().map_or("/", |path| path.as_str()).into() })
    }

    /// Posts the body until the answer is final or `patience` runs out.
    pub fn deliver(&self, body: &[u8], patience: Duration) -> Delivery {
        let (began, mut jitter, mut failures) = (Instant::now(), seeded(), 0);
        loop {
            let limit = patience.saturating_sub(began.elapsed()).clamp(ATTEMPT_MIN, attempt_limit(1));
            let doubt = match self.route.exchange(&self.path, Some(body), limit).map(|reply| (reply.status, reply.body))
            {
                Ok((status @ (202 | 408 | 429 | 500..), _)) => format!("the payee answered with HTTP {status}"),
                Ok((200..300, _)) => return Delivery::Accepted,
                Ok((status, reply)) => {
                    let json: serde_json::Value = serde_json::from_slice(&reply).unwrap_or_default();
                    // A redirect or a web page may be a proxy's, or come after the payee has kept the coins.
                    if status < 400 || !json.is_object() {
                        return Delivery::Unknown(format!(
                            "the payee's address answered with HTTP {status}, and no refusal in JSON"
                        ));
                    }
                    let detail = json["detail"].as_str().map(|detail| format!("{detail:.REPLY_CHARS_MAX$}"));
                    return Delivery::Refused(detail.unwrap_or(format!("HTTP {status}")));
                }
                Err(doubt) => doubt,
            };
            failures += 1;
            let pause = backoff(failures, &mut jitter);
            if began.elapsed() + pause >= patience {
                return Delivery::Unknown(doubt);
            }
            std::thread::sleep(pause);
        }
    }
}
