//! Log time under wrong wall clocks, restarts and outages.

use crate::rig::*;
use std::time::Duration;
use tallow_protocol::Schedule;
use tallow_protocol::fixture::START;
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::sequencer_admin::{Action, Outcome};

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
const YEAR: i64 = 365 * DAY;
const VOTERS: [u32; 3] = [1, 2, 3];

fn pass(rig: &mut Rig, seconds: u64) {
    rig.run(Duration::from_secs(seconds));
}

/// How many seconds log time is ahead of the true time.
fn lead(rig: &mut Rig) -> i64 {
    let leader = rig.leader();
    rig.status(leader).ledger.view.time as i64 - (START + rig.now.as_secs()) as i64
}

/// The same, checking for each of these seconds that it is not ahead.
#[track_caller]
fn lead_after(rig: &mut Rig, seconds: u64) -> i64 {
    for _ in 0..seconds {
        pass(rig, 1);
        assert!(lead(rig) <= 0, "log time is {} s ahead", lead(rig));
    }
    lead(rig)
}

#[track_caller]
fn is_on_time(rig: &mut Rig) {
    assert!(lead_after(rig, 3) >= -2, "log time is {} s behind", -lead(rig));
}

fn alarms(rig: &mut Rig) -> String {
    let leader = rig.leader();
    rig.status(leader).alarms.concat()
}

fn set_clocks(rig: &mut Rig, skews: [i64; 3]) {
    VOTERS.into_iter().zip(skews).for_each(|(id, skew)| rig.node(id).skew = skew);
}

/// Ends every sequencer in this way, and starts them after a time with their clocks off by `skews`.
fn outage(rig: &mut Rig, end: fn(&mut Rig, u32), seconds: i64, skews: [i64; 3]) {
    VOTERS.into_iter().for_each(|id| end(rig, id));
    rig.now += Duration::from_secs(seconds.unsigned_abs());
    set_clocks(rig, skews);
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.leader();
}

/// A bank that has issued a coin.
fn used(seed: u64) -> Rig {
    let mut rig = Rig::new(seed);
    rig.commit(0..1);
    pass(&mut rig, 1);
    rig
}

fn confirm(rig: &mut Rig) -> Outcome {
    let leader = rig.leader();
    rig.order(leader, Action::ConfirmTime(START + rig.now.as_secs()))
}

#[test]
fn one_wrong_clock_changes_nothing_and_with_a_voter_down_can_only_hold_time_back() {
    let mut rig = Rig::new(9);
    let [leader, one, two] = rig.roles();
    (rig.node(leader).skew, rig.node(one).skew) = (YEAR, -YEAR);
    rig.run(ms(5200) - rig.now);
    assert_eq!(lead(&mut rig), 0);
    rig.commit(0..1);
    is_on_time(&mut rig);
    assert_eq!(rig.status(leader).alarms.len(), 1);

    rig.kill(two);
    pass(&mut rig, 3);
    let before = rig.status(leader);
    pass(&mut rig, 3);
    assert_eq!(rig.status(leader).ledger.view.time, before.ledger.view.time);
    assert!(rig.status(leader).committed >= before.committed + 2, "the log still ticks");
    rig.node(one).skew = 0;
    is_on_time(&mut rig);
}

#[test]
fn clocks_that_jump_ahead_together_move_nothing() {
    for skews in [[DAY, DAY, 0], [0, YEAR, YEAR], [DAY; 3], [150; 3]] {
        let mut rig = used(2);
        set_clocks(&mut rig, skews);
        assert!(lead_after(&mut rig, 45) >= -2);
        assert!(alarms(&mut rig).contains("ahead of the measured time"));
        assert!(matches!(confirm(&mut rig), Outcome::Refused(_)));
        set_clocks(&mut rig, [0; 3]);
        is_on_time(&mut rig);
        assert_eq!(alarms(&mut rig), "");
    }
}

#[test]
fn clocks_that_creep_ahead_in_small_steps_move_nothing() {
    let mut rig = used(3);
    for step in 1..100 {
        set_clocks(&mut rig, [step; 3]);
        assert!(lead_after(&mut rig, 1) >= -2);
    }
}

#[test]
fn a_jump_is_not_forgotten_by_new_leaders_restarts_or_reboots() {
    let mut rig = used(4);
    set_clocks(&mut rig, [DAY; 3]);
    for end in [Rig::kill, Rig::cut_power] {
        for id in VOTERS {
            end(&mut rig, id);
            rig.start(id);
            pass(&mut rig, 6);
            is_on_time(&mut rig);
        }
    }
    outage(&mut rig, Rig::cut_power, 100, [DAY; 3]);
    assert!(lead_after(&mut rig, 330) < -90, "the outage cannot be told from the jump");
    assert!(alarms(&mut rig).contains("tallow confirm-time"));
    set_clocks(&mut rig, [0; 3]);
    pass(&mut rig, 1);
    assert!(matches!(confirm(&mut rig), Outcome::Committed(_)));
    is_on_time(&mut rig);
    assert_eq!(alarms(&mut rig), "");
}

