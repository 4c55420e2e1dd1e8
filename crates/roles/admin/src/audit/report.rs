//! Judging what an audit collected.

use super::Attempt;
use crate::{EpochStatus, Money, Survey, table};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use tallow_protocol::message::store_admin::{RangeCount, RecountState};
use tallow_protocol::{Command, DISPLACED, NUMBERED, Recount};
use tallow_protocol::{EpochNumber, Ledger, Position, Range, Timestamp, Totals};
use tallow_protocol::{is_keyless, is_money};

/// What an audit shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Every replica of every range was counted, and all agree with each other and with the books.
    Pass,
    /// Something disagrees.
    Fail,
    /// Nothing disagrees, but something could not be checked.
    Unknown,
}

/// The result of an [`Audit`](super::Audit).
#[derive(Clone, Debug, Serialize)]
pub struct AuditReport {
    /// What it shows.
    pub verdict: Verdict,
    /// The position of the audit entry, if one was committed.
    pub position: Option<Position>,
    /// The bank's money at that position, according to the sequencers.
    pub money: Option<Money>,
    /// Each epoch that has had a record.
    pub epochs: Vec<EpochAudit>,
    /// How many records one replica of each range holds.
    pub records: u64,
    /// How many tombstones one replica of each range holds.
    pub tombstones: u64,
    /// If some stores gave summaries, how long before the audit the oldest was checked against its files.
    pub oldest_check_seconds: Option<u64>,
    /// What disagrees.
    pub failures: Vec<String>,
    /// What could not be checked.
    pub doubts: Vec<String>,
    /// What lifts the books to the records that a recovery pooled, if that was due. The figures above include it.
    #[serde(skip)]
    pub raise: Option<Recount>,
}

/// One keyset in an audit.
#[derive(Clone, Debug, Serialize)]
pub struct EpochAudit {
    /// According to the sequencers.
    pub books: EpochStatus,
    /// According to the stores. An archived epoch has no records left to recount.
    pub recount: Option<EpochStatus>,
}

impl AuditReport {
    pub(super) fn unknown(position: Option<Position>, doubt: String) -> Self {
        Self { doubts: vec![doubt], ..Self::empty(position) }
    }

    fn empty(position: Option<Position>) -> Self {
        let (epochs, failures, doubts) = Default::default();
        Self {
            verdict: Verdict::Unknown,
            position,
            money: None,
            epochs,
            records: 0,
            tombstones: 0,
            oldest_check_seconds: None,
            failures,
            doubts,
            raise: None,
        }
    }

    pub(super) fn new(attempt: &Attempt, bank: &Survey) -> Self {
        let Some((first, ledger)) = attempt.books.first_key_value() else {
            return Self::unknown(Some(attempt.position), "no sequencer produced its books".into());
        };
        let mut report = Self::empty(Some(attempt.position));
        for (other, _) in attempt.books.iter().filter(|(_, books)| *books != ledger) {
            report.failures.push(format!("the books of {} and {} differ", bank.name(*first), bank.name(*other)));
        }

        let mut recounted = Some(BTreeMap::<EpochNumber, Totals>::new());
        for range in &ledger.view.placement.ranges {
            match (report.compare_replicas(range, ledger.view.time, attempt, bank), &mut recounted) {
                (Some(count), Some(sums)) => {
                    count.totals.iter().for_each(|(epoch, totals)| *sums.entry(*epoch).or_default() += *totals);
                }
                _ => recounted = None,
            }
        }
        let (mut ledger, is_due) = (ledger.clone(), ledger.awaits_recount() && report.failures.is_empty());
        report.raise = recounted.as_ref().filter(|_| is_due).map(|recounted| ledger.recount(recounted));
        if let Some(raise) = &report.raise {
            ledger.apply_command(attempt.position, &Command::Recount(Box::new(raise.clone())));
        }
        report.compare_books(&ledger, recounted);

        report.verdict = match (report.failures.is_empty(), report.doubts.is_empty()) {
            (false, _) => Verdict::Fail,
            (true, false) => Verdict::Unknown,
            (true, true) => Verdict::Pass,
        };
        report
    }

