//! `tallow treasury`. It reaches the bank through its public API, as a core system does.

use crate::terminal::in_doubt;
use crate::treasury_mark::Treasury;
use crate::treasury_payouts::{Payouts, print_item};
use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use std::path::PathBuf;
use std::process::ExitCode;
use tallow_cashu::Code;
use tallow_cashu::treasury::{DepositRequest, Gap, MeltQuote};
use tallow_setup::{BankFolder, write_atomically};
use tallow_wallet::cli::{EXIT_NOT_KNOWN_YET, EXIT_REFUSED};
use tallow_wallet::{Failure, Outcome};

/// The payment has funded another request, so its money must not be given back.
const EXIT_PAYMENT_REUSED: u8 = 5;

#[derive(Debug, Subcommand)]
pub enum Order {
    /// Report that a mint quote's request has been paid
    ///
    /// Give the payment back only on exit status 3, which means that another payment has paid the request. Status 5 means
    /// that this payment has already funded another request.
    // Its arguments are other people's text, and help would exit with 0.
    #[command(disable_help_flag = true)]
    Deposit {
        /// The request, which begins with `deposit1-`; case and white space do not matter
        #[arg(allow_hyphen_values = true)]
        request: DepositRequest,
        /// Your own id for the payment, which no other payment may ever have
        #[arg(allow_hyphen_values = true)]
        payment: String,
    },
    /// End a deposit that has not been minted, such as one that was reported for a mistyped request
    ///
    /// Its payment id stays used, so report the payment for the right request under a new one. Exit status 3 means that
    /// the deposit has been minted, and stands. A request for which no deposit has been reported gets status 4.
    #[command(disable_help_flag = true)]
    Cancel {
        /// The request, as it was reported
        #[arg(allow_hyphen_values = true)]
        request: DepositRequest,
        // It keeps a cancelled deposit from being minted after a loss. There is no gain to measure. It is off since it
        // would also cancel a mistyped request that was never reported, so turn it on only to repeat a cancellation
        // that got status 0. See journal/bugs/treasury-13-a-cancelled-deposit-comes-back.md.
        /// It was cancelled before, so record that even if the bank has lost the deposit; implied if this folder cancelled it
        #[arg(long)]
        again: bool,
    },
    /// Print the deposits that the bank has recorded, one JSON object a line
    Deposits {
        /// The number of the last deposit that you have, or 0
        #[arg(long)]
        after: u64,
    },
    /// Print the payouts after a number, but for rejected ones, one JSON object a line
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
    /// Give a payout that cannot be paid back to whoever melted
    ///
    /// It may be acknowledged already. Never pay it afterwards. Exit status 3 means that no payout has this number.
    Reject {
        /// The payout's number
        #[arg(value_parser = clap::value_parser!(u64).range(1..))]
        number: u64,
        /// Its quote, which is needed only if a loss has left none with that number, or several
        #[arg(long)]
        quote: Option<MeltQuote>,
        // It keeps a refund from being stranded by a loss. There is no gain to measure. It is off since it would also refund
        // a quote that was never melted, so turn it on only to repeat a rejection that got status 0. See
        // journal/rejected-payouts.md.
        /// It was rejected before, so give it back even if the bank has lost the melt; implied if this folder rejected it
        #[arg(long, requires = "quote")]
        again: bool,
    },
    /// Print a new token for one whose coins expired unspent
    ///
    /// Each coin is redeemed once, and the same token and order always give the same new one. Coins that have not expired
    /// come back on a line of their own. Exit status 3 means that every coin is spent, revoked or redeemed under another
    /// order, or that one is forged.
    #[command(disable_help_flag = true)]
    Redeem {
        /// The token. Or the JSON of a swap, with the holder's own outputs, whose signatures are then printed
        #[arg(allow_hyphen_values = true)]
        token: String,
        /// Take the argument for the name of a file that holds it, or - for standard input
        #[arg(long)]
        file: bool,
        /// Your id for this holder's request, or `new`. A token needs one, since its payer may bring the same token
        #[arg(long, value_name = "ID")]
        order: Option<tallow_wallet::OrderId>,
    },
    /// Say that you have taken over the payouts up to a number; they stay in the feed
    Acknowledge {
        /// The number of the last of them
        through: u64,
    },
}

