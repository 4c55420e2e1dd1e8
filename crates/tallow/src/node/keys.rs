//! How a signer gets its keys, at its start and after a new seed.

use anyhow::{Result, ensure};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::time::Duration;
use tallow_protocol::Fingerprint;
use tallow_setup::{Bundle, KeySource, SignerKeys};

/// How often a source is asked for a seed that it has yet to give.
const FETCH_EVERY: Duration = Duration::from_secs(2);

/// A source on the command line comes before the bundle's, so that whoever can only edit the bundle cannot choose what a signer runs.
#[derive(Clone, Debug, clap::Args)]
pub struct KeyOptions {
    /// A file with a signer's keys, in place of what its bundle has or names
    #[arg(long, value_name = "FILE", conflicts_with = "keys_command")]
    keys_file: Option<PathBuf>,
    /// A program that prints them; repeat this for each of its arguments
    #[arg(long, value_name = "WORD")]
    keys_command: Vec<String>,
}

impl KeyOptions {
    /// The keys, checked against the bank.
    pub fn read(&self, bundle: &Bundle) -> Result<SignerKeys> {
        let keys = match (&self.keys_file, &self.keys_command[..]) {
            (Some(file), _) => KeySource::File(file.clone()).fetch(),
            (None, []) => bundle.signer_keys(),
            (None, words) => KeySource::Command(words.into()).fetch(),
        }?;
        ensure!(keys.belong_to(&bundle.genesis.charter), "keys.json is damaged, or belongs to another bank");
        Ok(keys)
    }

    /// The keys, with any seeds that the signer had earlier and has kept on its disk.
    ///
    /// Signers restart together for a new seed or program, and a slow source would keep them all from serving. So the source is
    /// asked only if this process has `inherited` no keys from before its restart.
    pub fn read_with_kept(&self, bundle: &Bundle, inherited: Option<OwnedFd>) -> Result<SignerKeys> {
        let inherited = inherited.and_then(|file| SignerKeys::from_memory_file(file).ok());
        let inherited = inherited.filter(|keys| keys.belong_to(&bundle.genesis.charter));
        let mut keys = inherited.map_or_else(|| self.read(bundle), Ok)?;
        let given = keys.seeds().len();
        for error in keys.sync_with(&bundle.settings.data_dir) {
            tracing::error!(%error, "cannot keep a copy of a seed");
        }
        if keys.seeds().len() > given {
            tracing::error!("the bundle lacks a seed that this signer has kept, so it comes from an old vault");
        }
        Ok(keys)
    }

    /// Returns the keys once the bundle lists a seed that the signer lacks, and the source of keys gives that seed.
    ///
    /// Until the bundle lists one, the source is left alone. So a source that is down or wrong cannot stop a running signer.
    pub async fn until_source_has_more(self, bundle: PathBuf, held: Vec<Fingerprint>) -> SignerKeys {
        let mut last_complaint = String::new();
        loop {
            tokio::time::sleep(FETCH_EVERY).await;
            let Ok(bundle) = Bundle::open(&bundle) else { continue };
            let wanted = Vec::from_iter(bundle.settings.seeds.iter().copied().filter(|seed| !held.contains(seed)));
            if wanted.is_empty() {
                continue;
            }
            let options = self.clone();
            let given = tokio::task::spawn_blocking(move || options.read(&bundle));
            let complaint = match given.await.expect("a panic ends the process") {
                Ok(given) if wanted.iter().any(|seed| given.seeds().contains(seed)) => return given,
                Ok(_) => "its source of keys lacks it; put vault/keys.json there".into(),
                Err(error) => format!("{error:#}"),
            };
            if complaint != last_complaint {
                tracing::error!(error = complaint, "cannot get the new seed that the bundle lists");
                last_complaint = complaint;
            }
        }
    }
}
