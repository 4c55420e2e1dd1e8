//! The store's part in the archive: it writes [bases](Base) of its ranges, [scrubs](Scrub) them, and prunes what they replace.
//!
//! Stores agree on nothing for this. A range's replicas take turns by rank: each waits longer than the one before, and for
//! as long as another's draft of that range shows heartbeats. Two bases of one range would only cost traffic.

mod task;
mod writer;

pub(crate) use task::{Done, Task};
pub use writer::{Need, Writer};

use crate::job::Work;
use crate::replica::{Frozen, Replica};
use crate::{Config, Context};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_archive::{Archive, Base, Catalogue, Error, Pruning, Schedule, Scrub};
use tallow_protocol::{Fingerprint, Generation, Ledger, Metrics, Position, SlotSet, Slots};
use tallow_runs::Chunk;
use task::Look;

/// A piece is this many of the chunks that stores send each other, since a bucket charges for each call.
const PIECE_CHUNKS: usize = 4;
/// How long one snapshot is reused. The first rows from a new one are costly, but an old one pins deleted files.
const SNAPSHOT_LIFE: Duration = Duration::from_secs(10);
/// How often it lists the archive while no base is due, and otherwise.
const LOOK_EVERY: Duration = Duration::from_secs(15);
const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// How many heartbeats a draft has within [`Config::base_patience`].
const HEARTBEATS: u32 = 3;
/// One step of a draft may list a million objects. If it takes so many times that patience, the heartbeats stop.
const STEP_PATIENCE: u32 = 60;
/// A scrub spreads its steps over half a turn, so as not to fill the link. But it never pauses for longer than this.
const SCRUB_PAUSE_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Exporter {
    pub archive: Option<Archive>,
    /// Its fingerprint, once a look has found a log there.
    pub seen: Option<Fingerprint>,
    schedule: Schedule,
    /// What takes the place of the archive and the schedule once no job is under way.
    pub successor: Option<Option<(Archive, Schedule)>>,
    /// When the job that is under way began. Only a heartbeat and a scrub may run beside it, so that no base, however slow,
    /// holds up the scrubs.
    busy_since: Option<Duration>,
    is_beating: bool,
    is_scrubbing: bool,
    /// After a failure, or while it waits for the archive's log, nothing is tried before this.
    pause_until: Duration,
    /// The last look, with its time and the store's generation then.
    look: Option<(Box<Look>, Duration, Generation)>,
    /// For each of its ranges that is due for a base, since when nothing has shown work on one.
    waits: BTreeMap<Slots, Wait>,
    draft: Option<Draft>,
    /// Whether there may be more to remove.
    is_pruning: bool,
    pruning: Box<Pruning>,
    /// What is left of this turn's scrubs, last first.
    scrubs: Vec<Scrub>,
    /// The turn in which the last scrubs began.
    scrubbed_in: Option<u64>,
    /// When the next step of a scrub is due, and when all should have ended.
    scrub_at: Duration,
    scrubs_end_at: Duration,
    /// Why the scrub makes no progress. It is apart from `error`, which the next good look clears.
    scrub_error: Option<String>,
    /// What a scrub has failed to read, and when. It is forgotten once a later look shows that no base is due to replace that.
    unreadable: Option<(String, Duration)>,
    error: Option<String>,
    bytes_written: u64,
}

struct Wait {
    since: Duration,
    /// The range's newest base, and the other stores' drafts of it with their heartbeats, as of then.
    shown: (Option<Base>, Vec<(Base, u64)>),
}

struct Draft {
    base: Base,
    generation: Generation,
    /// The first object of the chain that it is to lead on to.
    chain: u64,
    frozen: Option<(Frozen, Duration)>,
    /// It is away while a job works on it.
    writer: Option<Box<Writer>>,
    /// The position at which the latest rows were read.
    reached: Position,
    /// The number and time of its last heartbeat.
    heartbeat: (u64, Duration),
}

/// Whether a piece of a base is a chunk that a store could import.
pub fn is_sound_chunk(bytes: &[u8]) -> bool {
    borsh::from_slice::<Chunk>(bytes).is_ok_and(|chunk| chunk.check().is_ok())
}

