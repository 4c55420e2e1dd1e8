//! A status query: which serials are spent, and by which spend.

use crate::compact::Few;
use crate::task::queries::survey::Survey;
use crate::task::{Known, Need, Progress, Setting, Stop, on_curve, spend::witnesses, within_limit};
use crate::work::Raw;
use std::collections::BTreeMap;
use tallow_cashu::{Code, Hex, Point, Receipt, Spent, StatusRequest};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{
    EpochNumber, EpochState, EpochTable, Key, Record, Table, redeemed_keyset, redemptions_of, witness,
};

pub(in crate::task) struct Status {
    /// Whether the serials that have no record are known to be on the curve.
    is_checked: bool,
    /// What the survey needs next, while that is being checked.
    deferred: Option<Box<Need>>,
    survey: Survey,
    /// The keyset that the query names, while the survey does not look among its redeemed coins.
    unsearched: Option<EpochNumber>,
    /// The keys of the records that hold witnesses for those found, in order, and the look-up of them.
    holders: Option<(Vec<(EpochNumber, Key)>, Survey)>,
    states: Vec<Option<Spent>>,
}

impl Status {
    pub fn start(request: &StatusRequest, setting: &Setting) -> Result<(Self, Need), Stop> {
        let known = setting.known;
        within_limit(request.ys.len(), Code::TooManyInputs, "serials")?;
        let keyset = request.keyset.as_ref().map(|id| known.epoch_of(id)).transpose()?;
        let redemptions = keyset.filter(|keyset| has_expired(*keyset, known)).map(redemptions_of);
        let serials = |epoch| Scope::EpochTable(EpochTable { epoch, table: Table::Serials });
        let lookups_in = |scope| {
            request.ys.iter().map(move |y| Lookup { key: known.secrets.key_of_encoding(Table::Serials, y), scope })
        };
        let mut lookups = Vec::from_iter(lookups_in(keyset.map_or(Scope::AllSerials, serials)));
        lookups.extend(redemptions.into_iter().flat_map(|epoch| lookups_in(serials(epoch))));
        let (mut survey, need) = Survey::start(lookups, setting.refreshed);
        survey.is_paired = redemptions.is_some();
        let unsearched = keyset.filter(|_| redemptions.is_none());
        Ok((Self { is_checked: false, deferred: None, survey, unsearched, holders: None, states: Vec::new() }, need))
    }

    pub fn advance(&mut self, progress: Progress, request: &StatusRequest, setting: &Setting) -> Result<Need, Stop> {
        match progress {
            // A revocation has come while they were being signed.
            Progress::Attested(_) if self.receipts().any(|it| it.successors != setting.known.keyring.successors) => {
                return Err(Doubt::Unavailable.into());
            }
            Progress::Attested(signatures) => {
                self.receipts().zip(signatures).for_each(|(receipt, signature)| receipt.signature = signature);
            }
            progress => {
                let need = match progress {
                    Progress::Decoded(decoded) => on_curve(decoded).map(|_| self.deferred.take().map(|need| *need))?,
                    // The keyset has expired since the task began, so its coins may have been redeemed.
                    Progress::Refreshed(position)
                        if self.unsearched.is_some_and(|it| has_expired(it, setting.known)) =>
                    {
                        let need;
                        (*self, need) = Self::start(request, &Setting { refreshed: Some(position), ..*setting })?;
                        return Ok(need);
                    }
                    progress => self.read(progress, request.ys.len()),
                };
                if let Some(check) = self.check_unrecorded(request) {
                    self.deferred = need.map(Box::new);
                    return Ok(check);
                }
                if let Some(need) = need {
                    return Ok(need);
                }
                let state = |(answer, y): (&Answer, &Point)| match answer {
                    Answer::Found(record) => spent(record, y, request.receipts, setting.known).map(Some),
                    Answer::Tombstone => Ok(Some(Spent::default())),
                    // An archived epoch takes no more spends, so a serial without a tombstone is unspent unless redeemed.
                    Answer::Absent | Answer::Archived => Ok(None),
                    Answer::Unavailable | Answer::Unrestored => Err(Doubt::Unavailable.into()),
                };
                self.states.reserve_exact(request.ys.len());
                for found in self.survey.answers.iter().zip(&request.ys) {
                    self.states.push(state(found)?);
                }
                let digests: Vec<_> = self.receipts().map(|receipt| receipt.digest()).collect();
                if !digests.is_empty() {
                    return Ok(Need::Attest(digests.into()));
                }
            }
        }
        Ok(Need::Reply(Outcome::Status(std::mem::take(&mut self.states))))
    }

