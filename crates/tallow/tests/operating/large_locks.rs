//! The longest witnesses, on their way through the log, the feed and the stores.

use crate::bank::Bank;
use tallow_cashu::limits::{ARRAY_ITEMS_MAX, WITNESS_BYTES_MAX};
use tallow_cashu::lock::{self, Condition, Signers};
use tallow_cashu::{Hex, StatusRequest, SwapRequest, SwapResponse};
use tallow_client::{Output, Swap, random, serial};
use tallow_curve::schnorr::SecretKey;

/// witness-8
#[test]
fn the_largest_swap_with_the_longest_witnesses_clears_and_outlives_a_restart() {
    let mut bank = Bank::start(&[]);
    let client = bank.client();
    let keyset = client.active_keyset().into_result().unwrap();
    let (id, total) = (keyset.info.id, ARRAY_ITEMS_MAX as u64);
    let keys: Vec<_> = (1..=12).map(|n| SecretKey::new(&[n; 32]).unwrap()).collect();
    let lock = |index| {
        let keys: Vec<_> = keys.iter().take(if index == 0 { 12 } else { 1 }).map(|key| Hex(key.public())).collect();
        let condition =
            Condition { payee: Signers { needed: keys.len(), keys: keys.clone() }, ..Condition::to_key(keys[0]) };
        Output::new(id, 1, condition.to_secret(&lock::bind_nonce(random(), &id, 1)).unwrap(), random())
    };
    let locking =
        Swap { outputs: (0..total).map(lock).collect(), ..Swap::exchange(&bank.issue(total), id, total, random) };
    let coins = client.swap(&locking, &keyset).into_result().unwrap();

    let mut swap = Swap::exchange(&coins, id, total, random).request();
    let SwapRequest { inputs, outputs, .. } = &mut swap;
    lock::sign(inputs, outputs, None, &Vec::from_iter(&keys), None).unwrap();
    inputs.iter_mut().flat_map(|it| &mut it.witness).for_each(|text| *text = format!("{text:WITNESS_BYTES_MAX$}"));
    let first: SwapResponse = client.post("/v1/swap", &swap).into_result().unwrap();

    bank.run(&["audit"]);
    bank.stop();
    bank.restart(&[]);
    let ys = swap.inputs.iter().map(|input| serial(&input.secret)).collect();
    let states = bank.client().status(&StatusRequest { ys, keyset: None, receipts: true }).into_result().unwrap();
    let witnesses = states.into_iter().map(|state| state.unwrap().receipt.unwrap().witness);
    assert!(witnesses.eq(swap.inputs.iter().map(|input| input.witness.clone())));
    assert_eq!(bank.client().post("/v1/swap", &swap).into_result(), Ok(first));
    bank.run(&["audit"]);
}
