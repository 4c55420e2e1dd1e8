//! The store's part in the archive: it writes [bases](Base) of its ranges, [scrubs](Scrub) them, and prunes what they replace.
//!
//! Stores agree on nothing for this. A range's replicas take turns by rank: each waits longer than the one before, and for
//! as long as another's draft grows. Two bases of one range would only cost space.

use crate::job::{Scan, Work};
use crate::replica::{Frozen, Replica};
use crate::{Config, Context};
use bytes::Bytes;
use std::time::Duration;
use tallow_archive::{Archive, Base, Catalogue, Error, Scrub, Scrubbed};
use tallow_protocol::{Fingerprint, Generation, Ledger, Metrics, NodeId, Pool, Position, SlotSet, Slots};
use tallow_runs::{Chunk, Cursor, Damage};

/// A piece is this many of the chunks that stores send each other, since a bucket charges for each call.
const PIECE_CHUNKS: usize = 4;
/// How long one snapshot is reused. The first chunk from a new one is costly, but an old one pins deleted files.
const SNAPSHOT_LIFE: Duration = Duration::from_secs(10);
/// How often it lists the archive while no base is due, and otherwise.
const LOOK_EVERY: Duration = Duration::from_secs(15);
const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// The archive is scrubbed twice in so many seconds of log time, or twice for each base if that is more often. A range's
/// replicas take turns, so it is still scrubbed once if one of them cannot.
const SCRUB_SECONDS: u64 = 24 * 60 * 60;

#[derive(Default)]
pub(crate) struct Exporter {
    pub archive: Option<Archive>,
    /// Its fingerprint, once a look has found a log there.
    pub seen: Option<Fingerprint>,
    /// The seconds of log time after which a range gets a new base.
    base_seconds: u64,
    /// What takes the place of those two once no job is under way.
    pub successor: Option<Option<(Archive, u64)>>,
    is_busy: bool,
    /// After a failure, or while it waits for the archive's log, nothing is tried before this.
    pause_until: Duration,
    /// The last look, with its time and the store's generation then.
    look: Option<(Box<Look>, Duration, Generation)>,
    /// Since when some base has been due while no draft grew.
    waiting_since: Option<Duration>,
    draft: Option<Draft>,
    /// Whether there may be more to remove.
    is_pruning: bool,
    /// The walks that are left of the present scrub, last first.
    scrubs: Vec<Scrub>,
    /// The period of log time in which the last scrub began.
    scrubbed_in: Option<u64>,
    /// Why the scrub makes no progress. It is apart from `error`, which the next good look clears.
    scrub_error: Option<String>,
    error: Option<String>,
    bytes_written: u64,
}

pub(crate) struct Look {
    catalogue: Catalogue,
    /// Other stores' unfinished bases, each with its count of pieces.
    drafts: Vec<(Base, u64)>,
    /// Whether there may be more to remove. A bucket that refuses removals still gets its bases.
    pruned: Result<bool, Error>,
}

struct Draft {
    base: Base,
    generation: Generation,
    /// The first object of the chain that it is to lead on to.
    chain: u64,
    frozen: Option<(Frozen, Duration)>,
    next: Option<Cursor>,
    /// A chunk that is read and not saved yet.
    unsaved: Option<Bytes>,
    pieces: u64,
    /// The position at which the latest chunk was read.
    reached: Position,
}

pub(crate) enum Task {
    /// With the store's id and, if it is to prune, its generation. The last says whether the log names this archive.
    Look(Archive, NodeId, Option<Generation>, bool),
    Scrub(Archive, Box<Scrub>),
    Read(Scan),
    Save(Archive, Base, u64, Bytes),
    Finish(Archive, Base, u64),
}

pub(crate) enum Done {
    Looked(Result<Box<Look>, Error>),
    Scrubbed(Result<Scrubbed, Error>),
    Read(Result<(Bytes, Option<Cursor>), Damage>),
    Saved(Result<(), Error>),
    Finished(Result<(), Error>),
}

impl Task {
    pub fn pool(&self) -> Pool {
        if matches!(self, Self::Read(_)) { Pool::Background } else { Pool::Remote }
    }

