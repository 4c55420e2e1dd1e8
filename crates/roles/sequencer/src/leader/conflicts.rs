//! Decides whether an operator's proposal was worked out from facts that have changed since.
//!
//! A proposal names the version of the view that the operator saw. Demanding that very version would starve
//! operators on a busy bank, because log time and other operators change the view too. So a proposal is stale only
//! if a later command changed the part of the view that it depends on. A command conflicts with its own kind, so a
//! second copy of it is always stale.

use tallow_protocol::{Command, Position};

/// A part of the view that operators change.
#[derive(Clone, Copy, Debug)]
enum Subject {
    Freezes,
    TreasuryKeys,
    /// Members, placement and seeds, which are checked against each other.
    Configuration,
}

impl Subject {
    fn of(command: &Command) -> Option<Self> {
        match command {
            Command::Time(_)
            | Command::Rewind(_)
            | Command::FurthestTime(_)
            | Command::Timekeeping(_)
            | Command::OpenDaybook
            | Command::ReopenDays(_)
            | Command::InheritFreezes
            | Command::TimeRegained
            | Command::Restored
            | Command::Audit => None,
            Command::Overdrawn(_) | Command::Unpooled(_) | Command::Attribute(_) | Command::Removed => None,
            // It names the sum to reach, so a second copy changes nothing.
            Command::RaiseLoss(_) | Command::AcceptLoss { .. } => None,
            // It names its pooling, which allows only one.
            Command::Recount(_) => None,
            // It names its loss, and replaces any earlier correction.
            Command::CorrectDeposits(_) => None,
            // It names the hold to end, so a late copy ends no other.
            Command::ResumeMints(_) => None,
            Command::Freeze { .. } => Some(Self::Freezes),
            Command::TreasuryKeys(_) => Some(Self::TreasuryKeys),
            _ => Some(Self::Configuration),
        }
    }
}

/// The position at which each [`Subject`] last changed, or a later one.
#[derive(Debug)]
pub(super) struct Conflicts([Position; 3]);

impl Conflicts {
    /// A new leader does not know what the last change to the view was about, so it assumes every subject.
    pub fn new(version: Position) -> Self {
        Self([version; 3])
    }

    pub fn record(&mut self, position: Position, command: &Command) {
        if let Some(subject) = Subject::of(command) {
            self.0[subject as usize] = position;
        }
    }

    pub fn is_stale(&self, command: &Command, version: Position) -> bool {
        Subject::of(command).is_some_and(|subject| version < self.0[subject as usize])
    }
}
