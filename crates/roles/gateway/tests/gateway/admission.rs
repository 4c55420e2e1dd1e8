//! Overload and floods, against signers that clear 1,000 payments a second each.

use crate::rig::{FORGED, Rig, keyset, payment, point, swap};
use serde_json::json;
use std::time::Duration;
use tallow_gateway::{Answer, Caller, Response, Ticket};

/// Payments a step.
const CAPACITY: u64 = 3;

struct Load {
    rig: Rig,
    sent: u64,
    shed: u64,
}

impl Load {
    fn new() -> Self {
        let mut rig = Rig::new();
        rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 2);
        Self { rig, sent: 0, shed: 0 }
    }

    /// Offers payments, with whatever `also` sends at each step. Returns those admitted, each with its step.
    fn offer(&mut self, per_step: u64, steps: u64, mut also: impl FnMut(&mut Rig)) -> Vec<(u64, Ticket)> {
        let mut payments = Vec::new();
        for _ in 0..steps {
            for _ in 0..per_step {
                self.sent += 1;
                match self.rig.post_from(0, "/v1/swap", payment(self.sent)) {
                    Answer::Later(ticket) => payments.push((self.rig.now(), ticket)),
                    Answer::Now(response) => {
                        assert_eq!(response, Response::busy());
                        self.shed += 1;
                    }
                }
            }
            also(&mut self.rig);
            self.rig.run(1);
        }
        payments
    }

    fn cleared(&self) -> u64 {
        self.rig.responses.values().filter(|(_, response)| response.status == 200).count() as u64
    }

    /// The longest that any of these payments took. All must have cleared.
    fn slowest(&self, payments: &[(u64, Ticket)]) -> u64 {
        let latency = |(sent, ticket): &(u64, Ticket)| {
            let (answered, response) = &self.rig.responses[ticket];
            assert_eq!(response.status, 200);
            answered - sent
        };
        payments.iter().map(latency).max().expect("there are payments")
    }
}

/// About how many one-coin payments the lane's 64 MiB hold.
const HELD_MAX: u64 = 30_000;

#[test]
fn overload_keeps_the_signers_busy_holds_a_bounded_backlog_and_passes() {
    for times in [3, 10] {
        let mut load = Load::new();
        let admitted = load.offer(times * CAPACITY, 6000, |_| {});
        let cleared = load.cleared();
        assert!(cleared >= 6000 * CAPACITY * 95 / 100, "{cleared} cleared at {times} times capacity");
        let held = (admitted.len() - load.rig.responses.len()) as u64;
        assert!(held <= HELD_MAX && load.shed > 0, "{held} held, and {} shed", load.shed);

        load.offer(CAPACITY / 2, 2000, |_| {});
        load.shed = 0;
        let later = load.offer(CAPACITY / 2, 1000, |_| {});
        load.offer(CAPACITY / 2, 100, |_| {});
        assert!(load.slowest(&later) <= 50 && load.shed == 0, "a new payment took {} ms", load.slowest(&later));
        assert!(load.rig.gateway.operations() as u64 > HELD_MAX / 2, "the backlog was there to be passed");
        // The backlog gets nine tenths of what new payments leave. Some of it has lost its place to them.
        load.offer(CAPACITY / 2, held * 10 / 9 / 2 - 3100, |_| {});
        let displaced = admitted.iter().filter(|(_, ticket)| load.rig.responses[ticket].1.status != 200).count();
        assert!(displaced <= admitted.len() / 10, "{displaced} of {} were displaced", admitted.len());
    }
}

/// The signers clear a payment each in every tenth step, which is 300 a second.
#[test]
fn a_slow_bank_refuses_a_payment_only_when_its_lane_is_full_and_holds_none_for_over_thirty_seconds() {
    let mut load = Load::new();
    let slow_down = |rig: &mut Rig| {
        let speed = if rig.now().is_multiple_of(10) { 2 } else { 0 };
        rig.signers.iter_mut().for_each(|signer| signer.items_per_step = speed);
    };
    let mut admitted = load.offer(3, 9000, slow_down);
    assert_eq!((load.shed, load.cleared()), (0, load.rig.responses.len() as u64), "a payment got a 503");
    admitted.extend(load.offer(3, 6000, slow_down));
    let held = load.rig.gateway.operations() as u64;
    assert!((26_000..=HELD_MAX).contains(&held) && load.shed > 0, "{held} held, and {} shed", load.shed);
    load.offer(0, 31_000, slow_down);
    assert!(admitted.iter().all(|(sent, ticket)| load.rig.responses[ticket].0 - sent <= 30_500));
}

