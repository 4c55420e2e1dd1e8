//! The machine: it passes each task's needs to whatever can meet them, and the results back.

mod batches;
mod tasks;

use crate::compact::ById;
use crate::compute::Compute;
use crate::gateways::Gateways;
use crate::job::{Done, Finished, Job};
use crate::link::{Claims, Coverage, Follower, Outside, Payouts, ReadIndexes, Reads};
use crate::steps::{self, Snapshot};
use crate::task::{Claimed, Progress};
use crate::tracer::Tracer;
use crate::watched::Watched;
use crate::work::Tools;
use crate::{Context, Secrets, TaskId, outcomes};
use batches::Batches;
use std::sync::Arc;
use std::time::Duration;
use tallow_curve::{Backend, Fault};
use tallow_disk::Disk;
use tallow_protocol::flow::{Intake, Lane};
use tallow_protocol::message::operation::{Catalogue, Doubt, Moment, OUTAGE_AFTER, Outcome, Ping, Pong, Requests};
use tallow_protocol::message::recover::{Holdings, Inspect, Inspected};
use tallow_protocol::message::relay::Relayed;
use tallow_protocol::message::view::ViewReply;
use tallow_protocol::{
    Class, Edition, Event, Generation, Halt, Job as _, Machine, Message, Metrics, NodeId, Peer, Role, Stoppage,
    Timestamp, View,
};
use tallow_seen::SeenFile;
use tasks::Running;

/// The most inputs, outputs and serials under way. Gateways admit far fewer; this bounds memory if they do not.
const ITEMS_MAX: usize = 500_000;
/// No client waits longer than this.
const TASK_AGE_MAX: Duration = Duration::from_secs(60);
const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// How a signer is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its id.
    pub id: NodeId,
    /// The bank as it was created.
    pub genesis: View,
    /// How many threads run its jobs.
    pub threads: usize,
    /// The curve arithmetic to use.
    pub backend: Backend,
}

