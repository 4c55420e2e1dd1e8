//! A port's certificate, which is renewed by replacing its two files.

use crate::lock;
use anyhow::{Context, Result};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::NoServerSessionStorage;
use std::path::{Path, PathBuf, absolute};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio_rustls::TlsAcceptor;

/// How often the files are read again.
const READ_EVERY: Duration = Duration::from_secs(2);

pub struct Tls {
    /// The certificate with its chain, and the private key.
    paths: [PathBuf; 2],
    acceptor: Mutex<TlsAcceptor>,
}

fn read(paths: &[PathBuf; 2]) -> Result<[String; 2]> {
    let read = |path: &Path| tallow_wallet::read_text(path).with_context(|| format!("cannot read {}", path.display()));
    Ok([read(&paths[0])?, read(&paths[1])?])
}

fn acceptor(paths: &[PathBuf; 2], [chain, key]: &[String; 2]) -> Result<TlsAcceptor> {
    let [chain_path, key_path] = paths.each_ref().map(|path| path.display());
    let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<Vec<_>, _>>().ok();
    let chain = chain.filter(|it| !it.is_empty()).with_context(|| format!("{chain_path} holds no PEM certificate"))?;
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).ok();
    let key = key.with_context(|| format!("{key_path} holds no unencrypted PEM private key"))?;
    let mut config = ServerConfig::builder_with_provider(tallow_client::tls::provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| format!("cannot use {chain_path} with the key in {key_path}"))?;
    // A resumed session would link a payer's purchases.
    (config.session_storage, config.send_tls13_tickets) = (Arc::new(NoServerSessionStorage {}), 0);
    Ok(Arc::new(config).into())
}

impl Tls {
    /// Reads the files now, and then keeps following them. The paths may be relative to a working folder that later changes.
    pub fn open(certificate: &Path, key: &Path) -> Result<Arc<Self>> {
        let paths = [absolute(certificate)?, absolute(key)?];
        let texts = read(&paths)?;
        let tls = Arc::new(Self { acceptor: acceptor(&paths, &texts)?.into(), paths });
        let follower = tls.clone();
        std::thread::Builder::new().name("certificate".into()).spawn(move || follower.follow(texts))?;
        Ok(tls)
    }

    /// The two files are not replaced in one step, so a pair that does not fit leaves the last good one in use.
    fn follow(&self, first: [String; 2]) {
        let mut last = Some(first);
        loop {
            std::thread::sleep(READ_EVERY);
            let texts = read(&self.paths);
            if texts.as_ref().ok() == last.as_ref() {
                continue;
            }
            last = texts.as_ref().ok().cloned();
            match texts.and_then(|texts| acceptor(&self.paths, &texts)) {
                Ok(acceptor) => *lock(&self.acceptor) = acceptor,
                Err(error) => tracing::warn!(error = format!("{error:#}"), "keeps its earlier certificate"),
            }
        }
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        lock(&self.acceptor).clone()
    }
}
