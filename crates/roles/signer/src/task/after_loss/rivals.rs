//! Tells whether a spend whose inputs are held by others was answered in a history that the bank has since merged.
//!
//! A merge leaves [stand-ins](displaced) for such a spend. The search first asks for those that follow from the spend and the
//! coin's holder. Release 0.6.0 may have noted the spend beside an earlier holder, so it then tries each [`Taker`] of the coin.

use crate::task::{Need, Progress, unexpected};
use std::mem::take;
use tallow_cashu::SpendId;
use tallow_protocol::displaced::{self, Taker};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{Position, Record};

pub(in crate::task) struct RivalSearch {
    spend: SpendId,
    /// The look-ups of the read that is under way.
    open: Vec<Lookup>,
    /// The look-ups of the read after that.
    next: Vec<Lookup>,
    /// The inputs' records were written by this position, and so was every stand-in for them.
    position: Position,
    /// Whether the spend's outputs are on record without its name. Release 0.6.0 may then have noted it beside a holder
    /// that no record names either.
    is_ambiguous: bool,
}

/// Where a search stands after a read.
pub(in crate::task) enum Finding {
    /// It needs [another read](RivalSearch::read).
    Unfinished,
    /// The spend had been answered by this position.
    Displaced(Position),
    /// The spend never took any of its inputs.
    Outspent,
    /// No record can tell.
    Ambiguous,
    Unavailable,
}

impl RivalSearch {
    /// `held` are the records that other spends have left of the inputs of `spend`.
    pub fn new<'a>(
        held: impl Iterator<Item = &'a Record> + Clone,
        spend: SpendId,
        position: Position,
        is_ambiguous: bool,
    ) -> Self {
        let open = held.clone().flat_map(|held| lookups(held, spend)).collect();
        let held = held.filter(|held| lookups(held, spend).next().is_some());
        Self { spend, open, next: held.map(Taker::first_lookup).collect(), position, is_ambiguous }
    }

    pub fn read(&self) -> Need {
        Need::Read(self.open[..].into(), self.position)
    }

    pub fn advance(&mut self, progress: Progress) -> Finding {
        let Progress::Read(reading) = progress else { unexpected(&progress) };
        let shows_spend = |(lookup, answer): (&Lookup, &Answer)| {
            matches!((lookup.scope, answer), (Scope::EpochTable(_), Answer::Found(_)))
        };
        if self.open.iter().zip(&reading.answers).any(shows_spend) {
            return Finding::Displaced(reading.found_by.max(self.position));
        }
        if reading.absent_at < self.position {
            return Finding::Unfinished;
        }
        for (lookup, answer) in self.open.iter().zip(reading.answers) {
            let record = match answer {
                Answer::Absent => continue,
                Answer::Found(record) => record,
                _ => return Finding::Unavailable,
            };
            self.next.extend(Taker::read(&record).into_iter().flat_map(|taker| lookups(&taker.serial(), self.spend)));
            self.next.extend(record.key.next_kin().map(|key| Lookup { key, ..*lookup }));
        }
        self.open = take(&mut self.next);
        match self.open.is_empty() {
            false => Finding::Unfinished,
            true if self.is_ambiguous => Finding::Ambiguous,
            true => Finding::Outspent,
        }
    }
}

fn lookups(held: &Record, spend: SpendId) -> impl Iterator<Item = Lookup> + use<> {
    displaced::rival(held, spend).map(|it| Lookup { key: it.key, scope: Scope::EpochTable(it.epoch_table()) })
}
