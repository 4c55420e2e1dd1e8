//! The furthest commits that a store or signer has met, kept in a small file of their own.
//!
//! A store's checkpoints are seconds apart, and a signer has none. So after a power cut neither could show that the
//! sequencers' disks had gone back. This file is never more than a tenth of a second behind.

use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;
use tallow_disk::{Disk, File, is_damage};
use tallow_protocol::message::view::Seen;
use tallow_protocol::{Context, Fingerprint, Generation, Incarnations, Lineage, Mark, NodeId, Role, View, admits};

const NAME: &str = "seen";
const VERSION: u16 = 3;
/// The file is two slots of this size. One is overwritten while the other holds what was last synced.
const SLOT_BYTES: usize = 4096;
/// A slot has room for this many marks beside the longest lineage. The furthest are kept.
const MARKS_MAX: usize = 32;
/// A write is enough to outlive the process, and costs far less than a sync.
const WRITE_PERIOD: Duration = Duration::from_millis(10);
const SYNC_PERIOD: Duration = Duration::from_millis(100);
/// A write that takes longer than this is stuck.
const WRITE_TIME_MAX: Duration = Duration::from_secs(2);

/// What a node remembers.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Contents {
    /// Of the generation that the marks belong to. Only those that the treasury has shown a signer can be of earlier ones.
    pub lineage: Lineage,
    /// The furthest commit met at each source. A store has one, under its own id.
    pub marks: BTreeMap<NodeId, Mark>,
    /// The node takes nothing more from any lower incarnation.
    pub incarnations: Incarnations,
    /// The highest generation that a recovery has set out to begin.
    pub fence: Generation,
}

impl Contents {
    /// What the folder of a node that is not running holds. It changes nothing there.
    pub fn read(disk: &dyn Disk, bank: Fingerprint, node: NodeId) -> io::Result<Self> {
        match disk.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound || is_damage(&error) => Ok(Self::default()),
            opened => Ok(read_slots(&*opened?, bank, node)?.1),
        }
    }

    /// The furthest of the marks.
    pub fn furthest(&self) -> Mark {
        self.marks.values().copied().max().unwrap_or_default()
    }

    /// Each mark once.
    pub fn list(&self) -> Vec<Mark> {
        let mut marks: Vec<Mark> = self.marks.values().copied().collect();
        marks.sort_unstable();
        marks.dedup();
        marks
    }

    /// What the node tells sequencers and operators.
    pub fn seen(&self) -> Seen {
        Seen { incarnations: self.incarnations.clone(), lineage: self.lineage.clone(), marks: self.list() }
    }

    /// The part that is worth a place in a slot.
    fn trimmed(&self, view: &View) -> Self {
        let mut marks: Vec<_> = self.marks.clone().into_iter().collect();
        marks.sort_by_key(|(_, mark)| std::cmp::Reverse(*mark));
        let mut kept = Self { marks: marks.into_iter().take(MARKS_MAX).collect(), ..self.clone() };
        kept.incarnations.retain(|node| admits(&view.members, node, Role::Sequencer));
        kept
    }
}

/// Keeps the file up with a node's [`Contents`], by way of one job at a time.
#[derive(Debug)]
pub struct SeenFile {
    file: Arc<dyn File>,
    /// What the file holds, or will once the job under way ends, and whether that is synced.
    written: (Contents, bool),
    /// Counts syncs. It picks the slot to write, and shows which slot is the newer.
    sequence: u64,
    busy_since: Option<Duration>,
    write_at: Duration,
    sync_at: Duration,
}

