//! The scrub must come back to old files while new ones are being written.

use crate::model;
use crate::rig::Rig;
use tallow_protocol::{EpochState, Table};
use tallow_runs::Config;

/// Whether a bit that flips in an old run is found in four minutes, while coins of this many keysets are being spent.
fn finds_old_damage(keysets: u32) -> bool {
    let mut rig = Rig::new(1, Config { open_threads: 1, ..Config::default() });
    rig.insert(model::record(1, Table::Outputs, 0));
    rig.save();
    let oldest = rig.disk.mount().list().unwrap().into_iter().find(|name| name.ends_with(".run")).unwrap();
    (1..=keysets).for_each(|epoch| rig.advance(epoch, EpochState::Retired));
    // A store takes a checkpoint every ten seconds, and a step of the scrub every second.
    for checkpoint in 1..=30 {
        (1..=keysets)
            .for_each(|epoch| rig.insert(model::record(epoch, Table::Serials, checkpoint * 100 + u64::from(epoch))));
        rig.save();
        for _ in 0..10 {
            rig.engine.scrub();
            rig.settle();
        }
        if checkpoint == 6 {
            rig.disk.flip(&oldest, 99);
        }
    }
    !rig.engine.damaged().is_empty()
}

/// store-7
#[test]
fn the_scrub_reaches_old_runs_however_many_keysets_are_in_use() {
    assert!(finds_old_damage(3));
    assert!(finds_old_damage(12), "the scrub never came back to an old run");
}

/// tomb-6
#[test]
fn a_run_whose_filter_is_damaged_is_rewritten() {
    let mut rig = Rig::new(1, Config { open_threads: 1, ..Config::default() });
    rig.insert(model::record(1, Table::Outputs, 0));
    rig.save();
    let runs =
        |rig: &Rig| Vec::from_iter(rig.disk.mount().list().unwrap().into_iter().filter(|it| it.ends_with(".run")));
    let old = runs(&rig).remove(0);
    rig.disk.flip(&old, 8 * rig.disk.mount().open(&old).unwrap().size().unwrap() - 1);
    rig.engine.scrub();
    rig.settle();
    assert!(runs(&rig).len() == 1 && runs(&rig) != [old] && rig.engine.damaged().is_empty());
}
