//! Whether a link is distant, so that it needs the care that [subflows](super::subflows) give it.
//!
//! The first guess is the time that its handshake took. But a busy machine is slow to shake hands too, as when a whole bank starts
//! at once. On a near link, many subflows and small pieces only cost system calls, and they come just when the node is behind. So a
//! link that seems distant is probed for its first seconds, and one quick echo shows that it is near.

use std::time::Duration;
use tokio::time::Instant;

/// On a link with a shorter round trip TCP soon makes up for a loss.
const ROUND_TRIP_DISTANT: Duration = Duration::from_millis(5);
const PROBES_MAX: u32 = 25;

pub(super) struct Distance {
    is_distant: bool,
    probes_left: u32,
    /// When the probe that awaits its echo was made. There is only one, so an echo cannot be taken for that of a later probe.
    probed_at: Option<Instant>,
}

impl Distance {
    /// A handshake takes two round trips.
    pub fn new(handshake_time: Duration) -> Self {
        Self { is_distant: handshake_time >= 2 * ROUND_TRIP_DISTANT, probes_left: PROBES_MAX, probed_at: None }
    }

    pub fn is_distant(&self) -> bool {
        self.is_distant
    }

    /// Whether to send a probe, which the caller then does.
    pub fn take_probe(&mut self, now: Instant) -> bool {
        let is_due = self.is_distant && self.probes_left > 0 && self.probed_at.is_none();
        if is_due {
            (self.probes_left, self.probed_at) = (self.probes_left - 1, Some(now));
        }
        is_due
    }

    /// Returns whether the echo shows that the link is near after all.
    pub fn note_echo(&mut self, now: Instant) -> bool {
        let is_near = self.probed_at.take().is_some_and(|at| now - at < ROUND_TRIP_DISTANT);
        self.is_distant &= !is_near;
        is_near
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_quick_echo_of_a_probe_makes_a_link_near() {
        let (now, slow) = (Instant::now(), ROUND_TRIP_DISTANT);
        assert!(!Distance::new(slow).take_probe(now), "a near link is never probed");

        let mut far = Distance::new(2 * slow);
        assert!(!far.note_echo(now), "nothing was asked");
        for _ in 0..PROBES_MAX {
            assert!(far.take_probe(now) && !far.take_probe(now) && !far.note_echo(now + slow));
        }
        assert!(far.is_distant() && !far.take_probe(now));

        let mut busy = Distance::new(100 * slow);
        assert!(busy.take_probe(now) && busy.note_echo(now + slow / 2));
        assert!(!busy.is_distant() && !busy.take_probe(now));
    }
}
