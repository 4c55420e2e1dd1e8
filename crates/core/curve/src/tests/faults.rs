//! A machine that gets one step of one signature wrong, and carries on correctly from there.
//!
//! Wherever a fault strikes in a table or a product, it reaches the client as one of these.

use proptest::prelude::*;

use crate::backend::Arithmetic;
use crate::proof::{Draft, response};
use crate::scalar::Secret;
use crate::{Backend, Blinded, Coin, Fault, Point, PointBytes, Proven, SigningKey, Unblinding, hashes, library};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Key,
    Message,
    Signature,
    Nonce,
    FirstCommitment,
    SecondCommitment,
    Challenge,
    Response,
    Encoding,
}

const STEPS: [Step; 9] = {
    use Step::*;
    [Key, Message, Signature, Nonce, FirstCommitment, SecondCommitment, Challenge, Response, Encoding]
};

#[derive(Clone, Copy, Debug)]
struct Damage {
    step: Option<Step>,
    bit: u8,
}

impl Damage {
    fn bytes<const N: usize>(self, step: Step, mut bytes: [u8; N]) -> [u8; N] {
        if self.step == Some(step) {
            bytes[usize::from(self.bit / 8)] ^= 1 << (self.bit % 8);
        }
        bytes
    }

    /// Moves a point off the curve, to its negative, or to an unrelated point.
    fn point(self, step: Step, point: Point) -> Point {
        match self.bit % 3 {
            _ if self.step != Some(step) => point,
            // A message that is off the curve never gets as far as a product.
            0 if step != Step::Message => Point { xy: self.bytes(step, point.xy) },
            1 => Point::from_library(point.to_library().unwrap().negate()),
            _ => library::hash_to_curve(&[self.bit]),
        }
    }

    fn draft(self, &Blinded { key, b }: &Blinded) -> Draft {
        let secret = |step, secret: &Secret| Secret::new(&self.bytes(step, *secret.bytes())).unwrap();
        let b = self.point(Step::Message, b);
        let c = self.point(Step::Signature, library::multiply(&b, &secret(Step::Key, key.secret())).unwrap());
        let nonce = secret(Step::Nonce, &key.nonce(&b, &c));
        let r1 = self.point(Step::FirstCommitment, library::multiply_generator(&nonce));
        let r2 = self.point(Step::SecondCommitment, library::multiply(&b, &nonce).unwrap());
        let e = self.bytes(Step::Challenge, hashes::challenge(&r1, &r2, key.public_point(), &c));
        let s = self.bytes(Step::Response, response(key, &nonce, &e).unwrap());
        Draft { c, commitments: [r1, r2], signed: crate::Signed { c: self.bytes(Step::Encoding, c.to_bytes()), e, s } }
    }
}

/// Drafts the signature of `victim` with `damage`, and does all else on sound arithmetic.
struct Faulty {
    sound: &'static dyn Arithmetic,
    victim: Point,
    damage: Damage,
}

impl Faulty {
    fn backend(backend: Backend, victim: Point, damage: Damage) -> Backend {
        Backend { main: Box::leak(Box::new(Self { sound: backend.main, victim, damage })), ..backend }
    }
}

macro_rules! pass_on {
    ($($name:ident($($arg:ident: $type:ty)?) -> $result:ty;)*) => {$(
        fn $name(&self, $($arg: $type)?) -> $result {
            self.sound.$name($($arg)?)
        }
    )*};
}

impl Arithmetic for Faulty {
    fn draft(&self, outputs: &[Blinded]) -> Vec<Option<Draft>> {
        let strike = |(output, draft): (&Blinded, _)| {
            if output.b == self.victim { Some(self.damage.draft(output)) } else { draft }
        };
        outputs.iter().zip(self.sound.draft(outputs)).map(strike).collect()
    }

    pass_on! {
        name() -> &'static str;
        hash_to_curve(secrets: &[&[u8]]) -> Vec<Point>;
        parse(encodings: &[PointBytes]) -> Vec<Option<Point>>;
        verify(coins: &[Coin]) -> Vec<Option<bool>>;
        audit(drafts: &[(Blinded, Draft)]) -> Vec<Option<bool>>;
        blind(items: &[(Point, [u8; 32])]) -> Vec<Option<Point>>;
        unblind(items: &[Unblinding]) -> Vec<Option<Point>>;
        verify_proofs(proofs: &[Proven]) -> Vec<Option<bool>>;
        wipe_stack() -> ();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_damaged_signature_is_released(key: [u8; 32], seed: u64, victim in 0..9_usize, bit: u8) {
        let key = &SigningKey::new(&key).unwrap();
        let message = |i: u64| library::hash_to_curve(&(seed ^ i).to_le_bytes());
        let outputs: Vec<_> = (0..9).map(|i| Blinded { key, b: message(i) }).collect();
        let right = Backend::library().sign(&outputs).unwrap();
        for backend in Backend::all() {
            let sign = |step| Faulty::backend(backend, outputs[victim].b, Damage { step, bit }).sign(&outputs);
            prop_assert_eq!(sign(None), Ok(right.clone()));
            for step in STEPS {
                prop_assert_eq!(sign(Some(step)), Err(Fault::Guard), "{:?} on {:?}", step, backend);
            }
        }
    }
}

/// This is why the audit derives the nonce again.
#[test]
fn a_damaged_nonce_still_gives_a_proof_that_wallets_accept() {
    let output = Blinded { key: &SigningKey::new(&[7; 32]).unwrap(), b: library::hash_to_curve(b"any") };
    let [sound, damaged] = [None, Some(Step::Nonce)].map(|step| Damage { step, bit: 200 }.draft(&output));
    assert!(sound != damaged && library::proof_holds(&damaged.proven(&output)));
}

#[test]
fn the_self_test_fails_on_a_faulty_machine() {
    let victim = Point::parse(&crate::self_test::B).unwrap();
    for (backend, step) in Backend::all().flat_map(|backend| STEPS.map(|step| (backend, Some(step)))) {
        assert!(Faulty::backend(backend, victim, Damage { step, bit: 100 }).self_test().is_err());
    }
}
