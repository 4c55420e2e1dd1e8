//! Which claims of a log's tail are kept, when nothing proves which tail was committed.

use super::*;
use crate::recover::carry_out::tails::{Facts, Verdict, judge, lookups};
use crate::recover::survey::{TAIL_INPUTS, TAIL_OUTPUTS};
use tallow_cashu::Hex;
use tallow_protocol::message::peer::{LogEntry, Payload};
use tallow_protocol::message::read::Scope;
use tallow_protocol::message::recover::Tail;
use tallow_protocol::{Claim, Entry, Key, Lot, Record};

/// A spend of these coins of epoch 1 into one output.
fn spend(coins: &[u64], output: u64) -> Claim {
    let writes = coins.iter().map(|coin| write(Kind::Coin, 1, *coin, 8)).chain([write(Kind::Output, 1, output, 8)]);
    Claim { spend: tallow_cashu::SpendId(Hex([output as u8; 32])), ..claim(writes) }
}

/// A log that knows ten entries to be committed, and has these after them in a term of this number.
fn tail(term: u64, entries: Vec<Entry>) -> Tail {
    let opening = Payload::Opening(Term { number: term, nonce: term, ..Term::default() });
    let payloads = entries.iter().map(|entry| Payload::Entry(borsh::to_vec(entry).unwrap().into()));
    let entries = [opening].into_iter().chain(payloads).map(|payload| LogEntry::after([0; 16], term, payload));
    Tail { settled: summary(1, 20, 10), after: LogId { term: 1, position: 10 }, entries: entries.collect() }
}

fn claims(claims: &[&Claim]) -> Vec<Entry> {
    claims.iter().map(|claim| Entry::Claims(vec![Claim::clone(claim)])).collect()
}

/// Judges these tails, of sequencers 1 and up, while the sources hold these records.
fn verdict(bank: &Bank, tails: Vec<Tail>, stored: &[Record]) -> Verdict {
    let (tails, known): (BTreeMap<_, _>, _) = ((1..).map(NodeId).zip(tails).collect(), bank.known(&[]));
    let asked = lookups(tails.values());
    let is_asked = |it: &&Record| {
        asked.iter().any(|ask| ask.key == it.key && [Scope::AllSerials, Scope::Shelf(it.shelf())].contains(&ask.scope))
    };
    let found = Vec::from_iter(stored.iter().filter(is_asked).cloned());
    judge(&tails, Facts::new(&bank.inventory(&known), &tails, &found, bank.plan().unwrap().view().treasury_keys))
}

fn keys(verdict: &Verdict, donor: NodeId) -> Vec<Key> {
    let (route, slots, head) = (Route::Command, Slots::ALL, Mark::default());
    let lot = Lot {
        donor,
        route,
        slots,
        complete: Default::default(),
        after: None,
        head,
        origins: Vec::new(),
        with_feeds: true,
    };
    verdict.read(&lot, &[], &History::default()).records.iter().map(|record| record.key).collect()
}

/// Whether the one claim of a tail is kept.
fn keeps(bank: &Bank, claim: &Claim, stored: &[Record]) -> bool {
    !keys(&verdict(bank, vec![tail(2, claims(&[claim]))], stored), TAIL_INPUTS).is_empty()
}

fn records(claim: &Claim) -> Vec<Record> {
    claim.clone().into_records().collect()
}

/// proof-1, sim-8001985
#[test]
fn a_claim_is_kept_unless_a_rival_holds_its_keys_and_it_holds_none() {
    let (bank, own) = (Bank::new(20, 10), spend(&[101, 102], 103));
    assert!(keeps(&bank, &own, &[]));
    let rival = records(&spend(&[102], 104));
    assert!(!keeps(&bank, &own, &rival), "a coin is honoured twice");
    assert!(!keeps(&bank, &own, &records(&spend(&[105], 103))), "an output is paid for twice");
    assert!(keeps(&bank, &own, &[&rival[..], &records(&own)[..1]].concat()), "its first coin is burned");
}

