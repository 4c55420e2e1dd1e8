//! The closing sweep: settles every open deal, and then asks about everything that was ever sent.
//!
//! It stops at its deadline without complaint. The checker sees for itself what is missing.

use super::Shared;
use super::client::Client;
use super::deal::{Blank, CANCEL, DEPOSIT, Deal, MINT};
use crate::crypto::{KeysetId, Point};
use crate::parallel;
use crate::record::Event;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

const THREADS: usize = 32;
const BATCH: usize = 500;
/// One deal in this many is sent once more. Status and restore cover them all.
const RETRY_ONE_IN: usize = 4;

enum Query<'a> {
    Status(Option<KeysetId>, &'a [Point]),
    Restore(&'a [&'a Blank]),
    Retry(&'a Deal),
    MintQuote(&'a str),
    Payouts,
}

pub fn run(shared: &Arc<Shared>, deadline: Instant) {
    let book = shared.book.read().expect("no wallet panics").clone();
    let open = book.iter().filter(|deal| !deal.settled.load(Ordering::Relaxed));
    if !exhaust(shared, open.map(|deal| Query::Retry(deal)).collect(), deadline) {
        return;
    }
    shared.keysets.refresh(&mut Client::new(shared.clone()), &shared.blinding);
    shared.record.write(&Event::Closing(shared.record.now()));

    let mut coins = BTreeMap::<_, BTreeSet<_>>::new();
    let mut blanks = BTreeMap::<_, BTreeMap<_, _>>::new();
    for deal in &book {
        for coin in &deal.inputs {
            for scope in [None, Some(coin.item.keyset)] {
                coins.entry(scope).or_default().insert(coin.item.point);
            }
        }
        for blank in deal.outputs.iter().filter(|blank| shared.keysets.has(blank.item.keyset)) {
            coins.entry(Some(blank.item.keyset)).or_default().insert(blank.item.point);
            blanks.entry(blank.item.keyset).or_default().insert(blank.blinded, blank);
        }
    }
    let coins: Vec<_> = coins.into_iter().map(|(scope, ys)| (scope, Vec::from_iter(ys))).collect();
    let blanks: Vec<_> = blanks.into_values().map(|blanks| Vec::from_iter(blanks.into_values())).collect();
    let mut queries = vec![Query::Payouts];
    queries.extend(coins.iter().flat_map(|(scope, ys)| ys.chunks(BATCH).map(|ys| Query::Status(*scope, ys))));
    queries.extend(blanks.iter().flat_map(|blanks| blanks.chunks(BATCH).map(Query::Restore)));
    queries.extend(book.iter().step_by(RETRY_ONE_IN).map(|deal| Query::Retry(deal)));
    fastrand::shuffle(&mut queries);
    exhaust(shared, queries, deadline);
}

/// Asks about every coin that was ever offered, and for the end of the payout feed. It spends no coin.
pub fn census(shared: &Arc<Shared>, deadline: Instant) {
    let mut coins = BTreeMap::<_, Vec<_>>::new();
    for coin in shared.book.read().expect("no wallet panics").iter().flat_map(|deal| &deal.inputs) {
        coins.entry(coin.item.keyset).or_default().push(coin.item.point);
    }
    let statuses = coins.iter().flat_map(|(keyset, ys)| ys.chunks(BATCH).map(|ys| Query::Status(Some(*keyset), ys)));
    exhaust(shared, statuses.chain([Query::Payouts]).collect(), deadline);
    if shared.has_deposit_feed {
        mend(shared, deadline);
    }
}

/// Does what a core system is told to do after a loss, and asks what came of it.
fn mend(shared: &Arc<Shared>, deadline: Instant) {
    let book = shared.book.read().expect("no wallet panics").clone();
    let cleared = |path| book.iter().filter(move |deal| deal.path == path && deal.cleared.load(Ordering::Relaxed));
    // A cancellation can follow a report whose answer was lost. A core system sends that report until it is answered.
    let is_cancelled = |report: &Deal| cleared(CANCEL).any(|it| it.fields["request"] == report.fields["request"]);
    let open = book.iter().filter(|it| it.path == DEPOSIT && !it.settled.load(Ordering::Relaxed) && is_cancelled(it));
    for deals in [Vec::from_iter(cleared(DEPOSIT)), open.collect(), cleared(CANCEL).collect()] {
        exhaust(shared, deals.into_iter().map(|deal| Query::Retry(deal)).collect(), deadline);
    }
    let mints = book.iter().filter(|deal| deal.path == MINT);
    let quotes: BTreeSet<_> = mints.filter_map(|deal| deal.fields["quote"].as_str()).collect();
    shared.feed.rewind_deposits();
    exhaust(shared, quotes.into_iter().map(Query::MintQuote).chain([Query::Payouts]).collect(), deadline);
}

/// Repeats the queries until each has had a last word, and says whether they all did.
fn exhaust(shared: &Arc<Shared>, queries: Vec<Query>, deadline: Instant) -> bool {
    let mut open: Vec<_> = queries.iter().collect();
    loop {
        open = parallel::map_shares(&open, THREADS, |share| {
            let mut client = Client::new(shared.clone());
            share.iter().copied().filter(|query| Instant::now() > deadline || !ask(&mut client, query)).collect()
        });
        if open.is_empty() || Instant::now() > deadline {
            return open.is_empty();
        }
        std::thread::sleep(Duration::from_millis(300));
    }
}

fn ask(client: &mut Client, query: &Query) -> bool {
    match query {
        Query::Status(keyset, ys) => client.status(ys, *keyset, false).is_last_word(),
        Query::Restore(blanks) => client.restore(blanks.iter().copied()).is_last_word(),
        Query::Retry(deal) => client.send_as(deal, deal.body()).is_last_word(),
        Query::MintQuote(id) => client.call(&format!("/v1/mint/quote/treasury/{id}"), String::new()).is_last_word(),
        Query::Payouts => client.shared.clone().feed.follow(client).is_some(),
    }
}
