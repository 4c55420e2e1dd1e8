//! A melt's change (NUT-08).
//!
//! The leading blank outputs get the powers of two of the change, smallest first, and are recorded like any outputs. The
//! spend id pins the blanks but not their order. So a retry, which may have another order, takes the amounts from the
//! records: if it gave them out afresh, one blank could be signed for two amounts.

use super::deal::Deal;
use super::survey::Survey;
use super::{Known, Need, Progress, Stop, terms, within_limit};
use crate::keyring::KeyName;
use crate::work::Decoded;
use tallow_cashu::{BlindedMessage, Code, Denomination};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochNumber, Position, Shelf, Table};

pub(super) struct Change {
    pub amount: u64,
    /// The epoch of each blank.
    epochs: Vec<EpochNumber>,
    /// The blanks to sign, by index and in order, each with its key.
    pub paid: Vec<(usize, KeyName)>,
    /// Present once the melt is known to be a retry.
    survey: Option<Survey>,
}

impl Change {
    /// `None` unless it is a melt that overpays and has enough blanks. Otherwise its blanks are no part of the spend.
    pub fn of(deal: Deal, known: &Known) -> Result<Option<Box<Self>>, Stop> {
        let blanks = deal.blanks();
        if blanks.is_empty() {
            return Ok(None);
        }
        let is_payable = |amount: &u64| (1..=blanks.len()).contains(&(amount.count_ones() as usize));
        let Some(amount) = terms::excess(deal, known).filter(is_payable) else { return Ok(None) };
        within_limit(blanks.len(), Code::TooManyOutputs, "outputs")?;
        terms::distinct_outputs(blanks)?;
        let epochs = blanks.iter().map(|blank| known.epoch_of(&blank.id)).collect::<Result<Vec<_>, _>>()?;
        let names = epochs.iter().zip(Denomination::split(amount));
        let paid = names.map(|(&epoch, denomination)| KeyName { epoch, denomination }).enumerate().collect();
        Ok(Some(Box::new(Self { amount, epochs, paid, survey: None })))
    }

    /// Starts to find which blanks a melt paid for, given that it committed by `found_by`.
    pub fn look_up(&mut self, blanks: &[Decoded], found_by: Position) -> Need {
        let lookup = |(blank, &epoch): (&Decoded, _)| Lookup {
            key: blank.key,
            scope: Scope::Shelf(Shelf { epoch, table: Table::Outputs }),
        };
        let (survey, need) = Survey::start(blanks.iter().zip(&self.epochs).map(lookup).collect(), Some(found_by));
        self.survey = Some(survey);
        need
    }

    pub fn is_looking_up(&self) -> bool {
        self.survey.is_some()
    }

    /// Follows [`Change::look_up`]. Once it returns `None`, `paid` is as the records have it.
    pub fn advance(&mut self, progress: Progress) -> Result<Option<Need>, Stop> {
        let survey = self.survey.as_mut().expect("the blanks are being looked up");
        if let Some(need) = survey.advance(progress) {
            return Ok(Some(need));
        }
        // A wallet may since have used a spare blank in another spend. No amount is given twice, so in the first request's
        // order those come too late.
        let mut owed = self.amount;
        self.paid.clear();
        for (index, answer) in survey.answers.iter().enumerate() {
            match answer {
                Answer::Found(record) if owed & record.denomination.amount() != 0 => {
                    owed -= record.denomination.amount();
                    self.paid.push((index, KeyName { epoch: record.epoch, denomination: record.denomination }));
                }
                Answer::Found(_) | Answer::Absent => {}
                Answer::Archived | Answer::Tombstone => return Err(Doubt::TooOld.into()),
                Answer::Unavailable => return Err(Doubt::Unavailable.into()),
            }
        }
        // Anything still owed was lost with an accepted loss, and nothing says which blank had it.
        Ok(None)
    }

    /// The blanks to sign, with their amounts.
    pub fn outputs(&self, deal: Deal) -> Vec<BlindedMessage> {
        let output = |(index, name): &(usize, KeyName)| BlindedMessage {
            amount: name.denomination.amount(),
            ..deal.blanks()[*index]
        };
        self.paid.iter().map(output).collect()
    }
}
