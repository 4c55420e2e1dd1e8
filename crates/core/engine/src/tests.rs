//! Every field against big integers and libsecp256k1, against faults, and against forgeries.

use crate::field::{Cpu, Field, Portable};
use crate::generator::{GeneratorTable, library_xy};
use crate::lanes::compress;
use crate::simd::Simd;
use crate::words::{self, PRIME, Words};
use crate::workspace::{Operations, Workspace};
use crate::{Claim, Encoding, Key, Scalar, Terms, Transcript, Xy, inverse, scalar};
use num_bigint::BigUint;
use secp256k1::{PublicKey, SecretKey};
use sha2::{Digest, Sha256};
use std::sync::OnceLock;

fn bytes(label: &str, n: usize) -> [u8; 32] {
    Sha256::digest(format!("{label} {n}")).into()
}

fn draw(label: &str, n: usize, below: usize) -> usize {
    words::words(&bytes(label, n))[0] as usize % below
}

fn library(point: &Xy) -> PublicKey {
    PublicKey::from_slice(&[&[4], &point[..]].concat()).unwrap()
}

fn multiple(scalar: Scalar) -> Xy {
    library_xy(PublicKey::from_secret_key(&SecretKey::from_secret_bytes(scalar).unwrap()))
}

fn times(point: &Xy, scalar: Scalar) -> Xy {
    library_xy(library(point).mul_tweak(&secp256k1::Scalar::from_be_bytes(scalar).unwrap()).unwrap())
}

fn plus(p: &Xy, q: &Xy) -> Xy {
    library_xy(library(p).combine(&library(q)).unwrap())
}

fn minus(p: &Xy) -> Xy {
    library_xy(library(p).negate())
}

type KeyPair = (Scalar, Xy);

fn keys(count: usize) -> Vec<KeyPair> {
    (0..count).map(|n| (bytes("key", n), multiple(bytes("key", n)))).collect()
}

/// A transcript whose points the library computed. Its base and first product also make a true claim.
#[derive(Clone)]
struct Item<'a> {
    key: Key<'a>,
    nonce: Scalar,
    base: Xy,
    points: [Xy; 3],
    encoding: Encoding,
}

impl<'a> Item<'a> {
    fn new((secret, public): &'a KeyPair, base: Xy, n: usize) -> Self {
        let nonce = bytes("nonce", n);
        let points = [times(&base, *secret), multiple(nonce), times(&base, nonce)];
        Self { key: Key { secret, public }, nonce, base, points, encoding: compress(&points[0]) }
    }
}

fn items(keys: &[KeyPair], count: usize, seed: usize) -> Vec<Item<'_>> {
    let item = |n| Item::new(&keys[draw("which", n, keys.len())], multiple(bytes("base", n)), n);
    (seed << 16..).take(count).map(item).collect()
}

fn transcripts<'a>(items: &'a [Item]) -> Vec<Transcript<'a>> {
    items
        .iter()
        .map(|it| Transcript { key: it.key, nonce: &it.nonce, base: &it.base, points: it.points.each_ref() })
        .collect()
}

fn claims<'a>(items: &'a [Item]) -> Vec<Claim<'a>> {
    items.iter().map(|item| Claim { key: item.key, y: &item.base, c: &item.encoding }).collect()
}

fn prove<F: Field>(engine: &mut Workspace<F>, items: &[Item]) -> Vec<[Xy; 3]> {
    let pairs: Vec<_> = items.iter().map(|item| (item.key.secret, &item.base)).collect();
    engine.prove(&pairs, &mut |i, _| items[i].nonce).unwrap()
}

fn agrees<F: Field>(engine: &mut Workspace<F>, items: &[Item]) {
    assert!(prove(engine, items).iter().eq(items.iter().map(|item| &item.points)));
    assert_eq!(engine.audit(&transcripts(items)), Some(true));
    assert_eq!(engine.verify(&claims(items)), Some(vec![true; items.len()]));
    engine.wipe();
    assert!(engine.space.is_blank());
}

