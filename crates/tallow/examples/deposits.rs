//! Shows that neither a deposit nor a page of the feed costs more as the feed grows.
//!
//! `cargo run --release -p tallow --example deposits -- BANK_FOLDER`, on a new `tallow dev` bank. It fills the feed from
//! many threads, and at each size reads pages one at a time, from places spread evenly over the feed.

use anyhow::{Context, Result, ensure};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tallow_cashu::Hex;
use tallow_cashu::treasury::{MintQuote, PAGE_ITEMS_MAX, QuoteVersion};
use tallow_setup::BankFolder;
use tallow_wallet::{Client, CoreSystem, random};

const SIZES: [u64; 3] = [10_000, 100_000, 1_000_000];
const THREADS: u64 = 100;
const PAGES: u64 = 51;
/// A six-digit amount with the usual number of powers of two in it.
const AMOUNT: u64 = 123_457;

fn main() -> Result<()> {
    let path = std::env::args_os().nth(1).map(PathBuf::from).context("name the folder of a running `tallow dev`")?;
    let (client, folder) = (Client::new(&tallow::Cluster::read(&path)?.gateways, None)?, BankFolder::new(&path)?);
    let core = &CoreSystem { client: &client, key: &folder.treasury_key()?, bank: folder.receipt_key()? };
    let nonce = || Hex(*random().first_chunk().expect("there are 32 random bytes"));
    let pubkey = Some(Hex(core.key.public()));
    let quote = || MintQuote { version: QuoteVersion::V2, amount: AMOUNT, nonce: nonce(), pubkey };
    let report = |_| core.deposit(quote().request(), &Hex(random()).to_string());

    println!("| Deposits | Recorded a second | Full page, median ms | Empty page, median ms |\n|--:|--:|--:|--:|");
    let mut count = 0;
    for size in SIZES {
        let (began, share) = (Instant::now(), (size - count) / THREADS);
        std::thread::scope(|scope| {
            let fill = || (0..share).map(report).try_for_each(|outcome| outcome.into_result());
            let threads: Vec<_> = (0..THREADS).map(|_| scope.spawn(fill)).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
        })?;
        let rate = (size - count) as f64 / began.elapsed().as_secs_f64();
        count = size;
        let full = median(core, |page| page * (size - PAGE_ITEMS_MAX as u64) / (PAGES - 1), size)?;
        println!("| {size} | {rate:.0} | {full:.1} | {:.1} |", median(core, |_| size, size)?);
    }
    Ok(())
}

/// The median time to fetch and check a page, in milliseconds.
fn median(core: &CoreSystem, place: impl Fn(u64) -> u64, size: u64) -> Result<f64> {
    let time = |after| {
        let began = Instant::now();
        let page = core.deposits(after).into_result()?;
        let is_whole = page.last == size && page.deposits.len() == PAGE_ITEMS_MAX.min((size - after) as usize);
        ensure!(is_whole, "the page after {after} is not whole");
        Ok(began.elapsed())
    };
    let mut times = (0..PAGES).map(place).map(time).collect::<Result<Vec<Duration>>>()?;
    times.sort();
    Ok(times[times.len() / 2].as_secs_f64() * 1000.0)
}
