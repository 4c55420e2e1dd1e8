//! Objects that the bucket fails to read, with whatever error and for however long.

use super::*;

fn log_object(number: u64) -> String {
    format!("log/000000/000/{number:03}")
}

#[test]
fn a_restore_does_without_any_one_object_up_to_the_newest_base() {
    let (sound, [_, newest]) = Bank::aged();
    let is_needed = |name: &String| (newest.object + 1..=sound.tip.number).any(|it| name.ends_with(&log_object(it)));
    for name in sound.bucket.names().into_iter().filter(|name| !is_needed(name)) {
        let (bank, _) = Bank::aged();
        bank.bucket.make_unreadable(&name);
        assert_eq!((bank.is_complete(), bank.restore(false)), (true, Some(bank.keys.clone())), "{name}");
        assert!(bank.is_restorable(), "{name}");
    }
}

/// Scrubs end, bases are written and the log goes on, until the archive no longer has the object.
#[test]
fn the_bank_replaces_any_one_object_that_it_cannot_read() {
    let (sound, [oldest, _]) = Bank::aged();
    for name in sound.bucket.names() {
        let (mut bank, _) = Bank::aged();
        bank.bucket.make_unreadable(&name);
        bank.run(1);
        assert_eq!((bank.scrub(), bank.is_complete()), (vec![], true), "{name}");
        for _ in 0..2 {
            bank.run(6);
            bank.finish(&bank.draft(Slots::ALL, |_| true)).unwrap();
            bank.prune();
        }
        assert!(!bank.is_due() && bank.archive.catalogue().unwrap().bases.iter().all(|base| *base != oldest), "{name}");
        assert!(bank.archive.verify(|_| true, drop).unwrap().is_sound(), "{name}");
    }
}

#[test]
fn what_a_restore_would_wait_for_makes_a_new_base_due() {
    for part in [&log_object(28), "/index/", "/bases/", "/rows-1/"] {
        let mut bank = Bank::new();
        bank.run(20);
        bank.base(Slots::ALL);
        bank.run(10);
        bank.remove(&log_object(1));
        bank.bucket.make_unreadable(&bank.name(part));
        bank.scrub();
        assert!(bank.is_due() && bank.is_complete(), "{part}");
        bank.finish(&bank.draft(Slots::ALL, |_| true)).unwrap();
        assert_eq!((bank.is_due(), bank.restore(false)), (false, Some(bank.keys.clone())), "{part}");
    }
}

#[test]
fn a_scrub_finds_damage_on_either_side_of_an_object_that_it_cannot_read() {
    for (unreadable, damaged) in [(28, 30), (30, 28)] {
        let (bank, _) = Bank::aged();
        bank.bucket.make_unreadable(&bank.name(&log_object(unreadable)));
        bank.damage(&log_object(damaged));
        assert_eq!((bank.scrub(), bank.is_complete()), (vec![Flaw::Log(damaged)], false));
    }
}

#[test]
fn nothing_is_pruned_in_favour_of_a_piece_that_cannot_be_read() {
    let mut bank = Bank::new();
    for _ in 0..2 {
        bank.run(12);
        bank.finish(&bank.draft(Slots::ALL, |_| true)).unwrap();
    }
    let [first, second] = bank.copies("");
    bank.bucket.remove(&first).unwrap();
    bank.bucket.make_unreadable(&second);
    bank.prune();
    assert_eq!(bank.restore(false), Some(bank.keys.clone()));
}

#[test]
fn verifying_lists_an_unreadable_last_object() {
    let (bank, _) = Bank::aged();
    bank.bucket.make_unreadable(&bank.name(&log_object(bank.tip.number)));
    let found = bank.archive.verify(|_| true, drop).unwrap();
    assert_eq!((found.is_sound(), found.unreadable), (false, vec![log_object(bank.tip.number)]));
}

#[test]
fn the_end_of_an_earlier_chain_is_needed_only_until_the_next_has_caught_up() {
    let (mut bank, _) = Bank::aged();
    bank.bucket.make_unreadable(&bank.name(&log_object(bank.tip.number)));
    bank.begin_chain();
    bank.base(Slots::ALL);
    assert_eq!(bank.restore(true), None);
    bank.run(5);
    assert_eq!(bank.restore(false), Some(bank.keys.clone()));
}
