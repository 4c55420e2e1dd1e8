//! Follows the view, and finds the leader, by polling the sequencers.

use super::Marks;
use super::distances::Distances;
use super::route::Route;
use crate::Context;
use crate::task::V2Feed;
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::flow::MinuteClock;
use tallow_protocol::message::claim::ReadIndexReply;
use tallow_protocol::message::view::{ViewQuery, ViewReply};
use tallow_protocol::{Mark, Message, NodeId, Position, Role, Stoppage, Timestamp, View, Waits, late_after};

const POLL_CALM: Duration = Duration::from_millis(250);
/// While the leader is missing or late. The longer that lasts the less often it polls, since the leader may be busy.
/// A new leader answers the last poll again, so it is found no later for that.
const POLL_WAITING: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(120);
/// After a sign that the view or the leader has changed.
const POLL_PROMPTED: Duration = Duration::from_millis(2);
/// A leader is out of reach once its answer to a poll is late, within these bounds. The signer is then not ready, which
/// a load balancer acts on, so a hiccup must not count. Gateways move work sooner, by [`Follower::stall`].
const SILENCE_MAX: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(500);
/// The leader's word on the present time counts for this long after the poll that it answers was sent.
const PRESENT_LIFE: Duration = Duration::from_secs(2);
const HALF_LIFE: Duration = Duration::from_millis(400);

/// Where claims go. When any part of it changes, the answers to what was sent before may never come.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Leader {
    pub node: NodeId,
    pub term: u64,
    /// The follower that relays, while the leader cannot be reached directly.
    pub via: Option<NodeId>,
}

pub(crate) struct Follower {
    /// Jobs share it, so a change copies it.
    pub view: Arc<View>,
    /// The committed position as of which we have the view.
    pub position: Position,
    /// Whether a sequencer whose log holds our marks has answered since the start. Until then the view is that of a new
    /// bank, or is borrowed.
    pub synced: bool,
    /// The bank's first view, while `view` is borrowed from a sequencer that lacks one of our marks. That one may only lag, and
    /// a retry needs just keys and the stores' places. But it may be of a lost history, so the first reliable word replaces it.
    genesis: Option<Arc<View>>,
    /// Whether a sequencer that lacks one of our marks has answered with a log of our generation.
    has_met_laggard: bool,
    /// Whether the bank was created in format version 1.
    pub is_v1_bank: bool,
    /// The generation in which a sequencer last said that the bank has lost nothing. A loss of records begins another.
    pub whole_in: Option<tallow_protocol::Generation>,
    pub v2_feed: RefCell<V2Feed>,
    pub marks: Marks,
    /// The leader's last [`ViewReply::present`], and the id of the poll that it answers.
    present: Option<(Timestamp, u64)>,
    pub leader_clock: MinuteClock,
    /// The leader's last [`ViewReply::stall`].
    leader_stall: Option<Stoppage>,
    /// A poll's id is this plus the time in milliseconds, so an answer shows how old it may be.
    first_poll: u64,
    /// How long commits have lately taken.
    commits: Waits,
    /// How long a claim takes to commit even with no other.
    pub floor: Duration,
    leader: Option<NodeId>,
    /// The sequencers that are no spares, the one that said so last at the end.
    voters: Vec<NodeId>,
    /// Whether the last leader that it heard of was one of a rival generation.
    is_outvoted: bool,
    term: u64,
    /// The leader's position when we first heard that it leads. A store that has reached it knows what became of
    /// every claim that went to an earlier leader.
    leads_from: Position,
    route: Route,
    distances: Distances,
    polled_at: Option<Duration>,
    prompted: bool,
}

impl Follower {
    pub fn new(genesis: View, random: &mut fastrand::Rng) -> Self {
        Self {
            whole_in: None,
            is_v1_bank: genesis.registry.last_id.is_none(),
            view: Arc::new(genesis),
            position: 0,
            synced: false,
            genesis: None,
            has_met_laggard: false,
            v2_feed: RefCell::default(),
            marks: Marks::default(),
            present: None,
            leader_clock: MinuteClock::default(),
            leader_stall: None,
            first_poll: super::first_id(random),
            commits: Waits::new(HALF_LIFE),
            floor: Duration::ZERO,
            leader: None,
            voters: Vec::new(),
            is_outvoted: false,
            term: 0,
            leads_from: 0,
            route: Route::new(),
            distances: Distances::default(),
            polled_at: None,
            prompted: false,
        }
    }

    /// This is a guess: a wrong one costs time only.
    pub fn leader(&self) -> Option<Leader> {
        let node = self.leader.filter(|_| self.is_in_generation())?;
        Some(Leader { node, term: self.term, via: self.route.via() })
    }

