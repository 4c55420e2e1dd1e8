//! When to stand for election, whom to hear out, and when a leader gives up.
//!
//! We never tick the Raft library: its timeouts come from a generator that no seed replays, and it cannot tell a
//! silent leader from a stall of our own. None of these timers bears on safety.

use super::sessions::CONTACT_LIFE;
use super::silence::{Silences, TIMEOUT_MAX};
use super::{Group, membership};
use crate::Context;
use raft::StateRole;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::NodeId;
use tallow_protocol::message::peer::{LogId, Step};

/// Also the longest that a sequencer asks to sleep.
pub(super) const HEARTBEAT: Duration = Duration::from_millis(15);
/// A longer gap between turns means that we were stalled ourselves, and the rest of it is held against nobody.
const GAP_MAX: Duration = Duration::from_millis(30);
/// How long after the election time-out a follower stands, in milliseconds.
const JITTER: Range<u64> = 0..8;
/// How long after its connection to the leader breaks a follower stands, in milliseconds.
const BREAK: Range<u64> = 10..25;
/// For this long and a round trip after the break, what still arrives from the leader is taken for its last words.
const LAST_WORDS: Duration = Duration::from_millis(8);
/// The wait between pre-votes, in milliseconds.
const RETRY: Range<u64> = 15..30;
/// How long a real election is given beyond its [measured time](Group::election_time). It doubles with each that fails.
const PATIENCE: Range<Duration> = Duration::from_millis(150)..Duration::from_secs(3);
/// A write that takes this long shows a disk that hangs.
const WRITE_TIME_MAX: Duration = Duration::from_secs(10);
/// How long a follower is silent before the leader counts it as gone.
const CONTACT: Duration = Duration::from_millis(600);
/// How long a hand-over is given beyond the time that the heir takes to catch up and to be elected.
const HAND_OVER: Duration = Duration::from_millis(300);

/// All times are on the scale of `awake`.
#[derive(Debug)]
pub(super) struct Timers {
    /// How long this process has been able to run.
    awake: Duration,
    turn_at: Duration,
    silences: Silences,
    /// When the leader was last known to be running, and hearing from a quorum.
    leader_heard_at: Option<Duration>,
    suspect_until: Duration,
    stand_at: Duration,
    patience: Duration,
    /// Whether it waits for an election to finish, so that the time which one takes is added to `stand_at`.
    is_electing: bool,
    /// The term that a rival asked to stand for, and when one first did since we last had a leader.
    contest: Option<(u64, Duration)>,
    heard_at: BTreeMap<NodeId, Duration>,
    /// For each voter that this process has never heard, how long a peer had not heard it either when this one started.
    silent_before: BTreeMap<NodeId, Duration>,
    /// The term in which we last began to lead, and when.
    elected: (u64, Duration),
    heartbeat_at: Duration,
    hand_over_until: Duration,
}

impl Timers {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            awake: Duration::ZERO,
            turn_at: cx.now,
            silences: Silences::new(),
            leader_heard_at: None,
            suspect_until: Duration::ZERO,
            stand_at: TIMEOUT_MAX + draw(JITTER, cx),
            patience: PATIENCE.start,
            is_electing: false,
            contest: None,
            heard_at: BTreeMap::new(),
            silent_before: BTreeMap::new(),
            elected: (0, Duration::ZERO),
            heartbeat_at: Duration::ZERO,
            hand_over_until: Duration::ZERO,
        }
    }

    pub fn advance(&mut self, now: Duration) {
        let gap = now - std::mem::replace(&mut self.turn_at, now);
        self.awake += gap.min(GAP_MAX);
        if gap > GAP_MAX {
            self.silences.note_own_stall(gap, self.awake);
        }
    }

    pub fn awake(&self) -> Duration {
        self.awake
    }

    /// Has it stand soon. If there is a leader, the others stick to it.
    pub fn look_for_leader(&mut self, cx: &mut Context) {
        self.wait_for_leader(cx);
        self.stand_at = self.awake + draw(RETRY, cx);
    }

    /// Starts the wait for a leader afresh.
    pub fn wait_for_leader(&mut self, cx: &mut Context) {
        self.stand_at = self.awake + self.silences.timeout(self.awake) + draw(JITTER, cx);
        (self.patience, self.is_electing, self.contest) = (PATIENCE.start, false, None);
    }

    fn stand_after(&mut self, wait: Duration) {
        (self.stand_at, self.is_electing) = (self.awake + wait, false);
    }
}

