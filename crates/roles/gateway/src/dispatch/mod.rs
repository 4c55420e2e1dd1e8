//! Gets each operation an outcome from some signer.
//!
//! An operation that is admitted waits in the [`queue`] of its [`lane`] until a signer offers room. It goes to
//! another signer, under the same id, only if its own has died, turned it down, or is late beside the other [`signers`].
//! The first outcome wins, and every other signer that was tried is told to drop it.
//!
//! An operation that is late at a signer that is well is only repeated to that signer, which ignores an id that it
//! holds. So the bank cannot feed its own overload.

mod backfill;
mod flight;
mod lane;
mod link;
mod queue;
mod shares;
mod signer;
mod signers;
mod window;

pub(crate) use flight::Origin;
pub(crate) use lane::is_spend;

use crate::screen::Screen;
use crate::watch::Haste;
use crate::{Caller, Numbered};
use flight::{Flight, Stage};
use lane::{LaneRules, Size, WAIT_MAX};
use link::ROUND_BUSY;
use queue::{Queue, TICK, Turn};
use shares::Shares;
use signer::Health;
use signers::{Need, Signers};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::flow::{Lane, Rooms};
use tallow_protocol::message::operation::{Doubt, OUTAGE_AFTER, Operation, Outcome, Pong, RequestId};
use tallow_protocol::{Context, Edition, Member, Metrics, NoJob, NodeId, Stoppage};

/// An operation that is turned down goes to another signer at once, so many times.
const QUICK_TRIES: u32 = 2;
/// It then waits this much longer before each further try.
const REST_STEP: Duration = Duration::from_millis(100);
/// The longest rest, and the longest time between repeats of a late operation.
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// One signer is given up to this much work before the next is chosen, so that batches stay whole.
const BATCH_WORK: u32 = 64;

pub(crate) struct Dispatcher {
    gateway: Option<Member>,
    signers: Signers,
    flights: Numbered<Flight>,
    queues: [Queue; Lane::ALL.len()],
    again: [BTreeSet<RequestId>; Lane::ALL.len()],
    displaced: Vec<RequestId>,
    shares: Shares,
    /// Random, so that an answer to an earlier life matches nothing.
    id_base: u64,
    submitted: u64,
    ticked: Duration,
    /// The time of the latest call that gave one.
    now: Duration,
    /// When some signer is last known to have been able to commit.
    able_at: Duration,
    /// Whether there was an outage at the last tick, or an operation has been made to wait for one since.
    was_outage: bool,
    /// The last tick at which there was one.
    outage_at: Duration,
    detours: u64,
    failovers: u64,
    hedges: u64,
}

impl Dispatcher {
    pub(crate) fn new(gateway: NodeId, members: &[Member], seed: u64) -> Self {
        let mut dispatcher = Self {
            gateway: members.iter().find(|member| member.id == gateway).cloned(),
            signers: Signers::new(),
            flights: Numbered::default(),
            queues: Lane::ALL.map(Queue::new),
            again: Default::default(),
            displaced: Vec::new(),
            shares: Shares::default(),
            id_base: Context::<NoJob>::new(seed).random.u64(..1 << 63),
            submitted: 0,
            ticked: Duration::ZERO,
            now: Duration::ZERO,
            able_at: Duration::ZERO,
            was_outage: false,
            outage_at: Duration::ZERO,
            detours: 0,
            failovers: 0,
            hedges: 0,
        };
        dispatcher.set_members(members);
        dispatcher
    }

    pub(crate) fn set_members(&mut self, members: &[Member]) {
        for gone in self.signers.set_members(self.gateway.as_ref(), members) {
            self.hand_over(gone);
        }
    }

    /// Whether a request is worth parsing, as far as its lane can be told without doing so.
    pub(crate) fn may_admit(&mut self, path: &str, body_bytes: usize, caller: Caller, screen: &mut Screen) -> bool {
        let work_max = lane::work_max(body_bytes);
        Lane::guess(path, body_bytes, screen.is_suspect(caller, None))
            .is_none_or(|lane| self.admits(lane, caller, work_max, screen))
    }

