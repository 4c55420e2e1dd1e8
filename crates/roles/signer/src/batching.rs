//! Decides how many new payments wait for each other.
//!
//! Payments that start together stay together through their read, claim and signing, and share every message, sync and
//! wake-up on the way. Left alone, a batch is only what arrived during the one before, and each step splits it.
//!
//! A batch is a fixed share of the payments under way. By Little's law it then takes that share of a payment's time to
//! gather, on any machine and at any rate. So a signer that falls behind makes larger batches, which cost less.

use std::time::Duration;

/// The longest that a payment waits for others.
pub(crate) const WAIT: Duration = Duration::from_millis(5);
/// With no more inputs and outputs than this under way, nobody waits.
const ITEMS_FREE: usize = 32;
/// About how many batches are under way at once.
const BATCHES: usize = 3;
/// Larger batches save little more, and keep each step of a payment waiting for longer.
const ITEMS_MAX: usize = 1024;

/// How many inputs and outputs a batch waits for, while the payments under way have so many.
pub(crate) fn size(items: usize) -> usize {
    (items.saturating_sub(ITEMS_FREE) / BATCHES).min(ITEMS_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compute::Compute;
    use crate::steps::{Snapshot, Step};
    use crate::work::Tools;
    use crate::{Context, Secrets};
    use std::sync::Arc;
    use tallow_curve::Backend;
    use tallow_protocol::Class;
    use tallow_protocol::message::operation::Operation;

    /// How long a request of so many items waits for an idle thread, if the signer gets only the turns that it asks for.
    fn wait_of(class: Class, items: usize, under_way: usize) -> Duration {
        let secrets = Arc::new(Secrets::new([1; 32], [2; 32], Vec::new()));
        let tools = Tools { backend: Backend::library(), secrets, keyring: Arc::default() };
        let (mut compute, mut cx) = (Compute::default(), Context::new(0));
        compute.payment_items = under_way;
        let step = Step::Start(Operation::CatchUp.into(), [0; 2]);
        compute.lines(class).first_steps.push(1, step, (1, items), cx.now);
        let turn_at = compute.flush(1, (&tools, &Snapshot::fixture()), |_| Some(Duration::ZERO), &mut cx);
        if cx.jobs.is_empty() {
            cx.now = turn_at;
            compute.flush(1, (&tools, &Snapshot::fixture()), |_| Some(Duration::ZERO), &mut cx);
        }
        assert_eq!(cx.jobs.len(), 1);
        cx.now
    }

    #[test]
    fn only_a_busy_signers_payments_wait_and_only_briefly() {
        assert_eq!([wait_of(Class::Payment, 1, ITEMS_FREE), wait_of(Class::Bulk, 1, 10_000)], [Duration::ZERO; 2]);
        assert_eq!(wait_of(Class::Payment, 1, 10_000), WAIT);
    }

    #[test]
    fn a_batch_sets_off_once_it_has_its_share_or_is_full() {
        for (size, under_way) in [(10, ITEMS_FREE + 10 * BATCHES), (ITEMS_MAX, 100_000)] {
            assert_eq!([size - 1, size].map(|items| wait_of(Class::Payment, items, under_way)), [WAIT, Duration::ZERO]);
        }
    }
}
