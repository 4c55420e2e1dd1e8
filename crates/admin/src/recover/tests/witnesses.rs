//! Who can show that the disks are not all backups.

use super::*;
use tallow_protocol::message::sequencer_admin::{OrderReply, Outcome, Standing, Status};

/// Every disk holds a history whose log time has run on for this long since position 10, where these nodes stopped.
/// Only they have run since the bank had a leader. Says whether that counts.
fn is_vouched_for(witnesses: &[u32], seconds: u64, voters: &[u32]) -> bool {
    let mut bank = Bank::new(5, 20);
    (1..=3).for_each(|id| _ = bank.log(id, 20, 20));
    witnesses.iter().for_each(|&id| if id <= 3 { _ = bank.log(id, 10, 10) } else { bank.store(id, 10) });
    for (node, answer) in &mut bank.answers {
        let is_witness = witnesses.contains(&node.0);
        let ledger = match &mut answer.holdings {
            Holdings::Log(log) => {
                log.report.vouches = is_witness;
                if !is_witness && !voters.is_empty() {
                    (log.report.voters_since, log.report.voters) = (8, voters.iter().copied().map(NodeId).collect());
                }
                &mut log.ledger
            }
            Holdings::Records(held) => {
                held.has_heard_leader = is_witness;
                &mut held.summary.ledger
            }
            Holdings::View { .. } | Holdings::Nothing => continue,
        };
        ledger.view.time += if is_witness { 0 } else { seconds };
    }
    let known = bank.known(&[]);
    bank.inventory(&known).is_vouched_for(&bank.plan().unwrap())
}

/// vouch-3
#[test]
fn a_sequencer_that_the_bank_went_on_without_is_no_witness() {
    assert!(is_vouched_for(&[3], 40, &[]));
    assert!(!is_vouched_for(&[3], 40, &[1, 2]), "it had lost its vote");
    assert!(!is_vouched_for(&[3], 3600, &[]), "it was an hour behind");
}

/// vouch-3
#[test]
fn stores_that_hung_since_before_the_backups_are_no_witnesses() {
    assert!(is_vouched_for(&[10, 11], 2, &[]) && !is_vouched_for(&[10, 13], 2, &[]));
    assert!(!is_vouched_for(&[10, 11], 3600, &[]));
}

/// Every sequencer and store is a backup, taken this long after all signers hung. The history that is lost replaced those
/// signers, and they now answer again. Says whether they count.
fn do_old_signers_vouch(seconds: u64) -> bool {
    let mut bank = Bank::new(5, 20);
    (1..=3).for_each(|id| bank.log(id, 20, 20).ledger.view.time += seconds);
    for answer in bank.answers.values_mut() {
        if let Holdings::Records(held) = &mut answer.holdings {
            held.has_heard_leader = false;
            held.summary.ledger.view.time += seconds;
        }
    }
    for id in 4..=6 {
        let holdings = Holdings::View { view: Box::new(fixture::view(2)), former_keys: Vec::new() };
        bank.answer(id, vec![summary(1, 5, 10).history.head()], holdings);
    }
    let known = bank.known(&[]);
    bank.inventory(&known).is_vouched_for(&bank.plan().unwrap())
}

/// roll-1
#[test]
fn signers_that_hung_since_before_the_backups_are_no_witnesses() {
    let verdicts = [3600, 2].map(do_old_signers_vouch);
    assert_eq!(verdicts, [false; 2], "signers that hung vouch for a whole restore");
}

/// Two logs have gone back or are empty, a third vouches, and the stores have later records. Every signer runs.
fn after_two_logs_are_lost(lost: Option<LogId>, running_stores: &[u32]) -> (Exposure, bool) {
    let mut bank = Bank::new(5, 20);
    (1..=2).for_each(|id| bank.log(id, 0, 0).report.lost = lost);
    bank.log(3, 19, 19).report.vouches = true;
    (10..=15).for_each(|id| bank.store_of(id).has_heard_leader = running_stores.contains(&id));
    (4..=6).for_each(|id| {
        bank.answer(id, Vec::new(), Holdings::View { view: Box::new(fixture::view(2)), former_keys: Vec::new() })
    });
    let (known, plan) = (bank.known(&[]), bank.plan().unwrap());
    (plan.exposure(), bank.inventory(&known).is_vouched_for(&plan))
}

/// fork-known-5: a signer replies before it saves its mark, so only stores that have not stopped are sure to know.
#[test]
fn what_two_lost_logs_committed_last_is_known_only_to_nodes_that_kept_running() {
    assert_eq!(after_two_logs_are_lost(Some(LogId::MAX), &[10, 11]), (Exposure::Nothing, true));
    assert_eq!(after_two_logs_are_lost(Some(LogId::MAX), &[10, 13]), (Exposure::Unknown, false));
    assert!(!after_two_logs_are_lost(None, &[10, 13]).1, "old logs show no damage, but the stores are ahead of them");
}

/// desk-2: it decided after 3 s, and called the loss unknown.
#[test]
fn the_word_waits_for_a_roll_call_that_lacks_a_store() {
    let mut bank = Bank::new(5, 20);
    (1..=3).for_each(|id| _ = bank.log(id, 20, 20));
    bank.silence(&[10]);
    for answer in bank.answers.values_mut() {
        if let Holdings::Records(held) = &mut answer.holdings {
            held.has_heard_leader = false;
        }
    }
    let options = RecoverOptions { disks_are_current: true, dry_run: true, ..RecoverOptions::default() };
    let (mut admin, mut cx) = (Admin::new(recover(options), fixture::view(2).members), Context::new(1));
    while cx.halted.is_none() {
        cx.now += Duration::from_millis(25);
        admin.flush(&mut cx);
        let is_held = cx.now > Duration::from_secs(5);
        for (to, message) in cx.messages.clone() {
            if let Message::Order(Order { id, action: Action::Status }) = message {
                let standing = Standing::Rejoining(if is_held { Vec::new() } else { vec![NodeId(10)] });
                let status = crate::fixture::leader_status(to.node, fixture::view(2));
                let outcome = Outcome::Status(Box::new(Status { standing, is_held, leader: None, ..status }));
                admin.handle(Event::Message(to, OrderReply { id, outcome }.into()), &mut cx);
            }
        }
        bank.serve(&mut admin, &mut cx);
    }
    assert_eq!(admin.finish().unwrap().loss, Exposure::Nothing);
}
