//! The pauses with which a generation begins, and what the report advises after a restore.

use super::*;
use crate::RecoveryReport;
use crate::recover::plan::Numbering;
use std::collections::BTreeSet;
use tallow_protocol::Service;

const ARCHIVE: NodeId = NodeId(u32::MAX);

/// Every disk is empty, and the archive ends with this ledger.
fn restore(change: impl FnOnce(&mut Ledger)) -> (Bank, Known) {
    let (mut bank, mut archived) = (Bank::new(20, 0), summary(1, 20, 10));
    (1..=3).for_each(|id| bank.log(id, 0, 0).report.lost = Some(LogId::MAX));
    let mut known = bank.known(&fixture::view(2).members);
    change(&mut archived.ledger);
    bank.store_holding(ARCHIVE.0, archived, Slots::ALL.into());
    known.add_folder(ARCHIVE, Err("the archive".into()));
    known.learn(ARCHIVE, &bank.answers[&ARCHIVE]);
    (bank, known)
}

fn pauses(bank: &Bank, known: &Known, options: RecoverOptions) -> BTreeSet<Service> {
    let inventory = bank.inventory(known);
    let plan = inventory.plan().unwrap();
    plan.choice.parent.ledger.view.amended(plan.with_pauses(&inventory, options).as_ref()).paused
}

/// The lost history may have frozen a keyset whose thief keeps retrying (ebb-9).
#[test]
fn only_an_unknown_loss_pauses_payments_and_the_operators_word_spares_that() {
    let (bank, known) = restore(|_| ());
    assert_eq!(pauses(&bank, &known, RecoverOptions::default()), [Service::Payments].into());
    assert_eq!(pauses(&bank, &known, RecoverOptions { changes_are_current: true, ..Default::default() }), [].into());

    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| _ = bank.log(id, 10, 10));
    bank.prove();
    assert_eq!(pauses(&bank, &bank.known(&[]), RecoverOptions::default()), [].into());
}

/// novice-2
#[test]
fn a_drill_stays_one_until_its_archive_is_restored_for_real() {
    let is_drill = |(bank, known): &(Bank, Known), is_drill| {
        pauses(bank, known, RecoverOptions { is_drill, ..Default::default() }).contains(&Service::Drill)
    };
    assert!(is_drill(&restore(|_| ()), true));
    assert!(!is_drill(&restore(|_| ()), false));

    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| _ = bank.log(id, 10, 10).ledger.view.paused.insert(Service::Drill));
    let known = bank.known(&[]);
    assert!(is_drill(&(bank, known), false));
}

/// An archive that payments did not wait for has most likely lost some (novice-3).
#[test]
fn a_restore_is_advised_to_accept_what_was_at_risk() {
    for (at_risk, amount) in [(Some(0), "0\n"), (Some(500), "500\n"), (None, "AMOUNT\n")] {
        let (bank, known) = restore(|ledger| ledger.at_risk = at_risk);
        let (plan, numbering) = (bank.inventory(&known).plan().unwrap(), Numbering { last_payout: None, clock: 0 });
        let text = RecoveryReport::of_plan(Ending::Declined, &plan, &known, numbering).to_string();
        assert!(text.contains(&format!("tallow recover --accept-loss {amount}")), "{text}");
        assert_eq!(text.contains("there may be none"), at_risk == Some(0), "{text}");
    }
}
