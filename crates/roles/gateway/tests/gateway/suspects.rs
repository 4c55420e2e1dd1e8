//! What a flood of forgeries gets of the signers.

use crate::rig::{FORGED, Rig, payment, point, swap};
use tallow_gateway::{Answer, Caller};

const PAYER: Caller = Caller { connection: 0, network: 0 };
const FLOOD: Caller = Caller { connection: 1, network: 1 };

/// Signers that clear so many payments a millisecond each, and how many requests they have been sent.
struct Bank(Rig, u64);

impl Bank {
    fn new(speed: usize) -> Self {
        let mut rig = Rig::new();
        rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 2 * speed);
        Self(rig, 0)
    }

    /// Offers so many of each in every step of a second, and returns how many forgeries were refused meanwhile.
    fn offer(&mut self, payments: u64, forgeries: u64) -> usize {
        let Self(rig, sent) = self;
        rig.responses.clear();
        for _ in 0..1000 {
            for n in 0..payments + forgeries {
                *sent += 1;
                if n < payments {
                    assert!(matches!(rig.post_as(PAYER, "/v1/swap", payment(*sent)), Answer::Later(_)));
                } else {
                    _ = rig.post_as(FLOOD, "/v1/swap", swap(*sent, 1, FORGED));
                }
            }
            rig.run(1);
        }
        rig.responses.values().filter(|(_, response)| response.status == 400).count()
    }

    /// The same, once it has settled.
    fn settle(&mut self, payments: u64, forgeries: u64) -> usize {
        self.offer(payments, forgeries);
        self.offer(payments, forgeries)
    }
}

/// load-4. No payment waits at the gateway here.
#[test]
fn forgeries_keep_to_their_share_while_payments_wait_at_a_signer() {
    let mut bank = Bank::new(1);
    bank.offer(1, 0);
    let refused = bank.settle(1, 4);
    assert!((25..=100).contains(&refused), "{refused} forgeries were checked beside 1,000 payments");

    assert!(bank.settle(0, 4) >= 2500, "with no payments, they may have it all");
}

/// load-4, queue-1. Each of the flood's swaps overdraws the lane's share by six seconds.
#[test]
fn a_flood_of_large_forgeries_holds_an_honest_suspect_for_about_a_second() {
    let (mut bank, till) = (Bank::new(1), Caller { connection: 2, network: 2 });
    for (n, caller) in (0..).zip([till, till, FLOOD, FLOOD]) {
        let answer = bank.0.post_as(caller, "/v1/swap", swap(n, 1, FORGED));
        assert_eq!(bank.0.wait(answer).status, 400);
    }
    let (Bank(rig, _), mut tills) = (&mut bank, Vec::new());
    for step in 10..9000 {
        rig.start("/v1/swap", payment(step));
        if step % 10 == 0 {
            rig.post_as(FLOOD, "/v1/swap", swap(step, 200, FORGED));
        }
        if step == 7000 {
            tills.push((rig.now(), rig.post_as(till, "/v1/swap", payment(1 << 40))));
        }
        rig.run(1);
    }
    let Some((sent, Answer::Later(ticket))) = tills.pop() else { panic!("the till was shed") };
    let (answered, response) = rig.responses.get(&ticket).expect("the till is still waiting");
    assert!(response.status == 200 && answered - sent <= 1200, "{} after {} ms", response.status, answered - sent);
}

