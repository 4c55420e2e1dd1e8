//! The order in which clients get a thread's time. Nothing here does IO.
//!
//! The thread works in rounds, and in each round every line gets its time. So no line starves, work that has been begun
//! is finished faster than new work is let in, and the links to the signers are served every few milliseconds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};
use tallow_gateway::{Caller, FairQueue, Place};

/// With this many networks at the door, newcomers wait in the kernel, which costs us nothing. Counting connections
/// instead would let one address keep all others out.
const DOOR_NETWORKS_MAX: usize = 128;
/// A thread is behind while a client has waited this long in the front line.
const BEHIND_AFTER: Duration = Duration::from_millis(250);
/// It then still takes one in so many in order of arrival, so that nobody waits for ever.
const BY_ARRIVAL_EVERY: u64 = 16;
/// The last line rests so many times as long as it was served. A client that sends again at each 503 would otherwise keep a
/// core busy, which the bank's other roles may need.
const LAST_REST_TIMES: u32 = 19;
/// The thread may have been paused in the middle of that line's time.
const LAST_REST_MAX: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Line {
    /// The HTTP/2 streams and the responses of clients that have credit. They go first in the front's time, or a request
    /// that has been read would wait for every other connection to be read, at each of its steps.
    Begun,
    /// Clients that have been let in and have credit. See [`FrontLine`].
    Front,
    /// Newcomers, on whom nothing has been spent yet. Networks take turns.
    Door,
    /// Clients that have used up their credit. Networks take turns.
    Back,
    /// Clients without credit that a full lane has refused, or are in the middle of a long head. At the back they would hold up large swaps. Networks
    /// take turns.
    Last,
}

/// Where something waits.
#[derive(Clone, Copy)]
pub(crate) enum Spot {
    /// It stays there whatever becomes of its credit.
    Fixed,
    Back(Place),
    Last(Place),
}

/// Something that joins a line.
pub(crate) struct Waiter<T> {
    pub(crate) item: T,
    pub(crate) caller: Caller,
    /// What its step is likely to cost. In the back line, light steps pass heavy ones of the same network.
    pub(crate) weight: u64,
    /// When its connection was opened.
    pub(crate) opened: Instant,
    pub(crate) joined: Instant,
}

/// What waits for one thread.
pub(crate) struct Lines<T> {
    begun: VecDeque<T>,
    front: FrontLine<T>,
    door: FairQueue<T>,
    back: FairQueue<T>,
    last: FairQueue<T>,
    last_rests_until: Option<Instant>,
}

impl<T> Lines<T> {
    pub(crate) fn new() -> Self {
        let (begun, door, back, last) = Default::default();
        Self { begun, front: FrontLine::new(), door, back, last, last_rests_until: None }
    }

    pub(crate) fn begin_round(&mut self, now: Instant) {
        self.last_rests_until.take_if(|until| now >= *until);
        self.front.begin_round(now);
    }

    /// Gives the last line its rest, after it has been served between these times.
    pub(crate) fn rest_last(&mut self, began: Instant, now: Instant) {
        self.last_rests_until = Some(now + (LAST_REST_TIMES * (now - began)).min(LAST_REST_MAX));
    }

    /// When the next round is due even if nothing else joins.
    pub(crate) fn due(&self) -> Option<Instant> {
        self.last_rests_until.filter(|_| !self.last.is_empty())
    }

    /// Whether anything waits in the last line, and may be served.
    pub(crate) fn is_last_ready(&self) -> bool {
        !self.last.is_empty() && self.last_rests_until.is_none()
    }

    /// The most that a line gets in a round, but for the step that overruns it.
    pub(crate) fn time(&self, line: Line) -> Duration {
        match line {
            Line::Begun | Line::Front => Duration::from_millis(4),
            // One step. A connection can bring far more work than it costs to let in, and the thread has too much.
            Line::Door if self.front.is_behind => Duration::from_nanos(1),
            Line::Door => Duration::from_millis(1),
            Line::Back | Line::Last => Duration::from_micros(500),
        }
    }

