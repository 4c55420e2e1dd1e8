//! The entry at which every node moves to another program.

use crate::Fingerprint;
use borsh::{BorshDeserialize, BorshSerialize};
use std::fmt;

/// What orders programs. Two builds of one source have the same release, and different fingerprints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release {
    /// The major, minor and patch version.
    pub version: [u32; 3],
    /// The version of the messages between nodes.
    pub wire: u16,
}

impl Release {
    /// Whether it is that release or a later one, and so reads all that the other has written.
    pub fn covers(self, other: Self) -> bool {
        self.version >= other.version && self.wire >= other.wire
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.version;
        write!(f, "{major}.{minor}.{patch}")
    }
}

/// Tells every node to run a program. Earlier releases read it from their peers and their disks, so its encoding never changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Switch {
    /// Orders switches. A node that starts may replay earlier ones, and must not go back with them.
    pub number: u64,
    /// A hash of the new program's file.
    pub to: Fingerprint,
    /// That program's release.
    pub release: Release,
}

impl Switch {
    /// Whether a program of this release may stay in place of the named one, as a later one that was installed by hand does.
    pub fn yields_to(&self, release: Release) -> bool {
        release != self.release && release.covers(self.release)
    }

    /// Puts it in the place of `known` if it is later, and says whether it was.
    pub fn merge_into(self, known: &mut Option<Self>) -> bool {
        let is_later = known.as_ref().is_none_or(|known| known.number < self.number);
        if is_later {
            *known = Some(self);
        }
        is_later
    }
}

/// A switch of format 5, which lists the programs that are to be left, and names no release.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListedSwitch {
    number: u64,
    from: Vec<Fingerprint>,
    to: Fingerprint,
}

/// It lists only programs of format 5, so it yields to every later one.
impl From<ListedSwitch> for Switch {
    fn from(ListedSwitch { number, to, .. }: ListedSwitch) -> Self {
        Self { number, to, release: Release::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    #[test]
    fn a_node_skips_the_switches_that_it_missed_and_never_replays_one() {
        let switch = |number| Switch { number, to: Hex([1; 16]), release: Release::default() };
        let mut known = None;
        assert_eq!([2, 3, 1].map(|number| switch(number).merge_into(&mut known)), [true, true, false]);
        assert_eq!(known, Some(switch(3)));
    }
}