/// Why a signer must not run.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// It would find every coin absent.
    #[error("these secrets belong to another bank")]
    WrongSecrets,
    /// The arithmetic is wrong.
    #[error(transparent)]
    Fault(#[from] Fault),
    /// It could not remember what it has seen.
    #[error("cannot open the signer's marks in its data folder")]
    Disk(#[from] std::io::Error),
}

/// The signer's logic.
pub struct Signer {
    id: NodeId,
    boot: u64,
    threads: usize,
    tools: Tools,
    keyring_generation: Generation,
    catalogue: Option<Arc<Catalogue>>,
    tasks: ById<Running>,
    /// The generation that the tasks were last advanced in.
    tasks_generation: Generation,
    /// The generation of the view in its last pong, and the time of the first pong with that generation.
    generation_since: (Generation, Duration),
    next_task: TaskId,
    items: usize,
    batches: Batches,
    /// Results that have come in during this turn.
    ready: Vec<(TaskId, Progress)>,
    /// Tasks that have come back from a computing thread during this turn.
    stepped: Vec<steps::Results>,
    gateways: Gateways,
    intake: Intake,
    watched: Watched,
    tracer: Tracer,
    compute: Compute,
    follower: Follower,
    seen: SeenFile,
    /// Whether it has been asked to stop, and only waits for its marks to be saved.
    is_stopping: bool,
    reads: Reads,
    coverage: Coverage,
    claims: Claims,
    read_indexes: ReadIndexes,
    outside: Outside,
    payouts: Payouts,
    now: Duration,
    sweep_at: Duration,
    outcomes: outcomes::Counts,
    repeated_reads: u64,
}

impl Signer {
    /// Checks the secrets and the arithmetic, and reads back the marks that it kept on `disk`.
    pub fn new(config: Config, secrets: Secrets, disk: &dyn Disk, cx: &mut Context) -> Result<Self, StartError> {
        let charter = &config.genesis.charter;
        if (secrets.bank(), secrets.receipt_key()) != (charter.bank, charter.receipt_key) {
            return Err(StartError::WrongSecrets);
        }
        config.backend.self_test()?;
        let (seen, kept) = SeenFile::open(disk, charter.bank, config.id)?;
        let mut follower = Follower::new(config.genesis, &mut cx.random);
        follower.marks.kept = kept;
        let mut signer = Self {
            id: config.id,
            boot: cx.random.u64(..),
            threads: config.threads.max(1),
            tools: Tools { backend: config.backend, secrets: Arc::new(secrets), keyring: Arc::default() },
            keyring_generation: Generation::default(),
            catalogue: None,
            tasks: ById::default(),
            tasks_generation: follower.marks.generation(),
            generation_since: Default::default(),
            next_task: 0,
            items: 0,
            batches: Batches::default(),
            ready: Vec::new(),
            stepped: Vec::new(),
            gateways: Gateways::default(),
            intake: Intake::new(config.threads),
            watched: Watched::default(),
            tracer: Tracer::default(),
            compute: Compute::default(),
            follower,
            seen,
            is_stopping: false,
            reads: Reads::new(&mut cx.random),
            coverage: Coverage::new(&mut cx.random),
            claims: Claims::new(&mut cx.random),
            read_indexes: ReadIndexes::new(&mut cx.random),
            outside: Outside::new(&mut cx.random),
            payouts: Payouts::new(&mut cx.random),
            now: cx.now,
            sweep_at: cx.now,
            outcomes: outcomes::Counts::default(),
            repeated_reads: 0,
        };
        signer.follow_view();
        Ok(signer)
    }

    fn follow_view(&mut self) {
        let view = &self.follower.view;
        if self.keyring_generation != view.generation {
            // The history that was given up may have opened other epochs.
            (self.tools.keyring, self.keyring_generation) = (Arc::default(), view.generation);
        }
        Arc::make_mut(&mut self.tools.keyring).extend(view, &self.tools.secrets);
        self.catalogue = self
            .tools
            .keyring
            .catalogue(view, &self.follower.marks.kept.lineage, self.follower.is_v1_bank)
            .map(Arc::new);
        self.reads.follow(view, self.id, self.now);
    }

    fn handle_message(&mut self, from: Peer, message: Message, cx: &mut Context) {
        match message {
            Message::Requests(Requests { start, cancel, sent_after }) => {
                self.start_all(from, start, sent_after, cx);
                for request in cancel {
                    if let Some(id) = self.gateways.hear(from, cx.now).tasks.remove(&request)
                        && self.tasks.get(&id).is_some_and(|running| !running.is_batch())
                    {
                        self.remove(id, false);
                    }
                }
            }
            Message::Ping(ping) => self.pong(from, &ping, cx),
            Message::Watch(watch) => self.watched.handle(from, watch, cx),
            Message::ReadReply(mut reply) => {
                if !self.follower.marks.accept(from.node, reply.mark) {
                    reply.answers.clear();
                }
                self.reads.handle(reply, cx.now, &mut self.ready, &mut self.tracer);
            }
            Message::StoreStatus(status) => self.coverage.handle(from.node, status, &self.follower.view),
            Message::Verdicts(verdicts) => {
                let (has_no_archive, earlier) = (verdicts.has_no_archive, self.ready.len());
                self.claims.handle(from.node, verdicts, &mut self.follower, cx.now, &mut self.ready, &mut self.tracer);
                for (id, progress) in self.ready[earlier..].iter().filter(|_| has_no_archive) {
                    if let (Some(running), Progress::Claimed(Claimed::Committed)) = (self.tasks.get_mut(id), progress) {
                        running.has_no_archive = true;
                    }
                }
                self.intake.floor = self.follower.floor;
                self.claims.queued = self.intake.queued();
            }
            Message::ReadIndexReply(reply) if self.follower.marks.accept_stamp(from.node, reply.stamp) => {
                self.read_indexes.handle(from.node, reply, &self.follower);
            }
            Message::ArchiveReply(reply) if self.follower.marks.accept_stamp(from.node, reply.stamp) => {
                self.outside.handle(reply);
            }
            Message::PayoutsReply(reply) if self.follower.marks.accept_stamp(from.node, reply.stamp) => {
                self.payouts.handle(reply, &mut self.ready);
            }
            Message::ViewReply(reply) => self.handle_view(from.node, None, reply, cx),
            Message::Relayed(relayed) => self.handle_relayed(from.node, relayed, cx),
            Message::Introduction(_) => cx.reply(from, self.follower.query(cx.now)),
            Message::Inspect(Inspect { id, fence, .. }) => {
                fence.iter().for_each(|fence| _ = self.follower.marks.kept.incarnations.merge(&fence.incarnations));
                let marks = &self.follower.marks;
                let is_synced = self.seen.is_synced(&marks.kept);
                let view = self.follower.synced.then(|| Box::new(View::clone(&self.follower.view)));
                let holdings = view.map_or(Holdings::Nothing, Holdings::View);
                cx.reply(from, Inspected { id, seen: marks.seen(), is_synced, holdings });
            }
            _ => {}
        }
    }

    fn handle_relayed(&mut self, via: NodeId, Relayed { origin, parcel }: Relayed, cx: &mut Context) {
        let is_listed = self.follower.view.members_with(Role::Sequencer).any(|member| member.id == origin);
        match parcel.open(Role::Sequencer, Role::Signer).filter(|_| is_listed) {
            Some(Message::ViewReply(reply)) => self.handle_view(origin, Some(via), reply, cx),
            Some(message) => self.handle_message(Peer::dialled(origin), message, cx),
            None => {}
        }
    }

    fn handle_view(&mut self, from: NodeId, via: Option<NodeId>, reply: ViewReply, cx: &mut Context) {
        let was_borrowed = self.follower.is_borrowed();
        if !self.follower.handle(from, via, reply, cx.now) {
            return;
        }
        if was_borrowed {
            // The next view may give other keys to the epochs that the tasks have named.
            self.give_up(cx, |_| true);
            self.tools.keyring = Arc::default();
        }
        self.follow_view();
        if self.follower.synced {
            cx.members = Some(self.follower.view.members.clone());
            cx.access = Some(self.follower.view.registry.access.clone());
            cx.switch.clone_from(&self.follower.view.controls.switch);
        }
    }

    /// Lost history ended before this generation began. Log time passes that moment, even if it never reaches the present.
    fn may_lack_keysets(&mut self, present: Timestamp, now: Duration) -> bool {
        let view = &self.follower.view;
        if self.generation_since.0 != view.generation {
            self.generation_since = (view.generation, now);
        }
        view.may_lack_epochs_at(present.saturating_sub((now - self.generation_since.1).as_secs()))
    }

    fn pong(&mut self, to: Peer, ping: &Ping, cx: &mut Context) {
        self.gateways.hear(to, cx.now);
        self.intake.note_round_trip(to, ping.round_trip.into());
        let rooms = self.intake.rooms(to, cx.now);
        let present = self.follower.present(cx.now);
        let may_lack_keysets = self.may_lack_keysets(present.unwrap_or(cx.wall_clock.as_secs()), cx.now);
        // Only a signer that hears a leader knows that its generation is the one in which the bank runs.
        let is_news = |catalogue: &&Arc<Catalogue>| {
            let edition = catalogue.view.edition();
            let may_replace = |held: Edition| held.generation == edition.generation || self.is_ready();
            self.follower.synced && ping.catalogue.is_none_or(|held| edition.is_news_to(held) && may_replace(held))
        };
        let lent = self.catalogue.as_deref().filter(|_| ping.catalogue.is_none() && self.follower.rests_on_laggard());
        let lent = lent.map(|catalogue| Arc::new(Catalogue { is_borrowed: true, ..catalogue.clone() }));
        let micros = |wait: Duration| wait.as_micros().try_into().unwrap_or(u32::MAX);
        let pong = Pong {
            id: ping.id,
            boot: self.boot,
            steady_millis: cx.now.as_millis() as u64,
            leader_millis: self.follower.leader_clock.read(cx.now),
            ready: self.is_ready(),
            stoppage: self.stoppage(),
            edition: self.follower.view.edition(),
            time: self.follower.view.time,
            present,
            may_lack_keysets,
            threads: self.threads.try_into().unwrap_or(u16::MAX),
            rooms,
            stall_micros: micros(self.leader_stall(cx.now).max(self.reads.stall(cx.now))),
            seeds: self.tools.secrets.seed_fingerprints(),
            catalogue: self.catalogue.as_ref().filter(is_news).cloned().or(lent),
        };
        cx.reply(to, pong);
    }

    /// For how much longer than usual the leader has been silent. Commits that it holds count as an outage at once.
    fn leader_stall(&self, now: Duration) -> Duration {
        self.follower.stall(now).max(if self.follower.are_commits_held(now) { OUTAGE_AFTER } else { Duration::ZERO })
    }

    /// Whether it is in the bank's generation, and can remember what it tells a client.
    fn may_answer(&self) -> bool {
        self.follower.is_in_generation() && !self.seen.is_stuck(self.now)
    }

    /// Why it cannot take on so many items, if it cannot. Evidence needs no current view.
    fn objection(&self, items: usize, is_evidence: bool, sent_after: Moment, now: Duration) -> Option<Doubt> {
        if self.items + items > ITEMS_MAX {
            return Some(Doubt::Busy);
        }
        let may_start = self.may_answer() || is_evidence;
        (!may_start || sent_after.boot != self.boot || is_too_old(sent_after, now)).then_some(Doubt::Unavailable)
    }

    fn handle_done(&mut self, Done(finished): Done, cx: &mut Context) {
        let result = match finished {
            Finished::Compute(done) => self
                .compute
                .finish(done, |id| self.tasks.contains_key(&id), &mut self.ready)
                .map(|results| self.stepped.extend(results))
                .map_err(|it| it.to_string()),
            Finished::SaveMarks(result) => result
                .map(|()| self.seen.finish())
                .map_err(|error| format!("the signer cannot write to its disk: {error}")),
        };
        if let Err(reason) = result {
            self.halt(Halt::Failed(reason), cx);
        }
    }

    /// Tells gateways to take the chosen tasks elsewhere.
    fn give_up(&mut self, cx: &mut Context, chosen: impl Fn(&Running) -> bool) {
        let ids: Vec<_> = self.tasks.iter().filter(|(_, running)| chosen(running)).map(|(id, _)| *id).collect();
        ids.into_iter().for_each(|id| self.finish(id, Outcome::Unknown(Doubt::Unavailable), cx));
    }

    fn halt(&mut self, reason: Halt, cx: &mut Context) {
        self.give_up(cx, |_| true);
        self.gateways.flush(&mut self.intake, cx);
        cx.halt(reason);
    }

    fn sweep(&mut self, cx: &mut Context) {
        let now = cx.now;
        self.sweep_at = now + SWEEP_EVERY;
        for id in self.gateways.take_abandoned(now) {
            self.remove(id, false);
        }
        self.watched.sweep(now);
        self.intake.sweep(|peer| self.gateways.contains(peer));
        self.give_up(cx, |running| is_too_old(running.sent_after, now));
        let is_alive = |id| self.tasks.contains_key(&id);
        self.reads.retain(is_alive);
        self.claims.retain(is_alive);
        self.read_indexes.retain(is_alive);
    }
}

fn is_too_old(sent_after: Moment, now: Duration) -> bool {
    now.saturating_sub(Duration::from_millis(sent_after.steady_millis)) >= TASK_AGE_MAX
}

fn snapshot(follower: &Follower, cx: &Context) -> Snapshot {
    Snapshot {
        view: follower.view.clone(),
        position: follower.position,
        is_synced: follower.synced,
        clock: cx.wall_clock.as_secs(),
        now: cx.now,
        is_v1_bank: follower.is_v1_bank,
        has_lost_nothing: follower.whole_in == Some(follower.view.generation),
    }
}

impl Machine for Signer {
    type Job = Job;

    fn handle(&mut self, event: Event<Done>, cx: &mut Context) {
        self.now = cx.now;
        match event {
            Event::Message(..) if self.is_stopping => {}
            Event::Message(from, message) => self.handle_message(from, message, cx),
            Event::Unreachable(peer) => {
                self.follower.note_unreachable(peer.node);
                self.reads.lose(peer.node, cx.now);
                for id in self.gateways.take_closed(peer) {
                    self.remove(id, false);
                }
            }
            Event::Done(done) => self.handle_done(done, cx),
            Event::Stop => {
                self.is_stopping = true;
                self.give_up(cx, |_| true);
                self.seen.hurry();
            }
        }
    }

    fn flush(&mut self, cx: &mut Context) -> Duration {
        self.now = cx.now;
        if cx.now >= self.sweep_at {
            self.sweep(cx);
        }
        self.read_indexes.release(&mut self.follower, cx.now, &mut self.ready);
        self.claims.expire(&self.follower, &self.read_indexes, cx.now, &mut self.ready);
        self.advance(cx);
        let snapshot = snapshot(&self.follower, cx);
        while let Some(job) = self
            .compute
            .take_brief(self.tasks.len() == 1, (&self.tools, &snapshot), cx.now, |id| self.tasks.contains_key(&id))
        {
            self.handle_done(Job::from(job).run(), cx);
            self.advance(cx);
        }
        // Only the signer can tell these from tasks that are slow. Kept here, they would fill their gateways' windows.
        // While the leader only holds its commits, queries stay. One that began again each time might never meet a commit.
        let (is_silent, is_held) =
            (self.follower.stall(cx.now) >= OUTAGE_AFTER, self.follower.are_commits_held(cx.now));
        if is_silent || is_held {
            let is_stuck = |it: &Running| {
                it.awaits_leader && (is_silent || !matches!(it.charge.lane, Lane::Status | Lane::Restore))
            };
            let ids: Vec<_> = self.tasks.iter().filter(|(_, it)| is_stuck(it)).map(|(id, _)| *id).collect();
            ids.into_iter().for_each(|id| self.finish(id, Outcome::Unknown(Doubt::NoLeader), cx));
        }

        self.outside.flush(&self.follower, cx);
        std::mem::take(&mut self.outside.released).into_iter().for_each(|(id, outcome)| self.finish(id, outcome, cx));

        let split_due = self.split_late_batches(cx);

        self.gateways.flush(&mut self.intake, cx);
        self.watched.flush(cx);
        let local_follower = self.follower.local_follower(self.id);
        let take = |id| self.tasks.get_mut(&id).map(|running| running.has_claimed = true).is_some();
        let claims_due = self.claims.flush(&self.follower, &self.read_indexes, local_follower, take, cx);
        let is_alive = |id| self.tasks.contains_key(&id);
        let read_index_due =
            self.read_indexes.flush(&self.follower, local_follower, self.claims.is_late(&self.follower, cx.now), cx);
        self.payouts.flush(&self.follower, is_alive, cx);
        let began_at = |id| self.tasks.get(&id).map(|running| running.began_at);
        let compute_due = self.compute.flush(self.threads, (&self.tools, &snapshot), began_at, cx);
        let reads_due = self.reads.flush(&mut self.follower, is_alive, cx);
        let coverage_due = self.coverage.flush(&self.follower.view, self.follower.position, cx);
        let waiting_since =
            [self.claims.waiting_since(), self.read_indexes.waiting_since()].into_iter().flatten().min();
        if self.is_stopping && self.seen.is_synced(&self.follower.marks.kept) {
            cx.halt(Halt::Finished);
        }
        let seen_due = self.seen.flush(&self.follower.marks.kept, &self.follower.view, cx);
        self.follower
            .flush(waiting_since, cx)
            .min(claims_due)
            .min(read_index_due)
            .min(reads_due)
            .min(coverage_due)
            .min(seen_due)
            .min(compute_due)
            .min(split_due)
    }

    fn is_ready(&self) -> bool {
        self.follower.hears_leader(self.now) && self.may_answer() && self.catalogue.is_some()
    }

    fn stoppage(&self) -> Option<Stoppage> {
        if self.seen.is_stuck(self.now) {
            return Some(Stoppage::StuckDisk);
        }
        if self.coverage.is_complete() { self.follower.stoppage(self.now) } else { Some(Stoppage::NoStore) }
    }

    fn report(&self, metrics: &mut Metrics) {
        Stoppage::report(self.stoppage(), metrics);
        self.outcomes.report(metrics);
        metrics.counter("signer_repeated_reads", "Times that an operation had to read again.", self.repeated_reads);
        metrics.counter("signer_batched_queries", "Status queries that shared a task.", self.batches.queries);
        self.reads.report(self.now, metrics);
        let is_relayed = self.follower.leader().is_some_and(|leader| leader.via.is_some());
        metrics.gauge("signer_relayed", "Whether it reaches the leader only through a follower.", is_relayed.into());
        metrics.gauge("signer_tasks", "Operations under way.", self.tasks.len() as f64);
        let delay = self.compute.delay(Class::Payment, self.now).as_secs_f64();
        metrics.gauge("signer_queue_delay_seconds", "How long a payment has waited for a thread.", delay);
        metrics.gauge("signer_seed_missing", "Whether an epoch's seed is missing.", self.catalogue.is_none().into());
        metrics.gauge("signer_backend", "The curve arithmetic in use.", 1.0).label("name", self.tools.backend.name());
    }
}
