//! Creating a log, and reading one back at a start.
//!
//! Whatever is wrong with the files, the result is a consistent earlier state of this node, at worst the empty one.
//! The rules for rejoining make that safe. No frame is overwritten or deleted here: the log goes on in a new segment.

use super::frame::{self, Checkpoint, Frame, FrameEnd, Promises, Segment};
use super::history::History;
use super::marker::{Marker, Note, Trust};
use super::spare::{SPARE, SPARE_UNFINISHED, Spare, Spares, free_bytes, remove_if_present};
use super::terms::Terms;
use super::writer::{Tail, Writer};
use super::{Log, Room};
use crate::group::{check_zones, membership};
use crate::state::State;
use crate::{Config, Error, encode};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use tallow_disk::{Disk, Salvage, Sidestep, is_damage};
use tallow_protocol::message::peer::{LogEntry, LogId, Payload};
use tallow_protocol::{Fingerprint, Generation, NodeId, Role, View, admits};

/// Writes the log of one of a new bank's first sequencers.
///
/// This is done once in a bank's life. An empty folder counts as a disk that has lost everything, so that three
/// wiped disks can never pass for a new bank.
pub fn create(disk: &dyn Disk, id: NodeId, genesis: &View) -> Result<(), Error> {
    let state = State::genesis(genesis);
    check_zones(&state.membership.voters, genesis).map_err(Error::Zones)?;
    if !membership::replicas(&state.membership, genesis).contains(&id) {
        return Err(Error::NotFounder(id));
    }
    if !sequences(disk)?.is_empty() {
        return Err(Error::Exists);
    }
    let segment = Segment { sequence: 1, salt: 0, after: 0, bytes: frame::BLOCK_BYTES as u64 };
    let checkpoint = Checkpoint {
        node: id,
        predecessor: FrameEnd::default(),
        state: encode(&state).into(),
        terms: vec![state.id],
        segments: vec![segment],
        former: Vec::new(),
    };
    let promises = Promises::default();
    let first = Frame { checkpoint: Some(checkpoint), promises, committed: 0, after: 0, entries: Vec::new() };
    Tail::begin(disk, segment, false, &first, state.id).map(drop)
}

/// A log that is ready for use.
#[derive(Debug)]
pub(crate) struct Recovered {
    pub log: Log,
    pub writer: Writer,
    pub state: State,
    /// The state as of the last known commit, if `state` is past that.
    pub settled: Option<State>,
    pub promises: Promises,
    /// What the marker proves.
    pub trust: Trust,
}

/// What one segment says.
pub(super) struct Replay {
    pub node: NodeId,
    pub log: Log,
    pub state: State,
    pub promises: Promises,
    /// The ends of the last frame but one, and of the last.
    ends: [FrameEnd; 2],
}

/// Whose log it must be. Without a node, it may be any sequencer's.
#[derive(Clone, Copy)]
pub(super) struct Owner {
    pub bank: Fingerprint,
    pub node: Option<NodeId>,
}