    pub fn cost(&self) -> Option<Duration> {
        match self {
            Self::Look(archive, ..) | Self::Scrub(archive, _) | Self::Save(archive, ..) | Self::Finish(archive, ..) => {
                archive.latency()
            }
            Self::Read(_) => None,
        }
    }

    pub fn run(self) -> Done {
        match self {
            Self::Look(archive, store, prunes, is_named) => Done::Looked(look(&archive, store, prunes, is_named)),
            Self::Scrub(archive, scrub) => Done::Scrubbed(archive.scrub(&scrub)),
            Self::Read(scan) => Done::Read(scan.run().map(|chunk| (crate::copy::encode(&chunk), chunk.next()))),
            Self::Save(archive, base, number, chunk) => Done::Saved(archive.write_piece(&base, number, &chunk)),
            Self::Finish(archive, base, pieces) => Done::Finished(archive.finish_base(&base, pieces)),
        }
    }
}

/// Whether a piece of a base is a chunk that a store could import.
pub fn is_sound_chunk(bytes: &[u8]) -> bool {
    borsh::from_slice::<Chunk>(bytes).is_ok_and(|chunk| chunk.check().is_ok())
}

fn look(archive: &Archive, store: NodeId, prunes: Option<Generation>, is_named: bool) -> Result<Box<Look>, Error> {
    let catalogue = archive.catalogue()?;
    if is_named && catalogue.tip.number == 0 {
        return Err(Error::Emptied);
    }
    let mut drafts = archive.drafts(&catalogue)?;
    let is_overtaken = |draft: &Base| {
        catalogue.bases.iter().any(|base| base.object >= draft.object && base.slots.overlap(draft.slots).is_some())
    };
    drafts.retain(|(draft, _)| draft.store != store && !is_overtaken(draft));
    // A region that a restore has shut out removes nothing.
    let pruned = if prunes == Some(catalogue.tip.state.fence) { archive.prune(&catalogue) } else { Ok(false) };
    Ok(Box::new(Look { catalogue, drafts, pruned }))
}

impl Exporter {
    pub(crate) fn new(archive: Option<(Archive, u64)>) -> Self {
        let (archive, base_seconds) = archive.unzip();
        Self { archive, base_seconds: base_seconds.unwrap_or(0), ..Self::default() }
    }

    pub(crate) fn alarm(&self, ledger: &Ledger) -> Option<String> {
        let is_own = |named| self.archive.as_ref().is_some_and(|archive| archive.is_named(named));
        if ledger.next_archive.is_none() && ledger.archive.is_some_and(|named| !is_own(named)) {
            return Some(
                "its bundle lacks the archive that the bank has; run `tallow apply`, and copy the bundles".into(),
            );
        }
        let pruning = self.look.as_ref().and_then(|(look, ..)| look.pruned.as_ref().err());
        let error = self.error.as_ref().map(|error| format!("it cannot use the archive: {error}"));
        let error =
            error.or_else(|| self.scrub_error.as_ref().map(|error| format!("it cannot check the archive: {error}")));
        error.or_else(|| pruning.map(|error| format!("it cannot prune the archive: {error}")))
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        metrics.counter("store_archive_written_bytes", "Bytes of bases written to the archive.", self.bytes_written);
        metrics.gauge(
            "store_archive_failing",
            "Whether its last call to the archive failed.",
            (self.error.is_some() || self.scrub_error.is_some()).into(),
        );
    }