    /// The voter of this signer's zone, if it should [answer for the leader](tallow_protocol::message::local_follower).
    pub fn local_follower(&self, signer: NodeId) -> Option<NodeId> {
        let leader = self.leader.filter(|leader| self.distances.is_far(*leader))?;
        let zone = &self.view.member(signer)?.zone;
        let near = self.voters.iter().rev().filter_map(|node| self.view.member(*node)).find(|it| it.zone == *zone)?;
        (self.view.member(leader)?.zone != *zone).then_some(near.id)
    }

    pub fn leads_from(&self) -> Position {
        self.leader().map_or(0, |_| self.leads_from)
    }

    pub fn send(&self, leader: Leader, message: impl Into<Message>, cx: &mut Context) {
        self.route.send(leader.node, message.into(), cx);
    }

    pub fn hears_leader(&self, now: Duration) -> bool {
        let limit = |since| (self.late_at(since) - since).clamp(SILENCE_MAX.start, SILENCE_MAX.end);
        self.leader.is_some() && self.route.unanswered_since().is_none_or(|since| now - since < limit(since))
    }

    /// Why the bank as a whole clears no payment, if the view or the leader says that it does not.
    pub fn stoppage(&self, now: Duration) -> Option<Stoppage> {
        Stoppage::of(&self.view).or(self.leader_stall.filter(|_| self.hears_leader(now)))
    }

    /// The present time, unless the leader doubts it or its word is old, as it is after a pause.
    pub fn present(&self, now: Duration) -> Option<Timestamp> {
        let is_recent =
            |id| self.poll_id(now).checked_sub(id).is_some_and(|age| Duration::from_millis(age) < PRESENT_LIFE);
        self.present.filter(|(_, id)| is_recent(*id)).map(|(present, _)| present)
    }

    fn poll_id(&self, now: Duration) -> u64 {
        self.first_poll + now.as_millis() as u64
    }

    /// For how much longer than a commit takes our polls have gone without an answer from a leader.
    pub fn stall(&self, now: Duration) -> Duration {
        let stall = |since: Duration| (now - since).saturating_sub(self.usual_wait(since));
        self.route.unanswered_since().map_or(Duration::ZERO, stall)
    }

    /// Whether the leader answers, and says that it commits nothing, as it does while its archive is away.
    pub fn are_commits_held(&self, now: Duration) -> bool {
        self.leader_stall.is_some() && self.hears_leader(now)
    }

    /// Takes in how long a claim took to commit.
    pub fn note_commit(&mut self, wait: Duration, now: Duration) {
        self.commits.note(wait, now);
    }

    /// The longest that a claim has lately taken to commit.
    pub fn commit_wait(&self, now: Duration) -> Duration {
        self.commits.longest(now)
    }

    /// When the leader's answer to what was sent at this time is late.
    pub fn late_at(&self, sent_at: Duration) -> Duration {
        sent_at + late_after([self.usual_wait(sent_at)])
    }

    /// The longest that the leader has lately taken over a claim or a poll. An idle signer has only its polls to go by.
    pub fn usual_wait(&self, now: Duration) -> Duration {
        self.commit_wait(now).max(self.route.round_trip(now))
    }

    /// Asks for a poll soon.
    pub fn prompt(&mut self) {
        self.prompted = true;
    }

    /// Notes that the connection to a node has broken. That is no news of a leader that we reach through another.
    pub fn note_unreachable(&mut self, node: NodeId) {
        if let Some(leader) = self.leader.filter(|&leader| node == self.route.via().unwrap_or(leader)) {
            self.lose(leader);
        }
    }

    /// Notes that a node has gone, or says that it does not lead.
    pub fn lose(&mut self, node: NodeId) {
        if self.leader.take_if(|leader| *leader == node).is_some() {
            self.prompt();
        }
    }

    /// Whether the view is of our generation, and the bank is not known to run in a rival one.
    pub fn is_in_generation(&self) -> bool {
        self.view.generation == self.marks.generation() && !self.is_outvoted
    }

    pub fn is_borrowed(&self) -> bool {
        self.genesis.is_some()
    }

    /// Whether only a sequencer that lacks one of our marks bears the view out. It may still be the bank's first.
    pub fn rests_on_laggard(&self) -> bool {
        !self.synced && self.has_met_laggard && self.is_in_generation()
    }

    /// Takes a view for which nobody vouches, if we have no better. Returns whether it did.
    fn borrow(&mut self, view: Option<Box<View>>) -> bool {
        let is_of_use = |view: &View| {
            let is_ours = view.generation == self.marks.generation() && view.charter == self.view.charter;
            !self.synced && is_ours && view.edition() > self.view.edition()
        };
        let Some(view) = view.filter(|view| is_of_use(view)) else { return false };
        self.genesis.get_or_insert(std::mem::replace(&mut self.view, view.into()));
        true
    }

