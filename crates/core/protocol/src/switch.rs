//! The entry at which every node moves to another program.

use crate::Fingerprint;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

/// Tells the nodes that run one of the programs `from` to run `to`. A program is known by a hash of its file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Switch {
    /// Orders switches. A node that starts may replay earlier ones, and must not go back with them.
    pub number: u64,
    /// Every program that the bank has left. One that an operator has installed by hand since is not among them.
    pub from: BTreeSet<Fingerprint>,
    /// The new program.
    pub to: Fingerprint,
}

impl Switch {
    /// The switch that follows `last`, in a bank whose nodes are `running` these programs.
    ///
    /// It also leaves all that `last` did, since a machine may still start with the program that was first installed.
    pub fn after(last: Option<&Self>, number: u64, running: &BTreeSet<Fingerprint>, to: Fingerprint) -> Self {
        let left = last.into_iter().flat_map(|last| last.from.iter().chain([&last.to]));
        Self { number, from: left.chain(running).copied().filter(|program| *program != to).collect(), to }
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

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    #[test]
    fn a_node_skips_the_switches_that_it_missed_and_never_replays_one() {
        let [a, b, c] = [1, 2, 3].map(|byte| Hex([byte; 16]));
        let first = Switch::after(None, 1, &[a].into(), b);
        let second = Switch::after(Some(&first), 2, &[b].into(), c);
        let back = Switch::after(Some(&second), 3, &[c].into(), b);
        assert_eq!((&second.from, &back.from), (&[a, b].into(), &[a, c].into()));
        let mut known = None;
        assert_eq!([second, back.clone(), first].map(|it| it.merge_into(&mut known)), [true, true, false]);
        assert_eq!(known, Some(back));
    }
}