/// The same bank, whose backlog gets only a third of it while the overload lasts.
#[test]
fn a_payment_that_new_ones_keep_passing_gets_its_503_after_thirty_seconds() {
    let mut load = Load::new();
    let slow_down = |rig: &mut Rig| {
        let speed = if rig.now().is_multiple_of(10) { 2 } else { 0 };
        rig.signers.iter_mut().for_each(|signer| signer.items_per_step = speed);
    };
    let backlog = load.offer(1, 8000, slow_down);
    load.offer(1, 31_000, slow_down);
    let answer = |(sent, ticket): &(u64, Ticket)| load.rig.responses.get(ticket).map(|(at, it)| (at - sent, it.status));
    let answers: Option<Vec<_>> = backlog.iter().map(answer).collect();
    let answers = answers.expect("a payment was held for over 30 s");
    assert!(answers.iter().any(|(wait, status)| *wait >= 30_000 && *status == 503), "none waited that long");
    assert!(answers.iter().all(|(wait, _)| *wait <= 30_500));
}

/// tail-2. Its thread then gives it little time, since it may send the same again at once, and again.
#[test]
fn a_client_without_credit_floods_from_when_its_payment_is_refused() {
    let mut load = Load::new();
    load.rig.gateway.credits().charge(Caller::default(), usize::MAX);
    load.offer(HELD_MAX + 1, 1, |_| {});
    assert!(load.shed > 0 && load.rig.gateway.credits().is_flooding(Caller::default()));
}

/// tail-2. A refusal would come straight back.
#[test]
fn nobody_is_refused_for_an_overload_that_passes() {
    let mut load = Load::new();
    let admitted = load.offer(2 * CAPACITY, 5000, |_| {});
    assert!(load.rig.gateway.is_overloaded(), "operators are not told");
    load.rig.run(5200);
    assert!(load.shed == 0 && !load.rig.gateway.is_overloaded());
    load.slowest(&admitted);
}

/// load-3. No signer has seen a payment that is displaced.
#[test]
fn connections_that_flood_in_turn_share_one_room() {
    let flood = |connections: u64| {
        let (mut load, mut admitted, mut most) = (Load::new(), Vec::new(), 0);
        for connection in 0..connections {
            load.offer(0, 600, |rig| {
                for _ in 0..20 * CAPACITY {
                    let (caller, n) = (Caller { connection, network: 0 }, 1 << 40 | admitted.len() as u64);
                    if let Answer::Later(ticket) = rig.post_as(caller, "/v1/swap", payment(n)) {
                        admitted.push((rig.now(), ticket));
                    }
                }
                most = most.max(rig.gateway.operations());
            });
        }
        load.rig.run(11_000);
        let (displaced, served): (Vec<_>, Vec<_>) =
            admitted.into_iter().partition(|(_, ticket)| load.rig.responses[ticket].1 == Response::busy());
        let started = load.rig.signers.iter().map(|signer| signer.started.len()).sum::<usize>();
        assert_eq!((started, displaced.is_empty()), (served.len(), connections == 1));
        // The signers are busy for the whole flood, and then with a full queue.
        let least = CAPACITY * 600 * connections + most as u64;
        assert!(served.len() as u64 >= least * 95 / 100, "{} were served", served.len());
        let waits = displaced.iter().map(|(sent, ticket)| load.rig.responses[ticket].0 - sent);
        (most, waits.fold(load.slowest(&served), u64::max))
    };
    let [(one, wait_of_one), (eight, wait)] = [1, 8].map(flood);
    assert!(one as u64 <= HELD_MAX && eight <= one + 1, "{eight} were held, against {one} for one connection");
    assert!(wait <= wait_of_one * 11 / 10, "a payment waited {wait} ms, against {wait_of_one} for one connection");
}

