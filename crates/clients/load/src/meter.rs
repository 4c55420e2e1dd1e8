//! How hard a sending thread works, so that a report can say whether the generator or the mint was the limit.

use crate::tally::Tally;
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

pub struct CpuMeter {
    /// The time of the last reading, and the thread's processor time then.
    last: (Duration, Duration),
}

impl Default for CpuMeter {
    fn default() -> Self {
        Self { last: (Duration::ZERO, used()) }
    }
}

impl CpuMeter {
    /// Takes a reading if a second has passed, or if this is the last.
    pub fn read(&mut self, now: Duration, is_last: bool, tally: &mut Tally) {
        let passed = (now - self.last.0).as_secs_f64();
        if passed >= 1.0 || is_last {
            let (_, before) = std::mem::replace(&mut self.last, (now, used()));
            let cpu_s = (self.last.1 - before).as_secs_f64();
            tally.cpu_s += cpu_s;
            tally.busiest = tally.busiest.max(cpu_s / passed.max(1.0));
        }
    }
}

fn used() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
