//! Who may act on the bank besides its nodes, and which program those nodes are to run.

use crate::{NodeId, Switch};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use std::ops::Range;
use tallow_cashu::Point;

/// The id in the certificate of `admin/`.
pub const ADMIN: NodeId = NodeId(u32::MAX);
/// The id in the certificate of `auditor/`.
pub const AUDITOR: NodeId = NodeId(u32::MAX - 1);

/// A part of the [`View`]. Every bank begins with the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Controls {
    /// The keys that may read the feeds, besides the treasury's.
    pub feed_keys: Vec<Point>,
    /// The operators who have a certificate of their own.
    pub operators: Vec<NamedOperator>,
    /// The latest upgrade.
    pub switch: Option<Switch>,
    /// The seeds that operators have given up for lost. Signers are ready without them.
    pub lost_seeds: Vec<crate::Fingerprint>,
    /// The lowest `key_number` that an archive may have.
    pub archive_key_min: u32,
    /// The operators whose removal a recovery has kept, though the log had lost it.
    pub removed_operators: BTreeSet<NodeId>,
    /// The treasury's former keys. No recovery brings one back.
    pub replaced_keys: BTreeSet<Point>,
    /// The same for the feeds.
    pub replaced_feed_keys: BTreeSet<Point>,
    /// Whether the log has had [`Command::InheritFreezes`](crate::Command::InheritFreezes).
    pub inherits_freezes: bool,
}

impl Controls {
    /// What the log calls the holder of a command's certificate.
    pub fn name_of(&self, id: NodeId) -> String {
        match self.operators.iter().find(|operator| operator.id == id) {
            Some(operator) => operator.name.clone(),
            None if id == ADMIN => "admin".into(),
            None if id == AUDITOR => "auditor".into(),
            // The entry that named it may have been lost with the end of the log.
            None => format!("operator {id}"),
        }
    }
}

/// An operator whose certificate nobody shares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamedOperator {
    /// One of [`Self::IDS`]. It is drawn at random, so that a log that has lost its end does not give it out again.
    pub id: NodeId,
    /// For people.
    pub name: String,
}

impl NamedOperator {
    /// Far above any node's id.
    pub const IDS: Range<u32> = 1 << 31..AUDITOR.0;
    const COUNT_MAX: usize = 200;

    /// Refuses a name that could not be a folder's, or could pass for another's in the list of changes.
    pub fn check_name(name: &str) -> Result<(), String> {
        let is_alphanumeric = |it: char| it.is_ascii_lowercase() || it.is_ascii_digit();
        let is_plain = name.chars().all(|it| is_alphanumeric(it) || ".-_@".contains(it));
        if !is_plain || !name.starts_with(is_alphanumeric) || name.len() > 64 {
            return Err("a name has 1 to 64 of a-z, 0-9 and .-_@, and begins with a letter or a digit".into());
        }
        if ["admin", "auditor"].contains(&name) { Err(format!("the name {name} is taken by {name}/")) } else { Ok(()) }
    }

    /// Checks a list for [`Command::Operators`](crate::Command::Operators).
    pub fn check_list(operators: &[Self], revoked: &BTreeSet<NodeId>) -> Result<(), String> {
        if operators.len() > Self::COUNT_MAX {
            return Err(format!("a bank has at most {} named operators", Self::COUNT_MAX));
        }
        let (mut ids, mut names) = (BTreeSet::new(), BTreeSet::new());
        for Self { id, name } in operators {
            Self::check_name(name)?;
            if !Self::IDS.contains(&id.0) || revoked.contains(id) || !ids.insert(id) || !names.insert(name) {
                return Err(format!("the name {name} or the id {id} is not free; run this again"));
            }
        }
        Ok(())
    }
}
