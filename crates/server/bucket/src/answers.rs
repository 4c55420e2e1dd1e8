//! Carries the S3 library's requests, and passes on only those answers that mean what the library takes them for.
//!
//! It would take any 404 for an absent object, any 409 for a name that is taken, and any well-formed page for an empty
//! listing. A proxy gives all three, and the archive would act on each as on a fact.

use bytes::BytesMut;
use futures_util::TryStreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// How long a server may be silent.
pub const SILENCE_MAX: Duration = Duration::from_secs(10);
/// The kernel takes megabytes of an upload at once, so its progress does not show. It gets the time that it takes at this rate.
const UPLOAD_BYTES_PER_SECOND_MIN: u64 = 32 << 10;
/// Failures close no connections that are younger than this, or a busy server would get a handshake with each retry.
const CLIENT_LIFE_MIN: Duration = Duration::from_secs(2);
/// How much of an answer is searched, and quoted in an error.
const EXCERPT_BYTES: usize = 300;

#[derive(Debug, Default)]
pub struct Connector {
    /// Is set whenever the server may have refused a request for its credentials.
    pub is_refused: Arc<AtomicBool>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // The library's timers run while bytes move, and would cut off a large object on a slow line.
        let options = options.clone().with_timeout_disabled().with_read_timeout_disabled();
        Ok(HttpClient::new(Carrier { options, client: Mutex::default(), is_refused: self.is_refused.clone() }))
    }
}

#[derive(Debug)]
struct Carrier {
    options: ClientOptions,
    is_refused: Arc<AtomicBool>,
    /// Made at the first call, so that a machine without certificates has a bucket that is down, and still starts its nodes.
    /// It is kept with the time at which it was made.
    client: Mutex<Option<(HttpClient, Instant)>>,
}

impl Carrier {
    fn client(&self) -> Result<(HttpClient, Instant), HttpError> {
        let mut kept = self.client.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(client) = &*kept {
            return Ok(client.clone());
        }
        let client = ReqwestConnector::default().connect(&self.options);
        let client = client.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        Ok(kept.insert((client, Instant::now())).clone())
    }
}

#[async_trait::async_trait]
impl HttpService for Carrier {
    /// A failure closes the client's connections, which would otherwise stay with an address that gives errors although the
    /// server's name has moved. The library looks the name up for each new connection, and takes its addresses at random.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (client, made) = self.client()?;
        let answer = carry(&client, request).await;
        // Amazon answers an expired session with a 400.
        if answer.as_ref().is_ok_and(|it| matches!(it.status().as_u16(), 400 | 401 | 403)) {
            self.is_refused.store(true, Ordering::Relaxed);
        }
        let is_sound = |status: u16| matches!(status, 200..300 | 404 | 412 | 416);
        if !answer.as_ref().is_ok_and(|it| is_sound(it.status().as_u16())) && made.elapsed() >= CLIENT_LIFE_MIN {
            self.client.lock().unwrap_or_else(PoisonError::into_inner).take_if(|(_, kept)| *kept == made);
        }
        answer
    }
}

async fn carry(client: &HttpClient, request: HttpRequest) -> Result<HttpResponse, HttpError> {
    let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
    let upload = Duration::from_secs(request.body().content_length() as u64 / UPLOAD_BYTES_PER_SECOND_MIN);
    let (head, body) = within(SILENCE_MAX + upload, client.execute(request)).await?.into_parts();
    let (mut parts, mut body) = (body.bytes_stream(), BytesMut::new());
    while let Some(part) = within(SILENCE_MAX, parts.try_next()).await? {
        body.extend_from_slice(&part);
    }

    let text = String::from_utf8_lossy(&body[..body.len().min(EXCERPT_BYTES)]);
    let is_page = head.headers.get("content-type").is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
    let kind = match head.status.as_u16() {
        200..300 if is_listing && !text.contains("<ListBucketResult") => HttpErrorKind::Decode,
        200..300 if !is_listing && is_page && !body.is_empty() => HttpErrorKind::Decode,
        404 if !text.contains("<Code>NoSuchKey</Code>") => HttpErrorKind::Decode,
        // Nothing was written. The library repeats a request that fails with this kind.
        409 => HttpErrorKind::Request,
        _ => return Ok(HttpResponse::from_parts(head, body.freeze().into())),
    };
    Err(HttpError::new(kind, io::Error::other(format!("unexpected answer, {}: {text:?}", head.status))))
}

async fn within<T>(limit: Duration, step: impl Future<Output = Result<T, HttpError>>) -> Result<T, HttpError> {
    let silence = |_| HttpError::new(HttpErrorKind::Timeout, io::Error::other("the server has fallen silent"));
    tokio::time::timeout(limit, step).await.map_err(silence)?
}
