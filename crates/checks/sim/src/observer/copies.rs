//! A move or a healing never deletes the last sound copy of a range, nor a zone's only one.
//!
//! Stores say which slots they hold, and every read checks that they do. So when a store stops naming slots that the
//! placement has taken from it, another must be naming them.

use crate::report::require;
use crate::{Coverage, Violation};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::{Generation, NodeId, SlotSet, View};

/// How old a peer's word can be when a store acts on it: the longest delay of a message, and the time that an answer counts.
const WORD_AGE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Copies {
    stores: BTreeMap<NodeId, Holding>,
    /// Slots that a store has stopped naming for any other reason than a move, and when. A peer may have counted on them.
    mishaps: Vec<(Duration, SlotSet)>,
}

#[derive(Default)]
struct Holding {
    generation: Generation,
    complete: SlotSet,
    said_at: Duration,
    /// Whether it has ever been told that the log no longer reaches it. It then goes by a copy in any zone.
    was_stranded: bool,
    /// Whether a recovery has told it to pool records, and it has not entered a generation since. Once it has pooled it names no
    /// slot, though it deletes nothing. Its disk is then [read](super::Observer::read_disk) to show that.
    may_have_pooled: bool,
}

impl Copies {
    /// The store's disk has been replaced or damaged.
    pub fn harm(&mut self, store: NodeId, now: Duration) {
        self.mishaps.extend(self.stores.get_mut(&store).map(|it| (now, std::mem::take(&mut it.complete))));
    }

    pub fn order_pooling(&mut self, store: NodeId) {
        self.stores.entry(store).or_default().may_have_pooled = true;
    }

    pub fn strand(&mut self, store: NodeId) {
        self.stores.entry(store).or_default().was_stranded = true;
    }

    /// A store says what it holds. `view` is the latest that is committed.
    pub fn hear(
        &mut self,
        (store, is_rotten): (NodeId, bool),
        (generation, complete): (Generation, &SlotSet),
        view: &View,
        now: Duration,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let holding = self.stores.entry(store).or_default();
        holding.may_have_pooled &= generation == holding.generation;
        let has_pooled = holding.may_have_pooled && complete.is_empty();
        let gone = std::mem::replace(&mut holding.complete, complete.clone()).without(complete);
        let is_current = [std::mem::replace(&mut holding.generation, generation), generation] == [view.generation; 2];
        let (said_at, was_stranded) = (std::mem::replace(&mut holding.said_at, now), holding.was_stranded);
        if gone.is_empty() {
            return Ok(());
        }
        let deleted = if is_current && !has_pooled && !is_rotten {
            gone.without(&view.placement.followed_by(store))
        } else {
            SlotSet::default()
        };
        let recent = self.mishaps.iter().filter(|(at, _)| *at + WORD_AGE_MAX >= said_at);
        let needed = recent.fold(deleted.clone(), |needed, (_, slots)| needed.without(slots));
        self.mishaps.push((now, gone.without(&deleted)));
        coverage.add("copies: a store deleted what had moved away", u64::from(!deleted.is_empty()));

        let lacking = |counts: &dyn Fn(NodeId) -> bool| {
            let others = self.stores.iter().filter(|(other, _)| counts(**other));
            others.fold(needed.clone(), |needed, (_, other)| needed.without(&other.complete))
        };
        let last = lacking(&|_| true);
        require!(last.is_empty(), LostData, "node {store} deleted the last sound copy of the slots {last}");
        if let Some(zone) = view.member(store).map(|it| &it.zone).filter(|_| !was_stranded) {
            let last = lacking(&|other| view.member(other).is_none_or(|it| it.zone == *zone));
            require!(last.is_empty(), LostData, "node {store} deleted the only copy in {zone} of the slots {last}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::{Slots, fixture};

    /// Whether it passes that the only store to name any slot, none of which the placement gives it, goes on to name these.
    fn passes(is_told_to_pool: bool, left: SlotSet) -> bool {
        let (mut copies, view, store) = (Copies::default(), fixture::view(1), NodeId(99));
        if is_told_to_pool {
            copies.order_pooling(store);
        }
        let mut hear = |complete: &SlotSet| {
            copies.hear((store, false), (view.generation, complete), &view, Duration::ZERO, &mut Coverage::default())
        };
        let all = Slots::ALL.into();
        hear(&all).and_then(|()| hear(&left)).is_ok()
    }

    /// A store from an old backup may be the source of slots that a later placement took from it (sim-9400074).
    #[test]
    fn a_store_that_stops_serving_while_it_pools_has_deleted_nothing() {
        assert!(passes(true, SlotSet::default()));
        assert!(!passes(false, SlotSet::default()));
        assert!(!passes(true, Slots { first: 0, last: 7 }.into()));
    }
}
