//! Gets each operation an outcome from some signer.
//!
//! An operation that is admitted waits in the [`queue`] of its [`lane`] until a signer's [`window`] has room. It is
//! sent again, under the same id, in two cases:
//!
//! - **Failover.** The signer died, restarted, lost the leader or turned it down. This moves work and adds none.
//! - **Hedge.** It is overdue at a signer that seems well. This may add work, so it comes out of a budget that
//!   only finished work refills, and the bank cannot feed its own overload.
//!
//! The first outcome wins, and every other signer that was tried is told to drop it.

mod flight;
mod lane;
mod queue;
mod signer;
mod window;

pub(crate) use flight::Origin;
pub(crate) use lane::is_spend;

use crate::Caller;
use crate::screen::Screen;
use crate::watch::Haste;
use flight::{Flight, Stage};
use lane::{Lane, Size};
use queue::Queue;
use signer::{Distance, Health, Need, Signer};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::StatusRequest;
use tallow_protocol::Bucket;
use tallow_protocol::message::operation::{Doubt, Operation, Outcome, Pong, RequestId};
use tallow_protocol::{Context, Edition, Map, Member, Metrics, NoJob, NodeId, Role, Stoppage};

/// How often rates are measured and overdue operations looked for.
const TICK: Duration = Duration::from_millis(100);
/// An operation that three signers have turned down waits this long before each further try.
const REST: Duration = Duration::from_millis(200);
/// Hedges may add this fraction to the work finished, and this much work a second besides.
const HEDGE_SHARE: f64 = 0.05;
const HEDGE_WORK_PER_SECOND: usize = 200;
const HEDGE_WORK_SAVED_MAX: usize = 2000;
/// Signers hear of a new leader at slightly different times, which is no reason to move their work.
const OUTDONE_FOR_MAX: Duration = Duration::from_millis(100);
/// With no outcome for this long the bank is down, not overloaded.
const STALLED_AFTER: Duration = Duration::from_millis(300);
/// One signer is given up to this much work before the next is chosen, so that batches stay whole.
const BATCH_WORK: u32 = 64;
/// Bounds what has been sent and has no outcome yet.
const STARTED_BYTES_MAX: usize = 128 << 20;
/// Keeps a message far below the limit on its length.
const OUTBOX_BYTES_MAX: usize = 1 << 20;

pub(crate) struct Dispatcher {
    gateway: Option<Member>,
    signers: Vec<Signer>,
    flights: Map<RequestId, Flight>,
    queues: [Queue; Lane::ALL.len()],
    again: [BTreeSet<RequestId>; Lane::ALL.len()],
    hedge_budget: Bucket,
    started_bytes: usize,
    /// Random, so that an answer to an earlier life matches nothing.
    id_base: u64,
    submitted: u64,
    ticked: Duration,
    /// When we last had an outcome, or nothing to wait for.
    progressed: Duration,
    /// Until when payments count as clearing.
    paying_until: Duration,
    failovers: u64,
    hedges: u64,
}

impl Dispatcher {
    pub(crate) fn new(gateway: NodeId, members: &[Member], seed: u64) -> Self {
        let mut dispatcher = Self {
            gateway: members.iter().find(|member| member.id == gateway).cloned(),
            signers: Vec::new(),
            flights: Map::default(),
            queues: Lane::ALL.map(Queue::new),
            again: Default::default(),
            hedge_budget: Bucket::new(HEDGE_WORK_PER_SECOND, HEDGE_WORK_SAVED_MAX),
            started_bytes: 0,
            id_base: Context::<NoJob>::new(seed).random.u64(..1 << 63),
            submitted: 0,
            ticked: Duration::ZERO,
            progressed: Duration::ZERO,
            paying_until: Duration::ZERO,
            failovers: 0,
            hedges: 0,
        };
        dispatcher.set_members(members);
        dispatcher
    }

