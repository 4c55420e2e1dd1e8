//! Taking the records of other histories, and an engine's own withdrawn ones.

use crate::copying::busy;
use crate::model;
use crate::rig::Rig;
use tallow_protocol::displaced::Taker;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochState, Ledger, Record, Slots, Table, displaced, redemptions_of};
use tallow_runs::{Config, Cursor, Snapshot, Tally};

const LOW: Slots = Slots { first: 0, last: 0x7fff };
const HIGH: Slots = Slots { first: 0x8000, last: 0xffff };

/// Pools these slots of an input copy, whose chunks hold all slots.
fn pool(rig: &mut Rig, slots: Slots, input_copy: &Snapshot, left_out: &[u32]) {
    let (mut import, mut next) = (rig.engine.begin_pooling(slots, &[], left_out), Some(Cursor::START));
    while let Some(cursor) = next {
        let chunk = input_copy.export(Slots::ALL, cursor, 500).unwrap();
        import.pool_chunk(&chunk).unwrap();
        next = chunk.next();
    }
    import.finish_pooling().unwrap();
    rig.engine.pool(import);
}

fn pool_own(rig: &mut Rig, slots: Slots) {
    let remains = rig.engine.remains(&[], true);
    pool(rig, slots, &remains, &[]);
}

/// The same coin, as another history spent it.
fn rival(n: u64, history: u8) -> Record {
    let mut record = model::record(1, Table::Serials, n);
    record.spend.as_mut().unwrap().0.0[0] ^= history;
    record
}

fn expect_unless_taken(rig: &mut Rig, record: &Record) {
    let held = rig.model.records.entry((record.key, record.epoch_table())).or_insert(record.clone());
    let displaced = tallow_protocol::displaced::stand_ins(held, record.spend.unwrap());
    rig.model.records.extend(displaced.map(|it| ((it.key, it.epoch_table()), it)));
}

/// pool-1
#[test]
fn a_rivals_record_changes_no_answer_through_later_merges() {
    for seed in 0..20 {
        let (mut rig, mut input_copy) = (Rig::new(seed, Config::tiny()), Rig::new(seed + 100, Config::tiny()));
        rig.fill(1, 0..200);
        for record in (100..300).map(|n| rival(n, 1)) {
            expect_unless_taken(&mut rig, &record);
            input_copy.insert(record);
        }
        for round in 0..2 {
            rig.save();
            [LOW, HIGH].into_iter().for_each(|slots| pool(&mut rig, slots, &input_copy.engine.snapshot(), &[]));
            rig.check(Slots::ALL);
            rig.fill(1, 1000 + round * 500..1500 + round * 500);
            rig.check(Slots::ALL);
        }
    }
}

#[test]
fn one_import_takes_the_first_of_two_records_of_a_key_however_few_they_are() {
    let mut rig = Rig::new(1, Config::tiny());
    rig.fill(1, 0..5000);
    rig.save();
    let mut import = rig.engine.begin_pooling(Slots::ALL, &[], &[]);
    for history in [1, 2] {
        let records = [7, 6000].map(|n| rival(n, history));
        records.iter().for_each(|record| expect_unless_taken(&mut rig, record));
        import.pool_records(&records).unwrap();
    }
    // The two spends that the first coin's holder displaced never met, but are paired too.
    let paired = displaced::stand_ins(&rival(7, 1), rival(7, 2).spend.unwrap());
    rig.model.records.extend(paired.map(|it| ((it.key, it.epoch_table()), it)));
    import.finish_pooling().unwrap();
    rig.engine.pool(import);
    rig.check(Slots::ALL);
    for record in [rival(7, 0), rival(6000, 1)] {
        let lookup = Lookup { key: record.key, scope: Scope::AllSerials };
        assert_eq!(rig.engine.snapshot().find(&lookup).unwrap(), [record]);
    }
}

/// The second history pools the first, and the third then pools the second (quake-2).
#[test]
fn a_displaced_spend_is_known_whichever_spend_holds_its_coin() {
    let mut rigs = [0, 1, 2].map(|history| {
        let mut rig = Rig::new(history.into(), Config::tiny());
        rig.insert(rival(7, history));
        rig.save();
        rig
    });
    for next in [1, 2] {
        let input_copy = rigs[next - 1].engine.snapshot();
        pool(&mut rigs[next], Slots::ALL, &input_copy, &[]);
    }
    let pooled = rigs[2].engine.snapshot();
    let is_found =
        |it: Record| pooled.find(&Lookup { key: it.key, scope: Scope::EpochTable(it.epoch_table()) }).unwrap() == [it];
    let is_known =
        |history| tallow_protocol::displaced::rival(&rival(7, 2), rival(7, history).spend.unwrap()).any(is_found);
    assert_eq!([0, 1, 3].map(is_known), [true, true, false]);
}

