//! How the URL that a payment request names is reached.

use crate::ClientError;
use crate::client::{roots, tls_config};
use crate::route::{self, Route};
use std::path::Path;
use std::time::Duration;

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

    /// Makes one attempt, and returns the reply's status and bytes.
    pub(crate) fn post(&self, body: &[u8], limit: Duration) -> Result<(u16, Vec<u8>), String> {
        self.route.exchange(&self.path, Some(body), limit).map(|reply| (reply.status, reply.body))
    }
}
