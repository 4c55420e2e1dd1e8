//! Damage is never a wrong answer, and a peer repairs it.

use crate::model;
use crate::rig::{self, Rig};
use proptest::sample::Index;
use tallow_protocol::{EpochState, Slots, Table};
use tallow_runs::{Config, Engine, Error};

/// Open, closed and archived epoch tables.
fn stocked(seed: u64) -> Rig {
    let mut rig = Rig::new(seed, Config::tiny());
    (1..=3).for_each(|epoch| rig.fill(epoch, u64::from(epoch) * 40..u64::from(epoch) * 40 + 60));
    rig.advance(1, EpochState::Archived);
    rig.advance(2, EpochState::Expired);
    rig.save();
    rig
}

fn repair(rig: &mut Rig, peer: &Rig) {
    for slots in rig.engine.damaged() {
        let mut import = rig.engine.begin_import(slots);
        rig::copy(&mut import, &peer.engine.snapshot(), 1000).unwrap();
        rig.engine.adopt(import);
    }
    assert_eq!(rig.engine.damaged(), []);
    rig.save();
}

fn scrub(rig: &mut Rig) {
    for _ in 0..2 * rig.engine.usage().runs + rig.disk.used() / rig.config.scrub_bytes {
        rig.engine.scrub();
        rig.settle();
    }
}

#[test]
fn flipped_bits_are_found_and_repaired() {
    let peer = stocked(1);
    let mut repaired = 0;
    for seed in 0..200 {
        let mut rig = Rig::on(peer.disk.copy(), seed, Config::tiny(), peer.model.clone());
        rig.disk.rot();
        if seed % 2 == 0 {
            rig.disk.crash();
            rig.reopen().unwrap();
        }
        // Whatever finds the damage first: a look-up, a merge or a scrub.
        if seed % 3 == 0 {
            assert!(rig.check_records(Slots::ALL) == 0 || !rig.engine.damaged().is_empty());
        }
        rig.advance(3, [EpochState::Issuing, EpochState::Expired, EpochState::Archived][seed as usize / 6 % 3]);
        rig.save();
        scrub(&mut rig);
        rig.check_records(Slots::ALL);
        repaired += usize::from(!rig.engine.damaged().is_empty());
        repair(&mut rig, &peer);
        rig.disk.crash();
        rig.reopen().unwrap();
        scrub(&mut rig);
        assert_eq!(rig.engine.damaged(), [], "seed {seed}");
        rig.check(Slots::ALL);
    }
    assert!(repaired > 100, "only {repaired} flips needed a repair");
}

/// disks-4: the two repairs were joined into one run, which lay on top of all the sound records between them.
#[test]
fn two_bad_blocks_of_a_closed_epoch_table_cost_no_rewrite_of_what_lies_between() {
    let config = Config { open_threads: 1, ..Config::default() };
    let mut peer = Rig::new(1, config);
    peer.fill(1, 0..20_000);
    peer.advance(1, EpochState::Expired);
    peer.save();
    // A third block that is still bad keeps the old run out of every merge, but it lies between the two all the same.
    for has_third in [false, true] {
        let mut rig = Rig::on(peer.disk.copy(), 1, config, peer.model.clone());
        let disk = rig.disk.mount();
        let runs = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".run"));
        let (bytes, name) = runs.map(|name| (disk.open(&name).unwrap().size().unwrap(), name)).max().unwrap();
        let percents = if has_third { &[5, 40, 75][..] } else { &[5, 75] };
        percents.iter().for_each(|percent| rig.disk.flip(&name, bytes * 8 * percent / 100));
        rig.check_records(Slots::ALL);
        let damaged = rig.engine.damaged();
        assert_eq!(damaged.len(), percents.len());
        let before = rig.metric("runs_written_bytes");
        for slots in [damaged[0], damaged[damaged.len() - 1]] {
            let mut import = rig.engine.begin_import(slots);
            rig::copy(&mut import, &peer.engine.snapshot(), 1000).unwrap();
            rig.engine.adopt(import);
        }
        rig.save();
        repair(&mut rig, &peer);
        let written = (rig.metric("runs_written_bytes") - before) as u64;
        assert!(written < bytes / 10, "mending a run of {bytes} bytes wrote {written}");
        rig.check(Slots::ALL);
    }
}