    /// After the first read, has the serials without a record tested. Any other is a point, since it has been spent.
    fn check_unrecorded(&mut self, request: &StatusRequest) -> Option<Need> {
        if std::mem::replace(&mut self.is_checked, true) {
            return None;
        }
        let is_recorded = |answer: &Answer| matches!(answer, Answer::Found(_) | Answer::Tombstone);
        let unrecorded = self.survey.answers.iter().zip(&request.ys).filter(|(answer, _)| !is_recorded(answer));
        let mut points = Few::with_capacity(unrecorded.clone().count());
        points.extend(unrecorded.map(|(_, y)| Raw::Test(*y)));
        (!points.is_empty()).then_some(Need::Decode(points))
    }

    /// Reads the coins' records, and then any witnesses that those only refer to.
    fn read(&mut self, progress: Progress, count: usize) -> Option<Need> {
        let Some((keys, holders)) = &mut self.holders else {
            if let Some(need) = self.survey.advance(progress) {
                return Some(need);
            }
            for (index, redeemed) in self.survey.answers.split_off(count).into_iter().enumerate() {
                if redeemed != Answer::Absent && !matches!(self.survey.answers[index], Answer::Found(_)) {
                    self.survey.answers[index] = redeemed;
                }
            }
            let found = self.survey.answers.iter().filter_map(|answer| match answer {
                Answer::Found(record) => Some((record.epoch, witnesses::holder(record)?)),
                _ => None,
            });
            let lookups: BTreeMap<_, _> = found.map(|(epoch, it)| ((epoch, it.key), it)).collect();
            if lookups.is_empty() {
                return None;
            }
            let (holders, need) = self.survey.follow(lookups.values().copied().collect());
            self.holders = Some((lookups.into_keys().collect(), holders));
            return Some(need);
        };
        if let Some(need) = holders.advance(progress) {
            return Some(need);
        }
        for answer in &mut self.survey.answers {
            let Answer::Found(record) = answer else { continue };
            let Some(holder) = witnesses::holder(record) else { continue };
            match &holders.answers[keys.partition_point(|key| *key < (record.epoch, holder.key))] {
                Answer::Found(holder) if holder.spend == record.spend => record.witness.clone_from(&holder.witness),
                Answer::Tombstone => *answer = Answer::Tombstone,
                // Only a recovery that accepted a loss can keep a part of a spend. The coin is spent all the same.
                _ => record.witness = None,
            }
        }
        None
    }

    fn receipts(&mut self) -> impl Iterator<Item = &mut Receipt> {
        self.states.iter_mut().flatten().filter_map(|spent| spent.receipt.as_deref_mut())
    }
}

fn has_expired(keyset: EpochNumber, known: &Known) -> bool {
    known.view.epoch(keyset).is_some_and(|it| it.state >= EpochState::Expired)
}

/// What a record says of a coin. Its receipt is still to be signed.
fn spent(record: &Record, y: &Point, with_receipt: bool, known: &Known) -> Result<Spent, Stop> {
    let spent_by = record.spend.ok_or(Doubt::Unavailable)?.spent_by(y);
    let witness =
        record.witness.as_deref().map(|stored| witness::unpack(stored).ok_or(Doubt::Unavailable)).transpose()?;
    // The store may have heard of an epoch before we have. Only a receipt is worth asking the leader about that.
    let keyset = known.keyring.id_of(redeemed_keyset(record.epoch).unwrap_or(record.epoch));
    let mut receipt = None;
    if with_receipt {
        let id = keyset.ok_or(Stop::Unsure(Outcome::Unknown(Doubt::Unavailable)))?;
        let (amount, witness) = (record.denomination.amount(), witness.clone());
        receipt = Some(Box::new(Receipt {
            id,
            amount,
            y: *y,
            spent_by,
            witness,
            signature: Hex([0; 64]),
            successors: known.keyring.successors.clone(),
        }));
    }
    Ok(Spent { keyset, spent_by: Some(spent_by), witness, receipt })
}
