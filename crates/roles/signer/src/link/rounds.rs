//! The look-ups that tasks are waiting for, and what has been answered of each so far.

use crate::TaskId;
use crate::compact::{ById, Few};
use crate::task::{Progress, Reading};
use smallvec::{SmallVec, smallvec};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{Class, Position};

pub(super) type RoundId = u64;
/// Places in a round's list of look-ups, in rising order.
pub(super) type Indexes = SmallVec<[u16; 16]>;

/// What a task wants to know.
pub(crate) struct Query {
    pub task: TaskId,
    pub class: Class,
    pub lookups: Few<Lookup>,
    /// The first so many are a spend's inputs. A record of any of them settles the spend, so the rest are not needed.
    pub input_count: usize,
    /// A store waits briefly to reach this position.
    pub position_min: Position,
}

pub(super) struct Round {
    pub query: Query,
    /// An answer is [`Answer::Unavailable`] until a store gives another.
    reading: Reading,
    open: usize,
}

#[derive(Default)]
pub(super) struct Rounds {
    rounds: ById<Round>,
    last_id: RoundId,
}

impl Rounds {
    /// Begins a round, and returns the places of all its look-ups.
    pub fn begin(&mut self, query: Query) -> (RoundId, Indexes) {
        let open = query.lookups.len();
        let reading = Reading { answers: smallvec![Answer::Unavailable; open], absent_at: Position::MAX, found_by: 0 };
        self.last_id += 1;
        self.rounds.insert(self.last_id, Round { query, reading, open });
        (self.last_id, (0..open.try_into().expect("a request has a few thousand keys at most")).collect())
    }

    pub fn get(&self, id: RoundId) -> Option<&Round> {
        self.rounds.get(&id)
    }

    pub fn retain(&mut self, is_alive: impl Fn(TaskId) -> bool) {
        self.rounds.retain(|_, round| is_alive(round.query.task));
    }

    /// Takes in one store's answers, which it found between the two positions. Returns the task, if it can go on.
    pub fn fill(
        &mut self,
        id: RoundId,
        answers: impl Iterator<Item = (u16, Answer)>,
        (before, after): (Position, Position),
    ) -> Option<(TaskId, Progress)> {
        let Some(round) = self.rounds.get_mut(&id) else {
            answers.for_each(drop);
            return None;
        };
        let (reading, mut is_settled, mut is_unrestored) = (&mut round.reading, false, false);
        for (index, answer) in answers.map(|(index, answer)| (usize::from(index), answer)) {
            match answer {
                Answer::Unavailable => continue,
                Answer::Unrestored => {
                    is_unrestored = true;
                    continue;
                }
                _ if reading.answers[index] != Answer::Unavailable => continue,
                Answer::Absent | Answer::Archived => reading.absent_at = reading.absent_at.min(before),
                Answer::Found(_) | Answer::Tombstone => reading.found_by = reading.found_by.max(after),
            }
            if matches!(round.query.lookups[index].scope, Scope::Kin(_)) {
                reading.absent_at = reading.absent_at.min(before);
            }
            is_settled |= index < round.query.input_count && matches!(answer, Answer::Found(_));
            reading.answers[index] = answer;
            round.open -= 1;
        }
        let is_answered = round.open == 0 || is_settled;
        if !is_answered && !is_unrestored {
            return None;
        }
        let Round { query, reading, .. } = self.rounds.remove(&id).expect("it was just seen");
        Some((query.task, if is_answered { Progress::Read(reading) } else { Progress::Unrestored }))
    }
}

impl Round {
    pub fn is_open(&self, index: u16) -> bool {
        self.reading.answers[usize::from(index)] == Answer::Unavailable
    }
}
