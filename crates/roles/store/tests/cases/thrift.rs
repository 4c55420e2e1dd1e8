//! A copy, a repair and a move must not waste files or room, nor give up a zone's last records.

use crate::rig::Rig;
use tallow_admin::ChangeStores;
use tallow_protocol::{NodeId, Slots};

/// Stores with a real machine's sizes, which hold this many payments.
fn full_sized(seed: u64, payments: usize) -> Rig {
    let mut rig = Rig::new(seed, 1);
    rig.paying = false;
    rig.tune = |config| {
        let real = tallow_store::Config::new(config.id, config.genesis.clone());
        *config = tallow_store::Config { engine: tallow_runs::Config { open_threads: 1, ..real.engine }, ..real };
    };
    rig.pay();
    (0..payments / 100).for_each(|_| _ = rig.pay_together(100));
    for store in [10, 11, 12] {
        rig.crash(store);
        rig.start(store);
        rig.run_until_whole(store);
        rig.stop(store);
        rig.start(store);
    }
    rig
}

fn runs(rig: &Rig, store: u32) -> Vec<String> {
    rig.disk(store)
        .mount()
        .list()
        .expect("the disk is sound")
        .into_iter()
        .filter(|name| name.ends_with(".run"))
        .collect()
}

/// store-5
#[test]
fn a_store_that_has_copied_a_small_bank_has_about_as_many_files_as_its_source() {
    let mut rig = full_sized(1, 200);
    rig.wipe(10);
    rig.run_until_whole(10);
    rig.run(20_000);
    let [copy, source] = [10, 11].map(|store| runs(&rig, store).len());
    assert!(copy <= 4 * source, "a copy takes many times the files of its source: {copy} against {source}");
}

/// store-8
#[test]
fn one_bad_block_is_mended_on_a_disk_that_is_four_fifths_full() {
    // The damage is counted from the block's first key on, so its cost depends on that key. Each round has a new bank,
    // since the first epoch soon closes, and the merge that follows needs the room that the manual keeps for merges.
    for round in 0..4 {
        let mut rig = full_sized(2, 20_000 + 100 * round);
        let old = runs(&rig, 10);
        let payment = rig.pay();
        rig.run_until_whole(10);
        rig.stop(10);
        runs(&rig, 10).iter().filter(|run| !old.contains(run)).for_each(|run| rig.disk(10).flip(run, 99));
        rig.disk(10).set_capacity(Some(rig.disk(10).used() / 4 * 5));
        rig.start(10);
        rig.run_until("it has a feed", |rig| rig.metric(10, "store_source_switches") > 0.0);
        rig.look_up(10, payment);
        rig.run(10_000);
        let halt = rig.halted.get(&NodeId(10));
        assert!(halt.is_none(), "mending one block took more than the spare fifth of the disk: {halt:?}");
        assert!(rig.store(10).status().copied_bytes > 0);
        rig.run_until_whole(10);
    }
}

/// store-6
#[test]
fn an_old_store_keeps_a_moved_range_until_it_sees_the_new_store_hold_it() {
    let keeps = |peers_down: &[u32]| {
        let mut rig = Rig::new(3, 1);
        rig.run(1000);
        let (backup, new) = (rig.disk(10).copy(), rig.start_new(20, 0));
        rig.operate(ChangeStores::new(vec![new], Vec::new())).unwrap();
        rig.paying = false;
        [10, 20].iter().chain(peers_down).for_each(|store| rig.crash(*store));
        rig.disks.insert(NodeId(10), backup);
        rig.start(10);
        rig.run(15_000);
        rig.store(10).status().complete == Slots::ALL.into()
    };
    assert!(keeps(&[11, 12]));
    assert!(keeps(&[]), "the zone's last copy of the moved range was deleted");
}
