//! Times a sample of tasks, hop by hop. A task outside the sample costs a multiplication at each step.

use crate::TaskId;
use crate::task::Need;
use std::time::Duration;
use tallow_protocol::{Hop, Map, Trace};

/// One task in sixteen is traced.
const SAMPLE_BITS: u32 = 4;
/// Multiples of this spread evenly, so no pattern in the traffic lines up with the sample.
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Default)]
pub(crate) struct Tracer(Map<TaskId, Open>);

struct Open {
    trace: Trace,
    /// The hop that the time from `since` belongs to, unless [`Tracer::book`] says otherwise.
    hop: Hop,
    since: Duration,
}

impl Tracer {
    /// Ends the task's last hop, and begins this one.
    pub fn enter(&mut self, id: TaskId, hop: Hop, now: Duration) {
        if !is_sampled(id) {
            return;
        }
        let open = self.0.entry(id).or_insert(Open { trace: Trace::default(), hop, since: now });
        open.trace.add(open.hop, now - open.since);
        (open.hop, open.since) = (hop, now);
    }

    /// Puts part of the present wait down to another hop. A peer's clock may run fast, so it gets no more than has passed.
    pub fn book(&mut self, id: TaskId, hop: Hop, wait: Duration, now: Duration) {
        if is_sampled(id)
            && let Some(open) = self.0.get_mut(&id)
        {
            let wait = wait.min(now - open.since);
            open.trace.add(hop, wait);
            open.since += wait;
        }
    }

    /// Forgets a task, and gives its trace if it has one.
    pub fn take(&mut self, id: TaskId) -> Option<Trace> {
        is_sampled(id).then(|| self.0.remove(&id)).flatten().map(|open| open.trace)
    }
}

/// The hop in which a need is met.
pub(crate) fn hop_of(need: &Need) -> Hop {
    match need {
        Need::Decode(_) => Hop::Decode,
        Need::Read(..) => Hop::ReadQueue,
        Need::Check(_) => Hop::Verify,
        Need::Claim(..)
        | Need::Refresh
        | Need::TryRefresh
        | Need::Feeds(..)
        | Need::Statements(..)
        | Need::Show(_)
        | Need::Mark => Hop::ToLeader,
        Need::Sign(_) | Need::SignAgain(_) | Need::Attest(_) | Need::Disband | Need::Reply(_) => Hop::Sign,
    }
}

fn is_sampled(id: TaskId) -> bool {
    id.wrapping_mul(GOLDEN_RATIO).leading_zeros() >= SAMPLE_BITS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hops_add_up_to_the_wait_whatever_a_peer_reports() {
        let (mut tracer, millis) = (Tracer::default(), Duration::from_millis);
        tracer.enter(0, Hop::Decode, millis(100));
        tracer.enter(0, Hop::ReadQueue, millis(102));
        tracer.book(0, Hop::Store, millis(3), millis(112));
        tracer.enter(0, Hop::ToLeader, millis(112));
        tracer.book(0, Hop::Commit, millis(9000), millis(117));
        tracer.enter(0, Hop::Sign, millis(117));
        let trace = tracer.take(0).unwrap();
        let hops = [Hop::Decode, Hop::Store, Hop::ReadQueue, Hop::Commit];
        assert_eq!((hops.map(|hop| trace.get(hop)), trace.total()), ([2, 3, 7, 5].map(millis), millis(17)));
        assert_eq!(tracer.take(0), None);
    }

    #[test]
    fn every_nth_task_is_sampled_as_often_as_any() {
        for stride in 1..=32 {
            let count = (0..16_000).filter(|index| is_sampled(1 + index * stride)).count();
            assert!((980..1020).contains(&count), "{count} with a stride of {stride}");
        }
    }
}