    pub(crate) fn set_members(&mut self, members: &[Member]) {
        let listed = || members.iter().filter(|member| member.role == Role::Signer);
        while let Some(index) = self.signers.iter().position(|signer| listed().all(|member| member.id != signer.id)) {
            self.fail_over(index);
            self.signers.remove(index);
        }
        for member in listed() {
            if self.signer(member.id).is_none() {
                let distance = self.gateway.as_ref().map_or(Distance::Far, |own| Distance::between(own, member));
                self.signers.push(Signer::new(member.id, distance));
            }
        }
    }

    /// Whether a request is worth parsing, as far as its lane can be told without doing so.
    pub(crate) fn may_admit(
        &mut self,
        path: &str,
        body_bytes: usize,
        caller: Caller,
        screen: &Screen,
        now: Duration,
    ) -> bool {
        Lane::guess(path, body_bytes, screen.is_suspect(caller, None)).is_none_or(|lane| self.admits(lane, caller, now))
    }

    /// Takes a client's operation on, if there is room. It then has an outcome or is cancelled; it is never shed.
    pub(crate) fn submit(
        &mut self,
        operation: Arc<Operation>,
        origin: Origin,
        screen: &Screen,
        now: Duration,
    ) -> Option<RequestId> {
        let size = Size::new(&operation);
        let lane = Lane::of(&operation, size.work, screen.is_suspect(origin.caller, origin.spend));
        self.admits(lane, origin.caller, now).then(|| self.enqueue(operation, lane, origin, size, now))
    }

    /// Takes on a query that the gateway makes for its subscribers. Those have a budget, so none is turned away.
    pub(crate) fn submit_own(&mut self, query: StatusRequest, haste: Haste, now: Duration) -> RequestId {
        let operation = Arc::new(Operation::Status(query));
        let (lane, size) = (if haste == Haste::Prompt { Lane::Payment } else { Lane::Status }, Size::new(&operation));
        self.enqueue(operation, lane, Origin::default(), size, now)
    }

    fn enqueue(
        &mut self,
        operation: Arc<Operation>,
        lane: Lane,
        origin: Origin,
        size: Size,
        now: Duration,
    ) -> RequestId {
        if self.flights.is_empty() {
            self.progressed = now;
        }
        self.submitted += 1;
        let id = self.id_base + self.submitted;
        let place = self.queues[lane as usize].push(id, origin.caller, size, now);
        self.flights.insert(id, Flight::queued(operation, lane, origin, size, place));
        id
    }

    pub(crate) fn cancel(&mut self, id: RequestId) {
        self.remove(id, None);
    }

    /// Takes in a signer's reply, and says whether it is the operation's outcome.
    pub(crate) fn handle_reply(&mut self, from: NodeId, id: RequestId, outcome: &Outcome, now: Duration) -> bool {
        self.signer(from).map(Signer::heard);
        if let Outcome::Unknown(doubt @ (Doubt::Busy | Doubt::Unavailable)) = outcome {
            self.rebuffed(from, id, *doubt, now);
            return false;
        }
        let Some(flight) = self.remove(id, Some(from)) else { return false };
        self.progressed = now;
        self.queues[flight.lane as usize].finished(flight.size.work);
        self.hedge_budget.add(HEDGE_SHARE * f64::from(flight.size.work));
        if let (Stage::Sent { at }, Lane::Payment, Some(signer)) = (flight.stage, flight.lane, self.signer(from)) {
            signer.window.record(now - at);
            self.paying_until = now + TICK;
        }
        true
    }

    /// Takes in a pong, and returns when its ping was sent. One for an earlier life is ignored.
    pub(crate) fn handle_pong(&mut self, from: NodeId, pong: &Pong, now: Duration) -> Option<Duration> {
        let asked = pong.id.checked_sub(self.id_base).map(Duration::from_micros).filter(|&asked| asked <= now)?;
        self.signer(from)?.handle_pong(pong, now);
        Some(asked)
    }

