//! kc-14: a database that has a storage key. The test of power cuts in `tests.rs` runs with one too.

use super::super::pages::PAGES_START;
use super::*;
use tallow_disk::SimDisk;

const SECRET: &str = "a secret in keys and values";
const ROW_COUNT: usize = 200;

pub fn key(byte: u8) -> StorageKey {
    format!("{byte:02x}").repeat(32).parse().unwrap()
}

fn rows() -> impl Iterator<Item = String> {
    (0..ROW_COUNT).map(|n| format!("{SECRET} {n:03}"))
}

/// A server's database, with rows in their places and in both files of its log.
fn filled(key: Option<&StorageKey>) -> (SimDisk, Database) {
    let disk = SimDisk::new(0);
    let mut database = Database::draft(&*disk.mount(), key).unwrap();
    Database::publish(&*disk.mount()).unwrap();
    database.keep_log(&*disk.mount(), Logging { generation_bytes: 30_000, run: |it| it() }, 7).unwrap();
    for row in rows() {
        database.rows(1).put(Table::Coins, row.as_bytes(), &row).and_then(|()| database.commit()).unwrap();
    }
    disk.kill();
    (disk, database)
}

fn files(disk: &SimDisk) -> BTreeMap<String, Vec<u8>> {
    let read = |name: String| (name.clone(), disk.mount().open(&name).unwrap().salvage(u64::MAX).unwrap().bytes);
    disk.mount().list().unwrap().into_iter().map(read).collect()
}

fn showing_secret(disk: &SimDisk) -> Vec<String> {
    files(disk)
        .into_iter()
        .filter(|(_, bytes)| String::from_utf8_lossy(bytes).contains(SECRET))
        .map(|it| it.0)
        .collect()
}

fn is_whole(disk: &SimDisk, key: Option<&StorageKey>) -> Result<bool, Error> {
    Ok(Database::open(&*disk.mount(), key)?.rows(1).list::<String>(Table::Coins, &[], 999)?.into_iter().eq(rows()))
}

#[test]
fn no_file_of_a_database_its_log_or_its_backup_shows_a_row() {
    assert_eq!(showing_secret(&filled(None).0), [log::FILES[0], log::FILES[1], FILE]);
    let ((disk, _killed), backup) = (filled(Some(&key(1))), SimDisk::new(1));
    assert_eq!((files(&disk).len(), showing_secret(&disk)), (3, Vec::new()));
    Database::open(&*disk.mount(), Some(&key(1))).unwrap().snapshot().unwrap().write_to(&*backup.mount()).unwrap();
    for disk in [disk, backup] {
        assert!(is_whole(&disk, Some(&key(1))).unwrap() && showing_secret(&disk).is_empty());
    }
}

#[test]
fn a_key_that_does_not_fit_is_named_as_that_and_changes_nothing() {
    let cases = [
        (Some(1), None, KeyError::Missing),
        (Some(1), Some(2), KeyError::Wrong),
        (None, Some(1), KeyError::NotEncrypted),
    ];
    for (own, given, expected) in cases {
        let (own, given) = (own.map(key), given.map(key));
        let (disk, _killed) = filled(own.as_ref());
        let before = files(&disk);
        assert!(matches!(is_whole(&disk, given.as_ref()), Err(Error::Key(error)) if error == expected));
        if own.is_some() {
            assert!(matches!(Database::encrypt(&*disk.mount(), &key(2)), Err(Error::Key(KeyError::Wrong))));
        }
        assert!(files(&disk) == before && is_whole(&disk, own.as_ref()).unwrap());
    }
}

#[test]
fn a_changed_bit_is_never_believed_nor_blamed_on_the_key() {
    let (disk, _killed) = filled(Some(&key(1)));
    assert!(is_whole(&disk, Some(&key(1))).unwrap());
    let in_headers = (0..PAGES_START).step_by(4096).flat_map(|copy| (copy..copy + 380).step_by(7));
    let mut refusals = 0;
    for byte in in_headers.chain((PAGES_START..files(&disk)[FILE].len().min(200_000)).step_by(1009)) {
        let damaged = disk.copy();
        damaged.flip(FILE, 8 * byte as u64);
        match is_whole(&damaged, Some(&key(1))) {
            Ok(is_whole) => assert!(is_whole, "byte {byte}"),
            Err(Error::Damaged(_)) if byte >= PAGES_START => refusals += 1,
            Err(error) => panic!("byte {byte}: {error}"),
        }
    }
    assert!(refusals > 10, "{refusals}");
}

#[test]
fn a_kill_or_a_power_cut_at_any_write_of_encrypting_loses_no_row() {
    let ((plain, _killed), key) = (filled(None), key(1));
    for stop in [SimDisk::kill, SimDisk::crash] {
        for writes in 0.. {
            let disk = plain.copy();
            disk.fail_after(writes);
            let is_confirmed = Database::encrypt(&*disk.mount(), &key).is_ok();
            stop(&disk);
            let is_encrypted = Database::check_key(&*disk.mount(), Some(&key)).is_ok();
            assert!(if is_encrypted { showing_secret(&disk).is_empty() } else { !is_confirmed }, "{writes}");
            assert!(is_whole(&disk.copy(), is_encrypted.then_some(&key)).unwrap(), "{writes}");
            Database::encrypt(&*disk.mount(), &key).unwrap();
            assert!(is_whole(&disk, Some(&key)).unwrap() && showing_secret(&disk).is_empty(), "{writes}");
            if is_confirmed {
                assert!(writes > 10);
                break;
            }
        }
    }
}
