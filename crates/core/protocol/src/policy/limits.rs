//! Limits on the money that comes in and goes out, and pauses.
//!
//! The leader checks each claim against them at the end of its log, so they hold exactly. An operator can lift any of them,
//! so a request that meets one gets a 503 and never a refusal. A retry makes no claim, and so meets none.

use borsh::{BorshDeserialize, BorshSerialize};

/// The largest amounts that a bank allows. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    /// Of one deposit.
    pub deposit: Option<u64>,
    /// Of one payout.
    pub payout: Option<u64>,
    /// Of the treasury's notes in one spend.
    pub issue: Option<u64>,
    /// Of the bank's [liabilities](Ledger::liabilities).
    pub outstanding: Option<u64>,
}

/// A way in which customers' money moves, and which an operator can pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Service {
    /// Quotes for deposits, their reports and their mints.
    Deposits,
    /// Quotes for payouts, and melts.
    Payouts,
    /// Every new spend of a coin, every new coin, and all that the treasury's key records. An unknown loss pauses these,
    /// since it may have undone a freeze, a revocation or a new key.
    Payments,
    /// Every claim, in a bank that was restored as a drill. Its signers have the real bank's seeds, so any coin that they
    /// signed would be money there. No command ends this pause.
    Drill,
}

impl Service {
    /// As operators write it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Deposits => "deposits",
            Self::Payouts => "payouts",
            Self::Payments => "payments",
            Self::Drill => "drill",
        }
    }
}

/// The pause or the limit that a request has met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Restriction {
    /// An operator has paused this.
    #[error("the bank has paused {}", .0.name())]
    Paused(Service),
    /// [`Limits::deposit`].
    #[error("the amount is above the bank's limit of {0} for a deposit")]
    Deposit(u64),
    /// [`Limits::payout`].
    #[error("the amount is above the bank's limit of {0} for a payout")]
    Payout(u64),
    /// [`Limits::issue`].
    #[error("the amount is above the bank's limit of {0} for an issue")]
    Issue(u64),
    /// [`Limits::outstanding`].
    #[error("the amount would take the bank above its limit of {0} outstanding")]
    Outstanding(u64),
    /// [`Service::Drill`].
    #[error("this bank is a restore drill, so it records nothing")]
    Drill,
}

