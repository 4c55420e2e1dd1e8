//! Decides when a signer is busy enough for new payments to wait for each other.
//!
//! Payments that start together stay together through their read, check, claim and signing, and share every message,
//! sync and wake-up on the way. Left alone, a batch is only what arrived during the one before, and each step splits it.

use std::time::Duration;

/// The longest that a payment waits for others.
pub(crate) const WAIT: Duration = Duration::from_millis(2);
/// Waiting is worth it once this many coins come in that time, which is 16,000 a second.
const COINS_MIN: f64 = 32.0;
const PERIOD: Duration = Duration::from_millis(25);

/// The rate at which coins arrive to be spent. Queries do not count, so a flood of them delays no payment.
#[derive(Default)]
pub(crate) struct Arrivals {
    coins: usize,
    counted_from: Duration,
    coins_per_wait: f64,
}

impl Arrivals {
    pub fn add(&mut self, coins: usize, now: Duration) {
        let period = now - self.counted_from;
        if period >= PERIOD {
            let latest = std::mem::take(&mut self.coins) as f64 * WAIT.div_duration_f64(period);
            let earlier = if period < 4 * PERIOD { self.coins_per_wait } else { latest };
            (self.coins_per_wait, self.counted_from) = (earlier.midpoint(latest), now);
        }
        self.coins += coins;
    }

    pub fn is_busy(&self) -> bool {
        self.coins_per_wait >= COINS_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compute::Compute;
    use crate::work::{Raw, Tools};
    use crate::{Context, Secrets};
    use std::sync::Arc;
    use tallow_cashu::Hex;
    use tallow_curve::Backend;
    use tallow_protocol::{Class, Table};

    /// How long one request waits for an idle thread, if the signer gets only the turns that it asks for.
    fn wait_of(class: Class, is_busy: bool) -> Duration {
        let secrets = Arc::new(Secrets::new([1; 32], [2; 32], Vec::new()));
        let tools = Tools { backend: Backend::library(), secrets, keyring: Arc::default() };
        let (mut compute, mut cx) = (Compute::default(), Context::new(0));
        compute.arrivals.coins_per_wait = if is_busy { COINS_MIN } else { 0.0 };
        compute.lines(class).decode.push(1, vec![Raw::Point(Table::Serials, Hex([2; 33]))].into(), cx.now);
        let turn_at = compute.flush(1, &tools, |_| true, &mut cx);
        if cx.jobs.is_empty() {
            cx.now = turn_at;
            compute.flush(1, &tools, |_| true, &mut cx);
        }
        assert_eq!(cx.jobs.len(), 1);
        cx.now
    }

    #[test]
    fn only_a_busy_signers_payments_wait_and_only_briefly() {
        assert_eq!([wait_of(Class::Payment, false), wait_of(Class::Bulk, true)], [Duration::ZERO; 2]);
        assert_eq!(wait_of(Class::Payment, true), WAIT);
    }

    #[test]
    fn a_steady_crowd_is_busy_and_the_first_payment_after_a_lull_is_not() {
        let (mut arrivals, mut now) = (Arrivals::default(), Duration::ZERO);
        let mut run = |coins_per_milli, millis| {
            for _ in 0..millis {
                now += Duration::from_millis(1);
                arrivals.add(coins_per_milli, now);
            }
            arrivals.is_busy()
        };
        assert_eq!([run(10, 200), run(25, 200), run(10, 200), run(25, 200)], [false, true, false, true]);
        arrivals.add(1, now + Duration::from_secs(1));
        assert!(!arrivals.is_busy());
    }
}