/// load-3.
#[test]
fn a_light_client_is_never_displaced() {
    let (mut load, mut payments, mut sent) = (Load::new(), Vec::new(), 1 << 40);
    load.offer(CAPACITY, 3000, |_| {});
    for step in 0..2000 {
        // It has the flood's address, and pays ten at a time.
        payments.extend(load.offer(if step % 100 == 0 { 10 } else { 0 }, 1, |rig| {
            for _ in 0..20 * CAPACITY {
                sent += 1;
                _ = rig.post_as(Caller { connection: 1 + step / 250, network: 0 }, "/v1/swap", payment(sent));
            }
        }));
    }
    load.rig.run(3000);
    assert!(load.rig.responses.values().any(|(_, response)| *response == Response::busy()), "none was displaced");
    let slowest = load.slowest(&payments);
    assert!(slowest <= 200 && load.shed == 0, "{slowest} ms, and {} shed", load.shed);
}

/// load-2.
#[test]
fn a_starved_leaders_pause_does_not_excuse_an_overloads_backlog() {
    let slowest_afterwards = |pause_millis: u64| {
        let mut load = Load::new();
        load.offer(10 * CAPACITY, 5000, |_| {});
        load.offer(10 * CAPACITY, pause_millis, |rig| {
            for signer in &mut rig.signers {
                (signer.items_per_step, signer.stall) = (0, signer.stall + Duration::from_millis(1));
            }
        });
        load.rig.signers.iter_mut().for_each(|signer| (signer.items_per_step, signer.stall) = (2, Duration::ZERO));
        load.offer(10 * CAPACITY, 500, |_| {});
        load.offer(CAPACITY / 2, 2000, |_| {});
        let later = load.offer(CAPACITY / 2, 1000, |_| {});
        load.rig.run(15_000);
        load.slowest(&later)
    };
    assert!(slowest_afterwards(0) <= 50);
    let slowest = slowest_afterwards(800);
    assert!(slowest <= 50, "the overload outlasted its end by over two seconds: a payment then took {slowest} ms");
}

#[test]
fn an_overload_at_a_distance_holds_up_no_payment_four_seconds_after_its_end() {
    let mut load = Load::new();
    load.rig.signers.iter_mut().for_each(|signer| signer.intake.floor = Duration::from_millis(200));
    let admitted = load.offer(10 * CAPACITY, 2000, |_| {});
    load.offer(CAPACITY / 2, 4000, |_| {});
    let cleared = load.cleared();
    assert!(cleared >= 6000 * CAPACITY * 95 / 100, "{cleared} cleared");
    let later = load.offer(CAPACITY / 2, 500, |_| {});
    load.offer(CAPACITY / 2, 100, |_| {});
    assert!(load.slowest(&later) <= 50, "a new payment took {} ms", load.slowest(&later));
    // The backlog then clears at the signers' full rate, and all of it.
    load.rig.run(load.rig.gateway.operations() as u64 / CAPACITY * 100 / 95);
    assert!(admitted.iter().all(|(_, ticket)| load.rig.responses.contains_key(ticket)), "a backlog is left");
    load.slowest(&admitted);
}

#[test]
fn a_sudden_burst_at_a_quiet_bank_is_not_shed() {
    let mut load = Load::new();
    let burst = load.offer(1900 * CAPACITY, 1, |_| {});
    load.rig.run(2500);
    assert!(load.slowest(&burst) <= 2100 && load.shed == 0);
}

#[test]
fn nobody_starves_among_clients_that_pay_again_as_soon_as_they_are_answered() {
    let (mut load, clients) = (Load::new(), 1500 * CAPACITY);
    let mut payments = Vec::new();
    while load.rig.now() < 15_000 {
        let waiting = (payments.len() - load.rig.responses.len()) as u64;
        payments.extend(load.offer((clients - waiting).min(10 * CAPACITY), 1, |_| {}));
    }
    load.rig.run(2000);
    assert!(load.slowest(&payments) <= 2000);
}

