//! What a melt's answer holds that its spend id does not fix: the change (NUT-08), and the key of its refund.
//!
//! The leading blank outputs get the powers of two of the change, smallest first, and are recorded like any outputs. The
//! spend id covers neither the blanks' order, nor the inputs' kinds, on which the fee depends, nor the witnesses. If a retry
//! worked its answer out from those, one blank could be signed for two amounts. So the melt records its change record, and
//! a retry goes by records alone.
//!
//! There is a copy in the slot of each input, in the epoch [`CHANGE`], and one in each index entry. A loss takes a slot's records
//! together, so whatever record shows a request to be a retry, the change record is left beside it.

use crate::keyring::KeyName;
use crate::task::queries::survey::Survey;
use crate::task::spend::deal::{self, Deal};
use crate::task::treasury::refund::Holder;
use crate::task::{Known, Need, Progress, Stop, spend::terms, within_limit};
use crate::work::Decoded;
use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::treasury::PasswordSource;
use tallow_cashu::{BlindedMessage, Code, Denomination, Point, SpendId, fee};
use tallow_protocol::message::operation::Doubt;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{CHANGE, Claim, EpochNumber, EpochState, EpochTable, Kind, Position, QUOTE_INDEX, Table, Write};

/// Comes before a [`Recorded`]. Release 0.5.0 recorded only the ranks, as 16-bit numbers, and none is this high.
const MARKER: [u8; 2] = [0xff; 2];

#[derive(BorshSerialize, BorshDeserialize)]
struct Recorded {
    change: u64,
    /// Each paid blank's rank among the blanks' keys, smallest amount first.
    ranks: Vec<u16>,
    refund_key: Option<Point>,
}

pub(in crate::task) struct ChangeRecord {
    /// What this request overpays. A retry's may differ from that of the melt that committed.
    pub change: u64,
    /// The epoch of each blank. Without change there are none, and the blanks are no part of the spend.
    pub epochs: Vec<EpochNumber>,
    /// The blanks to sign, by index and in order, each with its key.
    pub paid: Vec<(usize, KeyName)>,
    pub holder: Holder,
    /// What a retry has found on record, unless that lacks the amounts, as in release 0.5.0.
    pub recorded: Option<Box<[u8]>>,
    retry: Option<Retry>,
}

/// What a retry is reading.
enum Retry {
    /// The records that hold the change record, if they are this spend's.
    ChangeRecord(Survey, SpendId),
    /// The records of the blanks with these indexes, which have the amounts that a change record of release 0.5.0 lacks.
    Outputs(Survey, Vec<usize>),
}

impl ChangeRecord {
    /// `None` unless it is a melt that has a locked input, or that overpays and has enough blanks.
    pub fn of(deal: Deal, is_locked: bool, known: &Known) -> Result<Option<Box<Self>>, Stop> {
        let Deal::Melt(_) = deal else { return Ok(None) };
        let (change, blanks) = (change(deal, known)?, deal.blanks());
        let mut epochs = Vec::new();
        if change > 0 {
            within_limit(blanks.len(), Code::TooManyOutputs, "outputs")?;
            terms::distinct_outputs(blanks)?;
            epochs = blanks.iter().map(|blank| known.epoch_of(&blank.id)).collect::<Result<_, _>>()?;
        }
        let names = epochs.iter().zip(Denomination::split(change));
        let paid = names.map(|(&epoch, denomination)| KeyName { epoch, denomination }).enumerate().collect();
        let holder = if is_locked { Holder::Nobody } else { Holder::Bearer };
        Ok((is_locked || change > 0)
            .then(|| Box::new(Self { change, epochs, paid, holder, recorded: None, retry: None })))
    }

    /// What its records hold in the place of a witness.
    pub fn encode(&self, blanks: &[Decoded]) -> Box<[u8]> {
        let rank =
            |(index, _): &(usize, KeyName)| blanks.iter().filter(|it| it.key < blanks[*index].key).count() as u16;
        let refund_key = if let Holder::Key(key) = self.holder { Some(key) } else { None };
        let recorded = Recorded { change: self.change, ranks: self.paid.iter().map(rank).collect(), refund_key };
        borsh::to_vec(&(MARKER, recorded)).expect("encoding to memory does not fail").into()
    }

    /// Forgets what the request asked for, and starts to read the change record of a melt that committed by `found_by`.
    pub fn look_up(&mut self, claim: &Claim, found_by: Position, known: &Known) -> Need {
        // One copy tells of all, unless a recovery has lost some.
        let copies = claim.writes.iter().rev().filter(|it| is_copy(it)).cloned();
        let epoch_table = EpochTable { epoch: CHANGE, table: Table::Serials };
        let former = Lookup { key: known.secrets.change_key(&claim.spend), scope: Scope::EpochTable(epoch_table) };
        let (survey, need) = Survey::start(deal::telling(copies, known).chain([former]).collect(), Some(found_by));
        (self.paid, self.retry) = (Vec::new(), Some(Retry::ChangeRecord(survey, claim.spend)));
        if let Holder::Key(_) = self.holder {
            self.holder = Holder::Nobody;
        }
        need
    }

    /// Follows [`ChangeRecord::look_up`]. Once it returns `None`, `paid` and `holder` are as the records have them.
    pub fn advance(
        &mut self,
        progress: Progress,
        deal: Deal,
        blanks: &[Decoded],
        known: &Known,
    ) -> Result<Option<Need>, Stop> {
        let mut retry = self.retry.take().expect("the change record is being looked up");
        let (Retry::ChangeRecord(survey, _) | Retry::Outputs(survey, _)) = &mut retry;
        if let Some(need) = survey.advance(progress) {
            self.retry = Some(retry);
            return Ok(Some(need));
        }
        match retry {
            Retry::ChangeRecord(survey, spend) => self.take_change_record(&survey, spend, deal, blanks),
            Retry::Outputs(survey, indexes) => self.take_outputs(&survey.answers, indexes, deal, known).map(|()| None),
        }
    }

