//! A source takes what other nodes have left. The rig stands in for `recover`, whose choices have their own tests.

use crate::log::RECOVERY;
use crate::remnants::{files, finds_all};
use crate::rig::Rig;
use tallow_admin::{CheckSources, SourceCheck};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::message::recover::{Holdings, InputCopy};
use tallow_protocol::{Command, Entry, History, Loss, Machine, MergeJob, NodeId, Position, Route, Slots, View};
use tallow_store::Backup;

/// The bank commits nothing more, as under a fence.
pub fn fence(rig: &mut Rig) {
    let end = rig.log.end();
    rig.log.sequencers.values_mut().for_each(|sequencer| sequencer.stuck_at = Some(end));
    rig.run(1000);
}

/// Has store 10 start again, and hear that it is the source of a new generation.
pub fn begin_generation(rig: &mut Rig) {
    rig.crash(10);
    rig.log.recover();
    (rig.log.orphaned, rig.excused) = (Some(NodeId(10)), Some(NodeId(10)));
    rig.start(10);
    rig.run_until_whole(10);
    rig.run(100);
}

fn merge_job(rig: &mut Rig, input_copy: u32, after: Option<Position>) -> MergeJob {
    let head = History::before_chain(rig.log.sequencer(1).stuck_at.expect("it is fenced")).head();
    let (route, after) = (after.map_or(Route::Store, |_| Route::Log), after.map(|at| History::before_chain(at).head()));
    MergeJob {
        input_copy: NodeId(input_copy),
        route,
        slots: Slots::ALL,
        complete: Default::default(),
        after,
        head,
        origins: vec![head],
        with_feeds: true,
        less: None,
    }
}

/// A fenced bank with early spends and late ones, and a log that has only the late. `harm` is given a store, its runs
/// of the early spends and its others, while it is stopped.
fn damaged(harm: impl Fn(&Rig, u32, &[String], &[String])) -> (Rig, Vec<Lookup>, Position) {
    let mut rig = Rig::new(1, 1);
    rig.paying = false;
    let mut spends = rig.pay_together(100);
    rig.run(2000);
    rig.log.trim_all();
    let (before, trimmed) = ([10, 11, 12].map(|store| files(&rig, store)), rig.log.end());
    spends.extend(rig.pay_together(3));
    fence(&mut rig);
    for (store, before) in (10..).zip(before) {
        rig.stop(store);
        let runs = files(&rig, store).into_iter().filter(|name| name.ends_with(".run"));
        let (old, new): (Vec<_>, Vec<_>) = runs.partition(|name| before.contains(name));
        assert!(!old.is_empty() && !new.is_empty());
        harm(&rig, store, &old, &new);
    }
    (10..=12).for_each(|store| rig.start(store));
    (rig, spends, trimmed)
}

fn remove(rig: &Rig, store: u32, names: &[String]) {
    names.iter().for_each(|name| rig.disk(store).mount().remove(name).expect("it is there"));
}

/// salvage-1
#[test]
fn a_source_that_lacks_a_run_gets_it_from_a_peer_that_lacks_another() {
    let (mut rig, spends, _) = damaged(|rig, store, old, new| remove(rig, store, if store == 10 { new } else { old }));
    let merge_jobs = [merge_job(&mut rig, 11, None)];
    rig.backfill(10, &merge_jobs);
    begin_generation(&mut rig);
    assert!(finds_all(&mut rig, 10, &spends));
    (11..=12).for_each(|store| _ = rig.run_until_whole(store));
    rig.assert_audit_passes();
}

#[test]
fn an_input_copy_passes_over_damage_that_it_had_not_found_and_a_merge_job_that_is_called_off_holds_up_no_other() {
    let (mut rig, spends, trimmed) = damaged(|rig, store, old, new| match store {
        11 => old.iter().for_each(|name| rig.disk(11).flip(name, 800)),
        _ => remove(rig, store, new),
    });
    rig.cut_off.extend([1, 12].map(NodeId));
    rig.deafen(10, &[11]);
    let merge_jobs = [merge_job(&mut rig, 1, Some(trimmed)), merge_job(&mut rig, 11, None)];
    rig.ask_to_backfill(10, &merge_jobs);
    rig.run(100);
    rig.deafen(10, &[]);
    rig.backfill(10, &merge_jobs[1..]);
    rig.crash(11);
    rig.cut_off.remove(&NodeId(1));
    begin_generation(&mut rig);
    assert!(finds_all(&mut rig, 10, &spends));
}