#[test]
fn a_claim_that_may_have_been_refused_for_good_is_kept_only_if_a_commit_covers_it() {
    let (own, mut retired) = (spend(&[101], 103), summary(2, 5, 9));
    retired.ledger.view.apply(9, &Command::Reseed(Hex([7; 16])));
    let mut bank = Bank::new(20, 10);
    bank.store_on(12, retired);
    assert!(!keeps(&bank, &own, &[]));
    let later = Mark { term: Term { number: 2, nonce: 2, ..Term::default() }, position: 13, hash: [1; 16] };
    bank.answer(4, vec![later], Holdings::Nothing);
    assert!(keeps(&bank, &own, &[]) && keeps(&bank, &own, &records(&own)[1..]));
    assert!(
        !keeps(&bank, &own, &records(&spend(&[101], 104))),
        "the outline cannot show a term that was written twice"
    );
}

#[test]
fn a_twin_or_a_replaced_treasury_key_drops_a_claim() {
    let (mut bank, mut locked) = (Bank::new(20, 10), spend(&[101], 103));
    let twin = [Record { epoch: 2, ..records(&spend(&[101], 104))[0].clone() }];
    assert!(keeps(&bank, &locked, &twin));
    locked.writes[0].witness = Some(b"witness".as_slice().into());
    assert!(!keeps(&bank, &locked, &twin));

    let (note, mut rotated) =
        (claim([write(Kind::Note, 1, 101, 8), write(Kind::Output, 1, 103, 8)]), summary(1, 20, 10));
    assert!(keeps(&bank, &note, &[]));
    rotated.ledger.view.apply(10, &Command::TreasuryKeys(vec![Hex([2; 33])]));
    (10..=15).for_each(|id| bank.store_on(id, rotated.clone()));
    assert!(!keeps(&bank, &note, &[]));
}

#[test]
fn the_furthest_log_wins_and_its_commands_count_for_the_others() {
    let (bank, [dead, live, refused]) =
        (Bank::new(20, 10), [spend(&[101], 103), spend(&[101], 104), spend(&[102], 105)]);
    let later = [claims(&[&live]), vec![Entry::Command(Command::Reseed(Hex([7; 16])))]].concat();
    let verdict = verdict(&bank, vec![tail(2, claims(&[&dead, &refused])), tail(3, later)], &[]);
    assert_eq!([TAIL_INPUTS, TAIL_OUTPUTS].map(|it| keys(&verdict, it)), [101, 104].map(|it| vec![fixture::key(it)]));
}

#[test]
fn no_books_count_a_claim_that_is_dropped() {
    let (mut bank, [kept, dropped, last]) = (Bank::new(20, 10), [101, 102, 103].map(|it| spend(&[it], it + 10)));
    let verdict = verdict(&bank, vec![tail(2, claims(&[&kept, &dropped, &last]))], &records(&spend(&[102], 104)));
    let log = bank.log(1, 10, 14);
    verdict.cut(NodeId(1), log);
    assert_eq!((log.report.last.position, log.report.history.head().position), (12, 12));
    assert_eq!(log.ledger.totals[&1].spent, 8);
    assert_eq!(keys(&verdict, TAIL_INPUTS), [101, 103].map(fixture::key));
}

#[test]
fn a_melt_that_is_dropped_from_an_older_releases_tail_is_not_owed() {
    let quote = tallow_cashu::treasury::MeltQuote { amount: 8, nonce: Hex([0; 16]), destination: "x".into() };
    let melt = Claim { payout: Some(tallow_protocol::PayoutStep::Owe(quote).into()), ..spend(&[101], 103) };
    let owed = |stored: &[Record]| {
        let kept = verdict(&Bank::new(20, 10), vec![tail(2, claims(&[&melt]))], stored).kept;
        kept.payouts.iter().map(|payouts| payouts.owed_count()).sum::<u64>()
    };
    assert_eq!([owed(&[]), owed(&records(&spend(&[101], 104)))], [1, 0]);
}