    pub(crate) fn finish(&mut self, done: Done, replica: &mut Replica, now: Duration) {
        self.is_busy = false;
        let result = match (done, &mut self.draft) {
            (Done::Looked(look), _) => look.map(|look| {
                if self.look.as_ref().is_none_or(|(old, ..)| old.drafts != look.drafts) {
                    self.waiting_since = None;
                }
                self.seen = self.archive.as_ref().filter(|_| look.catalogue.tip.number > 0).map(Archive::fingerprint);
                self.is_pruning = !matches!(look.pruned, Ok(false));
                self.look = Some((look, now, replica.generation()));
            }),
            (Done::Scrubbed(Err(error @ Error::Unreadable(..))), _) => {
                self.scrub_error.is_none().then(|| tracing::warn!(%error, "cannot check the archive"));
                (self.scrub_error, self.pause_until) = (Some(error.to_string()), now + LOOK_AGAIN);
                // The other walks go on meanwhile.
                return self.scrubs.rotate_right(1);
            }
            (Done::Scrubbed(scrubbed), _) => scrubbed.map(|scrubbed| {
                self.scrubs.pop();
                self.scrub_error.take_if(|_| self.scrubs.is_empty());
                match scrubbed {
                    Scrubbed::Partly(rest) => self.scrubs.push(*rest),
                    Scrubbed::Wholly(Some(flaw)) => {
                        tracing::error!(error = %Error::from(flaw), "the archive is damaged")
                    }
                    Scrubbed::Wholly(None) => {}
                }
            }),
            (Done::Read(Ok((chunk, next))), Some(draft)) => return (draft.unsaved, draft.next) = (Some(chunk), next),
            (Done::Read(Err(damage)), _) => {
                self.draft = None;
                return replica.engine.report_damage(damage);
            }
            (Done::Saved(saved), Some(draft)) => saved.map(|()| {
                self.bytes_written += draft.unsaved.take().map_or(0, |chunk| chunk.len() as u64);
                draft.pieces += 1;
            }),
            (Done::Finished(finished), Some(Draft { base, pieces, .. })) => {
                if finished.is_ok() {
                    tracing::info!(slots = %base.slots, pieces, "wrote a base to the archive");
                }
                if matches!(finished, Ok(()) | Err(Error::Damaged(_))) {
                    (self.draft, self.look, self.is_pruning) = (None, None, true);
                }
                finished
            }
            (_, None) => unreachable!("a draft is kept while a job works on it"),
        };
        if let Err(error) = &result {
            self.error.is_none().then(|| tracing::error!(%error, "cannot use the archive"));
            self.pause_until = now + LOOK_AGAIN;
        }
        self.error = result.err().map(|error| error.to_string());
    }

    /// Starts the next job, if one is due. The store has a turn several times a second.
    pub(crate) fn flush(&mut self, config: &Config, replica: &Replica, cx: &mut Context) {
        if let Some(archive) = self.successor.take_if(|_| !self.is_busy) {
            *self = Self::new(archive);
        }
        let Some(archive) = self.archive.clone().filter(|_| !self.is_busy) else { return };
        self.draft.take_if(|it| it.generation != replica.generation() || !replica.complete().covers(it.base.slots));
        self.look.take_if(|(.., generation)| *generation != replica.generation());
        self.draft.iter_mut().for_each(|draft| _ = draft.frozen.take_if(|(_, expires_at)| cx.now >= *expires_at));
        if cx.now < self.pause_until {
            return;
        }
        let due = self.due(replica);
        if self.draft.is_none() {
            self.draft = self.begin(&due, config, replica, cx);
        }
        self.begin_scrub(config, replica);
        let task = self.advance(&archive, config, replica, cx.now).or_else(|| {
            let is_calm = due.is_empty() && self.draft.is_none() && self.error.is_none() && !self.is_pruning;
            let period = if is_calm { LOOK_EVERY.min(Duration::from_secs(self.base_seconds)) } else { LOOK_AGAIN };
            let is_due = self.look.as_ref().is_none_or(|(_, at, _)| cx.now >= *at + period);
            let prunes = self.is_pruning || tends(Slots::ALL, 0, config, replica);
            let is_named = replica.ledger().archive.is_some_and(|named| archive.is_named(named));
            is_due.then(|| Task::Look(archive.clone(), config.id, prunes.then(|| replica.generation()), is_named))
        });
        let task = task.or_else(|| Some(Task::Scrub(archive, Box::new(self.scrubs.last()?.clone()))));
        self.is_busy = task.is_some();
        task.into_iter().for_each(|task| cx.spawn(Work::Archive(Box::new(task)).into()));
    }

    /// Takes on this store's share of the present period's scrub. After a restart it begins that again.
    fn begin_scrub(&mut self, config: &Config, replica: &Replica) {
        let Some(catalogue) = self.look.as_ref().map(|(look, ..)| &look.catalogue) else { return };
        let period = catalogue.tip.state.time / (self.base_seconds.clamp(2, SCRUB_SECONDS) / 2);
        let may_begin = self.scrubs.is_empty() && catalogue.tip.state.fence == replica.generation();
        let may_begin = may_begin && replica.history().covers(&catalogue.tip.state.mark);
        if may_begin && self.scrubbed_in.replace(period) != Some(period) {
            let bases = catalogue.chained_bases().filter(|base| tends(base.slots, period, config, replica));
            self.scrubs.extend(bases.map(|base| catalogue.scrub_base(base)));
            self.scrubs.extend(tends(Slots::ALL, period, config, replica).then(|| catalogue.scrub_log()));
        }
    }

