//! Sends claims to the leader. A claim whose fate is unclear is never sent again as it is: its task reads again.
//!
//! A claim goes as soon as there is a leader. It rests on a read, so a long queue here would let it go stale, and it would
//! be sent back to wait in the same queue again.
//!
//! A verdict that is late may be lost, or the leader may only be slow, and a slow leader must not be given every claim
//! twice. So the signer asks for a read index, which is answered once all that came before it has committed. Only the
//! claims that have no verdict even then are given up.

use super::follower::Leader;
use super::{Follower, ReadIndexes};
use crate::task::{Claimed, Progress};
use crate::tracer::Tracer;
use crate::{Context, TaskId};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::claim::{self, Verdict, Verdicts};
use tallow_protocol::{Claim, Hop, NodeId, Position};

/// With the longest witnesses, this keeps a message to a few megabytes.
const MESSAGE_WRITES_MAX: usize = 2048;
/// The longest that claims wait for each other.
const GATHER_MAX: Duration = Duration::from_millis(20);
/// The leader may hold claims for this fraction of the time that payments spend here beyond syncs and distance.
const PATIENCE_DIVISOR: u32 = 5;

pub(crate) struct Claims {
    unsent: VecDeque<Unsent>,
    /// One for each tag from `first_tag`.
    sent: VecDeque<Sent>,
    first_tag: u64,
    /// The [running hash](claim::ClaimChain) of every claim sent.
    hash: u64,
    /// Where all of `sent` went.
    sent_to: Option<Leader>,
    /// Where claims went when one last committed, and the least that the way there and back has taken.
    distance: Option<(Option<Leader>, Duration)>,
    /// How long the signer's last payment took, beyond syncs and distance.
    pub queued: Duration,
}

struct Sent {
    at: Duration,
    /// The first read index to follow it.
    read_index: u64,
    /// The running hash as of this claim.
    hash: u64,
    /// It is gone once it has a verdict.
    task: Option<TaskId>,
}

struct Unsent {
    task: TaskId,
    since: Duration,
    absent_at: Position,
    claim: Claim,
}

