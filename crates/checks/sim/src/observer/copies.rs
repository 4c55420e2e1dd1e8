//! A move or a healing never deletes the last sound copy of a range, nor a zone's only one.
//!
//! Stores say which slots they hold, and every read checks that they do. So when a store stops naming slots that the
//! placement has taken from it, another must be naming them.

use crate::report::require;
use crate::{Coverage, Violation};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::{Generation, Message, NodeId, SlotSet, View};

/// How old a peer's word can be when a store acts on it: the longest delay of a message, and the time that an answer counts.
const WORD_AGE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Copies {
    stores: BTreeMap<NodeId, Holding>,
    /// Slots that a store has stopped naming for any other reason than a move, and when. A peer may have counted on them.
    mishaps: Vec<(NodeId, Duration, SlotSet)>,
}

#[derive(Default)]
struct Holding {
    generation: Generation,
    complete: SlotSet,
    said_at: Duration,
    /// Whether it has ever been told that the log no longer reaches it. It then goes by a copy in any zone.
    was_stranded: bool,
    /// Whether a recovery has told it to pool records, and it has not entered a generation since. Once it has pooled it names no
    /// slot, though it must delete none. So its disk is read whenever it says that.
    may_have_pooled: bool,
    /// The slots that its disk has just been found to hold whole.
    on_disk: SlotSet,
    /// Those of them that it has stopped naming. No peer can count on these, but giving them up is still a deletion.
    unnamed: SlotSet,
}

/// The slots that a store names as its own in this message, and its generation.
pub(super) fn named_in(message: &Message) -> Option<(Generation, &SlotSet)> {
    match message {
        Message::Progress(progress) => Some((progress.generation, &progress.complete)),
        Message::StoreStatus(status) => Some((status.generation, &status.complete)),
        _ => None,
    }
}

impl Copies {
    /// The store's disk has been replaced or damaged.
    pub fn harm(&mut self, store: NodeId, now: Duration) {
        if let Some(holding) = self.stores.get_mut(&store) {
            holding.unnamed = SlotSet::default();
            self.mishaps.push((store, now, std::mem::take(&mut holding.complete)));
        }
    }

    pub fn order_pooling(&mut self, store: NodeId) {
        self.stores.entry(store).or_default().may_have_pooled = true;
    }

    /// Whether only its disk can tell if a store that names these slots has deleted any.
    pub fn wants_disk(&self, store: NodeId, complete: &SlotSet) -> bool {
        let has_any = |it: &Holding| !it.complete.is_empty() || !it.unnamed.is_empty();
        complete.is_empty() && self.stores.get(&store).is_some_and(|it| it.may_have_pooled && has_any(it))
    }

    /// These slots are whole on the store's disk, as it sends its next word.
    pub fn read_disk(&mut self, store: NodeId, whole: SlotSet) {
        self.stores.entry(store).or_default().on_disk = whole;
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
        let dropped = std::mem::replace(&mut holding.complete, complete.clone()).without(complete);
        let missing = dropped.union(&holding.unnamed).without(complete);
        holding.unnamed = missing.intersection(&std::mem::take(&mut holding.on_disk));
        let gone = missing.without(&holding.unnamed);
        let is_current = [std::mem::replace(&mut holding.generation, generation), generation] == [view.generation; 2];
        let (said_at, was_stranded) = (std::mem::replace(&mut holding.said_at, now), holding.was_stranded);
        if gone.is_empty() && dropped.is_empty() {
            return Ok(());
        }
        let deleted = if is_current && !is_rotten {
            gone.without(&view.placement.followed_by(store))
        } else {
            SlotSet::default()
        };
        let recent = self.mishaps.iter().filter(|(of, at, _)| *of != store && *at + WORD_AGE_MAX >= said_at);
        let needed = recent.fold(deleted.clone(), |needed, (.., slots)| needed.without(slots));
        self.mishaps.push((store, now, dropped.without(&deleted)));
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

    /// Whether it passes that the only store to name any slot, none of which the placement gives it, then names none while its
    /// disk holds each of these in turn.
    fn passes(is_told_to_pool: bool, on_disk: &[SlotSet]) -> bool {
        let (mut copies, view, store) = (Copies::default(), fixture::view(1), NodeId(99));
        if is_told_to_pool {
            copies.order_pooling(store);
        }
        let mut hear = |complete: &SlotSet, on_disk: &SlotSet| {
            if copies.wants_disk(store, complete) {
                copies.read_disk(store, on_disk.clone());
            }
            copies.hear((store, false), (view.generation, complete), &view, Duration::ZERO, &mut Coverage::default())
        };
        let all = Slots::ALL.into();
        hear(&all, &all).is_ok() && on_disk.iter().all(|on_disk| hear(&SlotSet::default(), on_disk).is_ok())
    }

    /// A store from an old backup may be the source of slots that a later placement took from it (sim-9400074).
    #[test]
    fn a_store_that_stops_serving_while_it_pools_must_keep_its_slots_on_disk() {
        let (all, some) = (|| Slots::ALL.into(), || Slots { first: 0, last: 7 }.into());
        assert!(passes(true, &[all(), all()]));
        assert!(!passes(false, &[all()]));
        assert!(!passes(true, &[some()]));
        assert!(!passes(true, &[all(), some()]));
    }
}
