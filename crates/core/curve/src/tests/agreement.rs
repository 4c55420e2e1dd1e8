//! A fleet that mixes back ends must give identical bytes.

use proptest::collection::vec;
use proptest::prelude::*;
use secp256k1::constants::{CURVE_ORDER, ONE};

use crate::backend::Arithmetic;
use crate::proof::Draft;
use crate::scalar::Secret;
use crate::{Backend, Blinded, Coin, Point, PointBytes, Proven, SigningKey, Unblinding, library, wallet};

/// A coin's secret, its denomination's key, its blinding factor, and a bit to damage.
type Item = (Vec<u8>, [u8; 32], [u8; 32], u8);

fn items(keys: impl Strategy<Value = [u8; 32]> + 'static) -> impl Strategy<Value = Vec<Item>> {
    let item = (vec(any::<u8>(), 0..80), keys, any::<[u8; 32]>(), any::<u8>()).boxed();
    prop_oneof![3 => vec(item.clone(), 0..20), 1 => vec(item, 60..70)]
}

/// Small keys and their negatives.
fn edge_keys() -> impl Strategy<Value = [u8; 32]> {
    (1..=0x40_u8, any::<bool>()).prop_map(|(n, negative)| {
        let mut key = if negative { CURVE_ORDER } else { [0; 32] };
        key[31] = if negative { key[31] - n } else { n };
        key
    })
}

fn flip<const N: usize>(mut bytes: [u8; N], bit: u8) -> [u8; N] {
    bytes[usize::from(bit / 8)] ^= 1 << (bit % 8);
    bytes
}

/// Takes the coins through their whole life, and compares each step with the library.
fn agrees(backend: Backend, items: &[Item]) {
    let each = || items.iter().enumerate();
    let keys: Vec<_> = each().map(|(_, (_, key, ..))| SigningKey::new(key).unwrap()).collect();
    let public = |i: usize| *keys[i].public_point();

    let ys = backend.hash_to_curve(&each().map(|(_, (secret, ..))| &secret[..]).collect::<Vec<_>>());
    assert!(ys.iter().map(Point::to_bytes).eq(each().map(|(_, (secret, ..))| wallet::hash_to_curve(secret))));

    let serials = backend.serials(&each().map(|(_, (secret, ..))| &secret[..]).collect::<Vec<_>>());
    assert!(ys.iter().map(Point::to_bytes).eq(serials));

    let bs = backend.blind(&each().map(|(i, (_, _, r, _))| (ys[i], *r)).collect::<Vec<_>>());
    assert!(
        bs.iter().map(|b| b.map(|b| b.to_bytes())).eq(each().map(|(_, (secret, _, r, _))| wallet::blind(secret, r)))
    );

    let outputs: Vec<_> = each().map(|(i, _)| Blinded { key: &keys[i], b: bs[i].unwrap() }).collect();
    let signed = backend.sign(&outputs).unwrap();
    assert_eq!(signed, Backend::library().sign(&outputs).unwrap());

    let encodings: Vec<_> = each().flat_map(|(i, (.., bit))| [signed[i].c, flip(signed[i].c, *bit)]).collect();
    let parsed = backend.parse(&encodings);
    assert_eq!(parsed, encodings.iter().map(Point::parse).collect::<Vec<_>>());
    assert!(backend.are_points(&encodings).into_iter().eq(parsed.iter().map(Option::is_some)));
    let blind_signature = |i: usize| parsed[2 * i].unwrap();

    let proofs = each().flat_map(|(i, (.., bit))| {
        let good = Proven { public: public(i), b: outputs[i].b, c: blind_signature(i), e: signed[i].e, s: signed[i].s };
        let bad = [
            Proven { e: flip(good.e, *bit), ..good },
            Proven { s: flip(good.s, *bit), ..good },
            Proven { c: ys[i], ..good },
        ];
        [good, bad[i % 3]]
    });
    assert_eq!(backend.verify_proofs(&proofs.collect::<Vec<_>>()), [true, false].repeat(items.len()));

    let blind = each().map(|(i, (_, _, r, _))| Unblinding { c: blind_signature(i), r: *r, public: public(i) });
    let cs: Vec<_> = backend.unblind(&blind.collect::<Vec<_>>()).iter().map(|c| c.unwrap().to_bytes()).collect();
    assert!(each().all(|(i, (secret, _, r, _))| {
        wallet::verify_coin(&keys[i].public(), secret, &cs[i], &signed[i].e, &signed[i].s, r)
    }));

    let coins =
        each().flat_map(|(i, (.., bit))| [cs[i], flip(cs[i], *bit)].map(|c| Coin { key: &keys[i], y: ys[i], c }));
    assert_eq!(backend.verify(&coins.collect::<Vec<_>>()), [true, false].repeat(items.len()));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// Without its spare, or a back end that never gave a result would pass.
    #[test]
    fn each_back_end_alone_agrees_on_random_keys(items in items(any::<[u8; 32]>())) {
        Backend::all().for_each(|backend| agrees(Backend::only(backend.main), &items));
    }

    #[test]
    fn each_back_end_agrees_on_edge_keys(items in items(edge_keys())) {
        Backend::all().for_each(|backend| agrees(backend, &items));
    }
}