#[test]
fn no_flood_starves_payments_and_none_is_starved_itself() {
    let outputs = vec![json!({ "id": keyset(1), "amount": 1, "B_": point(1) }); 500];
    let (status, restore) = (json!({ "Ys": vec![point(1); 40] }), json!({ "outputs": outputs }));
    type Flood<'a> = (&'a str, u64, &'a dyn Fn(u64) -> String);
    let floods: [Flood; 4] = [
        ("/v1/checkstate", 1, &|_| status.to_string()),
        ("/v1/restore", 20, &|_| restore.to_string()),
        ("/v1/swap", 1, &|n| swap(n, 10, FORGED)),
        ("/v1/swap", 50, &|n| swap(n, 500, point(0))),
    ];
    for (path, every, request) in floods {
        let (mut load, mut flooded) = (Load::new(), Vec::new());
        let mut flood = |rig: &mut Rig| {
            if rig.now().is_multiple_of(every)
                && let Answer::Later(ticket) = rig.post_from(1, path, request(rig.now()))
            {
                flooded.push(ticket);
            }
        };
        load.offer(2, 2000, &mut flood);
        let payments = load.offer(2, 2000, &mut flood);
        load.offer(2, 200, &mut flood);
        let slowest = load.slowest(&payments);
        assert!(slowest <= 100 && load.shed == 0, "a payment took {slowest} ms behind {path} every {every} ms");
        let served =
            |ticket| load.rig.responses.get(ticket).is_some_and(|(at, answer)| *at > 2000 && answer.status != 503);
        assert!(flooded.iter().any(served));
    }
}

#[test]
fn forgeries_that_were_admitted_before_the_first_refusal_give_way_too() {
    let mut load = Load::new();
    (0..10_000).for_each(|n| _ = load.rig.post_from(1, "/v1/swap", swap(n, 1, FORGED)));
    let payments = load.offer(1, 1000, |_| {});
    load.rig.run(100);
    assert!(load.slowest(&payments) <= 300 && load.shed == 0);
}

/// The payments come from connection 0 of network 0.
#[test]
fn a_flood_from_the_payers_own_address_or_connection_is_judged_by_itself() {
    let replay = |n| format!(r#"{{"ignored":{n},{}"#, &swap(0, 10, point(n))[1..]);
    type Flood<'a> = (&'a str, u64, &'a dyn Fn(u64) -> String);
    let floods: [Flood; 5] = [
        ("junk on the same connection", 1, &|_| "{".repeat(40_000)),
        ("replays on the same connection", 1, &replay),
        ("forgeries on many connections", 3000, &|n| swap(n, 1, FORGED)),
        ("good swaps on a few connections", 5, &|n| swap(1 << 40 | n, 10, point(0))),
        ("padded swaps on a few connections", 5, &|n| payment(1 << 40 | n) + &" ".repeat(16_000)),
    ];
    for (name, connections, request) in floods {
        let (mut load, mut sent) = (Load::new(), 0);
        let mut flood = |rig: &mut Rig| {
            for _ in 0..10 {
                sent += 1;
                let connection = if connections == 1 { 0 } else { 1 + sent % connections };
                _ = rig.post_as(Caller { connection, network: 0 }, "/v1/swap", request(sent));
            }
        };
        load.offer(0, 3000, &mut flood);
        let mut payments = Vec::new();
        for round in 0..600 {
            payments.extend(load.offer(u64::from(round < 500), 1, &mut flood));
            load.offer(0, 3, &mut flood);
        }
        let slowest = load.slowest(&payments);
        assert!(slowest <= 100 && load.shed == 0, "beside {name}: {slowest} ms, and {} shed", load.shed);
    }
}

#[test]
fn signers_get_no_more_work_while_nothing_finishes() {
    let mut load = Load::new();
    load.rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 0);
    load.offer(5000, 1, |_| {});
    let [first, later] = [1000, 9000].map(|steps| {
        load.rig.run(steps);
        load.rig.signers.each_ref().map(|signer| signer.started.len())
    });
    assert!(first.iter().all(|started| (1..=128).contains(started)), "{first:?}");
    assert_eq!(first, later, "each signer has one room of payments, once");
}

