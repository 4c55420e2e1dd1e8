//! Gives a new bank's sequencers their first, empty log, at most once each.

use anyhow::{Result, anyhow, ensure};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use tallow_admin::{Founder, FounderDisk, Refusal};
use tallow_disk::{Disk, OsDisk};
use tallow_protocol::Role;
use tallow_setup::{ArchiveAccess, Bundle};

/// Is in the data folder from before the permit is used until the log is whole, so that a second run can finish.
const UNFINISHED: &str = "formatting";
/// Every user can write there, and it outlasts a reboot. Systems clear it of files a month old, by which time every
/// permit [has expired](tallow_admin::Permit::LIFE_MAX).
pub const USED_PERMITS: &str = "/var/tmp";

#[derive(Debug, clap::Args)]
pub struct Machine {
    /// The machine's folder of bundles, from machines/
    #[arg(value_name = "MACHINE")]
    pub bundles: PathBuf,
    /// A lasting folder, outside the bundles and the data, in which to record that the bank was created
    #[arg(long, value_name = "FOLDER", default_value = USED_PERMITS)]
    used_permits: PathBuf,
}

impl Machine {
    /// Formats each sequencer that may be, and returns the names of the others with the reasons.
    pub fn format(&self) -> Result<Vec<(String, Refusal)>> {
        let paths = Bundle::paths_in(&self.bundles)?;
        ensure!(!paths.is_empty(), "{} holds no bundle", self.bundles.display());
        let mut refused = Vec::new();
        let bundles: Vec<_> = paths.iter().map(|path| Bundle::open(path)).collect::<Result<_, _>>()?;
        // Before any permit is used up. Without one the bank is not new, and a node that can start must be let.
        if bundles.iter().any(|bundle| bundle.permit().is_ok_and(|permit| permit.is_some())) {
            bundles.iter().try_for_each(Bundle::check_new_data)?;
        }
        for bundle in bundles {
            if bundle.member.role == Role::Sequencer {
                refused.extend(format(&bundle, Some(&self.used_permits))?.err().map(|why| (bundle.member.name, why)));
            }
        }
        Ok(refused)
    }
}

/// `tallow format`.
pub fn run(machine: &Machine) -> Result<()> {
    machine.format()?.first().map_or(Ok(()), |(name, refusal)| Err(anyhow!(explain(name, *refusal))))
}

pub fn explain(name: &str, refusal: Refusal) -> String {
    let cause = format!("{name} gets no first log, because {refusal}.");
    if refusal == Refusal::ClockBehind {
        return format!("{cause} Mend the clock that is wrong. If it is that computer's, run `tallow init` anew.");
    }
    format!(
        "{cause}\nIf it has ever run, the bank is not new: start the node without --new-bank. An empty disk is refilled \
         from the other zones, or by `tallow recover`.\nIf the bank has never run, it holds no money: run `tallow init` in a new folder \
         with a copy of bank.toml, empty the data folders, and start from the new bundles."
    )
}

/// `used_permits` may be left out only if no copy of the bundle can exist.
pub fn format(bundle: &Bundle, used_permits: Option<&Path>) -> Result<Result<(), Refusal>> {
    let disk = match OsDisk::new(&bundle.settings.data_dir) {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => return Ok(Err(Refusal::InUse)),
        disk => disk?,
    };
    let state = match disk.list()? {
        names if names.is_empty() => FounderDisk::Empty,
        names if names.iter().any(|name| name == UNFINISHED) => FounderDisk::Interrupted,
        // Nothing else is read, so that `--new-bank` cannot fail an ordinary restart.
        _ => return Ok(Err(Refusal::InUse)),
    };
    let has_used_permit = used_permits.map_or(Ok(false), |records| bundle.has_used_permit(records))?;
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs());
    if let Err(refusal) = (Founder { disk: state, permit: bundle.permit()?, has_used_permit, now }).check() {
        return Ok(Err(refusal));
    }
    ensure!(
        ArchiveAccess::read(&bundle.path)?.is_none_or(|access| access.is_stamped),
        "an earlier release wrote the bundle of {}, so the bank would begin without its archive; run `tallow bundles`, and copy them again",
        bundle.member.name
    );
    disk.create(UNFINISHED)?;
    disk.sync_names()?;
    match bundle.use_permit(used_permits) {
        Ok(None) => {}
        Ok(Some(error)) => eprintln!("warning: the permit is deleted, but this machine has no record of it: {error}"),
        // The permit is still whole, and must be checked again next time.
        Err(error) => return forget_unfinished(&disk).and(Err(error.into())),
    }
    match tallow_sequencer::create(&disk, bundle.member.id, &bundle.genesis) {
        Ok(()) | Err(tallow_sequencer::Error::Exists) => forget_unfinished(&disk).map(Ok),
        Err(error) => Err(error.into()),
    }
}

/// A sequencer calls this before it runs, since from then on an empty log would no longer be the truth.
pub fn forget_unfinished(disk: &dyn Disk) -> Result<()> {
    if disk.list()?.iter().any(|name| name == UNFINISHED) {
        disk.remove(UNFINISHED)?;
    }
    Ok(disk.sync_names()?)
}
