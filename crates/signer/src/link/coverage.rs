//! Finds out whether each range has a store that this signer could read from.
//!
//! Reads reveal that only while there are payments, and a load balancer sends none to a node that is not ready.
//! So the signer asks every store how it is, whether or not there is work.

use crate::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::store_admin::{StoreQuery, StoreStatus};
use tallow_protocol::{NodeId, Position, Role, SlotSet, View};

const POLL_COVERED: Duration = Duration::from_secs(1);
const POLL_UNCOVERED: Duration = Duration::from_millis(100);
/// An answer counts for this long after its question. A store that lags by more than this counts as absent.
const ANSWER_LIFE: Duration = Duration::from_secs(3);

pub(crate) struct Coverage {
    last_id: u64,
    /// When each poll whose answers still count was sent, and the committed position that we knew of then.
    polls: BTreeMap<u64, (Duration, Position)>,
    /// The slots that each store holds, and the time of the latest poll whose position it is known to have reached.
    stores: BTreeMap<NodeId, (SlotSet, Duration)>,
    is_complete: bool,
}

impl Coverage {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        Self { last_id: super::first_id(random), polls: BTreeMap::new(), stores: BTreeMap::new(), is_complete: false }
    }

    /// Whether every range had a current store at the last look.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn handle(&mut self, from: NodeId, status: StoreStatus, view: &View) {
        if !self.polls.contains_key(&status.id) || status.generation != view.generation {
            return;
        }
        let mut polls = self.polls.range(..=status.id).rev().map(|(_, poll)| poll);
        if let Some(&(asked_at, _)) = polls.find(|(_, position)| status.position >= *position) {
            self.stores.insert(from, (status.complete, asked_at));
        }
        self.is_complete = self.is_complete || self.covers(view);
    }

    /// Polls the stores if that is due, and returns when it next is. `position` is the latest commit that we know of.
    pub fn flush(&mut self, view: &View, position: Position, cx: &mut Context) -> Duration {
        let period = if self.is_complete { POLL_COVERED } else { POLL_UNCOVERED };
        let due = self.polls.last_key_value().map_or(cx.now, |(_, (asked_at, _))| *asked_at + period);
        if cx.now < due {
            return due;
        }
        self.polls.retain(|_, (asked_at, _)| cx.now < *asked_at + ANSWER_LIFE);
        self.stores.retain(|_, (_, asked_at)| cx.now < *asked_at + ANSWER_LIFE);
        self.is_complete = self.covers(view);
        self.last_id += 1;
        self.polls.insert(self.last_id, (cx.now, position));
        view.members_with(Role::Store).for_each(|store| cx.send(store.id, StoreQuery { id: self.last_id }));
        cx.now + POLL_UNCOVERED
    }

    fn covers(&self, view: &View) -> bool {
        view.placement.ranges.iter().all(|range| {
            range.replicas.iter().filter_map(|id| self.stores.get(id)).any(|(held, _)| held.covers(range.slots))
        })
    }
}
