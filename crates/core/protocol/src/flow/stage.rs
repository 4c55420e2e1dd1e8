//! One stretch of a request's way, and how much work it has room for.

use std::collections::VecDeque;
use std::time::Duration;

/// The queue that is allowed where nobody can see it: in a socket, on a disk, or behind a thread that seldom runs. A
/// starved node does most in large batches, and loses rate with less.
const HIDDEN_QUEUE: Duration = Duration::from_millis(250);
/// The longest floor that is allowed for: two syncs of a second in a row, between distant zones.
pub const FLOOR_MAX: Duration = Duration::from_millis(2500);
/// Work that finishes within this time of other work is recorded with it.
const RESOLUTION: Duration = Duration::from_millis(1);

/// The horizon for work that takes `floor` even with no other. Work that just misses a sync takes twice that,
/// and the third floor leaves room to catch up.
pub fn horizon(floor: Duration) -> Duration {
    HIDDEN_QUEUE + 3 * floor.min(FLOOR_MAX)
}

/// Counts the work that is in a stage, and the work that has lately come out of it.
///
/// Its clock stops while it is empty, so what it finishes shows what it can do, and not only what it was given.
#[derive(Debug, Default)]
pub struct Stage {
    held: u64,
    finished: f64,
    /// Readings of its clock, each with what had been finished before then.
    history: VecDeque<(Duration, f64)>,
    /// Its clock, as of `read_at`.
    clock: Duration,
    read_at: Duration,
}

impl Stage {
    /// One that counts as having just finished so much work. Like any other work, that is forgotten after a horizon.
    pub fn after(finished: f64) -> Self {
        Self { finished, history: [(Duration::ZERO, 0.0)].into(), ..Self::default() }
    }

    /// The work that is in it.
    pub fn held(&self) -> u64 {
        self.held
    }

    /// Counts work that enters.
    pub fn enter(&mut self, work: u32, now: Duration) {
        self.advance(now);
        self.held += u64::from(work);
    }

    /// Counts work that leaves. It `took` a time if it is done, and otherwise makes no room for more.
    ///
    /// If that was longer than the horizon, only a part of it was done within that. Without this a peer that answers in
    /// one batch would be sent as large a batch again, however long it had taken.
    pub fn leave(&mut self, work: u32, took: Option<Duration>, horizon: Duration, now: Duration) {
        self.advance(now);
        self.held -= u64::from(work);
        let Some(took) = took else { return };
        if self.history.back().is_none_or(|(at, _)| self.clock >= *at + RESOLUTION) {
            self.history.push_back((self.clock, self.finished));
            while self.history.pop_front_if(|(at, _)| *at + self::horizon(FLOOR_MAX) < self.clock).is_some() {}
        }
        self.finished += f64::from(work) * if took > horizon { horizon.div_duration_f64(took) } else { 1.0 };
    }

    /// How much more it can take: `least`, and what it has finished within `horizon`, less what it holds.
    pub fn spare(&self, least: u32, horizon: Duration, now: Duration) -> i64 {
        self.steady_spare(least, horizon, horizon, now)
    }

    /// The same, by its mean over a `span` that is longer than the horizon.
    pub fn steady_spare(&self, least: u32, horizon: Duration, span: Duration, now: Duration) -> i64 {
        let since = self.clock_at(now).saturating_sub(span);
        let first = self.history.get(self.history.partition_point(|(at, _)| *at < since));
        let finished = first.map_or(0.0, |(_, before)| (self.finished - before) * horizon.div_duration_f64(span));
        (f64::from(least) + finished) as i64 - self.held as i64
    }

    fn clock_at(&self, now: Duration) -> Duration {
        if self.held > 0 { self.clock + now.saturating_sub(self.read_at) } else { self.clock }
    }

    fn advance(&mut self, now: Duration) {
        if now != self.read_at {
            (self.clock, self.read_at) = (self.clock_at(now), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: u32 = 64;

    /// A sender with endless work, and a peer that does `speed` units a millisecond and answers `floor` later.
    #[derive(Default)]
    struct Link {
        stage: Stage,
        millis: u64,
        queue: VecDeque<u64>,
        answers: VecDeque<(u64, u64)>,
    }

    impl Link {
        /// Returns the share of the peer's capacity that was used, and the longest latency.
        fn run(&mut self, millis: u64, speed: usize, floor: u64) -> (f64, u64) {
            let (mut answered, mut slowest) = (0, 0);
            for _ in 0..millis {
                self.millis += 1;
                let now = Duration::from_millis(self.millis);
                for _ in 0..self.stage.spare(LEAST, horizon(Duration::from_millis(floor)), now) {
                    self.stage.enter(1, now);
                    self.queue.push_back(self.millis);
                }
                let done = self.queue.drain(..speed.min(self.queue.len()));
                self.answers.extend(done.map(|sent| (sent, self.millis + floor)));
                while let Some((sent, _)) = self.answers.pop_front_if(|(_, due)| *due <= self.millis) {
                    let [took, floor] = [self.millis - sent, floor].map(Duration::from_millis);
                    self.stage.leave(1, Some(took), horizon(floor), now);
                    (answered, slowest) = (answered + 1, slowest.max(self.millis - sent));
                }
            }
            (f64::from(answered) / (millis * speed as u64) as f64, slowest)
        }
    }

    #[test]
    fn it_keeps_a_peer_of_any_speed_busy_and_bounds_its_queue() {
        let mut link = Link::default();
        for speed in [100, 5, 50] {
            link.run(8000, speed, 5);
            let (used, slowest) = link.run(2000, speed, 5);
            assert!(used > 0.98 && slowest <= 280, "{used} of {speed} used, with waits of {slowest} ms");
        }
    }

    /// sync-1
    #[test]
    fn it_loses_nothing_to_a_peer_that_has_become_slower_and_not_fuller() {
        for floor in [200, 1000] {
            let mut link = Link::default();
            link.run(3000, 10, 5);
            link.run(floor + 250, 10, floor);
            let (used, _) = link.run(10_000, 10, floor);
            assert!(used > 0.85, "{used} used at {floor} ms");
        }
    }

    #[test]
    fn a_batch_that_took_twice_the_horizon_makes_room_for_half_of_itself() {
        let (mut stage, millis) = (Stage::default(), Duration::from_millis);
        stage.enter(100, millis(0));
        stage.leave(100, Some(millis(20)), millis(10), millis(20));
        assert_eq!(stage.spare(0, millis(10), millis(20)), 50);
    }

    #[test]
    fn idle_time_and_abandoned_work_count_for_nothing() {
        let (mut stage, millis) = (Stage::default(), Duration::from_millis);
        stage.enter(30, millis(0));
        stage.leave(10, Some(millis(5)), millis(10), millis(5));
        stage.leave(20, None, millis(10), millis(5));
        assert_eq!(stage.spare(1, millis(10), millis(60_000)), 11);
        stage.enter(4, millis(60_000));
        assert_eq!([60_010, 60_011].map(|now| stage.spare(1, millis(10), millis(now))), [7, -3]);
    }
}
