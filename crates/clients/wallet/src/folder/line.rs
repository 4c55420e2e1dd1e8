//! The gateways that a folder remembers.

use serde::{Deserialize, Serialize};
use std::path::PathBuf;

/// How to reach the bank.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "cli", derive(clap::Args))]
pub struct Line {
    /// A gateway of the bank. Repeat it, or separate several with commas.
    #[cfg_attr(feature = "cli", arg(long = "url", value_name = "URL", value_delimiter = ',', required = true))]
    pub urls: Vec<String>,
    /// Trust these PEM certificates in place of the public web's.
    #[cfg_attr(feature = "cli", arg(long, value_name = "FILE"))]
    pub ca: Option<PathBuf>,
}

impl Line {
    /// The same, from any working folder.
    pub fn absolute(&self) -> std::io::Result<Self> {
        Ok(Self { urls: self.urls.clone(), ca: self.ca.as_ref().map(std::path::absolute).transpose()? })
    }
}