#[test]
fn uptime_measures_an_outage_of_any_length_whatever_the_clocks_did_meanwhile() {
    let mut rig = used(5);
    outage(&mut rig, Rig::kill, 30 * DAY, [0; 3]);
    is_on_time(&mut rig);
    outage(&mut rig, Rig::kill, HOUR, [DAY; 3]);
    is_on_time(&mut rig);
}

#[test]
fn one_machine_that_stayed_up_measures_the_outage_even_if_it_is_heard_late() {
    let mut rig = used(6);
    [1, 2].into_iter().for_each(|id| rig.cut_power(id));
    rig.kill(3);
    rig.now += Duration::from_secs(3600);
    set_clocks(&mut rig, [DAY; 3]);
    VOTERS.into_iter().for_each(|id| rig.start(id));
    // The others hear enough from it to rejoin, and are kept from electing a leader until its reading is too old.
    rig.cuts.extend([(1, 2), (2, 1)]);
    rig.run(ms(20));
    rig.isolate(3);
    pass(&mut rig, 3);
    rig.cuts.retain(|&(from, to)| from == 3 || to == 3);
    rig.until(ms(10_000), |rig| rig.find_leader());
    pass(&mut rig, 1);
    rig.cuts.clear();
    pass(&mut rig, 3);
    is_on_time(&mut rig);
}

#[test]
fn after_a_power_cut_log_time_waits_and_then_catches_up_by_itself() {
    let mut rig = used(7);
    outage(&mut rig, Rig::cut_power, HOUR / 4, [0; 3]);
    assert!(lead_after(&mut rig, 290) <= -HOUR / 4);
    assert!(alarms(&mut rig).contains("catches up by itself"));
    assert!((-HOUR / 8 - 99..-HOUR / 8 + 99).contains(&lead_after(&mut rig, 60)));
    // A jump in the meantime adds nothing to the outage.
    set_clocks(&mut rig, [DAY; 3]);
    lead_after(&mut rig, 70);
    is_on_time(&mut rig);
    set_clocks(&mut rig, [0; 3]);
    is_on_time(&mut rig);
    assert_eq!(alarms(&mut rig), "");
}

#[test]
fn clocks_that_boot_wrong_and_are_mended_soon_open_nothing_early_and_need_no_operator() {
    for skews in [[8 * HOUR; 3], [YEAR; 3], [-YEAR; 3], [DAY, DAY, 0]] {
        let mut rig = used(8);
        outage(&mut rig, Rig::cut_power, 100, skews);
        lead_after(&mut rig, 60);
        assert_ne!(alarms(&mut rig), "");
        set_clocks(&mut rig, [0; 3]);
        lead_after(&mut rig, 320);
        is_on_time(&mut rig);
        assert_eq!(alarms(&mut rig), "");
    }
}

#[test]
fn an_outage_that_is_too_long_or_that_one_clock_denies_waits_for_an_operator() {
    for (length, skews, reason) in [(8 * DAY, [0; 3], "too long"), (100, [DAY, DAY, 0], "not every clock")] {
        let mut rig = used(9);
        outage(&mut rig, Rig::cut_power, length, skews);
        assert!(lead_after(&mut rig, 330) <= -length);
        assert!(alarms(&mut rig).contains(reason));
        set_clocks(&mut rig, [0; 3]);
        pass(&mut rig, 1);
        assert!(matches!(confirm(&mut rig), Outcome::Committed(_)));
        is_on_time(&mut rig);
    }
}

#[test]
fn log_time_goes_back_with_the_clocks_and_returns_with_them() {
    let mut rig = Rig::with_schedule(10, Schedule { active: 10, spendable: 100, retry_window: 100 });
    let leader = rig.leader();
    let read_at = rig.status(leader).committed;
    set_clocks(&mut rig, [-DAY; 3]);
    assert!((-DAY - 1..=-DAY).contains(&lead_after(&mut rig, 3)));
    assert!(alarms(&mut rig).contains("behind the measured time"));
    assert!(matches!(rig.claim(leader, read_at, deposit(1, 1)), Verdict::ReadAgain(_)));
    set_clocks(&mut rig, [0; 3]);
    is_on_time(&mut rig);
    assert_eq!(alarms(&mut rig), "");
}

#[test]
fn a_new_bank_takes_its_time_from_the_sequencers_and_not_from_init() {
    for error in [8 * HOUR, 30, -HOUR, -30 * DAY] {
        let mut rig = Rig::created_at(11, Schedule::default(), START.saturating_add_signed(error));
        VOTERS.into_iter().for_each(|id| rig.start(id));
        rig.leader();
        is_on_time(&mut rig);
        assert_eq!(alarms(&mut rig), "");
    }
}

#[test]
fn the_measured_time_follows_a_small_correction_slowly() {
    let mut rig = used(12);
    set_clocks(&mut rig, [30; 3]);
    outage(&mut rig, Rig::kill, 10 * HOUR, [30; 3]);
    pass(&mut rig, 2);
    assert!((16..=18).contains(&lead(&mut rig)));
    outage(&mut rig, Rig::kill, 10 * HOUR, [30; 3]);
    pass(&mut rig, 2);
    assert!((29..=30).contains(&lead(&mut rig)));
}
