//! Plain HTTP calls, with no retry of their own.

use anyhow::{Context, Result};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout, time};

const BODY_BYTES_MAX: u64 = 64 << 20;

#[derive(Clone)]
pub struct Http(ureq::Agent);

impl Http {
    /// Trusts the certificate in the PEM file `authority`, or else the public authorities.
    pub fn new(authority: Option<&Path>) -> Result<Self> {
        let read = |path: &Path| -> Result<_> { Ok(Certificate::from_pem(&std::fs::read(path)?)?) };
        let authority = authority.map(read).transpose().context("cannot read the authority's certificate")?;
        let roots = authority.map_or(RootCerts::WebPki, |certificate| [certificate].into());
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .max_redirects(0)
            .max_idle_connections(1024)
            .max_idle_connections_per_host(512)
            .proxy(None)
            .tls_config(TlsConfig::builder().root_certs(roots).unversioned_rustls_crypto_provider(provider).build());
        Ok(Self(ureq::Agent::with_parts(config.build(), DefaultConnector::default(), InlineResolver)))
    }

    /// Posts `body`, or gets the page if it is empty. Hangs up when `patience` runs out.
    pub fn call(&self, url: &str, body: &str, patience: Duration) -> Result<(u16, String), ureq::Error> {
        let mut response = if body.is_empty() {
            self.0.get(url).config().timeout_global(Some(patience)).build().call()?
        } else {
            self.0
                .post(url)
                .content_type("application/json")
                .config()
                .timeout_global(Some(patience))
                .build()
                .send(body)?
        };
        Ok((response.status().as_u16(), response.body_mut().with_config().limit(BODY_BYTES_MAX).read_to_string()?))
    }
}

/// Given a timeout, the default resolver starts a thread for every request.
#[derive(Debug)]
struct InlineResolver;

impl Resolver for InlineResolver {
    fn resolve(&self, uri: &Uri, config: &Config, timeout: NextTimeout) -> Result<ResolvedSocketAddrs, ureq::Error> {
        DefaultResolver::default().resolve(uri, config, NextTimeout { after: time::Duration::NotHappening, ..timeout })
    }
}
