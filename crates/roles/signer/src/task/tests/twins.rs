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

/// A coin of 8 under the first keyset whose lock names both, and the same secret at another keyset and amount.
fn bound_and_twin(rig: &Rig, sig_all: bool, epoch: EpochNumber, amount: u64) -> [Operation; 2] {
    let condition = Condition { sig_all, ..Condition::to_key(Hex(payee().public())) };
    let secret = condition.to_secret(&lock::bind_nonce([7; 32], &rig.keyset(1), 8)).unwrap();
    [rig.coin(&secret, 8), rig.coin_of(epoch, &secret, amount)].map(|coin| {
        let Swap(mut swap) = spend(rig, &[&coin]) else { unreachable!() };
        // A stock wallet signs for either.
        let all = lock::Spend { inputs: &swap.inputs, outputs: &swap.outputs, quote: None }.digest();
        let digest = if sig_all { all } else { lock::secret_digest(&secret) };
        swap.inputs[0].witness = Some(lock::Witness::new(&digest, &[&payee()], None).to_json());
        Swap(swap)
    })
}

/// twin-1
#[test]
fn a_twin_cannot_use_up_a_lock_that_names_its_coin() {
    for (sig_all, epoch, amount) in [(false, 1, 1), (false, 2, 1), (false, 2, 8), (true, 1, 1), (true, 2, 1)] {
        let mut rig = Rig::new();
        let [real, twin] = bound_and_twin(&rig, sig_all, epoch, amount);
        assert_eq!(code(rig.run(twin.clone())), Code::ProofInvalid);
        assert!(matches!(rig.run(real), Outcome::Swapped(_)));
        assert!(matches!(rig.run(twin), Outcome::Refused(_)));
    }
}

/// A SIG_ALL message covers the bank's signature, so this twin can open to a stock wallet and harm nobody (twin-1, ledger-3).
#[test]
fn a_sig_all_twin_of_the_same_amount_neither_opens_nor_uses_up_the_coin_that_is_named() {
    for is_twin_first in [false, true] {
        let mut rig = Rig::new();
        let [Swap(mut first), Swap(mut second)] = bound_and_twin(&rig, true, 2, 8) else { unreachable!() };
        if is_twin_first {
            std::mem::swap(&mut first, &mut second);
        }
        // Both have the same outputs, so only the bank's signature tells their messages apart.
        let mut stolen = second.clone();
        stolen.inputs[0].witness.clone_from(&first.inputs[0].witness);
        assert_eq!(code(rig.run(Swap(stolen))), Code::ProofInvalid);
        assert!(matches!(rig.run(Swap(first)), Outcome::Swapped(_)));

        second.outputs = vec![rig.output("another", 8)];
        lock::sign(&mut second.inputs, &second.outputs, None, &[&payee()], None).unwrap();
        assert!(matches!(rig.run(Swap(second)), Outcome::Swapped(_)));
    }
}

#[test]
fn a_lock_that_names_its_coin_is_looked_up_under_no_other_keyset() {
    let rig = Rig::new();
    let [bound, _] = bound_and_twin(&rig, false, 2, 1);
    let searches = |operation| {
        let (_, Need::Read(lookups, _)) = rig.start(operation) else { panic!("a spend begins with a read") };
        lookups.iter().filter(|lookup| lookup.scope == Scope::AllSerials).count()
    };
    assert_eq!([bound, spend(&rig, &[&locked_twins(&rig)[0]])].map(searches), [0, 1]);
}

#[test]
fn each_input_under_sig_all_must_be_the_coin_that_its_lock_names() {
    let condition = Condition { sig_all: true, ..Condition::to_key(Hex(payee().public())) };
    for (second, clears) in [(4, true), (1, false)] {
        let mut rig = Rig::new();
        let secret = |amount| condition.to_secret(&lock::bind_nonce([7; 32], &rig.keyset(1), amount)).unwrap();
        let Swap(mut swap) = spend(&rig, &[&rig.coin(&secret(8), 8), &rig.coin(&secret(4), second)]) else { panic!() };
        let digest = lock::Spend { inputs: &swap.inputs, outputs: &swap.outputs, quote: None }.digest();
        swap.inputs[0].witness = Some(lock::Witness::new(&digest, &[&payee()], None).to_json());
        assert_eq!(matches!(rig.run(Swap(swap)), Outcome::Swapped(_)), clears);
    }
}
