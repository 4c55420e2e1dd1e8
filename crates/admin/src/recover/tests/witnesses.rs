//! Who can show that the disks are not all backups.

use super::*;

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
            Holdings::View(_) | Holdings::Nothing => continue,
        };
        ledger.view.time += if is_witness { 0 } else { seconds };
    }
    let known = bank.known(&[]);
    bank.inventory(&known).is_vouched_for(&bank.plan().unwrap().parent.ledger.view)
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
