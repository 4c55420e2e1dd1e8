//! Choosing the sequencer to follow.
//!
//! The one in the store's own zone is best, but any will do, since all serve only committed entries. A source can
//! fail by falling silent, by being slow, or by answering promptly while it is cut off from the leader. Only the others
//! can show the last two, so all are probed: seldom while things go well, and often when there is reason for doubt.

use crate::Context;
use crate::directory::Directory;
use crate::seen::SeenFile;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::view::{ViewQuery, ViewReply};
use tallow_protocol::{NodeId, Position, Waits, late_after};

const PROBE_CALM: Duration = Duration::from_millis(500);
/// One whose answer is overdue is probed no more often than this, whatever the doubt.
const PROBE_OVERDUE: Duration = Duration::from_millis(200);
/// A sequencer that has not answered a probe for this long is taken to be down.
const DOWN: Duration = Duration::from_millis(1200);
/// The longest wait for a probe's answer that counts in full. It keeps a store away for three seconds.
const WAIT_MAX: Duration = Duration::from_millis(100);
const HALF_LIFE: Duration = Duration::from_secs(1);
/// The most that one probe adds to a distance.
const ROUND_TRIP_RISE: Duration = Duration::from_millis(2);
/// A sequencer whose probes take this much less is the nearer one.
const NEARER_MILLIS: u128 = 16;
/// How long a sequencer that failed as a source is passed over.
const SHUN: Duration = Duration::from_secs(1);
/// How long we believe that a sequencer lacks the entries that we need.
const TRIMMED: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Sequencer {
    /// When we sent the first probe that it has not answered.
    asked_at: Option<Duration>,
    /// When we sent the last.
    probed_at: Duration,
    waits: Waits,
    /// About the shortest that a probe has lately taken, which is its distance. A sequencer that is busy is no farther.
    round_trip: Option<Duration>,
    down_at: Duration,
    position: Position,
    leads: bool,
    is_crowded: bool,
    shunned_until: Duration,
    /// The lowest position from which it can serve, and until when to believe that.
    trimmed: (Position, Duration),
}

impl Default for Sequencer {
    fn default() -> Self {
        Self {
            asked_at: None,
            probed_at: Duration::ZERO,
            waits: Waits::new(HALF_LIFE),
            round_trip: None,
            down_at: Duration::ZERO,
            position: 0,
            leads: false,
            is_crowded: false,
            shunned_until: Duration::ZERO,
            trimmed: Default::default(),
        }
    }
}

impl Sequencer {
    fn is_overdue(&self, now: Duration) -> bool {
        self.asked_at.is_some_and(|at| now >= at + self.round_trip.unwrap_or_default() + WAIT_MAX)
    }

    fn lacks(&self, position: Position, now: Duration) -> bool {
        position < self.trimmed.0 && now < self.trimmed.1
    }
}

#[derive(Default)]
pub(super) struct Sources {
    sequencers: BTreeMap<NodeId, Sequencer>,
    probed_at: Option<Duration>,
    /// What a sequencer must have reached not to count as behind: as a rule, the store's position at the last probe.
    probed_position: Position,
    challenge: Option<Challenge>,
}

/// A position that another sequencer had committed, and the time by which the source must have too.
struct Challenge {
    position: Position,
    deadline: Duration,
    /// How much longer a source that has no leader is given, unless it has been.
    election: Duration,
}

impl Sources {
    /// The least [distance](Self::distance).
    pub(super) const NEAREST: (bool, bool, bool) = (false, false, false);

    /// Has the next probe go out at once.
    pub(super) fn prompt(&mut self) {
        self.probed_at = None;
    }

    /// `worried_period` is the time between probes, if there is reason for doubt.
    pub(super) fn probe(
        &mut self,
        worried_period: Option<Duration>,
        position: Position,
        seen: &SeenFile,
        directory: &Directory,
        cx: &mut Context,
    ) {
        if self.probed_at.is_some_and(|at| cx.now < at + worried_period.unwrap_or(PROBE_CALM)) {
            return;
        }
        let is_prompted = self.probed_at.replace(cx.now).is_none();
        self.probed_position = position;
        let before = std::mem::take(&mut self.sequencers);
        for id in directory.sequencers() {
            // A newcomer is presumed up, or a store that has just started would give up on the log too early.
            let new = Sequencer { down_at: cx.now + DOWN, ..Sequencer::default() };
            let known = before.get(&id).copied().unwrap_or(new);
            // It may be hearing us and have no time to answer, or we may be deaf.
            if known.is_overdue(cx.now) && cx.now < known.probed_at + PROBE_OVERDUE && !is_prompted {
                self.sequencers.insert(id, known);
                continue;
            }
            self.sequencers
                .insert(id, Sequencer { asked_at: known.asked_at.or(Some(cx.now)), probed_at: cx.now, ..known });
            cx.send(
                id,
                ViewQuery { id: cx.now.as_millis() as u64, edition: directory.view().edition(), seen: seen.seen() },
            );
        }
    }

