//! The checks that need a whole batch's answers, curve arithmetic, or more questions to the bank.

use crate::bank::Bank;
use crate::batch::{Batch, Spend, State, Step};
use crate::coins::{Coin, amount};
use crate::judge::Verdict;
use crate::keysets::Keysets;
use crate::render::render;
use crate::tally::{Count, Kind, Tally};
use std::iter::repeat;
use std::time::Duration;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::{SpendId, StatusRequest, side_digest};
use tallow_curve::{Backend, Proven};
use tallow_wallet::Outcome;

/// Checks who won each payment and every proof. Returns the spends that won, and the coins that can be spent next.
pub fn check_answers(batch: &Batch, keysets: &Keysets, tally: &mut Tally) -> (Vec<u32>, Vec<Coin>) {
    let (mut winners, mut coins) = (Vec::new(), Vec::with_capacity(batch.inputs.len()));
    let mut first = 0;
    for rivals in batch.spends.chunk_by(|a, b| a.payment == b.payment) {
        let count = |state| rivals.iter().filter(|spend| spend.state == state).count();
        let payment = rivals[0].payment;
        if count(State::Unsent) == rivals.len() {
            coins.extend(batch.inputs[batch.input_span(first)].iter().filter(|_| batch.locked(first).is_none()));
        } else if count(State::Cleared) > 1 {
            tally.broken("a coin was honoured for two sets of outputs");
        } else if count(State::Cleared) + count(State::InDoubt) == 0 && batch.seen_spent[payment as usize].is_some() {
            tally.broken("a coin is spent, but every spend of it was refused");
        }
        winners
            .extend((first..).zip(rivals).filter(|(_, spend)| spend.state == State::Cleared).map(|(index, _)| index));
        first += rivals.len() as u32;
    }

    let places_of = |&spend: &u32| batch.output_span(spend).zip(repeat(output_keyset(&batch.spends[spend as usize])));
    let places = || winners.iter().flat_map(places_of);
    let bs = Backend::fastest().parse(&places().map(|(place, _)| batch.outputs[place].0).collect::<Vec<_>>());
    let cs = Backend::fastest().parse(&places().map(|(place, _)| batch.signatures[place].c).collect::<Vec<_>>());
    let claim = |(((place, keyset), b), c): (((usize, u32), Option<_>), Option<_>)| {
        let (public, signed) = (keysets.get(keyset).keys[usize::from(batch.exponents[place])], batch.signatures[place]);
        Some(Proven { public, b: b?, c: c?, e: signed.e, s: signed.s })
    };
    let proofs: Option<Vec<_>> = places().zip(bs).zip(cs).map(claim).collect();
    if proofs.is_some_and(|proofs| Backend::fastest().verify_proofs(&proofs).into_iter().all(|holds| holds)) {
        tally.add(Count::ProofsVerified, places().count() as u64);
        coins.extend(places().map(|(place, keyset)| Coin {
            secret: batch.first_secret + place as u64,
            keyset,
            exponent: batch.exponents[place],
            c: tallow_cashu::Hex(batch.signatures[place].c),
        }));
    } else {
        tally.broken("a signature's DLEQ proof does not verify");
    }
    (winners, coins)
}

/// Asks the bank about every coin that a winner spent. Each must be spent, and by that spend if the bank says by which.
pub fn audit(batch: &Batch, winners: &[u32], bank: &Bank, tally: &mut Tally) {
    let inputs = |spend: u32| &batch.inputs[batch.input_span(spend)];
    let ys: Vec<_> = winners.iter().flat_map(|&spend| &batch.serials[batch.input_span(spend)]).copied().collect();
    let mut states = Vec::new();
    for ys in ys.chunks(ARRAY_ITEMS_MAX) {
        match bank.client.status(&StatusRequest { ys: ys.into(), keyset: None, receipts: false }) {
            Outcome::Cleared(more) => states.extend(more),
            Outcome::Refused(refused) => return tally.broken(format!("a status query was refused: {refused}")),
            Outcome::Unknown(_) => return tally.add(Count::Unanswered, 1),
        }
    }
    let item = |keyset, exponent, point| (bank.keysets.get(keyset).keyset.info.id, amount(exponent), point);
    let mut done = 0;
    for &spend in winners {
        let (ys, states) = (&ys[done..][..inputs(spend).len()], &states[done..]);
        done += ys.len();
        let keyset = output_keyset(&batch.spends[spend as usize]);
        let outputs = batch.output_span(spend).map(|place| item(keyset, batch.exponents[place], batch.outputs[place]));
        let coins = inputs(spend).iter().zip(ys).map(|(coin, y)| item(coin.keyset, coin.exponent, *y));
        let id = SpendId::new(&side_digest(coins), &side_digest(outputs));
        for (y, state) in ys.iter().zip(states) {
            match state {
                None => tally.broken("a coin that cleared later read as not spent"),
                Some(spent) if spent.spent_by.is_some_and(|by| by != id.spent_by(y)) => {
                    tally.broken("status names another spend than the one that cleared");
                }
                Some(_) => {}
            }
        }
    }
    tally.add(Count::CoinsAudited, states.len() as u64);
}

/// Sends a spend once more, long after it cleared.
pub fn retry_late(batch: &mut Batch, spend: u32, bank: &Bank, tally: &mut Tally) {
    let attempt = batch.begin(Step { kind: Kind::Retry, spend }, bank.keysets.active());
    let mut body = Vec::new();
    let path = render(batch, &attempt, &bank.secrets, &bank.keysets, &mut body);
    let Ok((status, reply)) = bank.client.attempt(path, Some(&body), Duration::MAX) else { return };
    match batch.judge(&attempt, status, &reply, &bank.keysets) {
        Verdict::Broken(promise) => tally.broken(promise),
        Verdict::Consistent => tally.add(Count::LateRetries, 1),
        Verdict::Cleared | Verdict::Expired | Verdict::Again(_) => {}
    }
}

fn output_keyset(spend: &Spend) -> u32 {
    spend.keyset.expect("a spend that cleared was sent")
}
