//! How much work one peer is given at a time. Gateways keep windows for signers, and signers for stores.
//!
//! A window keeps the peer busy and its queue short, so that any backlog stands at the sender, where it can be
//! overtaken and cancelled for nothing. No capacity is configured. The window follows the queueing delay that the peer
//! reports, and grows only while it is what holds work back. A peer cannot see what waits in its sockets or further
//! on, so the window also shrinks while answers take too long.

use std::time::Duration;

/// The queue to aim for. It keeps the peer busy while its answers travel and the next work comes back.
const DELAY_TARGET: Duration = Duration::from_millis(10);
/// How long answers may take. A queue that no peer can see, as at the leader, grows to about this. A peer that is slow
/// and not full needs a larger window, so it covers two syncs of a slow disk in a row.
const LATENCY_MAX: Duration = Duration::from_millis(250);
/// The most that a window grows or shrinks by in one round trip.
const FACTOR_MAX: f64 = 2.0;
/// The least that it shrinks by.
const BACKOFF: f64 = 0.8;
/// A window shrinks towards this many times what is used. One that is far larger would let a storm straight through.
const SPARE_FACTOR: f64 = 4.0;
const SPARE_HALF_LIFE: Duration = Duration::from_millis(500);
/// A rise that has lengthened the round trip by less than this factor has filled no queue.
const FLAT: f64 = 1.02;
/// For this long after a window had to shrink, its peer counts as full, and a flat round trip as chance.
const FULL_FOR: Duration = Duration::from_secs(5);
/// After so many slow round trips at the smallest size, the peer has become slower, and not fuller.
const FUTILE_ROUNDS_MAX: u32 = 4;

/// The bounds of a [`Window`], in the sender's units of work.
#[derive(Debug)]
pub struct WindowLimits {
    /// The smallest size. Half of it is added in each round trip, so senders that share a peer converge on shares
    /// in proportion to it.
    pub min: u32,
    /// The size before anything is known of the peer.
    pub start: u32,
    /// The largest size.
    pub max: u32,
}

/// The work that a peer has been given, and how much it may be.
#[derive(Debug)]
pub struct Window {
    limits: &'static WindowLimits,
    size: f64,
    outstanding: u32,
    /// The most that has been outstanding in this round trip.
    used: u32,
    latency_sum: Duration,
    latency_count: u32,
    /// The sum and the number of the delays that have been [sampled](Self::sample) in this round trip.
    samples: (Duration, u32),
    /// What is added to [`LATENCY_MAX`] for a peer that is slower than that even with the smallest window.
    latency_extra: Duration,
    futile_rounds: u32,
    steered_at: Duration,
    /// The latest answer to work that was sent since then. Until there is one, the last change cannot show.
    fresh_latency: Option<Duration>,
    /// The round trip before the last change, if that was a rise.
    latency_before_rise: Option<Duration>,
    full_until: Duration,
}

impl Window {
    /// An empty window.
    pub fn new(limits: &'static WindowLimits) -> Self {
        Self {
            limits,
            size: limits.start.into(),
            outstanding: 0,
            used: 0,
            latency_sum: Duration::ZERO,
            latency_count: 0,
            samples: (Duration::ZERO, 0),
            latency_extra: Duration::ZERO,
            futile_rounds: 0,
            steered_at: Duration::ZERO,
            fresh_latency: None,
            latency_before_rise: None,
            full_until: Duration::ZERO,
        }
    }

    /// How much may be outstanding.
    pub fn size(&self) -> u32 {
        self.size as u32
    }

    /// How much is.
    pub fn outstanding(&self) -> u32 {
        self.outstanding
    }

    /// Whether more may be sent. The last item may overdraw the window, so that none is too large ever to go.
    pub fn has_room(&self) -> bool {
        self.outstanding < self.size()
    }

    /// Whether it can shrink no further.
    pub fn is_smallest(&self) -> bool {
        self.size() <= self.limits.min
    }