fn draw(millis: Range<u64>, cx: &mut Context) -> Duration {
    Duration::from_millis(cx.random.u64(millis))
}

impl Group {
    pub fn election_timeout(&self) -> Duration {
        self.timers.silences.timeout(self.timers.awake)
    }

    pub(super) fn longest_silence(&self) -> Duration {
        self.timers.silences.longest(self.timers.awake)
    }

    /// Whether it leads, or has heard from the leader lately. A short silence does not change this.
    pub fn has_leader(&self) -> bool {
        self.is_elected() || self.has_heard_leader_within(TIMEOUT_MAX.max(self.election_timeout()))
    }

    /// Whether the leader, which may be this node, shows no sign of needing to be replaced.
    pub fn trusts_leader(&self) -> bool {
        let limit = self.timers.silences.stickiness(self.timers.awake);
        if self.is_elected() { self.unheard_for() < limit } else { self.has_heard_leader_within(limit) }
    }

    fn has_heard_leader_within(&self, limit: Duration) -> bool {
        self.leader().is_some() && self.timers.leader_heard_at.is_some_and(|at| self.timers.awake < at + limit)
    }

    /// For how long this leader has not heard from a quorum.
    pub(super) fn unheard_for(&self) -> Duration {
        let Timers { awake, heard_at, elected: (term, elected_at), .. } = &self.timers;
        let heard_at =
            |voter| if voter == self.id { *awake } else { heard_at.get(&voter).copied().unwrap_or_default() };
        let elected_at = if *term == self.term() { *elected_at } else { *awake };
        *awake - membership::quorum_value(&self.state.membership, heard_at).max(elected_at)
    }

    /// Whether this is us, or a peer that has taken part in Raft lately.
    pub fn is_in_contact(&self, node: NodeId) -> bool {
        node == self.id || self.timers.heard_at.get(&node).is_some_and(|&at| self.timers.awake < at + CONTACT)
    }

    /// Whether this peer has answered neither Raft's messages nor pings for so long, all while this process ran, or
    /// before that a peer's.
    pub fn is_silent_for(&self, node: NodeId, time: Duration, now: Duration) -> bool {
        // The peer may only have been cut off from it, so this process listens for a while itself.
        let is_unheard = self.timers.awake >= CONTACT_LIFE && !self.sessions.hears(node, now);
        node != self.id && if is_unheard { self.silence_of(node) } else { self.own_silence_of(node) } >= time
    }

    /// The voters that it has had no sign of lately, by any message.
    pub fn unheard_voters(&self, now: Duration) -> Vec<NodeId> {
        let is_unheard = |node: &NodeId| self.own_silence_of(*node) >= CONTACT_LIFE && !self.sessions.hears(*node, now);
        self.other_voters().into_iter().filter(is_unheard).collect()
    }

    fn own_silence_of(&self, node: NodeId) -> Duration {
        self.timers.awake - self.timers.heard_at.get(&node).copied().unwrap_or_default()
    }

    fn silence_of(&self, node: NodeId) -> Duration {
        let before = self.timers.silent_before.get(&node).filter(|_| !self.timers.heard_at.contains_key(&node));
        self.own_silence_of(node) + before.copied().unwrap_or_default()
    }

    /// What it tells its peers, so that their restarts do not begin a silent voter's time again.
    pub(super) fn silences(&self, now: Duration) -> Vec<(NodeId, u64)> {
        let silent = self.other_voters().into_iter().filter(|node| !self.sessions.hears(*node, now));
        silent.map(|node| (node, self.silence_of(node).as_millis() as u64)).collect()
    }

