//! A node's TLS material, which can be replaced while it runs.

use crate::certificate::fingerprint;
use crate::{Identity, KeyedCertificate, parse_authorities};
use rustls::client::{Resumption, verify_server_name};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use std::sync::{Arc, RwLock};
use std::time::Duration;
use tallow_protocol::{Access, Fingerprint, NodeId};
use tokio::sync::watch;

const AUTHORITIES: &str = "trusted authorities";

/// Certificates are valid from 1975 to 4096. They are judged at this time in 2020, so that no wrong clock, not even one
/// that has fallen back to 1970, cuts a node off.
const FIXED_TIME: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1_600_000_000));

#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(FIXED_TIME)
    }
}

/// Why TLS material cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// The named part is not PEM.
    #[error("cannot read the {0}: {1}")]
    Pem(&'static str, pem::Error),
    /// There is no authority to trust.
    #[error("cannot use the trusted authorities: {0}")]
    Authorities(#[from] VerifierBuilderError),
    /// The parts do not fit each other, or name another node.
    #[error("the certificate does not fit this node, its key or the trusted authorities: {0}")]
    Tls(#[from] rustls::Error),
    /// They come from a bundle that is older than one that the node has had, or than the log.
    #[error(
        "this bundle's certificate is from an authority that the bank no longer trusts; \
         run `tallow bundles` with the newest vault, and copy the bundle again"
    )]
    Revoked,
}

/// Who a node is, how it proves that, and whom it trusts. Clones share replacements.
#[derive(Clone)]
pub struct Credentials {
    identity: Identity,
    tls: Arc<RwLock<Arc<Tls>>>,
    /// Narrows what `tls` accepts, and outlasts its replacement.
    access: watch::Sender<Access>,
}

impl Credentials {
    /// Checks that `own` names `identity` and comes from one of `authorities`, a list of PEM certificates.
    pub fn new(identity: Identity, authorities: &str, own: &KeyedCertificate) -> Result<Self, CredentialsError> {
        let tls = Arc::new(RwLock::new(Arc::new(Tls::new(identity, authorities, own)?)));
        let authorities = parse_authorities(authorities).map_err(|error| CredentialsError::Pem(AUTHORITIES, error))?;
        Ok(Self { identity, tls, access: watch::Sender::new(Access { authorities, ..Access::default() }) })
    }

    /// Carries on from what the node knew before it started.
    pub fn resume(self, mut known: Access) -> Result<Self, CredentialsError> {
        self.merge_into(&mut known)?;
        Ok(Self { access: watch::Sender::new(known), ..self })
    }

    /// Uses the material of `newer`, which names the same node. Peers that it does not trust are cut off.
    pub fn replace(&self, newer: &Self) -> Result<(), CredentialsError> {
        assert_eq!(self.identity, newer.identity);
        let mut known = self.access.borrow().clone();
        newer.merge_into(&mut known)?;
        self.learn(&known);
        let tls = newer.current();
        *self.tls.write().expect("no holder of the lock panics") = tls;
        Ok(())
    }

    fn merge_into(&self, known: &mut Access) -> Result<(), CredentialsError> {
        known.merge(&self.access.borrow());
        if known.trusts(self.current().issuer) { Ok(()) } else { Err(CredentialsError::Revoked) }
    }

    /// Whose certificates count, now and after each change.
    pub fn access(&self) -> watch::Receiver<Access> {
        self.access.subscribe()
    }

    pub(crate) fn learn(&self, access: &Access) {
        self.access.send_if_modified(|known| known.merge(access));
    }

    pub(crate) fn is_revoked(&self, id: NodeId, issuer: Fingerprint) -> bool {
        let access = self.access.borrow();
        access.revoked.contains(&id) || !access.trusts(issuer)
    }

    /// Whom the certificate names.
    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// Tells whether two holders have the same certificate and trust the same authorities.
    pub fn digest(&self) -> String {
        self.current().digest.to_hex()[..16].into()
    }

    pub(crate) fn current(&self) -> Arc<Tls> {
        self.tls.read().expect("no holder of the lock panics").clone()
    }
}

/// One generation of material.
pub(crate) struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    /// One for each authority, since a certificate is revoked along with the one that issued it.
    verifiers: Vec<(Fingerprint, Arc<dyn ClientCertVerifier>)>,
    /// The authority of our own certificate.
    issuer: Fingerprint,
    digest: blake3::Hash,
}

impl Tls {
    fn new(identity: Identity, authorities: &str, own: &KeyedCertificate) -> Result<Self, CredentialsError> {
        let authorities: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(authorities.as_bytes()).collect();
        let authorities = authorities.map_err(|error| CredentialsError::Pem(AUTHORITIES, error))?;
        let roots = root_store(&authorities)?;
        let certificate = CertificateDer::from_pem_slice(own.certificate.as_bytes())
            .map_err(|error| CredentialsError::Pem("certificate", error))?;
        // The parser's own error may quote the key.
        let key = PrivateKeyDer::from_pem_slice(own.key.as_bytes())
            .map_err(|_| CredentialsError::Pem("private key", pem::Error::NoItemsFound))?;

        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        provider.cipher_suites = vec![rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        provider.kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
        let provider = Arc::new(provider);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let mut verifiers = Vec::new();
        for authority in authorities.chunks(1) {
            let verifier = WebPkiClientVerifier::builder_with_provider(root_store(authority)?, provider.clone());
            verifiers.push((fingerprint(&authority[0]), verifier.build()?));
        }

        // Sessions are never resumed, so every connection is judged by today's authorities.
        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_details(provider, Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate.clone()], key)?;
        server.send_tls13_tickets = 0;

        let mut digest = blake3::Hasher::new();
        authorities.iter().chain([&certificate]).for_each(|each| _ = digest.update(each));
        let issuer = verify(&verifiers, &certificate, identity)?;
        Ok(Self { client: client.into(), server: server.into(), verifiers, issuer, digest: digest.finalize() })
    }

    /// Checks that a trusted authority issued the certificate, and to `identity`. Returns that authority.
    pub fn verify(&self, certificate: &CertificateDer, identity: Identity) -> Result<Fingerprint, rustls::Error> {
        verify(&self.verifiers, certificate, identity)
    }
}

fn root_store(authorities: &[CertificateDer<'static>]) -> Result<Arc<RootCertStore>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
    Ok(roots.into())
}

fn verify(
    verifiers: &[(Fingerprint, Arc<dyn ClientCertVerifier>)],
    certificate: &CertificateDer,
    identity: Identity,
) -> Result<Fingerprint, rustls::Error> {
    verify_server_name(&ParsedCertificate::try_from(certificate)?, &identity.server_name())?;
    let outcomes = verifiers
        .iter()
        .map(|(authority, verifier)| verifier.verify_client_cert(certificate, &[], FIXED_TIME).map(|_| *authority));
    outcomes.reduce(Result::or).unwrap_or(Err(rustls::CertificateError::UnknownIssuer.into()))
}
