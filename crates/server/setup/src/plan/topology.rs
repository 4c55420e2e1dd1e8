//! Checks that the nodes together make a bank that keeps its promises.

use super::{Checker, PlannedNode};
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::Role;

/// The rules by which the leader chooses voters are worked out for this many.
const ZONES: usize = 3;
const SEQUENCERS_MAX: usize = 4 * ZONES;
const NODES_MAX: usize = 1000;

impl Checker<'_> {
    pub(super) fn topology(&mut self, nodes: &[PlannedNode]) {
        if let Some(extra) = nodes.get(NODES_MAX) {
            return self.refuse(extra.span.clone(), format!("a bank has at most {NODES_MAX} nodes"));
        }
        self.clashes(nodes);
        let end = nodes.last().map_or(0..0, |last| last.span.clone());
        let with = |role| nodes.iter().filter(move |node| node.role == role);
        for role in [Role::Signer, Role::Gateway].into_iter().filter(|role| with(*role).count() == 0) {
            self.refuse(end.clone(), format!("the bank needs at least one {}", role.name()));
        }
        self.lone_spares(nodes);

        let sequencers: Vec<_> = with(Role::Sequencer).collect();
        let mut zones = BTreeSet::new();
        // The first sequencer of each zone. Any others there are spares.
        let voters: Vec<_> = sequencers.iter().filter(|node| zones.insert(&node.zone)).collect();
        if voters.len() != ZONES {
            let span = voters.get(ZONES).copied().or(sequencers.get(ZONES - 1)).map_or(end, |it| it.span.clone());
            let count = voters.len();
            let cause = format!("the bank needs {ZONES} sequencers, one in each zone, and has {count} zones with any");
            return self.refuse(span, cause);
        }
        if let Some(extra) = sequencers.get(SEQUENCERS_MAX) {
            let cause =
                format!("a bank has at most {SEQUENCERS_MAX} sequencers, since the leader sends each the whole log");
            self.refuse(extra.span.clone(), cause);
        }
        for voter in voters.iter().filter(|voter| with(Role::Store).all(|store| store.zone != voter.zone)) {
            let cause = format!("zone {} has no store, and each zone must hold a copy of every record", voter.zone);
            self.refuse(voter.span.clone(), cause);
        }
        for store in with(Role::Store).filter(|store| voters.iter().all(|voter| voter.zone != store.zone)) {
            let cause = format!("{} is in zone {}, but stores belong in the sequencers' zones", store.name, store.zone);
            self.refuse(store.span.clone(), cause);
        }
    }

    /// Spares alone would leave a zone's ranges without a store, or the bank without a signer or gateway that must run.
    fn lone_spares(&mut self, nodes: &[PlannedNode]) {
        for spare in nodes.iter().filter(|node| node.is_spare && node.role != Role::Sequencer) {
            let is_store = spare.role == Role::Store;
            let is_like = |node: &&PlannedNode| node.role == spare.role && (!is_store || node.zone == spare.zone);
            if nodes.iter().filter(is_like).all(|node| node.is_spare) {
                let place = if is_store { format!("zone {}", spare.zone) } else { "the bank".into() };
                self.refuse(spare.span.clone(), format!("{place} needs a {} that is not a spare", spare.role.name()));
            }
        }
    }

    fn clashes(&mut self, nodes: &[PlannedNode]) {
        let mut owners = BTreeMap::new();
        for node in nodes {
            let host = if node.pod.is_some() { &node.name } else { &node.machine };
            let port = |port: u16| (format!("port {port} of {host}"), "port");
            let claims = [
                (format!("the name {}", node.name), "name"),
                port(node.listen.port()),
                port(node.metrics_listen.port()),
                (format!("the address {}", node.address), "port"),
                (format!("the address {}", node.metrics_address), "port"),
            ];
            for (thing, key) in claims {
                if let Some(line) = owners.insert(thing.clone(), self.line(&node.span)) {
                    let cause = format!("{thing} is taken by the node on line {line}; give this one its own `{key}`");
                    self.refuse(node.span.clone(), cause);
                    break;
                }
            }
        }
    }
}
