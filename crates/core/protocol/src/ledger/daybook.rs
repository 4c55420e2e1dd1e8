//! The closing figures of every day, from which statements are made.
//!
//! They are part of the ledger, so whatever recovers or restores the books has the days that belong with them. Ledgers are
//! sent and stored often, so a day takes only about 40 bytes, and one on which nothing moved takes none.

use crate::{EpochState, Figure, Figures, Ledger, Timestamp, format_time};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::ops::Range;
use tallow_cashu::Hex;
use tallow_cashu::treasury::Statement;

/// Days of log time since 1970, in UTC.
pub type Day = u64;

const SECONDS: u64 = 24 * 60 * 60;
/// The most statements that are made at once. A signer must sign each.
const PAGE: usize = 100;

/// No bank trades for more days than this under clocks that are days ahead. It is likelier that the operator is wrong.
const MERGED_MAX: usize = 7;

/// The day that has this second.
pub fn day_of(time: Timestamp) -> Day {
    time / SECONDS
}

/// A day for people, such as `2027-01-05`.
pub fn format_day(day: Day) -> String {
    format_time(day.saturating_mul(SECONDS))[.."2027-01-05".len()].into()
}

/// The days that a ledger has closed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Daybook {
    /// The first day whose opening is known. That of a bank's own first day is zero.
    first: Day,
    /// The day in which entries are booked now.
    open: Day,
    /// For each day on which a figure changed: its number and then its figures, each less the one before and [packed](pack).
    closings: Vec<u8>,
}

impl Daybook {
    /// How much it adds to a ledger.
    pub fn bytes(&self) -> usize {
        self.closings.len()
    }

    /// Converts one whose closings have only the first `count` figures, as an earlier format's do.
    pub(crate) fn widened(mut self, count: usize) -> Self {
        let (closings, mut last) = (self.narrow_closings(count), Default::default());
        self.closings.clear();
        closings.into_iter().for_each(|next| self.push(std::mem::replace(&mut last, next), next));
        self
    }

    fn closings(&self) -> Vec<(Day, Figures)> {
        self.narrow_closings(Figure::ALL.len())
    }

    fn narrow_closings(&self, count: usize) -> Vec<(Day, Figures)> {
        let (mut rest, mut day, mut figures) = (&self.closings[..], 0u64, Figures::default());
        let next = || {
            day = day.wrapping_add(unpack(&mut rest)? as Day);
            for figure in &mut figures.0[..count] {
                *figure = figure.wrapping_add(unpack(&mut rest)?);
            }
            Some((day, figures))
        };
        std::iter::from_fn(next).collect()
    }

    /// Adds a closing, unless it is like the `last`.
    fn push(&mut self, last: (Day, Figures), (day, figures): (Day, Figures)) {
        if figures != last.1 {
            pack((day - last.0).into(), &mut self.closings);
            figures.0.iter().zip(last.1.0).for_each(|(now, before)| pack(now - before, &mut self.closings));
        }
    }

    /// Opens `today` again, once an operator has confirmed that the clocks were past its end. Otherwise no true day would
    /// close until those were reached. All that was booked in them moves to this one.
    ///
    /// Log time itself follows any clocks that go back, however wrong, so that alone opens no day.
    pub(crate) fn reopen(&mut self, today: Day) {
        let (kept, merged): (Vec<_>, Vec<_>) = self.closings().into_iter().partition(|(day, _)| *day < today);
        if today < self.open && merged.len() <= MERGED_MAX {
            // An upgraded bank's first closing is the opening of its first statement.
            let base = merged.first().filter(|(day, _)| *day < self.first).map(|(_, figures)| (today, *figures));
            self.open = today + Day::from(base.is_some());
            (self.first, self.closings) = (self.first.min(self.open), Vec::new());
            let mut last = Default::default();
            kept.into_iter().chain(base).for_each(|next| self.push(std::mem::replace(&mut last, next), next));
        }
    }
}

/// Writes a count of bytes and then those: the number's least significant, with its sign moved to the lowest bit.
fn pack(number: i128, bytes: &mut Vec<u8>) {
    let zigzag = ((number << 1) ^ (number >> 127)).cast_unsigned();
    let count = (u128::BITS - zigzag.leading_zeros()).div_ceil(8) as u8;
    bytes.push(count);
    bytes.extend(&zigzag.to_le_bytes()[..count.into()]);
}

