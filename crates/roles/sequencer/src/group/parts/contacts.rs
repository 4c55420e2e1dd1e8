//! When each peer last took part in Raft. All times are on the scale of the [clock](super::clock).

use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::NodeId;

#[derive(Debug, Default)]
pub(in crate::group) struct Contacts {
    heard_at: BTreeMap<NodeId, Duration>,
    /// For each voter that this process has never heard, how long a peer had not heard it either when this one started.
    silent_before: BTreeMap<NodeId, Duration>,
    /// When this node was last a spare. Only the leader talks Raft to a spare, so the others' silence meant nothing then.
    spare_at: Duration,
}

impl Contacts {
    pub fn hear(&mut self, node: NodeId, now: Duration) {
        self.heard_at.insert(node, now);
    }

    pub fn note_spare(&mut self, now: Duration) {
        self.spare_at = now;
    }

    pub fn heard_at(&self, node: NodeId) -> Option<Duration> {
        self.heard_at.get(&node).copied()
    }

    /// For how long this process has not heard the peer.
    pub fn own_silence_of(&self, node: NodeId, now: Duration) -> Duration {
        now - self.heard_at(node).unwrap_or_default().max(self.spare_at)
    }

    /// The same, with the time before it started.
    pub fn silence_of(&self, node: NodeId, now: Duration) -> Duration {
        let before = self.silent_before.get(&node).filter(|_| !self.heard_at.contains_key(&node));
        self.own_silence_of(node, now) + before.copied().unwrap_or_default()
    }

    /// Takes in for how many milliseconds a peer has not heard each of these voters.
    pub fn note_silences(&mut self, silences: &[(NodeId, u64)], now: Duration) {
        for &(node, millis) in silences {
            let before = Duration::from_millis(millis).saturating_sub(now);
            // Only the first word is taken. Two that passed a count to and fro could run it up.
            if !before.is_zero() {
                self.silent_before.entry(node).or_insert(before);
            }
        }
    }
}
