//! Shows that each check can fail, by answering a batch as an honest bank and as several dishonest ones would.

use crate::args::{Mix, Pattern};
use crate::arrivals::Arrivals;
use crate::batch::{Batch, Step};
use crate::check::check_answers;
use crate::coins::{Coin, Secrets};
use crate::judge::Verdict;
use crate::keysets::{Keysets, Known};
use crate::render::render;
use crate::schedule::{Job, LEAVE_AFTER, Route, Schedule, Supply, Timetable};
use crate::shape::Shape;
use crate::tally::{Count, Kind, Tally};
use serde_json::json;
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::{Hex, KeysetId, SwapRequest};
use tallow_curve::{Backend, Blinded, Point, SigningKey};
use tallow_wallet::{Keyset, KeysetInfo};

const ID: KeysetId = KeysetId::V2(Hex([1; 33]));
const TEN_SECONDS: Duration = Duration::from_secs(10);
const OWN: Step = Step { kind: Kind::Payment, spend: 0 };
const RIVAL: Step = Step { kind: Kind::Rival, spend: 1 };

struct Rig {
    batch: Batch,
    secrets: Secrets,
    keysets: Keysets,
}

fn key(byte: u8) -> SigningKey {
    SigningKey::new(&[byte; 32]).unwrap()
}

pub fn batch(payments: usize, shape: Shape, mix: Mix, secrets: &Secrets) -> Batch {
    let mut random = fastrand::Rng::with_seed(1);
    let drawn = vec![shape.draw(&mut random); payments];
    let coin = |&exponent| Coin { secret: u64::MAX, keyset: 0, exponent, c: Hex([2; 33]) };
    Batch::build(
        &drawn,
        drawn.iter().flat_map(|payment| &payment.inputs).map(coin).collect(),
        Vec::new(),
        mix,
        secrets,
        &mut random,
    )
}

pub fn keysets() -> Keysets {
    let info = KeysetInfo {
        id: ID,
        unit: "sat".into(),
        active: true,
        input_fee_ppk: 0,
        final_expiry: None,
        frozen: false,
        expired: false,
        revoked: false,
        issuing: false,
        generation: 0,
    };
    let keys = (0..5).map(|bit| (1 << bit, Hex(key(1).public()))).collect();
    Keysets::new(Known::new(Keyset { info, keys }, 5).unwrap())
}

impl Rig {
    /// One wallet-shaped payment with one rival.
    fn new() -> Self {
        let secrets = Secrets::new(&[7; 32]);
        let batch = batch(1, Shape::Wallet, Mix { rivals: 1.0, polls: 1.0, ..Mix::default() }, &secrets);
        Self { batch, secrets, keysets: keysets() }
    }

    fn answer(&mut self, step: Step, status: u16, reply: impl Fn(&[u8]) -> serde_json::Value) -> Verdict {
        let (attempt, mut body) = (self.batch.begin(step, 0), Vec::new());
        render(&self.batch, &attempt, &self.secrets, &self.keysets, &mut body);
        self.batch.judge(&attempt, status, reply(&body).to_string().as_bytes(), &self.keysets)
    }

    fn sign(&mut self, step: Step, key: &SigningKey) -> Verdict {
        self.answer(step, 200, |body| {
            let request: SwapRequest = serde_json::from_slice(body).unwrap();
            let signatures = request.outputs.iter().map(|output| {
                let signed =
                    Backend::fastest().sign(&[Blinded { key, b: Point::parse(&output.b.0).unwrap() }]).unwrap()[0];
                let dleq = json!({"e": Hex(signed.e), "s": Hex(signed.s)});
                json!({"id": output.id, "amount": output.amount, "C_": Hex(signed.c), "dleq": dleq})
            });
            json!({"signatures": signatures.collect::<Vec<_>>()})
        })
    }

    fn refuse(&mut self, step: Step, code: u32) -> Verdict {
        self.answer(step, 400, |_| json!({"code": code, "detail": ""}))
    }

    fn poll(&mut self, state: &str) -> Verdict {
        self.answer(Step { kind: Kind::Poll, spend: 0 }, 200, |body| {
            let request: tallow_cashu::StatusRequest = serde_json::from_slice(body).unwrap();
            json!({"states": request.ys.iter().map(|y| json!({"Y": y, "state": state})).collect::<Vec<_>>()})
        })
    }

    /// What the later checks find broken, and the coins that they hand back.
    fn check(&self) -> (String, Vec<Coin>) {
        let mut tally = Tally::default();
        let (_, coins) = check_answers(&self.batch, &self.keysets, &mut tally);
        (tally.broken.into_keys().collect(), coins)
    }
}

