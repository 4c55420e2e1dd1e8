//! Which operator made each change.
//!
//! The leader appends an [`Attribution`] just before each command of an operator, with the name from the certificate. A
//! new leader may cut the log between the two, so it counts only if the very next entry is a command.

use crate::{Attribution, Command, Position, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;

/// A change that has taken effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoggedChange {
    /// Counts from one, without gaps.
    pub number: u64,
    /// Of its command.
    pub position: Position,
    /// Log time.
    pub time: Timestamp,
    /// Who made it, and what it was.
    pub attribution: Attribution,
}

/// The latest changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Changes {
    /// Oldest first.
    pub latest: VecDeque<LoggedChange>,
    announced: Option<(Position, Attribution)>,
}

impl Changes {
    /// The ledger goes with every status, so it keeps no more than this.
    pub const KEPT: usize = 1000;

    pub(crate) fn apply(&mut self, position: Position, time: Timestamp, command: &Command) {
        if let Command::Attribute(attribution) = command {
            self.announced = Some((position + 1, Attribution::clone(attribution)));
        } else if let Some((_, attribution)) = self.announced.take().filter(|(due, _)| *due == position) {
            self.record(position, time, attribution);
        }
    }

    pub(crate) fn record(&mut self, position: Position, time: Timestamp, attribution: Attribution) {
        let number = self.latest.back().map_or(1, |last| last.number + 1);
        self.latest.push_back(LoggedChange { number, position, time, attribution });
        self.latest.drain(..self.latest.len().saturating_sub(Self::KEPT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attribution_counts_only_with_its_command_and_the_oldest_go() {
        let by = |name: &str| Command::Attribute(Attribution { operator: name.into(), change: String::new() }.into());
        let mut changes = Changes::default();
        changes.apply(1, 0, &by("ann"));
        // Position 2 opens another leader's term.
        changes.apply(3, 0, &Command::Time(1));
        assert_eq!(changes, Changes::default());
        for position in (4..).step_by(2).take(Changes::KEPT + 1) {
            changes.apply(position, 0, &by("bob"));
            changes.apply(position + 1, 0, &Command::SetAtRisk(None));
        }
        assert_eq!((changes.latest.len(), changes.latest[0].number, changes.latest[0].position), (Changes::KEPT, 2, 7));
    }
}
