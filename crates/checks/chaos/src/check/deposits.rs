//! Rules about payment ids and the deposit feed.

use super::fact::{Reply, Ticket, When};
use super::history::{History, Slot, Spend};
use super::report::{Report, Rule};
use crate::crypto::{Digest, Schnorr, sha256};
use serde::Deserialize;
use std::collections::{HashMap, HashSet};

/// The refusal on which a core system gives a payment back.
const REQUEST_PAID: u32 = 20006;

/// A page of the feed, with the query that it answers.
#[derive(Deserialize)]
pub struct Deposits {
    #[serde(skip)]
    pub after: u64,
    #[serde(skip)]
    pub expiry: u64,
    pub deposits: Vec<Deposit>,
    missing: Vec<Gap>,
    pub last: u64,
    pub signature: Schnorr,
}

#[derive(PartialEq, Deserialize)]
pub struct Deposit {
    pub number: u64,
    time: u64,
    amount: u64,
    pub request: String,
    pub payment: String,
}

#[derive(Clone, Copy, Deserialize)]
struct Gap {
    first: u64,
    last: u64,
}

impl Deposits {
    /// The last number that it accounts for.
    pub fn end(&self) -> u64 {
        let numbers = self.deposits.iter().map(|it| it.number).chain(self.missing.iter().map(|gap| gap.last));
        numbers.max().unwrap_or(self.after)
    }

    /// What the bank signs.
    pub fn message(&self) -> Digest {
        let length = |count: usize| (count as u32).to_le_bytes();
        let mut bytes = [self.after, self.expiry, self.last].map(u64::to_le_bytes).concat();
        bytes.extend(length(self.deposits.len()));
        for deposit in &self.deposits {
            bytes.extend([deposit.number, deposit.time, deposit.amount].map(u64::to_le_bytes).concat());
            for text in [&deposit.request, &deposit.payment] {
                bytes.extend(length(text.len()));
                bytes.extend(text.as_bytes());
            }
        }
        bytes.extend(length(self.missing.len()));
        bytes.extend(self.missing.iter().flat_map(|gap| [gap.first, gap.last]).flat_map(u64::to_le_bytes));
        sha256(&[b"Tallow_DepositPage_v1", &bytes])
    }
}

pub fn check(history: &History, report: &mut Report) {
    if !history.has_deposit_feed {
        return;
    }
    let listed = check_items(history, report);
    check_ends(history, &listed, report);
    for (spend, payment) in reports(history) {
        let funded = || history.users(&Slot::Payment(payment.into())).filter_map(|other| Some((other, other.shown?)));
        let Some((_, other)) = funded().find(|(other, _)| !std::ptr::eq(*other, spend)) else { continue };
        report.count("payment ids used again");
        if let Some(shown) = spend.shown {
            report.breach(Rule::Once, &[other, shown], "a payment funded two requests");
        }
        let returns = spend.attempts.iter().filter(|attempt| attempt.reply == Reply::Refused(REQUEST_PAID));
        for attempt in returns.filter(|attempt| other.done < attempt.when.sent) {
            report.breach(
                Rule::Grounds,
                &[other, attempt.when],
                "a payment was sent back after it had funded a request",
            );
        }
    }
}

/// The numbers from after one up to another, without those in the gaps.
fn numbers(after: u64, last: u64, gaps: &[Gap]) -> impl Iterator<Item = u64> {
    let next = |number: &u64| {
        let mut next = number.checked_add(1)?;
        while let Some(gap) = gaps.iter().find(|gap| (gap.first..=gap.last).contains(&next)) {
            next = gap.last.checked_add(1)?;
        }
        Some(next)
    };
    std::iter::successors(next(&after), next).take_while(move |number| *number <= last)
}

/// Each report of a deposit, with its payment id.
fn reports(history: &History) -> impl Iterator<Item = (&Spend, &str)> {
    history.spends.iter().filter_map(|spend| Some((spend, spend.terms.payment.as_deref()?)))
}

