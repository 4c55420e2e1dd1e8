//! Tokens that the seed can make again.
//!
//! A payee sees a locked coin's nonce and blinding factor, so they cannot come from NUT-13's counters. They come from the
//! payment's id and its [`Note`]. The swap that makes the token has the note, encrypted, in the witness of one input, where
//! the bank keeps it as it does a [mark](crate::mark). A scan meets that input, reads the note and rebuilds the payment.

use super::{Error, Note};
use crate::{Id, Output, Seed, Source};
use borsh::BorshDeserialize;
use chacha20poly1305::aead::{Aead, KeyInit};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use tallow_cashu::lock::{Condition, Witness, bind_nonce};
use tallow_cashu::{Hex, KeysetId, Point};

impl Note {
    pub(super) fn new(amount: u64, keyset: KeysetId, is_withdrawal: bool) -> Self {
        Self {
            amount,
            keyset: std::array::from_fn(|index| keyset.as_bytes()[1 + index]),
            lock: None,
            is_withdrawal,
            opens_to_all: false,
            is_named: false,
            fee: None,
        }
    }

    pub(super) fn is_of(&self, keyset: KeysetId) -> bool {
        keyset.as_bytes()[1..].starts_with(&self.keyset)
    }

    /// The token's outputs. Those of a plain token do not depend on its amount, so a restore can tell what that was.
    pub(super) fn outputs(&self, seed: &Seed, id: Id, keyset: KeysetId, amounts: &[u64]) -> Result<Vec<Output>, Error> {
        let terms =
            Self { amount: self.lock.map_or(0, |_| self.amount), is_named: false, fee: None, ..*self }.to_bytes(id);
        let refund = || Hex(seed.refund_keys(id, self.amount)[0].public());
        let lock = self.lock.map(|(payee, locktime)| {
            if self.opens_to_all {
                Condition { locktime: Some(locktime), ..Condition::to_key(payee) }
            } else {
                Condition::to_key(payee).with_refund(locktime, refund())
            }
        });
        let output = |(&amount, index): (&u64, u8)| {
            let [nonce, r] = seed.token_secrets(&terms, keyset, index);
            let secret = match &lock {
                Some(lock) => lock.to_secret(&bind_nonce(nonce, &keyset, amount))?,
                None => Hex(nonce).to_string(),
            };
            Ok(Output::new(keyset, amount, secret, r).with_source(Source::Random))
        };
        amounts.iter().zip(0..).map(output).collect()
    }

    /// With the nonce and the tag, these 68 bytes fill a mark. A plain token has its fee in the place of the payee's key.
    fn to_bytes(self, id: Id) -> Vec<u8> {
        let mut fee = borsh::to_vec(&self.fee).expect("writing to memory cannot fail");
        fee.resize(size_of::<Point>(), 0);
        let (payee, locktime) = self.lock.unwrap_or((Hex(std::array::from_fn(|index| fee[index])), 0));
        let flags = u8::from(self.is_withdrawal) | u8::from(self.opens_to_all) << 1 | u8::from(self.is_named) << 2;
        let fields = (id, self.amount, self.keyset, payee, locktime, flags);
        borsh::to_vec(&fields).expect("writing to memory cannot fail")
    }

    /// The witness that carries it. `random` must never repeat.
    pub(super) fn seal(self, seed: &Seed, id: Id, random: [u8; 32]) -> String {
        let nonce = Nonce::from_fn(|index| random[index]);
        let bytes = cipher(seed).encrypt(&nonce, &self.to_bytes(id)[..]).expect("a note is short");
        let (preimage, signature) = borsh::from_slice(&[&nonce[..], &bytes].concat()).expect("it has 96 bytes");
        Witness { preimage: Some(preimage), signatures: vec![signature] }.to_json()
    }

    /// The payment and the note in a witness, if this seed sealed one there.
    pub(super) fn open(seed: &Seed, witness: &str) -> Option<(Id, Self)> {
        let Witness { preimage, signatures } = Witness::parse(Some(witness)).ok()?;
        let bytes = [&preimage?.0[..], &signatures.first()?.0].concat();
        let (nonce, sealed) = bytes.split_first_chunk()?;
        let fields = cipher(seed).decrypt(&Nonce::from(*nonce), sealed).ok()?;
        let (id, amount, keyset, payee, locktime, flags): (_, _, _, Point, _, u8) = borsh::from_slice(&fields).ok()?;
        let [is_withdrawal, opens_to_all, is_named] = [1, 2, 4].map(|bit| flags & bit != 0);
        Some((
            id,
            Self {
                amount,
                keyset,
                lock: (locktime > 0).then_some((payee, locktime)),
                is_withdrawal,
                opens_to_all,
                is_named,
                fee: if locktime > 0 { None } else { BorshDeserialize::deserialize(&mut &payee.0[..]).ok()? },
            },
        ))
    }
}

fn cipher(seed: &Seed) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new(&seed.note_key().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bank holds notes that releases up to 0.6.0 sealed with another library.
    #[test]
    fn a_note_is_sealed_as_earlier_releases_sealed_it() {
        use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
        let (seed, id, note) = (Seed(Hex([1; 64])), Hex([2; 12]), Note::new(21, KeysetId::V2(Hex([1; 33])), false));
        let (old, mut bytes) = (UnboundKey::new(&CHACHA20_POLY1305, &seed.note_key()).unwrap(), note.to_bytes(id));
        let nonce = Nonce::assume_unique_for_key([7; 12]);
        LessSafeKey::new(old).seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).unwrap();
        let (preimage, signature) = borsh::from_slice(&[&[7; 12][..], &bytes].concat()).unwrap();
        let sealed = Witness { preimage: Some(preimage), signatures: vec![signature] }.to_json();
        assert_eq!((Note::open(&seed, &sealed), note.seal(&seed, id, [7; 32])), (Some((id, note)), sealed));
    }

    proptest::proptest! {
        #[test]
        fn a_note_has_the_form_of_a_mark_and_only_its_seed_reads_it(
            amount: u64, locktime in proptest::option::of(1..u64::MAX), is_withdrawal: bool, random: [u8; 32], text: String,
            fee: Option<u128>,
        ) {
            let (seed, id) = (Seed(Hex([1; 64])), Hex([2; 12]));
            let note = Note { amount, keyset: [3; 6], lock: locktime.map(|it| (Hex([4; 33]), it)), is_withdrawal, opens_to_all: !is_withdrawal, is_named: amount > 9, fee: fee.filter(|_| locktime.is_none()) };
            let witness = note.seal(&seed, id, random);
            assert!(Witness::is_mark(&witness));
            assert_eq!(Note::open(&seed, &witness), Some((id, note)));
            assert_eq!((Note::open(&Seed(Hex([5; 64])), &witness), Note::open(&seed, &text)), (None, None));
        }
    }
}
