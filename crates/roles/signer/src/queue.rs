//! Gathers the items of many tasks into batches, and deals the results back.

use crate::TaskId;
use crate::compact::Few;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::Map;

/// The weight that one task puts in a batch while others wait, so that a large request cannot hold up small ones.
const TURN_WEIGHT: usize = 16 * SIGN_WEIGHT;

/// One computation.
pub(crate) trait Item {
    /// Its share of a batch, which is at least one.
    fn weight(&self) -> usize;
}

/// Items of type `I` waiting to become results of type `O`.
pub(crate) struct Queue<I, O> {
    waiting: VecDeque<Waiting<I>>,
    /// The results so far of tasks that span several batches, with their offsets.
    partial: Map<TaskId, Vec<(usize, Few<O>)>>,
    weight: usize,
}

struct Waiting<I> {
    task: TaskId,
    since: Duration,
    total: usize,
    rest: <Few<I> as IntoIterator>::IntoIter,
}

/// Some consecutive items of one task.
#[derive(Debug)]
pub(crate) struct Slice {
    task: TaskId,
    offset: usize,
    count: usize,
    total: usize,
}

/// Items or results, and whose they are.
#[derive(Debug)]
pub(crate) struct Batch<T> {
    slices: Vec<Slice>,
    pub items: Vec<T>,
}

impl<T> Batch<T> {
    /// The same batch with one result in place of each item.
    pub fn with<O>(self, results: Vec<O>) -> Batch<O> {
        assert_eq!(results.len(), self.items.len(), "each item has one result");
        Batch { slices: self.slices, items: results }
    }
}

impl<I, O> Default for Queue<I, O> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), partial: Map::default(), weight: 0 }
    }
}

impl<I: Item, O> Queue<I, O> {
    pub fn push(&mut self, task: TaskId, items: Few<I>, now: Duration) {
        self.weight += items.iter().map(I::weight).sum::<usize>();
        self.waiting.push_back(Waiting { task, since: now, total: items.len(), rest: items.into_iter() });
    }

    /// The weight of all that is waiting.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// When the task that is next joined the line.
    pub fn waiting_since(&self) -> Option<Duration> {
        self.waiting.front().map(|waiting| waiting.since)
    }

    /// The task that is next.
    pub fn next_task(&self) -> Option<TaskId> {
        self.waiting.front().map(|waiting| waiting.task)
    }

    /// Takes items until they weigh `limit`, dropping those of tasks that are gone.
    pub fn take(&mut self, limit: usize, now: Duration, is_alive: impl Fn(TaskId) -> bool) -> Batch<I> {
        // The items of one line mostly weigh the same.
        let each = self.waiting.front().and_then(|next| next.rest.as_slice().first()).map_or(1, I::weight);
        let count = limit.min(self.weight).div_ceil(each);
        let mut batch =
            Batch { slices: Vec::with_capacity(count.min(self.waiting.len())), items: Vec::with_capacity(count) };
        let mut room = limit;
        while room > 0
            && let Some(mut next) = self.waiting.pop_front()
        {
            if !is_alive(next.task) {
                self.weight -= next.rest.map(|item| item.weight()).sum::<usize>();
                self.partial.remove(&next.task);
                continue;
            }
            let (left, mut taken) = (next.rest.len(), 0);
            while taken < TURN_WEIGHT.min(room)
                && let Some(item) = next.rest.next()
            {
                taken += item.weight();
                batch.items.push(item);
            }
            let count = left - next.rest.len();
            batch.slices.push(Slice { task: next.task, offset: next.total - left, count, total: next.total });
            self.weight -= taken;
            room = room.saturating_sub(taken);
            match left - count {
                0 => {}
                _ if taken < TURN_WEIGHT => self.waiting.push_front(next),
                _ => self.waiting.push_back(Waiting { since: now, ..next }),
            }
        }
        batch
    }

    /// Takes in a batch's results, and calls `finished` for each task that now has them all.
    pub fn put(
        &mut self,
        batch: Batch<O>,
        is_alive: impl Fn(TaskId) -> bool,
        mut finished: impl FnMut(TaskId, Few<O>),
    ) {
        let mut results = batch.items.into_iter();
        for Slice { task, offset, count, total } in batch.slices {
            let part: Few<O> = results.by_ref().take(count).collect();
            if count == total {
                finished(task, part);
                continue;
            }
            let mut parts = self.partial.remove(&task).unwrap_or_default();
            parts.push((offset, part));
            if parts.iter().map(|(_, part)| part.len()).sum::<usize>() == total {
                parts.sort_unstable_by_key(|(offset, _)| *offset);
                finished(task, parts.into_iter().flat_map(|(_, part)| part).collect());
            } else if is_alive(task) {
                self.partial.insert(task, parts);
            }
        }
    }
}

pub(crate) const SIGN_WEIGHT: usize = 12;

#[cfg(test)]
mod tests {
    use super::*;
    use smallvec::smallvec;

    const NOW: Duration = Duration::ZERO;

    /// An item that weighs as much as an output to sign.
    impl Item for i32 {
        fn weight(&self) -> usize {
            SIGN_WEIGHT
        }
    }

    /// An item that is nothing but its weight.
    impl Item for usize {
        fn weight(&self) -> usize {
            *self
        }
    }

    #[test]
    fn a_heavy_item_fills_a_batch_and_ends_the_turn_of_its_task() {
        let mut queue = Queue::<usize, ()>::default();
        queue.push(1, smallvec![250; 3], NOW);
        queue.push(2, smallvec![1, 1], NOW);
        let batches = [(); 3].map(|()| queue.take(64, NOW, |_| true).items);
        assert_eq!(batches, [vec![250], vec![1, 1, 250], vec![250]]);
        assert_eq!(queue.weight(), 0);
    }

    #[test]
    fn a_small_task_overtakes_a_large_one_and_both_get_their_results_in_order() {
        let mut queue = Queue::default();
        queue.push(1, (0..1000).collect(), NOW);
        queue.push(2, smallvec![7, 8], NOW);
        let mut batches = Vec::new();
        while queue.waiting_since().is_some() {
            batches.push(queue.take(20 * SIGN_WEIGHT, NOW, |_| true));
        }
        assert_eq!(batches[0].items[16..18], [7, 8]);
        let mut finished = Vec::new();
        for batch in batches.into_iter().rev() {
            queue.put(batch, |_| true, |task, results| finished.push((task, results)));
        }
        finished.sort();
        assert_eq!(finished, [(1, (0..1000).collect()), (2, smallvec![7, 8])]);
    }

    #[test]
    fn a_task_that_is_gone_leaves_nothing_behind() {
        let mut queue = Queue::default();
        queue.push(1, smallvec![0; 100], NOW);
        let (first, second) = (queue.take(TURN_WEIGHT, NOW, |_| true), queue.take(TURN_WEIGHT, NOW, |_| true));
        queue.put(first, |_| true, |_, _| unreachable!());
        assert!(queue.take(TURN_WEIGHT, NOW, |_| false).items.is_empty());
        queue.put(second, |_| false, |_, _| unreachable!());
        assert_eq!((queue.weight(), queue.partial.len()), (0, 0));
    }
}
