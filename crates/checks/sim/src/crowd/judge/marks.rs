//! The checks on the treasury's marks.

use super::Judge;
use crate::Violation;
use crate::observer::Log;
use crate::report::require;
use tallow_cashu::treasury::SignedMark;
use tallow_protocol::{Generation, LastSeen, Mark};
use tallow_wallet::CoreSystem;

fn commit(mark: &SignedMark) -> Mark {
    mark.decode::<LastSeen>().expect("a mark names a commit").mark
}

impl Judge<'_> {
    /// A new mark covers the one that was shown for it, unless an operator has accepted an unknown loss in between.
    pub(super) fn check_mark(&self, seen: Option<&SignedMark>, new: &SignedMark) -> Result<(), Violation> {
        let observer = &self.world.observer;
        require!(
            observer.receipt_keys().any(|key| CoreSystem::is_signed_by(&key, new)),
            WrongAnswer,
            "the bank has not signed {new:?}"
        );
        let (seen, new) = (seen.map(commit).unwrap_or_default(), commit(new));
        let accounts_for = |log: &Log| {
            // Only its hash shows a term that an image wrote twice, and the leader may have that on its disk alone.
            let is_it = |own: Mark| own == seen || observer.excuses.has_image() && own.term == seen.term;
            seen.position <= new.position && log.mark_at(seen.position).is_some_and(is_it)
                || log.ledger_at(new.position).has_given_up(&seen)
        };
        require!(observer.tree.holding(new).any(accounts_for), Forgotten, "the mark {seen:?} was passed for {new:?}");
        Ok(())
    }

    /// Whether the bank has ever been in a generation that does not descend from this mark's.
    pub(super) fn may_be_rival(&self, seen: &SignedMark) -> bool {
        let generation = commit(seen).generation();
        let lacks =
            |log: &Log| (1..=log.position()).filter_map(|at| log.mark_at(at)).all(|it| it.generation() != generation);
        let mut recovered = self.world.observer.tree.branches.iter();
        generation != Generation::default()
            && recovered.any(|log| log.head().generation() != Generation::default() && lacks(log))
    }
}
