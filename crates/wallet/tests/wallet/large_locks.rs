//! Tokens with so many keys and signatures that their order matters.

use tallow_cashu::Hex;
use tallow_cashu::lock::{Condition, SIGNATURE_CHECKS_MAX, Signers, Witness, secret_digest};
use tallow_cashu::token::Coin;
use tallow_curve::schnorr::SecretKey;
use tallow_wallet::Swap;

/// latch-1
#[test]
fn the_wallet_puts_its_signature_among_the_carried_ones_in_key_order() {
    let keys = [1, 2, 3, 4, 5].map(|byte| SecretKey::new(&[byte; 32]).unwrap());
    let payee = Signers { keys: keys.iter().map(|key| Hex(key.public())).collect(), needed: 3 };
    let secret = Condition { payee, ..Condition::to_key(Hex(keys[0].public())) }.to_secret(&[7; 32]).unwrap();
    let witness = Some(Witness::new(&secret_digest(&secret), &[&keys[1], &keys[2]], None).to_json());
    let coin = Coin { secret, witness, ..crate::Bank::new(0).issue(1).coins.remove(0) };
    let coins = vec![coin; SIGNATURE_CHECKS_MAX / 15 + 1];
    let opens = |coins, own: usize| Swap::unlocking(coins, Vec::new(), &[&keys[own]]).is_ok();
    assert!(opens(&coins[1..], 0) && opens(&coins, 4));
    assert!(opens(&coins, 0), "a good token is called unusable");
}
