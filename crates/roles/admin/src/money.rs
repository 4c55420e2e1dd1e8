//! The books, as reports show them.

use crate::{LostPayouts, loss};
use serde::Serialize;
use std::fmt;
use tallow_cashu::amount::{decimals, figure, show};
use tallow_protocol::{Epoch, EpochNumber, EpochState, HoldId, Ledger, Timestamp, Totals};

/// Where the money that the treasury put in is now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Money {
    /// The unit of every amount.
    pub unit: String,
    /// Amounts count the minor unit, which is this many decimal places below `unit`.
    pub decimals: u32,
    /// The value of all coins that can still be spent.
    pub outstanding: u128,
    /// How much of that is in frozen keysets, and so cannot be spent now.
    pub frozen: u128,
    /// The value of all coins that expired unspent.
    pub expired: u128,
    /// How much of that the treasury has redeemed.
    pub redeemed: u128,
    /// Deposits that are paid and not yet minted.
    pub deposits_owed: u128,
    /// Deposits that the treasury has cancelled.
    pub deposits_cancelled: u128,
    /// Payouts that the treasury has not acknowledged.
    pub payouts_owed: u128,
    /// Payouts that it has rejected. Each became a deposit.
    pub payouts_rejected: u128,
    /// Its other payouts.
    pub paid_out: u128,
    /// Fees taken.
    pub fees: u128,
    /// What outputs and fees are worth beyond all inputs, as when rival histories paid out for the same coins.
    pub deficit: u128,
    /// What inputs are worth beyond all outputs and fees. Their outputs are lost, or they paid fees in another history.
    pub unmatched: u128,
    /// The coins that rival histories gave to different spends, as their pooled records show.
    pub honoured_twice: u128,
    /// The inputs that the books count and whose records a loss took. Any figure may count retries of those spends twice.
    pub unrecorded: u128,
    /// How far operators have allowed the keysets to be overdrawn after losses.
    pub loss_accepted: u128,
    /// How much of that has shown, as keysets that took back more than they issued.
    pub overdrawn: u128,
    /// What revoked keysets have taken back and never issued: the least that a thief has gained.
    pub forged: u128,
    /// Whether some loss was of unknown size, so that the books lack spends and no figure here shows them.
    pub has_unknown_loss: bool,
    /// The payouts that such losses took.
    pub lost_payouts: Vec<LostPayouts>,
    /// How many payouts were owed at such a loss, so that the core system may have passed over them.
    pub doubtful_payouts: usize,
    /// Whether mints wait for an operator, as they do after an accepted loss.
    pub mints_held: bool,
    /// The id of that hold.
    pub mint_hold: Option<HoldId>,
    /// Which of `deposits` and `payouts` an operator has paused.
    pub paused: Vec<&'static str>,
}

impl Money {
    pub(crate) fn new(ledger: &Ledger) -> Self {
        let (payouts, deposits) = (&ledger.payouts, ledger.deposit_sums());
        Self {
            unit: ledger.view.charter.unit.clone(),
            decimals: decimals(&ledger.view.charter.unit),
            outstanding: EpochStatus::all(ledger).map(|epoch| epoch.outstanding).sum(),
            frozen: EpochStatus::all(ledger).filter(|epoch| epoch.frozen).map(|epoch| epoch.outstanding).sum(),
            expired: EpochStatus::all(ledger).map(|epoch| epoch.expired).sum(),
            redeemed: ledger.redeemed(),
            deposits_owed: ledger.deposits_owed(),
            deposits_cancelled: deposits.cancelled,
            payouts_owed: payouts.owed_value(),
            payouts_rejected: deposits.rejected,
            paid_out: payouts.total_value().saturating_sub(payouts.owed_value() + deposits.rejected),
            fees: ledger.fees,
            deficit: ledger.deficit(),
            unmatched: ledger.unmatched(),
            honoured_twice: ledger.honoured_twice(),
            unrecorded: ledger.unrecorded_inputs(),
            loss_accepted: ledger.losses_accepted(),
            overdrawn: ledger.overdraft(),
            forged: ledger.forged(),
            has_unknown_loss: ledger.losses.iter().any(|loss| loss.bound.is_none()),
            lost_payouts: LostPayouts::list(ledger.losses.iter().map(|loss| &loss.feed_gap)),
            doubtful_payouts: payouts.doubtful().len(),
            mints_held: ledger.mint_hold.is_some(),
            mint_hold: ledger.mint_hold,
            paused: ledger.view.paused.iter().map(|service| service.name()).collect(),
        }
    }
}