/// load-4.
#[test]
fn a_client_floods_from_when_its_bulk_work_is_shed_until_it_has_an_answer() {
    let mut bank = Bank::new(1);
    bank.settle(1, 4);
    assert_eq!([PAYER, FLOOD].map(|caller| bank.0.gateway.credits().is_flooding(caller)), [false, true]);
    let answer = bank.0.post_as(FLOOD, "/v1/checkstate", r#"{"Ys":[]}"#);
    assert!(bank.0.wait(answer).status == 200 && !bank.0.gateway.credits().is_flooding(FLOOD));
}

#[test]
fn suspects_are_not_held_back_from_signers_with_time_to_spare() {
    let mut bank = Bank::new(50);
    assert!(bank.settle(1, 4) >= 3990);
}

/// A replay is known by its content, so it makes no suspect of those who share its connection.
#[test]
fn a_payment_is_served_at_once_on_a_connection_whose_replays_were_shed() {
    let mut rig = Bank::new(1).0;
    let replay = |n| format!(r#"{{"ignored":{n},{}"#, &swap(0, 10, point(n))[1..]);
    let mut shed = 0;
    for n in 0..10_000 {
        shed += u32::from(matches!(rig.post_as(FLOOD, "/v1/swap", replay(n)), Answer::Now(it) if it.status == 503));
        rig.run(n % 2);
    }
    assert!(shed > 0);
    let (sent, answer) = (rig.now(), rig.post_as(FLOOD, "/v1/swap", payment(1)));
    assert_eq!(rig.wait(answer).status, 200);
    assert!(rig.now() - sent <= 100 && rig.gateway.credits().has_credit(FLOOD));
}

/// load-4, queue-1. Each of the flood's swaps overdraws the lane's share by half a minute.
#[test]
fn a_flood_of_the_largest_forgeries_holds_an_honest_suspect_for_about_a_second() {
    let (mut bank, till) = (Bank::new(1), Caller { connection: 2, network: 2 });
    for (n, caller) in (0..).zip([till, till, FLOOD, FLOOD]) {
        let answer = bank.0.post_as(caller, "/v1/swap", swap(n, 1, FORGED));
        assert_eq!(bank.0.wait(answer).status, 400);
    }
    (0..30).for_each(|n| _ = bank.0.post_as(FLOOD, "/v1/swap", swap(n, 100, FORGED)));
    bank.offer(1, 0);
    for n in 0..5 {
        (0..3).for_each(|more| _ = bank.0.post_as(FLOOD, "/v1/swap", swap(100 + 3 * n + more, 1000, FORGED)));
        bank.offer(1, 0);
    }
    let (sent, answer) = (bank.0.now(), bank.0.post_as(till, "/v1/swap", payment(1 << 40)));
    let Answer::Later(ticket) = answer else { panic!("the till was shed") };
    while !bank.0.responses.contains_key(&ticket) {
        assert!(bank.0.now() - sent <= 1200, "the till is still waiting");
        bank.0.start("/v1/swap", payment((1 << 41) + bank.0.now()));
        bank.0.run(1);
    }
    assert_eq!(bank.0.responses[&ticket].1.status, 200);
}

/// port-1. A full thread spares a client that waits with credit, and keeps newcomers out instead.
#[test]
fn a_copy_of_a_suspects_spend_waits_without_credit_and_a_copy_of_a_payment_keeps_its_own() {
    let mut rig = Rig::new();
    let answer = rig.post_as(FLOOD, "/v1/swap", swap(1, 1, FORGED));
    assert_eq!(rig.wait(answer).status, 400);
    let has_credit = [(FLOOD, swap(2, 1, FORGED)), (PAYER, payment(3))].map(|(first, spend)| {
        let copier = Caller { connection: first.connection + 10, ..first };
        for caller in [first, copier] {
            assert!(matches!(rig.post_as(caller, "/v1/swap", &spend), Answer::Later(_)));
        }
        rig.gateway.credits().has_credit(copier)
    });
    assert_eq!(has_credit, [false, true]);
}

/// port-1. A long queue must not let a flood's connections fill the thread.
#[test]
fn a_client_whose_query_is_overdue_waits_without_credit_and_one_whose_payment_is_keeps_its_own() {
    let query = |n| format!(r#"{{"Ys":["{}"]}}"#, point(n));
    let have_credit =
        [("/v1/checkstate", &query as &dyn Fn(u64) -> String), ("/v1/swap", &payment)].map(|(path, body)| {
            let Bank(mut rig, _) = Bank::new(1);
            (0..20_000).for_each(|n| assert!(matches!(rig.post_from(n, path, body(n)), Answer::Later(_))));
            rig.run(1000);
            rig.gateway.credits().has_credit(Caller { connection: 19_999, network: 19_999 })
        });
    assert_eq!(have_credit, [false, true]);
}
