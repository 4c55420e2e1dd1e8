//! The line of clients that have been let in and have credit. Nothing here does IO.
//!
//! It is in order of arrival. But a thread can be offered more than it can even read and refuse, and then everybody would wait
//! for all of that. So the line has room for what it has lately served, and the rest are set aside, with a small share.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// A thread is behind while a client has waited this long.
pub(crate) const BEHIND_AFTER: Duration = Duration::from_millis(250);
/// The line has room for so many times what it served in so long. A shorter line would clear less, since each visit to a
/// connection would find fewer requests there.
const ROOM_TIMES: u64 = 3;
const MEASURED_OVER: Duration = Duration::from_millis(400);
/// A thread that was paused has served nothing, so its room shrinks by at most this part at each measurement.
const ROOM_LOSS_PART: u64 = 8;
/// While both wait, the line gets this much work for each unit that those aside get.
const WEIGHT: u64 = 8;

/// What a visit to a connection with so much to read counts as. Its system calls cost as much as a wallet's request.
pub(crate) fn work(unread_bytes: u64) -> u64 {
    2048 + unread_bytes
}

pub(crate) struct FrontLine<T> {
    /// Each with the time at which it joined.
    waiting: VecDeque<(T, Instant)>,
    /// By when their turns are due, and then by arrival.
    aside: BTreeMap<(Instant, u64), T>,
    arrivals_aside: u64,
    room: u64,
    /// The work that it has served since a time from which it has never been empty.
    served: (u64, Instant),
    /// The work that it gets before one of those aside has a turn.
    owed: u64,
    is_serving_aside: bool,
    pub(crate) is_behind: bool,
}

impl<T> FrontLine<T> {
    pub(crate) fn new(now: Instant) -> Self {
        let (waiting, aside, arrivals_aside, room, owed, is_serving_aside, is_behind) = Default::default();
        Self { waiting, aside, arrivals_aside, room, served: (0, now), owed, is_serving_aside, is_behind }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.aside.is_empty()
    }

    pub(crate) fn push(&mut self, item: T, now: Instant) {
        self.waiting.push_back((item, now));
    }

    /// If it is time to check the line's length, returns how much work it has room for.
    pub(crate) fn begin_round(&mut self, now: Instant) -> Option<u64> {
        let wait = self.waiting.front().map(|&(_, joined)| now - joined);
        (self.is_behind, self.is_serving_aside) = (wait >= Some(BEHIND_AFTER), false);
        if wait.is_some() && now - self.served.1 < MEASURED_OVER {
            return None;
        }
        let (served, _) = std::mem::replace(&mut self.served, (0, now));
        self.is_behind.then(|| {
            self.room = (ROOM_TIMES * served).max(self.room - self.room / ROOM_LOSS_PART);
            self.room
        })
    }

    pub(crate) fn waiting(&self) -> impl Iterator<Item = &T> {
        self.waiting.iter().map(|(item, _)| item)
    }

    /// Sets aside those for which `choose` gives a time. Those times only decide their order.
    pub(crate) fn set_aside(&mut self, choose: impl Fn(&T) -> Option<Instant>) {
        for (item, joined) in std::mem::take(&mut self.waiting) {
            match choose(&item) {
                Some(due) => {
                    self.arrivals_aside += 1;
                    self.aside.insert((due, self.arrivals_aside), item);
                }
                None => self.push(item, joined),
            }
        }
    }

    /// Once the line is empty, a round takes only one from aside, so that the thread soon looks for new arrivals.
    pub(crate) fn pop(&mut self) -> Option<T> {
        if !self.is_serving_aside && !self.aside.is_empty() && (self.owed == 0 || self.waiting.is_empty()) {
            self.is_serving_aside = true;
            return self.aside.pop_first().map(|(_, item)| item);
        }
        let (item, _) = self.waiting.pop_front()?;
        self.is_serving_aside = false;
        Some(item)
    }

    /// Counts the step of the one that it gave last.
    pub(crate) fn note_step(&mut self, read_bytes: usize) {
        let work = work(read_bytes as u64);
        self.served.0 += work;
        self.owed = if self.is_serving_aside { WEIGHT * work } else { self.owed.saturating_sub(work) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn serve(line: &mut FrontLine<u32>, count: usize) -> Vec<u32> {
        std::iter::from_fn(|| line.pop().inspect(|_| line.note_step(1000))).take(count).collect()
    }

    /// load-1.
    #[test]
    fn it_has_room_for_what_it_has_lately_served_and_a_pause_takes_little_of_that() {
        let now = Instant::now();
        let mut line = FrontLine::new(now);
        (0..500).for_each(|n| line.push(n, now));
        serve(&mut line, 80);
        let rooms = [1, 2, 4].map(|halves| line.begin_round(now + halves * MEASURED_OVER / 2));
        assert_eq!(rooms, [None, Some(240 * work(1000)), Some(210 * work(1000))]);
    }

    #[test]
    fn those_aside_get_a_ninth_and_then_one_in_each_round() {
        let now = Instant::now();
        let mut line = FrontLine::new(now);
        (100..104).chain(0..10).for_each(|n| line.push(n, now));
        line.set_aside(|&n| (n >= 100).then_some(now));
        assert_eq!(serve(&mut line, 99), [100, 0, 1, 2, 3, 4, 5, 6, 7, 101, 8, 9, 102]);
        line.begin_round(now);
        assert!(serve(&mut line, 99) == [103] && line.is_empty());
    }
}