/// Returns the item of each payment id, and the first call that listed it.
fn check_items<'a>(history: &'a History, report: &mut Report) -> HashMap<&'a str, (&'a Deposit, When)> {
    let amounts: HashMap<_, _> = history.quotes.values().map(|(amount, request)| (request, *amount)).collect();
    let (mut by_number, mut by_payment, mut by_request) = (HashMap::new(), HashMap::new(), HashMap::new());
    for (when, page) in &history.deposits {
        let may_skip = history.doubt.is_some_and(|doubt| doubt < when.done);
        // A page with a gap may end early, and its reader then resumes after the highest number in either list.
        let gap_end = page.missing.last().map(|gap| gap.last.max(page.deposits.last().map_or(0, |it| it.number)));
        let due = numbers(page.after, gap_end.unwrap_or(page.last), &page.missing).take(1000);
        if (!may_skip && !page.missing.is_empty()) || !page.deposits.iter().map(|it| it.number).eq(due) {
            report.breach(Rule::Treasury, &[*when], "the deposit feed has a gap");
        }
        for deposit in &page.deposits {
            let number = deposit.number;
            if let Some((known, first)) = by_number.get(&number) {
                if *known != deposit {
                    report.breach(Rule::Treasury, &[*first, *when], format_args!("deposit {number} has changed"));
                }
                continue;
            }
            report.count("deposits listed");
            by_number.insert(number, (deposit, *when));
            let is_it = |spend: &Spend| {
                spend.terms.ticket == Some(Ticket::Deposit(deposit.request.clone()))
                    && history.may_have_run(spend, when.done)
            };
            let is_reported = history.users(&Slot::Payment(deposit.payment.clone())).any(is_it);
            if !is_reported || amounts.get(&deposit.request) != Some(&deposit.amount) {
                report.breach(Rule::Treasury, &[*when], format_args!("deposit {number} matches no report"));
            }
            let same_payment = by_payment.insert(deposit.payment.as_str(), (deposit, *when)).map(|(_, other)| other);
            if let Some(other) = by_request.insert(&deposit.request, *when).or(same_payment) {
                report.breach(Rule::Treasury, &[other, *when], format_args!("deposit {number} repeats an earlier one"));
            }
        }
    }
    by_payment
}

/// The end of each page covers every deposit that was known before it was asked for, and the last page covers them all.
fn check_ends(history: &History, listed: &HashMap<&str, (&Deposit, When)>, report: &mut Report) {
    let recorded = || reports(history).filter_map(|(spend, payment)| Some((spend.shown?, listed.get(payment))));
    let answered = recorded().filter_map(|(shown, item)| Some((shown, item?.0.number)));
    let mut known: Vec<_> = history.deposits.iter().map(|(when, page)| (*when, page.last)).chain(answered).collect();
    known.sort_by_key(|(when, _)| when.done);
    // Only those that go further than all before them matter, and they are in order of both time and number.
    known.dedup_by(|later, earlier| later.1 <= earlier.1);
    for (when, page) in &history.deposits {
        let before = &known[..known.partition_point(|(earlier, _)| earlier.done < when.sent)];
        if let Some((earlier, number)) = before.last().filter(|(_, number)| *number > page.last) {
            report.breach(Rule::Treasury, &[*earlier, *when], format_args!("the feed ends before deposit {number}"));
        }
    }

    if reports(history).next().is_none() || history.census.is_some() {
        return;
    }
    // The recorder begins by asking for the end, since the bank may have had deposits before.
    let start = history.deposits.iter().find(|(_, page)| page.after == u64::MAX).map_or(0, |(_, page)| page.last);
    let skipped: Vec<_> = history.deposits.iter().flat_map(|(_, page)| &page.missing).copied().collect();
    let read: HashSet<_> = history.deposits.iter().flat_map(|(_, page)| &page.deposits).map(|it| it.number).collect();
    let is_closing = |when: &When| history.closing.is_some_and(|closing| when.sent >= closing);
    let is_read = |last| numbers(start, last, &skipped).all(|number| read.contains(&number));
    let Some((end, _)) = history.deposits.iter().find(|(when, page)| is_closing(when) && is_read(page.last)) else {
        return report.gap("deposit feeds were not read to their end");
    };
    for (shown, _) in recorded().filter(|(_, item)| item.is_none()) {
        report.breach(Rule::Treasury, &[shown, *end], "a deposit is not in the feed");
    }
}
