//! Keeps on a node's disk what it has learnt about whose certificates count.

use anyhow::{Context, Result};
use std::convert::Infallible;
use std::time::Duration;
use tallow_runtime::Credentials;
use tallow_setup::{Bundle, read_access, write_access};

const RETRY_AFTER: Duration = Duration::from_secs(10);

/// The bundle's credentials, narrowed by what the node knew when it last ran.
pub fn resume(bundle: &Bundle) -> Result<Credentials> {
    let known = read_access(&bundle.settings.data_dir, bundle.genesis.charter.bank).unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read which certificates are revoked; the log will tell");
        None
    });
    bundle.credentials()?.resume(known.unwrap_or_default()).with_context(|| bundle.path.display().to_string())
}

/// Saves it now, and after each change. A full disk must not stop a signer or a gateway, so failures are only logged.
pub async fn keep_saved(bundle: Bundle, credentials: Credentials) -> Infallible {
    let mut access = credentials.access();
    loop {
        let known = access.borrow_and_update().clone();
        match write_access(&bundle.settings.data_dir, bundle.genesis.charter.bank, &known) {
            Ok(()) => access.changed().await.expect("`credentials` holds the sender"),
            Err(error) => {
                tracing::error!(%error, "cannot save which certificates are revoked");
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }
}