    /// Counts work that is sent.
    pub fn take(&mut self, work: u32) {
        self.outstanding += work;
        self.used = self.used.max(self.outstanding);
    }

    /// Stops counting work that has been answered or given up.
    pub fn release(&mut self, work: u32) {
        self.outstanding -= work;
    }

    /// Takes in an answer.
    pub fn record(&mut self, sent_at: Duration, now: Duration) {
        self.latency_sum += now - sent_at;
        self.latency_count += 1;
        if sent_at >= self.steered_at {
            self.fresh_latency = Some(now - sent_at);
        }
    }

    /// Makes it at least this large, for a peer that takes over another's work.
    pub fn widen(&mut self, size: u32) {
        self.size = self.size.max(size.min(self.limits.max).into());
    }

    /// Takes in one of the queueing delays that the peer reports at regular times, and steers by the round trip's mean.
    ///
    /// A slow peer's queue fills and empties with each batch, and is shortest just after it has answered. By the last
    /// sample alone, a sender whose answers come at that moment would grow, and push all others down to their smallest.
    pub fn sample(&mut self, delay: Duration, now: Duration) {
        self.samples = (self.samples.0 + delay, self.samples.1 + 1);
        self.steer(self.samples.0 / self.samples.1, now);
    }

    /// Acts on the queueing delay that the peer has just reported, at most once in a round trip.
    pub fn steer(&mut self, delay: Duration, now: Duration) {
        let elapsed = now - self.steered_at;
        let latency = match self.fresh_latency.take() {
            Some(fresh) => fresh.max(self.latency_sum / self.latency_count),
            None if self.used == 0 => Duration::ZERO,
            // A peer with a long queue of older work may answer nothing new for a long time.
            None if delay.min(elapsed) > LATENCY_MAX => delay,
            None => return,
        };
        (self.latency_sum, self.latency_count, self.steered_at) = (Duration::ZERO, 0, now);
        self.samples = (Duration::ZERO, 0);
        let used = f64::from(std::mem::replace(&mut self.used, self.outstanding));
        let headroom = self.latency_allowed(latency).div_duration_f64(latency);
        let [min, start, max] = [self.limits.min, self.limits.start, self.limits.max].map(f64::from);
        let is_flat = self.latency_before_rise.take().is_some_and(|before| latency < before.mul_f64(FLAT));
        let size = if used > 0.0 && (delay > DELAY_TARGET || headroom < 1.0) {
            self.full_until = now + FULL_FOR;
            // This is the share of a round trip that is left once the excess queue is gone. It applies to what was
            // used, or a window that is far larger than that would take several round trips to bite.
            let useful = 1.0 - delay.saturating_sub(DELAY_TARGET).div_duration_f64(latency.max(delay));
            self.size.min(used) * useful.min(headroom).clamp(FACTOR_MAX.recip(), BACKOFF)
        } else if used >= self.size.floor() {
            // The first answers after a rise do not show it yet, so each rise takes half of the headroom. A peer that took
            // the last one in its stride is slow and not full, and half would leave a backlog standing for seconds.
            let factor = if is_flat && now >= self.full_until { headroom } else { headroom.sqrt() };
            self.latency_before_rise = Some(latency);
            self.size * if delay < DELAY_TARGET / 4 { factor.min(FACTOR_MAX) } else { 1.0 } + min / 2.0
        } else {
            let faded = self.size * (-elapsed.div_duration_f64(SPARE_HALF_LIFE)).exp2();
            self.size.min(faded.max(start).max(SPARE_FACTOR * used))
        };
        self.size = size.clamp(min, max);
    }