#[test]
fn scalars_out_of_range_and_sums_that_double_or_vanish_are_treated_alike() {
    let r = [9; 32];
    let (g, rg) = (
        library::multiply_generator(&Secret::new(&ONE).unwrap()),
        library::multiply_generator(&Secret::new(&r).unwrap()),
    );
    let minus_rg = Point::parse(&flip(rg.to_bytes(), 0)).unwrap();
    let twice = library::add(&rg, &rg);
    let scalars = [r, r, [0; 32], CURVE_ORDER, [0xff; 32]];
    for backend in Backend::all() {
        let items = [rg, minus_rg, g, g, g].into_iter().zip(scalars);
        assert_eq!(backend.blind(&items.collect::<Vec<_>>()), [twice, None, None, None, None]);
        let items = [minus_rg, rg, g, g, g].into_iter().zip(scalars).map(|(c, r)| Unblinding { c, r, public: g });
        let minus_twice = library::add(&minus_rg, &minus_rg);
        assert_eq!(backend.unblind(&items.collect::<Vec<_>>()), [minus_twice, None, None, None, None]);
        let proofs = scalars.map(|e| scalars.map(|s| Proven { public: g, b: rg, c: rg, e, s }));
        assert_eq!(backend.verify_proofs(proofs.as_flattened()), [false; 25]);
    }
}

/// An engine that meets an exceptional case in every call. No key is known that makes a real one do so.
struct GivesUp;

macro_rules! give_up {
    ($($name:ident($item:ty) -> $result:ty;)*) => {$(
        fn $name(&self, items: &[$item]) -> Vec<Option<$result>> {
            vec![None; items.len()]
        }
    )*};
}

impl Arithmetic for GivesUp {
    fn name(&self) -> &'static str {
        "gives up"
    }

    fn hash_to_curve(&self, secrets: &[&[u8]]) -> Vec<Point> {
        Backend::library().hash_to_curve(secrets)
    }

    fn parse(&self, encodings: &[PointBytes]) -> Vec<Option<Point>> {
        Backend::library().parse(encodings)
    }

    fn wipe_stack(&self) {}

    give_up! {
        verify(Coin) -> bool;
        draft(Blinded) -> Draft;
        audit((Blinded, Draft)) -> bool;
        blind((Point, [u8; 32])) -> Point;
        unblind(Unblinding) -> Point;
        verify_proofs(Proven) -> bool;
    }
}

#[test]
fn items_that_the_engine_gives_up_on_go_to_the_library() {
    // With each of these keys, one of an earlier engine's additions was a doubling.
    let [first, second] = [
        "1b6abc9c6b1ced1a955da76d2bd5437fbc867c13a512ad0cb606ec554dedebff",
        "237f905e83f598f3506418a8185bde9dd3098988cb0dfe9d1a80b4c25546275c",
    ]
    .map(|text| const_hex::decode_to_array(text).unwrap());
    let items = [[7; 32], first, second, [8; 32]].map(|key| (key.to_vec(), key, [9; 32], 0));
    for backend in Backend::all().chain([Backend { main: &GivesUp, ..Backend::fastest() }]) {
        agrees(backend, &items);
    }
}

#[test]
fn every_back_end_passes_its_self_test() {
    Backend::all().for_each(|backend| assert_eq!(backend.self_test(), Ok(()), "{backend:?}"));
}
