//! The look-ups that tasks are waiting for, and what has been answered of each so far.

use crate::TaskId;
use crate::task::{Progress, Reading};
use smallvec::SmallVec;
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::{Map, Position};

/// While more spends than this turn out to have been seen before, each first asks about one input alone.
const RETRY_SHARE_HIGH: f32 = 0.25;
/// The weight of one spend in that share.
const RETRY_SHARE_STEP: f32 = 1.0 / 256.0;

pub(super) type RoundId = u64;
/// Places in a round's list of look-ups, in rising order.
pub(super) type Indexes = SmallVec<[u16; 16]>;

/// What a task wants to know.
pub(crate) struct Query {
    pub task: TaskId,
    pub lookups: Vec<Lookup>,
    /// The first so many are a spend's inputs. A record of any of them settles the spend, so the rest are not needed.
    pub input_count: usize,
    /// A store waits briefly to reach this position.
    pub position_min: Position,
    /// Whether the task has had an answer that should have been enough.
    pub is_repeat: bool,
}

pub(super) struct Round {
    pub query: Query,
    /// An answer is [`Answer::Unavailable`] until a store gives another.
    reading: Reading,
    open: usize,
    /// Whether all but the first look-up are waiting for its answer.
    is_held_back: bool,
}

#[derive(Default)]
pub(super) struct Rounds {
    rounds: Map<RoundId, Round>,
    last_id: RoundId,
    retry_share: f32,
}

/// What follows from an answer.
pub(super) enum Sequel {
    /// The task can go on.
    Ready(TaskId, Progress),
    /// These look-ups are now due.
    Ask(Indexes),
    /// Others are still out, or the round is over.
    Nothing,
}

impl Rounds {
    /// Begins a round, and returns the look-ups that are due.
    pub fn begin(&mut self, query: Query) -> (RoundId, Indexes) {
        let open = query.lookups.len();
        // This costs a new payment one more round trip, and spares a retry all but one store.
        let is_held_back = query.input_count > 0 && open > 1 && self.retry_share > RETRY_SHARE_HIGH;
        let reading = Reading { answers: vec![Answer::Unavailable; open], absent_at: Position::MAX, found_by: 0 };
        self.last_id += 1;
        self.rounds.insert(self.last_id, Round { query, reading, open, is_held_back });
        (self.last_id, indexes(0, if is_held_back { 1 } else { open }))
    }

    pub fn get(&self, id: RoundId) -> Option<&Round> {
        self.rounds.get(&id)
    }

    pub fn retain(&mut self, is_alive: impl Fn(TaskId) -> bool) {
        self.rounds.retain(|_, round| is_alive(round.query.task));
    }

    /// Takes in one store's answers, which it found between the two positions.
    pub fn fill(
        &mut self,
        id: RoundId,
        answers: impl Iterator<Item = (u16, Answer)>,
        (before, after): (Position, Position),
    ) -> Sequel {
        let Some(round) = self.rounds.get_mut(&id) else {
            answers.for_each(drop);
            return Sequel::Nothing;
        };
        let (reading, mut is_settled) = (&mut round.reading, false);
        for (index, answer) in answers.map(|(index, answer)| (usize::from(index), answer)) {
            match answer {
                Answer::Unavailable => continue,
                _ if reading.answers[index] != Answer::Unavailable => continue,
                Answer::Absent | Answer::Archived => reading.absent_at = reading.absent_at.min(before),
                Answer::Found(_) | Answer::Tombstone => reading.found_by = reading.found_by.max(after),
            }
            is_settled |= index < round.query.input_count && matches!(answer, Answer::Found(_));
            reading.answers[index] = answer;
            round.open -= 1;
        }
        if round.open > 0 && !is_settled {
            let is_released = round.open < reading.answers.len() && std::mem::take(&mut round.is_held_back);
            return if is_released { Sequel::Ask(indexes(1, reading.answers.len())) } else { Sequel::Nothing };
        }
        let Round { query, reading, .. } = self.rounds.remove(&id).expect("it was just seen");
        if query.input_count > 0 {
            self.retry_share += RETRY_SHARE_STEP * (f32::from(is_settled) - self.retry_share);
        }
        Sequel::Ready(query.task, Progress::Read(reading))
    }
}

impl Round {
    pub fn is_open(&self, index: u16) -> bool {
        self.reading.answers[usize::from(index)] == Answer::Unavailable
    }
}

fn indexes(start: usize, end: usize) -> Indexes {
    (start..end).map(|index| index.try_into().expect("a request has a few thousand keys at most")).collect()
}
