//! The rules for answering a read.

use crate::rig::Rig;
use tallow_protocol::message::read::{Answer, LOOKUPS_MAX, Lookup, Read, Scope};
use tallow_protocol::{Class, EpochTable, NodeId, Table, fixture};

#[test]
fn only_the_owner_of_a_key_answers_for_it() {
    let mut rig = Rig::new(1, 2);
    let spent = rig.pay();
    let placement = rig.log.ledger().view.placement.clone();
    for store in 10..16 {
        let owns = |lookup: Lookup| placement.owned_by(NodeId(store)).contains(&lookup.key);
        assert_eq!(matches!(rig.look_up(store, spent), Answer::Found(_)), owns(spent));
        let unspent = Lookup { key: fixture::key(u64::MAX), ..spent };
        assert_eq!(rig.look_up(store, unspent), if owns(unspent) { Answer::Absent } else { Answer::Unavailable });
    }
}

#[test]
fn a_read_waits_for_its_position_but_not_for_ever() {
    let mut rig = Rig::new(2, 1);
    rig.run(100);
    let soon = rig.log.end() + 2;
    assert!(rig.read(10, rig.new_read(soon, Vec::new())).mark.position >= soon);
    let start = rig.now;
    assert!(rig.read(10, rig.new_read(u64::MAX, Vec::new())).mark.position <= rig.log.end());
    assert!(rig.now - start < 50);
}

#[test]
fn a_read_for_another_bank_or_past_the_limit_is_unavailable() {
    let mut rig = Rig::new(3, 1);
    let lookup = Lookup { key: fixture::key(u64::MAX), scope: Scope::AllSerials };
    let mut foreign = rig.new_read(0, vec![lookup]);
    foreign.bank.0[0] ^= 1;
    assert_eq!(rig.read(10, foreign).answers, [Answer::Unavailable]);
    for (count, answer) in [(LOOKUPS_MAX, Answer::Absent), (LOOKUPS_MAX + 1, Answer::Unavailable)] {
        assert_eq!(rig.read(10, rig.new_read(0, vec![lookup; count])).answers, vec![answer; count]);
    }
}

#[test]
fn a_cold_read_holds_up_no_other() {
    let mut rig = Rig::new(4, 1);
    let old = rig.pay();
    rig.run(2000);
    rig.disk(10).set_cached_percent(0);
    (rig.disks_stalled, rig.paying) = (true, false);
    let cold = rig.send_read(10, rig.new_read(0, vec![old]));
    let new = rig.pay();
    assert!(matches!(rig.look_up(10, new), Answer::Found(_)));
    rig.run(100);
    assert_eq!(rig.reply(cold), None);
    rig.disks_stalled = false;
    rig.run(20);
    assert!(matches!(rig.reply(cold).unwrap().answers[..], [Answer::Found(_)]));
}

#[test]
fn a_flood_of_cold_bulk_reads_is_shed_and_a_payment_is_answered_in_time() {
    let mut rig = Rig::new(6, 1);
    let old = rig.pay();
    rig.run(2000);
    rig.disk(10).set_cached_percent(0);
    // About ten times what the disk can do.
    for _ in 0..100 {
        rig.send_read(10, Read { class: Class::Bulk, patience_millis: 200, ..rig.new_read(0, vec![old; 800]) });
        rig.run(10);
    }
    let (start, last) = (rig.now, rig.send_read(10, rig.new_read(0, vec![old])));
    rig.run_until("the payment is answered", |rig| rig.reply(last).is_some());
    assert!(matches!(rig.reply(last).unwrap().answers[..], [Answer::Found(_)]) && rig.now - start < 30);
    rig.run(250);
    assert!(rig.metric(10, "store_lookups_shed") > 50_000.0 && rig.metric(10, "store_lookups_held") < 10.0);
}

#[test]
fn an_archived_serial_stays_spent_and_its_space_comes_back() {
    let mut rig = Rig::new(5, 1);
    let spent = rig.pay();
    rig.run(5000);
    rig.paying = false;
    rig.run(1500);
    let in_runs = |rig: &Rig| {
        let disk = rig.disk(10).mount();
        let runs = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".run"));
        runs.map(|name| disk.open(&name).unwrap().size().unwrap()).sum::<u64>()
    };
    let (before, others) = (in_runs(&rig), rig.disk(10).used() - in_runs(&rig));
    rig.skip_seconds(60);
    for _ in 0..2 {
        assert_eq!(rig.look_up(10, spent), Answer::Tombstone);
        assert_eq!(rig.look_up(10, Lookup { scope: Scope::AllSerials, ..spent }), Answer::Tombstone);
        let output =
            Lookup { key: fixture::key(1), scope: Scope::EpochTable(EpochTable { epoch: 1, table: Table::Outputs }) };
        assert_eq!(rig.look_up(10, output), Answer::Archived);
        rig.assert_audit_passes();
        rig.run(3000);
        rig.crash(10);
        rig.start(10);
        rig.run_until_whole(10);
    }
    // Release 0.4.0 began with 64,960 bytes, and left 7,576 in runs. An epoch has gained 17 since, in each half of the manifest.
    let (used, gained) = (rig.disk(10).used(), 2 * 17 * rig.log.ledger().view.epochs.len() as u64);
    assert!(used - gained < 64_960 / 3, "{used} bytes are left, of which {gained} are new fields");
    assert!(in_runs(&rig) <= 7576, "{} bytes are left in runs", in_runs(&rig));
    let names = rig.disk(10).mount().list().unwrap();
    assert_eq!(Vec::from_iter(names.iter().filter(|name| !name.ends_with(".run"))), ["manifest", "seen"]);
    let left = rig.disk(10).used().saturating_sub(others);
    assert!(left < before / 4, "{left} of {before} bytes are left, beside {others}");
}
