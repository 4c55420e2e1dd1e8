//! A machine in a rack: its disk, its clocks, and the process that it may be running.

use super::process::{Input, Process, Spawned};
use super::{Action, Speed};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_disk::SimDisk;
use tallow_protocol::{Access, Member, Uptime, fixture};

pub(crate) struct Node {
    pub member: Member,
    pub disk: SimDisk,
    /// Files kept in the machine's memory. They outlive a process, but not a power cut.
    pub memory: SimDisk,
    pub clock: Clock,
    /// The members that its configuration lists.
    pub contacts: Vec<Member>,
    /// Whose certificates count, as it keeps that from one start to the next.
    pub access: Access,
    /// The last upgrade that it has noted.
    pub switch: Option<tallow_protocol::Switch>,
    /// Counts starts, so that what was scheduled for an earlier life is dropped.
    pub life: u32,
    pub running: Option<Running>,
    /// It is not started before this time.
    pub down_until: Duration,
    /// It has been taken out of the bank for good.
    pub retired: bool,
    pub speed: Speed,
    /// Its jobs take up to this long, if that is more than usual.
    pub sluggish: Duration,
    /// When the last such job ends, which may be after the fault has.
    pub slow_job_until: Duration,
    /// How it dies as soon as a write has failed. Without this, the process sees the error.
    pub doom: Option<Death>,
    /// Whether its disk is short of room, and whether it has been at any time in this life.
    pub is_full: bool,
    pub was_full: bool,
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Death {
    /// The machine stays up, with its memory and its unsynced writes.
    Kill,
    PowerLoss,
}

pub(crate) struct Running {
    pub process: Box<dyn Process>,
    /// The reading of the machine's steady clock when the process started.
    pub started_at: Duration,
    /// How long it had already run by then, if it was resumed from an image.
    pub age_at_start: Duration,
    /// When in the run it started, or its original did.
    pub born_at: Duration,
    /// The members that it can dial and will admit.
    pub directory: Vec<Member>,
    pub first_newcomer: Option<tallow_protocol::NodeId>,
    pub inbox: Vec<Input>,
    /// How long its next turn will take to read the inbox.
    pub inbox_time: Duration,
    /// When its main thread will have finished its last turn.
    pub busy_until: Duration,
    /// When its next turn is scheduled. Turns scheduled for any other time are stale.
    pub turn_at: Duration,
    pub pools: [Threads; 6],
    /// While it is paused, what has fallen due.
    pub paused: Option<Vec<Action>>,
}

/// One pool of simulated threads.
pub(crate) struct Threads {
    pub idle: usize,
    pub queue: VecDeque<Spawned>,
}

/// A machine's two clocks, as functions of true time.
pub(crate) struct Clock {
    /// How far the wall clock is off, in milliseconds.
    pub error_millis: i64,
    /// How fast the steady clock runs. No promise may rest on it.
    rate_percent: u32,
    /// When the rate last changed, and what the steady clock read then.
    since: (Duration, Duration),
    /// How often the machine has lost power, and what the steady clock read the last time.
    boot: (u64, Duration),
}

impl Clock {
    pub fn new(error_millis: i64) -> Self {
        Self { error_millis, rate_percent: 100, since: Default::default(), boot: Default::default() }
    }

    pub fn steady(&self, now: Duration) -> Duration {
        self.since.1 + (now - self.since.0) * self.rate_percent / 100
    }

    pub fn uptime(&self, now: Duration) -> Uptime {
        Uptime::new(self.boot.0, self.steady(now) - self.boot.1)
    }

    pub fn reboot(&mut self, now: Duration) {
        self.boot = (self.boot.0 + 1, self.steady(now));
    }

    pub fn wall(&self, now: Duration) -> Duration {
        let (truth, error) = (true_wall_clock(now), Duration::from_millis(self.error_millis.unsigned_abs()));
        if self.error_millis < 0 { truth - error } else { truth + error }
    }

    /// How much true time passes while the steady clock advances by `span`.
    pub fn true_span(&self, span: Duration) -> Duration {
        span * 100 / self.rate_percent + Duration::from_micros(1)
    }

    pub fn rate_percent(&self) -> u32 {
        self.rate_percent
    }

    pub fn set_rate(&mut self, percent: u32, now: Duration) {
        (self.since, self.rate_percent) = ((now, self.steady(now)), percent);
    }
}

/// When every run begins: six seconds before a midnight, so that a day closes among the faults.
const BEGINNING: u64 = fixture::START.next_multiple_of(24 * 3600) - 6;

/// Time since 1970, `now` after the run began.
pub(crate) fn true_wall_clock(now: Duration) -> Duration {
    Duration::from_secs(BEGINNING) + now
}
