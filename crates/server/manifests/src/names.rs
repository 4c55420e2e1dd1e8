//! The names and labels by which the objects find each other.

use k8s_openapi::apimachinery::pkg::apis::meta::v1::LabelSelector;
use std::collections::BTreeMap;
use tallow_protocol::Role;
use tallow_setup::PlannedNode;

pub type Labels = BTreeMap<String, String>;

/// The key of the label that has a node's role.
pub const ROLE: &str = "tallow/role";
/// The key of the label that says whether an autoscaler starts and stops a node.
pub const SCALED: &str = "tallow/scaled";
/// The key of the label by which a namespace may reach the nodes.
pub const ACCESS: &str = "tallow/access";
/// The name of a container's port for other nodes or, on a gateway, for the public.
pub const MAIN_PORT: &str = "main";
pub const METRICS_PORT: &str = "metrics";
/// The name of the volume that has a node's data.
pub const DATA: &str = "data";

pub fn labels<const N: usize>(pairs: [(&str, &str); N]) -> Labels {
    pairs.into_iter().map(|(key, value)| (key.into(), value.into())).collect()
}

pub fn of_bank() -> Labels {
    labels([("app.kubernetes.io/name", "tallow")])
}

/// Those of a node's StatefulSet, and of all that belongs to it.
pub fn of_set(node: &PlannedNode) -> Labels {
    let own = [
        (ROLE, node.role.name()),
        ("tallow/zone", &node.zone),
        (SCALED, if node.may_stop() { "true" } else { "false" }),
    ];
    [of_bank(), labels(own), only_set(node)].into_iter().flatten().collect()
}

/// Just enough to select the pods of a node's StatefulSet.
pub fn only_set(node: &PlannedNode) -> Labels {
    labels([("tallow/set", &crate::pod_of(node).set)])
}

pub fn matching(labels: Labels) -> LabelSelector {
    LabelSelector { match_labels: Some(labels), match_expressions: None }
}

/// The name of a node's Secret, and of the volume that mounts it.
pub fn bundle(node: &PlannedNode) -> String {
    format!("bundle-{}", node.name)
}

/// A cloud grants the archive to one service account, and the signers' keys to another.
pub fn account(role: Role) -> &'static str {
    if matches!(role, Role::Sequencer | Role::Store) { "archive" } else { role.name() }
}