impl Exporter {
    pub(crate) fn new(archive: Option<(Archive, Schedule)>) -> Self {
        let (archive, schedule) = archive.unzip();
        Self { archive, schedule: schedule.unwrap_or_default(), ..Self::default() }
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
        let unchecked = self.scrub_error.as_ref().or(self.unreadable.as_ref().map(|(error, _)| error));
        let error = error.or_else(|| unchecked.map(|error| format!("it cannot check the archive: {error}")));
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
        let mut began_at = None;
        match done {
            Done::Heartbeat => {}
            Done::Scrubbed(..) => self.is_scrubbing = false,
            _ => began_at = self.busy_since.take(),
        }
        let result = match done {
            Done::Heartbeat => return self.is_beating = false,
            Done::Looked(look, pruning) => {
                let has_pruned = pruning.map(|pruning| self.pruning = pruning).is_some();
                look.map(|look| {
                    let has_log = look.catalogue.tip.number > 0;
                    self.seen = self.archive.as_ref().filter(|_| has_log).map(Archive::fingerprint);
                    self.is_pruning = if has_pruned { !matches!(look.pruned, Ok(false)) } else { self.is_pruning };
                    let is_replaced = look.catalogue.based_since(0).covers(Slots::ALL);
                    self.unreadable.take_if(|(_, at)| is_replaced && began_at > Some(*at));
                    self.look = Some((look, now, replica.generation()));
                })
            }
            Done::Scrubbed(Err(error), scrub) => {
                self.scrub_error.is_none().then(|| tracing::warn!(%error, "cannot check the archive"));
                (self.scrub_error, self.scrub_at) = (Some(error.to_string()), now + LOOK_AGAIN);
                return self.scrubs.insert(0, *scrub);
            }
            Done::Scrubbed(Ok(flaws), mut scrub) => {
                if let Some(error) = scrub.take_unreadable() {
                    tracing::warn!(%error, "new bases will replace an object of the archive");
                    self.unreadable = Some((error.to_string(), now));
                }
                self.scrubs.extend((scrub.steps_left() > 0).then_some(*scrub));
                self.scrub_error = None;
                // A scrub that is not planned yet has one step, and may turn out to have as many as the present one.
                let steps = self.scrubs.len() * self.scrubs.iter().map(Scrub::steps_left).max().unwrap_or(0);
                let pause = self.scrubs_end_at.saturating_sub(now).div_f64(steps.max(1) as f64);
                self.scrub_at = now + pause.min(SCRUB_PAUSE_MAX);
                let report = |flaw| tracing::error!(error = %Error::from(flaw), "the archive is damaged");
                return flaws.into_iter().for_each(report);
            }
            Done::Read(Ok(()), writer) => return self.give_back(writer),
            Done::Read(Err(damage), _) => {
                self.draft = None;
                return replica.engine.report_damage(damage);
            }
            Done::Written(written, mut writer) => {
                self.bytes_written += writer.take_bytes_written();
                self.give_back(writer);
                if let Some(Draft { base, .. }) =
                    self.draft.take_if(|_| matches!(written, Ok(true) | Err(Error::Damaged(_))))
                {
                    written.is_ok().then(|| tracing::info!(slots = %base.slots, "wrote a base to the archive"));
                    (self.look, self.is_pruning) = (None, true);
                }
                written.map(drop)
            }
        };
        if let Err(error) = &result {
            self.error.is_none().then(|| tracing::error!(%error, "cannot use the archive"));
            self.pause_until = now + LOOK_AGAIN;
        }
        self.error = result.err().map(|error| error.to_string());
    }

    fn give_back(&mut self, writer: Box<Writer>) {
        self.draft.as_mut().expect("a draft is kept while a job works on it").writer = Some(writer);
    }

    /// Starts the next job, if one is due. The store has a turn several times a second.
    pub(crate) fn flush(&mut self, config: &Config, replica: &Replica, cx: &mut Context) {
        if let Some(archive) =
            self.successor.take_if(|_| self.busy_since.is_none() && !self.is_beating && !self.is_scrubbing)
        {
            *self = Self::new(archive);
        }
        let Some(archive) = self.archive.clone().filter(|_| !replica.view().is_drill()) else { return };
        if self.busy_since.is_none() && self.successor.is_none() {
            self.start(archive.clone(), config, replica, cx);
        }
        self.beat(&archive, config, cx);
        if !self.is_scrubbing && self.successor.is_none() {
            self.begin_scrubs(config, replica, cx.now);
            if let Some(scrub) = self.scrubs.pop_if(|_| cx.now >= self.scrub_at) {
                self.is_scrubbing = true;
                cx.spawn(Work::Archive(Box::new(Task::Scrub(archive, scrub.into()))).into());
            }
        }
    }

