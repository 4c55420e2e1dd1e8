//! What a gateway thread tells operators about its public side. Nothing here does IO.

use std::time::{Duration, Instant};
use tallow_protocol::{Metrics, Timestamp, format_time};

/// An overload is reported once it has lasted this long, and until it has been over for as long.
const OVERLOAD_DELAY: Duration = Duration::from_secs(1);
/// A certificate is overdue for renewal in the last sixth of its life, since ACME clients renew with a third left.
const OVERDUE_PART: u64 = 6;
const OVERDUE_SECONDS_MAX: u64 = 30 * 86_400;

/// Whether a thread is being offered more than it can take.
pub(crate) struct Strain {
    /// Rises with time while newcomers are kept waiting and falls while they are not, so a moment's gap changes nothing.
    door_level: Duration,
    door_noted_at: Instant,
    shed_at: Option<Instant>,
}

impl Strain {
    pub(crate) fn new(now: Instant) -> Self {
        Self { door_level: Duration::ZERO, door_noted_at: now, shed_at: None }
    }

    /// Notes whether newcomers are still waiting at the end of a round.
    pub(crate) fn note_door(&mut self, is_busy: bool, now: Instant) {
        // A thread that was paused has not been busy for all that time.
        let elapsed = (now - std::mem::replace(&mut self.door_noted_at, now)).min(OVERLOAD_DELAY / 2);
        let level = if is_busy { self.door_level + elapsed } else { self.door_level.saturating_sub(elapsed) };
        self.door_level = level.min(2 * OVERLOAD_DELAY);
    }

    /// Notes that a payment was turned away, or waits in a backlog.
    pub(crate) fn note_shed(&mut self, now: Instant) {
        self.shed_at = Some(now);
    }

    pub(crate) fn report(&self, now: Instant, metrics: &mut Metrics) {
        let causes = [
            ("connections", self.door_level >= OVERLOAD_DELAY, "new connections come faster than it can let them in"),
            ("payments", self.shed_at.is_some_and(|at| now - at < OVERLOAD_DELAY), "payments have a backlog"),
        ];
        for (cause, holds, words) in causes {
            let help = "Whether it is being offered more of these than it can take.";
            metrics.gauge("http_overloaded", help, holds.into()).label("cause", cause);
            metrics.concerns.extend(holds.then(|| format!("overloaded: {words}")));
        }
    }
}

/// When the public certificate can be used.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Validity {
    pub(crate) from: Timestamp,
    pub(crate) until: Timestamp,
}

impl Validity {
    pub(crate) fn holds_at(self, now: Timestamp) -> bool {
        (self.from..=self.until).contains(&now)
    }

    /// A gateway without a certificate has nothing that could run out.
    pub(crate) const ENDLESS: Self = Self { from: 0, until: Timestamp::MAX };

    pub(crate) fn report(self, now: Timestamp, metrics: &mut Metrics) {
        let notice = (self.until.saturating_sub(self.from) / OVERDUE_PART).min(OVERDUE_SECONDS_MAX);
        let (is_valid, is_overdue) = (self.holds_at(now), now + notice >= self.until);
        for (state, holds) in [("invalid", !is_valid), ("expiring", is_valid && is_overdue)] {
            let help = "Whether the public certificate is in this state.";
            metrics.gauge("http_certificate_alarm", help, holds.into()).label("state", state);
        }
        let concern = match (is_valid, is_overdue) {
            (true, false) => return,
            (true, true) => format!("expires at {}; renew it", format_time(self.until)),
            (false, true) => format!("expired at {}, so no wallet can connect; renew it", format_time(self.until)),
            (false, false) => format!("is not valid until {}; check it and the clock", format_time(self.from)),
        };
        metrics.concerns.push(format!("the public certificate {concern}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn concerns(report: impl FnOnce(&mut Metrics)) -> String {
        let mut metrics = Metrics::default();
        report(&mut metrics);
        metrics.concerns.concat()
    }

    #[test]
    fn a_certificate_is_reported_in_the_last_sixth_of_its_life_and_outside_it() {
        let day = |days: u64| days * 86_400;
        let at =
            |days, life: u64| concerns(|it| Validity { from: day(10), until: day(10 + life) }.report(day(days), it));
        assert!(at(9, 90).contains("not valid until 1970-01-11"));
        assert_eq!([at(84, 90), at(14, 6), at(3000, 3650)], [""; 3]);
        assert!(at(85, 90).contains("expires at 1970-04-11") && at(101, 90).contains("expired at 1970-04-11"));
    }

    #[test]
    fn an_overload_is_reported_through_its_gaps_and_a_burst_is_not() {
        let mut now = Instant::now();
        let mut strain = Strain::new(now);
        let mut after = |is_busy, tenths| {
            for _ in 0..tenths {
                now += Duration::from_millis(100);
                strain.note_door(is_busy, now);
            }
            concerns(|metrics| strain.report(now, metrics)).contains("overloaded")
        };
        let reported =
            [(true, 9), (false, 50), (true, 600), (false, 2), (true, 1), (false, 11)].map(|(it, n)| after(it, n));
        assert_eq!(reported, [false, false, true, true, true, false]);
    }
}
