//! An audit of large stores adds up their summaries, which each recount checks.

use crate::log::Garble;
use crate::rig::Rig;
use tallow_admin::{Audit, AuditReport, Verdict};
use tallow_protocol::{Job, Kind, NodeId, Pool, fixture};
use tallow_runs::{Config, Engine};

/// The fixture's epochs are as short.
const DAY: u64 = 15;

/// A bank whose stores count as too large to recount, soon after their daily comparison.
fn large_bank(seed: u64) -> Rig {
    let mut rig = Rig::new(seed, 1);
    rig.tune = |config| (config.recount_rows_max, config.compare_seconds) = (0, DAY);
    for store in 10..=12 {
        rig.stop(store);
        rig.start(store);
    }
    rig.run(500);
    pass_midnight(&mut rig);
    rig
}

fn pass_midnight(rig: &mut Rig) {
    rig.skip_seconds(DAY - rig.log.ledger().view.time % DAY);
    rig.run(2000);
}

fn audit(rig: &mut Rig) -> AuditReport {
    rig.operate(Audit::new()).expect("an audit yields a report")
}

#[test]
fn an_audit_of_large_stores_reads_nothing_and_says_how_old_their_check_is() {
    let mut rig = large_bank(1);
    rig.skip_seconds(5);
    rig.crash(11);
    rig.start(11);
    rig.run_until_whole(11);
    rig.paying = false;
    rig.run(1000);
    rig.job_delay = |pool| if pool == Pool::Background { 1 << 30 } else { 0 };
    let report = audit(&mut rig);
    assert_eq!((report.verdict, report.records), (Verdict::Pass, rig.log.records.len() as u64), "{report}");
    assert!((7..12).contains(&report.oldest_check_seconds.unwrap()) && report.to_string().contains("--recount"));
}

#[test]
fn summaries_leave_out_an_epoch_that_has_been_archived_since() {
    let mut rig = large_bank(6);
    rig.tune = |config| (config.recount_rows_max, config.compare_seconds) = (0, 1 << 40);
    for store in 10..=11 {
        rig.stop(store);
        rig.start(store);
    }
    rig.skip_seconds(3600);
    rig.run(1000);
    let report = audit(&mut rig);
    assert!(report.verdict == Verdict::Pass && report.to_string().contains("books only"), "{report}");
    assert!(report.to_string().contains("1h 0m ago"), "{report}");
}

#[test]
fn it_recounts_when_asked_and_when_that_is_quick() {
    let report = large_bank(2).operate(Audit::recounting()).unwrap();
    assert_eq!((report.verdict, report.oldest_check_seconds), (Verdict::Pass, None));
    let mut small = Rig::new(2, 1);
    small.run(7000);
    assert_eq!(audit(&mut small).oldest_check_seconds, None);
}

#[test]
fn summaries_show_a_record_that_was_lost_or_changed_on_its_way() {
    let garbles: [Option<Garble>; 3] =
        [None, Some(|record| record.key.0[9] ^= 1), Some(|record| record.spend.as_mut().unwrap().0.0[9] ^= 1)];
    for garble in garbles {
        let mut rig = large_bank(3);
        rig.excused = Some(NodeId(11));
        match garble {
            None => rig.log.cheated = Some((NodeId(11), rig.next_key())),
            Some(garble) => rig.log.misled = Some((NodeId(11), rig.next_key(), garble)),
        }
        rig.pay();
        let report = audit(&mut rig);
        assert!(report.verdict == Verdict::Fail && report.oldest_check_seconds.is_some(), "{report}");
    }
}

#[test]
fn the_daily_recount_finds_files_that_differ_from_their_summary_even_in_every_replica() {
    let mut rig = large_bank(4);
    for store in 10..=12 {
        rig.stop(store);
        let mut engine = Engine::open(rig.disk(store).mount(), Config::tiny()).unwrap();
        let forged = fixture::claim([fixture::write(Kind::Coin, 1, 1 << 40, 8)]);
        forged.into_records().for_each(|record| engine.insert(record));
        engine.checkpoint(engine.note().unwrap().into());
        while let Some(task) = engine.next_task() {
            engine.finish(task.run()).unwrap();
        }
        rig.start(store);
    }
    pass_midnight(&mut rig);
    assert!(rig.store(10).status().alarms.iter().any(|alarm| alarm.contains("summary")));
    let report = audit(&mut rig);
    assert!(report.verdict == Verdict::Fail && report.oldest_check_seconds.is_some(), "{report}");
}

#[test]
fn a_rebuilt_store_recounts_beside_the_summaries_of_the_others() {
    let mut rig = large_bank(5);
    rig.wipe(10);
    rig.run_until_whole(10);
    rig.assert_audit_passes();
}
