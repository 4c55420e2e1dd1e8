//! How long a leader may be silent: the election time-out, which follows the silences that leaders come back from.
//!
//! Healthy machines fall silent too, for anything from 20 to 160 ms depending on what else they run. No fixed time-out
//! is both quick on quiet machines and safe on noisy ones.
//!
//! A follower cannot tell the leader's silences from those of its own machine's network, and an election waits for both
//! followers. So each goes by the median of what the three sequencers have seen, and one noisy machine slows no failover.
//!
//! All times are on the scale of the [clock](super::clock).

use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::peer::Step;
use tallow_protocol::{NodeId, Waits, late_after};

/// Also the longest that a sequencer asks to sleep.
pub(in crate::group) const HEARTBEAT: Duration = Duration::from_millis(15);
/// The time-out on the quietest machines. An election adds about 30 ms, and a payment should wait 150 at most.
const TIMEOUT_MIN: Duration = Duration::from_millis(90);
/// The time-out on the noisiest. A longer silence is a fault, and says nothing about the next one.
pub(in crate::group) const TIMEOUT_MAX: Duration = Duration::from_millis(240);
/// Unless such silences keep coming, and ending. Then the machines are starved, and the next leader would do no better.
const TIMEOUT_MAX_STARVED: Duration = Duration::from_secs(1);
const HALF_LIFE: Duration = Duration::from_secs(30);
/// How long a peer's report counts. It outlasts the longest time-out, since a silent leader sends none.
const REPORT_LIFE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(in crate::group) struct Silences {
    waits: Waits,
    /// Each peer's [longest](Self::longest), and when it said so.
    reports: BTreeMap<NodeId, (Duration, Duration)>,
    /// The peers whose last message was a leader's. One that has been deposed stays until it speaks again, so a
    /// needless election raises the time-out.
    leaders: BTreeMap<NodeId, Heard>,
    /// Whatever stalled this process may have stalled the leader too, so until then it gets the longest time-out.
    excused_until: Duration,
    /// The last stall of this process.
    own_stall: Duration,
    /// When a leader last came back from a silence of over [`TIMEOUT_MAX`].
    long_silence_at: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct Heard {
    at: Duration,
    /// For how long it had not heard from a quorum, by its last heartbeat.
    deafness: Duration,
}

impl Silences {
    pub fn new() -> Self {
        Self {
            waits: Waits::new(HALF_LIFE),
            reports: BTreeMap::new(),
            leaders: BTreeMap::new(),
            excused_until: Duration::ZERO,
            own_stall: Duration::ZERO,
            long_silence_at: None,
        }
    }

    pub fn timeout(&self, now: Duration) -> Duration {
        let own = self.longest(now);
        let mut reports = self.reports.values().filter(|(_, at)| now < *at + REPORT_LIFE).map(|(longest, _)| *longest);
        let median = reports.next().zip(reports.next()).map_or(own, |(one, two)| own.clamp(one.min(two), one.max(two)));
        late_after([median]).clamp(TIMEOUT_MIN, if median < TIMEOUT_MAX { TIMEOUT_MAX } else { TIMEOUT_MAX_STARVED })
    }

    /// The longest silence that this node has lately seen a leader come back from.
    pub fn longest(&self, now: Duration) -> Duration {
        self.waits.longest(now)
    }

    pub fn note_report(&mut self, from: NodeId, longest: Duration, now: Duration) {
        self.reports.insert(from, (longest, now));
    }

    /// For how long after the leader's last sign of life a follower ignores candidates, and does not stand.
    ///
    /// It is a heartbeat short of the time-out, since the candidate may have heard one fewer.
    pub fn stickiness(&self, now: Duration) -> Duration {
        self.timeout(now).max(if now < self.excused_until { TIMEOUT_MAX } else { TIMEOUT_MIN }) - HEARTBEAT
    }

    pub fn note_own_stall(&mut self, stall: Duration, now: Duration) {
        self.own_stall = stall;
        self.excused_until = self.excused_until.max(now + stall.min(TIMEOUT_MAX));
    }

    /// The part of a leader's deafness that our own stall does not explain. It could hear nothing from us meanwhile, and a
    /// follower that held that against it would drop its appends after every stall.
    pub fn unexplained(&self, deafness: Duration, now: Duration) -> Duration {
        if now < self.excused_until { deafness.saturating_sub(self.own_stall) } else { deafness }
    }

    /// Takes in any message from a peer. For a leader's, returns how long that leader has been deaf to a quorum.
    pub fn note(&mut self, from: NodeId, step: &Step, is_of_old_term: bool, now: Duration) -> Duration {
        let before = self.leaders.remove(&from).filter(|before| now - before.at < TIMEOUT_MAX_STARVED);
        let deafness = match *step {
            // The answers to the last heartbeats may well be on their way.
            Step::Heartbeat { unheard_millis, .. } => Some(Duration::from_millis(unheard_millis.into()))
                .map(|unheard| if unheard > 3 * HEARTBEAT { unheard } else { Duration::ZERO }),
            Step::Append { .. } | Step::Snapshot(_) => Some(before.map_or(Duration::ZERO, |heard| heard.deafness)),
            _ => None,
        };
        // A deposed leader that speaks again has ended its silence, unless it is still deaf.
        let is_watched = |deafness: &Duration| !is_of_old_term || before.is_some() && !deafness.is_zero();
        self.leaders.extend(deafness.filter(is_watched).map(|deafness| (from, Heard { at: now, deafness })));
        let deafness = deafness.unwrap_or_default();
        if let Some(before) = before {
            // Deafness counts only once it is over, or the time-out would run ahead of a leader that stays deaf.
            let ended = if deafness < before.deafness { before.deafness } else { Duration::ZERO };
            let silence = now - before.at + ended;
            if silence < TIMEOUT_MAX || silence < TIMEOUT_MAX_STARVED && self.note_long_silence(now) {
                self.waits.note(silence, now);
            }
        }
        deafness
    }

    /// Returns whether there has lately been another.
    fn note_long_silence(&mut self, now: Duration) -> bool {
        self.long_silence_at.replace(now).is_some_and(|last| now - last < HALF_LIFE)
    }

    /// The peer's process has died, so its silence is no measure of a healthy one.
    pub fn forget(&mut self, node: NodeId) {
        self.leaders.remove(&node);
    }
}
