//! How the bank proves to an S3 server who it is: by an access key, or by a role that it gets for a token.
//!
//! A builder that is given neither would ask the machine's metadata address for credentials, and so act as whatever the
//! machine may be. [`S3Credentials`] has no such case, and no builder here reads the environment.

use object_store::StaticCredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use zeroize::Zeroize;

/// The source of the credentials that sign requests.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum S3Credentials {
    /// An access key that does not expire.
    Key {
        /// Its id.
        key_id: String,
        /// Its secret.
        secret: String,
    },
    /// Credentials that last an hour, from `AssumeRoleWithWebIdentity`.
    Role(WebIdentity),
}

/// A role, and how to get its credentials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebIdentity {
    /// The role's ARN.
    pub role: String,
    /// The `https` URL of the server that exchanges a token for credentials.
    pub sts_endpoint: String,
    /// The file that holds the token. It is read again for each exchange, so the platform may replace it.
    pub token_file: String,
}

impl WebIdentity {
    /// The variable by which a process names another token file, as an operator's command must. AWS's tools use it too.
    pub const TOKEN_FILE_VARIABLE: &str = "AWS_WEB_IDENTITY_TOKEN_FILE";
}

impl S3Credentials {
    /// An access key.
    pub fn key(key_id: impl Into<String>, secret: impl Into<String>) -> Self {
        Self::Key { key_id: key_id.into(), secret: secret.into() }
    }

    pub(crate) fn builder(&self) -> AmazonS3Builder {
        match self {
            Self::Key { key_id, secret } => {
                let key = AwsCredential { key_id: key_id.clone(), secret_key: secret.clone(), token: None };
                AmazonS3Builder::new().with_credentials(Arc::new(StaticCredentialProvider::new(key)))
            }
            Self::Role(WebIdentity { role, sts_endpoint, token_file }) => {
                let other_file = std::env::var(WebIdentity::TOKEN_FILE_VARIABLE).ok().filter(|it| !it.is_empty());
                AmazonS3Builder::new()
                    .with_config(AmazonS3ConfigKey::WebIdentityTokenFile, other_file.as_ref().unwrap_or(token_file))
                    .with_config(AmazonS3ConfigKey::RoleArn, role)
                    .with_config(AmazonS3ConfigKey::RoleSessionName, "tallow")
                    .with_config(AmazonS3ConfigKey::StsEndpoint, sts_endpoint)
                    // The library never asks this while it has a role. If a later version did, the request would go to
                    // the plan's server, where `tests/role.rs` would see it.
                    .with_metadata_endpoint(sts_endpoint)
            }
        }
    }
}

impl fmt::Debug for S3Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Key { key_id: name, .. } | Self::Role(WebIdentity { role: name, .. }) => f.write_str(name),
        }
    }
}

impl Drop for S3Credentials {
    fn drop(&mut self) {
        if let Self::Key { secret, .. } = self {
            secret.zeroize();
        }
    }
}
