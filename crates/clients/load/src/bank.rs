//! The bank under test.

use crate::coins::Secrets;
use crate::keysets::Keysets;
use crate::transport::Gateway;
use std::path::PathBuf;
use tallow_curve::schnorr;
use tallow_wallet::Client;

/// What the folder named by [`Args::dir`] holds.
#[derive(Debug)]
pub struct OwnBank {
    /// The gateways' URLs.
    pub gateways: Vec<String>,
    /// The certificates that vouch for them, if the public web's do not.
    pub authority: Option<PathBuf>,
    /// Signs the notes that fund the run.
    pub treasury: schnorr::SecretKey,
    /// Whether the bank is only for trials.
    pub is_dev: bool,
}

/// The mint under test, and what all threads share about it.
pub struct Bank {
    pub client: Client,
    pub gateways: Vec<Gateway>,
    pub keysets: Keysets,
    pub secrets: Secrets,
}
