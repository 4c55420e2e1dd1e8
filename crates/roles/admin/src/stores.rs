//! Adding, removing and replacing stores.

use crate::{Error, Procedure, Progress, Step, Survey, members};
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::message::store_admin::StoreStatus;
use tallow_protocol::{Command, Context, Edition, Member, NoJob, NodeId, Position, Role, SlotSet, Slots, View, Zone};

/// Changes the set of stores, and evens out the keys in each zone that it touches.
///
/// New stores are listed, and then made incoming for their share. Each range changes hands once its new store
/// holds all of it durably and has caught up with the log. Old stores are unlisted once they own nothing, and the rest
/// hold every slot: in the old store's zone or twice, if that store may have it.
#[derive(Debug)]
pub struct ChangeStores {
    add: Vec<Member>,
    remove: Vec<NodeId>,
    /// The stores that stay listed, and get no share.
    spares: Vec<NodeId>,
    /// The most slots that were waiting to move at one time.
    slots_total: u64,
    /// The leader's commit position at the previous step. A store that has reached it has caught up.
    committed: Position,
    /// By the stores that stay in a zone, the latest view that had all the moves which it wants there.
    planned_in: BTreeMap<Vec<NodeId>, Edition>,
}

impl ChangeStores {
    /// The new stores must be running. The old ones may be dead. To replace a store, give one of each.
    pub fn new(add: Vec<Member>, remove: Vec<NodeId>) -> Self {
        Self { add, remove, spares: Vec::new(), slots_total: 0, committed: Position::MAX, planned_in: BTreeMap::new() }
    }

    /// Leaves these stores without ranges, in each zone that it touches.
    pub fn with_spares(self, spares: Vec<NodeId>) -> Self {
        Self { spares, ..self }
    }

    /// The zones to even out, as they are once the new stores are listed, each with the stores that will share its keys.
    fn zones(&self, view: &View) -> Result<Vec<(Zone, Vec<NodeId>)>, Error> {
        let listed = View { members: members::edited(view, &self.add, &[]), ..view.clone() };
        let touched = self.add.iter().chain(self.remove.iter().filter_map(|id| view.member(*id)));
        let names: BTreeSet<&str> = touched.map(|member| member.zone.as_str()).collect();
        let zone = |name: &str| {
            let zone = Zone::new(&listed, name);
            let mut staying = zone.stores().to_vec();
            staying.retain(|id| !self.remove.contains(id) && !self.spares.contains(id));
            if view.members_with(Role::Store).all(|store| store.zone != name) {
                Err(Error::Refused(format!("the bank keeps no records in a zone named {name}")))
            } else if staying.is_empty() {
                Err(Error::Refused(format!("that would leave {name} without a store; replace it instead")))
            } else {
                Ok((zone, staying))
            }
        };
        names.into_iter().map(zone).collect()
    }

    /// Hands over every range that is ready. Returns `None` once nothing is in motion.
    fn cut_over(
        &mut self,
        bank: &Survey,
        view: &View,
        zones: &[(Zone, Vec<NodeId>)],
        committed: Position,
        cx: &mut Context<NoJob>,
    ) -> Option<Progress> {
        let mut placement = view.placement.clone();
        let (mut moving, mut missing, mut copiers) = (0, 0, BTreeSet::new());
        for range in &mut placement.ranges {
            for (zone, _) in zones {
                let Some(new) = zone.incoming(range) else { continue };
                let status = bank.store(new);
                let held = status.map(|status| status.complete.clone()).unwrap_or_default();
                let lacking = SlotSet::from(range.slots).without(&held);
                moving += u64::from(range.slots.count());
                missing += u64::from(lacking.count());
                copiers.insert(new);
                if lacking.is_empty() && status.is_some_and(|status| status.position >= committed) {
                    zone.cut_over(range);
                }
            }
        }
        if placement != view.placement {
            bank.propose(Command::Place(placement), cx);
        }
        self.slots_total = self.slots_total.max(moving);
        let copiers: Vec<_> = copiers.into_iter().map(|id| bank.describe_copier(id)).collect();
        let text = format!("copying to {}", copiers.join(", "));
        (moving > 0).then_some(Progress { text, done: self.slots_total - missing, total: self.slots_total })
    }
}