pub(crate) fn recover(
    config: &Config,
    disk: Arc<dyn Disk>,
    memory: Option<&dyn Disk>,
    boot: u64,
    random: &mut fastrand::Rng,
) -> Result<Recovered, Error> {
    let disk = Sidestep::over(disk)?;
    let is_spare_unreadable = name_used_spare(&*disk)?;
    // A killed process may have left changes that we can see but that a power loss would undo.
    disk.sync_names()?;
    let sequences = sequences(&*disk)?;
    let owner = Owner { bank: config.genesis.charter.bank, node: Some(config.id) };
    let (replay, mut lost, may_go_on) = replay_newest(owner, &*disk, &sequences)?;
    let Replay { mut log, state, mut promises, ends, .. } = replay.unwrap_or_else(|| {
        let state = State::genesis(&config.genesis);
        let log = Log::starting_at(&state, vec![state.id], Vec::new());
        Replay { node: config.id, log, state, promises: Promises::default(), ends: Default::default() }
    });
    let held = log.segments.iter().rposition(|segment| sequences.binary_search(&segment.sequence).is_err());
    log.segments.drain(..held.map_or(0, |missing| missing + 1));
    log.former.iter_mut().for_each(|former| former.do_without(|sequence| sequences.binary_search(&sequence).is_err()));
    log.former.retain(|former| former.held.after_min < former.held.history.head().position);

    let (state, settled) = match begin_again(&log, &state, promises.lineage.generation)? {
        Some(begun) => (begun, Some(state)),
        None => (state, None),
    };

    let is_anchored = state.ledger.timekeeping.anchors.iter().any(|it| (it.node, it.uptime.boot) == (config.id, boot));
    let is_younger = config.marker_created_at > state.ledger.view.time;
    let (marker, note) = Marker::open(memory, (config.genesis.charter.bank, config.id), is_anchored, is_younger)?;
    // What cannot be read may hide a last frame. Only a marker can say that it does not.
    lost = lost.max((note.is_none() && (may_go_on || is_spare_unreadable)).then_some(LogId::MAX));
    lost = lost.max(note.map(|note| note.reach).filter(|&reach| reach > log.last()));
    let trust = note.filter(|note| lost.is_none() && ends.contains(&note.synced)).map_or(Trust::None, |it| it.trust);
    let is_current = trust != Trust::None;
    promises.lost = promises.lost.max(lost);
    let reach = log.last().max(promises.lost.unwrap_or_default());
    let last = promises.incarnations.of(config.id);
    promises.incarnations.raise(config.id, if is_current { last.restarted(random) } else { last.superseding(random) });
    promises.incarnations.retain(|node| node == config.id || admits(&state.view().members, node, Role::Sequencer));
    let note = Note { synced: ends[1], reach, trust };
    marker.write(note)?;

    remove_if_present(&*disk, SPARE_UNFINISHED)?;
    let has_spare = disk.open(SPARE).and_then(|file| file.size()).is_ok_and(|size| size >= config.segment_bytes);
    let may_cut = lost.is_none() && !may_go_on && Room::of(free_bytes(&*disk), config.segment_bytes) >= Room::Short;
    let is_newest = |it: &&mut Segment| Some(&it.sequence) == sequences.last() && it.salt == ends[1].salt;
    if let Some(newest) = log.segments.back_mut().filter(|_| may_cut).filter(is_newest) {
        cut_unused_end(&*disk, newest, ends[1])?;
    }
    let is_stray = |sequence: &u64| log.all_segments().all(|segment| segment.sequence != *sequence);
    let strays = sequences.iter().copied().filter(is_stray).collect();
    let spare = if has_spare && !is_spare_unreadable { Spare::Ready } else { Spare::None };
    let spares = Spares::new(disk.clone(), config.segment_bytes, spare, strays);
    let (node, segment_bytes, written) = (config.id, config.segment_bytes, (promises.clone(), trust));
    let mut writer = Writer { disk, spares, node, segment_bytes, marker, tail: None, written, noted: trust };

    let sequence = sequences.last().map_or(1, |last| last + 1);
    let committed = settled.as_ref().unwrap_or(&state);
    let tail = writer.roll(&mut log, committed, promises.clone(), sequence, random).run(ends[1], reach)?;
    writer.marker.write(Note { synced: tail.end(), ..note })?;
    writer.handle_written(tail, &mut log);
    (log.written, log.unwritten_bytes) = (log.last().position, 0);
    Ok(Recovered { log, writer, state, settled, promises, trust })
}

/// Frees what a segment has beyond its last frame. Each start leaves the last segment unfinished, and takes the spare or begins
/// a new file, so a few starts would otherwise use up whatever room was left.
fn cut_unused_end(disk: &dyn Disk, segment: &mut Segment, end: FrameEnd) -> io::Result<()> {
    if end.offset < segment.bytes {
        let file = disk.open(&Segment::name(segment.sequence))?;
        file.set_size(end.offset)?;
        file.sync()?;
        segment.bytes = end.offset;
    }
    Ok(())
}

/// The state as of the first entry of this generation, if that is in the log's tail.
pub(crate) fn begin_again(log: &Log, committed: &State, generation: Generation) -> Result<Option<State>, Error> {
    let tail = || log.entries_after(committed.position());
    let is_first = |it: &LogEntry| matches!(&it.payload, Payload::Recovery(it) if it.term.generation == generation);
    let Some(index) = tail().position(is_first) else { return Ok(None) };
    let mut state = committed.clone();
    tail().take(index + 1).try_for_each(|entry| state.apply(entry))?;
    Ok(Some(state))
}

pub(super) fn sequences(disk: &dyn Disk) -> Result<Vec<u64>, Error> {
    Ok(disk.list()?.iter().filter_map(|name| Segment::sequence_in(name)).collect())
}

/// What can be read of a file, which is synced first. One that cannot be opened is like one unreadable sector.
fn salvage(disk: &dyn Disk, name: &str, bytes_max: u64) -> io::Result<Salvage> {
    let salvage = match disk.open(name) {
        Err(error) if is_damage(&error) => Salvage { bytes: Vec::new(), unreadable: vec![0] },
        file => file.and_then(|file| file.sync().and_then(|()| file.salvage(bytes_max)))?,
    };
    if !salvage.unreadable.is_empty() {
        tracing::error!(file = name, sectors = salvage.unreadable.len(), "part of a log file cannot be read");
    }
    Ok(salvage)
}

