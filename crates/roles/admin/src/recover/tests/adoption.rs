//! How the claims that are kept of a tail reach the new log, and what becomes of them if that never commits.

use super::tails::{records, spend};
use super::*;
use crate::Error;
use crate::recover::survey::apply;
use tallow_protocol::message::peer::{LogEntry, Payload};
use tallow_protocol::message::recover::Tail;
use tallow_protocol::{BOOKS, Claim, Entry, PAYOUT_FEED, PayoutStep, Pooled, QUOTE_INDEX, Record};

impl Bank {
    /// Gives a sequencer a trimmed log that ends in `entries`, none of which it knows to be committed.
    fn end_log(&mut self, id: u32, settled: Summary, entries: Vec<LogEntry>, origins: Vec<Mark>) -> &mut LogHoldings {
        let (mut end, head) = (settled.clone(), settled.history.head());
        entries.iter().for_each(|entry| apply(&mut end, entry));
        let log = self.log(id, 10, 10);
        log.report.last = LogId { term: head.term.number, position: end.history.head().position };
        (log.report.history, log.ledger, log.has_unsettled_claims) = (end.history, end.ledger, !entries.is_empty());
        (log.settled, log.committed_totals) = (head, settled.ledger.totals.clone());
        let after = LogId { term: head.term.number, position: head.position };
        log.tail = Some(Box::new(Tail { settled, after, entries, origins }));
        log
    }

    /// Has a sequencer carry out an order, as far as it can without a leader.
    fn enter(&mut self, id: u32, install: &Install) {
        let (mut entries, mut begun) = (install.entries(), install.parent.clone());
        apply(&mut begun, &entries.remove(0));
        let log = self.end_log(id, begun, entries, install.recovery.adoption.origins.clone());
        (log.report.lineage, log.report.fence) = (install.lineage.clone(), install.lineage.generation);
        (log.report.committed, log.report.is_proven, log.written) = (None, true, Mark::default());
        log.after_min = install.parent_id.position;
        log.adopted_after = install.recovery.adoption.after;
        (log.sources, log.sources_of) = (install.recovery.sources.clone().unwrap(), install.lineage.generation);
        self.answers.get_mut(&NodeId(id)).unwrap().seen.marks.clear();
    }

    /// Runs the command until it orders a generation, while the sources hold these records.
    fn order(&mut self, accepted_loss: Option<u128>, stored: &[Record]) -> Box<Install> {
        self.stored = stored.into();
        let command = recover(RecoverOptions { accepted_loss, ..RecoverOptions::default() });
        let (mut admin, mut cx) = (Admin::new(command, fixture::view(2).members), Context::new(1));
        let install = (0..2000).find_map(|tick| {
            cx.now = Duration::from_millis(25 * tick);
            self.serve(&mut admin, &mut cx)
        });
        install.unwrap_or_else(|| panic!("it orders no generation: {:?}", cx.halted))
    }
}

/// Sequencer 1 has these claims after position 10, at which every store stands. The stores have pooled, and the logs are
/// trimmed, so a recovery must begin from the stores.
fn bank_with_tail(claims: &[&Claim]) -> Bank {
    let mut bank = Bank::new(10, 10);
    let payload =
        |claim: &&Claim| Payload::Entry(borsh::to_vec(&Entry::Claims(vec![(*claim).clone()])).unwrap().into());
    let entries = claims.iter().map(|claim| LogEntry::after([0; 16], 1, payload(claim))).collect();
    bank.end_log(1, summary(1, 10, 10), entries, Vec::new()).after_min = 10;
    bank.log(2, 10, 10).after_min = 10;
    (10..=15).for_each(|id| bank.store_of(id).pooled = Some(Pooled::default()));
    bank
}

fn adopted(install: &Install) -> Vec<Record> {
    install.adopted.iter().flatten().flat_map(records).collect()
}

/// The ledger once the generation has committed.
fn ledger(install: &Install) -> Ledger {
    let mut summary = install.parent.clone();
    install.entries().iter().for_each(|entry| apply(&mut summary, entry));
    summary.ledger
}

