//! Reading a request's parts, with every mistake reported as a [`Problem`].

use crate::listen::Connection;
use crate::problem::{Code, Problem, Reply};
use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Body as _;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;

const BODY_BYTES_MAX: usize = 128 << 10;
const BODY_PATIENCE: Duration = Duration::from_secs(30);

pub struct Path<T>(pub T);
pub struct Query<T>(pub T);
/// A body of JSON, whatever its media type says, since `curl -d` calls it a form.
pub struct Input<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Reply<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|error| Code::InvalidRequest.because(error.body_text()))
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|error| Code::InvalidRequest.because(error.body_text()))
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Input<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Reply<Self> {
        let json = axum::Json::from_bytes(&bytes(request.into_body()).await?);
        // The parser quotes what it rejects, which may be a token.
        json.map(|json| Self(json.0))
            .map_err(|error| Code::InvalidRequest.because(tallow_wallet::secrets::hide(&error.body_text())))
    }
}

pub async fn bytes(body: Body) -> Reply<Bytes> {
    let too_large = || Code::TooLarge.because(format!("a body has {BODY_BYTES_MAX} bytes at most"));
    if body.size_hint().lower() > BODY_BYTES_MAX as u64 {
        return Err(too_large());
    }
    match tokio::time::timeout(BODY_PATIENCE, Limited::new(body, BODY_BYTES_MAX).collect()).await {
        Ok(Ok(body)) => Ok(body.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(too_large()),
        Ok(Err(_)) => Err(Code::InvalidRequest.because("the body was cut short")),
        Err(_) => Err(Code::TooSlow.because("the body took too long")),
    }
}

/// Notes that the request has shown a shop's key or an order's link.
pub fn trust(parts: &Parts) {
    parts.extensions.get::<Arc<Connection>>().inspect(|connection| connection.trust());
}