#[test]
fn a_missing_or_short_file_is_damage() {
    let peer = stocked(2);
    for name in peer.disk.mount().list().unwrap().iter().filter(|name| name.ends_with(".run")) {
        for is_missing in [true, false] {
            let disk = peer.disk.copy();
            if is_missing { disk.mount().remove(name) } else { disk.mount().open(name).unwrap().set_size(100) }
                .unwrap();
            let mut rig = Rig::on(disk, 0, Config::tiny(), peer.model.clone());
            assert!(rig.metric("runs_damage") > 0.0);
            if rig.engine.damaged().is_empty() {
                // The file was the locator's, which holds nothing that the others do not.
                rig.check(Slots::ALL);
                continue;
            }
            assert!(rig.check_records(Slots::ALL) > 0);
            assert!(rig.engine.snapshot().tally(Slots::ALL).is_err());
            repair(&mut rig, &peer);
            rig.check(Slots::ALL);
        }
    }
}

#[test]
fn a_repair_that_is_not_saved_leaves_the_damage_in_place() {
    let peer = stocked(3);
    let disk = peer.disk.copy();
    disk.flip(&disk.mount().list().unwrap()[0], 99);
    let mut rig = Rig::on(disk, 0, Config::tiny(), peer.model.clone());
    let damage = rig.engine.snapshot().tally(Slots::ALL).unwrap_err();
    rig.engine.report_damage(damage);
    let mut import = rig.engine.begin_import(damage.slots);
    rig::copy(&mut import, &peer.engine.snapshot(), 1000).unwrap();
    rig.engine.adopt(import);
    rig.settle();
    rig.disk.crash();
    rig.reopen().unwrap();
    assert_eq!(rig.engine.snapshot().tally(Slots::ALL), Err(damage));
}

#[test]
fn the_manifest_survives_one_bad_copy_but_not_two() {
    let mut rig = stocked(4);
    let bits = rig.disk.mount().open("manifest").unwrap().size().unwrap() * 8;
    rig.disk.flip("manifest", 200);
    rig.reopen().unwrap();
    rig.check(Slots::ALL);
    rig.disk.flip("manifest", bits - 200);
    assert!(matches!(rig.reopen(), Err(Error::DamagedManifest)));

    rig.disk.mount().remove("manifest").unwrap();
    assert!(matches!(rig.reopen(), Err(Error::DamagedManifest)));

    let used = rig.disk.used();
    tallow_runs::set_aside(&*rig.disk.mount()).unwrap();
    assert_eq!(Engine::open(rig.disk.mount(), rig.config).unwrap().note(), None);
    assert!(rig.disk.used() > used);
    tallow_runs::discard_aside(&*rig.disk.mount()).unwrap();
    assert_eq!(rig.disk.mount().list().unwrap(), ["manifest"]);
}

/// winch-4
#[test]
fn a_manifest_that_is_put_back_finds_the_runs_that_were_set_aside() {
    let mut rig = stocked(4);
    tallow_runs::set_aside(&*rig.disk.mount()).unwrap();
    assert_eq!(Engine::open(rig.disk.mount(), rig.config).unwrap().note(), None);
    rig.disk.mount().rename("aside-manifest", "manifest").unwrap();
    rig.reopen().unwrap();
    assert_eq!(rig.engine.damaged(), []);
    rig.check(Slots::ALL);
}

#[test]
fn a_full_disk_is_an_error_and_loses_nothing_saved() {
    let mut rig = stocked(5);
    let saved = rig.model.clone();
    rig.disk.set_capacity(Some(rig.disk.used() + 100));
    (0..20).for_each(|n| rig.insert(model::record(4, Table::Serials, n)));
    let checkpoint = rig.engine.checkpoint(Vec::new());
    let error = (0..100).find_map(|_| rig.step().err());
    assert!(matches!(error, Some(Error::Io(error)) if error.kind() == std::io::ErrorKind::StorageFull));
    assert!(rig.engine.durable() < checkpoint);
    rig.check(Slots::ALL);
    rig.disk.crash();
    rig.reopen().unwrap();
    rig.model = saved;
    rig.check(Slots::ALL);
}

proptest::proptest! {
    #[test]
    fn any_bytes_anywhere_in_a_file_are_never_a_wrong_answer(file: Index, at: Index, bytes: Vec<u8>) {
        let mut rig = stocked(1);
        let disk = rig.disk.mount();
        let file = disk.open(file.get::<String>(&disk.list().unwrap())).unwrap();
        file.write_at(&bytes, at.index(file.size().unwrap() as usize + 1) as u64).unwrap();
        if rig.reopen().is_ok() {
            rig.check_records(Slots::ALL);
        }
    }
}
