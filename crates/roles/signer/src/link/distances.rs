//! How far away each sequencer is: the least that it has taken to answer a poll. A leader that is merely busy is not far.

use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::NodeId;

/// From this round trip on, saving one is worth a local follower's messages.
const FAR: Duration = Duration::from_millis(5);
/// A route may grow longer, so no round trip counts for ever.
const MEMORY: Duration = Duration::from_secs(600);

/// For each, the least round trip and when it was seen.
#[derive(Default)]
pub(super) struct Distances(BTreeMap<NodeId, (Duration, Duration)>);

impl Distances {
    pub fn note(&mut self, node: NodeId, round_trip: Duration, now: Duration) {
        if self.0.get(&node).is_none_or(|&(least, at)| round_trip <= least || now >= at + MEMORY) {
            self.0.insert(node, (round_trip, now));
        }
    }

    pub fn is_far(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|(least, _)| *least >= FAR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sequencer_is_far_only_if_it_has_given_no_quick_answer_for_ten_minutes() {
        let (mut distances, node) = (Distances::default(), NodeId(1));
        let is_far = [(0, 30), (1, 2), (600, 300), (601, 30)].map(|(second, millis)| {
            distances.note(node, Duration::from_millis(millis), Duration::from_secs(second));
            distances.is_far(node)
        });
        assert_eq!(is_far, [true, false, false, true]);
    }
}
