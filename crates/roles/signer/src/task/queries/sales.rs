//! The records of sales' names, and the query that looks them up.

use crate::task::queries::survey::Survey;
use crate::task::spend::deal::Deal;
use crate::task::{Known, Need, Progress, Setting, Stop, within_limit};
use tallow_cashu::limits::SALE_NAMES_MAX;
use tallow_cashu::{Backing, Code, Denomination, Refusal, Sale, SaleState, SalesRequest, SalesResponse, SpendId};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochNumber, EpochTable, Key, Kind, SALES, Table, Timestamp, Write};

pub(in crate::task) fn check_names(deal: Deal) -> Result<(), Refusal> {
    let Some(names) = deal.sale() else { return Ok(()) };
    let has_note = || deal.inputs().iter().any(|input| matches!(input.backing, Backing::Note(_)));
    let is_repeated = |(place, sale): (usize, Sale)| names.more[place..].contains(&sale.name);
    if names.more.len() >= SALE_NAMES_MAX || names.iter().enumerate().any(is_repeated) {
        Err(Refusal::new(Code::Malformed, format!("a swap has up to {SALE_NAMES_MAX} names, which must differ")))
    } else if names.iter().any(|sale| sale.is_treasurys()) && !has_note() {
        // A stranger who guessed the id of one of the treasury's orders could otherwise use its name up.
        Err(Refusal::new(Code::Malformed, "only the treasury may give a swap this name"))
    } else {
        Ok(())
    }
}

/// The record that says that the name is used.
pub(in crate::task) fn write(sale: &Sale, known: &Known) -> Write {
    write_in(known.view.sale_epoch(sale.expiry), known.secrets.sale_key(&sale.name))
}

/// The record that says that this spend has committed. Archiving drops the spend id from the inputs' records, and leaves this.
pub(in crate::task) fn lasting_record(spend: &SpendId, known: &Known) -> Write {
    write_in(SALES, known.secrets.spend_key(spend))
}

fn write_in(epoch: EpochNumber, key: Key) -> Write {
    let denomination = Denomination::of(1).expect("1 is a power of two");
    Write { epoch, key, kind: Kind::Output, denomination, witness: None }
}

/// Finds whether the name is used, with whatever expiry: it is if any of these is found.
pub(in crate::task) fn lookups(sale: &Sale, known: &Known) -> impl Iterator<Item = Lookup> + use<> {
    known.view.sale_epochs().map(lookup_of(sale, known))
}

/// The same for the periods that may be deleted, in which a name that cannot be looked up counts as unused.
pub(in crate::task) fn past_lookups(sale: &Sale, known: &Known) -> impl Iterator<Item = Lookup> + use<> {
    known.view.past_sale_epochs().map(lookup_of(sale, known))
}

fn lookup_of(sale: &Sale, known: &Known) -> impl Fn(EpochNumber) -> Lookup + use<> {
    let key = known.secrets.sale_key(&sale.name);
    move |epoch| Lookup { key, scope: Scope::EpochTable(EpochTable { epoch, table: Table::Outputs }) }
}

/// Whether these answers, of which the last few are to [`past_lookups`], leave every key free.
pub(in crate::task) fn are_free(answers: &[Answer], past_count: usize) -> bool {
    let (present, past) = answers.split_at(answers.len() - past_count);
    present.iter().all(|it| *it == Answer::Absent)
        && past.iter().all(|it| matches!(it, Answer::Absent | Answer::Archived))
}

/// A query for some names.
pub(in crate::task) struct Sales {
    survey: Survey,
    /// Log time before the first read. A name that had expired by then, and is absent, can no longer be used.
    time: Timestamp,
    lookups_per_name: usize,
    past_count: usize,
}

impl Sales {
    /// Follows a refresh, since which epochs to read depends on log time.
    pub fn start(request: &SalesRequest, setting: &Setting) -> Result<(Self, Need), Stop> {
        within_limit(request.sales.len(), Code::TooManyInputs, "sales")?;
        let Setting { known, refreshed, .. } = setting;
        let past_count = known.view.past_sale_epochs().len();
        let lookups_per_name = known.view.sale_epochs().count() + past_count;
        if request.sales.len() * lookups_per_name > u16::MAX.into() {
            // No read takes more. Only a leap of log time by decades leads here.
            return Err(Doubt::Unavailable.into());
        }
        let lookups =
            request.sales.iter().flat_map(|sale| lookups(sale, known).chain(past_lookups(sale, known))).collect();
        // The view may be newer than the refresh, and a name must be absent as of the time that is read from it.
        let (survey, need) = Survey::start(lookups, refreshed.map(|position| position.max(known.position)));
        Ok((Self { survey, time: known.view.time, lookups_per_name, past_count }, need))
    }

    pub fn advance(&mut self, progress: Progress, request: &SalesRequest) -> Result<Need, Stop> {
        if let Some(need) = self.survey.advance(progress) {
            return Ok(need);
        }
        let state = |(sale, answers): (&Sale, &[Answer])| {
            if answers.iter().any(|answer| matches!(answer, Answer::Found(_))) {
                Ok(SaleState::Used)
            } else if !are_free(answers, self.past_count) {
                // That includes a deleted period that log time has gone back to.
                Err(Doubt::Unavailable)
            } else if sale.has_expired(self.time) {
                Ok(SaleState::TooOld)
            } else {
                Ok(SaleState::Unused)
            }
        };
        let states = request.sales.iter().zip(self.survey.answers.chunks(self.lookups_per_name)).map(state);
        Ok(Need::Reply(Outcome::Sales(SalesResponse { states: states.collect::<Result<_, _>>()? })))
    }
}
