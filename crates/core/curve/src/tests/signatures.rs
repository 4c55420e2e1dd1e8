//! BIP-340 signatures get the library's verdict in a batch, or none.

use proptest::collection::vec;
use proptest::prelude::*;
use secp256k1::constants::{CURVE_ORDER, FIELD_SIZE};

use crate::scalar::Secret;
use crate::schnorr::{Claim, SecretKey};
use crate::{Backend, library};

fn signed(key: [u8; 32], digest: [u8; 32]) -> Claim {
    let key = SecretKey::new(&key).unwrap();
    Claim { public: key.public(), digest, signature: key.sign(&digest) }
}

/// Signs by hand, with the x of `nonce`·G as the commitment but with s = `used` + e·k.
fn crafted(nonce: &Secret, used: Option<&Secret>) -> Claim {
    let key = with_parity(2);
    let mut claim = Claim { public: library::multiply_generator(&key).to_bytes(), digest: [5; 32], signature: [0; 64] };
    claim.signature[..32].copy_from_slice(&library::multiply_generator(nonce).xy[..32]);
    let product = key.times(&claim.challenge()).unwrap();
    claim.signature[32..].copy_from_slice(&used.map_or(*product.bytes(), |used| *product.plus(used).unwrap().bytes()));
    claim
}

/// A scalar whose multiple of the generator has this tag.
fn with_parity(tag: u8) -> Secret {
    (1..).filter_map(|n| Secret::new(&[n; 32])).find(|k| library::multiply_generator(k).to_bytes()[0] == tag).unwrap()
}

/// Returns how many verdicts each engine with several lanes gave.
fn agrees(claims: &[Claim]) -> Vec<usize> {
    let count = |backend: Backend| {
        let verdicts = backend.verify_signatures(claims);
        assert_eq!(verdicts.len(), claims.len());
        assert!(verdicts.iter().zip(claims).all(|(verdict, claim)| verdict.is_none_or(|it| it == claim.holds())));
        (!["portable", "library"].contains(&backend.name())).then_some(verdicts.iter().flatten().count())
    };
    Backend::all().filter_map(count).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn keys_that_sign_unequally_often_get_the_librarys_verdicts(items in vec((1..200u8, 0..8u8, any::<[u8; 32]>()), 4..400)) {
        let claim = |&(key, rarity, digest): &(u8, u8, [u8; 32])| {
            let mut claim = signed([(key >> rarity) + 1; 32], digest);
            claim.digest[1] ^= u8::from(digest[0] < 32);
            claim
        };
        prop_assert!(agrees(&items.iter().map(claim).collect::<Vec<_>>()).iter().all(|count| *count == items.len()));
    }

    #[test]
    fn sound_and_damaged_signatures_get_the_librarys_verdicts(items in vec(any::<([u8; 32], [u8; 32], u8)>(), 4..40)) {
        let claims = items.iter().flat_map(|&(key, digest, bit)| {
            let (mut claims, byte, mask) = ([signed(key, digest); 6], usize::from(bit / 8), 1 << (bit % 8));
            claims[1].public[0] ^= 1;
            claims[2].digest[byte] ^= mask;
            claims[3].signature[byte] ^= mask;
            claims[4].signature[32 + byte] ^= mask;
            claims[5].public[1 + byte] ^= mask;
            claims
        });
        let claims: Vec<_> = claims.collect();
        prop_assert!(claims.iter().enumerate().all(|(index, claim)| claim.holds() == (index % 6 < 2)));
        prop_assert!(agrees(&claims).iter().all(|count| *count >= 5 * items.len()));
    }
}

#[test]
fn no_edge_case_passes_or_costs_another_claim_its_verdict() {
    let (sound, even, odd) = (signed([7; 32], [8; 32]), with_parity(2), with_parity(3));
    assert!(crafted(&even, Some(&even)).holds());
    // The commitment has an odd y, or is the point at infinity.
    let mut edges = vec![crafted(&odd, Some(&odd)), crafted(&even, None)];
    for (half, number) in [0, 1].into_iter().flat_map(|i| [[0; 32], CURVE_ORDER, FIELD_SIZE].map(|it| (i, it))) {
        let mut claims = [sound; 2];
        claims[0].signature.as_chunks_mut().0[half] = number;
        claims[1].public[1..].copy_from_slice(&number);
        edges.extend(claims);
    }
    for tag in [0, 1, 4, 5, 6, 7] {
        let mut claim = sound;
        claim.public[0] = tag;
        edges.push(claim);
    }
    let crowd: Vec<_> = (0..20).map(|i| signed([7; 32], [100 + i; 32])).collect();
    for edge in edges {
        assert!(!edge.holds());
        assert!(agrees(&[&[edge][..], &crowd].concat()).iter().all(|count| *count >= 20));
        assert!(
            agrees(&[sound, sound, edge, sound, sound]).iter().all(|count| *count >= 4),
            "{edge:?} spoilt its batch"
        );
    }
}

#[test]
fn two_forgeries_whose_errors_cancel_are_found_wherever_they_stand() {
    let sound: Vec<_> = (0..40u8).map(|i| signed([1 + i / 3 + i / 7; 32], [i; 32])).collect();
    let engines: Vec<_> = Backend::all().filter(|it| !["portable", "library"].contains(&it.name())).collect();
    for (first, second) in (0..sound.len()).flat_map(|second| (0..second).map(move |first| (first, second))) {
        let mut claims = sound.clone();
        for (place, error) in [(first, 1), (second, -1)] {
            let low = claims[place].signature.last_chunk_mut().unwrap();
            *low = u64::from_be_bytes(*low).checked_add_signed(error).unwrap().to_be_bytes();
        }
        let expected: Vec<_> = (0..claims.len()).map(|place| Some(place != first && place != second)).collect();
        engines.iter().for_each(|backend| assert_eq!(backend.verify_signatures(&claims), expected));
    }
}

#[test]
fn a_false_equation_leaves_only_its_own_lane_unconfirmed() {
    let equation = |i: u8| {
        let [s, e, k] = [i + 1, i + 2, i / 5 + 1].map(|byte| Secret::new(&[byte; 32]).unwrap());
        let [q, r] = [&k, &k.times(e.bytes()).unwrap().plus(&s).unwrap()].map(|it| library::multiply_generator(it).xy);
        tallow_engine::Equation { s: *s.bytes(), e: *e.bytes(), q, r }
    };
    for engine in tallow_engine::Engine::all() {
        let mut equations: Vec<_> = (0..200).map(equation).collect();
        for count in [1, 7, 43, 200] {
            assert_eq!(engine.confirm(&equations[..count]), Some(vec![true; count]));
        }
        equations[77].s[31] ^= 1;
        let confirmed = engine.confirm(&equations).unwrap();
        assert_eq!((confirmed[77], confirmed.iter().filter(|it| !**it).count()), (false, 200 / engine.lanes()));
    }
}