    pub(super) fn note_silences(&mut self, silences: &[(NodeId, u64)]) {
        for &(node, millis) in silences {
            let before = Duration::from_millis(millis).saturating_sub(self.timers.awake);
            // Only the first word is taken. Two that passed a count to and fro could run it up.
            if !before.is_zero() {
                self.timers.silent_before.entry(node).or_insert(before);
            }
        }
    }

    /// Asks the voter that is furthest along to take over. Returns whether there is one.
    pub fn hand_over(&mut self) -> bool {
        let voters = self.state.membership.voters.iter().copied();
        let heirs = voters.filter(|&voter| voter != self.id && self.is_in_contact(voter));
        let Some(heir) =
            heirs.max_by_key(|heir| (self.matched(*heir), self.timers.heard_at[heir])).filter(|_| self.is_elected())
        else {
            return false;
        };
        if !self.node.is_handing_over() {
            tracing::info!(%heir, "handing over leadership");
            self.node.hand_over(heir);
            self.timers.hand_over_until = self.timers.awake + HAND_OVER + 2 * self.pings.promise_time(heir);
        }
        true
    }

    /// The peer's process seems to have died. If it led, there is no need to sit out its silence.
    ///
    /// A false hint costs nothing unless the other follower gets one too, for it sticks to the leader.
    pub(super) fn suspect(&mut self, node: NodeId, cx: &mut Context) {
        self.timers.silences.forget(node);
        if self.leader() == Some(node) && self.timers.leader_heard_at.take().is_some() {
            self.timers.suspect_until = self.timers.awake + LAST_WORDS + self.pings.round_trip(node);
            self.timers.stand_after(draw(BREAK, cx));
        }
    }

    /// Whether its disk has stopped answering.
    pub fn is_disk_stuck(&self, now: Duration) -> bool {
        self.write_age(now) >= WRITE_TIME_MAX
    }

    /// Notes a message in the timers, and says whether Raft should see it.
    pub(super) fn admits(&mut self, from: NodeId, term: u64, step: &Step, cx: &mut Context) -> bool {
        // Heartbeats are answered without a sync, so a voter that can promise nothing would look well for ever. Once it is
        // silent, the others do without it as they would without a dead one.
        if self.is_disk_stuck(cx.now) {
            return false;
        }
        let awake = self.timers.awake;
        if let Step::Pong { silence_millis, .. } = *step {
            self.timers.silences.note_report(from, Duration::from_millis(silence_millis.into()), awake);
            self.timers.heard_at.insert(from, awake);
            return true;
        }
        let deafness = self.timers.silences.note(from, step, term < self.node.term(), awake);
        if matches!(step, Step::Ping { .. }) {
            return true;
        }
        self.timers.heard_at.insert(from, awake);
        match *step {
            // A deaf leader's messages would call off the election that replaces it. The answer may show that it hears.
            _ if term == self.term() && deafness >= self.timers.silences.stickiness(awake) => {
                if let Step::Heartbeat { round, .. } = *step {
                    cx.send(from, self.envelope(term, Step::HeartbeatReply(round), None));
                }
                false
            }
            Step::Append { .. } | Step::Heartbeat { .. } | Step::Snapshot(_) if term >= self.term() => {
                if awake >= self.timers.suspect_until || term > self.term() {
                    // A leader that hears no quorum is as good as silent, and has been since it last heard one.
                    self.timers.leader_heard_at = Some(awake.saturating_sub(deafness));
                    self.timers.wait_for_leader(cx);
                    self.timers.stand_at = self.timers.stand_at.saturating_sub(deafness);
                }
                true
            }
            Step::RequestVote { last, .. } if !self.may_vote_for(last) => false,
            Step::RequestVote { invited: false, .. } if self.is_elected() || self.trusts_leader() => false,
            Step::RequestVote { trial: true, last, .. } if term == self.term() + 1 => self.yields_to(from, last, cx),
            Step::TimeoutNow => self.may_stand(),
            _ => true,
        }
    }