    pub(crate) fn handle_unreachable(&mut self, node: NodeId) {
        self.signer(node).map(Signer::mark_down);
    }

    /// Sends all that can be sent, and returns when it next needs to be called.
    pub(crate) fn flush(
        &mut self,
        catalogue: Option<Edition>,
        wants_news: bool,
        screen: &Screen,
        cx: &mut Context<NoJob>,
    ) -> Duration {
        self.rescue(cx.now);
        if cx.now >= self.ticked + TICK {
            self.tick(cx.now);
        }
        for lane in Lane::ALL {
            self.start(lane, screen, cx);
        }
        let need = match (self.has_ready_signer(), self.flights.is_empty()) {
            _ if wants_news => Need::News,
            (false, false) => Need::News,
            (true, true) => Need::Nothing,
            _ => Need::Signers,
        };
        let mut due = if self.flights.is_empty() { cx.now + 10 * TICK } else { self.ticked + TICK };
        for signer in &mut self.signers {
            due = due.min(signer.ping(need, catalogue, self.id_base, cx));
            signer.send(cx);
            if signer.has_lost_work {
                due = cx.now;
            }
        }
        due
    }

    pub(crate) fn signers_up(&self) -> impl Iterator<Item = NodeId> {
        self.signers.iter().filter(|signer| signer.health != Health::Down).map(|signer| signer.id)
    }

    pub(crate) fn has_ready_signer(&self) -> bool {
        self.signers.iter().any(|signer| signer.health == Health::Ready)
    }

    /// What stops payments through one ready signer, if they are stopped through every one.
    pub(crate) fn stoppage(&self) -> Option<Stoppage> {
        let ready = self.signers.iter().filter(|signer| signer.health == Health::Ready);
        ready.map(|signer| signer.stoppage).reduce(Option::and).flatten()
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        for (lane, queue) in Lane::ALL.map(Lane::name).into_iter().zip(&self.queues) {
            metrics.gauge("gateway_queued_work", "Work that waits for a signer.", queue.work()).label("lane", lane);
            metrics.counter("gateway_shed", "Requests turned away from a full lane.", queue.shed).label("lane", lane);
        }
        for signer in &self.signers {
            let help = "Work that a signer is given at a time; zero if it is not ready.";
            let window = if signer.health == Health::Ready { signer.window.work } else { 0.0 };
            metrics.gauge("gateway_window_work", help, window).label("signer", signer.id);
        }
        metrics.gauge("gateway_held", "Operations without an outcome.", self.flights.len() as f64);
        metrics.counter("gateway_failovers", "Operations moved from a signer that failed them.", self.failovers);
        metrics.counter("gateway_hedges", "Overdue operations sent again.", self.hedges);
    }

    fn signer(&mut self, id: NodeId) -> Option<&mut Signer> {
        self.signers.iter_mut().find(|signer| signer.id == id)
    }

    fn admits(&mut self, lane: Lane, caller: Caller, now: Duration) -> bool {
        let stalled = self.is_stalled(now);
        self.queues[lane as usize].admits(caller, stalled, now)
    }

    fn is_stalled(&self, now: Duration) -> bool {
        now - self.progressed >= STALLED_AFTER || !self.has_ready_signer()
    }

    /// Forgets an operation, and tells every signer that may hold it to do so, but for the one that answered.
    fn remove(&mut self, id: RequestId, answered_by: Option<NodeId>) -> Option<Flight> {
        let flight = self.flights.remove(&id)?;
        match flight.stage {
            Stage::Queued(place) => self.queues[flight.lane as usize].remove(place),
            Stage::Sent { .. } => flight.leave_window(&mut self.signers),
            Stage::Overdue { .. } => {}
            Stage::Again => _ = self.again[flight.lane as usize].remove(&id),
        }
        if !flight.tried.is_empty() {
            self.started_bytes -= flight.size.bytes;
        }
        for &node in flight.tried.iter().filter(|&&node| Some(node) != answered_by) {
            if let Some(signer) = self.signer(node) {
                signer.outbox.cancel.push(id);
            }
        }
        Some(flight)
    }

