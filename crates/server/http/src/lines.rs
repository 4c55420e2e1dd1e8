//! The order in which clients get a thread's time. Nothing here does IO.
//!
//! The thread works in rounds, and in each round every line gets its time. So no line starves, work that has been begun
//! is finished faster than new work is let in, and the links to the signers are served every few milliseconds.

use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tallow_gateway::{Caller, FairQueue, Place};

/// With this many networks at the door, newcomers wait in the kernel, which costs us nothing. Counting connections
/// instead would let one address keep all others out.
const DOOR_NETWORKS_MAX: usize = 128;
/// A thread is behind while a client has waited this long in the front line.
const BEHIND_AFTER: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Line {
    /// The HTTP/2 streams of clients that have credit. They go first in the front's time, or a request that has been read
    /// would wait for every other connection to be read, at each of its steps.
    Begun,
    /// Clients that have been let in and have credit, in order of arrival.
    Front,
    /// Newcomers, on whom nothing has been spent yet. Networks take turns.
    Door,
    /// Clients that have used up their credit. Networks take turns.
    Back,
    /// Clients in the middle of a long head. At the back, a flood of them would hold up large swaps. Networks take turns.
    Last,
}

/// Where something waits.
#[derive(Clone, Copy)]
pub(crate) enum Spot {
    Front,
    Door,
    Back(Place),
    Last(Place),
}

/// What waits for one thread.
pub(crate) struct Lines<T> {
    begun: VecDeque<T>,
    /// Each with the time at which it joined.
    front: VecDeque<(Instant, T)>,
    door: FairQueue<T>,
    back: FairQueue<T>,
    last: FairQueue<T>,
}

impl<T> Lines<T> {
    pub(crate) fn new() -> Self {
        let (begun, front, door, back, last) = Default::default();
        Self { begun, front, door, back, last }
    }

    /// The most that a line gets in a round, but for the step that overruns it.
    pub(crate) fn time(&self, line: Line, now: Instant) -> Duration {
        let is_behind = || self.front.front().is_some_and(|(since, _)| now.duration_since(*since) >= BEHIND_AFTER);
        match line {
            Line::Begun | Line::Front => Duration::from_millis(4),
            // One step. A connection can bring far more work than it costs to let in, and the thread has too much.
            Line::Door if is_behind() => Duration::from_nanos(1),
            Line::Door => Duration::from_millis(1),
            Line::Back | Line::Last => Duration::from_micros(500),
        }
    }

    /// Puts an item in a line, unless it has a `spot` already. One whose credit has changed leaves the back lines.
    pub(crate) fn join(&mut self, line: Line, spot: Option<Spot>, caller: Caller, item: T, now: Instant) -> Spot {
        match spot {
            Some(Spot::Back(place)) if line != Line::Back => _ = self.back.remove(place),
            Some(Spot::Last(place)) if line != Line::Last => _ = self.last.remove(place),
            Some(spot) => return spot,
            None => {}
        }
        match line {
            Line::Begun => {
                self.begun.push_back(item);
                Spot::Front
            }
            Line::Front => {
                self.front.push_back((now, item));
                Spot::Front
            }
            Line::Door => {
                self.door.push(caller, 1, item);
                Spot::Door
            }
            Line::Back => Spot::Back(self.back.push(caller, 1, item)),
            Line::Last => Spot::Last(self.last.push(caller, 1, item)),
        }
    }

    pub(crate) fn pop(&mut self, line: Line) -> Option<T> {
        match line {
            Line::Begun | Line::Front => self.begun.pop_front().or_else(|| Some(self.front.pop_front()?.1)),
            Line::Door => self.door.pop(),
            Line::Back => self.back.pop(),
            Line::Last => self.last.pop(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.begun.is_empty() && self.front.is_empty() && self.door.is_empty() && !self.has_any_at_back()
    }

    /// Whether anything waits in the back line or the last.
    pub(crate) fn has_any_at_back(&self) -> bool {
        !self.back.is_empty() || !self.last.is_empty()
    }

    /// How many wait at the door.
    pub(crate) fn newcomers(&self) -> u64 {
        self.door.work()
    }

    pub(crate) fn has_room_at_door(&self) -> bool {
        self.door.networks() < DOOR_NETWORKS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_fills_the_door_and_one_address_cannot() {
        let (mut lines, now) = (Lines::new(), Instant::now());
        (0..10_000).for_each(|connection| _ = lines.join(Line::Door, None, Caller { network: 0, connection }, 0, now));
        assert!(lines.has_room_at_door());
        (1..DOOR_NETWORKS_MAX as u64)
            .for_each(|n| _ = lines.join(Line::Door, None, Caller { network: n, connection: n }, n, now));
        assert!(!lines.has_room_at_door());
        assert!(std::iter::from_fn(|| lines.pop(Line::Door)).take(5).any(|network| network == 1));
    }

    /// load-1.
    #[test]
    fn a_thread_that_is_behind_finishes_what_it_has_read_and_lets_few_in() {
        let (mut lines, caller, now) = (Lines::new(), Caller::default(), Instant::now());
        for (line, item) in [(Line::Front, 3), (Line::Begun, 1), (Line::Front, 4), (Line::Begun, 2)] {
            lines.join(line, None, caller, item, now);
        }
        let (usual, later) = (lines.time(Line::Door, now), now + BEHIND_AFTER);
        assert!((Duration::from_nanos(1)..usual / 100).contains(&lines.time(Line::Door, later)));
        assert!(std::iter::from_fn(|| lines.pop(Line::Front)).eq(1..=4));
        assert_eq!(lines.time(Line::Door, later), usual);
    }

    #[test]
    fn a_client_waits_once_and_leaves_the_back_when_it_has_paid() {
        let (mut lines, caller) = (Lines::new(), Caller::default());
        let mut spot = None;
        for line in [Line::Back, Line::Back, Line::Front, Line::Front] {
            spot = Some(lines.join(line, spot, caller, (), Instant::now()));
        }
        assert!(lines.pop(Line::Front).is_some() && lines.is_empty());
    }
}
