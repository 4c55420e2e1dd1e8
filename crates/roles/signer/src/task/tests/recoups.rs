//! What changes at a revocation.

use super::*;
use tallow_cashu::treasury::{MarkQuery, SignedMark};
use tallow_protocol::VOUCHERS;

impl Rig {
    pub(super) fn reseed(&mut self) {
        self.apply(10, &Command::Reseed(seed_fingerprint(&[5; 32])));
    }

    pub(super) fn revoke(&mut self) {
        let keep = self.view.active_epoch().seed;
        self.apply(50, &Command::Revoke { keep, receipt_key: self.tools.secrets.receipt_key_of(keep).unwrap() });
    }

    /// Swaps a coin for an output of the new seed, with or without the factor that [`Rig::output`] uses.
    pub(super) fn swap_across(&self, from: &str, to: &str, has_factor: bool) -> Operation {
        let mut swap = self.swap(from, to);
        swap.outputs[0].id = self.keyset(self.view.active_epoch().number);
        if has_factor {
            swap.inputs[0].backing = Backing::Recoup { c: *swap.inputs[0].backing.coin().unwrap(), r: Hex([9; 32]) };
        }
        Operation::Swap(swap)
    }
}

#[test]
fn a_spend_from_before_the_revocation_is_not_refused_on_the_word_of_a_lagging_store() {
    let mut rig = Rig::new();
    rig.reseed();
    let first = rig.run(rig.swap_across("a", "b", false));
    rig.revoke();
    let (mut task, need) = rig.start(rig.swap_across("a", "b", false));
    let need = rig.give(&mut task, rig.read(&need, &[0, 1]));
    assert!(matches!(first, Outcome::Swapped(_)) && rig.finish(&mut task, need) == first);
}

#[test]
fn a_recoup_has_a_voucher_and_its_retry_needs_no_factor() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("a", "b")));
    rig.reseed();
    rig.revoke();
    assert_eq!(code(rig.run(rig.swap_across("b", "c", false))), Code::KeysetRevoked);
    assert_eq!(code(rig.run(rig.swap_across("forged", "c", true))), Code::ProofInvalid);
    let recouped = rig.run(rig.swap_across("b", "c", true));
    assert!(matches!(recouped, Outcome::Swapped(_)) && rig.run(rig.swap_across("b", "c", false)) == recouped);
    assert_eq!(rig.records.iter().filter(|record| record.epoch == VOUCHERS).count(), 1);
}

/// The treasury's query, with a mark that this key of the bank has signed.
fn showing(seen: &LastSeen, key: tallow_cashu::Point, rig: &Rig) -> Operation {
    let mark = SignedMark::encode(seen);
    let signature = Hex(rig.tools.secrets.receipt_secret(&key).unwrap().sign(&SignedMark::digest(&mark).0));
    let seen = Some(SignedMark { mark, signature });
    let signature = Hex(rig.treasury.sign(&MarkQuery::digest(&rig.view.charter.receipt_key, seen.as_ref()).0));
    Operation::Treasury(Call::Mark(MarkQuery { seen, challenge: None, signature }).into())
}

/// tape-5. The signer hears of the revocation only by its refresh.
#[test]
fn a_mark_under_a_revoked_key_is_no_evidence_and_one_under_a_later_key_is() {
    for is_revoked in [false, true] {
        let mut rig = Rig::new();
        rig.reseed();
        let later = rig.tools.secrets.receipt_key_of(rig.view.active_epoch().seed).unwrap();
        let (mut task, need) = rig.start(showing(&LastSeen::default(), rig.tools.secrets.receipt_key(), &rig));
        assert!(matches!(need, Need::Refresh), "an old view took a thief's mark for evidence");
        if is_revoked {
            rig.revoke();
        }
        assert_eq!(matches!(rig.give(&mut task, Progress::Refreshed(NOW)), Need::Show(_)), !is_revoked);
        assert!(matches!(rig.start(showing(&LastSeen::default(), later, &rig)).1, Need::Show(_)));
    }
}

/// tape-5
#[test]
fn a_signer_that_has_just_started_signs_no_receipt_with_a_key_that_may_be_revoked() {
    let mut rig = Rig::new();
    rig.is_synced = false;
    let request = tallow_cashu::StatusRequest { ys: vec![rig.output("a", 1).b], keyset: None, receipts: true };
    assert!(matches!(rig.start(Operation::Status(request)).1, Need::Refresh));
}

/// relic-12
#[test]
fn a_mark_that_the_log_lacks_is_not_replaced_even_if_its_key_is_revoked() {
    let mut rig = Rig::new();
    rig.reseed();
    rig.revoke();
    let [held, mut lost, mut rival] = <[LastSeen; 3]>::default();
    (lost.mark.position, lost.mark.term.nonce, rival.mark.term.generation.number) = (NOW - 1, 7, 1);
    let outcomes = [held, lost, rival].map(|seen| rig.run(showing(&seen, rig.tools.secrets.receipt_key(), &rig)));
    let [Outcome::Treasury(_), Outcome::Refused(lost), Outcome::Refused(rival)] = outcomes else {
        panic!("{outcomes:?}")
    };
    assert!(lost.detail.contains("gone back") && rival.detail.contains("rival history"));
}

