//! The TLS settings that every client shares.

use crate::ClientError;
use rustls::CertificateError;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use std::path::Path;
use std::sync::Arc;

/// The cryptography under TLS.
pub fn provider() -> Arc<CryptoProvider> {
    // The default also makes a post-quantum key for each connection, which a gateway does not take.
    let kx_groups = vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1, aws_lc_rs::kx_group::SECP384R1];
    Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() })
}

/// Reads the certificates of a PEM file. There must be at least one.
pub fn read_authority(path: &Path) -> Result<Vec<CertificateDer<'static>>, ClientError> {
    let text = crate::read_text(path).map_err(|error| ClientError::Authority(path.to_owned(), error.to_string()))?;
    match CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if !certificates.is_empty() => Ok(certificates),
        Ok(_) => Err(ClientError::Authority(path.to_owned(), "it holds no PEM certificate".into())),
        Err(error) => Err(ClientError::Authority(path.to_owned(), error.to_string())),
    }
}

/// If a request failed because the server's certificate was refused: why, and the remedy.
pub(crate) fn certificate_fault(error: &ureq::Error, takes_authority: bool) -> Option<String> {
    let error = match error {
        ureq::Error::Rustls(error) => error,
        ureq::Error::Io(error) => error.get_ref()?.downcast_ref()?,
        _ => return None,
    };
    let rustls::Error::InvalidCertificate(fault) = error else { return None };
    let remedy = match fault {
        // rustls has no variant of its own for this.
        CertificateError::Other(other) if format!("{other:?}").contains("CaUsedAsEndEntity") => {
            "it is an authority's, not a server's. Make it again, with `-addext basicConstraints=critical,CA:FALSE` \
             if by `openssl req -x509`"
        }
        CertificateError::UnknownIssuer if !takes_authority => {
            "a payee must serve its whole chain, and a private authority must be in the file that SSL_CERT_FILE names"
        }
        CertificateError::UnknownIssuer => {
            "serve its whole chain, or name a private authority: by `--ca`, and by `authority` in bank.toml"
        }
        CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. } => {
            "its subjectAltName must have the URL's host"
        }
        CertificateError::Expired | CertificateError::ExpiredContext { .. } => "renew it",
        _ => "check it, and this machine's clock",
    };
    Some(format!("its certificate is refused ({fault}): {remedy}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// spec-20
    #[test]
    fn only_a_gateways_user_is_told_to_name_an_authority() {
        let error = ureq::Error::Rustls(CertificateError::UnknownIssuer.into());
        assert_eq!(
            [true, false].map(|takes| certificate_fault(&error, takes).unwrap().contains("--ca")),
            [true, false]
        );
    }
}
