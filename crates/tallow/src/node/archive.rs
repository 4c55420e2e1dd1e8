//! Keeps a sequencer or a store on the archive that its bundle names, with no restart.

use anyhow::Result;
use std::path::PathBuf;
use std::time::Duration;
use tallow_archive::Archive;
use tallow_setup::{ArchiveAccess, Bundle};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// An archive, with the seconds between its bases.
pub type Opened = Option<(Archive, u64)>;

pub struct ArchiveWatcher {
    bundle: PathBuf,
    access: Option<ArchiveAccess>,
    pub at_risk: Option<u64>,
}

impl ArchiveWatcher {
    pub fn open(bundle: &Bundle) -> Result<(Self, Opened)> {
        let mut watcher = Self { bundle: bundle.path.clone(), access: None, at_risk: None };
        let opened = watcher.changed()?.flatten();
        Ok((watcher, opened))
    }

    fn changed(&mut self) -> Result<Option<Opened>> {
        let mut access = ArchiveAccess::read(&self.bundle)?;
        // A new limit comes through the log, and is no reason to open the archive again.
        self.at_risk = access.as_mut().and_then(|it| it.at_risk.take());
        if access == self.access {
            return Ok(None);
        }
        let opened = access.as_ref().map(|it| it.open().map(|archive| (archive, it.base_seconds))).transpose()?;
        tracing::info!(url = opened.as_ref().map_or("none", |(archive, _)| archive.url()), "taking up the archive");
        self.access = access;
        Ok(Some(opened))
    }

    /// A file that is wrong is reported once, and changes nothing.
    pub async fn follow(mut self, take_up: impl Fn(Opened)) {
        let mut is_reported = false;
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let changed = self.changed();
            if let (Err(error), false) = (&changed, std::mem::replace(&mut is_reported, changed.is_err())) {
                tracing::error!(error = format!("{error:#}"), "cannot use the changed archive");
            }
            changed.into_iter().flatten().for_each(&take_up);
        }
    }
}
