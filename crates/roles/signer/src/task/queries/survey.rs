//! Looks keys up until "absent" is an answer.
//!
//! A record that is found is the answer, from any store. A key counts as absent only if it was absent at or after
//! two positions: one that the leader confirmed after the request arrived, so that nothing once seen is later denied;
//! and that of every record found, so that no spend is reported by halves.

use crate::task::{Need, Progress, unexpected};
use tallow_protocol::Position;
use tallow_protocol::message::read::{Answer, Lookup};

#[derive(Default)]
pub(in crate::task) struct Survey {
    lookups: Vec<Lookup>,
    /// One for each look-up. They are final once [`Survey::advance`] returns `None`.
    pub answers: Vec<Answer>,
    /// Every key that is still absent was unwritten as of this position.
    pub absent_at: Position,
    /// Every record that it has found was written by this position.
    pub found_by: Position,
    confirmed: Option<Position>,
    /// Whether the second half of the look-ups seeks the same coins as the first, in another place. A record in either place
    /// then answers both, so the other's absence needs no leader.
    pub is_paired: bool,
}

impl Survey {
    pub fn start(lookups: Vec<Lookup>, confirmed: Option<Position>) -> (Self, Need) {
        let need = Need::Read(lookups[..].into(), confirmed.unwrap_or(0));
        (Self { answers: vec![Answer::Absent; lookups.len()], lookups, confirmed, ..Self::default() }, need)
    }

    /// Looks up records that were written together with ones that this survey found. It needs no leader.
    pub fn follow(&self, lookups: Vec<Lookup>) -> (Self, Need) {
        Self::start(lookups, Some(self.found_by))
    }

    pub fn advance(&mut self, progress: Progress) -> Option<Need> {
        match progress {
            Progress::Read(reading) => {
                let open = self.answers.iter_mut().filter(|answer| **answer == Answer::Absent);
                open.zip(reading.answers).for_each(|(answer, read)| *answer = read);
                if self.is_paired {
                    let (first, second) = self.answers.split_at_mut(self.lookups.len() / 2);
                    first.iter_mut().zip(second).for_each(|(first, second)| share_record(first, second));
                }
                self.absent_at = reading.absent_at;
                self.found_by = self.found_by.max(reading.found_by);
            }
            Progress::Refreshed(position) => self.confirmed = Some(position),
            _ => unexpected(&progress),
        }
        if !self.answers.contains(&Answer::Absent) {
            // A zone that was cut off through a recovery may have archived an epoch that the bank still spends.
            return (self.confirmed.is_none() && self.answers.contains(&Answer::Archived)).then_some(Need::Refresh);
        }
        let Some(confirmed) = self.confirmed else { return Some(Need::Refresh) };
        let position_min = confirmed.max(self.found_by);
        let open = self.lookups.iter().zip(&self.answers).filter(|(_, answer)| **answer == Answer::Absent);
        (self.absent_at < position_min).then(|| Need::Read(open.map(|(lookup, _)| *lookup).collect(), position_min))
    }
}

fn share_record(first: &mut Answer, second: &mut Answer) {
    match (&*first, &*second) {
        (Answer::Found(_) | Answer::Tombstone, Answer::Absent) => second.clone_from(first),
        (Answer::Absent | Answer::Archived, Answer::Found(_)) => first.clone_from(second),
        _ => {}
    }
}