impl SeenFile {
    /// A slot that is torn, damaged or another bank's counts for nothing.
    pub fn open(disk: &dyn Disk, bank: Fingerprint, node: NodeId) -> io::Result<(Self, Contents)> {
        let file = match disk.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound || is_damage(&error) => {
                disk.replace(NAME, &[0; 2 * SLOT_BYTES])?;
                disk.open(NAME)?
            }
            opened => opened?,
        };
        file.sync()?;
        let (sequence, contents) = read_slots(&*file, bank, node)?;
        let (written, write_at, sync_at) = ((Contents::default(), true), Duration::ZERO, Duration::ZERO);
        Ok((Self { file, written, sequence, busy_since: None, write_at, sync_at }, contents))
    }

    /// Whether all of `current` would survive a power loss.
    pub fn is_synced(&self, current: &Contents) -> bool {
        self.busy_since.is_none() && self.written.1 && self.written.0 == *current
    }

    /// Whether the disk has stopped answering, so that the node would forget whatever it met now.
    pub fn is_stuck(&self, now: Duration) -> bool {
        self.write_age(now) >= WRITE_TIME_MAX
    }

    /// How long the write that is under way has taken. It is zero if there is none.
    pub fn write_age(&self, now: Duration) -> Duration {
        self.busy_since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    /// Has the next write start at once, and be synced.
    pub fn hurry(&mut self) {
        (self.write_at, self.sync_at) = (Duration::ZERO, Duration::ZERO);
    }

    /// Starts a write if one is due, and returns when the next may be.
    pub fn flush<J: From<Write>>(&mut self, current: &Contents, view: &View, cx: &mut Context<J>) -> Duration {
        if self.busy_since.is_some() || self.is_synced(current) {
            return Duration::MAX;
        }
        let due = if self.written.0 == *current { self.sync_at } else { self.write_at };
        if cx.now < due {
            return due;
        }
        let (bytes, syncs) = (encode(&current.trimmed(view), self.sequence, view.charter.bank), cx.now >= self.sync_at);
        let offset = self.sequence % 2 * SLOT_BYTES as u64;
        cx.spawn(Write { file: self.file.clone(), bytes, offset, syncs }.into());
        (self.written, self.busy_since, self.write_at) =
            ((current.clone(), syncs), Some(cx.now), cx.now + WRITE_PERIOD);
        if syncs {
            (self.sequence, self.sync_at) = (self.sequence + 1, cx.now + SYNC_PERIOD);
        }
        Duration::MAX
    }

    /// Takes note that the write has succeeded.
    pub fn finish(&mut self) {
        self.busy_since = None;
    }
}

/// The job of writing one slot.
#[derive(Debug)]
pub struct Write {
    file: Arc<dyn File>,
    bytes: Vec<u8>,
    offset: u64,
    syncs: bool,
}

impl Write {
    /// Does the work.
    pub fn run(self) -> io::Result<()> {
        self.file.write_at(&self.bytes, self.offset)?;
        if self.syncs { self.file.sync().and_then(|()| self.file.keep_name()) } else { Ok(()) }
    }
}

/// The next sequence number, and what the newer slot holds.
fn read_slots(file: &dyn File, bank: Fingerprint, node: NodeId) -> io::Result<(u64, Contents)> {
    let mut slots = Vec::new();
    for (index, bytes) in (0..2).zip(file.salvage(u64::MAX)?.bytes.chunks(SLOT_BYTES)) {
        slots.extend(decode(bytes, bank, node)?.map(|(sequence, found)| (sequence, index, found)));
    }
    // Version 2 has no sequence numbers, so there the marks show which is the newer.
    slots.sort_by_key(|(sequence, _, found)| (*sequence, found.furthest()));
    let (sequence, mut contents) =
        slots.pop().map_or_else(Default::default, |(sequence, index, found)| (sequence.unwrap_or(index) + 1, found));
    for (_, _, older) in slots {
        contents.fence = contents.fence.max(older.fence);
        contents.incarnations.merge(&older.incarnations);
    }
    Ok((sequence, contents))
}

fn encode(contents: &Contents, sequence: u64, bank: Fingerprint) -> Vec<u8> {
    seal(&(VERSION, bank, sequence, contents))
}

/// A checksum, a length, and then the body.
fn seal(body: &impl BorshSerialize) -> Vec<u8> {
    let body = borsh::to_vec(body).expect("it fits in memory");
    let mut bytes = borsh::to_vec(&(crc32fast::hash(&body), body)).expect("it fits in memory");
    bytes.resize(SLOT_BYTES, 0);
    bytes
}

