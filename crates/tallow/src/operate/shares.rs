//! Which stores `apply` gives a share of the keys.
//!
//! The plan says that spares hold no range and that a zone's other stores hold equal shares. Healing departs from that, and
//! `apply` goes back to it, but only in a zone where the stores that were healed away are running again or have been removed.

use super::{Operator, print, status};
use anyhow::Result;
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_admin::{ChangeStores, Health};
use tallow_protocol::{Member, NodeId, Role, View, Zone};

#[derive(Default)]
pub struct Shares {
    /// The stores that are to be listed, and those for whose sake their zone is evened out.
    touched: Vec<Member>,
    /// The stores that get no share.
    idle: Vec<NodeId>,
    /// The names of the new ones that are to get their first range.
    awaited: Vec<String>,
    /// What happens besides the changes of members, in words.
    notes: Vec<String>,
}

impl Shares {
    /// `arriving` names the stores that an earlier run listed and was still waiting for. They too are silent and have no range.
    pub fn work_out(operator: &Operator, view: &View, wanted: &[Member], arriving: &BTreeSet<String>) -> Result<Self> {
        let stores = || wanted.iter().filter(|member| member.role == Role::Store);
        let is_spare = |store: &Member| operator.plan.node(&store.name).is_some_and(|node| node.is_spare);
        let has_share = |store: &Member| Zone::new(view, &store.zone).burden(&view.placement, store.id) > 0;
        let is_new = |store: &Member| !view.members.contains(store);
        let mut lost = Vec::from_iter(
            stores().filter(|it| !is_new(it) && !is_spare(it) && !has_share(it) && !arriving.contains(&it.name)),
        );
        if !lost.is_empty() {
            let report = status::look_until(operator, Duration::ZERO, |_| true)?;
            lost.retain(|it| report.nodes.iter().any(|node| node.id == it.id.0 && node.health == Health::Down));
        }

        let mut shares = Self::default();
        for store @ Member { id, name, zone, .. } in stores() {
            let is_zone_short = lost.iter().any(|it| it.zone == *zone);
            let is_idle = lost.contains(&store) || is_spare(store) && !(is_zone_short && has_share(store));
            let is_incoming = view.placement.ranges.iter().any(|range| range.incoming.contains(id));
            let is_amiss = !is_zone_short && (is_incoming || is_idle != view.placement.owned_by(*id).is_empty());
            shares.idle.extend(is_idle.then_some(*id));
            shares.touched.extend((is_new(store) || is_amiss).then(|| store.clone()));
            // A store that ranges go back to has run before, so its silence shows that it is lost again.
            let is_awaited = (is_new(store) || arriving.contains(name)) && view.placement.owned_by(*id).is_empty();
            shares.awaited.extend((is_awaited && !is_idle).then(|| name.clone()));
            if lost.contains(&store) {
                shares.notes.push(describe_lost(store, view));
            } else if is_amiss && !is_new(store) && is_idle == has_share(store) {
                let step =
                    if is_idle { "takes its ranges away, since it is a spare" } else { "gives it a share of the keys" };
                shares.notes.push(format!("change {name}: this {step}"));
            }
        }
        Ok(shares)
    }

    pub fn describe(&self) -> Result<()> {
        self.notes.iter().try_for_each(print)
    }

    /// The names of the stores that it will wait for.
    pub fn awaited(&self) -> impl Iterator<Item = String> {
        self.awaited.iter().cloned()
    }

    pub fn into_procedure(self, remove: Vec<NodeId>) -> ChangeStores {
        ChangeStores::new(self.touched, remove).with_spares(self.idle)
    }
}

/// A store that is being healed away is its zone's replica until the copy is done.
fn describe_lost(Member { id, name, .. }: &Member, view: &View) -> String {
    if view.placement.owned_by(*id).is_empty() {
        format!("{name} is down and has no range. Start it and run this again, or remove it.")
    } else {
        format!(
            "{name} is down, and other stores have not yet taken over its ranges. Keep its disk, and see `tallow status`."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// graft-1
    #[test]
    fn a_lost_store_has_its_ranges_until_the_copy_is_done() {
        let (mut view, lost, heir) = (tallow_protocol::fixture::view(2), NodeId(10), NodeId(13));
        let (store, zone) = (view.member(lost).unwrap().clone(), Zone::new(&view, "zone-0"));
        let burden = zone.burden(&view.placement, lost);
        zone.hand_on(&mut view.placement, lost, &[(heir, burden)]);
        assert_eq!(zone.burden(&view.placement, lost), 0);
        assert!(describe_lost(&store, &view).contains("Keep its disk"));

        let moving = view.placement.ranges.iter_mut().filter(|range| !range.incoming.is_empty());
        moving.for_each(|range| zone.cut_over(range));
        assert!(describe_lost(&store, &view).contains("has no range"));
    }
}
