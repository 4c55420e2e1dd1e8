//! A melt's change (NUT-08).
//!
//! The leading blank outputs get the powers of two of the change, smallest first, and are recorded like any outputs. The
//! spend id pins the blanks but not their order, and if a retry gave the amounts out afresh, one blank could be signed for
//! two. So the melt also records which blank got which amount, in the epoch [`CHANGE`], and a retry goes by that alone.
//! The outputs' own records would not do: they can be archived before the inputs', and do not say which spend paid for them.

use super::deal::{self, Deal};
use super::survey::Survey;
use super::{Known, Need, Progress, Stop, terms, within_limit};
use crate::keyring::KeyName;
use crate::work::Decoded;
use tallow_cashu::{BlindedMessage, Code, Denomination, Refusal, SpendId};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::read::Answer;
use tallow_protocol::{CHANGE, EpochNumber, Kind, Position, Write};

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
        // The spend id does not cover an input's kind, but the fee, and so the change, depends on it.
        if deal.inputs().iter().any(|input| input.backing.coin().is_none()) {
            return Err(Refusal::new(Code::ProofInvalid, "a melt with blank outputs takes only coins").into());
        }
        let is_payable = |amount: &u64| (1..=blanks.len()).contains(&(amount.count_ones() as usize));
        let inputs = deal.inputs().iter().map(|input| known.epoch_of(&input.id)).collect::<Result<Vec<_>, _>>()?;
        let fee = terms::fee_of(deal, inputs, known);
        let Some(amount) = terms::excess(deal, fee).filter(is_payable) else { return Ok(None) };
        within_limit(blanks.len(), Code::TooManyOutputs, "outputs")?;
        terms::distinct_outputs(blanks)?;
        let epochs = blanks.iter().map(|blank| known.epoch_of(&blank.id)).collect::<Result<Vec<_>, _>>()?;
        let names = epochs.iter().zip(Denomination::split(amount));
        let paid = names.map(|(&epoch, denomination)| KeyName { epoch, denomination }).enumerate().collect();
        Ok(Some(Box::new(Self { amount, epochs, paid, survey: None })))
    }

    /// The record of who gets what. Its witness has each paid blank's rank among the blanks' keys, smallest amount first.
    pub fn allotment(&self, blanks: &[Decoded], spend: &SpendId, known: &Known) -> Write {
        let rank =
            |(index, _): &(usize, KeyName)| blanks.iter().filter(|it| it.key < blanks[*index].key).count() as u16;
        let witness = Some(self.paid.iter().map(rank).flat_map(u16::to_le_bytes).collect());
        let denomination = Denomination::of(1).expect("one is a power of two");
        Write { epoch: CHANGE, key: known.secrets.change_key(spend), kind: Kind::Coin, denomination, witness }
    }

    /// Starts to read the allotment of a melt that committed by `found_by`.
    pub fn look_up(&mut self, allotment: &Write, found_by: Position) -> Need {
        let (survey, need) = Survey::start(vec![deal::lookup(allotment)], Some(found_by));
        self.survey = Some(survey);
        need
    }

    pub fn is_looking_up(&self) -> bool {
        self.survey.is_some()
    }

    /// Follows [`Change::look_up`]. Once it returns `None`, `paid` is as the allotment has it.
    pub fn advance(&mut self, progress: Progress, blanks: &[Decoded]) -> Result<Option<Need>, Stop> {
        let survey = self.survey.as_mut().expect("the allotment is being looked up");
        if let Some(need) = survey.advance(progress) {
            return Ok(Some(need));
        }
        // If an accepted loss took the allotment, no change is given here. Restore signs whatever outputs are left.
        let ranks = if let [Answer::Found(record)] = &survey.answers[..] { record.witness.as_deref() } else { None };
        let mut by_rank = Vec::from_iter(0..blanks.len());
        by_rank.sort_unstable_by_key(|index| blanks[*index].key);
        let paid = |(rank, denomination): (&[u8; 2], _)| {
            let index = *by_rank.get(usize::from(u16::from_le_bytes(*rank)))?;
            Some((index, KeyName { epoch: self.epochs[index], denomination }))
        };
        let all = ranks.unwrap_or_default().as_chunks().0.iter().zip(Denomination::split(self.amount)).map(paid);
        self.paid = all.collect::<Option<_>>().ok_or(Doubt::Unavailable)?;
        self.paid.sort_unstable_by_key(|(index, _)| *index);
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
