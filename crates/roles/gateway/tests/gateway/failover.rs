//! Signers fail in every way, and clients see only a delay.

use crate::rig::{Rig, body, payment, point};
use serde_json::json;
use std::time::Duration;
use tallow_gateway::{Answer, Gateway};
use tallow_protocol::flow::{Charge, Lane};
use tallow_protocol::message::operation::{Doubt, Outcome, Replies};
use tallow_protocol::{Command, Event, Halt, Machine, NodeId, Peer, Role};

/// How long a payment takes if `fault` strikes its signer while it is there.
fn delay_after(fault: impl FnOnce(&mut Rig)) -> u64 {
    let mut rig = Rig::new();
    rig.signers[0].items_per_step = 0;
    let ticket = rig.start("/v1/swap", payment(1));
    rig.run(10);
    assert_eq!(rig.signers.each_ref().map(|signer| signer.queue.len()), [1, 0, 0], "its own zone comes first");
    rig.signers[0].items_per_step = 100;
    fault(&mut rig);
    let struck = rig.now();
    assert_eq!(rig.wait(Answer::Later(ticket)).status, 200);
    let delay = rig.now() - struck;
    rig.run(2);
    assert!(rig.signers.iter().all(|signer| signer.silent || signer.queue.is_empty()), "other copies are cancelled");
    delay
}

#[test]
fn a_signer_on_the_same_machine_comes_before_others_in_the_zone() {
    let mut rig = Rig::cold();
    let mut members = rig.view.members.clone();
    (members[5].zone, members[5].address) = (members[6].zone.clone(), "node-7.invalid:2".into());
    rig.gateway = Gateway::new(NodeId(7), &members, 1);
    rig.run(5);
    assert_eq!(rig.post("/v1/swap", payment(1)).status, 200);
    assert_eq!(rig.signers.each_ref().map(|signer| signer.started.len()), [0, 0, 1]);
}

#[test]
fn a_killed_signer_costs_a_round_trip() {
    let kill = |rig: &mut Rig| {
        rig.signers[0].silent = true;
        rig.event(Event::Unreachable(Peer::dialled(NodeId(4))));
    };
    assert!(delay_after(kill) <= 5);
}

#[test]
fn a_paused_or_deaf_signer_costs_two_rounds_of_pings() {
    assert!(delay_after(|rig| rig.signers[0].silent = true) < 60);
}

/// Offers a payment in each step, while `is_paused` says which signers run. Returns how long each took.
fn pay_while(rig: &mut Rig, steps: u64, is_paused: impl Fn(usize, u64) -> bool) -> Vec<u64> {
    let mut payments = Vec::new();
    for _ in 0..steps {
        let now = rig.now();
        rig.signers.iter_mut().enumerate().for_each(|(index, signer)| signer.paused = is_paused(index, now));
        payments.push((now, rig.start("/v1/swap", payment(now))));
        rig.run(1);
    }
    payments.iter().filter_map(|(sent, ticket)| Some(rig.responses.get(ticket)?.0 - sent)).collect()
}

#[test]
fn a_signer_that_runs_a_tenth_of_the_time_is_left_alone_until_it_is_well() {
    for period in [50, 100, 300, 1000] {
        let mut rig = Rig::new();
        let is_paused = |index, now: u64| index == 0 && now % period >= period / 10;
        assert!(pay_while(&mut rig, 1000, is_paused).iter().all(|&wait| wait < 150));
        let waits = pay_while(&mut rig, 5000, is_paused);
        assert!(waits.len() >= 4995 && waits.iter().all(|&wait| wait <= 2), "with a period of {period} ms");
        pay_while(&mut rig, 1000, |_, _| false);
        rig.signers[0].started.clear();
        pay_while(&mut rig, 100, |_, _| false);
        assert_eq!(rig.signers[0].started.len(), 100);
    }
}