/// Five payments come for every three that can clear, and each client leaves after a second. Returns what the clients
/// received of the signers' capacity, in percent, from the third second on.
fn received_by_impatient_clients(tells_gateway: impl Fn(u64) -> bool) -> u64 {
    let (mut load, mut waiting, mut received) = (Load::new(), std::collections::VecDeque::new(), 0);
    for _ in 0..10_000 {
        waiting.extend(load.offer(CAPACITY + 2, 1, |_| {}));
        let now = load.rig.now();
        while let Some((sent, ticket)) = waiting.pop_front_if(|(sent, _)| now >= *sent + 1000) {
            match load.rig.responses.get(&ticket) {
                Some((at, response)) => received += u64::from(response.status == 200 && (3000..9000).contains(at)),
                None if tells_gateway(sent) => load.rig.cancel(ticket),
                None => {}
            }
        }
    }
    100 * received / (6000 * CAPACITY)
}

#[test]
fn clients_that_leave_after_a_second_do_not_waste_the_signers_time() {
    let [told, mostly_told] = [1, 7].map(|it| received_by_impatient_clients(|sent| it == 1 || sent % 10 < it));
    assert!(told >= 98 && mostly_told >= 95, "clients received {told}% and {mostly_told}%");
}

/// scan-3. The signers finish 100 queries a second, 1,000 arrive, and each client leaves after a second.
#[test]
fn an_overloaded_slow_bank_answers_status_queries_before_their_clients_leave() {
    let [alone, apart] = [1, u64::MAX].map(queries_received);
    assert!(alone.min(apart) >= 950, "clients received {alone} and {apart} answers of 1,000");
}

/// How many of ten seconds' queries are answered in time, when they come from so many callers in turn.
fn queries_received(callers: u64) -> u64 {
    let (mut rig, mut waiting, mut received) = (Rig::new(), std::collections::VecDeque::new(), 0);
    let query = json!({ "Ys": [point(0)] }).to_string();
    for step in 0..15_000 {
        rig.signers.iter_mut().for_each(|signer| signer.items_per_step = usize::from(step % 30 == 0));
        if let Answer::Later(ticket) = rig.post_from(step % callers, "/v1/checkstate", &query) {
            waiting.push_back((step, ticket));
        }
        rig.run(1);
        while let Some((sent, ticket)) = waiting.pop_front_if(|(sent, _)| step >= *sent + 1000) {
            match rig.responses.get(&ticket) {
                Some((_, response)) => received += u64::from(response.status == 200 && sent >= 4000),
                None => rig.cancel(ticket),
            }
        }
    }
    received
}

#[test]
fn a_signer_is_given_one_full_status_query_at_a_time_however_fast_it_is() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 100_000);
    let query = json!({ "Ys": (0..1000).map(point).collect::<Vec<_>>() }).to_string();
    let given = |rig: &Rig| rig.signers.each_ref().map(|signer| signer.started.len());
    for _ in 0..300 {
        let before = given(&rig);
        (0..3).for_each(|_| _ = rig.post_from(0, "/v1/checkstate", &query));
        rig.run(1);
        assert!(given(&rig).iter().zip(before).all(|(after, before)| after - before <= 1));
    }
    assert!(given(&rig).iter().all(|&queries| queries >= 50), "{:?}", given(&rig));
}

/// status-1. A query takes a signer a few steps, so it offers room while it still holds one.
#[test]
fn a_signer_has_one_full_status_query_at_a_time_and_any_number_of_small_ones() {
    let most_at_once = |coins: usize, per_step: usize| {
        let (mut rig, mut most) = (Rig::new(), 0);
        let body = json!({ "Ys": vec![point(0); coins] }).to_string();
        for _ in 0..60 {
            (0..per_step).for_each(|_| _ = rig.post_from(0, "/v1/checkstate", body.clone()));
            rig.run(1);
            most = rig.signers.iter().map(|signer| signer.queue.len()).fold(most, usize::max);
        }
        most
    };
    assert_eq!(most_at_once(1000, 2), 1);
    assert!(most_at_once(1, 1000) > 500);
    // status-2.
    assert!(most_at_once(5, 1000) > 500, "queries about one payment were held back");
}

