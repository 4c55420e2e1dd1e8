//! The order in which clients get a thread's time. Nothing here does IO.
//!
//! The thread works in rounds, and in each round every line gets its time. So no line starves, work that has been begun
//! is finished faster than new work is let in, and the links to the signers are served every few milliseconds.

use std::collections::VecDeque;
use std::time::Duration;
use tallow_gateway::{Caller, FairQueue, Place};

/// With this many networks at the door, newcomers wait in the kernel, which costs us nothing. Counting connections
/// instead would let one address keep all others out.
const DOOR_NETWORKS_MAX: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Line {
    /// Clients that have been let in and have credit, in order of arrival.
    Front,
    /// Newcomers, on whom nothing has been spent yet. Networks take turns.
    Door,
    /// Clients that have used up their credit. Networks take turns.
    Back,
}

impl Line {
    /// The most that it gets in a round, but for the step that overruns it.
    pub(crate) fn time(self) -> Duration {
        match self {
            Self::Front => Duration::from_millis(4),
            Self::Door => Duration::from_millis(1),
            Self::Back => Duration::from_micros(500),
        }
    }
}

/// Where something waits.
#[derive(Clone, Copy)]
pub(crate) enum Spot {
    Front,
    Door,
    Back(Place),
}

/// What waits for one thread.
pub(crate) struct Lines<T> {
    front: VecDeque<T>,
    door: FairQueue<T>,
    back: FairQueue<T>,
}

impl<T> Lines<T> {
    pub(crate) fn new() -> Self {
        Self { front: VecDeque::new(), door: FairQueue::default(), back: FairQueue::default() }
    }

    /// Puts an item in a line, unless it has a `spot` already. One that has earned credit meanwhile leaves the back.
    pub(crate) fn join(&mut self, line: Line, spot: Option<Spot>, caller: Caller, item: T) -> Spot {
        match spot {
            Some(Spot::Back(place)) if line != Line::Back => _ = self.back.remove(place),
            Some(spot) => return spot,
            None => {}
        }
        match line {
            Line::Front => {
                self.front.push_back(item);
                Spot::Front
            }
            Line::Door => {
                self.door.push(caller, 1, item);
                Spot::Door
            }
            Line::Back => Spot::Back(self.back.push(caller, 1, item)),
        }
    }

    pub(crate) fn pop(&mut self, line: Line) -> Option<T> {
        match line {
            Line::Front => self.front.pop_front(),
            Line::Door => self.door.pop(),
            Line::Back => self.back.pop(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.front.is_empty() && self.door.is_empty() && self.back.is_empty()
    }

    pub(crate) fn has_any_at_back(&self) -> bool {
        !self.back.is_empty()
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
        let mut lines = Lines::new();
        (0..10_000).for_each(|connection| _ = lines.join(Line::Door, None, Caller { network: 0, connection }, 0));
        assert!(lines.has_room_at_door());
        (1..DOOR_NETWORKS_MAX as u64)
            .for_each(|n| _ = lines.join(Line::Door, None, Caller { network: n, connection: n }, n));
        assert!(!lines.has_room_at_door());
        assert!(std::iter::from_fn(|| lines.pop(Line::Door)).take(5).any(|network| network == 1));
    }

    #[test]
    fn a_client_waits_once_and_leaves_the_back_when_it_has_paid() {
        let (mut lines, caller) = (Lines::new(), Caller::default());
        let mut spot = None;
        for line in [Line::Back, Line::Back, Line::Front, Line::Front] {
            spot = Some(lines.join(line, spot, caller, ()));
        }
        assert!(lines.pop(Line::Front).is_some() && lines.is_empty());
    }
}
