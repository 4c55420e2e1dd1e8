//! Sends claims to the leader. A claim whose fate is unclear is never sent again as it is: its task reads again.
//!
//! The leader gives each signer a share of the uncommitted log as credit, so it need not turn claims away.

use super::Follower;
use crate::task::{Claimed, Progress};
use crate::{Context, TaskId};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::message::claim::{self, Verdict, Verdicts};
use tallow_protocol::{Claim, NodeId, Position};

/// A verdict is overdue at three times the wait for the last commit, within these bounds. A slow leader is thus not
/// given every claim twice.
const VERDICT_TIMEOUT: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(5);
/// How long a leader that said it was busy is left alone.
const BUSY_PAUSE: Duration = Duration::from_millis(5);
/// With the longest witnesses, this keeps a message to a few megabytes.
const MESSAGE_WRITES_MAX: usize = 2048;

pub(crate) struct Claims {
    unsent: VecDeque<Unsent>,
    /// One for each tag from `first_tag`.
    sent: VecDeque<Sent>,
    /// The size of those that have no verdict yet.
    outstanding_bytes: usize,
    /// When the oldest claim that is waiting for credit began to wait.
    blocked_since: Option<Duration>,
    timeout: Duration,
    first_tag: u64,
    /// The leader, and its term, that all of `sent` went to.
    sent_to: Option<(NodeId, u64)>,
    paused_until: Duration,
}

struct Sent {
    at: Duration,
    bytes: usize,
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
            outstanding_bytes: 0,
            blocked_since: None,
            timeout: VERDICT_TIMEOUT.start,
            first_tag,
            sent_to: None,
            paused_until: Duration::ZERO,
        }
    }

    pub fn push(&mut self, task: TaskId, absent_at: Position, claim: Claim, now: Duration) {
        self.unsent.push_back(Unsent { task, since: now, absent_at, claim });
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        self.sent.front().map(|sent| sent.at).or(self.unsent.front().map(|unsent| unsent.since))
    }

    /// How long the oldest claim has waited because the leader is busy.
    pub fn delay(&self, now: Duration) -> Duration {
        self.blocked_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn retain(&mut self, is_alive: impl Fn(TaskId) -> bool) {
        self.unsent.retain(|unsent| is_alive(unsent.task));
    }

    pub fn handle(
        &mut self,
        from: NodeId,
        Verdicts { stamp, runs }: Verdicts,
        follower: &mut Follower,
        now: Duration,
        ready: &mut Vec<(TaskId, Progress)>,
    ) {
        let is_reliable = stamp.is_some_and(|stamp| follower.marks.accept_stamp(from, stamp));
        for run in runs {
            let index = |tag: u64| tag.saturating_sub(self.first_tag).min(self.sent.len() as u64) as usize;
            let indexes = index(run.first_tag)..index(run.first_tag.saturating_add(run.count.into()));
            if indexes.is_empty() {
                continue;
            }
            let claimed = match if is_reliable { run.verdict } else { Verdict::NotLeader } {
                Verdict::Committed => {
                    let wait = now - self.sent[indexes.start].at;
                    self.timeout = (3 * wait).clamp(VERDICT_TIMEOUT.start, VERDICT_TIMEOUT.end);
                    Claimed::Committed
                }
                Verdict::Alarm(_) => Claimed::Alarm,
                Verdict::ReadAgain(position) => {
                    // The cause may be a change of view that we have missed.
                    follower.prompt();
                    Claimed::ReadAgain(position)
                }
                Verdict::NotLeader => {
                    follower.lose(from);
                    Claimed::ReadAgain(0)
                }
                Verdict::Busy => {
                    self.paused_until = now + BUSY_PAUSE;
                    Claimed::ReadAgain(0)
                }
            };
            for sent in self.sent.range_mut(indexes) {
                self.outstanding_bytes -= std::mem::take(&mut sent.bytes);
                ready.extend(sent.task.take().map(|task| (task, Progress::Claimed(claimed))));
            }
        }
    }

    /// Gives up on verdicts that are overdue, or that were to come from a leader that has gone.
    pub fn expire(&mut self, follower: &Follower, now: Duration, ready: &mut Vec<(TaskId, Progress)>) {
        let leader_gone = follower.leader() != self.sent_to;
        let settled = |sent: &mut Sent| leader_gone || sent.task.is_none() || now - sent.at >= self.timeout;
        while let Some(Sent { bytes, task, .. }) = self.sent.pop_front_if(settled) {
            self.outstanding_bytes -= bytes;
            self.first_tag += 1;
            ready.extend(task.map(|task| (task, Progress::Claimed(Claimed::ReadAgain(0)))));
        }
    }

    /// Follows [`Claims::expire`]. While claims wait, the follower's polls bring the turns that timeouts need.
    pub fn flush(&mut self, follower: &Follower, is_alive: impl Fn(TaskId) -> bool, cx: &mut Context) {
        self.blocked_since = None;
        // A claim sent to a leader that is out of reach could commit long after its client has gone.
        let reachable = follower.hears_leader(cx.now) && cx.now >= self.paused_until;
        let Some(leader) = follower.leader().filter(|_| reachable) else { return };
        self.sent_to = Some(leader);
        // The last claim to go may overdraw the credit, so that none is too large ever to.
        let has_credit = |outstanding_bytes| outstanding_bytes < follower.credit_bytes.max(1);
        while !self.unsent.is_empty() && has_credit(self.outstanding_bytes) {
            let first_tag = self.first_tag + self.sent.len() as u64;
            let (mut claims, mut writes) = (claim::ClaimList::default(), 0);
            while let Some(unsent) =
                self.unsent.pop_front_if(|_| writes < MESSAGE_WRITES_MAX && has_credit(self.outstanding_bytes))
            {
                if is_alive(unsent.task) {
                    writes += unsent.claim.writes.len();
                    let bytes_before = claims.bytes().len();
                    claims.push(unsent.absent_at, &unsent.claim);
                    let bytes = claims.bytes().len() - bytes_before;
                    self.outstanding_bytes += bytes;
                    self.sent.push_back(Sent { at: cx.now, bytes, task: Some(unsent.task) });
                }
            }
            if claims.count() > 0 {
                let (bank, marks) = (follower.view.charter.bank, follower.marks.list());
                cx.send(leader.0, claim::Claims { bank, marks, first_tag, claims });
            }
        }
        self.blocked_since = self.unsent.front().map(|unsent| unsent.since);
    }
}