/// salvage-1
#[test]
fn a_source_gets_what_no_store_has_from_a_trimmed_log() {
    let (mut rig, spends, trimmed) = damaged(|rig, store, _, new| remove(rig, store, new));
    let merge_jobs = [merge_job(&mut rig, 1, Some(trimmed))];
    rig.backfill(10, &merge_jobs);
    begin_generation(&mut rig);
    assert!(finds_all(&mut rig, 10, &spends));
}

#[test]
fn a_source_or_an_input_copy_that_crashes_at_any_point_of_a_haul_costs_no_record() {
    for victim in [10, 11] {
        let has_cut_short = |millis: &u64| {
            let (mut rig, spends, trimmed) = damaged(|rig, store, old, new| {
                remove(rig, store, &[new, if store == 11 { &[] } else { old }].concat())
            });
            rig.cut_off.insert(NodeId(12));
            let merge_jobs = [merge_job(&mut rig, 11, None), merge_job(&mut rig, 1, Some(trimmed))];
            rig.ask_to_backfill(10, &merge_jobs);
            rig.run(*millis);
            let is_unfinished = rig.inspect(10).taken.1.len() < merge_jobs.len();
            rig.crash(victim);
            rig.start(victim);
            rig.backfill(10, &merge_jobs);
            begin_generation(&mut rig);
            assert!(finds_all(&mut rig, 10, &spends), "store {victim} crashed after {millis} ms");
            is_unfinished
        };
        assert!((0..).map(|step| step * step * 5).take_while(has_cut_short).count() > 2);
    }
}

/// proof-1
#[test]
fn a_refilling_source_keeps_its_own_withdrawn_records_beside_those_of_a_log() {
    let mut rig = Rig::new(4, 1);
    rig.run(500);
    rig.paying = false;
    let own = rig.pay();
    rig.run(100);
    rig.stop_on_a_fork(10);
    rig.pay();
    rig.run(100);
    rig.log.trim_all();
    rig.start(10);
    rig.run_until("it skips", |rig| rig.metric(10, "store_rebuilds") > 0.0);
    (11..=12).for_each(|store| rig.crash(store));
    rig.run(1000);
    assert_eq!(rig.look_up(10, own), Answer::Unavailable);
    rig.crash(10);
    rig.start(10);
    let (trimmed, late) = (rig.log.end(), rig.pay());
    fence(&mut rig);
    assert!(rig.inspect(10).withdrawn.covers(Slots::ALL));
    let merge_jobs = [merge_job(&mut rig, 10, None), merge_job(&mut rig, 1, Some(trimmed))];
    rig.backfill(10, &merge_jobs);
    begin_generation(&mut rig);
    assert!(finds_all(&mut rig, 10, &[own, late]));
}

#[test]
fn a_source_that_was_catching_up_keeps_its_old_records_beside_those_of_a_log() {
    let mut rig = Rig::new(1, 1);
    rig.paying = false;
    let own = rig.pay();
    rig.run(100);
    rig.stop(10);
    rig.pay();
    rig.run(100);
    rig.log.trim_all();
    rig.start(10);
    rig.run_until("it skips", |rig| rig.metric(10, "store_catch_ups") > 0.0);
    (11..=12).for_each(|store| rig.crash(store));
    let (trimmed, late) = (rig.log.end(), rig.pay());
    fence(&mut rig);
    let merge_jobs = [merge_job(&mut rig, 1, Some(trimmed))];
    rig.backfill(10, &merge_jobs);
    begin_generation(&mut rig);
    assert!(finds_all(&mut rig, 10, &[own, late]));
}

