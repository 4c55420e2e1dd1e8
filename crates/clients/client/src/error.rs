//! Why a client cannot be made.

use std::path::PathBuf;

/// Why a client cannot be made.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The list of gateways is empty.
    #[error("no gateway was given")]
    NoGateway,
    /// A gateway is not a URL.
    #[error("{0:?} is not an http:// or https:// URL")]
    Url(String),
    /// The same, in a list that may hold a password, any part of which may be what was taken for a URL.
    #[error(
        "a gateway is not an http:// or https:// URL; in a password, write signs such as , / ? # as %2C %2F %3F %23"
    )]
    PrivateUrl,
    /// This variable of the environment names no proxy.
    #[error("{0} is not the URL of an HTTP or SOCKS proxy, so nothing was sent")]
    Proxy(String),
    /// The file of trusted certificates is unusable.
    #[error("cannot read certificates from {0}: {1}")]
    Authority(PathBuf, String),
}