/// Names the spare as the next segment if it had become that, and the new name was lost or not yet given.
///
/// Returns whether a read error leaves that unknown.
pub(super) fn name_used_spare(disk: &dyn Disk) -> Result<bool, Error> {
    let Some(sequence) = sequences(disk)?.last().map(|last| last + 1) else { return Ok(false) };
    let head = match salvage(disk, SPARE, frame::BLOCK_BYTES as u64) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        other => other?,
    };
    if frame::scan(&head.bytes, sequence, None)?.reach.is_none() && !head.unreadable.contains(&0) {
        return Ok(false);
    }
    // A first frame that is merely torn was never relied on.
    let Salvage { bytes, unreadable } = salvage(disk, SPARE, u64::MAX)?;
    let scan = frame::scan(&bytes, sequence, None)?;
    if scan.intact > 0 || scan.corrupt || scan.is_spoilt_by(&unreadable) {
        disk.rename(SPARE, &Segment::name(sequence))?;
        return Ok(false);
    }
    Ok(scan.may_go_on_in(&unreadable))
}

/// Replays the newest segment whose checkpoint is whole. Also says how far entries that are now lost reached, and whether
/// a read error may hide more.
pub(super) fn replay_newest(
    owner: Owner,
    disk: &dyn Disk,
    sequences: &[u64],
) -> Result<(Option<Replay>, Option<LogId>, bool), Error> {
    let (mut lost, mut may_go_on) = (None, false);
    for &sequence in sequences.iter().rev() {
        let Salvage { bytes, unreadable } = salvage(disk, &Segment::name(sequence), u64::MAX)?;
        let mut scan = frame::scan(&bytes, sequence, None)?;
        scan.corrupt |= scan.is_spoilt_by(&unreadable);
        may_go_on |= scan.may_go_on_in(&unreadable);
        scan.frames.truncate(scan.intact);
        let checkpoint = scan.frames.first_mut().and_then(|(frame, _)| frame.checkpoint.take());
        if scan.corrupt || checkpoint.is_none() {
            tracing::error!(file = Segment::name(sequence), "a log file is damaged; the peers will repair the log");
            lost = lost.max(Some(scan.reach.unwrap_or(LogId::MAX)));
        }
        if let Some(mut checkpoint) = checkpoint {
            checkpoint.segments.last_mut().into_iter().for_each(|segment| segment.bytes = bytes.len() as u64);
            return Ok((Some(replay(owner, checkpoint, scan.frames)?), lost, may_go_on));
        }
    }
    Ok((None, lost.or(Some(LogId::MAX)), may_go_on))
}

fn replay(owner: Owner, checkpoint: Checkpoint, frames: Vec<(Frame, FrameEnd)>) -> Result<Replay, Error> {
    let mut state: State = borsh::from_slice(&checkpoint.state)?;
    if state.view().charter.bank != owner.bank {
        return Err(Error::OtherBank);
    }
    if owner.node.is_some_and(|node| node != checkpoint.node) {
        return Err(Error::OtherNode(checkpoint.node));
    }
    if !checkpoint.agrees_with(&state) {
        return Err(Error::Inconsistent);
    }
    let mut log = Log::starting_at(&state, checkpoint.terms, checkpoint.segments);
    log.former = checkpoint.former;
    let (mut promises, mut committed, mut ends) = (Promises::default(), 0, [checkpoint.predecessor; 2]);
    for (frame, end) in frames {
        if !(state.position()..=log.last().position).contains(&frame.after) {
            return Err(Error::Inconsistent);
        }
        log.append(frame.after, frame.entries);
        (promises, committed, ends) = (frame.promises, frame.committed, [ends[1], end]);
    }
    let count = committed.checked_sub(state.position()).ok_or(Error::Inconsistent)?;
    for entry in log.entries_after(state.position()).take(count as usize) {
        state.apply(entry)?;
    }
    // Format version 2 kept no lineage, but the outline shows what the generation descends from.
    promises.lineage.merge(&state.history.lineage());
    Ok(Replay { node: checkpoint.node, log, state, promises, ends })
}

impl Checkpoint {
    fn agrees_with(&self, state: &State) -> bool {
        let position = state.position();
        position < u64::MAX / 2
            && state.mark().position == position
            && membership::is_well_formed(&state.membership)
            && self.terms.first().is_some_and(|first| first.position <= position)
            && self.terms.is_sorted_by_key(|first| first.position)
            && self.segments.iter().all(|segment| segment.after <= position)
    }
}

impl Log {
    pub(super) fn starting_at(state: &State, terms: Vec<LogId>, segments: Vec<Segment>) -> Self {
        Self {
            segments: segments.into(),
            former: Vec::new(),
            sequence_durable: 0,
            checkpoint: encode(state).into(),
            next_checkpoint: None,
            terms: Terms(terms),
            hot: Default::default(),
            hot_after: state.position(),
            hot_after_hash: state.mark().hash,
            history: History::default(),
            written: state.position(),
            unwritten_bytes: 0,
            replaced: false,
        }
    }
}
