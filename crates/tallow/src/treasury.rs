//! `tallow treasury`. It reaches the bank through its public API, as a core system does.

use crate::operate::print;
use crate::treasury_mark;
use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use std::process::ExitCode;
use tallow_cashu::Code;
use tallow_cashu::treasury::{DepositRequest, Gap};
use tallow_setup::BankFolder;
use tallow_wallet::cli::{EXIT_NOT_KNOWN_YET, EXIT_REFUSED};
use tallow_wallet::{Client, CoreSystem, Failure};

/// The payment has funded another request, so its money must not be given back.
const EXIT_PAYMENT_REUSED: u8 = 5;

#[derive(Debug, Subcommand)]
pub enum Order {
    /// Report that a mint quote's request has been paid
    ///
    /// Give the payment back only on exit status 3, which means that another payment has paid the request. Status 5 means
    /// that this payment has already funded another request.
    Deposit {
        /// The request, which begins with `deposit1-`; case and white space do not matter
        request: DepositRequest,
        /// Your own id for the payment, which no other payment may ever have
        payment: String,
    },
    /// End a deposit that has not been minted, such as one that was reported for a mistyped request
    ///
    /// Its payment id stays used, so report the payment for the right request under a new one. Exit status 3 means that
    /// the deposit has been minted, and stands. A request for which no deposit has been reported gets status 4.
    Cancel {
        /// The request, as it was reported
        request: DepositRequest,
    },
    /// Print the deposits that the bank has recorded, one JSON object a line
    Deposits {
        /// The number of the last deposit that you have, or 0
        #[arg(long)]
        after: u64,
    },
    /// Print the payouts that the bank owes, one JSON object a line
    Payouts {
        /// The number of the last payout that you have, or 0
        #[arg(long)]
        after: u64,
    },
    /// After an accepted loss, print the payouts that a reader of the feed may have passed over
    ///
    /// Pay each whose quote your core system does not have. Match by quote, since lost history may have given the
    /// same number to another payout.
    Doubtful {
        /// The number of the last payout that you have from the feed, as for `payouts`
        #[arg(long)]
        after: u64,
    },
    /// Let the bank forget the payouts that you have taken over
    Acknowledge {
        /// The number of the last of them
        through: u64,
    },
}

/// A core system returns a payment that is refused and repeats one that is in doubt, so each has its own exit status.
pub fn run(folder: &BankFolder, order: Order) -> Result<ExitCode> {
    let core = CoreSystem { client: &client(folder)?, key: &folder.treasury_key()?, bank: folder.receipt_key()? };
    let Err(error) = treasury_mark::guard(folder, || carry_out(&core, &order)) else { return Ok(ExitCode::SUCCESS) };
    let status = match (error.downcast_ref(), order) {
        (Some(Failure::Unknown(_)), _) => EXIT_NOT_KNOWN_YET,
        (Some(Failure::Refused(refused)), _) if refused.is(Code::PaymentReused) => {
            eprintln!("not recorded, and not to be given back: {refused}");
            return Ok(EXIT_PAYMENT_REUSED.into());
        }
        // Any other refusal of a deposit is about how the report was written, and not about the payment.
        (Some(Failure::Refused(refused)), Order::Deposit { .. }) if !refused.is(Code::QuotePaid) => {
            bail!("the report must be corrected: {refused}")
        }
        (Some(Failure::Refused(refused)), Order::Cancel { .. }) if !refused.is(Code::QuoteIssued) => {
            bail!("the request must be corrected: {refused}")
        }
        (Some(Failure::Refused(_)), _) => EXIT_REFUSED,
        (None, _) => return Err(error),
    };
    eprintln!("{error}");
    Ok(status.into())
}

fn carry_out(core: &CoreSystem, order: &Order) -> Result<()> {
    match *order {
        Order::Deposit { request, ref payment } => Ok(core.deposit(request, payment).into_result()?),
        Order::Cancel { request } => Ok(core.cancel(request).into_result()?),
        Order::Deposits { after } => print_deposits(core, after),
        Order::Payouts { after } => print_payouts(core, after),
        Order::Doubtful { after } => print_doubtful(core, after),
        Order::Acknowledge { through } => Ok(core.acknowledge(through).into_result()?),
    }
}

/// Stops at the end of the feed as the first page gives it, since a busy bank's feed has no other end.
fn print_deposits(core: &CoreSystem, after: u64) -> Result<()> {
    let mut page = core.deposits(after).into_result()?;
    let (last, mut is_whole) = (page.last, true);
    ensure!(after <= last, "there is no deposit {after}: the last is number {last}");
    loop {
        page.deposits.iter().try_for_each(|deposit| print(serde_json::to_string(deposit)?))?;
        for Gap { first, last } in &page.missing {
            eprintln!("the numbers {first} to {last} are missing, since the bank lost data");
            is_whole = false;
        }
        match page.end() {
            Some(end) if end < last => page = core.deposits(end).into_result()?,
            _ => break,
        }
    }
    ensure!(is_whole, "the list may lack deposits; compare it with your own records");
    Ok(())
}

fn print_doubtful(core: &CoreSystem, mut after: u64) -> Result<()> {
    loop {
        let page = core.doubtful_payouts(after).into_result()?;
        page.payouts.iter().try_for_each(|payout| print(serde_json::to_string(payout)?))?;
        let Some(lowest) = page.payouts.last() else { return Ok(()) };
        after = lowest.number - 1;
    }
}

fn print_payouts(core: &CoreSystem, mut after: u64) -> Result<()> {
    loop {
        let page = core.payouts(after).into_result()?;
        ensure!(after <= page.last, "there is no payout {after}: the last is number {}", page.last);
        for payout in &page.payouts {
            print(serde_json::to_string(payout)?)?;
            after = payout.number;
        }
        // After an unknown loss, the last number can be one that was skipped.
        if after == page.last || page.payouts.is_empty() {
            return Ok(());
        }
    }
}

pub fn client(folder: &BankFolder) -> Result<Client> {
    let plan = folder.plan()?;
    Ok(Client::new(&plan.urls, plan.public_authority.as_deref())?)
}
