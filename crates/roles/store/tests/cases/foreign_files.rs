//! Files that belong to another store, or to another life of this one.

use crate::rig::Rig;
use std::collections::BTreeSet;
use tallow_disk::SimDisk;

fn runs(disk: &SimDisk) -> BTreeSet<String> {
    disk.mount().list().expect("the disk is sound").into_iter().filter(|name| name.ends_with(".run")).collect()
}

/// store-1: only its number ties a block to a run, and every store counted from zero.
#[test]
fn no_two_stores_or_lives_number_their_runs_alike() {
    let mut rig = Rig::new(1, 1);
    let mut seen = BTreeSet::new();
    for _ in 0..2 {
        let mut lives = [const { BTreeSet::new() }; 3];
        for _ in 0..30 {
            rig.run(100);
            (10..).zip(&mut lives).for_each(|(store, names)| names.extend(runs(rig.disk(store))));
        }
        for names in lives {
            assert!(!names.is_empty() && seen.is_disjoint(&names));
            seen.extend(names);
        }
        (10..=12).for_each(|store| rig.wipe(store));
    }
}