    fn start(&mut self, archive: Archive, config: &Config, replica: &Replica, cx: &mut Context) {
        self.draft.take_if(|it| it.generation != replica.generation() || !replica.countable().covers(it.base.slots));
        self.look.take_if(|(.., generation)| *generation != replica.generation());
        self.draft.iter_mut().for_each(|draft| _ = draft.frozen.take_if(|(_, expires_at)| cx.now >= *expires_at));
        if cx.now < self.pause_until {
            return;
        }
        let due = self.due(replica);
        if self.draft.is_none() {
            self.draft = self.begin(&due, config, replica, cx);
        }
        // A scrub begins from a look, so a long draft leaves room for one in each turn.
        let age_max = Duration::from_secs(self.schedule.turn()).clamp(LOOK_AGAIN, LOOK_EVERY);
        let is_stale = self.draft.is_some()
            && self.error.is_none()
            && self.look.as_ref().is_some_and(|(_, at, _)| cx.now >= *at + age_max);
        let task = (!is_stale).then(|| self.advance(&archive, replica, cx.now)).flatten().or_else(|| {
            let is_calm = due.is_empty() && self.draft.is_none() && self.error.is_none() && !self.is_pruning;
            let calm_period = LOOK_EVERY.min(Duration::from_secs(self.schedule.base_seconds));
            let period = if is_calm { calm_period } else { LOOK_AGAIN };
            self.look.as_ref().is_none_or(|(_, at, _)| cx.now >= *at + period).then(|| {
                let prunes = !is_stale && (self.is_pruning || tends(Slots::ALL, 0, config, replica));
                let pruning = prunes.then(|| (replica.generation(), std::mem::take(&mut self.pruning)));
                let is_named = replica.ledger().archive.is_some_and(|named| archive.is_named(named));
                Task::Look { archive: archive.clone(), store: config.id, is_named, pruning }
            })
        });
        self.busy_since = task.is_some().then_some(cx.now);
        task.into_iter().for_each(|task| cx.spawn(Work::Archive(Box::new(task)).into()));
    }

    /// Shows the other replicas that its draft is getting on, unless that has met an error or seems stuck.
    fn beat(&mut self, archive: &Archive, config: &Config, cx: &mut Context) {
        let is_working = self.busy_since.is_some_and(|since| cx.now < since + config.base_patience * STEP_PATIENCE);
        let may_beat = is_working && self.error.is_none() && !self.is_beating && self.successor.is_none();
        if let Some(Draft { base, writer: None, heartbeat: (number, at), .. }) = &mut self.draft
            && may_beat
            && cx.now >= *at + config.base_patience / HEARTBEATS
        {
            (*number, *at, self.is_beating) = (*number + 1, cx.now, true);
            cx.spawn(Work::Archive(Box::new(Task::Heartbeat(archive.clone(), *base, *number))).into());
        }
    }

    /// Takes on this store's scrubs of the present turn. After a restart it begins those again.
    fn begin_scrubs(&mut self, config: &Config, replica: &Replica, now: Duration) {
        let Some(catalogue) = self.look.as_ref().map(|(look, ..)| &look.catalogue) else { return };
        let turn = catalogue.tip.state.time / self.schedule.turn();
        // A restore would take a scrub that began at a recovery's closing object for a sign that the log's end is missing.
        let generations = [catalogue.tip.state.fence, catalogue.tip.state.mark.generation()];
        let may_begin = self.scrubs.is_empty() && generations == [replica.generation(); 2];
        let may_begin = may_begin && replica.history().covers(&catalogue.tip.state.mark);
        if may_begin && self.scrubbed_in.replace(turn) != Some(turn) {
            let subjects = replica.view().placement.ranges.iter().map(|range| Some(range.slots)).chain([None]);
            let own = subjects.filter(|slots| tends(slots.unwrap_or(Slots::ALL), turn, config, replica));
            self.scrubs.extend(own.map(|slots| catalogue.scrub(slots, self.schedule)));
            (self.scrub_at, self.scrubs_end_at) = (now, now + Duration::from_secs(self.schedule.turn()) / 2);
        }
    }