#[test]
fn nothing_moves_when_every_signer_stalls_alike_though_not_in_step() {
    let mut rig = Rig::new();
    let is_paused = |index: usize, now: u64| (now + 37 * index as u64) % 110 < 60;
    pay_while(&mut rig, 1000, is_paused);
    rig.signers.iter_mut().for_each(|signer| signer.started.clear());
    pay_while(&mut rig, 10_000, is_paused);
    assert_eq!(rig.signers[1].started.len() + rig.signers[2].started.len(), 0);
}

#[test]
fn a_signer_that_the_leader_or_the_stores_leave_waiting_gives_way() {
    let stall = |rig: &mut Rig| (rig.signers[0].items_per_step, rig.signers[0].stall) = (0, Duration::from_millis(20));
    assert!(delay_after(stall) < 100);
}

#[test]
fn a_restarted_signer_is_noticed_at_the_next_ping() {
    let restart = |rig: &mut Rig| {
        rig.signers[0].queue.clear();
        rig.signers[0].boot += 1;
    };
    assert!(delay_after(restart) <= 30);
}

#[test]
fn a_signer_without_a_leader_gives_way_to_one_with() {
    assert!(delay_after(|rig| rig.signers[0].ready = false) < 100);
}

#[test]
fn a_signer_that_declines_costs_a_round_trip() {
    for doubt in [Doubt::Busy, Doubt::Unavailable] {
        assert!(delay_after(|rig| rig.signers[0].always = Some(Outcome::Unknown(doubt))) <= 5);
    }
}

#[test]
fn a_lost_message_is_sent_again() {
    assert!(delay_after(|rig| rig.signers[0].queue.clear()) <= 110);
}

#[test]
fn requests_are_held_through_a_long_outage_and_all_succeed() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 1);
    for n in 0..9000 {
        rig.signers.iter_mut().for_each(|signer| signer.ready = n >= 6000);
        rig.start("/v1/swap", payment(n));
        rig.run(5);
    }
    assert_eq!(rig.responses.values().filter(|(_, response)| response.status == 200).count(), 9000);
}

#[test]
fn only_a_backlog_goes_to_farther_signers() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 4);
    rig.run(500);
    // Half of what the nearest can do.
    for n in 3000..4000 {
        rig.start("/v1/swap", payment(n));
        rig.run(1);
    }
    assert_eq!(rig.signers.each_ref().map(|signer| signer.started.is_empty()), [false, true, true]);
    (0..3000).for_each(|n| _ = rig.start("/v1/swap", payment(n)));
    rig.run(1);
    assert!(rig.signers.iter().all(|signer| !signer.started.is_empty()));
}

/// load-8. Payments come in bursts that take the nearest signer 20 ms, or without a gap and faster than it can go.
#[test]
fn no_work_goes_to_farther_signers_that_other_gateways_keep_as_busy() {
    let detours = |others_work: u32, burst_every: u64| {
        let (mut rig, other) = (Rig::new(), Peer::dialled(NodeId(8)));
        rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 4);
        let charge = Charge { lane: Lane::Payment, work: others_work };
        for step in 0..5000 {
            // The other gateway's queue comes and goes, so at times one of the two has none.
            for (signer, offset) in rig.signers[1..].iter_mut().zip([0, 70]) {
                if step % 140 == offset {
                    signer.intake.admit(other, charge, rig.cx.now);
                    signer.intake.enter_threads(charge, rig.cx.now);
                } else if step > offset && (step - offset) % 140 == 90 {
                    signer.intake.leave_threads(charge, None, rig.cx.now);
                    signer.intake.release(other, charge, None, rig.cx.now);
                }
            }
            if step >= 3000 && step % burst_every == 0 {
                (0..40).for_each(|n| _ = rig.start("/v1/swap", payment(100 * step + n)));
            }
            rig.run(1);
        }
        rig.signers[1].started.len() + rig.signers[2].started.len()
    };
    for burst_every in [30, 10] {
        assert!(detours(0, burst_every) > 100, "idle signers were not used");
        assert_eq!(detours(100, burst_every), 0, "with a burst every {burst_every} ms");
    }
}