/// A coin of 8 pays out 4, and gets 2 back after a fee of 2.
fn melt() -> Claim {
    let money = [write(Kind::Coin, 1, 101, 8), write(Kind::Output, BOOKS, 102, 4), write(Kind::Output, 1, 103, 2)];
    let filing = [write(Kind::Coin, QUOTE_INDEX, 104, 1), write(Kind::Coin, PAYOUT_FEED, 105, 1)];
    let writes = money.into_iter().chain(filing).collect();
    Claim { writes, payout: Some(PayoutStep::Add(4).into()), ..spend(&[], 1) }
}

/// No store takes part of a tail, so none is left with half of a spend (loom-2, cleat-1, weft-3).
#[test]
fn a_kept_claim_is_adopted_whole_whatever_the_sources_hold_of_it() {
    for held in [0, 1, 5] {
        let mut bank = bank_with_tail(&[&melt()]);
        assert!(bank.plan().unwrap().merge_jobs.is_empty());
        let install = bank.order(Some(0), &records(&melt())[..held]);
        assert_eq!(adopted(&install), records(&melt()));
        assert!(install.adopted.iter().flatten().all(|claim| claim.provisos.is_repair));
    }
}

#[test]
fn a_record_is_repeated_only_if_it_is_the_claims_own_in_every_byte() {
    for is_untagged in [false, true] {
        let mut own = spend(&[101], 103);
        own.provisos.is_untagged = is_untagged;
        assert_eq!(adopted(&bank_with_tail(&[&own]).order(Some(0), &records(&own))), records(&own));
        let rivals_output = &records(&Claim { spend: spend(&[], 9).spend, ..spend(&[], 103) });
        assert_eq!(adopted(&bank_with_tail(&[&own]).order(Some(0), rivals_output)), records(&own)[..1]);
    }
}

#[test]
fn a_melt_and_its_fee_are_booked_once_however_often_the_recovery_is_interrupted() {
    let mut bank = bank_with_tail(&[&melt()]);
    bank.prove();
    for _ in 0..4 {
        // No loss is accepted, since none arises.
        let install = bank.order(None, &[]);
        assert_eq!((adopted(&install), &install.recovery.loss), (records(&melt()), &None));
        let ledger = ledger(&install);
        assert_eq!((ledger.fees, ledger.payouts.last(), ledger.payouts.total_value()), (2, 1, 4));
        assert_eq!((ledger.books(1).spent, ledger.deficit(), ledger.unmatched()), (8, 0, 0));
        assert!(!ledger.lacks_records());
        [1, 2].into_iter().for_each(|id| bank.enter(id, &install));
    }
}

#[test]
fn a_former_log_leads_on_to_the_new_one_although_it_ends_at_its_last_commit() {
    let mut bank = bank_with_tail(&[&melt()]);
    let behind = summary(1, 10, 8);
    let entries = (9..=10).map(|at| LogEntry { term: 1, payload: Payload::Empty, hash: [at; 16] }).collect();
    bank.end_log(2, behind, entries, Vec::new());
    assert_eq!(bank.order(Some(0), &[]).recovery.adoption.after, Some(8));
}

/// cleat-1
#[test]
fn an_adopted_claim_stays_whole_when_the_stores_come_back_empty() {
    let (mut bank, own) = (bank_with_tail(&[&spend(&[101, 102], 103)]), records(&spend(&[101, 102], 103)));
    let first = bank.order(Some(0), &own[..1]);
    bank.enter(1, &first);
    [10, 11, 12, 14, 15].into_iter().for_each(|id| bank.store(id, 0));
    assert_eq!(adopted(&bank.order(Some(1000), &[])), own, "outputs are committed without their inputs");
}