    /// The slots that need a new base.
    fn due(&self, replica: &Replica) -> SlotSet {
        let all = SlotSet::from(Slots::ALL);
        // The first object of a new generation may yet begin a new chain.
        match self.look.as_ref().map(|(look, ..)| &look.catalogue) {
            Some(catalogue) if catalogue.tip.state.mark.generation() == replica.generation() => {
                all.without(&catalogue.based_since(catalogue.tip.state.time.saturating_sub(self.schedule.base_seconds)))
            }
            _ => all,
        }
    }

    /// Begins a base of the range that has waited longest, among those for which it is this store's turn.
    fn begin(&mut self, due: &SlotSet, config: &Config, replica: &Replica, cx: &mut Context) -> Option<Draft> {
        let Look { catalogue: Catalogue { tip, bases, .. }, drafts, .. } = &*self.look.as_ref()?.0;
        let is_on_log =
            tip.state.mark.generation() == replica.generation() && replica.history().covers(&tip.state.mark);
        let is_due = |slots: Slots| !due.intersection(&slots.into()).is_empty();
        self.waits.retain(|slots, _| is_due(*slots));
        let chain = tip.state.chain.filter(|_| is_on_log && !due.is_empty())?.first;
        let ranges = replica.view().placement.ranges.iter().enumerate().filter(|(_, range)| is_due(range.slots));
        let ours = ranges.filter_map(|(index, range)| {
            let rank = (range.replicas.iter().position(|store| *store == config.id)? + index) % range.replicas.len();
            let is_of_range = |base: &Base| base.object >= chain && base.slots.overlap(range.slots).is_some();
            let drafts = Vec::from_iter(drafts.iter().filter(|(draft, _)| is_of_range(draft)).copied());
            let patience = config.base_patience * (rank as u32 + u32::from(!drafts.is_empty()));
            let shown = (bases.iter().copied().find(is_of_range), drafts);
            if self.waits.get(&range.slots).is_none_or(|wait| wait.shown != shown) {
                self.waits.insert(range.slots, Wait { since: cx.now, shown });
            }
            let since = self.waits[&range.slots].since;
            (cx.now >= since + patience && replica.countable().covers(range.slots)).then_some((since, range.slots))
        });
        let (_, slots) = ours.min()?;
        let (nonce, anchor) = (cx.random.u32(..), tip.anchor());
        let base = Base { object: tip.number, time: tip.state.time, slots, store: config.id, nonce, anchor };
        let writer = Some(Box::new(Writer::new(base, PIECE_CHUNKS * config.chunk_bytes)));
        // The writer's first step is the first heartbeat.
        Some(Draft {
            base,
            generation: replica.generation(),
            chain,
            frozen: None,
            writer,
            reached: 0,
            heartbeat: (1, cx.now),
        })
    }

    fn advance(&mut self, archive: &Archive, replica: &Replica, now: Duration) -> Option<Task> {
        let draft = self.draft.as_mut()?;
        match draft.writer.as_ref()?.need() {
            Need::Bucket => {}
            Need::Snapshot => {
                let (frozen, _) = draft.frozen.get_or_insert_with(|| (replica.freeze(), now + SNAPSHOT_LIFE));
                draft.reached = frozen.head.position;
                return Some(Task::Read(frozen.snapshot.clone(), draft.writer.take()?));
            }
            // The base counts only if the archived log is this store's history, and has every entry that the base has records of.
            Need::Finish => {
                let state = &self.look.as_ref()?.0.catalogue.tip.state;
                if state.chain.is_none_or(|chain| chain.first != draft.chain) {
                    self.draft = None;
                    return None;
                }
                if state.mark.position < draft.reached || !replica.history().covers(&state.mark) {
                    return None;
                }
            }
        }
        Some(Task::Write(archive.clone(), draft.writer.take()?))
    }
}

/// Whether this turn is this store's, among the replicas of the first of these slots.
fn tends(slots: Slots, turn: u64, config: &Config, replica: &Replica) -> bool {
    let range = replica.view().placement.ranges.iter().find(|range| range.slots.last >= slots.first);
    range.and_then(|range| range.replicas.get((turn as usize).checked_rem(range.replicas.len())?)) == Some(&config.id)
}
