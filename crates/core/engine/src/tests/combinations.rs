//! The random linear combinations: their weights, errors chosen to cancel, and points chosen to meet an exceptional case.

use super::*;
use crate::lanes::zeros;
use crate::weight::{POSITIONS, Weights};
use std::collections::{BTreeSet, HashSet};

fn order() -> BigUint {
    big(&scalar::negative([1, 0, 0, 0])) + 1u8
}

/// How many ways there are to choose `h` of `count`.
fn choices(count: usize, h: usize) -> f64 {
    (0..h).map(|i| (count as f64 - i as f64).max(0.0) / (i + 1) as f64).product()
}

/// How many ways there are to put `h` terms on `count` positions, no two adjacent.
fn spreads(count: usize, h: usize) -> f64 {
    choices((count + 1).saturating_sub(h), h)
}

#[test]
fn there_are_as_many_weights_as_promised() {
    let bits = |h: usize| (spreads(POSITIONS, h) * 6f64.powi(h as i32)).log2();
    assert!(bits(crate::audit::WEIGHT_TERMS) > 60.0 && bits(crate::verify::WEIGHT_TERMS) > 118.0);
}

/// The bounds take every weight to be as likely as any other. So each term must come up as often as it occurs among
/// them all. The counts are of true randomness, and leave their bounds less than once in a million runs.
#[test]
fn weights_take_every_promised_term_as_often_as_they_should_and_no_other() {
    const COUNT: usize = 40_000;
    let (order, lambda) = (order(), big(&scalar::LAMBDA));
    let units = [0, 1, 2].map(|j| lambda.pow(j) % &order);
    for h in [crate::audit::WEIGHT_TERMS, crate::verify::WEIGHT_TERMS] {
        let weights = Weights::draw(COUNT, h);
        let (mut values, mut taken) = (vec![BigUint::ZERO; COUNT], vec![0u128; COUNT]);
        let mut counts = [[0.0; 6]; POSITIONS];
        for term in &weights.terms {
            let size = (&units[term.unit / 2] << term.position) % &order;
            values[term.owner] += if term.unit % 2 == 1 { &order - size } else { size };
            taken[term.owner] |= 1 << term.position;
            counts[term.position][term.unit] += 1.0;
        }
        assert!(weights.terms.len() == COUNT * h && weights.terms.is_sorted_by_key(|term| term.position));
        assert!(taken.iter().all(|bits| bits.count_ones() as usize == h && bits & bits >> 1 == 0));
        for (position, counts) in counts.iter().enumerate() {
            let (below, above) = (position.saturating_sub(1), POSITIONS.saturating_sub(position + 2));
            let with_it: f64 = (0..h).map(|rank| spreads(below, rank) * spreads(above, h - 1 - rank)).sum();
            let expected = COUNT as f64 * with_it / spreads(POSITIONS, h) / 6.0;
            assert!(counts.iter().all(|count| (count - expected).abs() < 7.0 * expected.sqrt()), "{position}");
        }
        for (factor, value) in weights.factors().iter().zip(values) {
            assert_eq!(big(&scalar::times(*factor, [1, 0, 0, 0])), value % &order);
        }
    }
}

/// All weights of two terms, which reach the highest position that any weight has.
#[test]
fn weights_of_two_terms_are_distinct_and_not_zero() {
    let (order, lambda) = (order(), big(&scalar::LAMBDA));
    let units = |i: usize| [0, 1, 2].map(|j| (lambda.pow(j) << i) % &order).map(|size| [&order - &size, size]).concat();
    let (terms, mut sums) = (Vec::from_iter((0..POSITIONS).map(units)), HashSet::new());
    for (i, low) in terms.iter().enumerate() {
        for high in terms.iter().skip(i + 2).flatten() {
            sums.extend(low.iter().map(|low| (low + high) % &order));
        }
    }
    assert!(sums.len() == 125 * 124 / 2 * 36 && !sums.contains(&BigUint::ZERO));
}

#[test]
fn no_two_draws_share_a_weight() {
    let draws = (0..50).flat_map(|_| Weights::draw(20, crate::audit::WEIGHT_TERMS).factors());
    assert_eq!(draws.collect::<HashSet<_>>().len(), 1000);
}

