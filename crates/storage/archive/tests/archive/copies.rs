//! Nothing is given up for a copy or a base that is not known to be sound.

use super::*;

#[test]
fn a_place_that_a_copy_has_half_filled_is_incomplete_from_the_move_on() {
    for lacking in ["/rows-", "/rows-2/", "/index/", "log/000000/000/029", "nothing"] {
        for is_offered in [false, true] {
            let (bank, _) = Bank::aged();
            bank.remove(lacking);
            if is_offered { bank.archive.begin_anew(Default::default()) } else { bank.archive.reserve() }.unwrap();
            assert_eq!(bank.is_complete(), lacking == "nothing", "{lacking}");
        }
    }
}

/// Otherwise the new bases list the damaged pieces unread, and the log that makes up for those is pruned.
#[test]
fn two_new_bases_mend_whatever_a_verification_has_found() {
    for part in ["/rows-", "/rows-1/", "/index/", "/bases/", "log/000000/000/016"] {
        let mut bank = Bank::new();
        bank.run(12);
        bank.base(Slots::ALL);
        bank.run(6);
        bank.bucket.names().iter().filter(|name| name.contains(part)).for_each(|name| bank.damage(name));
        let found = bank.archive.verify(|_| true, drop).unwrap();
        assert!(!found.is_sound(), "{part}");
        bank.archive.note_damage(&found).unwrap();
        assert_eq!(bank.is_complete(), !part.starts_with("log"), "{part}");
        for _ in 0..2 {
            bank.run(6);
            bank.finish(&bank.draft(Slots::ALL, |_| true)).unwrap();
            bank.prune();
        }
        assert!(bank.archive.verify(|_| true, drop).unwrap().is_sound(), "{part}");
        assert_eq!(bank.restore(false), Some(bank.keys.clone()), "{part}");
    }
}

#[test]
fn the_leaders_mark_shows_that_the_last_objects_are_missing_until_their_entries_are_written_again() {
    let (mut bank, _) = Bank::aged();
    let (earlier, entries) = (bank.tip.clone(), [bank.spend(), bank.spend()]);
    bank.ship(entries[..1].into());
    bank.ship(entries[1..].into());
    bank.archive.mark_end(&bank.tip, None).unwrap();
    [1, 2].into_iter().for_each(|it| bank.remove(&format!("log/000000/000/{:03}", earlier.number + it)));
    assert_eq!((bank.restore(false), bank.is_restorable()), (None, false));
    bank.tip = earlier;
    bank.ship(entries.into());
    assert_eq!((bank.restore(false), bank.is_restorable()), (Some(bank.keys.clone()), true));
    (0..2).for_each(|_| _ = (bank.run(10), bank.base(Slots::ALL)));
    bank.prune();
    assert!(!bank.bucket.names().iter().any(|name| name.contains("/ends/")));
}

/// `recover` gives up on a step that shows no progress, and the log after the last summary can be gigabytes.
#[test]
fn closing_does_not_read_again_what_a_leader_wrote_while_it_caught_up() {
    let mut bank = Bank::new();
    for _ in 0..200 {
        let entry = bank.spend();
        let state = TipState { mark: bank.summary.history.head(), ..bank.tip.state.clone() };
        let Appended::Done(tip) = bank.archive.append(&bank.tip, state, vec![entry], None).unwrap() else { panic!() };
        bank.tip = *tip;
    }
    let mut input_copy = ArchiveInputCopy::open(bank.archive.clone(), |call| call(), false, |_| {}).unwrap().unwrap();
    let opening = bank.bucket.bytes_read();
    assert!(input_copy.close(Generation { number: 1, nonce: 0 }));
    assert!(bank.bucket.bytes_read() - opening < opening / 4);
    assert_eq!(input_copy.summary().history, bank.summary.history);
}