#[test]
fn a_store_that_returns_with_records_that_were_given_up_keeps_them_until_a_recovery_has_read_it() {
    for was_read in [false, true] {
        let mut rig = Rig::new(1, 1);
        rig.paying = false;
        let spend = rig.pay();
        fence(&mut rig);
        if was_read {
            rig.seal(11, Default::default());
        }
        rig.stop(11);
        rig.log.recover();
        let (unrecorded, feed_gap) = Default::default();
        let loss = Loss {
            seconded: None,
            folders: Vec::new(),
            generation: RECOVERY,
            accepted: 0,
            bound: None,
            intact: 0,
            unrecorded,
            uncounted_through: None,
            feed_gap,
        };
        rig.log.record_loss(loss);
        (rig.log.orphaned, rig.excused) = (Some(NodeId(10)), Some(NodeId(10)));
        rig.start(11);
        rig.run(5000);
        let alarms = rig.store(11).status().alarms;
        assert_eq!(alarms.iter().any(|it| it.contains("tallow recover")), !was_read, "{alarms:?}");
        assert_eq!((rig.metric(11, "store_rebuilds") > 0.0, rig.store(11).is_ready()), (was_read, was_read));
        assert!(matches!(rig.read(11, rig.new_read(0, vec![spend])).answers[..], [Answer::Found(_)]));
    }
}

/// seal-3
#[test]
fn a_store_that_has_skipped_past_a_loss_gives_the_records_that_it_had() {
    let gives = |has_loss: bool| {
        let mut rig = Rig::new(1, 1);
        rig.run(500);
        rig.paying = false;
        rig.run(100);
        rig.stop(10);
        let spend = rig.pay();
        rig.run(100);
        rig.stop(11);
        rig.pay();
        if has_loss {
            rig.log.append(Entry::Command(Command::RaiseLoss(1)));
        }
        rig.run(1000);
        rig.log.trim_all();
        (10..=11).for_each(|store| rig.start(store));
        rig.run_until("both skip", |rig| (10..=11).all(|store| rig.metric(store, "store_rebuilds") > 0.0));
        rig.crash(12);
        fence(&mut rig);
        let merge_jobs = [merge_job(&mut rig, 11, None)];
        rig.backfill(10, &merge_jobs);
        begin_generation(&mut rig);
        finds_all(&mut rig, 10, &[spend])
    };
    assert!(gives(false));
    assert!(gives(true), "the only copy of a spend is not given");
}

/// vault-5
#[test]
fn a_new_store_keeps_what_it_backfills_of_slots_that_only_the_recovery_gives_it() {
    let (mut rig, spends, _) = damaged(|_, _, _, _| ());
    let new = rig.start_new(20, 0);
    rig.run(1000);
    let merge_jobs = [merge_job(&mut rig, 11, None)];
    rig.backfill(20, &merge_jobs);
    (10..=12).chain([20]).for_each(|store| rig.crash(store));
    let View { mut members, mut placement, .. } = rig.log.ledger().view.clone();
    members.push(new);
    placement.ranges.iter_mut().for_each(|range| range.replicas[0] = NodeId(20));
    rig.log.append(Entry::Command(Command::Members(members)));
    rig.log.append(Entry::Command(Command::Place(placement)));
    rig.log.recover();
    rig.log.orphaned = Some(NodeId(20));
    rig.start(20);
    rig.run(1000);
    assert!(finds_all(&mut rig, 20, &spends));
}

#[test]
fn a_store_that_has_pooled_serves_nothing_until_a_recovery_names_it() {
    let mut rig = Rig::new(1, 1);
    rig.run(500);
    rig.paying = false;
    rig.run(100);
    rig.stop(10);
    rig.pay();
    rig.log.trim_all();
    let (trimmed, spend) = (rig.log.end(), rig.pay());
    (11..=12).for_each(|store| rig.crash(store));
    fence(&mut rig);
    rig.start(10);
    let merge_jobs = [merge_job(&mut rig, 1, Some(trimmed))];
    rig.backfill(10, &merge_jobs);
    rig.crash(10);
    rig.start(10);
    assert_eq!(rig.read(10, rig.new_read(0, vec![spend])).answers, [Answer::Unavailable]);
    assert!(rig.store(10).status().complete.is_empty() && rig.metric(10, "store_awaits_recovery") > 0.0);
    begin_generation(&mut rig);
    assert!(finds_all(&mut rig, 10, &[spend]));
}