    /// The slots that need a new base.
    fn due(&self, replica: &Replica) -> SlotSet {
        let all = SlotSet::from(Slots::ALL);
        // The first object of a new generation may yet begin a new chain.
        match self.look.as_ref().map(|(look, ..)| &look.catalogue) {
            Some(catalogue) if catalogue.tip.state.mark.generation() == replica.generation() => {
                all.without(&catalogue.based_since(catalogue.tip.state.time.saturating_sub(self.base_seconds)))
            }
            _ => all,
        }
    }

    fn begin(&mut self, due: &SlotSet, config: &Config, replica: &Replica, cx: &mut Context) -> Option<Draft> {
        let Look { catalogue: Catalogue { tip, .. }, drafts, .. } = &*self.look.as_ref()?.0;
        let is_on_log =
            tip.state.mark.generation() == replica.generation() && replica.history().covers(&tip.state.mark);
        self.waiting_since.take_if(|_| due.is_empty());
        let chain = tip.state.chain.filter(|_| is_on_log && !due.is_empty())?.first;
        let waited = cx.now - *self.waiting_since.get_or_insert(cx.now);
        let slots = replica.view().placement.ranges.iter().enumerate().find_map(|(index, range)| {
            let rank = (range.replicas.iter().position(|store| *store == config.id)? + index) % range.replicas.len();
            let is_begun = drafts.iter().any(|(it, _)| it.object >= chain && it.slots.overlap(range.slots).is_some());
            let is_our_turn = waited >= config.base_patience * (rank as u32 + u32::from(is_begun));
            let is_due = !due.intersection(&range.slots.into()).is_empty();
            (is_our_turn && is_due && replica.complete().covers(range.slots)).then_some(range.slots)
        })?;
        let (nonce, anchor) = (cx.random.u32(..), tip.anchor());
        Some(Draft {
            base: Base { object: tip.number, time: tip.state.time, slots, store: config.id, nonce, anchor },
            generation: replica.generation(),
            chain,
            frozen: None,
            next: Some(Cursor::START),
            unsaved: None,
            pieces: 0,
            reached: 0,
        })
    }

    fn advance(&mut self, archive: &Archive, config: &Config, replica: &Replica, now: Duration) -> Option<Task> {
        let draft = self.draft.as_mut()?;
        if let Some(chunk) = &draft.unsaved {
            return Some(Task::Save(archive.clone(), draft.base, draft.pieces + 1, chunk.clone()));
        }
        if let Some(cursor) = draft.next {
            let (frozen, _) = draft.frozen.get_or_insert_with(|| (replica.freeze(), now + SNAPSHOT_LIFE));
            let (snapshot, bytes_max) = (frozen.snapshot.clone(), PIECE_CHUNKS * config.chunk_bytes);
            draft.reached = frozen.head.position;
            return Some(Task::Read(Scan { snapshot, slots: draft.base.slots, cursor, bytes_max }));
        }
        // The base counts only if the archived log is this store's history, and has every entry that the base has records of.
        let state = &self.look.as_ref()?.0.catalogue.tip.state;
        if state.chain.is_none_or(|chain| chain.first != draft.chain) {
            self.draft = None;
            return None;
        }
        let is_reached = state.mark.position >= draft.reached && replica.history().covers(&state.mark);
        is_reached.then(|| Task::Finish(archive.clone(), draft.base, draft.pieces))
    }
}

/// Whether this turn is this store's, among the replicas of the first of these slots.
fn tends(slots: Slots, turn: u64, config: &Config, replica: &Replica) -> bool {
    let range = replica.view().placement.ranges.iter().find(|range| range.slots.last >= slots.first);
    range.and_then(|range| range.replicas.get((turn as usize).checked_rem(range.replicas.len())?)) == Some(&config.id)
}
