//! Both disks keep the traits' contract, and the simulated one uses all the freedom that it gives.
#![cfg(test)]

use std::collections::BTreeSet;
use std::io::ErrorKind;
use tallow_disk::{Disk, OsDisk, Sidestep, SimDisk};

fn read(disk: &dyn Disk, name: &str) -> Option<Vec<u8>> {
    Some(disk.open(name).ok()?.read_all().unwrap())
}

fn keeps_the_contract(disk: &dyn Disk) {
    let file = disk.create("a").unwrap();
    file.write_at(b"xy", 2).unwrap();
    assert_eq!(file.read_all().unwrap(), b"\0\0xy");
    assert_eq!(file.read_at(&mut [0; 2], 3).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    for _ in 0..20 {
        let mut buffer = [0; 2];
        assert!(!file.read_cached_at(&mut buffer, 3).unwrap());
        assert!(!file.read_cached_at(&mut buffer, 2).unwrap() || buffer == *b"xy");
    }
    file.set_size(3).unwrap();
    disk.create("a").unwrap();
    disk.replace("c", b"new").unwrap();
    disk.rename("c", "b").unwrap();
    assert_eq!(disk.list().unwrap(), ["a", "b"]);
    disk.remove("a").unwrap();
    assert_eq!(disk.open("a").unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!((file.read_all().unwrap(), read(disk, "b").unwrap()), (b"\0\0x".to_vec(), b"new".to_vec()));
}

/// disks-1
#[test]
fn a_name_can_be_used_again_beside_a_damaged_inode_and_its_old_file_never_comes_back() {
    let disk = SimDisk::new(1);
    let mount = |disk: &SimDisk| Sidestep::over(disk.mount()).unwrap();
    for name in ["a", "b", "c.new", "d"] {
        disk.mount().replace(name, b"old").unwrap();
        disk.spoil_inode(name);
    }
    assert!(mount(&disk).rename("d", "e").is_err(), "nothing has the new name");
    mount(&disk).remove("d").unwrap();
    keeps_the_contract(&*mount(&disk));
    disk.spoil_inode("b~");
    mount(&disk).replace("b", b"newer").unwrap();
    disk.crash();
    // In a copy every file can be read.
    for disk in [mount(&disk), mount(&disk.copy())] {
        assert_eq!((disk.list().unwrap(), read(&*disk, "b").unwrap()), (vec!["b".into()], b"newer".into()));
    }
}

#[test]
fn both_disks_keep_the_contract() {
    keeps_the_contract(&*SimDisk::new(1).mount());
    keeps_the_contract(&OsDisk::new(tempfile::tempdir().unwrap().path().join("new/folder")).unwrap());
}

#[test]
fn a_folder_is_locked_until_its_last_file_closes() {
    let folder = tempfile::tempdir().unwrap();
    let file = OsDisk::new(folder.path()).unwrap().create("a").unwrap();
    assert_eq!(OsDisk::new(folder.path()).unwrap_err().kind(), ErrorKind::ResourceBusy);
    drop(file);
    assert_eq!(OsDisk::new(folder.path()).unwrap().create("../a").unwrap_err().kind(), ErrorKind::InvalidInput);
}

#[test]
fn a_crash_keeps_loses_or_tears_only_what_was_unsynced() {
    let outcome = |seed| {
        let sim = SimDisk::new(seed);
        sim.mount().replace("a", b"ab").unwrap();
        let file = sim.mount().open("a").unwrap();
        file.write_at(b"cd", 2).unwrap();
        sim.crash();
        assert!(file.size().is_err());
        read(&*sim.mount(), "a").unwrap()
    };
    let outcomes: BTreeSet<_> = (0..500).map(outcome).collect();
    assert_eq!(outcomes, [&b"ab"[..], b"abc", b"abcd", b"ab\0d", b"ab\0\0"].map(Vec::from).into());
    assert!((0..50).all(|seed| outcome(seed) == outcome(seed)));
}

#[test]
fn replacing_is_atomic_at_every_write() {
    let mut outcomes = BTreeSet::new();
    for (seed, writes) in (0..600).map(|seed| (seed, seed % 6)) {
        let sim = SimDisk::new(seed);
        sim.mount().replace("a", b"old").unwrap();
        sim.fail_after(writes);
        let saved = sim.mount().replace("a", b"new").is_ok();
        assert_eq!(saved, !sim.has_failed());
        sim.crash();
        outcomes.insert((saved, read(&*sim.mount(), "a").unwrap()));
    }
    assert_eq!(outcomes, [(false, b"old".to_vec()), (false, b"new".to_vec()), (true, b"new".to_vec())].into());
}

#[test]
fn a_copy_is_untouched_by_rot_and_limits() {
    let sim = SimDisk::new(1);
    sim.mount().replace("a", &[0; 8]).unwrap();
    let old = sim.copy();
    assert_eq!(sim.rot().as_deref(), Some("a"));
    sim.set_capacity(Some(10));
    assert_eq!(sim.mount().replace("b", &[0; 3]).unwrap_err().kind(), ErrorKind::StorageFull);
    sim.crash();
    assert_eq!(read(&*sim.mount(), "a").unwrap().iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
    assert_eq!(read(&*old.mount(), "a").unwrap(), [0; 8]);
}

/// shelf-1, shelf-3
#[test]
fn a_file_that_has_lost_its_name_is_written_again_but_never_into_another_folder() {
    let scratch = tempfile::tempdir().unwrap();
    let (path, sim) = (scratch.path().join("data"), SimDisk::new(1).mount());
    let os = OsDisk::new(&path).unwrap();
    let harms: [fn(&dyn Disk) -> std::io::Result<()>; 3] =
        [|it| it.remove("a"), |it| it.rename("a", "b"), |it| it.replace("a", b"old")];
    for disk in [&*sim, &os] {
        for harm in harms {
            let file = disk.create("a").unwrap();
            file.write_at(b"x", 0).and_then(|()| harm(disk)).and_then(|()| file.keep_name()).unwrap();
            file.write_at(b"y", 1).unwrap();
            assert_eq!(read(disk, "a").unwrap(), b"xy");
        }
    }
    let file = os.open("a").unwrap();
    std::fs::rename(&path, scratch.path().join("moved")).unwrap();
    let successor = OsDisk::new(&path).unwrap();
    assert!(file.keep_name().is_err() && successor.list().unwrap().is_empty());
}