/// A gateway at two thirds of the signers' rate is paused for 2.5 s, and then reads what its clients sent meanwhile.
fn after_a_pause() -> (Load, Vec<(u64, Ticket)>) {
    let mut load = Load::new();
    load.offer(2, 3000, |_| {});
    load.rig.cx.now += Duration::from_millis(2500);
    let backlog = load.offer(12, 500, |_| {});
    (load, backlog)
}

/// load-9.
#[test]
fn what_was_sent_to_a_paused_gateway_is_not_taken_for_an_overload() {
    let mut load = Load::new();
    load.offer(2, 3000, |_| {});
    load.rig.cx.now += Duration::from_secs(5);
    let backlog = load.offer(22, 500, |_| {});
    load.offer(1, 8000, |_| {});
    assert_eq!(load.shed, 0);
    assert!(load.slowest(&backlog) <= 6000);
}

/// load-9.
#[test]
fn a_failover_soon_after_a_pause_costs_new_payments_no_more_than_itself() {
    let (mut load, backlog) = after_a_pause();
    load.offer(2, 1500, |_| {});
    let mut later = load.offer(2, 500, |_| {});
    load.rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 0);
    later.extend(load.offer(2, 200, |_| {}));
    load.rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 2);
    later.extend(load.offer(2, 4000, |_| {}));
    load.rig.run(100);
    let slowest = load.slowest(&later);
    assert!(slowest <= 350 && load.shed == 0, "{slowest} ms, and {} shed", load.shed);
    assert!(load.slowest(&backlog) <= 6000);
}

/// load-9.
#[test]
fn new_payments_go_ahead_of_those_that_signers_gave_back_in_an_outage() {
    let mut load = Load::new();
    load.offer(2, 3000, |_| {});
    load.rig.signers.iter_mut().for_each(|signer| signer.ready = false);
    let backlog = load.offer(2, 3500, |_| {});
    load.rig.signers.iter_mut().for_each(|signer| signer.ready = true);
    load.offer(2, 1000, |_| {});
    let later = load.offer(2, 7000, |_| {});
    load.rig.run(100);
    let slowest = load.slowest(&later);
    assert!(slowest <= 150 && load.shed == 0, "{slowest} ms, and {} shed", load.shed);
    assert!(load.slowest(&backlog) <= 8000);
}

#[test]
fn a_flood_starves_neither_overdue_payments_nor_a_light_client() {
    let (mut load, backlog) = after_a_pause();
    load.offer(2, 1500, |_| {});
    let (mut light, mut sent) = (Vec::new(), 1 << 40);
    for step in 0..14_000 {
        light.extend(load.offer(u64::from(step % 100 == 0), 1, |rig| {
            for _ in 0..2 * CAPACITY {
                sent += 1;
                _ = rig.post_from(1, "/v1/swap", payment(sent));
            }
        }));
    }
    assert!(load.slowest(&backlog) <= 15_000);
    assert!(load.slowest(&light) <= 100 && load.shed == 0);
}

#[test]
fn overdue_payments_whose_clients_have_left_reach_no_signer() {
    let (mut load, mut backlog) = after_a_pause();
    backlog.extend(load.offer(2, 1500, |_| {}));
    let waiting = Vec::from_iter(backlog.into_iter().filter(|(_, ticket)| !load.rig.responses.contains_key(ticket)));
    assert!(waiting.len() > 1000);
    waiting.into_iter().for_each(|(_, ticket)| load.rig.cancel(ticket));
    let started = |load: &Load| load.rig.signers.iter().map(|signer| signer.started.len()).sum::<usize>();
    let before = started(&load);
    load.rig.run(3000);
    assert_eq!((started(&load), load.rig.gateway.operations()), (before, 0));
}
