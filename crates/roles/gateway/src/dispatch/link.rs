//! Tells when a queue stands on the link to a signer.
//!
//! The signer cannot see that queue, and goes on offering room. Once its answers are late, the gateway sends their work again,
//! over the same full link. Pings stand in the queue too, so they show it.

use std::collections::VecDeque;
use std::time::Duration;

/// A link is full while its latest pong took this much longer than twice the usual time.
const QUEUE_MAX: Duration = Duration::from_millis(75);
/// If sending less has not helped within this long and two round trips, the path itself has become longer.
const FUTILE_AFTER: Duration = Duration::from_millis(500);
const PINGS_KEPT_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Link {
    /// When each ping was sent that is later than the last to be answered.
    pings: VecDeque<Duration>,
    usual: Option<Duration>,
    full_since: Option<Duration>,
}

impl Link {
    pub(super) fn is_full(&self) -> bool {
        self.full_since.is_some()
    }

    pub(super) fn note_ping(&mut self, now: Duration) {
        if self.pings.len() == PINGS_KEPT_MAX {
            self.pings.pop_front();
        }
        self.pings.push_back(now);
    }

    /// The gateway `has_work` if it holds any operation, for whichever signer.
    pub(super) fn note_pong(&mut self, round_trip: Duration, has_work: bool, now: Duration) {
        self.pings.retain(|&sent| sent > now - round_trip + Duration::from_micros(1));
        let is_futile = self.full_since.is_some_and(|since| now - since >= FUTILE_AFTER + 2 * round_trip);
        // An idle gateway pings seldom, and what it then sees is the path. A busy one also pings seldom when it has stalled or
        // is not using this signer, but then it sees its own queue. A link that took that for the path would keep the queue
        // standing, and the links that share its line would do the same in turn.
        let is_idle = !has_work && self.pings.is_empty() && round_trip > 2 * ROUND_BUSY;
        let usual = self.usual.filter(|_| !is_futile && !is_idle).map_or(round_trip, |usual| usual.min(round_trip));
        // A gateway that is short of processor time reads its pongs late, but it has sent no pings meanwhile.
        let wait = round_trip.min(ROUND_BUSY * self.pings.len() as u32);
        self.full_since = self.full_since.or(Some(now)).filter(|_| wait > 2 * usual + QUEUE_MAX);
        self.usual = Some(usual);
    }
}

/// The time between rounds while the gateway has work, or is waiting for a signer that can take it.
pub(super) const ROUND_BUSY: Duration = Duration::from_millis(25);

#[cfg(test)]
mod tests {
    use super::*;

    /// After a quick pong, pings go so many ms apart, and each takes so many. Says when the link counts as full.
    fn times_full(gap: u64, round_trip: u64) -> Vec<u64> {
        let (mut link, ms) = (Link::default(), Duration::from_millis);
        link.note_pong(ms(2), true, ms(2));
        let is_full_at = |&now: &u64| {
            if now >= round_trip {
                link.note_pong(ms(round_trip), true, ms(now));
            }
            link.note_ping(ms(now));
            link.is_full()
        };
        (0..3000).step_by(gap as usize).filter(is_full_at).collect()
    }

    /// load-3.
    #[test]
    fn late_pongs_show_a_queue_unless_they_stay_late_or_the_gateway_is_the_slow_one() {
        assert!(times_full(25, 200).into_iter().eq((200..1100).step_by(25)));
        assert!(times_full(25, 50).is_empty() && times_full(200, 200).is_empty());
    }

    /// load-3.
    #[test]
    fn only_a_gateway_without_work_takes_a_lone_late_pong_for_a_longer_path() {
        let is_then_full = |has_work| {
            let (mut link, ms) = (Link::default(), Duration::from_millis);
            link.note_pong(ms(2), true, ms(2));
            link.note_ping(ms(100));
            link.note_pong(ms(150), has_work, ms(250));
            (250..400).step_by(25).for_each(|now| link.note_ping(ms(now)));
            link.note_pong(ms(150), true, ms(400));
            link.is_full()
        };
        assert_eq!([false, true].map(is_then_full), [false, true]);
    }
}
