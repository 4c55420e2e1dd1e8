//! The manifest: which runs are live, and the checkpoint that they amount to.
//!
//! Losing it would lose the whole store, so its file holds it twice, each half under its own checksum.

use super::census::Census;
use super::run::Summary;
use super::{MANIFEST_VERSION, RunId};
use crate::Error;
use crate::epochs::Stages;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use tallow_disk::{Disk, is_damage};
use tallow_protocol::{Positions, SlotSet, Slots};

pub(crate) const MANIFEST: &str = "manifest";
const MAGIC: [u8; 8] = *b"TallowMf";

/// What a checkpoint fixes, apart from the records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settled {
    /// The owner's. Missing before the first checkpoint.
    pub note: Option<Arc<[u8]>>,
    pub stages: Arc<Stages>,
    /// The slots that are kept.
    pub held: SlotSet,
}

impl Default for Settled {
    fn default() -> Self {
        Self { note: None, stages: Arc::default(), held: Slots::ALL.into() }
    }
}

/// What the locator holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Coverage {
    /// The runs of serials for whose every live row the locator has one.
    pub located: BTreeSet<RunId>,
    /// For each of the locator's own runs.
    pub censuses: BTreeMap<RunId, Census>,
}

#[derive(Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub settled: Settled,
    pub next_run: RunId,
    /// Each run, once for each stretch of slots in which it is live.
    pub parts: Vec<(Summary, Slots)>,
    pub coverage: Coverage,
    /// The same for the stretches that are kept only until an import replaces them.
    pub withdrawn: Vec<(Summary, Slots)>,
    /// The entries that wrote the records of each live run. Those of a run that is left out are of any age.
    pub written: BTreeMap<RunId, Positions>,
    /// Runs below this one have the larger blocks of an older release, and are due to be rewritten.
    pub first_packed: RunId,
}

impl Manifest {
    /// Reads the manifest, or gives a new folder its first. Runs therefore never lack one except through damage.
    pub fn open(disk: &dyn Disk) -> Result<Self, Error> {
        match disk.open(MANIFEST) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if disk.list()?.iter().any(|name| RunId::of_file(name).is_some()) {
                    return Err(Error::DamagedManifest);
                }
                let manifest = Self::default();
                manifest.write(disk)?;
                Ok(manifest)
            }
            Err(error) if is_damage(&error) => Err(Error::DamagedManifest),
            file => Self::decode(&file?.salvage(u64::MAX)?.bytes),
        }
    }

    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        // The names of new runs must be durable before any manifest that lists them.
        disk.sync_names()?;
        disk.replace(MANIFEST, &seal(&borsh::to_vec(&(MAGIC, MANIFEST_VERSION, self))?))
    }

    fn is_well_formed(&self) -> bool {
        let parts = || self.parts.iter().chain(&self.withdrawn);
        let runs: BTreeMap<_, _> = parts().map(|(run, _)| (run.id, run)).collect();
        let is_sound = |(run, slots): &(Summary, Slots)| {
            let is_within = slots.count() > 0 && run.slots.first <= slots.first && slots.last <= run.slots.last;
            run.is_well_formed() && runs[&run.id] == run && run.id < self.next_run && is_within
        };
        self.next_run.0 < u64::MAX / 2 && parts().all(is_sound)
    }

    pub fn decode(file: &[u8]) -> Result<Self, Error> {
        // If the file has been cut short, only the second half's magic shows where the first ends.
        let magics = (1..file.len()).filter(|at| file[*at..].starts_with(&MAGIC));
        let halves = [file.len() / 2].into_iter().chain(magics).flat_map(|at| <[&[u8]; 2]>::from(file.split_at(at)));
        let mut copies = halves.filter_map(<[u8]>::split_last_chunk);
        let sound = copies.find(|(body, checksum)| crc32fast::hash(body).to_le_bytes() == **checksum);
        let mut body = sound.ok_or(Error::DamagedManifest)?.0;
        let from_v1 =
            |(settled, next_run, parts)| Self { settled, next_run, parts, first_packed: next_run, ..Self::default() };
        let from_v2 = |(v1, coverage)| Self { coverage, ..from_v1(v1) };
        let from_v3 = |(v2, withdrawn)| Self { withdrawn, ..from_v2(v2) };
        let manifest = match BorshDeserialize::deserialize(&mut body) {
            Ok((MAGIC, 1)) => borsh::from_slice(body).map(from_v1).ok(),
            Ok((MAGIC, 2)) => borsh::from_slice(body).map(from_v2).ok(),
            Ok((MAGIC, 3)) => borsh::from_slice(body).map(from_v3).ok(),
            Ok((MAGIC, MANIFEST_VERSION)) => borsh::from_slice(body).ok(),
            Ok((MAGIC, version)) => return Err(Error::Version(version)),
            _ => None,
        };
        manifest.filter(Self::is_well_formed).ok_or(Error::DamagedManifest)
    }
}

fn seal(body: &[u8]) -> Vec<u8> {
    [body, &crc32fast::hash(body).to_le_bytes()].concat().repeat(2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn another_version_is_refused_by_number() {
        let file = seal(&borsh::to_vec(&(MAGIC, MANIFEST_VERSION + 1, "anything")).unwrap());
        assert!(matches!(Manifest::decode(&file), Err(Error::Version(version)) if version == MANIFEST_VERSION + 1));
    }

    proptest! {
        #[test]
        fn arbitrary_bytes_are_damage(bytes in proptest::collection::vec(any::<u8>(), 0..100)) {
            prop_assert!(matches!(Manifest::decode(&bytes), Err(Error::DamagedManifest)));
            prop_assert!(matches!(Manifest::decode(&seal(&bytes)), Err(Error::DamagedManifest)));
        }
    }
}
