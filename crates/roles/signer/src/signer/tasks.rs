//! The life of a task: it is admitted, has each of its needs met, and is answered.
//!
//! A small swap or status query takes its costly [steps](crate::steps) on a computing thread. All other steps are taken here.

use super::{Signer, snapshot};
use crate::link::Query;
use crate::outcomes::Gist;
use crate::steps::{self, Encoded, Step, Stepped};
use crate::task::{self, Claimed, Need, Progress, Task};
use crate::tracer::hop_of;
use crate::work::weights_of;
use crate::{Context, TaskId};
use std::time::Duration;
use tallow_cashu::lock::LOCKTIME_MARGIN;
use tallow_protocol::flow::Charge;
use tallow_protocol::message::encoded::{Posted, Shape};
use tallow_protocol::message::operation::{Doubt, Moment, Operation, Outcome, PAYMENT_ITEMS_MAX, RequestId};
use tallow_protocol::{Class, Hop, Peer};

/// No claim is sent this long after its request, in seconds of log time, which runs on while a machine is suspended. A wallet may
/// have given up the request, for a lock that was over twice as far from opening.
const CLAIM_AGE_MAX: u64 = LOCKTIME_MARGIN / 2;

/// The outcome of a swap that its gateway has encoded wrongly. That says nothing of the request which the client sent.
const MALFORMED: Outcome = Outcome::Unknown(Doubt::Unavailable);

pub(super) struct Running {
    /// `None` while a job or a line for one has it.
    pub task: Option<Box<Task>>,
    pub kind: Kind,
    pub gateway: Peer,
    pub charge: Charge,
    items: usize,
    pub reads: u32,
    pub awaits_leader: bool,
    /// Whether a claim of this task has been sent to a leader.
    pub has_claimed: bool,
    /// Whether its claim has committed in a bank without an archive.
    pub has_no_archive: bool,
    pub began_at: Duration,
    /// Since when it has been waiting for a thread, or had one.
    pub computing_since: Option<Duration>,
    pub sent_after: Moment,
}

/// What a task stands for, which decides where it takes its steps.
pub(super) enum Kind {
    /// A swap of an ordinary size, in the payments' lane. A computing thread starts it, and ends it once it has committed.
    Payment { request: RequestId, weights: [usize; 2] },
    /// A small status query. All of its steps are taken in jobs.
    Query(RequestId),
    /// The same for several that came in one message.
    Batch(Box<[RequestId]>),
    /// Only its cryptography leaves the main thread, in turns with that of other tasks.
    Other(RequestId),
}

impl Running {
    pub fn is_batch(&self) -> bool {
        matches!(self.kind, Kind::Batch(_))
    }

    pub fn requests(&self) -> &[RequestId] {
        match &self.kind {
            Kind::Payment { request, .. } | Kind::Query(request) | Kind::Other(request) => {
                std::slice::from_ref(request)
            }
            Kind::Batch(requests) => requests,
        }
    }

    pub fn task(&mut self) -> &mut Task {
        self.task.as_mut().expect("a task that is away has no need")
    }

    /// Whether the step that follows this answer is taken in a job. Deciding a swap costs less than a change of thread would.
    fn needs_job(&self, progress: &Progress) -> bool {
        match self.kind {
            // A swap starts again once it is refreshed.
            Kind::Payment { .. } => matches!(progress, Progress::Refreshed(_) | Progress::Claimed(Claimed::Committed)),
            Kind::Query(_) | Kind::Batch(_) => true,
            Kind::Other(_) => false,
        }
    }
}

/// What a task waits for.
#[derive(Clone, Copy, PartialEq)]
enum Wait {
    Thread,
    Leader,
    Other,
}