    /// A signer has turned an operation down. At first it goes straight to another.
    fn rebuffed(&mut self, from: NodeId, id: RequestId, doubt: Doubt, now: Duration) {
        let Some(flight) = self.flights.get_mut(&id).filter(|flight| flight.is_with(from)) else { return };
        flight.leave_window(&mut self.signers);
        flight.rebuffs += 1;
        if flight.rebuffs <= 2 {
            flight.stage = Stage::Again;
            self.again[flight.lane as usize].insert(id);
            self.failovers += 1;
        } else {
            flight.stage = Stage::Overdue { at: now + REST };
        }
        if let (Doubt::Busy, Some(signer)) = (doubt, self.signer(from)) {
            signer.window.shrink();
        }
    }

    /// Takes work away from signers that have lost it, or that have lost the leader while others have not.
    fn rescue(&mut self, now: Duration) {
        let has_ready_signer = self.has_ready_signer();
        for index in 0..self.signers.len() {
            let signer = &mut self.signers[index];
            if signer.health == Health::Unready && has_ready_signer {
                let since = *signer.outdone_since.get_or_insert(now);
                signer.has_lost_work |= now - since >= OUTDONE_FOR_MAX && signer.work.iter().any(|&work| work > 0);
            } else {
                signer.outdone_since = None;
            }
            if std::mem::take(&mut signer.has_lost_work) {
                self.fail_over(index);
            }
        }
    }

    fn fail_over(&mut self, index: usize) {
        let signer = &mut self.signers[index];
        signer.work = [0; _];
        for (&id, flight) in &mut self.flights {
            if matches!(flight.stage, Stage::Sent { .. } | Stage::Overdue { .. })
                && flight.tried.last() == Some(&signer.id)
            {
                flight.stage = Stage::Again;
                self.again[flight.lane as usize].insert(id);
                self.failovers += 1;
            }
        }
    }

    /// Measures rates, and hedges what is overdue.
    fn tick(&mut self, now: Duration) {
        let (period, stalled) = (now - std::mem::replace(&mut self.ticked, now), self.is_stalled(now));
        self.queues.iter_mut().for_each(|queue| queue.measure(period, stalled));
        let mut overdue = Vec::new();
        for (&id, flight) in &mut self.flights {
            match flight.stage {
                // It stops counting against the window, or a few stuck operations would block all the others.
                Stage::Sent { at } if now >= at + flight.patience() => {
                    flight.leave_window(&mut self.signers);
                    flight.stage = Stage::Overdue { at: now };
                    overdue.push((flight.hedges, id));
                }
                Stage::Overdue { at } if now >= at => overdue.push((flight.hedges, id)),
                _ => {}
            }
        }
        // Those hedged least go first, so that hopeless operations cannot use up the budget.
        overdue.sort_unstable();
        for (_, id) in overdue {
            let flight = self.flights.get_mut(&id).expect("it was just seen");
            if !self.hedge_budget.take(flight.size.work as usize, now) {
                break;
            }
            flight.stage = Stage::Again;
            flight.hedges += 1;
            self.again[flight.lane as usize].insert(id);
            self.hedges += 1;
        }
    }