    /// Takes a client's operation on, if there is room. It then has an outcome, or is cancelled or displaced.
    pub(crate) fn submit(
        &mut self,
        operation: Arc<Operation>,
        origin: Origin,
        screen: &mut Screen,
        now: Duration,
    ) -> Option<RequestId> {
        let size = Size::new(&operation);
        let lane = Lane::of(&operation, size.work, screen.is_suspect(origin.caller, origin.spend));
        self.admits(lane, origin.caller, size.work, screen).then(|| {
            self.make_room(lane, size);
            self.enqueue(operation, lane, origin, size, now)
        })
    }

    /// Whether an operation is in the payments' lane.
    pub(crate) fn is_payment(&self, id: RequestId) -> bool {
        self.flights.get(id).is_some_and(|flight| flight.lane == Lane::Payment)
    }

    /// Takes as much as a newcomer needs from the end of a full queue.
    fn make_room(&mut self, lane: Lane, Size { mut work, mut bytes }: Size) {
        while (work > 0 || bytes > 0)
            && let Some(id) = self.queues[lane as usize].excess()
        {
            let size = self.displace(id);
            (work, bytes) = (work.saturating_sub(size.work), bytes.saturating_sub(size.bytes));
        }
    }

    fn displace(&mut self, id: RequestId) -> Size {
        let flight = self.remove(id, None).expect("only flights are queued");
        self.queues[flight.lane as usize].shed += 1;
        self.displaced.push(id);
        flight.size
    }

    /// The next operation that has lost its place to a newcomer, or has waited too long. It will have no outcome.
    pub(crate) fn poll_displaced(&mut self) -> Option<RequestId> {
        self.displaced.pop()
    }

    /// Takes on again an operation that was admitted once, so it is not turned away.
    pub(crate) fn resubmit(
        &mut self,
        operation: Arc<Operation>,
        origin: Origin,
        screen: &Screen,
        now: Duration,
    ) -> RequestId {
        let size = Size::new(&operation);
        let lane = Lane::of(&operation, size.work, screen.is_suspect(origin.caller, origin.spend));
        self.enqueue(operation, lane, origin, size, now)
    }

    /// Takes on a query that the gateway makes for its subscribers or its pages. Those have a budget, so none is turned away.
    /// One that is displaced is asked again.
    pub(crate) fn submit_own(&mut self, query: Operation, haste: Haste, now: Duration) -> RequestId {
        let operation = Arc::new(query);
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
        self.submitted += 1;
        let id = self.id_base + self.submitted;
        let spot = self.queues[lane as usize].push(origin.waiting(id, size, now), size);
        let (stage, tried) = (Stage::Queued(spot), Default::default());
        let flight =
            Flight { operation, lane, origin, size, admitted_at: now, stage, tried, rebuffs: 0, is_in_doubt: false };
        self.flights.insert(id, flight);
        id
    }

    pub(crate) fn cancel(&mut self, id: RequestId) {
        if let Some(flight) = self.remove(id, None) {
            self.queues[flight.lane as usize].abandoned(flight.size.work);
        }
    }

    /// Takes in a signer's reply, and says whether it is the operation's outcome.
    pub(crate) fn handle_reply(
        &mut self,
        from: NodeId,
        id: RequestId,
        outcome: &Outcome,
        screen: &Screen,
        now: Duration,
    ) -> bool {
        self.now = now;
        self.signers.get_mut(from).into_iter().for_each(|signer| signer.heard());
        if let Outcome::Unknown(doubt) = *outcome
            && doubt.is_handed_back()
            && !self.is_hopeless(from, id, doubt)
        {
            self.rebuffed(from, id, doubt, now);
            return false;
        }
        let Some(flight) = self.remove(id, Some(from)) else { return false };
        self.queues[flight.lane as usize].finished(flight.size.work);
        if flight.lane == Lane::Suspect {
            self.shares.record_suspect(matches!(outcome, Outcome::Refused(_)) || screen.is_replay(flight.origin.spend));
        }
        true
    }

