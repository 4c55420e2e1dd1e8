//! The checks on deposits of which an accepted loss took some records. The other checks pass over such deposits.

use super::Judge;
use crate::Violation;
use crate::crowd::history::{Answer, Booking, Question};
use crate::report::require;
use std::collections::{BTreeMap, BTreeSet};
use tallow_cashu::Code;
use tallow_cashu::treasury::QuoteState;

impl Judge<'_> {
    /// A deposit is minted or cancelled a second time only if the books have no record left of the first.
    pub(super) fn check_closings(&self) -> Result<(), Violation> {
        let (log, mut closings) = (self.world.log(), BTreeMap::<_, Vec<_>>::new());
        for (index, spend) in self.crowd.spends.iter().enumerate() {
            if let (Some(Booking::Minted(request)), Some(it)) = (spend.form.booking(), log.spends().get(&spend.id)) {
                closings.entry(request).or_default().push((index, it.position));
            }
        }
        for rivals in closings.values().filter(|rivals| rivals.len() > 1) {
            for (&(one, _), &(other, position)) in rivals.iter().flat_map(|one| rivals.iter().map(move |it| (one, it)))
            {
                let is_open = one == other || !log.has_booked_record(&self.spend(one).id, position);
                require!(is_open, DoubleSpend, "spend {other} closed a deposit that spend {one} was on record for");
            }
        }
        Ok(())
    }

    /// Once the faults are over, a report that had got a 200 gets one again. Its quote is then paid, and the feed lists it once.
    pub(super) fn check_mending(&self) -> Result<(), Violation> {
        // Records from a history that was given up may have numbers that the books do not know.
        if self.world.log().has_foreign_records() {
            return Ok(());
        }
        let (mut items, mut mended) = (BTreeMap::new(), BTreeMap::new());
        for exchange in self.crowd.exchanges.iter().filter(|exchange| exchange.sent_at >= self.crowd.healed_at) {
            match (&exchange.question, &exchange.answer) {
                (_, Answer::Deposits(page)) => items.extend(page.deposits.iter().map(|item| (item.number, item))),
                (&Question::Spend { spend, .. }, answer) if self.spend(spend).form.report().is_some() => match answer {
                    Answer::Cleared(_) => _ = mended.entry(spend).or_insert(exchange.answered_at),
                    Answer::Refused(refused) if self.spend(spend).collected && !refused.is(Code::SignatureInvalid) => {
                        require!(self.has_rival_report(spend), Contradicted, "spend {spend} got a 200, then {refused}");
                    }
                    _ => {}
                },
                (Question::Quote(spend), Answer::Quote(QuoteState::Unpaid)) => {
                    let is_mended = mended.get(spend).is_some_and(|at| *at <= exchange.sent_at);
                    require!(!is_mended, Forgotten, "spend {spend} was reported again, and its quote is unpaid");
                }
                _ => {}
            }
        }
        let (mut payments, mut requests) = (BTreeSet::new(), BTreeSet::new());
        for item in items.values() {
            let is_first = payments.insert(&item.payment) && requests.insert(item.request.digest());
            require!(is_first, WrongAnswer, "{item:?} repeats an earlier item");
        }
        for &spend in mended.keys() {
            let report = self.spend(spend).form.report().expect("only reports are mended");
            let is_listed = items.values().any(|it| (it.request, &it.payment) == (report.request, &report.payment));
            require!(
                is_listed || self.has_rival_report(spend),
                Forgotten,
                "spend {spend} got a 200, and is not listed"
            );
        }
        Ok(())
    }

    /// Whether the log holds another report of the same payment or request, which a loss has let in.
    fn has_rival_report(&self, index: usize) -> bool {
        let (spend, log) = (self.spend(index), self.world.log());
        let others =
            self.crowd.spends.iter().filter(|other| other.id != spend.id && log.spends().contains_key(&other.id));
        let mut pairs = others.filter_map(|other| other.form.report().zip(spend.form.report()));
        pairs.any(|(other, own)| other.payment == own.payment || other.request == own.request)
    }
}