/// What the books show as honoured twice, once they have recounted this engine.
fn honoured_twice(rig: &Rig) -> u128 {
    let mut ledger = Ledger::new(tallow_protocol::fixture::view(1));
    for record in rig.engine.snapshot().export(Slots::ALL, Cursor::START, usize::MAX).unwrap().records() {
        ledger.totals.entry(record.epoch).or_default().add(record.kind, record.denomination);
    }
    ledger.honoured_twice()
}

/// One engine for each list of records.
fn histories<const N: usize>(records: [Vec<Record>; N]) -> [Rig; N] {
    records.map(|records| {
        let mut rig = Rig::new(1, Config::tiny());
        records.into_iter().for_each(|record| rig.insert(record));
        rig.save();
        rig
    })
}

fn pool_history(rigs: &mut [Rig], into: usize, from: usize) {
    let input_copy = rigs[from].engine.snapshot();
    pool(&mut rigs[into], Slots::ALL, &input_copy, &[]);
    rigs[into].save();
}

/// The same coin, as a history redeemed it.
fn redeemed(n: u64, history: u8) -> Record {
    Record { epoch: redemptions_of(1), ..rival(n, history) }
}

/// Each of four histories spends or redeems the coin, and they pool one another in any order (quake-2, ember-5).
#[test]
fn a_coin_counts_once_for_each_spend_after_its_first_in_any_order_of_recoveries() {
    let value = u128::from(rival(7, 0).denomination.amount());
    for (spent, order) in (0..=4).flat_map(|spent| (0..24u32).map(move |order| (spent, order))) {
        let mut rigs = histories([0, 1, 2, 3].map(|it| vec![if it < spent { rival(7, it) } else { redeemed(7, it) }]));
        let mut pooled = [1u8, 2, 4, 8];
        for step in 0..8 {
            let draw = (order * 8 + step).pow(2).wrapping_mul(0x9e37_79b9) >> 28;
            let (into, from) = (draw as usize / 4, draw as usize % 4);
            pool_history(&mut rigs, into, from);
            pooled[into] |= pooled[from];
            assert_eq!(honoured_twice(&rigs[into]), value * u128::from(pooled[into].count_ones() - 1));
        }
    }
}

/// What release 0.6.0 left in a store that pooled history 0 into history 1.
fn pooled_by_0_6() -> Vec<Record> {
    displaced::rival(&rival(7, 1), rival(7, 0).spend.unwrap()).take(1).chain([rival(7, 1)]).collect()
}

#[test]
fn a_coin_that_release_0_6_counted_is_not_counted_again_when_its_rival_is_pooled_again() {
    let mut rigs = histories([vec![rival(7, 0)], pooled_by_0_6()]);
    let before = honoured_twice(&rigs[1]);
    pool_history(&mut rigs, 1, 0);
    assert_eq!([before, honoured_twice(&rigs[1])], [rival(7, 0).denomination.amount().into(); 2]);
}

/// Whether a signer could tell from this engine that a history's spend took the coin.
fn shows_spend(rig: &mut Rig, history: u8) -> bool {
    let (coin, spend) = (rival(7, history), rival(7, history).spend.unwrap());
    let (first, mut holders) = (Taker::first_lookup(&coin), Vec::new());
    let mut next = Some(first.key);
    while let Some(Answer::Found(record)) = next.map(|key| rig.lookup(Lookup { key, ..first })) {
        holders.push(Taker::read(&record).unwrap().serial());
        next = record.key.next_kin();
    }
    let is_found =
        |it: Record| rig.lookup(Lookup { key: it.key, scope: Scope::EpochTable(it.epoch_table()) }) != Answer::Absent;
    holders.iter().flat_map(|held| displaced::rival(held, spend)).any(is_found)
}

/// quake-2
#[test]
fn a_spend_that_release_0_6_displaced_is_known_when_a_third_holds_its_coin() {
    let mut rigs = histories([pooled_by_0_6(), vec![rival(7, 2)], vec![rival(7, 3)]]);
    for next in [1, 2] {
        pool_history(&mut rigs, next, next - 1);
        assert_eq!([0, 1, 2, 3, 4].map(|it| shows_spend(&mut rigs[next], it)), [true, true, true, next == 2, false]);
    }
}

