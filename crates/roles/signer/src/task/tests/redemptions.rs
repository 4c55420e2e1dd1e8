//! Expired coins that the treasury redeems.

use super::*;
use crate::task::spend::deal::Deal;
use tallow_cashu::lock::{self, Condition};
use tallow_cashu::treasury::Redemption;
use tallow_cashu::{StatusRequest, side_digest};

const EXPIRED_AT: Position = 60;

fn serial(coin: &Proof) -> tallow_cashu::Point {
    Hex(wallet::hash_to_curve(coin.secret.as_bytes()))
}

impl Rig {
    pub(super) fn expire(&mut self) {
        self.pass(self.view.epochs[0].expires_at - fixture::START, EXPIRED_AT);
    }

    fn new_output(&self, secret: &str, amount: u64) -> BlindedMessage {
        BlindedMessage { id: self.keyset(self.view.active_epoch().number), ..self.output(secret, amount) }
    }

    fn redeem_as(&self, key: &schnorr::SecretKey, coin: &Proof, to: &str) -> Operation {
        let output = self.new_output(to, coin.amount);
        let sides =
            [(coin.id, coin.amount, serial(coin)), (output.id, output.amount, output.b)].map(|it| side_digest([it]));
        let digest =
            Redemption::digest(&self.view.charter.receipt_key, &Redemption::spend_id(&sides[0], &sides[1]), false);
        let (inputs, outputs, signature) = (vec![coin.clone()], vec![output], Hex(key.sign(&digest.0)));
        deposits::call(Call::Redeem(Redemption { inputs, outputs, again: false, signature }))
    }

    /// The same redemption as a repeat. Unless `is_signed`, the signature is still that of the first.
    fn repeat(&self, first: &Operation, is_signed: bool) -> Operation {
        let Some(Deal::Redemption(first)) = Deal::of(first) else { unreachable!() };
        let ([coin], [output]) = (&first.inputs[..], &first.outputs[..]) else { unreachable!() };
        let sides =
            [(coin.id, coin.amount, serial(coin)), (output.id, output.amount, output.b)].map(|it| side_digest([it]));
        let spend = Redemption::spend_id(&sides[0], &sides[1]);
        let signature =
            Hex(self.treasury.sign(&Redemption::digest(&self.view.charter.receipt_key, &spend, is_signed).0));
        deposits::call(Call::Redeem(Redemption { again: true, signature, ..first.clone() }))
    }

    pub(super) fn redeem(&mut self, coin: &Proof, to: &str) -> Outcome {
        self.run(self.redeem_as(&self.treasury, coin, to))
    }
}

fn status(coin: &Proof, keyset: Option<KeysetId>) -> Operation {
    Operation::Status(StatusRequest { ys: vec![serial(coin)], keyset, receipts: true })
}

#[test]
fn an_expired_coin_is_redeemed_once_and_is_then_spent() {
    let mut rig = Rig::new();
    let coin = rig.coin("a", 8);
    assert_eq!(rig.redeem(&coin, "b"), Outcome::Unknown(Doubt::NotExpired));
    rig.expire();
    assert_eq!(rig.run(status(&coin, Some(coin.id))), Outcome::Status(vec![None]));
    let first = rig.redeem(&coin, "b");
    assert!(matches!(first, Outcome::Swapped(_)) && rig.redeem(&coin, "b") == first, "{first:?}");
    assert_eq!(code(rig.redeem(&coin, "c")), Code::AlreadySpent);
    for keyset in [None, Some(coin.id)] {
        let Outcome::Status(states) = rig.run(status(&coin, keyset)) else { panic!("status gives states") };
        assert_eq!(states[0].as_ref().and_then(|spent| spent.receipt.as_ref()).map(|it| it.id), Some(coin.id));
    }
}

#[test]
fn spent_needs_no_leader_in_an_expired_keyset() {
    let mut rig = Rig::new();
    let coin = rig.coin("a", 8);
    rig.run(Operation::Swap(rig.swap("a", "b")));
    rig.expire();
    let (mut task, read) = rig.start(status(&coin, Some(coin.id)));
    assert!(matches!(rig.give(&mut task, rig.read(&read, &[])), Need::Reply(_)), "a spent coin waits for the leader");
}

#[test]
fn a_status_query_that_began_before_the_expiry_finds_the_redemption() {
    let mut rig = Rig::new();
    let coin = rig.coin("a", 8);
    let (mut task, need) = rig.start(status(&coin, Some(coin.id)));
    rig.expire();
    rig.redeem(&coin, "b");
    assert!(matches!(rig.finish(&mut task, need), Outcome::Status(states) if states[0].is_some()));
}

#[test]
fn a_spent_coin_is_not_redeemed_on_the_word_of_a_store_from_before_the_expiry() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("a", "b")));
    rig.expire();
    let (mut task, need) = rig.start(rig.redeem_as(&rig.treasury, &rig.coin("a", 8), "c"));
    let need = rig.give(&mut task, rig.read(&need, &[0, 1, 2]));
    assert!(matches!(need, Need::Read(_, position) if position >= EXPIRED_AT), "{need:?}");
    assert_eq!(code(rig.finish(&mut task, need)), Code::AlreadySpent);
}