    /// Takes in what a signer can take.
    pub(crate) fn handle_rooms(&mut self, from: NodeId, rooms: &Rooms) {
        self.signers.get_mut(from).into_iter().for_each(|signer| signer.handle_rooms(rooms));
    }

    /// If this signer is working on an operation: when it was sent there, and whether a signer has failed it before.
    pub(crate) fn sent_to(&self, signer: NodeId, id: RequestId) -> Option<(Duration, bool)> {
        let flight = self.flights.get(id).filter(|flight| flight.is_with(signer))?;
        let Stage::Sent { at, .. } = flight.stage else { return None };
        Some((at, flight.tried.len() > 1 || flight.rebuffs > 0))
    }

    /// Whether a signer is working on an operation, or it is a spend that may have committed.
    pub(crate) fn may_be_answered(&self, id: RequestId) -> bool {
        self.flights.get(id).is_some_and(|flight| matches!(flight.stage, Stage::Sent { .. }) || flight.is_in_doubt)
    }

    /// Takes in a pong, and returns when its ping was sent. One for an earlier life is ignored.
    pub(crate) fn handle_pong(&mut self, from: NodeId, pong: &Pong, now: Duration) -> Option<Duration> {
        let asked = pong.id.checked_sub(self.id_base).map(Duration::from_micros).filter(|&asked| asked <= now)?;
        self.signers.get_mut(from)?.handle_pong(pong, now - asked, !self.flights.is_empty(), now);
        if pong.ready && pong.stoppage != Some(Stoppage::NoStore) {
            self.able_at = self.able_at.max(asked.saturating_sub(Duration::from_micros(pong.stall_micros.into())));
        }
        Some(asked)
    }

    pub(crate) fn handle_unreachable(&mut self, node: NodeId) {
        self.signers.get_mut(node).into_iter().for_each(|signer| signer.mark_down());
    }

    /// Sends all that can be sent, and returns when it next needs to be called.
    pub(crate) fn flush(
        &mut self,
        catalogue: Option<Edition>,
        wants_news: bool,
        screen: &mut Screen,
        cx: &mut Context<NoJob>,
    ) -> Duration {
        self.now = cx.now;
        let need = match self.flights.is_empty() {
            _ if wants_news => Need::News,
            true => Need::Nothing,
            false => Need::Health,
        };
        let due = self.signers.ping(need, catalogue, self.id_base, cx);
        self.signers.rescue(self.queues[Lane::Payment as usize].late_after / 2, cx.now);
        for index in 0..self.signers.len() {
            let signer = &mut self.signers[index];
            if std::mem::take(&mut signer.must_hand_over) && std::mem::take(&mut signer.has_work) {
                let id = signer.id;
                self.hand_over(id);
            }
        }
        if cx.now >= self.ticked + TICK || self.was_outage && !self.is_outage(cx.now) {
            self.tick(screen, cx);
        }
        let (floor, leader_clock) = (self.signers.floor(), self.signers.leader_clock(cx.now));
        for lane in Lane::ALL {
            self.queues[lane as usize].advance(floor, leader_clock, cx.now);
            self.start(lane, screen, cx);
        }
        self.signers.iter_mut().for_each(|signer| signer.send(cx));
        due
    }

    /// Each signer, and whether it is up.
    pub(crate) fn signers(&self) -> impl Iterator<Item = (NodeId, bool)> {
        self.signers.iter().map(|signer| (signer.id, signer.health != Health::Down))
    }

