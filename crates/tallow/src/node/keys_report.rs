//! What a node tells operators about its keys, as one line of its metrics. It holds fingerprints only.
//!
//! This is how a command finds out that its vault is old when that vault can no longer connect.

use tallow_protocol::{Authorities, Fingerprint, Metrics, NodeId};

#[derive(Clone, Debug, PartialEq)]
pub struct KeysReport {
    pub bank: Fingerprint,
    pub id: NodeId,
    pub authorities: Authorities,
    pub seeds: Vec<Fingerprint>,
    /// The nodes that it knows to have been removed.
    pub revoked: Vec<NodeId>,
    /// Whether a copy of new keys to its machine would erase its data.
    pub has_data_among_bundles: bool,
}

impl KeysReport {
    pub fn add_to(&self, metrics: &mut Metrics) {
        let join = |list: &[Fingerprint]| list.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ");
        metrics
            .gauge("keys", "Fingerprints of the authorities that it trusts, and of a signer's seeds.", 1.0)
            .label("bank", self.bank)
            .label("id", self.id)
            .label("authorities_version", self.authorities.version)
            .label("authorities", join(&self.authorities.trusted))
            .label("seeds", join(&self.seeds))
            .label("revoked", self.revoked.iter().map(ToString::to_string).collect::<Vec<_>>().join(" "))
            .label("data_among_bundles", self.has_data_among_bundles);
    }

    /// Finds it in a page of metrics. No value has a character that would be escaped.
    pub fn parse(page: &str) -> Option<Self> {
        let (labels, _) = page.lines().find_map(|line| line.strip_prefix("tallow_keys{"))?.split_once('}')?;
        let label = |name| labels.split(',').find_map(|label| label.strip_prefix(name)?.strip_prefix("=\""));
        let value = |name| label(name)?.strip_suffix('"');
        let list = |name| value(name)?.split_whitespace().map(|each| each.parse().ok()).collect::<Option<_>>();
        Some(Self {
            bank: value("bank")?.parse().ok()?,
            id: NodeId(value("id")?.parse().ok()?),
            authorities: Authorities {
                version: value("authorities_version")?.parse().ok()?,
                trusted: list("authorities")?,
            },
            seeds: list("seeds")?,
            revoked: value("revoked").unwrap_or("").split_whitespace().flat_map(str::parse).map(NodeId).collect(),
            has_data_among_bundles: value("data_among_bundles") == Some("true"),
        })
    }
}