impl Signer {
    /// Starts one request, unless it is already running or must be handed back.
    pub(super) fn start(
        &mut self,
        gateway: Peer,
        (request, charge, posted): (RequestId, Charge, Posted),
        sent_after: Moment,
        cx: &mut Context,
    ) {
        if self.gateways.hear(gateway, cx.now).tasks.contains_key(&request) {
            return;
        }
        let is_ordinary = |shape: &Shape| shape.items() <= PAYMENT_ITEMS_MAX && charge.lane.class() == Class::Payment;
        let (kind, items, operation) = match posted.shape().filter(is_ordinary) {
            Some(shape) => (Kind::Payment { request, weights: weights_of(shape) }, shape.items(), None),
            None => {
                let Some(operation) = posted.decode() else { return self.reply(gateway, request, 0, &MALFORMED, cx) };
                let items = task::size(&operation);
                let is_query = matches!(*operation, Operation::Status(_)) && items <= PAYMENT_ITEMS_MAX;
                (if is_query { Kind::Query(request) } else { Kind::Other(request) }, items, Some(operation))
            }
        };
        let (items, is_evidence) = (items.max(1), operation.as_deref().is_some_and(task::is_evidence));
        if let Some(doubt) = self.objection(items, is_evidence, sent_after, cx.now) {
            return self.reply(gateway, request, 0, &Outcome::Unknown(doubt), cx);
        }
        let is_status = matches!(operation.as_deref(), Some(Operation::Status(_)));
        let awaits_leader = is_status && self.read_indexes.is_worth_awaiting(cx.now);
        let starts_here = awaits_leader || matches!(kind, Kind::Other(_));
        let id = self.admit(kind, gateway, charge, items, sent_after);
        let unique = [self.boot, id];
        let Some(operation) = operation.filter(|_| starts_here) else {
            return self.queue_step(id, Step::Start(posted, unique));
        };
        let (task, need) = if awaits_leader {
            Task::start_after_refresh(operation, unique)
        } else {
            Task::start(operation, unique, &snapshot(&self.follower, cx).known(&self.tools, &self.follower.v2_feed))
        };
        self.meet(id, Box::new(task), need, cx);
    }

    /// Makes room for a task under the next id.
    pub(super) fn admit(
        &mut self,
        kind: Kind,
        gateway: Peer,
        charge: Charge,
        items: usize,
        sent_after: Moment,
    ) -> TaskId {
        let id = self.next_task;
        self.next_task += 1;
        self.items += items;
        self.intake.admit(gateway, charge, self.now);
        self.compute.payment_items += if charge.lane.class() == Class::Payment { items } else { 0 };
        let running = Running {
            task: None,
            kind,
            gateway,
            charge,
            items,
            reads: 0,
            awaits_leader: false,
            has_claimed: false,
            has_no_archive: false,
            began_at: self.now,
            computing_since: None,
            sent_after,
        };
        self.gateways.hear(gateway, self.now).tasks.extend(running.requests().iter().map(|request| (*request, id)));
        self.tasks.insert(id, running);
        id
    }

    pub(super) fn queue_step(&mut self, id: TaskId, step: Step) {
        let is_last = matches!(step, Step::Advance(_, Progress::Claimed(_)));
        self.begin_wait(id, if is_last { Hop::Sign } else { Hop::Decode }, Wait::Thread);
        let (Running { kind, items, .. }, lines) = (&self.tasks[&id], self.compute.lines(Class::Payment));
        let (line, weight) = match *kind {
            Kind::Payment { weights: [_, last], .. } if is_last => (&mut lines.last_steps, last),
            Kind::Payment { weights: [first, _], .. } => (&mut lines.first_steps, first),
            // A query's two steps together cost about as much as decoding its serials.
            _ => (&mut lines.queries, items / 2),
        };
        line.push(id, step, (weight, *items), self.now);
    }

    /// Takes in the results of a job, apart from those of tasks that have been given up meanwhile.
    fn take_back(&mut self, steps::Results { tasks, bytes, spent }: steps::Results, cx: &mut Context) {
        spent.into_iter().for_each(|tag| self.watched.note_spent(tag));
        for (id, stepped) in tasks {
            let Some(&Running { gateway, sent_after, .. }) = self.tasks.get(&id) else { continue };
            match stepped {
                Stepped::Needs(task, need) => self.meet(id, task, need, cx),
                Stepped::Ended(Encoded(gist, range)) => self.end(id, gist, &bytes[range], cx),
                // A query that was withdrawn has only been carried along.
                Stepped::Answered(request, items, Encoded(gist, range)) => {
                    if self.gateways.release(gateway, request, id) {
                        self.reply_encoded(gateway, request, items, (gist, &bytes[range]), cx);
                    }
                }
                Stepped::Doubtful(request) => self.start_alone(request, id, gateway, sent_after, cx),
                Stepped::Disbanded => {
                    self.begin_wait(id, Hop::Sign, Wait::Other);
                    self.remove(id, true);
                }
                Stepped::Malformed => self.finish(id, MALFORMED, cx),
            }
        }
    }