impl fmt::Display for Money {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} outstanding", show(self.outstanding, &self.unit))?;
        let rest = [
            (self.expired, "expired"),
            (self.redeemed, "of that redeemed"),
            (self.deposits_owed, "deposited and not minted"),
            (self.deposits_cancelled, "deposited and cancelled"),
            (self.payouts_owed, "to be paid out"),
            (self.paid_out, "paid out"),
            (self.payouts_rejected, "in rejected payouts"),
            (self.fees, "in fees"),
            (self.honoured_twice, "honoured twice"),
            (self.deficit, "in deficit"),
            (self.unmatched, "in unmatched inputs"),
            (self.loss_accepted, "accepted as lost"),
            (self.overdrawn, "overdrawn"),
            (self.forged, "lost to forgeries"),
        ];
        rest.iter()
            .filter(|(amount, _)| *amount > 0)
            .try_for_each(|(amount, what)| write!(f, ", {} {what}", figure(*amount, &self.unit)))?;
        if self.has_unknown_loss {
            let accepted = show(self.loss_accepted, &self.unit);
            write!(f, "\nThe bank may have had a loss of unknown size, for which {accepted} was accepted. ")?;
            f.write_str(&loss::describe_uncovered(&self.lost_payouts))?;
            f.write_str(&loss::describe_doubtful(self.doubtful_payouts))?;
        }
        if self.unrecorded > 0 {
            let unrecorded = show(self.unrecorded, &self.unit);
            write!(f, "\nThese figures are not exact. A loss took the records of spends worth up to {unrecorded}, ")?;
            f.write_str("and any of those that was sent again may be counted twice, with its payout and its fee.")?;
        }
        if self.mints_held {
            write!(f, "\n{}", loss::MINTS_HELD)?;
        }
        if self.frozen > 0 {
            write!(
                f,
                "\nNobody can spend {} in frozen keysets, until `tallow unfreeze`.",
                show(self.frozen, &self.unit)
            )?;
        }
        if self.paused.contains(&tallow_protocol::Service::Drill.name()) {
            return write!(f, "\n{}", loss::DRILL);
        }
        self.paused.iter().try_for_each(|what| write!(f, "\nThe bank has paused {what}, until `tallow resume {what}`."))
    }
}

/// One keyset and its money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EpochStatus {
    /// Its number.
    pub number: EpochNumber,
    /// Its stage.
    pub state: &'static str,
    /// Whether its records are gone.
    #[serde(skip)]
    pub(crate) archived: bool,
    /// Whether an operator has stopped new spends in it.
    pub frozen: bool,
    /// Whether its coins can only be recouped.
    pub revoked: bool,
    /// Its `final_expiry`.
    pub expires_at: Timestamp,
    /// The value of the outputs signed.
    pub issued: u128,
    /// The value of the coins spent.
    pub spent: u128,
    /// The value of the treasury notes spent.
    pub notes: u128,
    /// The value of the coins that expired unspent.
    pub expired: u128,
    /// The value of the coins that can still be spent.
    pub outstanding: u128,
}

impl EpochStatus {
    pub(crate) fn new(epoch: &Epoch, totals: Totals) -> Self {
        let unspent = totals.issued.saturating_sub(totals.spent);
        let expired = if epoch.state >= EpochState::Expired { unspent } else { 0 };
        Self {
            number: epoch.number,
            state: match epoch.state {
                EpochState::Issuing => "issuing",
                EpochState::Retired => "retired",
                EpochState::Expired => "expired",
                EpochState::Archived => "archived",
            },
            archived: epoch.state == EpochState::Archived,
            frozen: epoch.frozen,
            revoked: epoch.revoked,
            expires_at: epoch.expires_at,
            issued: totals.issued,
            spent: totals.spent,
            notes: totals.notes,
            expired,
            outstanding: unspent - expired,
        }
    }

    /// Every epoch, according to the books.
    pub(crate) fn all(ledger: &Ledger) -> impl Iterator<Item = Self> {
        ledger.view.epochs.iter().map(move |epoch| Self::new(epoch, ledger.books(epoch.number)))
    }

    pub(crate) fn cells(&self, unit: &str) -> [String; 6] {
        let flag = |is_set, text| if is_set { text } else { "" };
        let state = [self.state, flag(self.revoked, ", revoked"), flag(self.frozen, ", frozen")].concat();
        let [issued, spent, expired, outstanding] =
            [self.issued, self.spent, self.expired, self.outstanding].map(|amount| figure(amount, unit));
        [self.number.to_string(), state, issued, spent, expired, outstanding]
    }
}