/// The two spends that release 0.6.0 pooled need never meet again, since others can hold the coin (quake-2).
#[test]
fn a_coin_that_release_0_6_counted_is_counted_alike_in_any_order_of_later_recoveries() {
    let value = u128::from(rival(7, 0).denomination.amount());
    for order in 0..200 {
        let mut rigs = histories([vec![rival(7, 0)], pooled_by_0_6(), vec![rival(7, 2)], vec![rival(7, 3)]]);
        let (mut pooled, mut random) = ([1u8, 3, 4, 8], fastrand::Rng::with_seed(order));
        for _ in 0..6 {
            let (into, from) = (random.usize(..4), random.usize(..4));
            pool_history(&mut rigs, into, from);
            pooled[into] |= pooled[from];
            assert_eq!(honoured_twice(&rigs[into]), value * u128::from(pooled[into].count_ones() - 1), "{order}");
        }
    }
}

/// That release pooled history 0 into history 1, and then both into history 2.
#[test]
#[ignore = "known bug: quake-2"]
#[should_panic(expected = "its retry is refused")]
fn the_first_of_three_spends_that_release_0_6_pooled_is_known() {
    let pair = |held, spend| displaced::rival(&rival(7, held), rival(7, spend).spend.unwrap()).next().unwrap();
    let mut rigs = histories([vec![pair(1, 0), pair(2, 1), rival(7, 2)], vec![rival(7, 3)]]);
    pool_history(&mut rigs, 0, 1);
    assert!(shows_spend(&mut rigs[0], 1));
    assert!(shows_spend(&mut rigs[0], 0), "its retry is refused");
}

#[test]
#[ignore = "known bug: ember-5"]
#[should_panic(expected = "a tombstone hides")]
fn a_redeemed_coin_counts_twice_if_its_spend_is_archived() {
    let mut rigs = histories([vec![rival(7, 0)], vec![redeemed(7, 1)]]);
    rigs[0].advance(1, EpochState::Archived);
    rigs[0].save();
    pool_history(&mut rigs, 0, 1);
    assert!(honoured_twice(&rigs[0]) > 0, "a tombstone hides that the coin was honoured twice");
}

/// weft-2
#[test]
fn a_recovery_finds_a_twin_whose_keyset_is_archived() {
    let mut rig = Rig::new(1, Config::tiny());
    rig.fill(1, 0..200);
    rig.save();
    rig.advance(1, EpochState::Archived);
    for _ in ["filed under its epoch", "a tombstone"] {
        let find = |n| {
            let key = model::record(1, Table::Serials, n).key;
            rig.engine.snapshot().find(&Lookup { key, scope: Scope::AllSerials }).unwrap()
        };
        assert_eq!(Vec::from_iter(find(7).iter().map(|it| it.epoch_table().table)), [Table::Serials]);
        assert_eq!(find(6000), []);
        rig.save();
    }
}

#[test]
fn an_epoch_that_is_left_out_gives_nothing() {
    let (mut rig, mut input_copy) = (Rig::new(1, Config::tiny()), Rig::new(2, Config::tiny()));
    input_copy.fill(1, 0..50);
    rig.model.records = input_copy.model.records.clone();
    input_copy.fill(2, 50..100);
    rig.save();
    pool(&mut rig, Slots::ALL, &input_copy.engine.snapshot(), &[2]);
    rig.check(Slots::ALL);
}

#[test]
fn withdrawn_records_are_unseen_until_they_are_pooled() {
    for seed in 0..100 {
        let mut rig = busy(seed);
        rig.engine.withdraw(LOW);
        rig.save();
        rig.disk.crash();
        rig.reopen().unwrap();
        assert_eq!(rig.engine.snapshot().tally(LOW).unwrap(), Tally::default());
        rig.check(HIGH);
        pool_own(&mut rig, LOW);
        rig.check(Slots::ALL);
        rig.save();
        rig.disk.crash();
        rig.reopen().unwrap();
        rig.check(Slots::ALL);
    }
}

/// sim-10108208
#[test]
fn pooled_records_reach_the_disk_only_with_the_next_checkpoint() {
    let mut restarts = [0, 0];
    for seed in 0..600 {
        let mut rig = busy(seed % 100);
        rig.settle();
        rig.engine.withdraw(LOW);
        rig.save();
        rig.engine.checkpoint(b"withdrawn".to_vec());
        (0..seed % 7).for_each(|_| _ = rig.step().unwrap());
        pool_own(&mut rig, LOW);
        rig.engine.checkpoint(b"in use".to_vec());
        (0..seed % 23).for_each(|_| _ = rig.step().unwrap());
        rig.disk.crash();
        rig.reopen().unwrap();
        let is_in_use = rig.engine.note() == Some(b"in use");
        assert_eq!(rig.engine.snapshot().tally(LOW).unwrap().of_range(LOW).records > 0, is_in_use, "seed {seed}");
        restarts[usize::from(is_in_use)] += 1;
        pool_own(&mut rig, LOW);
        rig.check(Slots::ALL);
    }
    assert!(restarts.iter().all(|count| *count > 50), "{restarts:?}");
}
