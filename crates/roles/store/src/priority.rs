//! A queue with a line for each class of read.

use std::collections::VecDeque;
use tallow_protocol::{Class, Priority};

/// Each class is served in order of arrival.
pub(crate) struct PriorityQueue<T> {
    items: [VecDeque<(usize, T)>; Class::ALL.len()],
    work: [usize; Class::ALL.len()],
    priority: Priority,
}

impl<T> Default for PriorityQueue<T> {
    fn default() -> Self {
        Self { items: Default::default(), work: Default::default(), priority: Priority::default() }
    }
}

impl<T> PriorityQueue<T> {
    pub(crate) fn push(&mut self, class: Class, work: usize, item: T) {
        self.work[class as usize] += work;
        self.items[class as usize].push_back((work, item));
    }

    /// Takes the item whose turn it is, among the classes that `may_go`.
    pub(crate) fn pop(&mut self, may_go: impl Fn(Class) -> bool) -> Option<T> {
        let class = self.priority.order().into_iter().find(|&class| self.front(class).is_some() && may_go(class))?;
        let (work, item) = self.items[class as usize].pop_front()?;
        self.work[class as usize] -= work;
        self.priority.charge(class, work);
        Some(item)
    }

    /// Takes the newest item of the lowest class.
    pub(crate) fn pop_last(&mut self) -> Option<T> {
        let class = Class::ALL.into_iter().rfind(|&class| self.front(class).is_some())?;
        let (work, item) = self.items[class as usize].pop_back()?;
        self.work[class as usize] -= work;
        Some(item)
    }

    /// The oldest item of a class.
    pub(crate) fn front(&self, class: Class) -> Option<&T> {
        self.items[class as usize].front().map(|(_, item)| item)
    }

    pub(crate) fn work(&self, class: Class) -> usize {
        self.work[class as usize]
    }

    pub(crate) fn total_work(&self) -> usize {
        self.work.iter().sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payments_overtake_bulk_reads_which_keep_a_ninth_of_the_work() {
        let mut queue = PriorityQueue::default();
        (0..100).for_each(|_| queue.push(Class::Bulk, 10, Class::Bulk));
        (0..160).for_each(|_| queue.push(Class::Payment, 1, Class::Payment));
        let order: Vec<_> = std::iter::from_fn(|| queue.pop(|_| true)).collect();
        let bulk_turns: Vec<_> = (0..163).filter(|&turn| order[turn] == Class::Bulk).collect();
        assert_eq!((bulk_turns, order.len(), queue.total_work()), (vec![0, 81, 162], 260, 0));
    }
}
