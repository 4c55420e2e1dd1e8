//! Known answers, for a signer to check before it touches a real key.
//!
//! The check on each signature cannot notice a build that hashes differently from the rest of the fleet. These
//! published values can.

use crate::proof::Draft;
use crate::{Backend, Blinded, Coin, Fault, Point, PointBytes, Signed, SigningKey, schnorr};

const fn hex<const N: usize>(text: &str) -> [u8; N] {
    match const_hex::const_decode_to_array(text.as_bytes()) {
        Ok(bytes) => bytes,
        Err(_) => panic!("a constant is not hexadecimal"),
    }
}

/// The number two: NUT-12's example key, and a NUT-00 secret that needs several candidates.
const TWO: [u8; 32] = hex("0000000000000000000000000000000000000000000000000000000000000002");
const Y: PointBytes = hex("026cdbe15362df59cd1dd3c9c11de8aedac2106eca69236ecd9fbe117af897be4f");
pub(crate) const B: PointBytes = hex("02a9acc1e48c25eeeb9289b5031cc57da9fe72f3fe2861d264bdc074209b107ba2");
const SIGNED: Signed = Signed {
    c: hex("0244eccfc7a348274458bb38044c7f3c389b3c2086c7ec18b5812d2877ab937787"),
    e: hex("2a16ffee280aff3c429045607f9b8e0bf8b35910c44c1b20b9dfaf01b263d7b3"),
    s: hex("9df27731238334718d120d4f74611a7c668233f988e687ac3fb188f0a34a2dab"),
};

/// More than one vector of lanes, and not a whole number of them.
const BATCH: usize = 11;
/// Enough coins of one key to be verified together.
const CROWD: usize = 59;

fn expect(operation: &'static str, holds: bool) -> Result<(), Fault> {
    holds.then_some(()).ok_or(Fault::SelfTest(operation))
}

impl Backend {
    /// Checks the bank's operations against the specification's values, and against the library on full-length keys.
    pub fn self_test(self) -> Result<(), Fault> {
        // Each on its own, so that none covers for another.
        [self.spare, self.lone, self.main].into_iter().try_for_each(|alone| Self::only(alone).known_answers())
    }

    fn known_answers(self) -> Result<(), Fault> {
        let ys = self.hash_to_curve(&[&TWO[..]; BATCH]);
        expect("hash-to-curve", ys.iter().map(Point::to_bytes).eq([Y; BATCH]))?;

        // No point has x = 0.
        let mut encodings = [B; BATCH];
        encodings[1][1..].fill(0);
        encodings[2][0] = 3;
        encodings[3][0] = 4;
        let points = self.parse(&encodings);
        expect("parsing", points == encodings.each_ref().map(Point::parse) && points[1].or(points[3]).is_none())?;
        let b = points[0].ok_or(Fault::SelfTest("parsing"))?;

        let secrets = (0..BATCH as u8).map(|i| if i == 0 { TWO } else { [0x15 * i; 32] });
        let keys: Option<Vec<_>> = secrets.map(|secret| SigningKey::new(&secret)).collect();
        let keys = keys.ok_or(Fault::SelfTest("key generation"))?;
        let outputs: Vec<_> = keys.iter().map(|key| Blinded { key, b }).collect();
        let signed = self.sign(&outputs)?;
        expect("signing", signed[0] == SIGNED && signed == Self::library().sign(&outputs)?)?;

        // A draft that is consistent in every way, except that its second commitment is the negative of the true one.
        let (output, draft) = (outputs[1], self.main.draft(&outputs[1..2])[0].ok_or(Fault::SelfTest("signing"))?);
        let [r1, r2] = draft.commitments;
        let wrong = Draft::new(output.key, draft.c, &output.key.nonce(&b, &draft.c), [r1, r2.negated()]);
        expect("auditing", wrong.is_some_and(|wrong| self.main.audit(&[(output, wrong)]) == [Some(false)]))?;

        let signer = schnorr::SecretKey::new(&[0x15; 32]).ok_or(Fault::SelfTest("key generation"))?;
        let mut claims = [schnorr::Claim { public: signer.public(), digest: TWO, signature: signer.sign(&TWO) }; BATCH];
        claims[1].digest[0] ^= 1;
        let mut verdicts = self.verify_signatures(&claims).into_iter().enumerate();
        expect("BIP-340", verdicts.all(|(i, verdict)| verdict.is_none_or(|holds| holds == (i != 1))))?;

        let mut coins: Vec<_> = keys.iter().zip(&signed).map(|(key, signed)| Coin { key, y: b, c: signed.c }).collect();
        coins[1].c[0] ^= 1;
        coins[2].c[32] ^= 1;
        let expected = |count| (0..count).map(|i| i != 1 && i != 2);
        expect("verifying", self.verify(&coins).into_iter().eq(expected(BATCH)))?;
        let mut crowd = [coins[3]; CROWD];
        expect("verifying", self.verify(&crowd) == [true; CROWD])?;
        crowd[1..3].iter_mut().for_each(|coin| coin.c = signed[4].c);
        expect("verifying", self.verify(&crowd).into_iter().eq(expected(CROWD)))
    }
}