#[test]
fn the_backlog_of_an_outage_waits_at_the_gateway_and_not_at_the_signers() {
    // Signers that get nowhere, and ones that find out slowly or quickly that each payment needs the leader.
    [0, 4, 100].into_iter().for_each(holds_a_backlog);
}

fn holds_a_backlog(items_per_step: usize) {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| (signer.ready, signer.items_per_step) = (false, items_per_step));
    rig.run(1500);
    (0..5000).for_each(|n| _ = rig.start("/v1/swap", payment(n)));
    for _ in 0..10_000 {
        rig.run(1);
        let held: usize = rig.signers.iter().map(|signer| signer.queue.len()).sum();
        assert!(held <= 500, "the signers hold {held}");
    }
    rig.signers.iter_mut().for_each(|signer| (signer.ready, signer.items_per_step) = (true, 100));
    rig.run(500);
    assert_eq!(rig.responses.values().filter(|(_, response)| response.status == 200).count(), 5000);
}

#[test]
fn a_gateway_that_cannot_commit_says_so_within_a_second() {
    let faults: [fn(&mut crate::rig::Signer); 2] = [|signer| signer.silent = true, |signer| signer.ready = false];
    for (fault, steps) in faults.into_iter().zip([760, 260]) {
        for phase in (0..250).step_by(25) {
            let mut rig = Rig::new();
            rig.run(phase);
            rig.signers.iter_mut().for_each(fault);
            rig.run(steps);
            assert!(!rig.gateway.is_ready());
        }
    }
}

#[test]
fn a_gateway_whose_zone_is_cut_off_rides_out_a_short_cut_and_then_lets_new_payments_go() {
    for (cut_for, status) in [(2500, 200), (20_000, 503)] {
        let mut rig = Rig::new();
        rig.signers[0].items_per_step = 0;
        let earlier = rig.start("/v1/swap", payment(1));
        rig.run(50);
        let cut = |rig: &mut Rig, is_cut: bool| {
            (rig.signers[0].ready, rig.signers[1].silent, rig.signers[2].silent) = (!is_cut, is_cut, is_cut);
        };
        cut(&mut rig, true);
        rig.signers[0].items_per_step = 100;
        let (sent, later) = (rig.now(), rig.start("/v1/swap", payment(2)));
        rig.run(cut_for);
        cut(&mut rig, false);
        rig.run(100);
        let (answered, response) = &rig.responses[&later];
        assert!(response.status == status && answered - sent <= 3300);
        assert_eq!(rig.responses[&earlier].1.status, 200, "one that may have committed is held");
    }
}

#[test]
fn a_request_with_no_outcome_gets_a_503_after_55_s_and_is_withdrawn() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| (signer.ready, signer.items_per_step) = (false, 0));
    let ticket = rig.start("/v1/swap", payment(1));
    rig.run(54_900);
    assert!(rig.signers.iter().any(|signer| !signer.queue.is_empty()));
    assert_eq!(rig.wait(Answer::Later(ticket)).status, 503);
    assert!((55_000..55_500).contains(&rig.now()));
    rig.run(2);
    assert!(rig.signers.iter().all(|signer| signer.queue.is_empty()));
}

#[test]
fn identical_swaps_share_an_execution_that_lasts_while_anyone_waits() {
    let mut rig = Rig::new();
    rig.signers[0].items_per_step = 0;
    let [first, second, third] = [1; 3].map(|n| rig.start("/v1/swap", payment(n)));
    let abandoned = rig.start("/v1/swap", payment(2));
    rig.run(5);
    rig.cancel(first);
    rig.cancel(abandoned);
    rig.run(5);
    assert_eq!((rig.signers[0].started.len(), rig.signers[0].queue.len()), (2, 1));
    rig.signers[0].items_per_step = 100;
    rig.run(5);
    assert_eq!(rig.responses.keys().collect::<Vec<_>>(), [&second, &third]);
    assert_eq!(rig.responses[&second], rig.responses[&third]);
}