    /// Sends as much of a lane as the windows and its share allow.
    fn start(&mut self, lane: Lane, screen: &Screen, cx: &mut Context<NoJob>) {
        while let Some(&id) = self.again[lane as usize].first() {
            let Some(index) = self.choose(lane, &self.flights[&id].tried.clone()) else { return };
            self.again[lane as usize].remove(&id);
            self.send(id, index, cx);
        }
        while self.may_start(lane, cx.now) {
            let Some(index) = self.choose(lane, &[]) else { return };
            let mut batch_work = 0;
            while batch_work < BATCH_WORK && self.may_start(lane, cx.now) && self.signers[index].fullness(lane) < 1.0 {
                let Some(id) = self.queues[lane as usize].pop() else { break };
                if self.demote(id, screen, cx.now) {
                    continue;
                }
                let size = self.send(id, index, cx);
                self.started_bytes += size.bytes;
                self.charge(lane, size.work.into());
                batch_work += size.work;
            }
        }
    }

    /// Moves an operation to the suspects' lane if it has become one while it waited. A forger can have
    /// thousands admitted before the first is refused.
    fn demote(&mut self, id: RequestId, screen: &Screen, now: Duration) -> bool {
        let (flight, suspects) =
            (self.flights.get_mut(&id).expect("only flights are queued"), &mut self.queues[Lane::Suspect as usize]);
        let Origin { caller, spend } = flight.origin;
        let is_suspect = screen.is_suspect(caller, spend) && is_spend(&flight.operation);
        let moves = is_suspect && flight.lane != Lane::Suspect && suspects.has_memory();
        if moves {
            (flight.lane, flight.stage) = (Lane::Suspect, Stage::Queued(suspects.push(id, caller, flight.size, now)));
        }
        moves
    }

    fn may_start(&self, lane: Lane, now: Duration) -> bool {
        let queue = &self.queues[lane as usize];
        let has_turn = lane == Lane::Payment || queue.credit >= 0.0 || self.queues[Lane::Payment as usize].is_empty();
        let started_work = || self.signers.iter().map(|signer| signer.work[lane as usize]).sum::<u32>();
        let has_room = || now >= self.paying_until || lane.started_work_max().is_none_or(|max| started_work() < max);
        !queue.is_empty() && has_turn && has_room() && self.started_bytes < STARTED_BYTES_MAX
    }

    /// Keeps the other lanes to their shares while payments are waiting.
    fn charge(&mut self, lane: Lane, work: f64) {
        if lane == Lane::Payment {
            for (other, queue) in Lane::ALL.into_iter().zip(&mut self.queues) {
                queue.credit = (queue.credit + work * other.share()).min(BATCH_WORK.into());
            }
        } else if !self.queues[Lane::Payment as usize].is_empty() {
            self.queues[lane as usize].credit -= work;
        }
    }

    /// The best signer with room: among the healthiest, one tried least recently, nearest, and least full.
    fn choose(&mut self, lane: Lane, tried: &[NodeId]) -> Option<usize> {
        let health = self.signers.iter().map(|signer| signer.health).min().filter(|&best| best != Health::Down)?;
        let mut best = None;
        for (index, signer) in self.signers.iter_mut().enumerate().filter(|(_, signer)| signer.health == health) {
            let fullness = signer.fullness(lane);
            if fullness >= 1.0 {
                signer.window.was_full = true;
                continue;
            }
            let rank = (tried.iter().position(|&node| node == signer.id), signer.distance, fullness, index);
            if best.is_none_or(|best| rank < best) {
                best = Some(rank);
            }
        }
        best.map(|(.., index)| index)
    }

    fn send(&mut self, id: RequestId, index: usize, cx: &mut Context<NoJob>) -> Size {
        let (flight, signer) = (self.flights.get_mut(&id).expect("only flights are queued"), &mut self.signers[index]);
        flight.stage = Stage::Sent { at: cx.now };
        flight.tried.retain(|node| *node != signer.id);
        flight.tried.push(signer.id);
        signer.work[flight.lane as usize] += flight.size.work;
        signer.outbox.start.push((id, flight.operation.clone()));
        signer.outbox_bytes += flight.size.bytes;
        if signer.outbox_bytes >= OUTBOX_BYTES_MAX {
            signer.send(cx);
        }
        flight.size
    }
}
