//! The public certificate.

use crate::health::Validity;
use crate::meter::Metered;
use rustls::ServerConfig;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

/// Why a certificate cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// The chain is not PEM.
    #[error("cannot read the public certificate chain: {0}")]
    Chain(pem::Error),
    /// The key is not PEM.
    #[error("cannot read the public certificate's key: {0}")]
    Key(pem::Error),
    /// The certificate is not X.509.
    #[error("cannot read the public certificate's dates")]
    Dates,
    /// They do not match, or are of a kind that is not supported.
    #[error("cannot use the public certificate: {0}")]
    Unusable(#[from] rustls::Error),
}

/// The certificate that clients see. Clones share it.
#[derive(Clone, Debug)]
pub struct Tls {
    config: Arc<ServerConfig>,
    current: Arc<Current>,
}

#[derive(Debug)]
struct Current(RwLock<(Arc<CertifiedKey>, Validity)>);

impl Current {
    fn read(&self) -> RwLockReadGuard<'_, (Arc<CertifiedKey>, Validity)> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ResolvesServerCert for Current {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.read().0.clone())
    }
}

impl Tls {
    /// Takes a certificate chain and its key, both in PEM.
    pub fn new(chain: &str, key: &str) -> Result<Self, TlsError> {
        let mut provider = aws_lc_rs::default_provider();
        // Every client has AES-128, and processors have instructions for its SHA-256.
        provider.cipher_suites.retain(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_256_GCM_SHA384);
        // The library's default includes P-384, which costs several times as much as all the rest of a handshake.
        let kx_groups = vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1];
        let provider = Arc::new(CryptoProvider { kx_groups, ..provider });
        let current = Arc::new(Current(RwLock::new(certified(chain, key, &provider)?)));
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(current.clone());
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        // A resumed session would link a wallet's connections, which is what blind signatures are there to prevent.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Self { config: Arc::new(config), current })
    }

    /// Uses another certificate for new connections.
    pub fn replace(&self, chain: &str, key: &str) -> Result<(), TlsError> {
        let certified = certified(chain, key, self.config.crypto_provider())?;
        *self.current.0.write().unwrap_or_else(PoisonError::into_inner) = certified;
        Ok(())
    }

    pub(crate) fn validity(&self) -> Validity {
        self.current.read().1
    }

    pub(crate) fn config(&self) -> Arc<ServerConfig> {
        self.config.clone()
    }
}

fn certified(chain: &str, key: &str, provider: &CryptoProvider) -> Result<(Arc<CertifiedKey>, Validity), TlsError> {
    let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<_, _>>().map_err(TlsError::Chain)?;
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(TlsError::Key)?;
    let certified = CertifiedKey::from_der(chain, key, provider)?;
    let (_, own) = x509_parser::parse_x509_certificate(certified.end_entity_cert()?).map_err(|_| TlsError::Dates)?;
    let [from, until] =
        [own.validity().not_before, own.validity().not_after].map(|time| time.timestamp().max(0) as u64);
    Ok((Arc::new(certified), Validity { from, until }))
}

/// A TLS stream that sends no `close_notify` to a client that has sent its own, which would only draw a reset.
pub(crate) struct Session(pub(crate) TlsStream<Metered>);

impl AsyncRead for Session {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Session {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.0.get_mut().1.process_new_packets().is_ok_and(|state| state.peer_has_closed()) {
            return self.poll_flush(cx);
        }
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