#[test]
fn identical_status_queries_are_each_asked() {
    let mut rig = Rig::new();
    for _ in 0..2 {
        rig.start("/v1/checkstate", json!({ "Ys": [point(1)] }).to_string());
    }
    rig.run(5);
    assert_eq!(rig.signers[0].started.len(), 2);
}

#[test]
fn a_gateway_whose_signers_were_all_replaced_asks_the_sequencers() {
    let mut rig = Rig::new();
    let everyone = rig.view.members.clone();
    let mut list_only = |signer: u32| {
        let mut members = everyone.clone();
        members.retain(|member| member.role != Role::Signer || member.id == NodeId(signer));
        rig.view.apply(signer.into(), &Command::Members(members));
        (4..).zip(&mut rig.signers).for_each(|(id, each)| each.silent = id != signer);
        rig.run(2000);
        rig.post("/v1/swap", payment(signer.into())).status
    };
    assert_eq!([list_only(4), list_only(5)], [200, 200]);
}

#[test]
fn an_idle_gateway_pings_four_times_a_second() {
    let mut rig = Rig::new();
    rig.run(9990);
    assert_eq!(rig.signers.each_ref().map(|signer| signer.pings), [40; 3]);
}

#[test]
fn a_stopping_gateway_finishes_what_it_can_and_answers_the_rest() {
    for (items_per_step, status) in [(1, 200), (0, 503)] {
        let mut rig = Rig::new();
        rig.signers.iter_mut().for_each(|signer| signer.items_per_step = items_per_step);
        let ticket = rig.start("/v1/swap", payment(1));
        rig.event(Event::Stop);
        assert!(!rig.gateway.is_ready());
        assert_eq!(rig.wait(Answer::Later(ticket)).status, status);
        assert_eq!(rig.cx.halted, Some(Halt::Finished));
        assert!(rig.now() < 5500);
    }
}

#[test]
fn a_request_that_joins_another_late_is_not_told_what_held_before_it_came() {
    for (doubt, reason) in [(Doubt::NotPaid, "unpaid"), (Doubt::Frozen, "frozen"), (Doubt::NotYet(9), "locktime")] {
        let mut rig = Rig::new();
        rig.signers[0].items_per_step = 0;
        let first = rig.start("/v1/swap", payment(1));
        rig.run(5);
        let late = rig.start("/v1/swap", payment(1));
        let id = rig.signers[0].queue.remove(0).unwrap().0;
        for _ in 0..2 {
            rig.event(Event::Message(
                Peer::dialled(NodeId(4)),
                Replies::from_iter([(id, Outcome::Unknown(doubt))]).into(),
            ));
        }
        rig.signers[0].items_per_step = 100;
        rig.run(3);
        assert_eq!(body(&rig.responses[&first].1)["reason"], reason);
        assert_eq!(rig.responses[&late].1.status, 200);
    }
}

#[test]
fn simultaneous_spends_of_a_frozen_keyset_all_hear_so_and_the_second_run_ends_with_its_clients() {
    let mut rig = Rig::new();
    rig.signers[0].always = Some(Outcome::Unknown(Doubt::Frozen));
    let spend_thrice = |rig: &mut Rig| {
        rig.signers[0].items_per_step = 0;
        let tickets = [(); 3].map(|()| (rig.start("/v1/swap", payment(1)), rig.run(1)).0);
        rig.signers[0].items_per_step = 100;
        tickets
    };
    let tickets = spend_thrice(&mut rig);
    rig.run(5);
    assert!(tickets.iter().all(|ticket| body(&rig.responses[ticket].1)["reason"] == "frozen"));
    assert_eq!(rig.signers[0].started.len(), 2);

    let [_, second, third] = spend_thrice(&mut rig);
    rig.run(1);
    rig.signers[0].items_per_step = 0;
    rig.run(2);
    assert_eq!(rig.signers[0].queue.len(), 1);
    [second, third].into_iter().for_each(|ticket| rig.cancel(ticket));
    rig.run(2);
    assert!(rig.signers[0].queue.is_empty() && rig.responses.len() == 4);
}
