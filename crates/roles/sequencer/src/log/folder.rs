//! The log of a sequencer that is not running, as an input copy for a recovery.
//!
//! A removed sequencer's certificate never counts again. So `tallow recover` reads its files itself, and changes none.

use super::former::{PARCEL_BYTES, add_records};
use super::recover::{Owner, Replay, name_used_spare, replay_newest, sequences};
use super::{Load, Loaded, Segment};
use crate::Error;
use std::sync::Arc;
use tallow_disk::{Disk, Sidestep, Untouched};
use tallow_protocol::message::peer::{LogEntry, Report};
use tallow_protocol::message::recover::{Holdings, InputCopy, LogHoldings, Parcel};
use tallow_protocol::message::view::Seen;
use tallow_protocol::{Fingerprint, Mark, MergeJob, NodeId, Position, Records};

/// A sequencer's log, as that sequencer would find it at a start.
pub struct Backup {
    disk: Arc<dyn Disk>,
    replay: Replay,
    holdings: LogHoldings,
    /// Of the folder as it was opened, whatever commits it has heard of since.
    fingerprint: Fingerprint,
    /// The stretches of positions that cannot be read, in order.
    unreadable: Vec<(Position, Position)>,
    /// The old segment that was read last.
    loaded: Option<Loaded>,
}

impl Backup {
    /// Whether the folder has any file of a log.
    pub fn is_in(disk: &dyn Disk) -> Result<bool, Error> {
        Ok(!sequences(disk)?.is_empty())
    }

    /// Opens the folder of any sequencer of this bank, and reads all of it, so that its holdings show any damage.
    pub fn open(disk: Arc<dyn Disk>, bank: Fingerprint) -> Result<Self, Error> {
        let disk = Sidestep::over(Untouched::over(disk)?)?;
        name_used_spare(&*disk)?;
        let (replay, lost, _) = replay_newest(Owner { bank, node: None }, &*disk, &sequences(&*disk)?)?;
        let mut replay = replay.ok_or(Error::NoCheckpoint)?;
        for former in &mut replay.log.former {
            let lost =
                Vec::from_iter(former.loads(&disk).map(Load::run).filter(|it| !it.is_whole).map(|it| it.sequence));
            former.do_without(|sequence| lost.contains(&sequence));
        }
        let Replay { log, state, promises, .. } = &replay;
        let mut holdings = state.holdings(log, state.through_end_of(log)?, true);
        holdings.report = Report {
            lineage: promises.lineage.clone(),
            fence: promises.fence,
            term: promises.term,
            committed: state.history.is_past_recovery().then(|| state.mark()),
            lost: lost.max(promises.lost),
            ..holdings.report
        };
        let mut backup = Self { disk, replay, holdings, fingerprint: bank, unreadable: Vec::new(), loaded: None };
        for at in backup.replay.log.trimmed() + 1..=backup.replay.log.hot_after {
            if backup.entry(at).is_none() {
                let before = backup.unreadable.pop_if(|(_, last)| *last + 1 == at);
                backup.unreadable.push((before.map_or(at, |(first, _)| first), at));
            }
        }
        if let Some(&(_, position)) = backup.unreadable.last().filter(|(_, last)| *last > backup.holdings.after_min) {
            (backup.holdings.after_min, backup.holdings.adopted_after) = (position, None);
            backup.holdings.report.lost = backup.holdings.report.lost.or(Some(Default::default()));
        }
        backup.fingerprint = backup.holdings().fingerprint(backup.replay.node, &backup.unreadable);
        Ok(backup)
    }

    fn entry(&mut self, position: Position) -> Option<&LogEntry> {
        let log = &self.replay.log;
        if position > log.hot_after {
            return log.entries_after(position - 1).next();
        }
        let next = log.segments.partition_point(|segment| segment.after < position);
        let (segment @ Segment { sequence, .. }, through) =
            (log.segments[next.checked_sub(1)?], log.segments.get(next)?.after);
        self.loaded.take_if(|loaded| loaded.sequence != sequence);
        let load = || Load { disk: self.disk.clone(), segment, through, terms: log.terms.clone() }.run();
        self.loaded.get_or_insert_with(load).entry(position)
    }
}

impl InputCopy for Backup {
    fn node(&self) -> Option<NodeId> {
        Some(self.replay.node)
    }

    fn seen(&self) -> Seen {
        let report = &self.holdings.report;
        Seen { marks: report.committed.into_iter().collect(), lineage: report.lineage.clone(), ..Seen::default() }
    }

    fn holdings(&self) -> Holdings {
        Holdings::Log(Box::new(self.holdings.clone()))
    }

    fn fingerprint(&self) -> Option<Fingerprint> {
        Some(self.fingerprint)
    }

    fn note_commits(&mut self, commits: &[Mark]) {
        let Replay { log, state, .. } = &mut self.replay;
        let Some(position) = state.last_marked(log, commits) else { return };
        const APPLIED: &str = "the whole tail was applied when the folder was opened";
        let count = (position - state.position()) as usize;
        log.entries_after(state.position()).take(count).for_each(|entry| state.apply(entry).expect(APPLIED));
        let settled = state.holdings(log, state.through_end_of(log).expect(APPLIED), true);
        let LogHoldings { report, after_min, adopted_after, .. } = self.holdings.clone();
        let report = Report { committed: Some(state.mark()), ..report };
        self.holdings = LogHoldings { report, after_min, adopted_after, ..settled };
    }

    /// It gives what can be read before a damaged file too, unless the source has got past that.
    fn read(&mut self, merge_job: &MergeJob, cursor: &[u8]) -> Option<Parcel> {
        if let Some((sequence, after, through)) = self.replay.log.find_former(merge_job, cursor) {
            let mut loads = self.replay.log.former.iter().flat_map(|former| former.loads(&self.disk));
            let load = loads.find(|load| load.segment.sequence == sequence)?;
            self.loaded.take_if(|loaded| loaded.sequence != sequence);
            return self.loaded.get_or_insert_with(|| load.run()).parcel(merge_job, after, through);
        }
        let had = merge_job.after.map(|it| it.position).filter(|it| *it > self.holdings.after_min);
        let mut position = match cursor {
            [] => had.unwrap_or(self.replay.log.trimmed()),
            _ => borsh::from_slice(cursor).ok()?,
        };
        let (end, mut records) = (merge_job.head.position.min(self.replay.log.last().position), Records::default());
        while position < end && records.bytes() < PARCEL_BYTES {
            position += 1;
            if let Some(entry) = self.entry(position) {
                add_records(position, entry, merge_job.slots, &mut records)?;
            }
        }
        Some(Parcel { chunks: Vec::new(), records, next: (position < end).then(|| crate::encode(&position).into()) })
    }
}
