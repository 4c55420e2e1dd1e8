//! One locked secret under two keysets. A witness signs the secret alone, so it would open both coins.

use super::*;
use Operation::Swap;
use tallow_cashu::lock::{self, Condition};

fn payee() -> schnorr::SecretKey {
    schnorr::SecretKey::new(&[5; 32]).unwrap()
}

/// Coins of 1 and of 8 with one secret, under the second and the first keyset.
fn twins(rig: &Rig, secret: &str) -> [Proof; 2] {
    [rig.coin_of(2, secret, 1), rig.coin_of(1, secret, 8)]
}

fn locked_twins(rig: &Rig) -> [Proof; 2] {
    let mut twins = twins(rig, &Condition::to_key(Hex(payee().public())).to_secret(&[7; 32]).unwrap());
    lock::sign(&mut twins[..1], &[], None, &[&payee()], None).unwrap();
    twins[1].witness = twins[0].witness.clone();
    twins
}

fn spend(rig: &Rig, coins: &[&Proof]) -> Operation {
    let outputs = coins.iter().map(|coin| rig.output(&format!("for {}", coin.amount), coin.amount)).collect();
    Swap(SwapRequest { inputs: coins.iter().copied().cloned().collect(), outputs, sale: None })
}

/// wallet-13, wallet-14, wallet-5
#[test]
fn a_published_witness_opens_no_second_coin() {
    let mut rig = Rig::new();
    let [cheap, dear] = locked_twins(&rig);
    let first = rig.run(spend(&rig, &[&cheap]));
    assert!(matches!(first, Outcome::Swapped(_)));
    assert_eq!(code(rig.run(spend(&rig, &[&dear]))), Code::ProofInvalid);
    assert_eq!(rig.run(spend(&rig, &[&cheap])), first);
}

/// wallet-13
#[test]
fn a_twin_whose_keyset_is_archived_still_counts() {
    let mut rig = Rig::new();
    let (mut task, mut need) = rig.start(spend(&rig, &[&locked_twins(&rig)[1]]));
    while let Need::Read(lookups, _) = &need {
        let answer = |it: &Lookup| if it.scope == Scope::AllSerials { Answer::Tombstone } else { Answer::Absent };
        let reading = Reading { answers: lookups.iter().map(answer).collect(), absent_at: NOW, found_by: NOW };
        need = rig.give(&mut task, Progress::Read(reading));
        if matches!(need, Need::Refresh) {
            need = rig.give(&mut task, Progress::Refreshed(NOW));
        }
    }
    assert_eq!(code(rig.finish(&mut task, need)), Code::ProofInvalid);
}

#[test]
fn locked_twins_are_not_spent_together_or_in_a_race() {
    let mut rig = Rig::new();
    let [cheap, dear] = locked_twins(&rig);
    assert_eq!(code(rig.run(spend(&rig, &[&cheap, &dear]))), Code::ProofInvalid);

    let (mut task, read) = rig.start(spend(&rig, &[&dear]));
    assert!(matches!(rig.give(&mut task, rig.read(&read, &[])), Need::Claim(..)));
    rig.run(spend(&rig, &[&cheap]));
    let again = rig.give(&mut task, Progress::Claimed(Claimed::ReadAgain(NOW)));
    assert_eq!(code(rig.finish(&mut task, again)), Code::ProofInvalid);
}

#[test]
fn a_retry_is_not_taken_for_its_own_twin() {
    let mut rig = Rig::new();
    let swap = spend(&rig, &[&locked_twins(&rig)[0]]);
    let first = rig.run(swap.clone());
    let (mut task, read) = rig.start(swap);
    let again = rig.give(&mut task, rig.read(&read, &[0, 1]));
    assert_eq!(rig.finish(&mut task, again), first);
}

#[test]
fn twins_that_an_earlier_release_stored_are_still_retried() {
    let mut rig = Rig::new();
    let swaps = locked_twins(&rig).map(|coin| spend(&rig, &[&coin]));
    let first = rig.run(swaps[0].clone());
    let hidden = std::mem::take(&mut rig.records);
    let second = rig.run(swaps[1].clone());
    rig.records.extend(hidden);
    assert!(matches!(second, Outcome::Swapped(_)));
    assert_eq!(swaps.map(|swap| rig.run(swap)), [first, second]);
}

#[test]
fn plain_twins_are_two_coins() {
    let mut rig = Rig::new();
    for coin in twins(&rig, "a") {
        assert!(matches!(rig.run(spend(&rig, &[&coin])), Outcome::Swapped(_)));
    }
}
