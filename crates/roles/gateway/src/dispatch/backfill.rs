//! How much of an overload's backlog may be at the signers beside new requests.
//!
//! Signers offer enough room to keep a quarter of a second of work queued behind the gateway. A backlog that filled that room would
//! make every new request wait as long, and the overload would outlast its cause. So, like LEDBAT (RFC 6817), a backlog is sent
//! only as fast as keeps the time at the signers near its *base*, which is the time without the backlog.
//!
//! **A small backlog needs no window.** With the signers' whole room it is gone within the time that a bank has to recover. The window
//! would halve its rate, and keep its clients waiting until they time out and send again.
//!
//! **The base is measured again every 1.5 s.** A remembered base that is too low holds a backlog back from an idle bank, and
//! the bank can become slower at any time, for reasons that no node reports. So, as in BBR's ProbeRTT, the backlog pauses briefly,
//! and what is sent at the end of the pause is timed. All lanes of all gateways pause together, by the leader's clock, or each would
//! take the others' queue for its base. A base that is too high only lets the backlog use more of the signers' room.
//!
//! `journal/draining-a-backlog.md` compares this with designs that measure nothing.

use std::ops::Range;
use std::time::Duration;
use tallow_protocol::flow::Stage;

/// Each period of the leader's clock ends with a pause, whose last third is timed. A minute must be a whole number of periods.
const PERIOD: Duration = Duration::from_millis(1500);
/// The pause lasts this many times the base. A stage that works in batches needs several rounds to shrink them.
const PAUSE_BASES: u32 = 8;
const PAUSE: Range<Duration> = Duration::from_millis(120)..Duration::from_millis(400);
/// The part of the next period in which the pause's times become the base. By then most have come in.
const SETTLED: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(700);
/// Nothing is timed for this long after an overload, while the queues behind the gateway drain.
const AFTERMATH: Duration = Duration::from_millis(600);
/// The backlog may make operations take this many times the base, or else this long.
const HORIZON_BASES: f64 = 1.5;
const HORIZON_MIN: Duration = Duration::from_millis(20);
/// A backlog is small if it is less than this much of the bank's time, and it has the whole room for as long. The signers' queues then
/// have a second to drain before new requests must have their usual speed.
const SMALL: Duration = Duration::from_secs(4);
/// Beside syncs and distances that take longer than this, the signers' whole room adds little to a new request's time.
const FLOOR_LONG: Duration = Duration::from_millis(150);

/// What an operation that is at a signer counts for.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    is_in_window: bool,
    is_timed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    /// There is no backlog, so every operation is timed.
    #[default]
    Clear,
    Sending,
    Draining,
    Timing,
}

/// The window for one lane's backlog.
#[derive(Default)]
pub(super) struct Backfill {
    /// The work at the signers that had to wait. An overload fills it, so the window is open when the overload ends.
    window: Stage,
    /// The time at the signers that the window aims for.
    horizon: Duration,
    /// Whether the backlog needs no window, since it is small or the floor is long.
    is_unlimited: bool,
    small_until: Duration,
    phase: Phase,
    /// The mean times of the last two periods, the later one last.
    means: [Duration; 2],
    /// Nothing that is sent before this time is timed.
    times_from: Duration,
    period: Period,
}

/// What has been timed since the last mean was taken.
#[derive(Default)]
struct Period {
    began_at: Duration,
    work: f64,
    /// The sum of each operation's work times its seconds.
    work_seconds: f64,
    /// One overdue operation is timed in each pause, since new ones may be few, or smaller.
    has_timed_overdue: bool,
}

/// What the window depends on.
pub(super) struct Conditions {
    pub(super) has_backlog: bool,
    /// Whether the backlog's clients are leaving for good. Much of it is then for clients that have left without a word.
    pub(super) is_deserted: bool,
    /// What syncs and distance add to each operation, as signers report it.
    pub(super) floor: Duration,
    pub(super) leader_clock: Duration,
}