    /// Puts an item in a line, unless it has a `spot` already. One whose credit has changed leaves the back lines.
    pub(crate) fn join(&mut self, line: Line, spot: Option<Spot>, waiter: Waiter<T>) -> Spot {
        match spot {
            Some(Spot::Back(place)) if line != Line::Back => _ = self.back.remove(place),
            Some(Spot::Last(place)) if line != Line::Last => _ = self.last.remove(place),
            Some(spot) => return spot,
            None => {}
        }
        match line {
            Line::Begun => {
                self.begun.push_back(waiter.item);
                Spot::Fixed
            }
            Line::Front => {
                self.front.recent.push_back(waiter);
                Spot::Fixed
            }
            Line::Door => {
                self.door.push(waiter.caller, 1, waiter.item);
                Spot::Fixed
            }
            Line::Back => Spot::Back(self.back.push(waiter.caller, waiter.weight, waiter.item)),
            Line::Last => Spot::Last(self.last.push(waiter.caller, 1, waiter.item)),
        }
    }

    /// The next to be served in a line's time, and the line in which it stood.
    pub(crate) fn pop(&mut self, line: Line) -> Option<(Line, T)> {
        let item = match line {
            Line::Front if !self.begun.is_empty() => return self.pop(Line::Begun),
            Line::Begun => self.begun.pop_front(),
            Line::Front => self.front.pop(),
            Line::Door => self.door.pop(),
            Line::Back => self.back.pop(),
            Line::Last => self.last.pop(),
        };
        Some((line, item?))
    }

    /// The one that is likely to be served next.
    pub(crate) fn peek(&self) -> Option<&T> {
        self.begun.front().or_else(|| self.front.recent.front().map(|waiter| &waiter.item))
    }

    /// Whether nothing can be served now.
    pub(crate) fn is_empty(&self) -> bool {
        self.begun.is_empty() && self.front.is_empty() && self.door.is_empty() && !self.has_any_at_back()
    }

    /// Whether anything can be served in the back line or the last.
    pub(crate) fn has_any_at_back(&self) -> bool {
        !self.back.is_empty() || self.is_last_ready()
    }

    /// How many wait at the door.
    pub(crate) fn newcomers(&self) -> u64 {
        self.door.work()
    }

    pub(crate) fn has_room_at_door(&self) -> bool {
        self.door.networks() < DOOR_NETWORKS_MAX
    }
}

/// It is in order of arrival until the thread is behind.
///
/// A thread can be offered more than it can even read and refuse, and then everybody would wait for all of that. So networks
/// take turns, and each is served from its oldest connections. Those that were there before a crowd keep their service, and
/// the crowd's connections bring no more work while they wait.
struct FrontLine<T> {
    /// Those that have joined since it was last behind.
    recent: VecDeque<Waiter<T>>,
    /// The others, by the number of their arrival.
    earlier: BTreeMap<u64, Waiter<T>>,
    ranks: BTreeSet<Rank>,
    arrivals: u64,
    next_network: u64,
    is_behind: bool,
    served: u64,
    began: Instant,
}

/// Orders those that wait while the thread is behind.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    network: u64,
    /// A pool's connections are opened together, and must rank alike. The first would otherwise be served for each single
    /// request, which costs twice as much, and the last not at all.
    second_opened: u64,
    arrival: u64,
}

impl<T> FrontLine<T> {
    fn new() -> Self {
        let (recent, earlier, ranks, arrivals, next_network, is_behind, served) = Default::default();
        Self { recent, earlier, ranks, arrivals, next_network, is_behind, served, began: Instant::now() }
    }

    fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.earlier.is_empty()
    }

    fn begin_round(&mut self, now: Instant) {
        let first = self.earlier.values().chain(&self.recent).next();
        self.is_behind = first.is_some_and(|first| now - first.joined >= BEHIND_AFTER);
    }

    fn pop(&mut self) -> Option<T> {
        self.served += 1;
        let arrival = if self.is_behind && !self.served.is_multiple_of(BY_ARRIVAL_EVERY) {
            self.next_by_rank()?
        } else if let Some(&first) = self.earlier.keys().next() {
            first
        } else {
            return Some(self.recent.pop_front()?.item);
        };
        let waiter = self.earlier.remove(&arrival)?;
        self.ranks.remove(&self.rank(&waiter, arrival));
        Some(waiter.item)
    }

    fn next_by_rank(&mut self) -> Option<u64> {
        while let Some(waiter) = self.recent.pop_front() {
            self.arrivals += 1;
            self.ranks.insert(self.rank(&waiter, self.arrivals));
            self.earlier.insert(self.arrivals, waiter);
        }
        let from = Rank { network: self.next_network, ..Rank::default() };
        let next = self.ranks.range(from..).chain(&self.ranks).next()?;
        self.next_network = next.network.wrapping_add(1);
        Some(next.arrival)
    }

    fn rank(&self, waiter: &Waiter<T>, arrival: u64) -> Rank {
        Rank { network: waiter.caller.network, second_opened: (waiter.opened - self.began).as_secs(), arrival }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waiter(network: u64, connection: u64, now: Instant) -> Waiter<u64> {
        Waiter { item: connection, caller: Caller { network, connection }, weight: 1, opened: now, joined: now }
    }

    fn empty(lines: &mut Lines<u64>, line: Line) -> Vec<u64> {
        std::iter::from_fn(|| Some(lines.pop(line)?.1)).collect()
    }

    #[test]
    fn a_crowd_fills_the_door_and_one_address_cannot() {
        let (mut lines, now) = (Lines::new(), Instant::now());
        (1000..11_000).for_each(|connection| _ = lines.join(Line::Door, None, waiter(0, connection, now)));
        assert!(lines.has_room_at_door());
        (1..DOOR_NETWORKS_MAX as u64).for_each(|n| _ = lines.join(Line::Door, None, waiter(n, n, now)));
        assert!(!lines.has_room_at_door());
        assert!(empty(&mut lines, Line::Door)[..5].contains(&1));
    }

    /// load-1.
    #[test]
    fn a_thread_that_is_behind_finishes_what_it_has_read_and_lets_few_in() {
        let (mut lines, now) = (Lines::new(), Instant::now());
        for (line, item) in [(Line::Front, 3), (Line::Begun, 1), (Line::Front, 4), (Line::Begun, 2)] {
            lines.join(line, None, waiter(0, item, now));
        }
        let usual = lines.time(Line::Door);
        lines.begin_round(now + BEHIND_AFTER);
        assert!((Duration::from_nanos(1)..usual / 100).contains(&lines.time(Line::Door)));
        assert_eq!(empty(&mut lines, Line::Front), [1, 2, 3, 4]);
        lines.begin_round(now + BEHIND_AFTER);
        assert_eq!(lines.time(Line::Door), usual);
    }

    /// load-1. Connections 1 and 2 are a pool that was there before the others.
    #[test]
    fn a_thread_that_is_behind_serves_networks_in_turn_and_their_oldest_connections_first() {
        let order = |wait| {
            let (mut lines, early) = (Lines::new(), Instant::now());
            let now = early + Duration::from_secs(2);
            for (network, connection) in [(0, 9), (0, 8), (0, 2), (0, 1), (1, 11), (1, 10)] {
                let opened = if connection <= 2 { early } else { now };
                lines.join(Line::Front, None, Waiter { opened, ..waiter(network, connection, now) });
            }
            lines.begin_round(now + wait);
            empty(&mut lines, Line::Front)
        };
        assert_eq!([BEHIND_AFTER / 2, BEHIND_AFTER].map(order), [[9, 8, 2, 1, 11, 10], [2, 11, 1, 10, 9, 8]]);
    }

    #[test]
    fn an_old_connection_that_is_always_ready_keeps_no_younger_one_waiting_for_ever() {
        let (mut lines, opened) = (Lines::new(), Instant::now());
        let now = opened + Duration::from_secs(2);
        lines.join(Line::Front, None, waiter(0, 2, now));
        lines.begin_round(now + BEHIND_AFTER);
        assert!((0..BY_ARRIVAL_EVERY).any(|_| {
            lines.join(Line::Front, None, Waiter { opened, ..waiter(0, 1, now) });
            lines.pop(Line::Front) == Some((Line::Front, 2))
        }));
    }

    /// load-4.
    #[test]
    fn the_last_line_gets_a_twentieth_of_an_idle_thread() {
        let (mut lines, began) = (Lines::new(), Instant::now());
        let at = |millis| began + Duration::from_millis(millis);
        lines.join(Line::Last, None, waiter(0, 0, began));
        lines.rest_last(began, at(1));
        assert_eq!(lines.due(), Some(at(20)));
        for (millis, is_empty) in [(19, true), (20, false)] {
            lines.begin_round(at(millis));
            assert_eq!(lines.is_empty(), is_empty);
        }
    }

    #[test]
    fn a_client_waits_once_and_leaves_the_back_when_it_has_paid() {
        let (mut lines, mut spot) = (Lines::new(), None);
        for line in [Line::Back, Line::Back, Line::Front, Line::Front] {
            spot = Some(lines.join(line, spot, waiter(0, 0, Instant::now())));
        }
        assert!(lines.pop(Line::Front).is_some() && lines.is_empty());
    }
}