/// Only that mark may show that the last entry of a killed log was committed (ebb-5).
#[test]
fn a_backup_shows_the_commits_that_its_store_met_after_its_last_checkpoint() {
    let mut rig = Rig::new(1, 1);
    rig.paying = false;
    rig.run(2000);
    rig.pay_together(3);
    rig.run(30);
    let backup = Backup::open(rig.disk(11).copy().mount(), rig.log.ledger().view.charter.bank).unwrap();
    let Holdings::Records(held) = backup.holdings() else { panic!("it is a store's") };
    assert!(backup.seen().marks.iter().any(|mark| *mark > held.head()));
}

/// heir-2, bolt-2
#[test]
fn a_backup_shows_its_damage_and_gives_the_rest() {
    let (mut rig, ..) = damaged(|_, _, _, _| ());
    rig.stop(11);
    let (disk, bank) = (rig.disk(11).copy(), rig.log.ledger().view.charter.bank);
    let all = merge_job(&mut rig, 11, None);
    let read = || {
        let mut backup = Backup::open(disk.mount(), bank).unwrap();
        let Holdings::Records(held) = backup.holdings() else { panic!("it is a store's") };
        (!held.complete.covers(Slots::ALL), backup.read(&all, &[]).expect("it gives nothing").chunks[0].len())
    };
    let (is_damaged, whole) = read();
    assert!(!is_damaged);
    let size = |name: &String| disk.mount().open(name).unwrap().size().unwrap();
    disk.flip(&files(&rig, 11).into_iter().filter(|it| it.ends_with(".run")).max_by_key(size).unwrap(), 800);
    let (is_damaged, rest) = read();
    assert!(is_damaged && (whole / 2..whole).contains(&rest), "{rest} of {whole}");
}

/// Flips a bit in the first block of each of a store's runs. Doing so again undoes it.
fn flip_runs(rig: &Rig, store: u32, runs: &[String]) {
    let present = files(rig, store);
    runs.iter().filter(|it| it.ends_with(".run") && present.contains(it)).for_each(|it| rig.disk(store).flip(it, 800));
}

/// Store 10 has pooled all its records from store 11, and then finds them damaged.
fn pooled_and_spoilt(is_sealed: bool) -> (Rig, Vec<Lookup>, [MergeJob; 1]) {
    let (mut rig, spends, _) = damaged(|rig, store, old, _| remove(rig, store, if store == 10 { old } else { &[] }));
    let merge_jobs = [merge_job(&mut rig, 11, None)];
    rig.backfill(10, &merge_jobs);
    if is_sealed {
        rig.seal(10, Slots::ALL.into());
    }
    flip_runs(&rig, 10, &files(&rig, 10));
    rig.run_until("it finds the damage", |rig| rig.store(10).status().alarms.iter().any(|it| it.contains("checksum")));
    (rig, spends, merge_jobs)
}

/// tomb-1
#[test]
fn a_source_takes_a_merge_job_again_if_what_it_pooled_is_damaged() {
    let (mut rig, spends, merge_jobs) = pooled_and_spoilt(false);
    assert_eq!(rig.inspect(10).taken.1, []);
    rig.run(20_000);
    rig.backfill(10, &merge_jobs);
    begin_generation(&mut rig);
    assert!(finds_all(&mut rig, 10, &spends));
}

/// tomb-1
#[test]
fn damage_after_the_seal_is_not_taken_for_part_of_the_loss() {
    let (mut rig, spends, _) = pooled_and_spoilt(true);
    (11..=12).for_each(|store| rig.crash(store));
    rig.log.recover();
    (rig.log.orphaned, rig.excused) = (Some(NodeId(10)), Some(NodeId(10)));
    rig.run_until("it skips", |rig| rig.metric(10, "store_rebuilds") > 0.0);
    rig.run(2000);
    let is_right = |spend: &Lookup| matches!(rig.look_up(10, *spend), Answer::Found(_) | Answer::Unavailable);
    assert!(spends.iter().all(is_right), "a spent coin has no record");
}

/// tomb-4
#[test]
fn stores_whose_reads_failed_for_a_while_answer_again() {
    let (mut rig, spends, _) = damaged(|_, _, _, _| ());
    rig.run(5000);
    let runs = [10, 11, 12].map(|store| (store, files(&rig, store)));
    for is_well in [false, true] {
        runs.iter().for_each(|(store, runs)| flip_runs(&rig, *store, runs));
        rig.cut_off = if is_well { Default::default() } else { [10, 11, 12].map(NodeId).into() };
        rig.run(20_000);
        assert!((10..=12).all(|store| rig.store(store).status().complete.covers(Slots::ALL) == is_well));
    }
    assert!(finds_all(&mut rig, 10, &spends));
}