fn workspace<F: Field>(cpu: Cpu<F>) -> Workspace<F> {
    Workspace::new(cpu, Box::leak(Box::default()))
}

fn agrees_at_every_size<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(61));
    for count in (0..=70).chain([127, 128, 129, 130, 255, 257, 1024, 1025, 1100]) {
        let mut items = items(&keys[..[1, 3, 16, 61][count % 4]], count, count);
        agrees(&mut engine, &items);

        let (bases, nonces): (Vec<_>, Vec<_>) = items.iter().map(|item| (item.base, item.nonce)).unzip();
        let sums = items.iter().map(|item| plus(&item.points[1], &item.points[2])).collect();
        assert_eq!(engine.add(Terms::Generator(&nonces), Terms::Products(&bases, &nonces)), Some(sums));
        let (publics, secrets): (Vec<_>, Vec<_>) =
            items.iter().map(|item| (*item.key.public, *item.key.secret)).unzip();
        let sums = items.iter().map(|item| plus(&item.points[0], &times(item.key.public, item.nonce))).collect();
        assert_eq!(engine.add_public([(&bases, &secrets), (&publics, &nonces)]), Some(sums));

        for n in 0..count.min(1 + count % 5) {
            let item = &mut items[draw("victim", 8 * count + n, count)];
            match (count + n) % 4 {
                0 => item.encoding[0] ^= 1,
                1 => item.encoding[0] = 4,
                2 => item.encoding[9] ^= 1,
                _ => item.key = Item::new(&keys[draw("other", count, keys.len())], item.base, 0).key,
            }
        }
        let expected = items.iter().map(|item| compress(&times(&item.base, *item.key.secret)) == item.encoding);
        assert_eq!(engine.verify(&claims(&items)), Some(expected.collect()));
    }
}

fn parses_edge_encodings<F: Field>(cpu: Cpu<F>) {
    let mut encodings: Vec<Encoding> = Vec::new();
    for (tag, n) in (0..6).flat_map(|tag| (0..200).map(move |n| (tag, n))) {
        for x in [[n, 0, 0, 0], [PRIME[0] - 100 + n, !0, !0, !0], [!n, !0, !0, !0], [0, 0, 0, n << 56]] {
            encodings.push([&[tag], &words::bytes(x)[..]].concat().try_into().unwrap());
        }
    }
    let expected = encodings.iter().map(|bytes| PublicKey::from_byte_array_compressed(*bytes).ok().map(library_xy));
    assert!(workspace::<F>(cpu).decompress(&encodings).into_iter().eq(expected.clone()));
    assert!(workspace::<F>(cpu).are_points(&encodings).into_iter().eq(expected.map(|point| point.is_some())));
}

/// Equal, opposite and related points must cause neither a wrong answer nor an exceptional case.
fn takes_related_points<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(2));
    let small = |n: usize| words::bytes([n as u64, 0, 0, 0]);
    for base in [multiple(small(1)), multiple(words::bytes(scalar::LAMBDA)), keys[0].1, multiple(bytes("base", 0))] {
        let families: [&dyn Fn(usize) -> Xy; 3] =
            [&|_| base, &|n| if n / 8 % 2 == 0 { base } else { minus(&base) }, &|n| times(&base, small(1 + n / 8))];
        for family in families {
            agrees(&mut engine, &(0..128).map(|n| Item::new(&keys[n / 64], family(n), n)).collect::<Vec<_>>());
        }
    }
}

fn multiplies_no_point_that_is_off_the_curve<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(1));
    for count in [3, 64] {
        let mut items = items(&keys, count, 0);
        items[2].base[63] ^= 2;
        let pairs: Vec<_> = items.iter().map(|item| (item.key.secret, &item.base)).collect();
        assert_eq!(engine.prove(&pairs, &mut |i, _| items[i].nonce), None);
        assert_eq!((engine.verify(&claims(&items)), engine.audit(&transcripts(&items))), (None, None));
    }
}