#[test]
fn an_honest_bank_passes_and_its_signatures_are_coins() {
    let mut rig = Rig::new();
    assert_eq!(rig.poll("UNSPENT"), Verdict::Consistent);
    assert_eq!(rig.sign(RIVAL, &key(1)), Verdict::Cleared);
    assert_eq!(
        [rig.refuse(OWN, 11001), rig.sign(RIVAL, &key(1)), rig.poll("SPENT")],
        [const { Verdict::Consistent }; 3]
    );
    let (broken, coins) = rig.check();
    assert_eq!((broken.as_str(), coins.len()), ("", 5));
    let y = rig.secrets.serials([coins[4].secret].into_iter())[0];
    assert_eq!(Backend::fastest().verify(&[tallow_curve::Coin { key: &key(1), y, c: coins[4].c.0 }]), [true]);
}

#[test]
fn an_answer_that_contradicts_an_earlier_one_is_caught() {
    let after_clearing: [fn(&mut Rig) -> Verdict; 3] =
        [|rig| rig.sign(OWN, &key(2)), |rig| rig.refuse(OWN, 11001), |rig| rig.poll("UNSPENT")];
    for lie in after_clearing {
        let mut rig = Rig::new();
        rig.sign(OWN, &key(1));
        assert!(matches!(lie(&mut rig), Verdict::Broken(_)));
    }
    let mut rig = Rig::new();
    rig.refuse(OWN, 11001);
    assert!(matches!(rig.sign(OWN, &key(1)), Verdict::Broken(_)));
    assert!(matches!(Rig::new().refuse(OWN, 10001), Verdict::Broken(_)));
    assert!(matches!(Rig::new().refuse(OWN, 12003), Verdict::Broken(_)));
}

#[test]
fn two_winners_no_winner_and_a_false_proof_are_caught() {
    let [mut two, mut none, mut forged] = [(); 3].map(|()| Rig::new());
    for step in [OWN, RIVAL] {
        two.sign(step, &key(1));
        none.refuse(step, 11001);
    }
    forged.sign(OWN, &key(2));
    assert!(two.check().0.contains("two sets of outputs"));
    assert!(none.check().0.contains("every spend of it was refused"));
    assert!(forged.check().0.contains("DLEQ"));
}

/// Runs 100 payments a second for 10 s against a bank that answers at once whenever `is_up`.
fn follow(cut: std::ops::Range<Duration>, is_up: impl Fn(Duration) -> bool) -> Tally {
    play(Timetable { cut, ..timetable(2, TEN_SECONDS) }, |schedule, now| {
        while let Some(job) = is_up(now).then(|| send(schedule, 0, now)).flatten() {
            schedule.answered(job, Verdict::Cleared, now);
        }
    })
}

fn send(schedule: &mut Schedule, gateway: usize, now: Duration) -> Option<Job> {
    let mut job = schedule.next(Route::Kept(gateway), now)?;
    schedule.sent(&mut job, gateway, now);
    Some(job)
}

pub fn timetable(gateways: usize, duration: Duration) -> Timetable {
    Timetable {
        duration,
        patience: TEN_SECONDS,
        send_delay_max: None,
        cut: Duration::ZERO..Duration::ZERO,
        backlog_gap: Duration::from_millis(5),
        loses_replies: false,
        copies: 0,
        phone_share: 0.0,
        gateways,
        hedges_max: 5,
        hedge_after: LATE,
        is_polite: false,
    }
}

/// Runs 100 payments a second for 10 s, and calls `bank` each millisecond.
fn play(timetable: Timetable, mut bank: impl FnMut(&mut Schedule, Duration)) -> Tally {
    let supply = Arc::new(Supply::default());
    supply.fresh.lock().extend((0..11).map(|_| batch(100, Shape::OneCoin, Mix::default(), &Secrets::new(&[7; 32]))));
    let random = fastrand::Rng::with_seed(1);
    let arrivals = Arrivals::new(Pattern::Even, 100.0, random.clone());
    let mut schedule = Schedule::new(timetable, Arc::clone(&supply), arrivals, random);
    for now in (0..).map(Duration::from_millis) {
        schedule.advance(now);
        bank(&mut schedule, now);
        if schedule.is_finished() {
            break;
        }
    }
    let tally = std::mem::take(&mut schedule.tally);
    drop(schedule);
    assert_eq!(supply.fresh.lock().len() + supply.finished.lock().len(), 11);
    tally
}

#[test]
fn a_stall_is_charged_to_every_payment_that_fell_due_in_it() {
    let tally = follow(Duration::ZERO..Duration::ZERO, |now| now.as_secs() != 3);
    assert_eq!(tally.sum(|second| second.cleared), 1000);
    assert!((480.0..520.0).contains(&tally.seconds[&3].latency.quantile_ms(0.5)));
    assert!(tally.seconds[&4].latency.quantile_ms(1.0) < 2.0);
    assert_eq!(follow(Duration::ZERO..Duration::ZERO, |_| false).count(Count::Unanswered), 1000);
}

