//! Adds up the sources' records, to learn whether damaged copies have had every record between them.
//!
//! The records are all of one history, and each has a value. So none is missing if they add up to that history's books.

use super::ASK_AGAIN;
use crate::recover::plan::{Books, Plan};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::recover::{Count, Counted};
use tallow_protocol::{Context, NoJob, NodeId, SlotSet, Source};

#[derive(Debug)]
pub(super) struct Census {
    sources: Vec<Source>,
    /// Each question that has no answer yet, with its source and when it was last asked.
    open: BTreeMap<u64, (NodeId, Count, Option<Duration>)>,
    totals: Books,
    /// How many answers it has had.
    pub parts: u64,
}

impl Census {
    /// The sources must have taken all of their merge jobs.
    pub fn new(plan: &Plan, cx: &mut Context<NoJob>) -> Self {
        let (mut open, mut counted) = (BTreeMap::new(), SlotSet::default());
        for source in plan.sources() {
            for &slots in source.slots.without(&counted).stretches() {
                let id = cx.random.u64(..);
                open.insert(id, (source.store, Count { id, slots, cursor: Default::default() }, None));
            }
            counted = counted.union(&source.slots);
        }
        Self { sources: plan.sources().into(), open, totals: Books::new(), parts: 0 }
    }

    /// Whether it counts the sources of this plan, as they are now.
    pub fn is_of(&self, plan: &Plan) -> bool {
        self.sources == plan.sources()
    }

    /// Sends the questions that are due, and says whether any is open.
    pub fn ask(&mut self, cx: &mut Context<NoJob>) -> bool {
        for (store, question, asked_at) in self.open.values_mut() {
            if asked_at.is_none_or(|at| cx.now >= at + ASK_AGAIN) {
                *asked_at = Some(cx.now);
                cx.send(*store, question.clone());
            }
        }
        !self.open.is_empty()
    }

    pub fn handle(&mut self, Counted { id, totals, next }: &Counted) {
        let Some((store, Count { slots, .. }, _)) = self.open.remove(id) else { return };
        totals.iter().for_each(|(epoch, part)| *self.totals.entry(*epoch).or_default() += *part);
        self.parts += 1;
        // A new id keeps a late copy of this answer from being added again.
        let id = id.wrapping_add(1);
        self.open.extend(next.clone().map(|cursor| (id, (store, Count { id, slots, cursor }, None))));
    }

    /// Whether the sources of this plan have every record that its books count.
    pub fn proves_whole(&self, plan: &Plan) -> bool {
        let difference = plan.choice.parent.ledger.recount(&self.totals);
        self.is_of(plan) && self.open.is_empty() && difference.gained.is_empty() && difference.lost.is_empty()
    }
}