/// What one blind signature on Y1 + Y2 would let a client try: errors that cancel in a plain sum.
fn refuses_forgeries_that_cancel<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(1));
    let honest = items(&keys, 64, 1);
    for (i, j) in (0..4).flat_map(|i| (i + 1..64).map(move |j| (i, j))) {
        let (mut items, error) = (honest.clone(), multiple(bytes("error", 64 * i + j)));
        for (i, error) in [(i, error), (j, minus(&error))] {
            items[i].encoding = compress(&plus(&items[i].points[0], &error));
        }
        assert_eq!(engine.verify(&claims(&items)), Some((0..64).map(|n| n != i && n != j).collect()));
    }
}

fn notices_every_wrong_point<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(16));
    for n in 0..140 {
        let sound = items(&keys, 1 + n % 70, n);
        let victim = draw("victim", n, sound.len());
        let moved = |point: &Xy| match n % 3 {
            0 => minus(point),
            1 => times(point, words::bytes(scalar::LAMBDA)),
            _ => plus(point, &multiple(bytes("error", n))),
        };
        let (secret, public) = (*sound[victim].key.secret, moved(sound[victim].key.public));
        for step in 0..6 {
            let mut items = sound.clone();
            match step {
                3 => items[victim].base = moved(&sound[victim].base),
                4 => items[victim].nonce[n % 32] ^= 1,
                5 => items[victim].key = Key { secret: &secret, public: &public },
                _ => items[victim].points[step] = moved(&sound[victim].points[step]),
            }
            assert_eq!(engine.audit(&transcripts(&items)), Some(false), "step {step}, case {n}");
        }
    }
}

/// The entry stays on the curve, so that only the audit can tell.
fn notices_a_wrong_entry_in_the_generators_table<F: Field>(cpu: Cpu<F>) {
    let (keys, sound, mut struck) = (keys(3), GeneratorTable::<F>::new(cpu), 0);
    for n in 0..40 {
        let mut table = GeneratorTable(sound.0.clone());
        let y = &mut table.0[draw("entry", n, sound.0.len())].y;
        *y = kernel!(cpu, F::zero(cpu).sub(*y).carry());
        let mut engine = Workspace::new(cpu, Box::leak(Box::new(OnceLock::from(table))));
        let mut items = items(&keys, 16, n);
        let proved = prove(&mut engine, &items);
        let is_right = proved.iter().eq(items.iter().map(|item| &item.points));
        items.iter_mut().zip(proved).for_each(|(item, points)| item.points = points);
        assert_eq!(engine.audit(&transcripts(&items)), Some(is_right));
        struck += usize::from(!is_right);
    }
    assert!(struck >= 15, "{struck}");
}

/// With one term there are only 756 weights, so that two errors that cancel can be seen to pass as often as they should.
///
/// The count is of true randomness. It leaves its bounds less than once in a million runs.
fn misses_as_often_as_predicted<F: Field>(cpu: Cpu<F>) {
    const TRIALS: usize = 15_000;
    let (mut engine, keys) = (workspace::<F>(cpu), keys(1));
    let (mut items, error) = (items(&keys, 2 * F::LANES, 0), multiple(bytes("error", 0)));
    let mut misses = |items: &[Item], terms, trials| {
        let transcripts = transcripts(items);
        (0..trials)
            .filter(|_| crate::audit::audit(&mut engine.combiner, &mut engine.space, &transcripts, terms) == Some(true))
            .count()
    };
    items[0].points[2] = plus(&items[0].points[2], &error);
    assert_eq!(misses(&items, 1, TRIALS / 4), 0);
    items[F::LANES].points[2] = plus(&items[F::LANES].points[2], &minus(&error));
    assert_eq!(misses(&items, crate::audit::WEIGHT_TERMS, TRIALS / 4), 0);
    let count = misses(&items, 1, TRIALS);
    assert!((2..=48).contains(&count), "{count} where 20 are expected");
}

fn big(words: &[u64]) -> BigUint {
    words.iter().rev().fold(BigUint::ZERO, |sum, word| (sum << 64) + word)
}