#[test]
fn a_storms_backlog_drains_at_its_own_pace_beside_new_payments() {
    let cut = Duration::from_secs(1)..Duration::from_secs(5);
    let tally = follow(cut.clone(), |now| !cut.contains(&now));
    assert!((295..305).contains(&tally.seconds[&5].cleared));
    assert!(tally.seconds[&5].latency.quantile_ms(1.0) < 2.0);
    assert!((tally.backlog_cleared_s - 7.0).abs() < 0.05);
}

/// load-10. Nothing is sent for a second of the storm, because the thread does not run, or because no link is free.
#[test]
fn a_storms_backlog_makes_up_for_the_generators_own_pause_and_not_for_the_banks() {
    let cut = Duration::from_secs(1)..Duration::from_secs(5);
    let cleared_s = [false, true].map(|is_banks| {
        let tally = play(Timetable { cut: cut.clone(), ..timetable(2, TEN_SECONDS) }, |schedule, now| {
            let is_paused = now.as_secs() == 5;
            if is_paused && is_banks {
                schedule.hold_backlog(now);
            }
            while let Some(job) = (!is_paused && !cut.contains(&now)).then(|| send(schedule, 0, now)).flatten() {
                schedule.answered(job, Verdict::Cleared, now);
            }
        });
        tally.backlog_cleared_s.round()
    });
    assert_eq!(cleared_s, [7.0, 8.0]);
}

/// load-10. Gateway 1 clears the payments of the first second, and gateway 0 the rest.
#[test]
fn a_dial_that_times_out_counts_only_against_a_gateway_that_has_cleared_nothing_meanwhile() {
    let mut are_up = None;
    play(timetable(2, TEN_SECONDS), |schedule, now| {
        let gateway = usize::from(now.as_secs() == 0);
        while let Some(job) = send(schedule, gateway, now) {
            schedule.answered(job, Verdict::Cleared, now);
        }
        if now == Duration::from_secs(9) {
            are_up = Some([0, 1].map(|gateway| {
                schedule.failed_to_connect(gateway, Duration::from_secs(2), now);
                schedule.gateways.is_up(gateway)
            }));
        }
    });
    assert_eq!(are_up, Some([true, false]));
}

/// load-10
#[test]
fn a_connection_leaves_its_gateway_for_a_failed_dial_or_a_long_silence_and_not_for_a_brief_one() {
    let random = fastrand::Rng::with_seed(1);
    let arrivals = Arrivals::new(Pattern::Even, 100.0, random.clone());
    let mut schedule = Schedule::new(timetable(2, TEN_SECONDS), Arc::default(), arrivals, random);
    schedule.gateways.note_down(0, Duration::ZERO);
    let cases = [(false, LEAVE_AFTER / 2), (true, LEAVE_AFTER / 2), (false, LEAVE_AFTER)];
    assert_eq!(cases.map(|(has_failed, now)| schedule.gateway_to_dial(0, has_failed, now)), [0, 1, 1]);
}

const LATE: Duration = Duration::from_millis(100);

/// Plays against two gateways, which take turns at new requests. Each answers at the time that `answer_at` gives.
fn play_two(late: Duration, answer_at: impl Fn(usize, Duration) -> Duration) -> Tally {
    let (mut held, mut turn) = (Vec::new(), 0);
    play(Timetable { hedge_after: late, ..timetable(2, TEN_SECONDS) }, |schedule, now| {
        for gateway in [turn, 1 - turn] {
            while let Some(job) = send(schedule, gateway, now) {
                held.push((answer_at(gateway, now), job));
                turn = 1 - gateway;
            }
        }
        for (.., job) in held.extract_if(.., |(answer_at, _)| *answer_at <= now) {
            schedule.answered(job, Verdict::Cleared, now);
        }
    })
}

#[test]
fn a_silent_gateways_requests_go_to_another_and_each_payment_counts_once() {
    let is_paused = |gateway, now: Duration| gateway == 0 && (2..4).contains(&now.as_secs());
    let tally = play_two(LATE, |gateway, now| if is_paused(gateway, now) { Duration::from_secs(4) } else { now });
    assert!((4..=6).contains(&tally.count(Count::Hedges)), "{:?}", tally.counts);
    let waits = &tally.latency[&Kind::Payment];
    assert_eq!((waits.count(), tally.count(Count::Unanswered)), (1000, 0));
    assert!(waits.quantile_ms(0.99) < 2.0 && waits.quantile_ms(1.0) < 105.0);
}

#[test]
fn hedges_stay_within_their_budget() {
    // Gateway 0 holds 50 requests when the first is late, and 200 more are paid at the other before it wakes.
    // Five hedges are saved up, and every ten answers earn one, the hedges' own included.
    let answer_at = |gateway, now: Duration| if gateway == 0 { now.max(Duration::from_secs(3)) } else { now };
    let tally = play_two(Duration::from_secs(1), answer_at);
    assert!((25..=28).contains(&tally.count(Count::Hedges)), "{:?}", tally.counts);
}

