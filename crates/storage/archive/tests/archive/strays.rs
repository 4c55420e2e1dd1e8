//! Objects that the bank has not written, under names that it might have. Whoever can write to the bucket needs no key for those.

use super::*;

/// The name of a base that looks like this one, but was begun after another object of the log.
fn later(base: Base, objects: u64) -> Base {
    Base { object: base.object + objects, ..base }
}

#[test]
fn a_stray_name_beyond_the_log_is_not_its_end() {
    for stray in ["999999/999/999", "000005/000/000", "000000/000/040"] {
        let (mut bank, _) = Bank::aged();
        bank.bucket.add_stray(&format!("log/{stray}"));
        assert_eq!(bank.archive.tip().unwrap(), bank.tip, "{stray}");
        // Another account's object may be unreadable too.
        bank.bucket.make_unreadable(&bank.name(stray));
        assert_eq!(bank.archive.tip().unwrap(), bank.tip, "{stray}");
        bank.run(2);
        bank.archive.close(Generation { number: 1, nonce: 0 }).unwrap().unwrap();
        assert_eq!((bank.restore(false), bank.is_restorable()), (Some(bank.keys.clone()), true), "{stray}");
    }
}

#[test]
fn a_stray_in_the_logs_next_name_is_passed_over_as_damage() {
    let (bank, _) = Bank::aged();
    [1, 2, 4].iter().for_each(|it| bank.bucket.add_stray(&format!("log/000000/000/{:03}", bank.tip.number + it)));
    let tip = bank.archive.tip().unwrap();
    assert_eq!((tip.number, tip.state.chain, tip.state.mark), (bank.tip.number + 2, None, bank.tip.state.mark));
}

#[test]
fn no_unreadable_object_that_may_be_the_banks_is_taken_for_a_stray() {
    for count in [1, 2, 100] {
        let (bank, _) = Bank::aged();
        let log = bank.bucket.names().into_iter().rev().filter(|name| name.contains("/log/"));
        log.take(count).for_each(|name| bank.bucket.make_unreadable(&name));
        assert!(matches!(bank.archive.tip(), Err(Error::Unreadable(..))), "{count}");
    }
}

/// Release 0.7.0 went on after a stray name, however far that was.
#[test]
fn a_gap_of_millions_in_the_log_is_verified_by_its_listings() {
    let (mut bank, _) = Bank::aged();
    let mut far = Tip::default();
    (far.number, far.state) = (900_000_001, bank.tip.state.clone());
    bank.tip = far;
    bank.begin_chain();
    bank.base(Slots::ALL);
    assert_eq!((bank.restore(false), bank.is_restorable()), (Some(bank.keys.clone()), true));
}

#[test]
fn stray_pages_of_an_index_neither_crash_nor_hold_up_pruning() {
    for page in ["999999/999/999", "000000/000/001"] {
        let (mut bank, [_, base]) = Bank::aged();
        bank.bucket.add_stray(&format!("index/{}/{page}", later(base, 1000)));
        for _ in 0..2 {
            bank.run(5);
            bank.base(Slots::ALL);
        }
        bank.prune();
        assert_eq!(bank.leftovers(), [bank.name(&later(base, 1000).to_string())]);
    }
}

#[test]
fn a_stray_name_of_a_base_or_of_the_first_object_makes_no_archive_complete() {
    let (bank, [_, base]) = Bank::aged();
    bank.remove("/bases/");
    bank.bucket.add_stray("log/000000/000/001");
    assert!(!bank.is_complete());
    bank.bucket.add_stray(&format!("bases/{base}"));
    assert!(!bank.is_complete());
    let unreadable = format!("bases/{}", Base { nonce: 77, ..base });
    bank.bucket.add_stray(&unreadable);
    bank.bucket.make_unreadable(&bank.name(&unreadable));
    assert!(!bank.is_complete());
}

#[test]
fn stray_notes_bases_drafts_and_marks_stall_nothing() {
    let (bank, [old, new]) = Bank::aged();
    let (before, ahead) = (bank.archive.catalogue().unwrap(), later(new, 1000));
    let notes = [old, new].into_iter().flat_map(|base| ["damaged", "worn"].map(|it| format!("bases/{base}.{it}")));
    let others = [
        format!("bases/{:012}.damaged", bank.tip.number),
        format!("bases/{ahead}"),
        format!("drafts/{ahead}/000000/000/001"),
        "scrubs/5-5000".into(),
        "ends/000000/005/000".into(),
    ];
    notes.chain(others).for_each(|name| bank.bucket.add_stray(&name));
    assert_eq!((bank.archive.catalogue().unwrap(), bank.archive.drafts(&before).unwrap()), (before, vec![]));
    assert_eq!((bank.restore(false), bank.is_restorable()), (Some(bank.keys.clone()), true));
    // Nor does a stray keep the true note out of its name.
    bank.copies("").iter().for_each(|name| bank.damage(name));
    bank.scrub();
    assert!(!bank.is_complete());
}
