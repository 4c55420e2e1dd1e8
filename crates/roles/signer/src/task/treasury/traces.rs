//! What the records say of a deposit request.
//!
//! A deposit, its mint and its cancellation each write several records, in different ranges. An accepted loss can take any
//! of them, so each step counts as done if any one of its records is left.

use crate::task::queries::survey::Survey;
use crate::task::spend::deal::{self, Booking};
use crate::task::{Known, Need, Progress};
use tallow_cashu::SpendId;
use tallow_cashu::treasury::{Cancellation, DepositRequest, QuoteState};
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::{BOOKS, CANCELLED, DEPOSIT_FEED, Kind, Position, Write, deposits};

#[derive(Default)]
pub(in crate::task) struct Traces {
    /// Whether the books count a deposit for the request, as any record of it shows.
    pub is_paid: bool,
    /// The report that paid it, if a record that names one is left.
    pub paid_by: Option<SpendId>,
    /// Whether the feed has an item for it. Items of format version 2 do not show here.
    pub is_listed: bool,
    pub is_minted: bool,
    pub is_cancelled: bool,
}

impl Traces {
    pub fn lookups(request: &DepositRequest, known: &Known) -> Vec<Lookup> {
        let listing = deposits::request_lookup(known.secrets.request_key(&request.digest()));
        let books = [Kind::Note, Kind::Output, Kind::Coin].map(|kind| booking(request, kind).lookups(known));
        let cancelled = deal::telling(booking(request, Kind::Output).cancelled(known), known);
        [listing].into_iter().chain(books.into_iter().flatten()).chain(cancelled).collect()
    }

    /// Takes the answers to [`Traces::lookups`].
    pub fn read(request: &DepositRequest, answers: &[Answer]) -> Self {
        let (mut traces, cancellation) = (Self::default(), Cancellation::spend_id(request));
        for answer in answers {
            let Answer::Found(record) = answer else { continue };
            traces.is_paid = true;
            match (record.epoch, record.kind) {
                (DEPOSIT_FEED, _) => traces.is_listed = true,
                (BOOKS, Kind::Note) if record.spend != Some(cancellation) => traces.paid_by = record.spend,
                (BOOKS, Kind::Coin) if record.spend != Some(cancellation) => traces.is_minted = true,
                (BOOKS, Kind::Note | Kind::Coin) | (CANCELLED, _) => traces.is_cancelled = true,
                _ => {}
            }
        }
        traces
    }

    pub fn state(&self) -> QuoteState {
        match self {
            Self { is_minted: true, .. } | Self { is_cancelled: true, .. } => QuoteState::Issued,
            Self { is_paid: true, .. } => QuoteState::Paid,
            _ => QuoteState::Unpaid,
        }
    }
}

/// Looks up the traces of several requests at once.
pub(in crate::task) struct TraceSearch {
    /// Each with its count of look-ups.
    requests: Vec<(DepositRequest, usize)>,
    survey: Survey,
}

impl TraceSearch {
    /// A request has up to 257 traces, and one read takes at most 65,535 look-ups.
    pub const REQUESTS_MAX: usize = 250;

    pub fn start(
        requests: impl Iterator<Item = DepositRequest>,
        confirmed: Option<Position>,
        known: &Known,
    ) -> (Self, Need) {
        let each: Vec<_> = requests.map(|request| (request, Traces::lookups(&request, known))).collect();
        let requests = each.iter().map(|(request, lookups)| (*request, lookups.len())).collect();
        let (survey, need) = Survey::start(each.into_iter().flat_map(|(_, lookups)| lookups).collect(), confirmed);
        (Self { requests, survey }, need)
    }

    /// Returns `None` once the traces are final.
    pub fn advance(&mut self, progress: Progress) -> Option<Need> {
        self.survey.advance(progress)
    }

    pub fn traces(&self) -> impl Iterator<Item = (DepositRequest, Traces)> {
        let mut rest = &self.survey.answers[..];
        self.requests.iter().map(move |(request, count)| {
            (*request, Traces::read(request, rest.split_off(..*count).expect("it looked these up")))
        })
    }
}

/// The request's amount in the books. A deposit writes it as notes and as outputs; a mint or a cancellation, as coins.
pub(in crate::task) fn booking(request: &DepositRequest, kind: Kind) -> Booking {
    Booking { subject: request.digest(), kind, amount: request.amount }
}

/// What a deposit adds to the books.
pub(in crate::task) fn money(request: &DepositRequest, known: &Known) -> impl Iterator<Item = Write> {
    [Kind::Note, Kind::Output].into_iter().flat_map(|kind| booking(request, kind).writes(known))
}