pub(crate) fn within(limit: Option<u64>, amount: u128, restriction: fn(u64) -> Restriction) -> Result<(), Restriction> {
    limit.filter(|&limit| amount > limit.into()).map(restriction).map_or(Ok(()), Err)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind::*;
    use crate::fixture::{self, START, claim, write};
    use crate::{BOOKS, CANCELLED, Claim, Command, Ledger, Objection, PayoutStep, Terms};
    use tallow_cashu::Hex;
    use tallow_cashu::treasury::MeltQuote;

    fn issue(amount: u64) -> Claim {
        claim([write(Note, 1, 1, amount), write(Output, 1, 2, amount)])
    }

    fn deposit(amount: u64) -> Claim {
        claim([write(Note, BOOKS, 3, amount), write(Output, BOOKS, 3, amount)])
    }

    fn spend(from: u32, into: u32, amount: u64) -> Claim {
        claim([write(Coin, from, 4, amount), write(Output, into, 5, amount)])
    }

    fn melt(amount: u64) -> Claim {
        let quote = MeltQuote { amount, nonce: Hex([0; 16]), destination: String::new() };
        Claim { payout: Some(PayoutStep::Owe(quote).into()), ..spend(1, BOOKS, amount) }
    }

    fn as_retry(claim: Claim) -> Claim {
        Claim { provisos: crate::Provisos { is_repair: true, is_retry: true, ..Default::default() }, ..claim }
    }

    #[test]
    fn a_pause_of_payments_holds_every_new_coin_and_spend_and_a_drill_holds_every_claim() {
        let claims = [spend(1, 1, 4), issue(4), spend(BOOKS, 1, 4), melt(4), deposit(4), as_retry(spend(1, 1, 4))];
        for (service, restriction, held) in
            [(Service::Payments, Restriction::Paused(Service::Payments), 5), (Service::Drill, Restriction::Drill, 6)]
        {
            let mut ledger = Ledger::new(fixture::view(1));
            [issue(16), deposit(16)].iter().for_each(|claim| ledger.apply_claim(claim));
            ledger.apply_command(2, &Command::Pause { service, paused: true });
            for (index, claim) in claims.iter().enumerate() {
                assert_eq!(ledger.check(claim), if index < held { Err(restriction.into()) } else { Ok(()) }, "{index}");
            }
        }
    }

    /// A bank that has 16 in coins and 16 in deposits.
    fn bank(limits: Limits) -> Ledger {
        let mut ledger = Ledger::new(fixture::view(1));
        [issue(16), deposit(16)].iter().for_each(|claim| ledger.apply_claim(claim));
        ledger.apply_command(1, &Command::SetTerms(Terms { limits, ..ledger.view.terms.clone() }.into()));
        ledger
    }

    fn met(ledger: &Ledger, claim: Claim) -> Option<Restriction> {
        let Objection::Restricted(restriction) = ledger.check(&claim).err()? else { panic!("{claim:?} is unsound") };
        Some(restriction)
    }

    #[test]
    fn each_limit_allows_its_amount_and_no_more() {
        let ledger = bank(Limits { deposit: Some(2), payout: Some(4), issue: Some(8), outstanding: None });
        let allowed = [deposit(2), melt(4), issue(8), spend(BOOKS, 1, 16), spend(1, 1, 16)];
        assert_eq!(allowed.map(|it| met(&ledger, it)), [None; 5]);
        assert_eq!(
            [deposit(4), melt(8), issue(16)].map(|it| met(&ledger, it)),
            [Restriction::Deposit(2), Restriction::Payout(4), Restriction::Issue(8)].map(Some)
        );
    }

    #[test]
    fn coins_and_unminted_deposits_are_outstanding_until_they_leave_or_expire() {
        let mut ledger = bank(Limits { outstanding: Some(36), ..Limits::default() });
        let full = Some(Restriction::Outstanding(36));
        assert_eq!([issue(4), deposit(4), issue(8), deposit(8)].map(|it| met(&ledger, it)), [None, None, full, full]);
        ledger.apply_claim(&melt(4));
        assert_eq!([deposit(8), deposit(16)].map(|it| met(&ledger, it)), [None, full]);
        ledger.apply_command(2, &Command::Time(START + 30));
        assert_eq!(met(&ledger, deposit(16)), None);
    }

    #[test]
    fn a_pause_stops_only_its_own_service() {
        let mut ledger = bank(Limits::default());
        for (service, stopped) in [(Service::Deposits, [true, true, false]), (Service::Payouts, [false, false, true])] {
            ledger.apply_command(2, &Command::Pause { service, paused: true });
            let results = [deposit(1), spend(BOOKS, 1, 1), melt(1)].map(|it| met(&ledger, it));
            assert_eq!(results, stopped.map(|it| it.then_some(Restriction::Paused(service))));
            assert_eq!([issue(1), spend(1, 1, 1), spend(BOOKS, CANCELLED, 1)].map(|it| met(&ledger, it)), [None; 3]);
            ledger.apply_command(3, &Command::Pause { service, paused: false });
        }
    }

    /// notary-3
    #[test]
    fn a_pause_of_payments_holds_all_that_the_treasury_records() {
        let mut ledger = bank(Limits::default());
        ledger.apply_command(2, &Command::Pause { service: Service::Payments, paused: true });
        let refund = Claim { payout: Some(PayoutStep::Reject { number: 0, amount: 8 }.into()), ..deposit(8) };
        let results = [deposit(1), refund, spend(BOOKS, CANCELLED, 1), issue(1), melt(1)].map(|it| met(&ledger, it));
        assert_eq!(results, [Some(Restriction::Paused(Service::Payments)); 5]);
    }

    #[test]
    fn nothing_restricts_a_refund_or_what_mends_a_loss() {
        let mut ledger = bank(Limits { deposit: Some(1), outstanding: Some(1), ..Limits::default() });
        ledger.apply_command(2, &Command::Pause { service: Service::Deposits, paused: true });
        let refund = Claim { payout: Some(PayoutStep::Reject { number: 0, amount: 8 }.into()), ..deposit(8) };
        let cancelled_again = claim(deposit(8).writes.into_iter().chain(spend(BOOKS, CANCELLED, 8).writes));
        assert_eq!([refund, cancelled_again].map(|it| met(&ledger, it)), [None; 2]);
        ledger.apply_command(3, &Command::AcceptLoss { sum: 1, hold: Hex([1; 8]) });
        assert_eq!([deposit(8), issue(8)].map(|it| met(&ledger, it)), [None, Some(Restriction::Outstanding(1))]);
    }
}