#[test]
fn in_an_archived_keyset_only_a_coin_without_a_tombstone_is_redeemed() {
    for (answer, is_redeemed) in [(Answer::Archived, true), (Answer::Tombstone, false)] {
        let mut rig = Rig::new();
        rig.expire();
        let (mut task, mut need) = rig.start(rig.redeem_as(&rig.treasury, &rig.coin("a", 8), "b"));
        while matches!(need, Need::Read(..) | Need::Refresh) {
            let answers = smallvec::smallvec![Answer::Absent, Answer::Absent, answer.clone()];
            let read = Progress::Read(Reading { answers, absent_at: NOW, found_by: NOW });
            need = rig.give(&mut task, if matches!(need, Need::Refresh) { Progress::Refreshed(NOW) } else { read });
        }
        assert_eq!(matches!(rig.finish(&mut task, need), Outcome::Swapped(_)), is_redeemed);
    }
}

#[test]
fn a_redemption_needs_the_treasury_a_genuine_coin_and_a_keyset_that_is_neither_frozen_nor_revoked() {
    let mut rig = Rig::new();
    let (coin, stranger) = (rig.coin("a", 8), schnorr::SecretKey::new(&[6; 32]).unwrap());
    rig.expire();
    assert!(matches!(rig.run(rig.redeem_as(&stranger, &coin, "b")), Outcome::Unauthorized(_)));
    let Operation::Treasury(mut diverted) = rig.redeem_as(&rig.treasury, &coin, "b") else { unreachable!() };
    let Call::Redeem(Redemption { outputs, .. }) = &mut *diverted else { unreachable!() };
    outputs[0] = rig.new_output("thief", 8);
    assert!(matches!(rig.run(Operation::Treasury(diverted)), Outcome::Unauthorized(_)));
    assert_eq!(code(rig.redeem(&Proof { amount: 16, ..coin.clone() }, "b")), Code::ProofInvalid);
    assert_eq!(code(rig.redeem(&Proof { backing: Backing::Note(Hex([0; 64])), ..coin.clone() }, "b")), Code::Malformed);
    rig.apply(EXPIRED_AT + 1, &Command::Freeze { epoch: 1, frozen: true });
    assert_eq!(rig.redeem(&coin, "b"), Outcome::Unknown(Doubt::Frozen));
    rig.reseed();
    rig.revoke();
    assert_eq!(code(rig.redeem(&coin, "b")), Code::KeysetRevoked);
    assert!(rig.records.is_empty());
}

/// After a theft the operator freezes what `tallow status` lists, which leaves out archived keysets (ember-3).
#[test]
fn a_freeze_of_any_keyset_stops_every_redemption() {
    let mut rig = Rig::new();
    let coin = rig.coin("a", 8);
    rig.expire();
    let epoch = rig.view.epochs.last().unwrap().number;
    rig.apply(EXPIRED_AT + 1, &Command::Freeze { epoch, frozen: true });
    assert_eq!(rig.redeem(&coin, "b"), Outcome::Unknown(Doubt::Frozen));
    rig.apply(EXPIRED_AT + 2, &Command::Freeze { epoch, frozen: false });
    assert!(matches!(rig.redeem(&coin, "b"), Outcome::Swapped(_)));
}

#[test]
fn a_locked_secret_needs_its_witness_and_is_opened_once_whichever_twin_is_redeemed() {
    let payee = schnorr::SecretKey::new(&[5; 32]).unwrap();
    let secret = Condition::to_key(Hex(payee.public())).to_secret(&[7; 32]).unwrap();
    for redeems_first in [true, false] {
        let mut rig = Rig::new();
        rig.expire();
        let mut twins = [rig.coin(&secret, 8), rig.coin_of(rig.view.active_epoch().number, &secret, 1)];
        assert_eq!(code(rig.redeem(&twins[0], "b")), Code::ProofInvalid);
        twins.chunks_mut(1).for_each(|coin| lock::sign(coin, &[], None, &[&payee], None).unwrap());
        let swap = |coin: &Proof, rig: &Rig| {
            let outputs = vec![rig.new_output("c", coin.amount)];
            Operation::Swap(SwapRequest { inputs: vec![coin.clone()], outputs, sale: None })
        };
        let mut spends = [swap(&twins[1], &rig), rig.redeem_as(&rig.treasury, &twins[0], "b")];
        spends.rotate_left(redeems_first.into());
        let [first, second] = spends.map(|spend| rig.run(spend));
        assert!(matches!(first, Outcome::Swapped(_)) && code(second) == Code::ProofInvalid);
        if redeems_first {
            assert_eq!(code(rig.run(swap(&twins[0], &rig))), Code::AlreadySpent);
        }
    }
}

/// Otherwise its coin would stay unspent, and could be redeemed a second time (ebb-2).
#[test]
fn a_lost_redemption_is_recorded_again_though_its_new_coins_keyset_has_stopped_signing() {
    let mut rig = Rig::new();
    let coin = rig.coin("a", 8);
    rig.expire();
    let request = rig.redeem_as(&rig.treasury, &coin, "b");
    let first = rig.run(request.clone());
    rig.records.clear();
    rig.view.generation.number += 1;
    rig.pass(rig.view.active_epoch().ends_at + 5 - fixture::START, EXPIRED_AT + 1);
    assert_eq!(code(rig.run(request.clone())), Code::KeysetInactive);

    assert!(matches!(rig.run(rig.repeat(&request, false)), Outcome::Unauthorized(_)));
    let pause = |paused| Command::Pause { service: tallow_protocol::Service::Payments, paused };
    rig.apply(EXPIRED_AT + 2, &pause(true));
    assert!(matches!(rig.run(rig.repeat(&request, true)), Outcome::Unknown(Doubt::Restricted(_))));
    rig.apply(EXPIRED_AT + 3, &pause(false));
    assert_eq!(rig.run(rig.repeat(&request, true)), first);
    assert_eq!(code(rig.redeem(&coin, "c")), Code::AlreadySpent);
}