    fn take_change_record(
        &mut self,
        survey: &Survey,
        spend: SpendId,
        deal: Deal,
        blanks: &[Decoded],
    ) -> Result<Option<Need>, Stop> {
        // If a loss took every copy of an earlier release, no change is given here. Restore signs whatever outputs are left.
        let bytes = survey.answers.iter().find_map(|answer| match answer {
            Answer::Found(record) if record.spend == Some(spend) => record.witness.as_deref(),
            _ => None,
        });
        let bytes = bytes.unwrap_or_default();
        if let Some(body) = bytes.strip_prefix(&MARKER) {
            let Recorded { change, ranks, refund_key } = borsh::from_slice(body).map_err(|_| Doubt::Unavailable)?;
            self.recorded = Some(bytes.into());
            self.holder = refund_key.map_or(self.holder, Holder::Key);
            self.pay(by_rank(ranks, blanks)?.into_iter().zip(Denomination::split(change)));
            return Ok(None);
        }
        // Release 0.5.0 gave every refund to the bearer, and a wallet that missed its answer has no other way to it.
        if matches!(deal, Deal::Melt(melt) if PasswordSource::of(&melt.quote.nonce) == PasswordSource::Unnamed) {
            self.holder = Holder::Bearer;
        }
        let indexes = by_rank(bytes.as_chunks().0.iter().copied().map(u16::from_le_bytes), blanks)?;
        if indexes.is_empty() {
            return Ok(None);
        }
        let lookup = |&index: &usize| Lookup {
            key: blanks[index].key,
            scope: Scope::EpochTable(EpochTable { epoch: self.epochs[index], table: Table::Outputs }),
        };
        let (survey, need) = survey.follow(indexes.iter().map(lookup).collect());
        self.retry = Some(Retry::Outputs(survey, indexes));
        Ok(Some(need))
    }

    /// Signs what restore would. An archived keyset has no records left, but neither has any coin of it a value, so its
    /// blanks get what they got if all the inputs were coins.
    fn take_outputs(&mut self, answers: &[Answer], indexes: Vec<usize>, deal: Deal, known: &Known) -> Result<(), Stop> {
        let fee = fee(input_epochs(deal, known)?.into_iter().filter_map(|it| Some(known.view.epoch(it)?.fee_ppk)));
        let mut if_coins = Denomination::split(terms::excess(deal, fee).unwrap_or(0));
        let has_expired =
            |index: usize| known.view.epoch(self.epochs[index]).is_some_and(|it| it.state >= EpochState::Expired);
        let paid = indexes.into_iter().zip(answers).filter_map(|(index, answer)| match (answer, if_coins.next()) {
            (Answer::Found(record), _) => Some((index, record.denomination)),
            (Answer::Archived, Some(denomination)) if has_expired(index) => Some((index, denomination)),
            _ => None,
        });
        self.pay(Vec::from_iter(paid));
        Ok(())
    }

    fn pay(&mut self, paid: impl IntoIterator<Item = (usize, Denomination)>) {
        let name = |(index, denomination)| (index, KeyName { epoch: self.epochs[index], denomination });
        self.paid = paid.into_iter().map(name).collect();
        self.paid.sort_unstable_by_key(|(index, _)| *index);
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

/// The record of a melt's change record that lies beside this input. It is empty until it is [filled](fill).
pub(in crate::task) fn beside(input: &Decoded, spend: &SpendId, known: &Known) -> Write {
    let (key, denomination) =
        (known.secrets.change_record_key(spend, &input.key), Denomination::of(1).expect("one is a power of two"));
    Write { epoch: CHANGE, key, kind: Kind::Coin, denomination, witness: None }
}

/// Puts an [encoded](ChangeRecord::encode) change record in each of a melt's writes that holds a copy.
pub(in crate::task) fn fill(writes: &mut [Write], change_record: &[u8]) {
    writes.iter_mut().filter(|it| is_copy(it)).for_each(|copy| copy.witness = Some(change_record.into()));
}

fn is_copy(write: &Write) -> bool {
    matches!(write.epoch, CHANGE | QUOTE_INDEX)
}

/// What a melt overpays, if it has enough blanks for that, and otherwise zero.
fn change(deal: Deal, known: &Known) -> Result<u64, Stop> {
    if deal.blanks().is_empty() {
        return Ok(0);
    }
    let excess = terms::excess(deal, terms::fee_of(deal, input_epochs(deal, known)?, known));
    Ok(excess.filter(|amount| amount.count_ones() as usize <= deal.blanks().len()).unwrap_or(0))
}

fn input_epochs(deal: Deal, known: &Known) -> Result<Vec<EpochNumber>, Stop> {
    deal.inputs().iter().map(|input| known.epoch_of(&input.id)).collect()
}

/// The indexes of the blanks whose keys have these ranks.
fn by_rank(ranks: impl IntoIterator<Item = u16>, blanks: &[Decoded]) -> Result<Vec<usize>, Doubt> {
    let mut sorted = Vec::from_iter(0..blanks.len());
    sorted.sort_unstable_by_key(|index| blanks[*index].key);
    ranks.into_iter().map(|rank| sorted.get(usize::from(rank)).copied().ok_or(Doubt::Unavailable)).collect()
}
