use super::*;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Gateways that have each served one request, in 10 ms.
fn known(count: usize, hedges_max: usize) -> Gateways {
    let mut gateways = Gateways::new(count, LATE_MIN, hedges_max, &mut fastrand::Rng::with_seed(1));
    (0..count).for_each(|gateway| serve(&mut gateways, gateway, ms(10)));
    gateways
}

fn serve(gateways: &mut Gateways, gateway: usize, now: Duration) {
    gateways.note_sent(gateway, now - ms(10));
    gateways.note_end(gateway, Ending::Served(ms(10)), now);
}

#[test]
fn a_silent_gateway_is_avoided_until_it_serves_again() {
    let mut gateways = known(2, 3);
    gateways.note_sent(0, ms(1000));
    assert!(!gateways.take_hedge(0, ms(99), ms(1099)));
    assert_eq!(gateways.choose(0, &[]), Some(0));
    assert!(gateways.take_hedge(0, ms(100), ms(1100)));
    assert_eq!((gateways.choose(0, &[]), gateways.avoided_for(0, ms(9100))), (Some(1), Some(ms(8000))));
    gateways.note_end(0, Ending::Served(ms(9000)), ms(10_000));
    assert_eq!((gateways.choose(0, &[]), gateways.avoided_for(0, ms(10_000))), (Some(0), None));
}

#[test]
fn a_gateway_that_serves_others_gets_no_hedge_but_one_that_only_answers_retries_does() {
    for (ending, is_hedged) in [(Ending::Served(ms(10)), false), (Ending::Answered, true)] {
        let mut gateways = known(2, 3);
        gateways.note_sent(0, ms(1000));
        gateways.note_sent(0, ms(1080));
        gateways.note_end(0, ending, ms(1090));
        assert_eq!(gateways.take_hedge(0, ms(100), ms(1100)), is_hedged);
    }
}

#[test]
fn an_election_brings_hedges_only_for_the_gateway_that_does_not_resume() {
    let mut gateways = known(3, 3);
    (0..3).for_each(|gateway| gateways.note_sent(gateway, ms(1000)));
    assert!((0..3).all(|gateway| !gateways.take_hedge(gateway, ms(150), ms(1150))));
    gateways.note_end(0, Ending::Served(ms(200)), ms(1200));
    assert!(!gateways.take_hedge(1, ms(210), ms(1210)));
    gateways.note_end(1, Ending::Served(ms(220)), ms(1220));
    assert!(gateways.take_hedge(2, ms(230), ms(1230)));
}

#[test]
fn a_gateway_that_failed_long_ago_is_worth_a_hedge_and_one_that_keeps_failing_is_not() {
    for (failed_at, is_hedged) in [(ms(1000), true), (ms(4900), false)] {
        let mut gateways = known(2, 3);
        gateways.note_down(1, ms(500));
        gateways.note_down(1, failed_at);
        gateways.note_sent(0, ms(5000));
        assert_eq!(gateways.take_hedge(0, ms(100), ms(5100)), is_hedged);
    }
}

#[test]
fn a_bank_that_is_always_late_gets_a_tenth_more_requests() {
    let mut gateways = known(2, 3);
    let request = |second: &u64| {
        gateways.note_sent(0, ms(1000 * second));
        let is_hedged = gateways.take_hedge(0, ms(900), ms(1000 * second + 900));
        gateways.note_end(0, Ending::Answered, ms(1000 * second + 950));
        is_hedged
    };
    assert_eq!((1..=1001).filter(request).count(), 100 + 3);
}

#[test]
fn a_slow_gateways_requests_are_late_later() {
    let mut gateways = known(2, 3);
    for second in 1..100 {
        gateways.note_sent(0, ms(1000 * second));
        gateways.note_end(0, Ending::Served(ms(1000)), ms(1000 * second + 1000));
    }
    assert_eq!((gateways.late_after(0).as_millis(), gateways.late_after(1)), (2999, LATE_MIN));
}

#[test]
fn a_dead_zones_traffic_spreads_evenly_and_with_all_down_each_gateway_has_its_turn() {
    let mut gateways = known(6, 3);
    [0, 1].into_iter().for_each(|gateway| gateways.note_down(gateway, ms(100)));
    let mut counts = [0; 6];
    (0..40).for_each(|slot| counts[gateways.choose(slot % 2, &[]).unwrap()] += 1);
    assert_eq!(counts, [0, 0, 10, 10, 10, 10]);

    let mut counts = [0; 6];
    for step in 0..58 {
        let gateway = gateways.choose(0, &[]).unwrap();
        gateways.note_down(gateway, ms(200 + step));
        counts[gateway] += 1;
    }
    assert_eq!(counts, [9, 9, 10, 10, 10, 10]);
    assert_eq!((gateways.avoided_for(0, ms(300)), gateways.choose(0, &[0, 1, 2, 3, 4, 5])), (None, None));
}

#[test]
fn retry_after_holds_for_all_but_one_try_at_another_gateway() {
    let pause = |failures, asked, has_other| pause_after(failures, ms(asked), has_other, &mut fastrand::Rng::new());
    assert_eq!([pause(1, 3000, true), pause(1, 0, false), pause(1, 3000, false)], [ms(0), ms(0), ms(3000)]);
    assert!((ms(3000)..ms(3050)).contains(&pause(2, 3000, true)) && pause(2, 0, true) < ms(50));
}

#[test]
fn retry_after_is_read_only_as_seconds_and_only_for_the_banks_load() {
    let read = |header: &str, reason: &str| {
        retry_after(header.as_bytes(), format!(r#"{{"detail": "", "reason": "{reason}"}}"#).as_bytes()).as_secs()
    };
    assert_eq!(["overloaded", "unavailable", "locktime", "paused"].map(|reason| read("3", reason)), [3, 3, 0, 0]);
    let headers = ["", "-1", "Fri, 31 Dec 2027 23:59:59 GMT", "86400", "18446744073709551615"];
    assert_eq!(headers.map(|header| read(header, "overloaded")), [0, 0, 0, 10, 10]);
    assert_eq!(retry_after(b"2", b"<html>"), ms(2000));
}