    /// Hands each task the result that has come in for it.
    ///
    /// No task goes on, and nothing is sent for one, except after this. So it is here that tasks die with their
    /// generation, whatever brought the news, and that may be another task.
    pub(super) fn advance(&mut self, cx: &mut Context) {
        self.follow_generation(cx);
        std::mem::take(&mut self.stepped).into_iter().for_each(|results| self.take_back(results, cx));
        let snapshot = snapshot(&self.follower, cx);
        while !self.ready.is_empty() {
            let mut ready = std::mem::take(&mut self.ready);
            for (id, progress) in ready.drain(..) {
                if matches!(progress, Progress::Unrestored) {
                    self.finish(id, Outcome::Unknown(Doubt::Unrestored), cx);
                } else if let Some(running) = self.tasks.get_mut(&id) {
                    let mut task = running.task.take().expect("a task that is away gets no answer");
                    if running.needs_job(&progress) {
                        self.queue_step(id, Step::Advance(task, progress));
                        continue;
                    }
                    let need = task.advance(progress, &snapshot.known(&self.tools, &self.follower.v2_feed));
                    self.meet(id, task, need, cx);
                    self.follow_generation(cx);
                }
            }
            // The list keeps its memory, or it would grow again in every turn.
            ready.append(&mut self.ready);
            self.ready = ready;
        }
    }

    /// What the tasks have read so far may be from a history that was given up.
    fn follow_generation(&mut self, cx: &mut Context) {
        if self.tasks_generation != self.follower.marks.generation() {
            self.tasks_generation = self.follower.marks.generation();
            self.give_up(cx, |_| true);
            self.follower.prompt();
        }
    }

    /// Notes that a task has ended its last wait, and begins another.
    fn begin_wait(&mut self, id: TaskId, hop: Hop, wait: Wait) {
        let running = self.tasks.get_mut(&id).expect("only a running task waits");
        running.awaits_leader = wait == Wait::Leader;
        if let Some(since) = running.computing_since.take() {
            self.intake.leave_threads(running.charge, Some(self.now - since), self.now);
        }
        if wait == Wait::Thread {
            running.computing_since = Some(self.now);
            self.intake.enter_threads(running.charge, self.now);
        }
        self.tracer.enter(id, hop, self.now);
    }

    pub(super) fn meet(&mut self, id: TaskId, task: Box<Task>, need: Need, cx: &mut Context) {
        let wait = match need {
            Need::Decode(_) | Need::Check(_) | Need::Sign(_) | Need::SignAgain(_) | Need::Attest(_) => Wait::Thread,
            Need::Refresh | Need::Claim(..) | Need::Feeds(..) | Need::Statements(..) | Need::Show(_) => Wait::Leader,
            _ => Wait::Other,
        };
        self.begin_wait(id, hop_of(&need), wait);
        let running = self.tasks.get_mut(&id).expect("it was just seen");
        running.task = Some(task);
        let lines = self.compute.lines(running.charge.lane.class());
        match need {
            Need::Decode(items) => lines.decode.push(id, items, cx.now),
            Need::Check(items) => lines.check.push(id, items, cx.now),
            Need::Sign(items) => lines.sign.push(id, items, cx.now),
            Need::SignAgain(items) => lines.restore.push(id, items, cx.now),
            Need::Attest(items) => lines.attest.push(id, items, cx.now),
            Need::Read(lookups, position_min) => {
                let input_count = running.task().input_count();
                running.reads += 1;
                if running.is_batch() {
                    self.batches.note_read(id, running.reads, cx.now);
                }
                // A query reads a second time as a matter of course, once the leader has confirmed a position.
                self.repeated_reads += u64::from(running.reads > if input_count > 0 { 1 } else { 2 });
                let query = Query { task: id, class: running.charge.lane.class(), lookups, input_count, position_min };
                self.reads.push(query, cx.now, &mut self.ready);
            }
            Need::Refresh => self.read_indexes.push(id, running.requests().len(), cx.now),
            Need::TryRefresh => self.read_indexes.push_early(id, running.requests().len(), cx.now),
            Need::Claim(..) if self.follower.view.time > running.sent_after.time.saturating_add(CLAIM_AGE_MAX) => {
                self.finish(id, Outcome::Unknown(Doubt::Unavailable), cx);
            }
            Need::Claim(absent_at, claim) => self.claims.push(id, absent_at, claim, cx.now),
            Need::Feeds(position_min) => self.payouts.push(id, position_min, None),
            Need::Statements(position_min, days) => self.payouts.push(id, position_min, Some(days)),
            Need::Show(seen) => {
                let has_room = self.follower.marks.show(&seen, self.read_indexes.next_id());
                // Only a read index makes room.
                self.read_indexes.push(id, 1, cx.now);
                if !has_room {
                    self.finish(id, Outcome::Unknown(Doubt::Busy), cx);
                }
            }
            Need::Mark => self.ready.push((id, Progress::Mark(self.follower.marks.confirmed()))),
            Need::Disband => unreachable!("a batch takes its steps in jobs"),
            Need::Reply(outcome) if running.has_no_archive => self.finish(id, outcome, cx),
            Need::Reply(outcome) => match self.outside.hold(id, running.task().operation(), outcome, cx.now) {
                Some(outcome) => self.finish(id, outcome, cx),
                None => running.awaits_leader = true,
            },
        }
    }