/// loom-2
#[test]
fn an_adopted_claim_is_dropped_if_a_rival_turns_up_and_its_log_then_does_not_lead() {
    let (other, mut bank) = (spend(&[110], 111), bank_with_tail(&[&melt(), &spend(&[110], 111)]));
    let first = bank.order(Some(0), &[]);
    bank.enter(1, &first);
    let second = bank.order(Some(0), &records(&spend(&[101], 120)));
    assert_eq!(adopted(&second), records(&other), "a coin is honoured twice");
    assert!(!second.parent.history.covers(&first.recovery.adoption.origins[0]));
    assert_eq!((ledger(&second).payouts.total_value(), ledger(&second).fees), (0, 0), "the melt is paid out");
}

/// Sequencer 1 alone has adopted a claim that is due by the fixture's start, and a history without it has passed that time.
fn bank_that_outlived_an_adopted_claim() -> (Bank, Mark) {
    let mut late = spend(&[101], 103);
    late.provisos.deadline = Some(fixture::START);
    let mut bank = bank_with_tail(&[&late]);
    let (original, first) = (bank.answers[&NodeId(1)].clone(), bank.order(Some(0), &[]));
    bank.enter(1, &first);
    bank.answers.insert(NodeId(3), original);
    let mut later = summary(1, 10, 10);
    for number in [5, 6] {
        later.history.push(Some(Term { generation: Generation { number: 7, nonce: 0 }, number, nonce: 0 }), [0; 16]);
    }
    later.ledger.view.time += 1;
    (10..=15).for_each(|id| bank.store_on(id, later.clone()));
    // A loss shows that the later generation could not rule out other tails.
    let loss = first.recovery.loss.clone().map(|loss| Loss { generation: later.history.head().generation(), ..loss });
    (10..=15).for_each(|id| {
        bank.store_of(id).summary.ledger.losses.extend(loss.clone().map(|it| Loss { seconded: None, ..it }))
    });
    (bank, first.recovery.adoption.origins[0])
}

/// The outline of the abandoned generation covers the claim's first entry, which another log still has (loom-2).
#[test]
fn an_abandoned_generation_makes_no_claim_pass_for_committed() {
    let (mut bank, _) = bank_that_outlived_an_adopted_claim();
    assert_eq!(adopted(&bank.order(Some(0), &[])), [], "a refused spend clears");
}

#[test]
fn an_adopted_claim_is_kept_while_a_mark_shows_that_its_first_entry_committed() {
    let (mut bank, origin) = bank_that_outlived_an_adopted_claim();
    bank.log(3, 0, 0);
    bank.answer(4, vec![origin], Holdings::Nothing);
    assert_eq!(adopted(&bank.order(Some(0), &[])), records(&spend(&[101], 103)), "an answered swap is erased");
}

#[test]
fn a_source_that_has_yet_to_apply_the_adopted_claims_reads_a_store_that_has_them() {
    let mut bank = bank_with_tail(&[&spend(&[101], 103)]);
    bank.prove();
    let install = bank.order(None, &[]);
    let mut begun = install.parent.clone();
    apply(&mut begun, &install.entries()[0]);
    (1..=3).for_each(|id| _ = bank.log(id, 0, 0));
    (10..=15).for_each(|id| bank.store_on(id, begun.clone()));
    assert_eq!(bank.plan().unwrap().intact, 10, "a silent store may drop the claim's records");
    bank.store_on(12, install.parent.clone());
    assert!(bank.plan().unwrap().merge_jobs.values().flatten().any(|merge_job| merge_job.input_copy == NodeId(12)));
}

#[test]
fn a_store_to_which_release_0_6_0_gave_a_tail_is_never_read() {
    let mut bank = Bank::new(20, 10);
    let held = bank.store_of(13);
    held.pooled = Some(Pooled { slots: held.complete.clone(), has_tails: true, ..Pooled::default() });
    let refusal = crate::recover::blocked(bank.plan().unwrap_err());
    let name = bank.known(&[]).name(NodeId(13));
    assert!(matches!(refusal, Err(Error::Refused(why)) if why.contains(&format!("`--without {name}`"))));
    let mut known = bank.known(&[]);
    known.without.insert(NodeId(13));
    let plan = bank.inventory(&known).plan().unwrap();
    assert!(plan.merge_jobs.is_empty() && plan.sources().iter().all(|source| source.store != NodeId(13)));
}
