//! Look-ups that have not been sent, in one line for each class and set of replicas.

use super::rounds::{Indexes, Query, Round, RoundId};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::read::LOOKUPS_MAX;
use tallow_protocol::{Class, NodeId, Placement};

/// The look-ups that a query sends while others wait. A store serves its bulk reads in order, so a whole restore would hold
/// up every status query, and would be read to its end though its client had left.
const TURN_LOOKUPS: usize = 64;

/// Those look-ups of one round that the same stores can answer.
pub(super) struct Part {
    pub round: RoundId,
    pub indexes: Indexes,
    /// When it began to wait.
    pub since: Duration,
}

/// Where a part joins its line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    /// It has waited once already.
    First,
    Next,
}

pub(super) struct Line {
    pub class: Class,
    pub replicas: Vec<NodeId>,
    parts: VecDeque<Part>,
}

#[derive(Default)]
pub(super) struct Backlog {
    pub lines: Vec<Line>,
    /// The last slot of each range, and the index of its line for payments. The other classes follow that one.
    ranges: Vec<(u16, usize)>,
}

impl Backlog {
    /// Starts afresh for this placement, and gives back what was waiting.
    pub fn follow(&mut self, placement: &Placement) -> Vec<Part> {
        let waiting = self.lines.drain(..).flat_map(|line| line.parts).collect();
        self.ranges.clear();
        for range in &placement.ranges {
            let line = self.lines.iter().position(|line| line.replicas == range.replicas).unwrap_or_else(|| {
                let line = |class| Line { class, replicas: range.replicas.clone(), parts: VecDeque::new() };
                self.lines.extend(Class::ALL.map(line));
                self.lines.len() - Class::ALL.len()
            });
            self.ranges.push((range.slots.last, line));
        }
        waiting
    }

    /// Queues those of the look-ups that are still open.
    pub fn push(&mut self, Part { round: id, indexes, since }: Part, round: &Round, turn: Turn) {
        let mut parts = SmallVec::<[(usize, Indexes); 2]>::new();
        for index in indexes.into_iter().filter(|index| round.is_open(*index)) {
            let slot = round.query.lookups[usize::from(index)].key.slot();
            let line =
                self.ranges[self.ranges.partition_point(|(last, _)| *last < slot)].1 + round.query.class as usize;
            // A part goes in one read, and a store drops a read that is too long.
            match parts.iter_mut().find(|(other, indexes)| *other == line && indexes.len() < LOOKUPS_MAX) {
                Some((_, indexes)) => indexes.push(index),
                None => parts.push((line, Indexes::from_slice(&[index]))),
            }
        }
        for (line, indexes) in parts {
            let (line, part) = (&mut self.lines[line], Part { round: id, indexes, since });
            match turn {
                Turn::First => line.parts.push_front(part),
                Turn::Next => line.parts.push_back(part),
            }
        }
    }

    pub fn retain(&mut self, is_wanted: impl Fn(RoundId) -> bool) {
        for line in &mut self.lines {
            line.parts.retain(|part| is_wanted(part.round));
        }
    }
}

impl Line {
    /// When the next part began to wait.
    pub fn waiting_since(&self) -> Option<Duration> {
        self.parts.front().map(|part| part.since)
    }

    pub fn pop(&mut self) -> Option<Part> {
        self.parts.pop_front()
    }

    /// Cuts the part of a large query down to one turn, and puts the rest at the end of the line.
    pub fn take_turn(&mut self, part: &mut Part, query: &Query, now: Duration) {
        if self.class == Class::Bulk && query.input_count == 0 && part.indexes.len() > TURN_LOOKUPS {
            let indexes = part.indexes.drain(TURN_LOOKUPS..).collect();
            self.parts.push_back(Part { round: part.round, indexes, since: now });
        }
    }
}