    /// `via` is the follower that relayed the reply. Returns whether the view has been replaced.
    pub fn handle(&mut self, from: NodeId, via: Option<NodeId>, reply: ViewReply, now: Duration) -> bool {
        if reply.lineage.is_rival_of(&self.marks.kept.lineage) {
            self.is_outvoted |= reply.leads && !self.hears_leader(now);
            self.lose(from);
            return false;
        }
        // A sequencer that has started may be calling the roll.
        self.prompted |= self.marks.kept.incarnations.merge(&reply.incarnations);
        if reply.is_reliable && self.marks.kept.incarnations.admit(from, reply.stamp.incarnation) {
            self.marks.enter(&reply.lineage);
        }
        if !reply.is_reliable || !self.marks.accept_stamp(from, reply.stamp) {
            if reply.term >= self.term {
                self.lose(from);
            }
            let Mark { term, position, .. } = reply.stamp.mark;
            self.has_met_laggard |= !reply.is_reliable && position > 0 && term.generation == self.marks.generation();
            return !reply.is_reliable && self.borrow(reply.view);
        }
        self.voters.retain(|node| *node != from);
        self.voters.extend((!reply.is_spare).then_some(from));
        // An answer to an earlier process of this signer has no age.
        let age =
            self.poll_id(now).checked_sub(reply.id).filter(|_| reply.id >= self.first_poll).map(Duration::from_millis);
        age.into_iter().for_each(|age| self.distances.note(from, age, now));
        // Terms can go back with the sequencers' disks, so any leader beats none.
        if reply.leads && (reply.term >= self.term || !self.hears_leader(now)) {
            let is_new = reply.term != self.term || self.leads_from > reply.stamp.mark.position;
            if is_new {
                self.leads_from = reply.stamp.mark.position;
            }
            if let Some(age) = age {
                self.route.note_answer(via, age, is_new, now);
                self.leader_clock = MinuteClock::showing(reply.minute_millis, now - age / 2);
            }
            (self.leader, self.term) = (Some(from), reply.term);
            self.is_outvoted = false;
            self.leader_stall = reply.stall;
            self.present = reply.present.zip(Some(reply.id));
        } else if !reply.leads && reply.term >= self.term {
            self.lose(from);
        }
        self.synced = true;
        self.whole_in = reply.has_lost_nothing.then(|| reply.stamp.mark.generation());
        let was_borrowed = self.genesis.take().map(|genesis| self.view = genesis).is_some();
        let newer = reply.view.filter(|view| view.edition() > self.view.edition() && view.charter == self.view.charter);
        let is_replaced = newer.is_some() || was_borrowed;
        if let Some(view) = newer {
            if view.generation != self.view.generation {
                self.position = 0;
            }
            self.view = view.into();
            self.marks.follow(&self.view, from);
        }
        self.prompted |= self.view.generation != self.marks.generation();
        self.advance(reply.version, reply.stamp.mark.position, reply.time);
        is_replaced
    }

    /// Returns whether our view is as new as the read index's.
    pub fn reach(&mut self, read_index: &ReadIndexReply) -> bool {
        self.advance(read_index.version, read_index.stamp.mark.position, read_index.time);
        self.prompted |= self.view.version < read_index.version;
        self.view.version >= read_index.version
    }

    fn advance(&mut self, version: Position, position: Position, time: u64) {
        if version == self.view.version && self.is_in_generation() {
            self.position = self.position.max(position);
            if time > self.view.time {
                Arc::make_mut(&mut self.view).time = time;
            }
        }
    }

    pub fn query(&self, now: Duration) -> ViewQuery {
        let edition = self.genesis.as_ref().unwrap_or(&self.view).edition();
        ViewQuery { id: self.poll_id(now), edition, seen: self.marks.seen() }
    }

    /// `waiting_since` is when the oldest work that needs the leader began to wait.
    pub fn flush(&mut self, waiting_since: Option<Duration>, cx: &mut Context) -> Duration {
        let due = |follower: &Self| {
            let Some(polled_at) = follower.polled_at else { return Duration::ZERO };
            let calm = polled_at + POLL_CALM;
            let since = waiting_since.into_iter().chain(follower.route.unanswered_since()).min();
            let waited = polled_at.saturating_sub(since.unwrap_or(polled_at));
            let interval = (waited / 4).clamp(POLL_WAITING.start, POLL_WAITING.end);
            let soon = calm.min(polled_at + interval.max(follower.commit_wait(polled_at) / 4));
            match waiting_since {
                _ if follower.prompted => polled_at + POLL_PROMPTED,
                _ if follower.leader.is_none() => soon,
                Some(since) => calm.min(follower.late_at(since).max(soon)),
                None => calm,
            }
        };
        if cx.now >= due(self) {
            let sequencers = self.view.members_with(Role::Sequencer).map(|member| member.id);
            self.route.poll(self.query(cx.now).into(), sequencers, cx);
            (self.polled_at, self.prompted) = (Some(cx.now), false);
        }
        due(self)
    }
}