    /// Whether payments have waited so long for signers that are at work that they have become overdue.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.queues[Lane::Payment as usize].has_overdue() && !self.was_outage
    }

    pub(crate) fn has_ready_signer(&self) -> bool {
        self.signers.has_ready()
    }

    /// What stops payments through one ready signer, if they are stopped through every one.
    pub(crate) fn stoppage(&self) -> Option<Stoppage> {
        self.signers.stoppage()
    }

    /// If the gateway is cut off from the rest of the bank, when it was last able to commit.
    pub(crate) fn cut_off_since(&self) -> Option<Duration> {
        self.signers.is_cut_off().then_some(self.able_at)
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        for (lane, queue) in Lane::ALL.map(Lane::name).into_iter().zip(&self.queues) {
            metrics.gauge("gateway_queued_work", "Work that waits for a signer.", queue.work()).label("lane", lane);
            let help = "The part of the queued work that has waited so long that new requests go ahead of it.";
            metrics.gauge("gateway_overdue_work", help, queue.overdue_work()).label("lane", lane);
            metrics.counter("gateway_shed", "Requests turned away from a full lane.", queue.shed).label("lane", lane);
        }
        for signer in self.signers.iter() {
            let help = "Payments' work that a signer has room for; zero if it is not ready.";
            let window = if signer.is_ready() { signer.windows[Lane::Payment as usize].room } else { 0 };
            metrics.gauge("gateway_window_work", help, window.into()).label("signer", signer.id);
        }
        metrics.gauge("gateway_held", "Operations without an outcome.", self.flights.len() as f64);
        metrics.counter("gateway_detours", "Operations sent to a signer that is not among the nearest.", self.detours);
        metrics.counter("gateway_failovers", "Operations moved from a signer that failed them.", self.failovers);
        metrics.counter("gateway_hedges", "Late operations repeated to their signer.", self.hedges);
    }

    fn admits(&mut self, lane: Lane, caller: Caller, work_max: u32, screen: &mut Screen) -> bool {
        let admits = self.queues[lane as usize].admits(caller, work_max);
        if !admits {
            screen.credits.record_shed(caller);
        }
        admits
    }

    fn is_outage(&self, now: Duration) -> bool {
        now - self.able_at >= OUTAGE_AFTER
    }

    /// Forgets an operation, and tells every signer that may hold it to do so, but for the one that answered.
    fn remove(&mut self, id: RequestId, answered_by: Option<NodeId>) -> Option<Flight> {
        let mut flight = self.flights.remove(id)?;
        let queue = &mut self.queues[flight.lane as usize];
        queue.bytes -= flight.size.bytes;
        match flight.stage {
            Stage::Queued(spot) | Stage::Resting { spot: Some(spot), .. } => queue.remove(id, spot),
            Stage::Again => _ = self.again[flight.lane as usize].remove(&id),
            _ => {
                let is_done = answered_by.is_some_and(|signer| flight.is_with(signer));
                flight.enter(Stage::Again, is_done, &mut self.signers, queue, self.now);
            }
        }
        for &node in flight.tried.iter().filter(|&&node| Some(node) != answered_by) {
            if let Some(signer) = self.signers.get_mut(node) {
                signer.outbox.cancel.push(id);
            }
        }
        Some(flight)
    }

    /// Whether an operation that a signer has handed back needs records that are still being restored, wherever it is tried.
    /// That takes longer than any client waits.
    fn is_hopeless(&self, from: NodeId, id: RequestId, doubt: Doubt) -> bool {
        let is_last_try =
            |flight: &Flight| flight.is_with(from) && flight.rebuffs >= QUICK_TRIES && !flight.is_in_doubt;
        doubt == Doubt::Unrestored && self.flights.get(id).is_some_and(is_last_try)
    }

    /// A signer has turned an operation down. At first it goes straight to another, unless that has no leader either.
    fn rebuffed(&mut self, from: NodeId, id: RequestId, doubt: Doubt, now: Duration) {
        let must_wait = matches!(doubt, Doubt::NoLeader | Doubt::Undecided) && self.is_outage(now);
        let Some(flight) = self.flights.get_mut(id).filter(|flight| flight.is_with(from)) else { return };
        flight.is_in_doubt |= doubt == Doubt::Undecided;
        flight.rebuffs += 1;
        let queue = &mut self.queues[flight.lane as usize];
        if must_wait {
            // The outage may end before the next tick, and its end is what cuts this rest short.
            self.was_outage = true;
            flight.rest(id, now + PAUSE_MAX * flight.rebuffs, &mut self.signers, queue, now);
        } else if flight.rebuffs <= QUICK_TRIES {
            self.again[flight.lane as usize].insert(id);
            self.failovers += 1;
            flight.enter(Stage::Again, false, &mut self.signers, queue, now);
        } else {
            let rest = (REST_STEP * (flight.rebuffs - QUICK_TRIES)).min(PAUSE_MAX);
            flight.rest(id, now + rest, &mut self.signers, queue, now);
        }
    }

    /// Has all that a signer is working on sent to another.
    fn hand_over(&mut self, from: NodeId) {
        for (id, flight) in self.flights.iter_mut().filter(|(_, flight)| flight.is_with(from)) {
            flight.is_in_doubt = is_spend(&flight.operation);
            flight.enter(Stage::Again, false, &mut self.signers, &mut self.queues[flight.lane as usize], self.now);
            self.again[flight.lane as usize].insert(id);
            self.failovers += 1;
        }
    }

    /// Ends the queues' tick, and attends to the operations that are late, have rested, or have waited too long.
    fn tick(&mut self, screen: &mut Screen, cx: &mut Context<NoJob>) {
        let now = cx.now;
        self.ticked = now;
        let is_outage = self.is_outage(now);
        for queue in &mut self.queues {
            queue.tick(is_outage, now, |id, spot| {
                let flight = self.flights.get_mut(id).expect("only flights are queued");
                flight.stage = Stage::Queued(spot);
                // A full thread spares a client that waits with credit, and keeps newcomers out. Only payments are worth that.
                if flight.lane != Lane::Payment {
                    screen.credits.charge(flight.origin.caller, usize::MAX);
                }
            });
        }
        if !self.has_waited(Lane::Payment, now) {
            self.shares.forgive_suspects(now);
        }
        let has_outage_ended = std::mem::replace(&mut self.was_outage, is_outage) && !is_outage;
        self.outage_at = if is_outage { now } else { self.outage_at };
        let mut expired = Vec::new();
        for (id, flight) in self.flights.iter_mut() {
            let queue = &mut self.queues[flight.lane as usize];
            let limit = queue.late_after;
            let signer = flight.tried.last().filter(|_| is_outage).and_then(|&node| self.signers.get_mut(node));
            let without_store = signer.filter(|signer| signer.stoppage == Some(Stoppage::NoStore));
            match &mut flight.stage {
                // It makes room for what the other stores can answer. If it stayed at its signer, the whole backlog would be
                // there when the outage ends, and the leader would be deposed while it worked through the claims. It may
                // only be slow, so each try is given longer.
                Stage::Sent { at, .. }
                    if let Some(signer) = without_store
                        && now - *at > limit + (TICK * flight.rebuffs.pow(2)).min(PAUSE_MAX) =>
                {
                    signer.outbox.cancel.push(id);
                    flight.rebuffs += 1;
                    flight.is_in_doubt = is_spend(&flight.operation);
                    flight.rest(id, now + PAUSE_MAX * flight.rebuffs, &mut self.signers, queue, now);
                }
                Stage::Sent { at, repeated_at, .. } if now - *at > limit => {
                    let is_due = repeated_at.is_none_or(|last| now - last >= (last - *at).min(PAUSE_MAX));
                    if is_due && let Some(signer) = flight.tried.last().and_then(|&node| self.signers.get_mut(node)) {
                        *repeated_at = Some(now);
                        flight.post(id, signer, cx);
                        self.hedges += 1;
                    }
                }
                Stage::Resting { until, spot } if now >= *until || has_outage_ended => {
                    spot.iter().for_each(|&spot| queue.remove(id, spot));
                    let waiting = flight.origin.waiting(id, flight.size, now);
                    flight.stage = Stage::Queued(queue.push_overdue(waiting, flight.is_in_doubt));
                }
                Stage::Queued(_) if !flight.is_in_doubt && now >= flight.admitted_at.max(self.outage_at) + WAIT_MAX => {
                    expired.push(id);
                }
                _ => {}
            }
        }
        expired.into_iter().for_each(|id| _ = self.displace(id));
    }

    /// Sends as much of a lane as the windows and its share allow.
    fn start(&mut self, lane: Lane, screen: &Screen, cx: &mut Context<NoJob>) {
        let has_waited = self.has_waited(lane, cx.now);
        while let Some(&id) = self.again[lane as usize].first() {
            let Some(index) = self.signers.choose(lane, &self.flight(id).tried, has_waited) else { return };
            self.again[lane as usize].remove(&id);
            self.send(id, index, cx);
        }
        // The signer that new work is going to, and how much it has been given.
        let mut batch: Option<(usize, u32)> = None;
        while let Some((id, turn)) = self.queues[lane as usize].next(cx.now)
            && self.shares.allows(lane, &self.queues, cx.now)
        {
            let tried = if turn == Turn::New { &[][..] } else { &self.flight(id).tried };
            let has_room = |&(index, work): &(usize, u32)| {
                tried.is_empty() && work < BATCH_WORK && self.signers[index].windows[lane as usize].has_room(lane)
            };
            let choose = || Some((self.signers.choose(lane, tried, has_waited || turn != Turn::New)?, 0));
            let Some((index, batch_work)) = batch.filter(has_room).or_else(choose) else { return };
            self.queues[lane as usize].pop(turn, cx.now);
            if !self.demote(id, screen, cx.now) {
                let work = self.send(id, index, cx);
                self.shares.charge(lane, work.into(), &self.queues, cx.now);
                batch = Some((index, batch_work + work));
            }
        }
    }

    fn flight(&self, id: RequestId) -> &Flight {
        self.flights.get(id).expect("only flights are queued")
    }

    fn has_waited(&self, lane: Lane, now: Duration) -> bool {
        let standing = self.queues[lane as usize].standing(now);
        standing >= ROUND_BUSY && standing >= ROUND_BUSY + self.signers.floor()
    }

    /// Moves an operation to the suspects' lane if it has become one while it waited. A forger can have
    /// thousands admitted before the first is refused.
    fn demote(&mut self, id: RequestId, screen: &Screen, now: Duration) -> bool {
        let flight = self.flights.get_mut(id).expect("only flights are queued");
        let Origin { caller, spend, .. } = flight.origin;
        let is_suspect = flight.tried.is_empty()
            && screen.is_suspect(caller, spend)
            && Lane::of(&flight.operation, flight.size.work, true) == Lane::Suspect;
        let moves = is_suspect && flight.lane != Lane::Suspect && self.queues[Lane::Suspect as usize].has_memory();
        if moves {
            self.queues[flight.lane as usize].bytes -= flight.size.bytes;
            let spot =
                self.queues[Lane::Suspect as usize].push(flight.origin.waiting(id, flight.size, now), flight.size);
            (flight.lane, flight.stage) = (Lane::Suspect, Stage::Queued(spot));
        }
        moves
    }

    /// Gives an operation to a signer, and returns its work.
    fn send(&mut self, id: RequestId, index: usize, cx: &mut Context<NoJob>) -> u32 {
        self.detours += u64::from(self.signers[index].distance > self.signers[0].distance);
        let (flight, signer) = (self.flights.get_mut(id).expect("only flights are queued"), &mut self.signers[index]);
        let has_waited = cx.now - flight.admitted_at >= TICK;
        let tally = self.queues[flight.lane as usize].backfill.enter(flight.size.work, has_waited, cx.now);
        flight.stage = Stage::Sent { at: cx.now, repeated_at: None, tally };
        flight.tried.retain(|node| *node != signer.id);
        flight.tried.push(signer.id);
        signer.windows[flight.lane as usize].take(flight.size.work);
        if flight.lane == Lane::Payment {
            signer.backlog.work = signer.backlog.work.saturating_add(flight.size.work);
        }
        flight.post(id, signer, cx);
        flight.size.work
    }
}
