//! Keeps a sequencer or a store on the archive that its bundle names, with no restart.

use super::staged::OwnProgram;
use anyhow::Result;
use std::path::PathBuf;
use std::time::Duration;
use tallow_archive::{Archive, Schedule};
use tallow_protocol::Role;
use tallow_setup::{ArchiveAccess, Bundle, program};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// An archive, with how often it gets bases and scrubs.
pub type Opened = Option<(Archive, Schedule)>;

pub struct ArchiveWatcher {
    bundle: PathBuf,
    access: Option<ArchiveAccess>,
    /// Whether it heeds that a bundle has no stamp.
    needs_stamp: bool,
    pub at_risk: Option<u64>,
}

impl ArchiveWatcher {
    pub fn open(bundle: &Bundle) -> Result<(Self, Opened)> {
        // Only a leader tells the log where the archive is.
        let needs_stamp = bundle.member.role == Role::Sequencer && !is_from_upgrade(bundle)?;
        let mut watcher = Self { bundle: bundle.path.clone(), access: None, needs_stamp, at_risk: None };
        let opened = watcher.changed()?.flatten();
        Ok((watcher, opened))
    }

    fn changed(&mut self) -> Result<Option<Opened>> {
        let mut access = ArchiveAccess::read(&self.bundle)?;
        // A new limit comes through the log, and is no reason to open the archive again.
        self.at_risk = access.as_mut().and_then(|it| it.at_risk.take());
        access.iter_mut().for_each(|it| it.is_stamped |= !self.needs_stamp);
        if access == self.access {
            return Ok(None);
        }
        let open = |it: &ArchiveAccess| {
            it.open().map(|archive| (if it.is_stamped { archive } else { archive.unstamped() }, it.schedule()))
        };
        let opened = access.as_ref().map(open).transpose()?;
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

/// Whether an earlier release has written the bundle, and has put this very program in it. Then `tallow upgrade` has had it copied
/// from the operator's folder, which is all that a stamp shows.
fn is_from_upgrade(bundle: &Bundle) -> Result<bool> {
    if ArchiveAccess::read(&bundle.path)?.is_none_or(|access| access.is_stamped) {
        return Ok(false);
    }
    let staged = program::staged_in(&bundle.path)?;
    Ok(!staged.is_empty() && OwnProgram::open()?.fingerprint().is_some_and(|own| staged.contains_key(&own)))
}