fn decode(mut bytes: &[u8], bank: Fingerprint, node: NodeId) -> io::Result<Option<(Option<u64>, Contents)>> {
    let sealed = <(u32, Vec<u8>)>::deserialize(&mut bytes).ok();
    let Some((_, body)) = sealed.filter(|(checksum, body)| *checksum == crc32fast::hash(body)) else { return Ok(None) };
    let rest = &mut &body[..];
    match <(u16, Fingerprint)>::deserialize(rest).ok().filter(|(_, owner)| *owner == bank) {
        None => Ok(None),
        Some((2, _)) => {
            let (mark, incarnations, fence): (Mark, _, _) = borsh::from_slice(rest)?;
            let lineage = Lineage::new(mark.generation(), []);
            Ok(Some((None, Contents { lineage, marks: [(node, mark)].into(), incarnations, fence })))
        }
        Some((VERSION, _)) => borsh::from_slice(rest).map(|(sequence, contents)| Some((Some(sequence), contents))),
        Some((version, _)) => Err(io::Error::other(format!("the file {NAME} has the unknown version {version}"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_disk::SimDisk;
    use tallow_protocol::{Term, fixture};

    const NODE: NodeId = NodeId(10);

    fn open(disk: &SimDisk) -> (SeenFile, Contents) {
        SeenFile::open(&*disk.mount(), fixture::view(1).charter.bank, NODE).unwrap()
    }

    fn save(file: &mut SeenFile, contents: &Contents, cx: &mut Context<Write>) {
        file.flush(contents, &fixture::view(1), cx);
        cx.jobs.drain(..).for_each(|job| _ = (job.run(), file.finish()));
    }

    #[test]
    fn a_kill_costs_one_write_and_a_power_cut_one_sync() {
        for (seed, cuts_power) in (0..40).zip([false, true].into_iter().cycle()) {
            let (disk, mut cx) = (SimDisk::new(seed), Context::new(0));
            let ((mut file, mut contents), millis) = (open(&disk), 300 + 7 * seed);
            for position in 1..=millis {
                cx.now = Duration::from_millis(position);
                contents.marks.insert(NODE, Mark { position, ..Mark::default() });
                contents.fence.number = 1;
                save(&mut file, &contents, &mut cx);
            }
            if cuts_power {
                disk.crash()
            } else {
                disk.kill()
            };
            assert_eq!(open(&disk).1.fence.number, 1);
            assert!(millis - open(&disk).1.furthest().position < if cuts_power { 100 } else { 10 });
        }
    }

    #[test]
    fn the_longest_lineage_and_the_furthest_marks_fit() {
        let (disk, generation) = (SimDisk::new(1), |number| Generation { number, nonce: 0 });
        let (mut file, mut contents) = open(&disk);
        contents.lineage = Lineage::new(generation(1000), (1..1000).map(generation));
        contents.marks = (0..500).map(|id| (NodeId(id), Mark { position: id.into(), ..Mark::default() })).collect();
        save(&mut file, &contents, &mut Context::new(0));
        let (_, found) = open(&disk);
        assert_eq!((&found.lineage, found.furthest(), found.marks.len()), (&contents.lineage, contents.furthest(), 32));
    }

    #[test]
    fn a_file_of_version_2_is_read_and_its_newer_slot_is_overwritten_last() {
        let (bank, generation) = (fixture::view(1).charter.bank, Generation { number: 2, nonce: 7 });
        let mark = |position| Mark { term: Term { generation, ..Term::default() }, position, ..Mark::default() };
        let slot = |position| seal(&(2u16, bank, mark(position), Incarnations::default(), generation));
        for (positions, newer) in [([8, 9], 1), ([9, 8], 0)] {
            let disk = SimDisk::new(1);
            disk.mount().replace(NAME, &positions.map(slot).concat()).unwrap();
            let (mut file, mut contents) = open(&disk);
            assert_eq!((contents.furthest(), contents.lineage.generation), (mark(9), generation));
            contents.marks.insert(NODE, mark(10));
            save(&mut file, &contents, &mut Context::new(0));
            let bytes = disk.mount().open(NAME).unwrap().read_all().unwrap();
            assert_eq!((&bytes[newer * SLOT_BYTES..][..SLOT_BYTES], open(&disk).1), (&slot(9)[..], contents));
        }
    }
}