/// tomb-4
#[test]
fn runs_that_could_not_be_read_at_the_start_count_again_once_they_can() {
    let rename = |rig: &Rig, store, from: &str, to: &str| rig.disk(store).mount().rename(from, to).unwrap();
    let (mut rig, spends, _) =
        damaged(|rig, store, old, _| old.iter().for_each(|it| rename(rig, store, it, &format!("{it}.away"))));
    rig.run(2000);
    assert!(!finds_all(&mut rig, 10, &spends));
    for name in files(&rig, 10) {
        name.strip_suffix(".away").into_iter().for_each(|run| rename(&rig, 10, &name, run));
    }
    rig.run_until("a peer has copied them", |rig| rig.store(11).status().complete.covers(Slots::ALL));
    assert!(finds_all(&mut rig, 10, &spends) && finds_all(&mut rig, 11, &spends));
}

/// tomb-7
#[test]
fn an_input_copy_gives_nothing_while_it_lacks_what_it_is_counted_on_for() {
    let (mut rig, ..) = damaged(|rig, store, old, _| remove(rig, store, old));
    let merge_jobs = [MergeJob { complete: Slots::ALL.into(), ..merge_job(&mut rig, 11, None) }];
    rig.ask_to_backfill(10, &merge_jobs);
    rig.run(5000);
    assert_eq!(rig.inspect(10).taken.1, []);
    let merge_jobs = [MergeJob { complete: rig.inspect(11).complete, ..merge_job(&mut rig, 11, None) }];
    rig.backfill(10, &merge_jobs);
}

#[test]
fn stores_that_lack_different_runs_mend_each_other() {
    let (mut rig, spends, _) = damaged(|rig, store, old, new| remove(rig, store, if store == 10 { new } else { old }));
    rig.run(20_000);
    for store in 10..=12 {
        assert!(finds_all(&mut rig, store, &spends), "the stores do not mend each other");
        assert_eq!(rig.store(store).status().complete, Slots::ALL.into());
    }
}

/// A run that every replica has lost hides only its own records, and none of those is called absent (kb-40).
#[test]
fn stores_that_all_lack_one_run_serve_the_records_of_their_others() {
    let serves = |is_harmed: bool| {
        let (mut rig, spends, _) = damaged(|rig, store, old, _| remove(rig, store, if is_harmed { old } else { &[] }));
        rig.run(20_000);
        let (early, late) = spends.split_at(100);
        for scope in [early[0].scope, Scope::AllSerials] {
            let unwritten = Lookup { key: rig.next_key(), scope };
            let expected = if is_harmed { Answer::Unavailable } else { Answer::Absent };
            assert_eq!(rig.look_up(10, unwritten), expected);
            assert!(early.iter().all(|lost| rig.look_up(10, Lookup { scope, ..*lost }) != Answer::Absent));
        }
        let of_any_keyset = Vec::from_iter(late.iter().map(|it| Lookup { scope: Scope::AllSerials, ..*it }));
        finds_all(&mut rig, 10, late) && finds_all(&mut rig, 10, &of_any_keyset)
    };
    assert!(serves(false));
    assert!(serves(true), "the records that are left are not served");
}

/// relic-13
#[test]
fn the_only_copy_of_a_range_is_recounted_before_it_is_believed() {
    for harm in ["none", "is damaged", "the books have"] {
        let mut rig = Rig::new(1, 1);
        rig.paying = false;
        (11..=12).for_each(|store| rig.crash(store));
        rig.log.cheated = (harm == "the books have").then(|| (NodeId(10), rig.next_key()));
        rig.pay_together(100);
        rig.run(3000);
        if harm == "is damaged" {
            flip_runs(&rig, 10, &files(&rig, 10));
        }
        match rig.operate(CheckSources::new(false)).unwrap() {
            SourceCheck::Failed(why) => assert!(why.contains(harm), "{why}"),
            check => assert_eq!((check, harm), (SourceCheck::Sound, "none")),
        }
    }
}
