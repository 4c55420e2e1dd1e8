//! Which certificates no longer count, whatever a node's bundle says.
//!
//! A bundle is a file that an operator copies, so an old one can turn up at any time. Each node therefore merges what
//! its bundle, its own disk and the log tell it into one [`Access`], which never goes back.

use crate::{Fingerprint, NodeId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

/// The certificate authorities that a bank trusts at one step of their rotation.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authorities {
    /// Rises by one with each step. A value below [`Self::FIRST_VERSION`] comes from files of format version 1, which
    /// did not count steps, and cannot be compared with another such value.
    pub version: u64,
    /// The fingerprints of their certificates. The first one issues. It is empty only if nothing is known.
    pub trusted: Vec<Fingerprint>,
}

impl Authorities {
    /// A rotation first trusts a new authority, then issues from it, and then stops trusting the old one.
    pub const STEPS: u64 = 3;
    /// The lowest version that a log records.
    pub const FIRST_VERSION: u64 = Self::STEPS;

    /// One authority and no rotation under way, at the lowest such version that is at least `version`.
    pub fn sole(authority: Fingerprint, version: u64) -> Self {
        Self { version: version.max(Self::FIRST_VERSION).next_multiple_of(Self::STEPS), trusted: vec![authority] }
    }

    /// Whether the version is one that can be compared.
    pub fn is_numbered(&self) -> bool {
        self.version >= Self::FIRST_VERSION
    }

    /// How many steps of the present rotation have been taken.
    pub fn step(&self) -> u64 {
        self.version % Self::STEPS
    }

    /// The state after the first step, which introduces `next`.
    pub fn introduce(&self, next: Fingerprint) -> Self {
        Self { version: self.version + 1, trusted: [&self.trusted[..], &[next]].concat() }
    }

    /// The state after the next step, if a rotation is under way.
    pub fn advance(&self) -> Option<Self> {
        match (self.step(), &self.trusted[..]) {
            (1, &[old, new]) => Some(Self { version: self.version + 1, trusted: vec![new, old] }),
            (2, &[new, _]) if self.is_numbered() => Some(Self { version: self.version + 1, trusted: vec![new] }),
            (2, &[new, _]) => Some(Self { version: 0, trusted: vec![new] }),
            _ => None,
        }
    }

    /// Whether these are known to come after `other`.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.is_numbered() && self.version > other.version
    }

    /// Takes `other` if it is newer. If the two cannot be ordered, trust can only shrink.
    pub fn merge(&mut self, other: &Self) {
        if other.is_newer_than(self) || self.trusted.is_empty() {
            self.clone_from(other);
        } else if !self.is_numbered() && self.trusted.iter().any(|it| other.trusted.contains(it)) {
            self.trusted.retain(|it| other.trusted.contains(it));
        }
    }
}

/// Whose certificates count.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Access {
    /// A certificate from any other authority does not.
    pub authorities: Authorities,
    /// Nodes that were removed, or whose arrival was called off.
    pub revoked: BTreeSet<NodeId>,
}

impl Access {
    /// Adds what another source knows, and says whether that changed anything.
    pub fn merge(&mut self, other: &Self) -> bool {
        let before = (self.authorities.clone(), self.revoked.len());
        self.authorities.merge(&other.authorities);
        self.revoked.extend(&other.revoked);
        before.0 != self.authorities || before.1 != self.revoked.len()
    }

    /// Whether certificates from this authority count.
    pub fn trusts(&self, authority: Fingerprint) -> bool {
        self.authorities.trusted.contains(&authority)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    const A: Fingerprint = Hex([1; 16]);
    const B: Fingerprint = Hex([2; 16]);

    #[test]
    fn the_latest_step_wins_in_whatever_order_they_are_heard() {
        let introduced = Authorities::sole(A, 0).introduce(B);
        let steps: Vec<_> = std::iter::successors(Some(introduced), Authorities::advance).collect();
        assert_eq!(steps.iter().map(|it| it.trusted.clone()).collect::<Vec<_>>(), [vec![A, B], vec![B, A], vec![B]]);
        for (first, second) in (0..3).flat_map(|first| (0..3).map(move |second| (first, second))) {
            let mut known = steps[first].clone();
            known.merge(&steps[second]);
            assert_eq!(known, steps[first.max(second)]);
        }
    }

    #[test]
    fn files_that_count_no_steps_never_widen_trust() {
        let unnumbered = |trusted: &[Fingerprint]| Authorities { version: 0, trusted: trusted.into() };
        let mut known = Authorities::default();
        for (heard, expected) in [(&[B, A][..], &[B, A][..]), (&[B], &[B]), (&[B, A], &[B]), (&[A], &[B]), (&[], &[B])]
        {
            known.merge(&unnumbered(heard));
            assert_eq!(known.trusted, expected);
        }
    }
}