#[test]
fn a_thief_of_the_first_keys_cannot_guess_a_new_deposits_quote() {
    let stolen = Secrets::new([1; 32], [2; 32], vec![[3; 32]]);
    assert_ne!(stolen.nonce([1, 2]), Rig::new().tools.secrets.nonce([1, 2]));
}

/// Whether a thief who has read this quote mints its deposit after a revocation.
fn is_minted_by_thief(mut rig: Rig, quote: MintQuote) -> bool {
    let writes = traces::money(&quote.request(), &rig.known()).collect();
    rig.records.extend(Claim { writes, ..Claim::blank() }.into_records());
    rig.reseed();
    rig.revoke();
    let outputs = vec![BlindedMessage { id: rig.keyset(rig.view.active_epoch().number), ..rig.output("loot", 8) }];
    [quote, MintQuote { pubkey: None, ..quote }].into_iter().any(|quote| {
        let mint = api::MintRequest { quote, outputs: outputs.clone(), signature: None };
        matches!(rig.run(deposits::call(Call::Mint(mint))), Outcome::Swapped(_))
    })
}

/// No quote that a signer gives, whatever it is asked, is of use to its thief (kb-25).
#[test]
fn a_revocation_keeps_an_unminted_deposit_from_the_thief_of_the_signer_that_quoted_it() {
    let quotes = [None, Some(Hex(Rig::new().treasury.public()))].map(|pubkey| {
        let asked = api::MintQuoteRequest { amount: 8, unit: Rig::new().view.charter.unit, pubkey };
        match Rig::new().run(deposits::call(Call::NewMintQuote(asked))) {
            Outcome::Treasury(ref answer) if let api::Answer::MintQuote(given) = &**answer => Some(given.quote),
            _ => None,
        }
    });
    assert!(quotes[1].is_some());
    assert!(!quotes.into_iter().flatten().any(|quote| is_minted_by_thief(Rig::new(), quote)));
}

#[test]
fn a_revocation_keeps_an_unlocked_deposit_of_an_earlier_release_from_the_thief() {
    let rig = Rig::new();
    // The thief has the keys, and the numbers that the signer gave its tasks.
    let quote =
        MintQuote { version: api::QuoteVersion::V2, amount: 8, nonce: rig.tools.secrets.nonce([1, 2]), pubkey: None };
    assert!(!is_minted_by_thief(rig, quote), "what a robbed signer knew minted a deposit");
}

/// The core system knows who paid such a deposit, so its owner loses nothing by the refusal (kb-25).
#[test]
fn after_a_revocation_an_unlocked_deposit_keeps_its_retry_or_can_be_repaid() {
    let mut rig = Rig::new();
    (1..=2).for_each(|n| assert_eq!(rig.report(n, &n.to_string()), deposits::recorded()));
    let mint = |rig: &Rig, n| {
        let id = rig.keyset(rig.view.active_epoch().number);
        let outputs = [1, 4].map(|amount| BlindedMessage { id, ..rig.output(&format!("{n}-{amount}"), amount) }).into();
        deposits::call(Call::Mint(api::MintRequest { quote: deposits::quote(n), outputs, signature: None }))
    };
    let early = mint(&rig, 1);
    let minted = rig.run(early.clone());
    assert!(matches!(minted, Outcome::Swapped(_)));
    rig.reseed();
    let late = mint(&rig, 2);
    let (mut task, read) = rig.start(late);
    let Progress::Read(reading) = rig.read(&read, &[]) else { unreachable!() };
    let claim = rig.give(&mut task, Progress::Read(Reading { absent_at: NOW + 1, ..reading }));
    assert!(matches!(claim, Need::Claim(NOW, _)), "the leader would not send this back after a revocation: {claim:?}");
    rig.revoke();
    let again = rig.give(&mut task, Progress::Claimed(Claimed::ReadAgain(NOW)));
    assert_eq!(code(rig.finish(&mut task, again)), Code::PubkeyInvalid);
    assert_eq!(rig.run(early), minted);
    assert!(deposits::is_cancelled(rig.cancel(2)));
}

#[test]
#[ignore = "known bug: kb-26"]
#[should_panic(expected = "an honest coin was refused")]
fn an_honest_coin_outlives_a_revocation_without_its_blinding_factor() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("a", "b")));
    rig.reseed();
    rig.revoke();
    assert!(matches!(rig.run(rig.swap_across("b", "c", false)), Outcome::Swapped(_)), "an honest coin was refused");
}