impl Backfill {
    /// Follows the clock. It must be called before anything is sent.
    pub(super) fn advance(&mut self, conditions: Conditions, now: Duration) {
        let Conditions { has_backlog, is_deserted, floor, leader_clock } = conditions;
        let elapsed = Duration::from_millis(leader_clock.as_millis() as u64 % PERIOD.as_millis() as u64);
        if SETTLED.contains(&elapsed) && now >= self.period.began_at + PERIOD / 2 {
            let ended = std::mem::replace(&mut self.period, Period { began_at: now, ..Period::default() });
            if ended.work > 0.0 {
                let (base, mean) = (self.base(), Duration::from_secs_f64(ended.work_seconds / ended.work));
                // Without a backlog there is no pause, and a longer time may only show that the bank is nearly full.
                self.means = [self.means[1], if has_backlog || base.is_zero() { mean } else { mean.min(base) }];
            }
        }
        let base = self.base();
        self.horizon = if is_deserted { HORIZON_MIN / 2 } else { base.mul_f64(HORIZON_BASES).max(HORIZON_MIN) };
        let is_small = has_backlog && now < self.small_until && !is_deserted;
        if is_small {
            self.disregard_times(now);
        }
        self.is_unlimited = is_small || floor > FLOOR_LONG;
        let pause = (PAUSE_BASES * base).clamp(PAUSE.start, PAUSE.end);
        self.phase = match PERIOD - elapsed {
            _ if !has_backlog => Phase::Clear,
            left if left > pause => Phase::Sending,
            left if left > pause / 3 => Phase::Draining,
            _ => Phase::Timing,
        };
    }

    /// A pause times few operations, so a rise counts only once it is seen twice.
    fn base(&self) -> Duration {
        self.means[0].min(self.means[1])
    }

    /// Takes in that a new request has `waited` long for room. Unless the backlog itself can explain that, there is an overload,
    /// and recent times show its queue.
    pub(super) fn note_wait(&mut self, waited: Duration, now: Duration) {
        if waited >= 2 * self.horizon {
            self.disregard_times(now);
        }
    }

    /// Takes in that there is an overload, in which so much `work` waits, and so much is finished in a second.
    pub(super) fn note_overload(&mut self, work: f64, rate: f64, now: Duration) {
        self.small_until = if work < rate * SMALL.as_secs_f64() { now + SMALL } else { Duration::ZERO };
    }

    /// Drops what has been timed while the signers' room was full. The next pause sets the base alone.
    fn disregard_times(&mut self, now: Duration) {
        (self.means, self.times_from) = ([self.base(), Duration::MAX], now + AFTERMATH);
        (self.period.work, self.period.work_seconds) = (0.0, 0.0);
    }

    /// Whether an overdue operation of this much work may be sent.
    pub(super) fn has_room(&self, work: u32, now: Duration) -> bool {
        match self.phase {
            _ if self.is_unlimited => true,
            Phase::Clear | Phase::Sending => {
                self.window.held() == 0 || self.window.spare(0, self.horizon, now) >= work.into()
            }
            Phase::Draining => false,
            Phase::Timing => !self.period.has_timed_overdue,
        }
    }

    /// Counts an operation that is sent.
    pub(super) fn enter(&mut self, work: u32, has_waited: bool, now: Duration) -> Tally {
        // The window stands still through a pause, and so is as wide after it as before.
        let is_in_window = has_waited && matches!(self.phase, Phase::Clear | Phase::Sending);
        if is_in_window {
            self.window.enter(work, now);
        }
        self.period.has_timed_overdue |= has_waited && self.phase == Phase::Timing;
        Tally { is_in_window, is_timed: matches!(self.phase, Phase::Clear | Phase::Timing) && now >= self.times_from }
    }

    /// Stops counting one. It `took` a time if it was finished.
    pub(super) fn leave(&mut self, tally: Tally, work: u32, took: Option<Duration>, now: Duration) {
        if tally.is_in_window {
            self.window.leave(work, took, self.horizon, now);
        }
        if let Some(took) = took.filter(|_| tally.is_timed) {
            self.period.work += f64::from(work);
            self.period.work_seconds += f64::from(work) * took.as_secs_f64();
        }
    }
}