/// A core system returns a payment that is refused and repeats one that is in doubt, so each has its own exit status.
pub fn run(folder: &BankFolder, order: Order) -> Result<ExitCode> {
    let only_reads = matches!(order, Order::Deposits { .. } | Order::Payouts { .. } | Order::Doubtful { .. });
    let treasury = if only_reads { Treasury::open_to_read(folder) } else { Treasury::open(folder) };
    let done = treasury.and_then(|treasury| carry_out(&treasury, folder, &order));
    let Err(error) = done else { return Ok(ExitCode::SUCCESS) };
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
        // Any other refusal of a redemption is about how it was written, and its coins may still be good.
        (Some(Failure::Refused(refused)), Order::Redeem { .. })
            if ![Code::AlreadySpent, Code::KeysetRevoked, Code::ProofInvalid].into_iter().any(|it| refused.is(it)) =>
        {
            bail!("the token or swap must be corrected: {refused}")
        }
        (Some(Failure::Refused(_)), _) => EXIT_REFUSED,
        (None, _) => return Err(error),
    };
    eprintln!("{error}");
    Ok(status.into())
}

fn carry_out(treasury: &Treasury, folder: &BankFolder, order: &Order) -> Result<()> {
    let payouts = Payouts::new(treasury, folder);
    match *order {
        Order::Deposit { request, ref payment } => deposit(treasury, folder, request, payment),
        Order::Cancel { request, again } => cancel(treasury, folder, request, again),
        Order::Deposits { after } => print_deposits(treasury, after),
        Order::Payouts { after } => payouts.print_feed(after),
        Order::Doubtful { after } => payouts.print_doubtful(after),
        Order::Reject { number, ref quote, again } => payouts.reject(number, quote.as_ref(), again),
        Order::Redeem { ref token, file, ref order } => {
            crate::treasury_redeem::run(treasury, folder, token, file, order.as_ref().map(|id| id.as_str()))
        }
        Order::Acknowledge { through } => Ok(treasury.ask(|core| core.acknowledge(through))?),
    }
}

/// The empty file that says that a request's deposit is cancelled. A loss can take all that the bank knew of that.
fn cancellation_path(folder: &BankFolder, request: DepositRequest) -> PathBuf {
    cancellations_path(folder).join(request.to_string())
}

fn cancellations_path(folder: &BankFolder) -> PathBuf {
    folder.treasury_key_path().with_file_name("cancelled")
}

/// Sends again each cancellation that is noted in `treasury/`, if that is here.
pub fn repeat_cancellations(folder: &BankFolder) -> Result<()> {
    let path = cancellations_path(folder);
    let notes = match std::fs::read_dir(&path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
        notes => notes.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let treasury = Treasury::open(folder)?;
    // Any other name is a write that is under way, or was interrupted.
    for request in notes.iter().filter_map(|note| note.file_name().to_str()?.parse::<DepositRequest>().ok()) {
        match treasury.ask(|core| core.cancel_again(request)) {
            Err(Failure::Refused(refused)) if refused.is(Code::QuoteIssued) => {
                eprintln!("warning: {request} was cancelled, but the bank lost that and has minted it");
            }
            answer => answer.with_context(|| format!("{request} is not cancelled again"))?,
        }
    }
    Ok(())
}

fn deposit(treasury: &Treasury, folder: &BankFolder, request: DepositRequest, payment: &str) -> Result<()> {
    let is_cancelled = cancellation_path(folder, request).try_exists()?;
    Ok(treasury.ask(|core| match is_cancelled.then(|| core.cancel_again(request)) {
        Some(doubt @ Outcome::Unknown(_)) => doubt,
        // If it has been minted since the loss, the feed must list it all the same.
        _ => core.deposit(request, payment),
    })?)
}

fn cancel(treasury: &Treasury, folder: &BankFolder, request: DepositRequest, again: bool) -> Result<()> {
    let path = cancellation_path(folder, request);
    let again = again || path.try_exists()?;
    treasury.ask(|core| if again { core.cancel_again(request) } else { core.cancel(request) })?;
    write_atomically(&path, &[])
        .map_err(anyhow::Error::new)
        .map_err(in_doubt("it is cancelled, but that cannot be noted"))
}

/// Stops at the end of the feed as the first page gives it, since a busy bank's feed has no other end.
fn print_deposits(treasury: &Treasury, after: u64) -> Result<()> {
    let mut page = treasury.ask(|core| core.deposits(after))?;
    let (last, mut is_whole) = (page.last, true);
    ensure!(after <= last, "there is no deposit {after}: the last is number {last}");
    loop {
        page.deposits.iter().try_for_each(print_item)?;
        for Gap { first, last } in &page.missing {
            eprintln!("the numbers {first} to {last} are missing, since the bank lost data");
            is_whole = false;
        }
        match page.end() {
            Some(end) if end < last => page = treasury.ask(|core| core.deposits(end))?,
            _ => break,
        }
    }
    ensure!(is_whole, "the list may lack deposits; compare it with your own records");
    Ok(())
}
