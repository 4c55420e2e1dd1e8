//! A map for things that are numbered as they come, and mostly leave in about that order.
//!
//! Requests that came together, as the swaps of a batch do, then lie side by side. A hash map would scatter them, and each
//! look-up would miss the processor's caches.

use std::collections::{BTreeMap, VecDeque};

/// The ring may have this many places for each item, and so many more, before its oldest items are moved out.
const PLACES_EACH_MAX: usize = 4;
const PLACES_FREE: usize = 1024;

/// A map whose keys only grow.
pub struct Numbered<T> {
    /// It has a place for each number from `first`, and never begins with an empty one.
    ring: VecDeque<Option<T>>,
    first: u64,
    /// Items from before `first`.
    stragglers: BTreeMap<u64, T>,
    len: usize,
}

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Self { ring: VecDeque::new(), first: 0, stragglers: BTreeMap::new(), len: 0 }
    }
}

impl<T> Numbered<T> {
    /// Adds an item, whose number must be above all earlier ones.
    pub fn insert(&mut self, number: u64, item: T) {
        self.len += 1;
        let places_max = PLACES_FREE + PLACES_EACH_MAX * self.len;
        while number - self.first >= places_max as u64
            && let Some(oldest) = self.ring.front_mut()
        {
            self.stragglers.extend(oldest.take().map(|item| (self.first, item)));
            self.trim();
        }
        if self.ring.is_empty() {
            self.first = number;
        }
        // A ring goes through all of its memory, however little it holds.
        if self.ring.capacity() > 4 * places_max {
            self.ring.shrink_to(places_max);
        }
        let gap = (number - self.first) as usize - self.ring.len();
        self.ring.extend(std::iter::repeat_with(|| None).take(gap));
        self.ring.push_back(Some(item));
    }

    /// Takes an item out.
    pub fn remove(&mut self, number: u64) -> Option<T> {
        let item = match number.checked_sub(self.first) {
            Some(index) => self.ring.get_mut(index as usize)?.take()?,
            None => self.stragglers.remove(&number)?,
        };
        self.len -= 1;
        self.trim();
        Some(item)
    }

    fn trim(&mut self) {
        while let Some(None) = self.ring.front() {
            self.ring.pop_front();
            self.first += 1;
        }
    }

    pub(crate) fn get(&self, number: u64) -> Option<&T> {
        match number.checked_sub(self.first) {
            Some(index) => self.ring.get(index as usize)?.as_ref(),
            None => self.stragglers.get(&number),
        }
    }

    pub(crate) fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        match number.checked_sub(self.first) {
            Some(index) => self.ring.get_mut(index as usize)?.as_mut(),
            None => self.stragglers.get_mut(&number),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        let recent = (self.first..).zip(&self.ring).filter_map(|(number, item)| Some((number, item.as_ref()?)));
        self.stragglers.iter().map(|(&number, item)| (number, item)).chain(recent)
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut T)> {
        let recent = (self.first..).zip(&mut self.ring).filter_map(|(number, item)| Some((number, item.as_mut()?)));
        self.stragglers.iter_mut().map(|(&number, item)| (number, item)).chain(recent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn it_agrees_with_a_tree(steps in proptest::collection::vec((0..3u8, 1..700u64), 0..200)) {
            let (mut ours, mut tree, mut last) = (Numbered::default(), BTreeMap::new(), 1 << 62);
            for (action, amount) in steps {
                let known = tree.keys().nth(amount as usize % (tree.len() + 1)).copied().unwrap_or(last + 350 - amount);
                assert_eq!((ours.get(known).copied(), ours.get_mut(known)), (tree.get(&known).copied(), tree.get_mut(&known)));
                if action == 0 {
                    assert_eq!(ours.remove(known), tree.remove(&known));
                } else {
                    last += amount;
                    ours.insert(last, amount);
                    tree.insert(last, amount);
                }
                assert!(ours.len() == tree.len() && ours.iter().eq(tree.iter().map(|(&number, item)| (number, item))));
                assert!(ours.iter_mut().map(|(number, _)| number).eq(tree.keys().copied()));
            }
        }
    }

    #[test]
    fn an_item_that_stays_holds_no_room_for_those_that_pass_it() {
        let mut items = Numbered::default();
        items.insert(0, ());
        for number in 1..100_000 {
            items.insert(number, ());
            items.remove(number);
        }
        assert!(items.get(0).is_some() && items.ring.capacity() < 5000);
    }
}