    pub(super) fn finish(&mut self, id: TaskId, outcome: Outcome, cx: &mut Context) {
        let Some(running) = self.tasks.get(&id) else { return };
        let outcome = match outcome {
            Outcome::Unknown(doubt) if running.is_batch() => return self.abandon_batch(id, doubt, cx),
            Outcome::Unknown(doubt) if running.has_claimed && doubt.is_handed_back() => {
                Outcome::Unknown(Doubt::Undecided)
            }
            outcome => outcome,
        };
        running.task.iter().flat_map(|task| task.spent(&outcome)).for_each(|tag| self.watched.note_spent(tag));
        self.end(id, Gist::of(&outcome), &encode(&outcome), cx);
    }

    /// Sends the encoded outcome of a task that is running, and is no batch.
    fn end(&mut self, id: TaskId, gist: Gist, outcome: &[u8], cx: &mut Context) {
        if gist != Gist::Unknown {
            self.begin_wait(id, Hop::Sign, Wait::Other);
        }
        let trace = self.tracer.take(id).filter(|_| gist == Gist::Swapped);
        let running = self.remove(id, gist != Gist::Unknown).expect("only a running task ends");
        let request = running.requests()[0];
        trace.into_iter().for_each(|trace| self.gateways.add_trace(running.gateway, request, trace));
        self.reply_encoded(running.gateway, request, running.items, (gist, outcome), cx);
    }

    pub(super) fn reply(
        &mut self,
        gateway: Peer,
        request: RequestId,
        items: usize,
        outcome: &Outcome,
        cx: &mut Context,
    ) {
        self.reply_encoded(gateway, request, items, (Gist::of(outcome), &encode(outcome)), cx);
    }

    fn reply_encoded(
        &mut self,
        gateway: Peer,
        request: RequestId,
        items: usize,
        (gist, outcome): (Gist, &[u8]),
        cx: &mut Context,
    ) {
        if gist == Gist::Unspent {
            self.read_indexes.note_unspent(cx.now);
        }
        self.outcomes.note(gist);
        self.gateways.reply(gateway, request, items, outcome, cx);
    }

    /// Whatever is still queued for the task is dropped when it comes up, or at the next sweep.
    pub(super) fn remove(&mut self, id: TaskId, is_done: bool) -> Option<Running> {
        self.tracer.take(id);
        let running = self.tasks.remove(&id)?;
        self.items -= running.items;
        self.intake.release(running.gateway, running.charge, is_done.then(|| self.now - running.began_at), self.now);
        if running.computing_since.is_some() {
            self.intake.leave_threads(running.charge, None, self.now);
        }
        self.compute.payment_items -= if running.charge.lane.class() == Class::Payment { running.items } else { 0 };
        Some(running)
    }
}

fn encode(outcome: &Outcome) -> Vec<u8> {
    let mut bytes = Vec::new();
    outcome.encode(&mut bytes);
    bytes
}
