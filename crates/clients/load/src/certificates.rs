//! Checks a gateway's certificate for a crowd of clients.

use anyhow::Result;
use parking_lot::Mutex;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use std::sync::Arc;

/// The library's verifier, but it is not asked again what it has just accepted.
///
/// Real phones each check the chain on a processor of their own, while here thousands share a thread. The signature that ends a
/// handshake differs each time, and is always checked.
#[derive(Debug)]
pub struct Remembering {
    library: Arc<WebPkiServerVerifier>,
    accepted: Mutex<Option<Question>>,
}

/// All that the library's verdict on a chain depends on. The time is in whole seconds.
type Question = (Vec<CertificateDer<'static>>, ServerName<'static>, UnixTime);

impl Remembering {
    pub fn new(roots: RootCertStore, provider: Arc<CryptoProvider>) -> Result<Self> {
        let library = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?;
        Ok(Self { library, accepted: Mutex::default() })
    }
}

impl ServerCertVerifier for Remembering {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        issuers: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = std::iter::once(own).chain(issuers).map(|it| it.clone().into_owned()).collect();
        let question = Some((chain, name.to_owned(), now));
        if *self.accepted.lock() != question {
            self.library.verify_server_cert(own, issuers, name, ocsp, now)?;
            *self.accepted.lock() = question;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.library.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.library.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.library.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn an_accepted_certificate_vouches_for_no_other_certificate_name_or_time() {
        let [own, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["bank.test".into()]).unwrap().cert);
        let mut roots = RootCertStore::empty();
        roots.add(own.der().clone()).unwrap();
        let verifier = Remembering::new(roots, tallow_wallet::tls::provider()).unwrap();
        let accepts = |certificate: &rcgen::Certificate, name: &str, year: u64| {
            let now = UnixTime::since_unix_epoch(Duration::from_secs((year - 1970) * 365 * 86_400));
            verifier.verify_server_cert(certificate.der(), &[], &name.try_into().unwrap(), &[], now).is_ok()
        };
        for (certificate, name, year) in
            [(&other, "bank.test", 2030), (&own, "other.test", 2030), (&own, "bank.test", 1971)]
        {
            assert!(accepts(&own, "bank.test", 2030));
            assert!(!accepts(certificate, name, year) && !accepts(certificate, name, year));
        }
    }
}
