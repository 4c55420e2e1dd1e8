//! Picks up new certificates and keys while a node runs. Files that are wrong are reported and change nothing.

use anyhow::{Result, ensure};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;
use tallow_http::Tls;
use tallow_protocol::{Fingerprint, Role};
use tallow_runtime::Credentials;
use tallow_setup::{Bundle, PublicTls};
use zeroize::Zeroizing;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub struct Watcher {
    bundle: Bundle,
    credentials: Credentials,
    public_tls: Option<Tls>,
    public_chain: Option<String>,
    seeds: Vec<Fingerprint>,
}

impl Watcher {
    pub fn new(bundle: Bundle, credentials: Credentials, seeds: Vec<Fingerprint>) -> Result<Self> {
        let public = bundle.settings.public_tls.as_ref().map(read_public).transpose()?;
        let public_tls = public.as_ref().map(|(chain, key)| Tls::new(chain, key)).transpose()?;
        let public_chain = public.map(|(chain, _)| chain);
        Ok(Self { bundle, credentials, public_tls, public_chain, seeds })
    }

    pub fn public_tls(&self) -> Option<Tls> {
        self.public_tls.clone()
    }

    /// Replaces certificates in place. It returns only for new signing keys or a new id, which take a restart.
    pub async fn until_restart_is_due(&mut self) {
        // The first look always reads them, since they may have changed while the node was starting.
        let mut seen = Vec::new();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if std::mem::replace(&mut seen, self.stamps()) == seen {
                continue;
            }
            match self.reload() {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => tracing::error!(error = format!("{error:#}"), "cannot use the changed files"),
            }
        }
    }

    /// Changes whenever one of the files is written, replaced or given other permissions.
    fn stamps(&self) -> Vec<Option<(u64, i64, i64)>> {
        let bundled = std::fs::read_dir(&self.bundle.path).into_iter().flatten().flatten().map(|entry| entry.path());
        let public = self.bundle.settings.public_tls.clone().into_iter().flat_map(|tls| [tls.certificate, tls.key]);
        let stamp = |path: PathBuf| path.metadata().ok().map(|file| (file.ino(), file.ctime(), file.ctime_nsec()));
        bundled.chain(public).map(stamp).collect()
    }

    fn reload(&mut self) -> Result<bool> {
        // A name that was removed and then taken back has a new id. Ids only rise, so an old bundle never counts.
        let fresh = Bundle::open(&self.bundle.path).ok();
        if let Some(successor) = fresh.as_ref().filter(|it| it.member.id > self.bundle.member.id) {
            return Ok(successor.credentials().map(|_| true)?);
        }
        let credentials = self.bundle.credentials()?;
        let is_new = credentials.digest() != self.credentials.digest();
        self.credentials.replace(&credentials)?;
        if is_new {
            tracing::info!(digest = credentials.digest(), "took up new internal certificates");
        }
        if let Some((tls, files)) = self.public_tls.as_ref().zip(self.bundle.settings.public_tls.as_ref()) {
            let (chain, key) = read_public(files)?;
            tls.replace(&chain, &key)?;
            if self.public_chain.replace(chain.clone()) != Some(chain) {
                tracing::info!("took up a new public certificate");
            }
        }
        // Keys from outside the bundle are watched apart, since their source may be slow.
        let bundle = fresh.as_ref().unwrap_or(&self.bundle);
        if self.bundle.member.role != Role::Signer || bundle.settings.key_source.is_some() {
            return Ok(false);
        }
        let keys = bundle.signer_keys()?;
        ensure!(keys.belong_to(&self.bundle.genesis.charter), "the keys belong to another bank");
        let bundled = keys.seeds();
        let is_whole = self.seeds.iter().all(|seed| bundled.contains(seed));
        ensure!(is_whole, "the keys lack a seed that this signer has, so they come from an old vault");
        Ok(bundled.len() > self.seeds.len())
    }
}

fn read_public(files: &PublicTls) -> Result<(String, Zeroizing<String>)> {
    let (chain, key) = (tallow_client::read_text(&files.certificate)?, tallow_setup::read_secret(&files.key)?);
    Ok((chain, key.trim_start_matches('\u{feff}').to_owned().into()))
}
