//! The random linear combinations: their weights, errors chosen to cancel, and points chosen to meet an exceptional case.

use super::*;
use crate::lanes::zeros;
use crate::weight::{POSITIONS, Weights};
use std::collections::{BTreeSet, HashSet};

fn order() -> BigUint {
    big(&scalar::negative([1, 0, 0, 0])) + 1u8
}

/// The bounds count (6·(range - 1))^h weights, so every such choice must be drawn, and none outside its range.
#[test]
fn weights_take_every_promised_term_and_no_other() {
    let (order, lambda) = (order(), big(&scalar::LAMBDA));
    for (terms_each, choices) in [(crate::audit::WEIGHT_TERMS, 66), (25, 24)] {
        let (weights, range) = (Weights::draw(4000, terms_each), POSITIONS / terms_each);
        let mut values = vec![BigUint::ZERO; 4000];
        for term in &weights.terms {
            assert!(term.position % range < range - 1, "two terms could be adjacent");
            let size = (lambda.pow(term.unit as u32 / 2) << term.position) % &order;
            values[term.owner] += if term.unit % 2 == 1 { &order - size } else { size };
        }
        let ranges: BTreeSet<_> = weights.terms.iter().map(|term| (term.owner, term.position / range)).collect();
        assert_eq!((ranges.len(), weights.terms.len()), (4000 * terms_each, 4000 * terms_each));
        let drawn: BTreeSet<_> = weights.terms.iter().map(|term| (term.position, term.unit)).collect();
        assert_eq!(drawn.len(), choices * terms_each);
        for (factor, value) in weights.factors.iter().zip(values) {
            assert_eq!(big(&scalar::times(*factor, [1, 0, 0, 0])), value % &order);
        }
    }
}

/// All 372² weights of two terms, which reach the highest position that any weight has.
#[test]
fn weights_of_two_terms_are_distinct_and_not_zero() {
    let (order, lambda) = (order(), big(&scalar::LAMBDA));
    let terms = |positions: std::ops::Range<usize>| {
        let sizes = positions.flat_map(|i| [0, 1, 2].map(|j| (lambda.pow(j) << i) % &order));
        sizes.flat_map(|size| [&order - &size, size]).collect::<Vec<_>>()
    };
    let (low, high) = (terms(0..POSITIONS / 2 - 1), terms(POSITIONS / 2..POSITIONS - 1));
    let sums: HashSet<_> = low.iter().flat_map(|a| high.iter().map(|b| (a.clone() + b) % &order)).collect();
    assert!(sums.len() == 372 * 372 && !sums.contains(&BigUint::ZERO));
}

#[test]
fn no_two_draws_share_a_weight() {
    let draws = (0..50).flat_map(|_| Weights::draw(20, crate::audit::WEIGHT_TERMS).factors);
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