impl Procedure for ChangeStores {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some((_, leader)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let view = &leader.ledger.view;
        members::check(view, &self.add, &self.remove, &[Role::Store])?;
        let mut zones = self.zones(view)?;

        let committed = std::mem::replace(&mut self.committed, leader.committed);
        // A new address may lead to an empty disk. Once it is listed, nobody would copy from the old one.
        let is_ready = |store: &Member| {
            let owned = view.placement.owned_by(store.id);
            let holds_all =
                |status: &StoreStatus| status.position >= committed && owned.without(&status.complete).is_empty();
            owned.is_empty() || view.members.contains(store) || bank.store(store.id).is_some_and(holds_all)
        };
        let (ready, moving): (Vec<_>, Vec<_>) = self.add.iter().cloned().partition(is_ready);
        let listed = members::edited(view, &ready, &[]);
        if listed != view.members {
            bank.propose(Command::Members(listed), cx);
            return Ok(Step::waiting("listing the new stores"));
        }

        let (mut planned, mut awaited, mut is_undone) = (view.placement.clone(), None, false);
        zones.retain(|(zone, staying)| {
            let mut balanced = planned.clone();
            zone.balance(&mut balanced, staying);
            if balanced == planned {
                self.planned_in.insert(staying.clone(), view.edition());
            } else if let Some(then) = self.planned_in.get(staying) {
                is_undone |= then.generation == view.generation && then.version < view.version;
            }
            // The log is kept for an incoming store, so one that never starts must not be given a range. It holds up only its zone.
            let gains = |store: NodeId| !balanced.followed_by(store).without(&planned.followed_by(store)).is_empty();
            let silent = staying.iter().copied().find(|store| gains(*store) && bank.store(*store).is_none());
            if silent.is_none() {
                planned = balanced;
            }
            awaited = awaited.or(silent);
            silent.is_none()
        });
        // Planning again would undo the other's moves in turn, and neither copy would ever end.
        if is_undone {
            let why = "another operator is changing the same zone's stores, or the bank is healing the loss of one; run this \
                       again once that has ended";
            return Err(Error::Refused(why.into()));
        }
        if planned != view.placement {
            bank.propose(Command::Place(planned), cx);
            return Ok(Step::waiting("splitting ranges"));
        }

        if let Some(progress) = self.cut_over(bank, view, &zones, committed, cx) {
            return Ok(Step::Working(progress));
        }
        if let Some(silent) = awaited {
            return Ok(Step::waiting(format!("waiting for {} to start", bank.name(silent))));
        }
        if let Some(Member { id, name, address, .. }) = moving.first() {
            let (owned, held) = (view.placement.owned_by(*id), bank.store(*id).map(|status| &status.complete));
            let done = held.map_or(0, |held| owned.intersection(held).count()).into();
            let text = format!("waiting for {name} to hold its records at {address}");
            return Ok(Step::Working(Progress { text, done, total: owned.count().into() }));
        }

        let remaining = members::edited(view, &[], &self.remove);
        if remaining == view.members {
            return Ok(Step::Done(()));
        }
        // A store that owns no range may still have the only copy, if a recovery has made it the source for its heirs.
        let is_current = |status: &&StoreStatus| status.generation == view.generation && status.position >= committed;
        let staying = remaining.iter().filter_map(|it| Some((it, &bank.store(it.id).filter(is_current)?.complete)));
        let (mut held, mut twice) = (SlotSet::default(), SlotSet::default());
        for (_, complete) in staying.clone() {
            twice = twice.union(&held.intersection(complete));
            held = held.union(complete);
        }
        // Nor may it take one of the last two copies away, unless its zone has the other.
        for old in self.remove.iter().filter_map(|id| view.member(*id)) {
            let own = bank.store(old.id).map_or(Slots::ALL.into(), |status| status.complete.clone());
            let near = staying.clone().filter(|(member, _)| member.zone == old.zone);
            held = held.without(&near.fold(own.without(&twice), |needed, (_, complete)| needed.without(complete)));
        }
        if !held.covers(Slots::ALL) {
            let text = "waiting for the stores that stay to hold every range".into();
            return Ok(Step::Working(Progress { text, done: held.count().into(), total: Slots::ALL.count().into() }));
        }
        bank.propose(Command::Members(remaining), cx);
        Ok(Step::waiting("unlisting the old stores"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Admin;
    use std::time::Duration;
    use tallow_protocol::message::sequencer_admin::{Action, Order, OrderReply, Outcome, Replica, Standing, Status};
    use tallow_protocol::message::store_admin::StoreQuery;
    use tallow_protocol::{Event, Machine, Message, fixture};

    /// Runs the removal of a store, while the `holders` hold every slot as of this position. `log` gets each proposal.
    fn remove(
        store: u32,
        mut view: View,
        (holders, position): (&[u32], Position),
        mut log: impl FnMut(u64, &mut View, Option<Command>),
    ) -> Result<(), Error> {
        let procedure = ChangeStores::new(Vec::new(), vec![NodeId(store)]);
        let (mut admin, mut cx) = (Admin::new(procedure, view.members.clone()), Context::new(1));
        for tick in 0..40 {
            cx.now = Duration::from_millis(50 * tick);
            log(tick, &mut view, None);
            admin.flush(&mut cx);
            for (to, message) in std::mem::take(&mut cx.messages) {
                let answer = match message {
                    Message::Order(Order { id, action: Action::Status }) => {
                        let standing = if to.node == NodeId(1) { Standing::Leader } else { Standing::Follower };
                        let replicas =
                            [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None }).into();
                        let status =
                            Status { standing, replicas, ..crate::fixture::leader_status(NodeId(1), view.clone()) };
                        OrderReply { id, outcome: Outcome::Status(Box::new(status)) }.into()
                    }
                    Message::Order(Order { action: Action::Propose { command, .. }, .. }) => {
                        log(tick, &mut view, Some(command));
                        continue;
                    }
                    Message::StoreQuery(StoreQuery { id }) => {
                        let complete = holders.contains(&to.node.0).then_some(Slots::ALL).into_iter().collect();
                        StoreStatus { id, position, complete, ..StoreStatus::default() }.into()
                    }
                    _ => continue,
                };
                admin.handle(Event::Message(to, answer), &mut cx);
            }
        }
        admin.finish()
    }

    /// A bank whose first zone also has store 20, which owns no range.
    fn with_a_spare() -> View {
        let mut view = fixture::view(1);
        view.members.push(Member { id: NodeId(20), name: "old".into(), ..view.member(NodeId(10)).unwrap().clone() });
        view
    }

    /// Whether it unlists that store, while these stores hold every slot as of this position.
    fn unlists(holders: &[u32], position: Position) -> bool {
        let mut is_unlisted = false;
        _ = remove(20, with_a_spare(), (holders, position), |_, _, command| {
            is_unlisted |= matches!(command, Some(Command::Members(_)));
        });
        is_unlisted
    }

    /// kb-46
    #[test]
    fn a_change_whose_moves_another_has_called_off_stops_and_leaves_the_others_alone() {
        let (before, mut plans) = (with_a_spare().placement, Vec::new());
        let outcome = remove(10, with_a_spare(), (&[10, 11, 12], 1), |tick, view, command| match command {
            Some(Command::Place(placement)) if placement != view.placement => {
                plans.push(tick);
                (view.placement, view.version) = (placement, view.version + 1);
            }
            None if tick == 20 => (view.placement, view.version) = (before.clone(), view.version + 1),
            _ => {}
        });
        assert!(matches!(plans[..], [..20]), "it planned at the ticks {plans:?}");
        assert!(matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");
    }

    /// heir-6: a recovery had made it the source for its heirs.
    #[test]
    fn a_store_stays_listed_until_those_that_stay_hold_every_slot() {
        assert!(!unlists(&[20], 1), "the only store that has the records is unlisted");
        assert!(!unlists(&[10, 11, 12, 20], 0), "an empty disk passes for one that has the records");
        assert!(unlists(&[10, 11, 12, 20], 1));
    }

    /// heir-7
    #[test]
    fn a_store_stays_listed_while_it_has_one_of_the_last_two_copies() {
        assert!(!unlists(&[11, 20], 1), "one copy is left of two");
        assert!(unlists(&[10, 20], 1), "its heir has taken its place");
        assert!(unlists(&[11, 12, 20], 1) && unlists(&[11], 1));
    }
}
