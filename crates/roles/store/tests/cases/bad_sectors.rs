//! store-2: a read error is damage, like a bad checksum.

use crate::rig::Rig;
use tallow_disk::SimDisk;

/// Stops a store, does this to its disk, and runs it until it is whole. Returns whether it kept its position.
fn survives(fault: impl Fn(&SimDisk)) -> bool {
    let mut rig = Rig::new(1, 1);
    rig.run(2000);
    rig.stop(10);
    fault(rig.disk(10));
    rig.start(10);
    let has_position = rig.store(10).position() > 0;
    rig.run(3000);
    rig.run_until_whole(10);
    rig.assert_audit_passes();
    has_position
}

fn manifest_bytes(disk: &SimDisk) -> u64 {
    disk.mount().open("manifest").and_then(|file| file.size()).expect("there is a manifest")
}

#[test]
fn either_half_of_the_manifest_or_of_seen_is_enough() {
    assert!(survives(|disk| disk.spoil_sector("manifest", 0)));
    assert!(survives(|disk| disk.spoil_sector("manifest", manifest_bytes(disk) as usize - 1)));
    assert!(survives(|disk| disk.mount().open("manifest").unwrap().set_size(manifest_bytes(disk) - 10).unwrap()));
    assert!(survives(|disk| disk.spoil_sector("seen", 0)));
    assert!(survives(|disk| disk.spoil_sector("seen", 4096)));
}

#[test]
fn a_run_that_cannot_be_opened_is_like_one_that_is_missing() {
    assert!(survives(|disk| disk.spoil_inode(&disk.mount().list().unwrap()[0])));
}

/// disks-1
#[test]
fn a_manifest_that_cannot_be_opened_is_like_one_that_is_missing() {
    assert!(!survives(|disk| disk.spoil_inode("manifest")));
    assert!(!survives(|disk| disk.mount().list().unwrap().iter().for_each(|name| disk.spoil_inode(name))));
}

/// disks-1
#[test]
fn a_file_of_marks_that_cannot_be_opened_is_like_one_that_is_missing() {
    assert!(survives(|disk| disk.spoil_inode("seen")));
}