fn field_holds_at_its_bounds<F: Field>(cpu: Cpu<F>) {
    let p = big(&PRIME);
    let limit = |i: usize| match (F::LIMB_BITS, i + 1 == F::LIMBS) {
        (64, _) => u64::MAX,
        (_, top) => (1 << if top { 50 } else { 52 }) - 1,
    };
    let element = |n: usize| {
        let limb = |i| match draw("kind", 16 * n + i, 1 + n % 5) {
            0 | 1 => limit(i),
            2 => 0,
            3 => limit(i) - draw("near", 16 * n + i, 1 << 23) as u64,
            _ => draw("limb", 16 * n + i, limit(i) as usize) as u64,
        };
        (0..F::LIMBS).map(limb).collect::<Vec<_>>()
    };
    let value = |limbs: &[u64]| limbs.iter().rev().fold(BigUint::ZERO, |sum, limb| (sum << F::LIMB_BITS) + limb);
    for n in 0..50_000 {
        let (a, b) = (element(n), element(n + 1_000_000 + n / 5 % 5));
        let results = kernel!(cpu, {
            let [mut x, mut y] = [F::zero(cpu); 2];
            for i in 0..F::LIMBS {
                (x.limbs_mut()[i], y.limbs_mut()[i]) = (F::V::splat(cpu, a[i]), F::V::splat(cpu, b[i]));
            }
            let sixteen = x.mul_loose(&y).shl(4);
            [x.mul(&y), x.square(), sixteen.carry(), sixteen.neg_if(F::V::splat(cpu, !0)).carry(), x.sub(y).carry()]
        });
        let (a, b) = (value(&a) % &p, value(&b) % &p);
        let expected = [&a * &b, &a * &a, &a * &b * 16u8, (&p - &a) * &b * 16u8, &p + &a - &b];
        for (result, expected) in results.iter().zip(expected) {
            assert!(result.limbs().iter().enumerate().all(|(i, limb)| limb.store()[0] <= limit(i)));
            assert_eq!(big(&Portable::canonical(result.to_words().map(|word| word.store()[0]))), expected % &p);
        }
    }
}

#[test]
fn integers_are_exact_up_to_the_bounds() {
    field_holds_at_its_bounds::<Portable>(());
    #[cfg(target_arch = "x86_64")]
    crate::simd::Ifma::detect().into_iter().for_each(field_holds_at_its_bounds::<crate::field::Ifma>);
}

#[test]
fn inverts_and_multiplies_numbers() {
    let (p, order) = (big(&PRIME), big(&scalar::negative([1, 0, 0, 0])) + 1u8);
    let edges = (0..256).flat_map(|bit| {
        let power: Words = std::array::from_fn(|i| u64::from(i == bit / 64) << (bit % 64));
        [power, words::sub_words(PRIME, power).0]
    });
    for (n, a) in edges.chain((0..100_000).map(|n| words::words(&bytes("a", n)))).enumerate() {
        assert_eq!(big(&inverse::inverse(a)) * big(&a) % &p, 1u8.into());
        let b = words::words(&bytes("b", n));
        assert_eq!(big(&scalar::times(scalar::factor(a), b)), big(&a) * big(&b) % &order);
    }
}

macro_rules! on_every_field {
    ($($test:ident)*) => {$(
        mod $test {
            use super::*;
            on_every_field!(@ $test portable: Portable);
            #[cfg(target_arch = "x86_64")]
            on_every_field!(@ $test
                avx2: crate::field::Float<crate::simd::Avx2>,
                avx512: crate::field::Float<crate::simd::Avx512>,
                ifma: crate::field::Ifma
            );
        }
    )*};
    (@ $test:ident $($name:ident: $field:ty),*) => {$(
        #[test]
        fn $name() {
            <$field as Field>::V::detect().map_or_else(|| println!("not on this processor"), $test::<$field>);
        }
    )*};
}

on_every_field! {
    agrees_at_every_size parses_edge_encodings takes_related_points multiplies_no_point_that_is_off_the_curve
    refuses_forgeries_that_cancel notices_every_wrong_point notices_a_wrong_entry_in_the_generators_table
    misses_as_often_as_predicted tells_squares
}

mod bounds;
mod combinations;
mod symbols;

use symbols::tells_squares;