/// Two points that shared a weight would hide an error added to one and taken from the other. This tries every pair among
/// C, R1, R2 and A, in one lane of two vectors and in its neighbour.
fn audits_each_point_under_its_own_weight<F: Field>(cpu: Cpu<F>) {
    let (mut engine, error) = (workspace::<F>(cpu), multiple(bytes("error", 0)));
    let sound = keys(2 * F::LANES + 1);
    let honest: Vec<_> = (0..sound.len()).map(|n| Item::new(&sound[n], multiple(bytes("base", n)), n)).collect();
    let places: BTreeSet<_> = [0, 1, F::LANES].into_iter().flat_map(|n| (0..4).map(move |list| (n, list))).collect();
    for (first, second) in places.iter().flat_map(|a| places.range(..a).map(move |b| (a, b))) {
        let (mut keys, mut items) = (sound.clone(), honest.clone());
        for (&(n, list), error) in [(first, error), (second, minus(&error))] {
            let point = if list == 3 { &mut keys[n].1 } else { &mut items[n].points[list] };
            *point = plus(point, &error);
        }
        items.iter_mut().zip(&keys).for_each(|(item, (secret, public))| item.key = Key { secret, public });
        assert_eq!(engine.audit(&transcripts(&items)), Some(false), "{first:?} {second:?}");
    }
}

/// The audit works in blocks of 128 and parts of 1,024, and pads both its last vector of items and its last of keys.
fn audits_both_sides_of_every_boundary<F: Field>(cpu: Cpu<F>) {
    let (mut engine, sound) = (workspace::<F>(cpu), keys(19));
    let honest: Vec<_> = (0..1035).map(|n| Item::new(&sound[n % 19], multiple(bytes("base", n)), n)).collect();
    for (n, victim) in [0, 127, 128, 129, 1023, 1024, 1034].into_iter().enumerate() {
        let mut items = honest.clone();
        items[victim].points[n % 3] = minus(&items[victim].points[n % 3]);
        assert_eq!(engine.audit(&transcripts(&items)), Some(false), "item {victim}");
    }
    for victim in 0..sound.len() {
        let (mut keys, mut items) = (sound.clone(), honest[..45].to_vec());
        keys[victim].1 = minus(&keys[victim].1);
        for (item, (secret, public)) in items.iter_mut().zip(keys.iter().cycle()) {
            item.key = Key { secret, public };
        }
        assert_eq!(engine.audit(&transcripts(&items)), Some(false), "key {victim}");
    }
}

/// A combination that always failed would give right verdicts, slowly. Each product with a key writes its terms to one
/// buffer, so how much of that was written tells whether the claims were also tested one by one.
fn passes_true_claims_without_the_exact_test<F: Field>(cpu: Cpu<F>) {
    let keys = keys(3);
    let written = |items: &[Item]| {
        let mut engine = workspace::<F>(cpu);
        engine.space.terms.take(8192);
        engine.verify(&claims(items)).unwrap();
        engine.space.terms.take(8192).iter().filter(|term| zeros(&term.x) == 0).count()
    };
    let honest = items(&keys, 128, 0);
    let mut forged = honest.clone();
    forged.iter_mut().for_each(|item| item.encoding[0] ^= 1);
    assert!(4 * written(&honest) < written(&forged));
}

/// Lanes of unequal length repeat their last claims, and the last vector repeats its last lane.
fn refuses_a_forgery_at_every_place_of_uneven_lanes<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(4));
    let owners = [61, 23, 9, 1].into_iter().zip(&keys).flat_map(|(count, key)| vec![key; count]);
    let honest: Vec<_> = owners.enumerate().map(|(n, key)| Item::new(key, multiple(bytes("base", n)), n)).collect();
    for victim in 0..honest.len() {
        let mut items = honest.clone();
        items[victim].encoding[0] ^= 1;
        assert_eq!(engine.verify(&claims(&items)), Some((0..items.len()).map(|n| n != victim).collect()));
    }
}

/// A lane's sum starts from the public key A, so a client can send a C that the sum will meet: 4A at the first position
/// that has a term, 8A at the next. The combination then has no result, which must cost no true claim its verdict.
fn survives_claims_that_meet_the_running_sum<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(1));
    let honest = items(&keys, 64, 2);
    for round in 0..60 {
        let mut items = honest.clone();
        let trap = compress(&times(&keys[0].1, words::bytes([4 << (round % 2), 0, 0, 0])));
        items.iter_mut().step_by(3).for_each(|item| item.encoding = trap);
        assert_eq!(engine.verify(&claims(&items)), Some((0..64).map(|n| n % 3 != 0).collect()));
    }
}

on_every_field! {
    audits_each_point_under_its_own_weight audits_both_sides_of_every_boundary
    passes_true_claims_without_the_exact_test refuses_a_forgery_at_every_place_of_uneven_lanes
    survives_claims_that_meet_the_running_sum
}