    /// `is_busy` is whether the store is catching up from this sequencer, whose answer has then waited behind the log.
    pub(super) fn handle_reply(&mut self, from: NodeId, reply: &ViewReply, is_busy: bool, now: Duration) {
        let Some(sequencer) = self.sequencers.get_mut(&from) else { return };
        if let Some(asked_at) = sequencer.asked_at.take().filter(|&at| !is_busy && now < at + DOWN) {
            sequencer.waits.note(WAIT_MAX.min(now - asked_at), now);
        }
        if let Some(age) = now.checked_sub(Duration::from_millis(reply.id)).filter(|age| *age < DOWN) {
            sequencer.round_trip = Some(sequencer.round_trip.map_or(age, |known| age.min(known + ROUND_TRIP_RISE)));
        }
        (sequencer.down_at, sequencer.position, sequencer.leads) = (now + DOWN, reply.stamp.mark.position, reply.leads);
        sequencer.is_crowded = reply.is_crowded;
    }

    pub(super) fn round_trip(&self, id: NodeId) -> Duration {
        self.sequencers.get(&id).and_then(|it| it.round_trip).unwrap_or_default()
    }

    /// Says that this sequencer is ahead of the source of a store at `position`, which has `grace` to match it.
    pub(super) fn challenge(
        &mut self,
        id: NodeId,
        position: Position,
        grace: Duration,
        election: Duration,
        now: Duration,
    ) {
        if let Some(sequencer) = self.sequencers.get(&id).filter(|it| !it.lacks(position, now)) {
            let challenge = Challenge { position: sequencer.position, deadline: now + grace, election };
            if self.challenge.is_none() || grace.is_zero() {
                self.challenge = Some(challenge);
            }
        }
    }

    /// Whether the source, which knows of commits up to `committed`, has fallen behind another sequencer.
    pub(super) fn is_behind(&mut self, committed: Position, has_leader: bool, now: Duration) -> bool {
        self.challenge.take_if(|it| committed >= it.position);
        if let Some(challenge) = self.challenge.as_mut().filter(|_| !has_leader) {
            challenge.deadline += std::mem::take(&mut challenge.election);
        }
        let Some(lost) = self.challenge.take_if(|it| now >= it.deadline) else { return false };
        // The next source should be one that has what this one lacks.
        self.probed_position = lost.position;
        true
    }

    /// Whether the source has yet to match another sequencer.
    pub(super) fn is_challenged(&self) -> bool {
        self.challenge.is_some()
    }

    pub(super) fn shun(&mut self, id: NodeId, now: Duration) {
        self.challenge = None;
        self.sequencers.entry(id).or_default().shunned_until = now + SHUN;
    }

    /// Forgets which sequencers lacked the entries that the store needed before it skipped.
    pub(super) fn forgive(&mut self) {
        self.sequencers.values_mut().for_each(|it| (it.trimmed, it.shunned_until) = Default::default());
    }

    pub(super) fn note_trimmed(&mut self, id: NodeId, after_min: Position, now: Duration) {
        self.sequencers.entry(id).or_default().trimmed = (after_min, now + TRIMMED);
    }

    /// The best source for a store at `position`.
    pub(super) fn best(&self, position: Position, directory: &Directory, now: Duration) -> Option<NodeId> {
        let rank = |(id, it): &(&NodeId, &Sequencer)| {
            let shunned = (now < it.shunned_until).then_some(it.shunned_until);
            let behind = it.position < self.probed_position;
            // Among equals, each store has its own favourite, so that they do not all pick the same one.
            let favour = fastrand::Rng::with_seed(u64::from(directory.id().0) << 32 | u64::from(id.0)).u32(..);
            (
                it.lacks(position, now),
                shunned,
                now >= it.down_at,
                behind,
                self.distance(**id, directory, now),
                it.round_trip.unwrap_or_default().as_millis() / NEARER_MILLIS,
                it.leads,
                favour,
            )
        };
        self.sequencers.iter().min_by_key(rank).map(|(id, _)| *id)
    }

    /// Orders the sequencers as sources: our own zone's first, then a crowded leader, and a slow one last.
    ///
    /// Beside a crowded leader none counts as slow. A probe's wait then shows only whether it met a batch.
    pub(super) fn distance(&self, id: NodeId, directory: &Directory, now: Duration) -> (bool, bool, bool) {
        let limit = late_after(self.sequencers.values().filter(|it| now < it.down_at).map(|it| it.waits.longest(now)));
        let sequencer = self.sequencers.get(&id).copied().unwrap_or_default();
        let is_slow = sequencer.waits.longest(now) > limit && !self.is_leader_crowded(now);
        (is_slow, sequencer.is_crowded, !directory.is_near(id))
    }

    pub(super) fn is_leader_crowded(&self, now: Duration) -> bool {
        self.sequencers.values().any(|it| it.is_crowded && now < it.down_at)
    }

    /// Whether this sequencer answers, and is current and not under suspicion.
    pub(super) fn is_sound(&self, id: NodeId, position: Position, now: Duration) -> bool {
        self.sequencers.get(&id).is_some_and(|it| {
            (it.shunned_until..it.down_at).contains(&now)
                && !it.is_overdue(now)
                && it.position >= self.probed_position
                && !it.lacks(position, now)
        })
    }

    /// Whether some sequencer has left no probe unanswered for so long.
    pub(super) fn is_any_prompt(&self, limit: Duration, now: Duration) -> bool {
        self.sequencers.values().any(|it| it.asked_at.is_none_or(|at| now < at + limit))
    }

    /// Whether every sequencer that is up has said that it lacks the entry after `position`.
    pub(super) fn all_lack(&self, position: Position, now: Duration) -> bool {
        self.sequencers.values().all(|it| it.lacks(position, now) || now >= it.down_at)
    }
}
