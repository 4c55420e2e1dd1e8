//! The furthest commit that the store has met, kept in a small file of its own.
//!
//! Checkpoints are seconds apart, and the log is what makes up for that. So after a power cut the store's position
//! could not show that the sequencers' disks had gone back. This file is never more than a tenth of a second behind.

use crate::Context;
use crate::job::Work;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;
use tallow_disk::{Disk, File};
use tallow_protocol::message::view::Seen;
use tallow_protocol::{Fingerprint, Generation, Incarnations, Mark, Role, View, admits};

const NAME: &str = "seen";
const VERSION: u16 = 2;
/// The file is two slots of this size. One is overwritten while the other holds what was last synced.
const SLOT_BYTES: usize = 4096;
/// A write is enough to outlive the process, and costs far less than a sync.
const WRITE_PERIOD: Duration = Duration::from_millis(10);
const SYNC_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Contents {
    pub(crate) mark: Mark,
    /// The store takes nothing more from any lower incarnation.
    pub(crate) incarnations: Incarnations,
    /// The highest generation that a recovery has set out to begin.
    pub(crate) fence: Generation,
}

pub(crate) struct SeenFile {
    pub(crate) current: Contents,
    file: Arc<dyn File>,
    /// What the file holds, or will once the job under way ends, and whether that is synced.
    written: (Contents, bool),
    slot: usize,
    is_busy: bool,
    write_at: Duration,
    sync_at: Duration,
}

impl SeenFile {
    /// A slot that is torn, damaged or another bank's counts for nothing. `head` is the store's own last entry.
    pub(crate) fn open(disk: &dyn Disk, bank: Fingerprint, head: Mark) -> io::Result<Self> {
        let file = match disk.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                disk.replace(NAME, &[0; 2 * SLOT_BYTES])?;
                disk.open(NAME)?
            }
            opened => opened?,
        };
        file.sync()?;
        let bytes = file.read_all()?;
        let slots = [0, 1].map(|slot| bytes.get(slot * SLOT_BYTES..).and_then(|bytes| decode(bytes, bank)));
        let slot = usize::from(slots[0].as_ref().map(|it| it.mark) > slots[1].as_ref().map(|it| it.mark));
        let mut current = Contents { mark: head, ..Contents::default() };
        for found in slots.into_iter().flatten() {
            current.mark = current.mark.max(found.mark);
            current.fence = current.fence.max(found.fence);
            current.incarnations.merge(&found.incarnations);
        }
        let (written, write_at, sync_at) = ((Contents::default(), true), Duration::ZERO, Duration::ZERO);
        Ok(Self { current, file, written, slot, is_busy: false, write_at, sync_at })
    }

    pub(crate) fn seen(&self) -> Seen {
        Seen { incarnations: self.current.incarnations.clone(), marks: vec![self.current.mark] }
    }

    pub(crate) fn raise(&mut self, mark: Mark) {
        self.current.mark = self.current.mark.max(mark);
    }

    pub(crate) fn is_synced(&self) -> bool {
        !self.is_busy && self.written.1 && self.written.0 == self.current
    }

    /// Starts a write if one is due, and returns when the next may be.
    pub(crate) fn flush(&mut self, view: &View, cx: &mut Context) -> Duration {
        if self.is_busy || self.is_synced() {
            return Duration::MAX;
        }
        let due = if self.written.0 == self.current { self.sync_at } else { self.write_at };
        if cx.now < due {
            return due;
        }
        let (mut kept, syncs) = (self.current.clone(), cx.now >= self.sync_at);
        kept.incarnations.retain(|node| admits(&view.members, node, Role::Sequencer));
        let (bytes, offset) = (encode(&kept, view.charter.bank), (self.slot * SLOT_BYTES) as u64);
        cx.spawn(Work::Seen(Write { file: self.file.clone(), bytes, offset, syncs }).into());
        (self.written, self.is_busy, self.write_at) = ((self.current.clone(), syncs), true, cx.now + WRITE_PERIOD);
        if syncs {
            (self.slot, self.sync_at) = (1 - self.slot, cx.now + SYNC_PERIOD);
        }
        Duration::MAX
    }

    pub(crate) fn finish(&mut self) {
        self.is_busy = false;
    }
}

/// The job of writing one slot.
pub(crate) struct Write {
    file: Arc<dyn File>,
    bytes: Vec<u8>,
    offset: u64,
    syncs: bool,
}

impl Write {
    pub(crate) fn run(self) -> io::Result<()> {
        self.file.write_at(&self.bytes, self.offset)?;
        if self.syncs { self.file.sync() } else { Ok(()) }
    }
}

/// A checksum, a length, and then the version, the bank and the contents.
fn encode(contents: &Contents, bank: Fingerprint) -> Vec<u8> {
    let body = borsh::to_vec(&(VERSION, bank, contents)).expect("it fits in memory");
    let mut bytes = borsh::to_vec(&(crc32fast::hash(&body), body)).expect("it fits in memory");
    bytes.resize(SLOT_BYTES, 0);
    bytes
}

fn decode(mut bytes: &[u8], bank: Fingerprint) -> Option<Contents> {
    let (checksum, body) = <(u32, Vec<u8>)>::deserialize(&mut bytes).ok()?;
    let (version, owner, contents) = borsh::from_slice::<(u16, Fingerprint, Contents)>(&body).ok()?;
    ((checksum, version, owner) == (crc32fast::hash(&body), VERSION, bank)).then_some(contents)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_disk::SimDisk;
    use tallow_protocol::{Job as _, fixture};

    #[test]
    fn a_kill_costs_one_write_and_a_power_cut_one_sync() {
        for (seed, cuts_power) in (0..40).zip([false, true].into_iter().cycle()) {
            let (view, disk, mut cx) = (fixture::view(1), SimDisk::new(seed), Context::new(0));
            let open = || SeenFile::open(&*disk.mount(), view.charter.bank, Mark::default()).unwrap();
            let (mut seen, millis) = (open(), 300 + 7 * seed);
            for position in 1..=millis {
                cx.now = Duration::from_millis(position);
                seen.raise(Mark { position, ..Mark::default() });
                seen.current.fence.number = 1;
                seen.flush(&view, &mut cx);
                cx.jobs.drain(..).for_each(|job| _ = (job.run(), seen.finish()));
            }
            if cuts_power {
                disk.crash()
            } else {
                disk.kill()
            };
            assert_eq!(open().current.fence.number, 1);
            assert!(millis - open().current.mark.position < if cuts_power { 100 } else { 10 });
        }
    }
}