impl Claims {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        let first_tag = super::first_id(random);
        Self {
            unsent: VecDeque::new(),
            sent: VecDeque::new(),
            first_tag,
            hash: first_tag,
            sent_to: None,
            distance: None,
            queued: Duration::ZERO,
        }
    }

    pub fn push(&mut self, task: TaskId, absent_at: Position, claim: Claim, now: Duration) {
        self.unsent.push_back(Unsent { task, since: now, absent_at, claim });
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        self.sent.front().map(|sent| sent.at).or(self.unsent.front().map(|unsent| unsent.since))
    }

    /// Whether the oldest verdict is late, so that a read index is needed.
    pub fn is_late(&self, follower: &Follower, now: Duration) -> bool {
        self.sent.front().is_some_and(|sent| now >= follower.late_at(sent.at))
    }

    pub fn retain(&mut self, is_alive: impl Fn(TaskId) -> bool) {
        self.unsent.retain(|unsent| is_alive(unsent.task));
    }

    pub fn handle(
        &mut self,
        from: NodeId,
        Verdicts { stamp, runs, floor, .. }: Verdicts,
        follower: &mut Follower,
        now: Duration,
        ready: &mut Vec<(TaskId, Progress)>,
        tracer: &mut Tracer,
    ) {
        let is_reliable = stamp.is_some_and(|stamp| follower.marks.accept_stamp(from, stamp));
        for run in runs {
            let index = |tag: u64| tag.saturating_sub(self.first_tag).min(self.sent.len() as u64) as usize;
            let indexes = index(run.first_tag)..index(run.first_tag.saturating_add(run.count.into()));
            if indexes.is_empty() {
                continue;
            }
            let claimed = match if is_reliable { run.verdict } else { Verdict::NotLeader } {
                Verdict::Committed if self.sent[indexes.end - 1].hash != run.chain.after => continue,
                Verdict::Committed => {
                    follower.note_commit(now - self.sent[indexes.start].at, now);
                    let way = (now - self.sent[indexes.start].at).saturating_sub(run.held.into());
                    let least =
                        self.distance.filter(|(to, _)| *to == self.sent_to).map_or(way, |(_, least)| least.min(way));
                    (self.distance, follower.floor) = (Some((self.sent_to, least)), least + Duration::from(floor));
                    Claimed::Committed
                }
                Verdict::Alarm(objection) => Claimed::Barred(objection.into()),
                Verdict::ReadAgain(position) => {
                    // The cause may be a change of view that we have missed.
                    follower.prompt();
                    Claimed::ReadAgain(position)
                }
                Verdict::NotLeader => {
                    follower.lose(from);
                    Claimed::ReadAgain(0)
                }
                // It is treated as lost, so it comes back once the leader's backlog has committed.
                Verdict::Busy => continue,
            };
            for task in self.sent.range_mut(indexes).filter_map(|sent| sent.task.take()) {
                tracer.book(task, Hop::Commit, run.held.into(), now);
                ready.push((task, Progress::Claimed(claimed)));
            }
        }
    }

    /// Gives up on late verdicts that a read index has overtaken, or that were to come from a leader that has gone.
    pub fn expire(
        &mut self,
        follower: &Follower,
        read_indexes: &ReadIndexes,
        now: Duration,
        ready: &mut Vec<(TaskId, Progress)>,
    ) {
        let leader_gone = follower.leader() != self.sent_to;
        let is_lost = |sent: &Sent| read_indexes.is_answered(sent.read_index) && now >= follower.late_at(sent.at);
        let settled = |sent: &mut Sent| leader_gone || sent.task.is_none() || is_lost(sent);
        let read_again = |task| (task, Progress::Claimed(Claimed::ReadAgain(follower.leads_from())));
        while let Some(Sent { task, .. }) = self.sent.pop_front_if(settled) {
            self.first_tag += 1;
            ready.extend(task.map(read_again));
        }
    }

    /// Follows [`Claims::expire`], and returns when more is to be sent. The follower's polls bring the turns that lateness needs.
    ///
    /// `take` is called for a task just before its claim is sent, and says whether the task is still alive.
    pub fn flush(
        &mut self,
        follower: &Follower,
        read_indexes: &ReadIndexes,
        local_follower: Option<NodeId>,
        mut take: impl FnMut(TaskId) -> bool,
        cx: &mut Context,
    ) -> Duration {
        // A claim sent to a leader that is out of reach could commit long after its client has gone.
        let Some(leader) = follower.leader().filter(|_| follower.hears_leader(cx.now)) else { return Duration::MAX };
        let due = self.next_message_at(follower.floor);
        if cx.now < due && !self.unsent.is_empty() {
            return due;
        }
        self.sent_to = Some(leader);
        let patience = (self.queued / PATIENCE_DIVISOR).into();
        while !self.unsent.is_empty() {
            let first_tag = self.first_tag + self.sent.len() as u64;
            let (mut claims, mut writes) = (claim::ClaimList::after(self.hash), 0);
            while let Some(unsent) = self.unsent.pop_front_if(|_| writes < MESSAGE_WRITES_MAX) {
                if take(unsent.task) {
                    writes += unsent.claim.writes.len();
                    claims.push(unsent.absent_at, &unsent.claim);
                    self.hash = claims.chain().after;
                    let (read_index, task) = (read_indexes.next_id(), Some(unsent.task));
                    self.sent.push_back(Sent { at: cx.now, read_index, hash: self.hash, task });
                }
            }
            if claims.count() > 0 {
                let (bank, marks) = (follower.view.charter.bank, follower.marks.list());
                follower.send(leader, claim::Claims { bank, marks, first_tag, claims, local_follower, patience }, cx);
            }
        }
        Duration::MAX
    }

    /// While the leader is behind, claims would only wait there, and it is spared work if they come in fewer messages.
    fn next_message_at(&self, floor: Duration) -> Duration {
        let Some((oldest, last)) = self.sent.front().zip(self.sent.back()) else { return Duration::ZERO };
        last.at + ((last.at - oldest.at).saturating_sub(2 * floor) / 3).min(GATHER_MAX)
    }
}
