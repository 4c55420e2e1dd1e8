//! Tokens with so many keys and signatures that releases up to 0.3.0 refused them.

use tallow_cashu::Hex;
use tallow_cashu::lock::{Condition, Signers, Witness, secret_digest};
use tallow_cashu::token::Coin;
use tallow_curve::schnorr::SecretKey;
use tallow_wallet::Swap;

/// latch-1
#[test]
fn the_wallet_adds_its_signature_to_the_carried_ones_of_a_large_token() {
    let keys = [1, 2, 3, 4, 5].map(|byte| SecretKey::new(&[byte; 32]).unwrap());
    let payee = Signers { keys: keys.iter().map(|key| Hex(key.public())).collect(), needed: 3 };
    let secret = Condition { payee, ..Condition::to_key(Hex(keys[0].public())) }.to_secret(&[7; 32]).unwrap();
    let witness = Some(Witness::new(&secret_digest(&secret), &[&keys[1], &keys[2]], None).to_json());
    let coin = Coin { secret, witness, ..crate::Bank::new(0).issue(1).coins.remove(0) };
    let coins = vec![coin; 274];
    let opens = |coins, own: usize| Swap::unlocking(coins, Vec::new(), &[&keys[own]]).is_ok();
    assert!(opens(&coins[1..], 0) && opens(&coins, 4));
    assert!(opens(&coins, 0), "a good token is called unusable");
}

/// hasp-1
#[test]
fn the_wallet_adds_its_signature_to_a_refund_whose_keys_are_payees_in_another_order() {
    let keys = [1, 2, 3, 4, 5].map(|byte| SecretKey::new(&[byte; 32]).unwrap());
    let signers =
        |places: &[usize], needed| Signers { keys: places.iter().map(|it| Hex(keys[*it].public())).collect(), needed };
    let (payee, refund) = (signers(&[0, 1, 2, 3, 4], 4), signers(&[3, 2, 1], 2));
    let lock = Condition { hash: None, payee, locktime: Some(9), refund, sig_all: false };
    let secret = lock.to_secret(&[7; 32]).unwrap();
    let witness = Some(Witness::new(&secret_digest(&secret), &[&keys[3]], None).to_json());
    let coin = Coin { secret, witness, ..crate::Bank::new(0).issue(1).coins.remove(0) };
    let opens = |count| Swap::unlocking(&vec![coin.clone(); count], Vec::new(), &[&keys[1]]).is_ok();
    assert!(opens(1));
    assert!(opens(274), "a good token is called unusable");
}

/// witness-8
#[test]
fn a_token_whose_lock_needs_eight_signatures_is_usable() {
    let keys = [1, 2, 3, 4, 5, 6, 7, 8].map(|byte| SecretKey::new(&[byte; 32]).unwrap());
    let opens = |needed: usize| {
        let payee = Signers { keys: keys.iter().map(|key| Hex(key.public())).collect(), needed };
        let secret = Condition { payee, ..Condition::to_key(Hex(keys[0].public())) }.to_secret(&[7; 32]).unwrap();
        let witness = Some(Witness::new(&secret_digest(&secret), &Vec::from_iter(&keys[1..needed]), None).to_json());
        let coin = Coin { secret, witness, ..crate::Bank::new(0).issue(1).coins.remove(0) };
        Swap::unlocking(&[coin], Vec::new(), &[&keys[0]]).is_ok()
    };
    assert_eq!([7, 8].map(opens), [true; 2]);
}