fn unpack(rest: &mut &[u8]) -> Option<i128> {
    let count = usize::from(*rest.split_off_first()?);
    let zigzag = rest.split_off(..count)?.iter().rfold(0, |high, byte| high << 8 | u128::from(*byte));
    Some((zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
}

impl Ledger {
    /// Its daybook, or the one that [`Command::OpenDaybook`](crate::Command::OpenDaybook) would give it now.
    pub(crate) fn daybook_or_new(&self) -> Daybook {
        self.daybook.clone().unwrap_or_else(|| self.new_daybook(self.furthest_day()))
    }

    fn new_daybook(&self, open: Day) -> Daybook {
        let began_empty = Some(open) <= self.view.epochs.iter().map(|it| day_of(it.starts_at)).min();
        Daybook { first: open + Day::from(!began_empty), open, closings: Vec::new() }
    }

    /// Books entries in `today` again. A bank without a daybook gets one now, or it would wait until its furthest time.
    pub(crate) fn reopen_days(&mut self, today: Day) {
        match &mut self.daybook {
            Some(book) => book.reopen(today),
            None => self.daybook = Some(self.new_daybook(today)),
        }
    }

    /// Whether the leader must open the daybook before log time moves to `time`.
    pub fn lacks_daybook_at(&self, time: Timestamp) -> bool {
        self.daybook.is_none() && day_of(time) > self.furthest_day()
    }

    fn furthest_day(&self) -> Day {
        day_of(self.view.time.max(self.furthest_time))
    }

    /// Closes the days that are over at `time`, before anything else happens then.
    pub(crate) fn close_days(&mut self, time: Timestamp) {
        if let Some(mut book) = self.daybook.take_if(|book| day_of(time) > book.open) {
            // A bank that was off passes expiries in the same step, and each belongs to its own day.
            let mut expiries = BTreeMap::from([(book.open, 0)]);
            for epoch in self.view.epochs.iter().filter(|epoch| epoch.state < EpochState::Expired) {
                *expiries.entry(day_of(epoch.expires_at).max(book.open)).or_default() +=
                    self.spendable(epoch.number).cast_signed();
            }
            let (mut last, mut figures) = (book.closings().pop().unwrap_or_default(), self.figures());
            for (&day, expired) in expiries.range(..day_of(time)) {
                figures.0[Figure::Liabilities as usize] -= expired;
                figures.0[Figure::Expiries as usize] += expired;
                if figures != last.1 {
                    book.push(std::mem::replace(&mut last, (day, figures)), (day, figures));
                }
            }
            self.daybook = Some(Daybook { open: day_of(time), ..book });
        }
    }

    /// The days that have a statement. The last is not closed.
    pub fn statement_days(&self) -> Range<Day> {
        let Daybook { first, open, .. } = self.daybook_or_new();
        first..open + 1
    }

    /// The statements of the first few of these days, still to be signed. They end before any day that has none.
    pub fn statements(&self, days: Range<Day>) -> Vec<Statement> {
        let book = self.daybook_or_new();
        let closings = [book.closings(), vec![(book.open, self.figures())]].concat();
        let before = |day| closings[..closings.partition_point(|(closed, _)| *closed < day)].last().map(|(_, it)| *it);
        // The closings cannot keep this: days that release 0.6.0 closed must replay to the closings that it stored.
        let unrecorded = self.unrecorded_inputs().cast_signed();
        let statement = |day: Day| {
            let [opening, closing] = [day, day + 1].map(|day| before(day).unwrap_or_default());
            let moved = |figure| closing[figure] - opening[figure];
            Statement {
                bank: self.view.receipt_key(),
                unit: self.view.charter.unit.clone(),
                date: format_day(day),
                closed: day < book.open,
                generation: self.view.generation.number,
                opening: opening[Figure::Liabilities],
                issues: moved(Figure::Issues),
                deposits: moved(Figure::Deposits),
                refunds: moved(Figure::Refunds),
                losses: moved(Figure::Losses),
                cancellations: moved(Figure::Cancellations),
                payouts: moved(Figure::Payouts),
                fees: moved(Figure::Fees),
                expiries: moved(Figure::Expiries),
                redemptions: moved(Figure::Redemptions),
                closing: closing[Figure::Liabilities],
                deposits_owed: closing[Figure::DepositsOwed],
                payouts_owed: closing[Figure::PayoutsOwed],
                unknown_losses: closing[Figure::UnknownLosses],
                unrecorded,
                successors: String::new(),
                signature: Hex([0; 64]),
            }
        };
        days.take_while(|day| (book.first..=book.open).contains(day)).take(PAGE).map(statement).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind::*;
    use crate::fixture::{self, START, claim, write};
    use crate::{BOOKS, CANCELLED, Claim, Command, PayoutStep, Recount, Schedule, Totals, View};
    use proptest::prelude::*;
    use tallow_cashu::treasury::DepositSums;

    const FIRST: Day = START / SECONDS;

    /// The coins of its first epoch expire in the morning of its day 20.
    fn bank() -> Ledger {
        let View { charter, mut terms, epochs, treasury_keys, members, placement, .. } = fixture::view(1);
        terms.schedule = Schedule { active: 10 * SECONDS, spendable: 10 * SECONDS, ..Schedule::default() };
        Ledger::new(View::genesis(charter, terms, epochs[0].seed, treasury_keys[0], members, placement, START))
    }

    fn issue(ledger: &mut Ledger, amount: u64) {
        ledger.apply_claim(&claim([write(Note, 1, 1, amount), write(Output, 1, 2, amount)]));
    }

    /// Moves to the first second of a day, as a leader does.
    fn go_to(ledger: &mut Ledger, day: Day) {
        let time = (FIRST + day) * SECONDS;
        ledger.lacks_daybook_at(time).then(|| ledger.apply_command(1, &Command::OpenDaybook));
        ledger.apply_command(1, &if time < ledger.view.time { Command::Rewind(time) } else { Command::Time(time) });
    }

    fn confirm_earlier(ledger: &mut Ledger, day: Day) {
        ledger.apply_command(1, &Command::FurthestTime(ledger.view.time));
        go_to(ledger, day);
        let mut old = ledger.clone();
        old.apply_command(1, &Command::FurthestTime(ledger.view.time));
        ledger.apply_command(1, &Command::ReopenDays(ledger.view.time));
        assert_eq!(all(ledger), all(&old), "the entry of release 0.6.0 has the same effect on the days");
    }

    fn all(ledger: &Ledger) -> Vec<Statement> {
        let all = ledger.statements(ledger.statement_days());
        assert!(all.iter().all(Statement::adds_up), "{all:#?}");
        assert!(all.windows(2).all(|pair| pair[0].closed && pair[0].closing == pair[1].opening));
        all
    }

    fn issues(ledger: &Ledger) -> Vec<i128> {
        all(ledger).iter().map(|it| it.issues).collect()
    }

    #[test]
    fn a_daybook_of_format_6_keeps_its_days_and_has_no_redemptions() {
        let mut closings = Vec::new();
        [[7; 13], [1; 13]].as_flattened().iter().for_each(|number| pack(*number, &mut closings));
        let bytes = borsh::to_vec(&Some(Daybook { first: 7, open: 9, closings })).unwrap();
        let book = crate::old::v5::whole(&bytes, crate::old::v6::daybook).unwrap().unwrap();
        let figures = |value| Figures(Figure::ALL.map(|(it, _)| if it == Figure::Redemptions { 0 } else { value }));
        assert_eq!(book.closings(), [(7, figures(7)), (8, figures(8))]);
    }

    #[test]
    fn each_movement_is_in_its_own_day_and_a_closed_day_never_changes() {
        let mut ledger = bank();
        issue(&mut ledger, 64);
        let so_far = all(&ledger).remove(0);
        go_to(&mut ledger, 1);
        let step = |step, writes: [_; 2]| Claim { payout: Some(Box::new(step)), ..claim(writes) };
        for claim in [
            claim([write(Note, BOOKS, 1, 32), write(Output, BOOKS, 1, 32)]),
            claim([write(Coin, BOOKS, 1, 2), write(Output, CANCELLED, 1, 2)]),
            claim([write(Coin, 1, 1, 2), write(Output, 2, 1, 1)]),
            step(PayoutStep::Add(8), [write(Coin, 1, 1, 8), write(Output, BOOKS, 1, 8)]),
            step(PayoutStep::Add(4), [write(Coin, 1, 1, 4), write(Output, BOOKS, 1, 4)]),
            step(PayoutStep::Reject { number: 2, amount: 4 }, [write(Note, BOOKS, 1, 4), write(Output, BOOKS, 1, 4)]),
        ] {
            ledger.apply_claim(&claim);
        }
        go_to(&mut ledger, 22);
        let days = all(&ledger);
        let row = |day: usize| days[day].to_csv().split(',').skip(2).take(16).collect::<Vec<_>>().join(",");
        assert_eq!(days[0], Statement { closed: true, ..so_far });
        assert_eq!(row(1), "2027-01-16,true,0,64,0,32,4,0,2,12,1,0,85,34,8,0");
        assert_eq!(row(19), "2027-02-03,true,0,85,0,0,0,0,0,0,0,0,85,34,8,0");
        assert_eq!(row(20), "2027-02-04,true,0,85,0,0,0,0,0,0,0,50,35,34,8,0");
        assert!(ledger.daybook.unwrap().bytes() < 3 * 25, "only three days had a movement");
    }

    #[test]
    fn an_upgraded_bank_has_no_statement_until_it_has_seen_a_day_begin() {
        let mut ledger = bank();
        issue(&mut ledger, 8);
        ledger.apply_command(1, &Command::Time(START + 5 * SECONDS));
        assert!(ledger.daybook.is_none() && ledger.statement_days().is_empty());
        go_to(&mut ledger, 6);
        assert!(ledger.statements(FIRST + 5..FIRST + 7).is_empty());
        assert_eq!((ledger.statement_days(), all(&ledger)[0].opening), (FIRST + 6..FIRST + 7, 8));
        confirm_earlier(&mut ledger, 2);
        assert_eq!((ledger.statement_days(), all(&ledger)[0].opening), (FIRST + 3..FIRST + 4, 8));
    }

    #[test]
    fn true_days_close_in_a_bank_that_was_ahead_before_it_had_a_daybook() {
        let mut ledger = bank();
        ledger.apply_command(1, &Command::Time(START + 9 * SECONDS));
        issue(&mut ledger, 8);
        confirm_earlier(&mut ledger, 0);
        go_to(&mut ledger, 1);
        assert_eq!((issues(&ledger), ledger.furthest_time), (vec![8, 0], START + 9 * SECONDS));
    }

    #[test]
    fn only_an_operator_opens_days_again_and_only_a_few() {
        let mut ledger = bank();
        for (day, amount) in [(0, 1), (1, 2), (0, 4), (2, 8), (7, 16), (1, 64), (8, 32)] {
            go_to(&mut ledger, day);
            issue(&mut ledger, amount);
        }
        assert_eq!(issues(&ledger), [1, 6, 8, 0, 0, 0, 0, 80, 32]);
        confirm_earlier(&mut ledger, 2);
        for day in 3..12 {
            go_to(&mut ledger, day);
            issue(&mut ledger, 1);
        }
        confirm_earlier(&mut ledger, 3);
        assert_eq!(issues(&ledger), [1, 6, 120, 1, 1, 1, 1, 1, 1, 1, 1, 1]);
        go_to(&mut ledger, 11);
        confirm_earlier(&mut ledger, 10);
        assert_eq!(issues(&ledger)[9..], [1, 2]);
    }

    proptest! {
        #[test]
        fn any_number_is_unpacked_and_any_bytes_are_read(number: i128, shift in 0..128u32, closings: Vec<u8>) {
            let mut bytes = Vec::new();
            pack(number >> shift, &mut bytes);
            prop_assert_eq!(unpack(&mut &bytes[..]), Some(number >> shift));
            Daybook { first: 0, open: 0, closings }.closings();
        }

        /// A recount can add any records at all, and a correction any sums.
        #[test]
        fn the_days_add_up_whatever_a_recovery_pools(rounds in prop::collection::vec(prop::array::uniform12(0..50u128), 1..5)) {
            let mut ledger = bank();
            for (n, round) in rounds.into_iter().zip(1..) {
                let totals = |at: usize| Totals { issued: n[at], spent: n[at + 1], notes: n[at + 2] };
                let by = [(1, totals(0)), (BOOKS, totals(3)), (CANCELLED, Totals { issued: n[6], ..Totals::default() }), (77, totals(7))];
                ledger.apply_command(1, &Command::AcceptLoss { sum: round.into(), hold: Hex([1; 8]) });
                ledger.losses[0].uncounted_through = Some(1);
                let recount = Recount { generation: Default::default(), gained: by.into(), lost: [(1, totals(9)), (BOOKS, totals(8))].into() };
                ledger.apply_command(1, &Command::Recount(recount.into()));
                go_to(&mut ledger, 10 * round - 5);
                let listed = DepositSums { deposited: n[9], cancelled: n[10], rejected: n[11] };
                ledger.apply_command(1, &Command::CorrectDeposits(ledger.correction_to(listed).unwrap().into()));
                go_to(&mut ledger, 10 * round);
            }
            prop_assert_eq!(all(&ledger).pop().unwrap().closing, ledger.liabilities().cast_signed());
        }
    }
}