#[test]
fn a_bank_that_is_slow_or_stalled_everywhere_gets_no_hedges() {
    let slow = play_two(LATE, |_, now| now + Duration::from_millis(30 * now.as_secs()));
    let stalled = play_two(LATE, |_, now| if now.as_secs() == 3 { Duration::from_secs(4) } else { now });
    assert_eq!([slow, stalled].map(|tally| tally.count(Count::Hedges)), [0, 0]);
}

/// Gateway 0 holds the payment that falls due at 1 s, and gateway 1 holds its hedge. `then` gets both each millisecond,
/// for as long as it leaves them in place. Gateway 2 clears every other request at once.
fn play_hedged(
    timetable: Timetable,
    mut then: impl FnMut(&mut Schedule, &mut Option<Job>, &mut Option<Job>, Duration),
) -> Tally {
    let (mut original, mut hedge, mut has_begun, mut is_hedged) = (None, None, false, false);
    play(timetable, |schedule, now| {
        if now.as_secs() == 0 {
            let gateway = now.as_millis() as usize % 3;
            send(schedule, gateway, now).into_iter().for_each(|job| schedule.answered(job, Verdict::Cleared, now));
            return;
        } else if !has_begun {
            original = send(schedule, 0, now);
            has_begun = original.is_some();
        } else if is_hedged {
            then(schedule, &mut original, &mut hedge, now);
        } else if schedule.tally.count(Count::Hedges) == 1 {
            (hedge, is_hedged) = (send(schedule, 1, now), true);
            assert!(!hedge.as_ref().unwrap().is_first_attempt());
        }
        while let Some(job) = send(schedule, 2, now) {
            schedule.answered(job, Verdict::Cleared, now);
        }
    })
}

fn lose(schedule: &mut Schedule, job: &mut Option<Job>, now: Duration) {
    job.take().into_iter().for_each(|job| schedule.answered(job, Verdict::Again("lost".into()), now));
}

/// A hedge can go to another gateway of the same dead zone (tail-1).
#[test]
fn a_hedge_that_meets_silence_is_hedged_too() {
    let tally = play_hedged(timetable(3, TEN_SECONDS), |schedule, original, hedge, now| {
        if now.as_secs() == 5 {
            [original, hedge].into_iter().for_each(|job| lose(schedule, job, now));
        }
    });
    let waits = &tally.latency[&Kind::Payment];
    assert_eq!((waits.count(), tally.count(Count::Hedges), tally.count(Count::Unanswered)), (1000, 2, 0));
    assert!(waits.quantile_ms(1.0) < 205.0);
}

/// The original may hang for as long as its gateway's fault lasts (tail-1).
#[test]
fn a_hedge_that_fails_is_sent_again_while_the_original_hangs() {
    let tally = play_hedged(timetable(3, TEN_SECONDS), |schedule, original, hedge, now| {
        lose(schedule, if now.as_secs() == 5 { original } else { hedge }, now);
    });
    let waits = &tally.latency[&Kind::Payment];
    assert_eq!((waits.count(), tally.count(Count::Unanswered)), (1000, 0));
    assert!(waits.quantile_ms(1.0) < 500.0);
}

#[test]
fn a_payment_whose_hedge_gave_up_is_unanswered_and_is_timed_once() {
    let impatient = Timetable { patience: LATE, ..timetable(3, TEN_SECONDS) };
    let tally = play_hedged(impatient, |schedule, original, hedge, now| match now.as_secs() {
        1 => lose(schedule, hedge, now),
        2 => original.take().into_iter().for_each(|job| schedule.answered(job, Verdict::Cleared, now)),
        _ => {}
    });
    assert_eq!((tally.latency[&Kind::Payment].count(), tally.count(Count::Unanswered)), (1000, 1));
}

#[test]
fn only_a_polite_client_waits_for_retry_after() {
    let [rude, polite] = [false, true].map(|is_polite| {
        play(Timetable { is_polite, hedges_max: 0, ..timetable(1, TEN_SECONDS) }, |schedule, now| {
            while let Some(mut job) = send(schedule, 0, now) {
                job.retry_after = Duration::from_secs(2);
                let verdict = if now.as_secs() == 3 { Verdict::Again("shed".into()) } else { Verdict::Cleared };
                schedule.answered(job, verdict, now);
            }
        })
    });
    assert!(rude.sum(|second| second.failed) > 400 && rude.seconds[&3].latency.quantile_ms(0.5) < 1500.0);
    assert!(polite.sum(|second| second.failed) <= 101 && polite.seconds[&3].latency.quantile_ms(0.01) >= 2000.0);
}
