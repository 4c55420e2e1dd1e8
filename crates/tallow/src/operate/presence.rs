//! Tells a node that is down from one that is only out of this computer's reach.

use crate::probe;
use tallow_protocol::{Member, NodeId};
use tallow_setup::{Plan, PlannedNode};

/// A member, and where the plan has it.
pub type Node<'a> = (NodeId, &'a PlannedNode);

pub enum Presence {
    /// Its metrics.
    Up(String),
    /// It gives no metrics, but a peer hears it.
    Hidden,
    /// Nobody hears it.
    Silent,
}

/// Those of the members that the plan has.
pub fn planned<'a>(plan: &'a Plan, members: &[Member]) -> Vec<Node<'a>> {
    members.iter().filter_map(|member| Some((member.id, plan.node(&member.name)?))).collect()
}

/// The metrics of each node that gives them. Its predecessor may be answering at its address.
pub fn metrics<'a>(nodes: impl Iterator<Item = &'a PlannedNode> + Clone) -> Vec<Option<String>> {
    let pages = probe::ask(nodes.clone().map(|node| node.metrics_address.as_str()), "/metrics");
    let is_own = |node: &PlannedNode, page: &str| page.contains(&format!("tallow_info{{node=\"{}\"", node.name));
    nodes.zip(pages).map(|(node, page)| page.map(|(_, page)| page).filter(|page| is_own(node, page))).collect()
}

pub fn look(nodes: &[Node]) -> Vec<Presence> {
    let pages = metrics(nodes.iter().map(|(_, node)| *node));
    let judge = |((id, _), page): (&Node, &Option<String>)| {
        let sample = format!("tallow_peer_heard{{id=\"{}\"", id.0);
        match page {
            Some(page) => Presence::Up(page.clone()),
            None if pages.iter().flatten().any(|page| page.contains(&sample)) => Presence::Hidden,
            None => Presence::Silent,
        }
    };
    nodes.iter().zip(&pages).map(judge).collect()
}
