//! When a follower trusts its leader, when it stands, and how long an election is given.
//!
//! We never tick the Raft library: its timeouts come from a generator that no seed replays, and it cannot tell a
//! silent leader from a stall of our own. None of these timers bears on safety.
//!
//! All times are on the scale of the [clock](super::clock). `needed` is always the measured time of one election, stalls and all.

use super::silence::{Silences, TIMEOUT_MAX};
use fastrand::Rng;
use std::ops::Range;
use std::time::Duration;

/// How long after the election time-out a follower stands, in milliseconds.
const JITTER: Range<u64> = 0..8;
/// How long after its connection to the leader breaks a follower stands, in milliseconds.
const BREAK: Range<u64> = 10..25;
/// For this long and a round trip after the break, what still arrives from the leader is taken for its last words.
const LAST_WORDS: Duration = Duration::from_millis(8);
/// The wait between pre-votes, in milliseconds.
const RETRY: Range<u64> = 15..30;
/// How long a real election is given beyond its measured time. It doubles with each that fails.
const PATIENCE: Range<Duration> = Duration::from_millis(150)..Duration::from_secs(3);

#[derive(Debug)]
pub(in crate::group) struct Election {
    pub silences: Silences,
    /// When the leader was last known to be running, and hearing from a quorum.
    leader_heard_at: Option<Duration>,
    suspect_until: Duration,
    stand_at: Duration,
    /// Whether it waits for an election to finish, so that the time which one takes is added to `stand_at`.
    is_under_way: bool,
    patience: Duration,
    /// The term in which a rival has asked for a pre-vote since we last had a leader, and when one first did.
    contest: Option<(u64, Duration)>,
}

impl Election {
    pub fn new(random: &mut Rng) -> Self {
        Self {
            silences: Silences::new(),
            leader_heard_at: None,
            suspect_until: Duration::ZERO,
            stand_at: TIMEOUT_MAX + draw(JITTER, random),
            is_under_way: false,
            patience: PATIENCE.start,
            contest: None,
        }
    }

    /// An election is timed with its stalls, so they count towards the wait for one. On the clock alone, a process that runs
    /// a sixth of the time would wait six times as long as an election takes.
    pub fn note_own_stall(&mut self, stall: Duration, now: Duration) {
        self.silences.note_own_stall(stall, now);
        if self.is_under_way {
            self.stand_at = self.stand_at.saturating_sub(stall);
        }
        self.contest.iter_mut().for_each(|(_, since)| *since = since.saturating_sub(stall));
    }

    pub fn has_heard_leader_within(&self, limit: Duration, now: Duration) -> bool {
        self.leader_heard_at.is_some_and(|at| now < at + limit)
    }

    /// A leader that hears no quorum is as good as silent, and has been for as long as its `deafness`.
    pub fn hear_leader(&mut self, is_new: bool, deafness: Duration, now: Duration, random: &mut Rng) {
        if is_new || now >= self.suspect_until {
            self.leader_heard_at = Some(now.saturating_sub(deafness));
            self.wait_for_leader(now, random);
            self.stand_at = self.stand_at.saturating_sub(deafness);
        }
    }

    /// The leader's process seems to have died, so there is no need to sit out its silence.
    ///
    /// A false hint costs nothing unless the other follower gets one too, for it sticks to the leader.
    pub fn suspect_leader(&mut self, round_trip: Duration, now: Duration, random: &mut Rng) {
        if self.leader_heard_at.take().is_some() {
            self.suspect_until = now + LAST_WORDS + round_trip;
            self.stand(now + draw(BREAK, random));
        }
    }

    /// Has it stand soon. If there is a leader, the others stick to it.
    pub fn look_for_leader(&mut self, now: Duration, random: &mut Rng) {
        self.wait_for_leader(now, random);
        self.stand(now + draw(RETRY, random));
    }

    /// Starts the wait for a leader afresh.
    pub fn wait_for_leader(&mut self, now: Duration, random: &mut Rng) {
        self.stand(now + self.silences.timeout(now) + draw(JITTER, random));
        (self.patience, self.contest) = (PATIENCE.start, None);
    }

    /// Gives a real election, ours or another's, time to finish.
    ///
    /// The random part is longer than a message takes, so that of two who have split the vote one is heard first.
    pub fn wait_for_outcome(&mut self, needed: Duration, now: Duration, random: &mut Rng) {
        let spread = (self.patience + needed).as_millis() as u64;
        (self.stand_at, self.is_under_way) = (now + self.patience + draw(0..spread, random), true);
        self.patience = (2 * self.patience).min(PATIENCE.end);
    }

    pub fn stand(&mut self, at: Duration) {
        (self.stand_at, self.is_under_way) = (at, false);
    }

    pub fn due_at(&self, needed: Duration) -> Duration {
        self.stand_at + if self.is_under_way { needed } else { Duration::ZERO }
    }

    /// Whether it is time to ask for pre-votes. If so, it soon will be again.
    pub fn take_due(&mut self, needed: Duration, now: Duration, random: &mut Rng) -> bool {
        let is_due = now >= self.due_at(needed);
        if is_due {
            self.stand(now + draw(RETRY, random));
        }
        is_due
    }

    /// Notes a rival's request for a pre-vote, and says whether the better of the two should go first.
    ///
    /// That holds for one election's time in each term, so that a candidate that cannot win holds up no other for long.
    pub fn note_rival(&mut self, term: u64, needed: Duration, now: Duration) -> bool {
        let since = self.contest.filter(|(of, _)| *of == term).map_or(now, |(_, since)| since);
        self.contest = Some((term, since));
        now < since + PATIENCE.start + needed
    }

    /// Leaves that time to the rival.
    pub fn defer(&mut self) {
        if let Some((_, since)) = self.contest {
            (self.stand_at, self.is_under_way) = (since + PATIENCE.start, true);
        }
    }
}

fn draw(millis: Range<u64>, random: &mut Rng) -> Duration {
    Duration::from_millis(random.u64(millis))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// famine-8
    #[test]
    fn a_starved_process_gives_an_election_no_longer_than_a_healthy_one_does() {
        let wait = |stall: Duration| {
            let (mut random, needed, run) = (Rng::with_seed(1), Duration::from_secs(4), Duration::from_millis(100));
            let (mut election, mut awake, mut waited) = (Election::new(&mut random), 100 * needed, Duration::ZERO);
            election.wait_for_outcome(needed, awake, &mut random);
            while !election.take_due(needed, awake, &mut random) {
                (awake, waited) = (awake + run, waited + run + stall);
                election.note_own_stall(stall, awake);
            }
            waited
        };
        let stall = Duration::from_millis(700);
        assert!(wait(stall).abs_diff(wait(Duration::ZERO)) <= stall, "{:?}", wait(stall));
    }
}
