//! Finds out whether each range has a store that this signer could read from.
//!
//! Reads reveal that only while there are payments, and a load balancer sends none to a node that is not ready.
//! So the signer asks every store how it is, whether or not there is work.

use crate::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::store_admin::{StoreQuery, StoreStatus};
use tallow_protocol::{NodeId, Position, Role, SlotSet, View};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A store that has answered none of so many polls counts as absent. Counting polls, and not time, means that a signer
/// that was itself paused does not blame every store.
const POLLS_UNANSWERED_MAX: u64 = 2;
/// So does a store that lags the log by more than this.
const LAG_MAX: Duration = Duration::from_secs(3);

pub(crate) struct Coverage {
    last_id: u64,
    /// When each poll whose answers still count was sent, and the committed position that we knew of then.
    polls: BTreeMap<u64, (Duration, Position)>,
    stores: BTreeMap<NodeId, Store>,
    is_complete: bool,
}

struct Store {
    slots: SlotSet,
    /// The time of the latest poll whose position it is known to have reached.
    current_at: Duration,
    /// The latest poll that had been sent when it last answered.
    heard_in: u64,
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
            self.stores.insert(from, Store { slots: status.complete, current_at: asked_at, heard_in: self.last_id });
        }
        self.is_complete = self.is_complete || self.covers(view);
    }

    /// Polls the stores if that is due, and returns when it next is. `position` is the latest commit that we know of.
    pub fn flush(&mut self, view: &View, position: Position, cx: &mut Context) -> Duration {
        let due = self.polls.last_key_value().map_or(cx.now, |(_, (asked_at, _))| *asked_at + POLL_INTERVAL);
        if cx.now < due {
            return due;
        }
        self.polls.retain(|_, (asked_at, _)| cx.now < *asked_at + LAG_MAX);
        self.stores.retain(|_, store| {
            cx.now < store.current_at + LAG_MAX && self.last_id < store.heard_in + POLLS_UNANSWERED_MAX
        });
        self.is_complete = self.covers(view);
        self.last_id += 1;
        self.polls.insert(self.last_id, (cx.now, position));
        view.members_with(Role::Store).for_each(|store| cx.send(store.id, StoreQuery { id: self.last_id }));
        cx.now + POLL_INTERVAL
    }

    fn covers(&self, view: &View) -> bool {
        view.placement.ranges.iter().all(|range| {
            range.replicas.iter().filter_map(|id| self.stores.get(id)).any(|store| store.slots.covers(range.slots))
        })
    }
}