    /// Returns the count on which most replicas agree.
    fn compare_replicas<'a>(
        &mut self,
        range: &Range,
        time: Timestamp,
        attempt: &'a Attempt,
        bank: &Survey,
    ) -> Option<&'a RangeCount> {
        let mut counts = Vec::new();
        for &store in &range.replicas {
            let name = bank.name(store);
            let doubt = match attempt.recounts.get(&store) {
                Some(RecountState::Counted(ranges)) => match ranges.iter().find(|it| it.slots == range.slots) {
                    Some(count) => {
                        counts.push((name, count));
                        continue;
                    }
                    None => format!("{name} is rebuilding the range {}", range.slots),
                },
                Some(RecountState::Missed) => format!("{name} could not go back to the audit's position"),
                Some(RecountState::Behind(_) | RecountState::Counting { .. }) => format!("{name} did not finish"),
                None => format!("{name} did not answer"),
            };
            if !self.doubts.contains(&doubt) {
                self.doubts.push(doubt);
            }
        }
        let ages = counts.iter().map(|(_, count)| count.checked_at.map(|at| time.saturating_sub(at)));
        self.oldest_check_seconds = ages.fold(self.oldest_check_seconds, Option::max);
        let support = |count: &&RangeCount| counts.iter().filter(|(_, other)| other.agrees_with(count)).count();
        let agreed = counts.iter().map(|(_, count)| *count).max_by_key(support)?;
        if counts.iter().any(|(_, count)| support(count) < counts.len()) {
            let describe = |(name, count): &(String, &RangeCount)| {
                let RangeCount { records, tombstones, digest, tombstone_digest, .. } = count;
                let digest = digest.wrapping_add(tombstone_digest.unwrap_or(0));
                format!("{name} has {records} records and {tombstones} tombstones with digest {digest:032x}")
            };
            let replicas = counts.iter().map(describe).collect::<Vec<_>>().join("; ");
            self.failures.push(format!("the replicas of the range {} differ: {replicas}", range.slots));
        }
        self.records += agreed.records;
        self.tombstones += agreed.tombstones;
        Some(agreed)
    }

    fn compare_books(&mut self, ledger: &Ledger, mut recounted: Option<BTreeMap<EpochNumber, Totals>>) {
        let mut all = Totals::default();
        // Another history may have opened keysets that this one has yet to.
        let is_foreign = |epoch| ledger.view.epoch(epoch).is_none() && ledger.totals.contains_key(&epoch);
        let used = ledger.totals.keys().chain(recounted.iter().flat_map(BTreeMap::keys));
        let keyless: BTreeSet<_> = used.copied().filter(|&epoch| is_keyless(epoch) || is_foreign(epoch)).collect();
        for number in keyless.into_iter().chain(ledger.view.epochs.iter().map(|epoch| epoch.number)) {
            let (epoch, books) = (ledger.view.epoch(number), ledger.books(number));
            let recount = recounted.as_mut().filter(|_| !ledger.is_archived(number));
            let recount = recount.map(|sums| sums.remove(&number).unwrap_or_default());
            if is_money(number) {
                all += books;
            }
            if let Some(recount) = recount.filter(|recount| !is_explained(number, *recount, ledger)) {
                let (books, recount) = (describe(books), describe(recount));
                self.failures.push(format!("in epoch {number} the books have {books}, but the stores have {recount}"));
            }
            if is_money(number) && books.spent > books.issued && ledger.overdraft() > ledger.losses_accepted() {
                self.failures.push(format!("more of epoch {number} was spent than was issued"));
            }
            let used = books != Totals::default() || recount.is_some_and(|recount| recount != books);
            if let Some(epoch) = epoch.filter(|_| used) {
                let recount = recount.map(|totals| EpochStatus::new(epoch, totals));
                self.epochs.push(EpochAudit { books: EpochStatus::new(epoch, books), recount });
            }
        }
        self.money = Some(Money::new(ledger));
        for epoch in recounted.into_iter().flat_map(BTreeMap::into_keys) {
            self.failures.push(format!("the stores hold records of epoch {epoch}, which should have none"));
        }
        if !ledger.is_balanced() {
            self.failures.push(format!("the books do not balance: {}, with {} in fees", describe(all), ledger.fees));
        }
    }
}

/// Whether the records of an epoch add up to what the ledger expects, within the estimates of accepted losses.
fn is_explained(epoch: EpochNumber, recount: Totals, ledger: &Ledger) -> bool {
    let [least, most] = ledger.recorded(epoch);
    // A feed's totals number its items, so they are never raised to those of another history.
    let may_exceed = ledger.awaits_recount() || NUMBERED.contains(&epoch) && !ledger.losses.is_empty();
    // Nor need they count the ids of payments that were pooled without their listings.
    let bounded = if epoch == DISPLACED { Totals { notes: 0, ..recount } } else { recount };
    least.since(&recount) == Totals::default() && (may_exceed || bounded.since(&most) == Totals::default())
}

fn describe(Totals { issued, spent, notes }: Totals) -> String {
    format!("{issued} issued, {spent} spent and {notes} in notes")
}

impl fmt::Display for AuditReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let (Some(position), Some(money)) = (self.position, &self.money) {
            writeln!(f, "Audit at position {position}: {} records, {} tombstones", self.records, self.tombstones)?;
            writeln!(f, "{money}\n")?;
            let row = |EpochAudit { books, recount }: &EpochAudit| {
                let recount = match recount {
                    Some(recount) if recount == books => "agrees",
                    Some(_) if self.failures.is_empty() => "within the loss",
                    Some(_) => "DIFFERS",
                    None if books.archived => "books only",
                    None => "unknown",
                };
                let [epoch, state, issued, spent, expired, outstanding] = books.cells(&money.unit);
                [epoch, state, issued, spent, expired, outstanding, recount.into()]
            };
            let headings = ["EPOCH", "STATE", "ISSUED", "SPENT", "EXPIRED", "OUTSTANDING", "RECOUNT"];
            table::write(f, headings, self.epochs.iter().map(row))?;
            writeln!(f)?;
        }
        if self.raise.as_ref().is_some_and(|raise| !raise.gained.is_empty()) {
            writeln!(f, "The books have been raised to the records that a recovery pooled.")?;
        }
        if let Some(seconds) = self.oldest_check_seconds {
            let (hours, minutes) = (seconds / 3600, seconds / 60 % 60);
            writeln!(
                f,
                "Large stores gave summaries. The oldest was checked against its files {hours}h {minutes}m ago."
            )?;
            writeln!(f, "To have every record read now, run `tallow audit --recount`.")?;
        }
        self.failures.iter().try_for_each(|failure| writeln!(f, "wrong: {failure}"))?;
        self.doubts.iter().try_for_each(|doubt| writeln!(f, "unchecked: {doubt}"))?;
        f.write_str(match self.verdict {
            Verdict::Pass if self.money.as_ref().is_some_and(|money| money.unrecorded > 0) => {
                "PASS: the records match the books but for the accepted loss, and the replicas match each other."
            }
            Verdict::Pass => "PASS: the records match the books, and the replicas match each other.",
            Verdict::Fail => "FAIL",
            Verdict::Unknown => "UNKNOWN: the audit could not be finished.",
        })
    }
}