    fn latency_allowed(&mut self, latency: Duration) -> Duration {
        let is_futile = self.is_smallest() && latency > LATENCY_MAX + self.latency_extra;
        self.futile_rounds = if is_futile { self.futile_rounds + 1 } else { 0 };
        if self.futile_rounds >= FUTILE_ROUNDS_MAX {
            self.latency_extra = 2 * latency;
        } else if latency < LATENCY_MAX {
            self.latency_extra = Duration::ZERO;
        }
        LATENCY_MAX + self.latency_extra
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    const LIMITS: WindowLimits = WindowLimits { min: 16, start: 256, max: 16_384 };

    /// A sender with endless work, and a peer that does `speed` units a millisecond and answers `transit` later.
    struct Link {
        window: Window,
        millis: u64,
        queue: VecDeque<u64>,
        answers: VecDeque<(u64, u64)>,
    }

    impl Link {
        fn new() -> Self {
            Self { window: Window::new(&LIMITS), millis: 0, queue: VecDeque::new(), answers: VecDeque::new() }
        }

        /// Returns the share of the peer's capacity that was used, and the longest latency.
        fn run(&mut self, millis: u64, speed: usize, transit: u64, reports_queue: bool) -> (f64, u64) {
            let (mut answered, mut slowest) = (0, 0);
            for _ in 0..millis {
                self.millis += 1;
                while self.window.has_room() {
                    self.window.take(1);
                    self.queue.push_back(self.millis);
                }
                let done = self.queue.drain(..speed.min(self.queue.len()));
                self.answers.extend(done.map(|sent| (sent, self.millis + transit)));
                while let Some((sent, _)) = self.answers.pop_front_if(|(_, due)| *due <= self.millis) {
                    self.window.release(1);
                    self.window.record(Duration::from_millis(sent), Duration::from_millis(self.millis));
                    (answered, slowest) = (answered + 1, slowest.max(self.millis - sent));
                }
                let delay = self.queue.front().filter(|_| reports_queue).map_or(0, |sent| self.millis - sent);
                self.window.steer(Duration::from_millis(delay), Duration::from_millis(self.millis));
            }
            (f64::from(answered) / (millis * speed as u64) as f64, slowest)
        }
    }

    #[test]
    fn it_keeps_a_peer_of_any_speed_busy_with_a_short_queue() {
        let mut link = Link::new();
        for speed in [500, 5, 100] {
            link.run(4000, speed, 5, true);
            let (used, slowest) = link.run(2000, speed, 5, true);
            assert!(used > 0.98 && slowest <= 30, "{used} of {speed} used, with waits of {slowest} ms");
        }
    }

    /// load-7. The peer's queue grows for 100 ms and is then served at once. Each sender's work ends at its own point of that.
    #[test]
    fn senders_that_share_a_peer_get_the_same_window_whenever_their_answers_come() {
        let sizes = [0, 25, 50, 75].map(|phase| {
            let (mut window, mut sent_at) = (Window::new(&LIMITS), Duration::ZERO);
            window.take(window.size());
            for millis in (25..5000).step_by(25) {
                let now = Duration::from_millis(millis);
                if millis % 100 == phase {
                    window.release(window.outstanding());
                    window.record(sent_at, now);
                    sent_at = now;
                }
                window.sample(Duration::from_millis(millis % 100), now);
                window.take(window.size().saturating_sub(window.outstanding()));
            }
            window.size()
        });
        assert_eq!(sizes, [LIMITS.min; 4]);
    }

    #[test]
    fn it_bounds_a_queue_that_the_peer_cannot_see() {
        let mut link = Link::new();
        link.run(1000, 100, 5, true);
        link.run(2000, 5, 5, false);
        let (used, slowest) = link.run(20_000, 5, 5, false);
        assert!(used > 0.98 && slowest <= 400, "{used} used, with waits of {slowest} ms");
    }

    #[test]
    fn it_grows_for_a_peer_that_has_become_slower_and_not_fuller() {
        for (transit, settling) in [(200, 2000), (1000, 30_000)] {
            let mut link = Link::new();
            link.run(1000, 10, 5, true);
            link.run(settling, 10, transit, false);
            let (used, _) = link.run(10_000, 10, transit, false);
            assert!(used > 0.85, "{used} used at {transit} ms");
        }
    }
}
