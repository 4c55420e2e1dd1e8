//! The books in an accountant's terms.

use crate::{BOOKS, EpochState, Ledger, Metrics, Service, is_keyless};

/// The bank's balances at one position of the log, and its movements from its first day up to there.
///
/// Each is worked out by itself from the totals. None is a remainder, so it means something that they add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Figures(pub(crate) [i128; Figure::ALL.len()]);

/// One of the [`Figures`]. A [`Statement`](tallow_cashu::treasury::Statement) describes each. Ledgers keep them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the statement describes them")]
pub enum Figure {
    Liabilities,
    DepositsOwed,
    PayoutsOwed,
    Issues,
    Deposits,
    Refunds,
    Losses,
    Cancellations,
    Payouts,
    Fees,
    Expiries,
    UnknownLosses,
    Redemptions,
}

impl Figure {
    /// Each with its name, in order. All but `unknown_losses` are amounts.
    pub const ALL: [(Self, &str); 13] = [
        (Self::Liabilities, "liabilities"),
        (Self::DepositsOwed, "deposits_owed"),
        (Self::PayoutsOwed, "payouts_owed"),
        (Self::Issues, "issues"),
        (Self::Deposits, "deposits"),
        (Self::Refunds, "refunds"),
        (Self::Losses, "losses"),
        (Self::Cancellations, "cancellations"),
        (Self::Payouts, "payouts"),
        (Self::Fees, "fees"),
        (Self::Expiries, "expiries"),
        (Self::UnknownLosses, "unknown_losses"),
        (Self::Redemptions, "redemptions"),
    ];
}

impl std::ops::Index<Figure> for Figures {
    type Output = i128;

    fn index(&self, figure: Figure) -> &i128 {
        &self.0[figure as usize]
    }
}

impl Ledger {
    /// Adds the figures, the limit on the liabilities and the pauses to a node's metrics.
    pub fn report(&self, metrics: &mut Metrics) {
        let figures = self.figures();
        let amounts = Figure::ALL.into_iter().filter(|(figure, _)| *figure != Figure::UnknownLosses);
        let unrecorded = (self.unrecorded_inputs().cast_signed(), "unrecorded");
        for (amount, name) in amounts.map(|(figure, name)| (figures[figure], name)).chain([unrecorded]) {
            let help = "A balance, or a movement since the bank began, in the minor unit.";
            metrics.gauge("money", help, amount as f64).label("figure", name);
        }
        if let Some(limit) = self.view.terms.limits.outstanding {
            metrics.gauge("money_outstanding_limit", "The most that the liabilities may be.", limit as f64);
        }
        for service in [Service::Deposits, Service::Payouts, Service::Payments] {
            let is_paused = self.view.paused.contains(&service);
            metrics
                .gauge("paused", "Whether an operator has paused it.", is_paused.into())
                .label("service", service.name());
        }
    }

    /// The figures as they stand.
    pub fn figures(&self) -> Figures {
        let keysets = || self.all_books().filter(|(epoch, _)| !is_keyless(*epoch));
        let is_over = |number| self.view.epoch(number).is_none_or(|epoch| epoch.state >= EpochState::Expired);
        let expired = keysets().filter(|(epoch, _)| is_over(*epoch)).map(|(_, it)| it.issued.saturating_sub(it.spent));
        let (books, deposits) = (self.books(BOOKS), self.deposit_sums());
        let overdrawn = keysets().map(|(_, it)| it.spent.saturating_sub(it.issued)).sum::<u128>()
            + (books.spent + deposits.cancelled).saturating_sub(deposits.deposited + self.deposits_cancelled());
        // Pooling can keep a deposit's note and lose its output. Its value is then unmatched, though no coin was spent.
        let torn = books.notes.cast_signed() - self.counted_deposits().deposited.cast_signed();
        Figures(Figure::ALL.map(|(figure, _)| match figure {
            Figure::Liabilities => self.liabilities().cast_signed(),
            Figure::DepositsOwed => self.deposits_owed().cast_signed(),
            Figure::PayoutsOwed => self.payouts.owed_value().cast_signed(),
            Figure::Issues => keysets().map(|(_, totals)| totals.notes.cast_signed()).sum(),
            Figure::Deposits => deposits.deposited.cast_signed() - deposits.rejected.cast_signed(),
            Figure::Refunds => deposits.rejected.cast_signed(),
            Figure::Losses => self.imbalance() + overdrawn.cast_signed() + torn,
            Figure::Cancellations => deposits.cancelled.cast_signed(),
            Figure::Payouts => self.payouts.total_value().cast_signed(),
            Figure::Fees => self.fees.cast_signed(),
            Figure::Expiries => expired.clone().sum::<u128>().cast_signed(),
            Figure::Redemptions => self.redeemed().cast_signed(),
            Figure::UnknownLosses => self.losses.iter().filter(|loss| loss.bound.is_none()).count() as i128,
        }))
    }
}
