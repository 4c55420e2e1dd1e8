//! The commands of `tallow treasury` that read and reject payouts.

use crate::terminal::{in_doubt, print};
use crate::treasury_mark::Treasury;
use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde_json::json;
use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use tallow_cashu::treasury::{DepositRequest, Gap, MeltQuote, Payout, PayoutPage};
use tallow_cashu::{Code, Digest};
use tallow_setup::{BankFolder, write_atomically};
use tallow_wallet::{Failure, Refused};

/// The payouts of a bank, as one `treasury/` folder knows them.
pub struct Payouts<'a> {
    treasury: &'a Treasury,
    /// Has a file for each payout that was rejected from here. A loss can take all that the bank knew of that.
    notes: PathBuf,
}

impl<'a> Payouts<'a> {
    pub fn new(treasury: &'a Treasury, folder: &BankFolder) -> Self {
        Self { treasury, notes: folder.treasury_key_path().with_file_name("rejected") }
    }

    pub fn print_feed(&self, after: u64) -> Result<()> {
        self.read_feed(after, |payout| self.print(payout)).map(drop)
    }

    /// A fork's payouts can have numbers that the reader has not reached, and that the feed gives to others or passes over.
    pub fn print_doubtful(&self, after: u64) -> Result<()> {
        let mut known = BTreeSet::new();
        let read = self.read_feed(after, |payout| {
            known.insert(payout.quote.digest());
            Ok(())
        });
        let mut through = match read {
            Ok(last) => last,
            // The number is outside the feed, so nothing is known to lie beyond it.
            Err(error) if matches!(error.downcast_ref(), Some(Failure::Refused(_))) => after,
            Err(error) => return Err(error),
        };
        loop {
            let page = self.treasury.ask(|core| core.doubtful_payouts(through))?;
            // A quote that was melted in two histories has a number in each.
            page.payouts.iter().filter(|it| known.insert(it.quote.digest())).try_for_each(|it| self.print(it))?;
            self.name_the_rest(&page)?;
            let Some(lowest) = page.numbers().min() else { return Ok(()) };
            through = lowest - 1;
        }
    }

    /// Hands over each payout of the feed after a number, and returns the feed's last number.
    fn read_feed(&self, mut after: u64, mut take: impl FnMut(&Payout) -> Result<()>) -> Result<u64> {
        loop {
            let page = self.treasury.ask(|core| core.payouts(after))?;
            if after > page.last {
                return Err(refusal(format!("there is no payout {after}: the last is number {}", page.last)));
            }
            page.payouts.iter().try_for_each(&mut take)?;
            self.name_the_rest(&page)?;
            // After an unknown loss, the last number can be one that was skipped.
            match page.numbers().max() {
                Some(end) if end < page.last => after = end,
                _ => return Ok(page.last),
            }
        }
    }

    /// Prints a payout to be paid, unless this folder rejected it and the bank has lost that.
    fn print(&self, payout: &Payout) -> Result<()> {
        if self.quote_path(&payout.quote).try_exists()? { self.name_rejected(payout) } else { print_item(payout) }
    }

    /// Repeats the rejection if it was this folder's. A loss can take all of it, or only its item in the deposit feed.
    fn name_rejected(&self, payout: &Payout) -> Result<()> {
        if self.quote_path(&payout.quote).try_exists()? {
            self.treasury.ask(|core| core.reject(payout.number, &payout.quote, true))?;
        }
        eprintln!("payout {} was rejected", payout.number);
        Ok(())
    }

    /// Says on standard error what became of the page's other numbers.
    fn name_the_rest(&self, page: &PayoutPage) -> Result<()> {
        page.rejected.iter().try_for_each(|payout| self.name_rejected(payout))?;
        for Gap { first, last } in &page.missing {
            eprintln!("the payouts {first} to {last} are missing, since the bank lost data");
        }
        Ok(())
    }

    pub fn reject(&self, number: u64, quote: Option<&MeltQuote>, again: bool) -> Result<()> {
        let quote = quote.cloned().map_or_else(|| self.quote_of(number), Ok)?;
        let numbered = self.notes.join(number.to_string()).join(quote.digest().to_string());
        let again = again || numbered.try_exists()?;
        let request: DepositRequest = self.treasury.ask(|core| core.reject(number, &quote, again))?;
        let paths = [self.quote_path(&quote), numbered];
        let noted = paths.iter().try_for_each(|path| write_atomically(path, quote.to_string().as_bytes()));
        let item = json!({ "number": number, "amount": quote.amount, "quote": quote, "request": request });
        noted
            .map_err(anyhow::Error::new)
            .and_then(|()| print_item(&item))
            .map_err(in_doubt("it is rejected, but that cannot be noted"))
    }

    /// The one payout that has had this number. Rejecting another's would give back money that has been paid.
    fn quote_of(&self, number: u64) -> Result<MeltQuote> {
        let feed = match self.treasury.ask(|core| core.payouts(number - 1)) {
            // An earlier release has dropped it.
            Err(Failure::Refused(_)) => None,
            page => Some(page?),
        };
        let pages = feed.into_iter().chain([self.treasury.ask(|core| core.doubtful_payouts(number))?]);
        let listed = pages.flat_map(|page| [page.payouts, page.rejected]).flatten().filter(|it| it.number == number);
        let mut quotes: BTreeSet<_> = listed.map(|payout| payout.quote.to_string()).collect();
        let path = self.notes.join(number.to_string());
        let notes = match fs::read_dir(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            notes => Some(notes.with_context(|| format!("cannot read {}", path.display()))?),
        };
        for note in notes.into_iter().flatten() {
            let note = note?;
            // Any other name is a write that is under way, or was interrupted.
            if note.file_name().to_str().is_some_and(|name| name.parse::<Digest>().is_ok()) {
                quotes.insert(fs::read_to_string(note.path())?);
            }
        }
        match &Vec::from_iter(quotes)[..] {
            [] => Err(refusal(format!("no payout {number} is on file; if you have its quote, give it with --quote"))),
            [quote] => quote.parse().with_context(|| format!("{} is damaged", path.display())),
            quotes => bail!(
                "a loss has left several payouts with the number {number}; name one with --quote:\n{}",
                quotes.join("\n")
            ),
        }
    }

    /// A quote can be too long for a file's name.
    fn quote_path(&self, quote: &MeltQuote) -> PathBuf {
        self.notes.join(quote.digest().to_string())
    }
}

fn refusal(detail: String) -> anyhow::Error {
    Failure::Refused(Refused { code: Code::Malformed.number(), detail }).into()
}

/// Prints JSON on one line. A customer's text may hold characters that some readers take for the end of a line, or that
/// turn the rest of it round, so those are escaped.
pub fn print_item(item: &impl Serialize) -> Result<()> {
    let escape = |it: char| match it {
        '\u{7f}'..='\u{9f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => format!("\\u{:04x}", u32::from(it)),
        _ => it.into(),
    };
    print(serde_json::to_string(item)?.chars().map(escape).collect::<String>())
}
