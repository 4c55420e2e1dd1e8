//! Tells when jobs that run only on idle cores get too few of those.
//!
//! Linux gives a thread of the idle class under 1% of a core that another thread wants. A copy must end even on a machine
//! that is never idle, so once such jobs take too long, the next ones go to ordinary threads for a while.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A job is a few milliseconds of work and a sync.
const JOB_TIME_MAX: Duration = Duration::from_millis(400);
/// After this the idle threads are tried again, which can hold their jobs up for some seconds.
const REST: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Starvation {
    /// When the unfinished jobs were queued, as if they ended in order. So one slow job among quick ones goes unnoticed.
    queued_at: VecDeque<Instant>,
    resting_until: Option<Instant>,
}

impl Starvation {
    /// Says whether one more job may wait for an idle core, and counts it if so.
    pub fn admit(&mut self, now: Instant) -> bool {
        self.check(now);
        let is_admitted = self.resting_until.is_none_or(|until| now >= until);
        self.queued_at.extend(is_admitted.then_some(now));
        is_admitted
    }

    /// Takes note that a job that was admitted has ended.
    pub fn finish(&mut self, now: Instant) {
        self.check(now);
        self.queued_at.pop_front();
    }

    fn check(&mut self, now: Instant) {
        if self.queued_at.front().is_some_and(|&at| now > at + JOB_TIME_MAX) {
            self.resting_until = Some(now + REST);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_leave_the_idle_threads_when_those_starve_and_return_after_a_rest() {
        let (mut starvation, start) = (Starvation::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        assert!(starvation.admit(at(0)), "this one is slow");
        for now in (0..5000).step_by(100) {
            assert!(starvation.admit(at(now)));
            starvation.finish(at(now + 50));
        }
        assert!(!starvation.admit(at(6000)));
        starvation.finish(at(7000));
        assert_eq!([36_000, 37_000].map(|now| starvation.admit(at(now))), [false, true]);
    }
}
