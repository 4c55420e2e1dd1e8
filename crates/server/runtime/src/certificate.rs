//! What a certificate says, and the authority that issues it.
//!
//! Certificates do not expire, because a wrong clock must not stop a bank. A node loses its access when it leaves the
//! list of members, and everything else does when the authority is replaced.

use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, ServerName};
use std::fmt;
use tallow_cashu::Hex;
use tallow_protocol::{Authorities, Fingerprint, NodeId, Role};
use zeroize::Zeroizing;

/// Whom a certificate names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The bank's id.
    pub bank: Fingerprint,
    /// What the holder may do.
    pub role: Role,
    /// The node.
    pub id: NodeId,
}

impl Identity {
    /// The holders of `admin/`, who share an id that no member has.
    pub fn admin(bank: Fingerprint) -> Self {
        Self { bank, role: Role::Admin, id: tallow_protocol::ADMIN }
    }

    pub(crate) fn server_name(&self) -> ServerName<'static> {
        self.to_string().try_into().expect("every label is short and alphanumeric")
    }
}

/// The DNS name in the certificate. It is compared, never resolved.
impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node-{}.{}.{}.tallow.invalid", self.id, self.role.name(), self.bank)
    }
}

/// A certificate and its private key, in PEM.
pub struct KeyedCertificate {
    /// The certificate.
    pub certificate: String,
    /// The key.
    pub key: Zeroizing<String>,
}

impl KeyedCertificate {
    /// How the log names this certificate, if it is an authority's.
    pub fn fingerprint(&self) -> Result<Fingerprint, pem::Error> {
        Ok(fingerprint(&CertificateDer::from_pem_slice(self.certificate.as_bytes())?))
    }
}

pub(crate) fn fingerprint(certificate: &CertificateDer) -> Fingerprint {
    Hex(*blake3::hash(certificate).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Begins the line that numbers a list of authorities. PEM allows text outside its blocks, and having the number in the
/// same file means that a copy cannot deliver one without the other.
const VERSION_PREFIX: &str = "Version: ";

/// Lists authorities for [`Credentials::new`](crate::Credentials::new). `certificates` are theirs, in order.
pub fn list_authorities(authorities: &Authorities, certificates: &[&str]) -> String {
    let heading = authorities.is_numbered().then(|| format!("{VERSION_PREFIX}{}\n", authorities.version));
    heading.unwrap_or_default() + &certificates.concat()
}

/// Reads what [`list_authorities`] wrote.
pub fn parse_authorities(text: &str) -> Result<Authorities, pem::Error> {
    let version = text.lines().find_map(|line| line.strip_prefix(VERSION_PREFIX)?.trim().parse().ok());
    let trusted = CertificateDer::pem_slice_iter(text.as_bytes()).map(|certificate| Ok(fingerprint(&certificate?)));
    let trusted: Vec<_> = trusted.collect::<Result<_, pem::Error>>()?;
    if trusted.is_empty() {
        return Err(pem::Error::NoItemsFound);
    }
    Ok(Authorities { version: version.unwrap_or(0), trusted })
}

/// Issues one bank's certificates.
pub struct Authority {
    params: CertificateParams,
    key: KeyPair,
}

impl Authority {
    /// An authority with a fresh key.
    pub fn generate() -> Result<Self, rcgen::Error> {
        Ok(Self::with_key(KeyPair::generate()?))
    }

    /// The authority whose [key](Self::export) this is.
    pub fn from_key(pem: &str) -> Result<Self, rcgen::Error> {
        Ok(Self::with_key(KeyPair::from_pem(pem)?))
    }

    fn with_key(key: KeyPair) -> Self {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Tallow internal authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
        Self { params, key }
    }

    /// Its own certificate, which nodes trust, and its key, which none of them gets.
    pub fn export(&self) -> Result<KeyedCertificate, rcgen::Error> {
        let certificate = self.params.self_signed(&self.key)?.pem();
        Ok(KeyedCertificate { certificate, key: self.key.serialize_pem().into() })
    }

    /// A fresh key, and a certificate that ties it to `identity`.
    pub fn issue(&self, identity: Identity) -> Result<KeyedCertificate, rcgen::Error> {
        let mut params = CertificateParams::new([identity.to_string()])?;
        params.distinguished_name.push(DnType::CommonName, format!("{} {}", identity.role.name(), identity.id));
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &Issuer::from_params(&self.params, &self.key))?.pem();
        Ok(KeyedCertificate { certificate, key: key.serialize_pem().into() })
    }
}