    /// How long a candidate needs: to sync its own vote, and for the quickest peer's to be synced and come back.
    ///
    /// It grows faster than a write that is under way, so no election is given up while a vote is on its way to a disk.
    fn election_time(&self, now: Duration) -> Duration {
        2 * self.write_time(now) + self.pings.vote_time(now)
    }

    fn stand_at(&self, now: Duration) -> Duration {
        self.timers.stand_at + if self.timers.is_electing { self.election_time(now) } else { Duration::ZERO }
    }

    /// Gives a real election, ours or another's, time to finish.
    ///
    /// The random part is longer than a message takes, so that of two who have split the vote one is heard first.
    pub(super) fn wait_for_election(&mut self, cx: &mut Context) {
        let (patience, spread) = (self.timers.patience, self.timers.patience + self.election_time(cx.now));
        self.timers.stand_at = self.timers.awake + patience + draw(0..spread.as_millis() as u64, cx);
        (self.timers.patience, self.timers.is_electing) = ((2 * patience).min(PATIENCE.end), true);
    }

    /// Stands at once, since it has refused a candidate that should yield to it, and which may need its vote.
    pub(super) fn overtake(&mut self) {
        self.timers.stand_after(Duration::ZERO);
    }

    /// Keeps two followers from splitting the vote, however far apart they are: the one with the better log, or else the
    /// higher id, goes first. Says whether the rival's request for a pre-vote should be answered.
    ///
    /// The rule holds for one election's time in each term, so that a candidate that cannot win holds up no other for long.
    fn yields_to(&mut self, rival: NodeId, last: LogId, cx: &mut Context) -> bool {
        let (term, awake) = (self.term(), self.timers.awake);
        let since = self.timers.contest.filter(|(of, _)| *of == term).map_or(awake, |(_, since)| since);
        self.timers.contest = Some((term, since));
        if !self.may_stand() || awake >= since + PATIENCE.start + self.election_time(cx.now) {
            return true;
        }
        if (self.last(), self.id) < (last, rival) {
            if self.node.role() == StateRole::PreCandidate {
                self.step_down();
            }
            (self.timers.stand_at, self.timers.is_electing) = (since + PATIENCE.start, true);
            return true;
        }
        // The request shows that the rival has lost the leader and would vote for us, which is all that a pre-vote asks.
        if !self.is_syncing() {
            self.node.campaign();
            self.node.count_trial_vote(rival);
            if self.term() != term {
                self.wait_for_election(cx);
            }
        }
        false
    }

    pub(super) fn step_down(&mut self) {
        self.node.step_down();
    }

    pub(super) fn run_timers(&mut self, cx: &mut Context) {
        if self.is_elected() {
            return self.run_leader_timers(cx);
        }
        self.ping(cx);
        if self.timers.awake >= self.stand_at(cx.now) {
            self.timers.stand_after(draw(RETRY, cx));
            // While our own vote is still being synced, the election that it belongs to has not had its chance.
            if self.may_stand() && !self.trusts_leader() && !self.is_syncing() {
                self.node.campaign();
            }
        }
    }

    fn run_leader_timers(&mut self, cx: &mut Context) {
        let awake = self.timers.awake;
        self.timers.wait_for_leader(cx);
        if self.timers.elected.0 != self.term() {
            self.timers.elected = (self.term(), awake);
        }
        if !self.node.is_voter() || self.unheard_for() >= CONTACT.max(2 * self.election_timeout()) {
            tracing::warn!(term = self.term(), "stepping down: no quorum follows this leader");
            return self.step_down();
        }
        if awake >= self.timers.heartbeat_at {
            self.timers.heartbeat_at = awake + HEARTBEAT;
            self.node.send_heartbeats();
        }
        if awake >= self.timers.hand_over_until {
            self.node.cancel_hand_over();
        }
    }

    /// When the timers next need a turn.
    pub fn deadline(&self, now: Duration) -> Duration {
        let due = if self.is_elected() { self.timers.heartbeat_at } else { self.stand_at(now) };
        now + due.saturating_sub(self.timers.awake).min(HEARTBEAT)
    }
}
