//! The random linear combinations: their weights, errors chosen to cancel, and points chosen to meet an exceptional case.

use super::*;
use crate::verify::confirmed;
use crate::weight::{POSITIONS, Term, Weights};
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
        assert!(weights.terms.len() == COUNT * h && weights.terms.is_sorted_by_key(|term| term.owner));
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

/// The audit works in parts, here of 352, and pads both its last vector of items and its last of keys.
fn audits_both_sides_of_every_boundary<F: Field>(cpu: Cpu<F>) {
    let (mut engine, sound) = (workspace::<F>(cpu), keys(19));
    let honest: Vec<_> = (0..1035).map(|n| Item::new(&sound[n % 19], multiple(bytes("base", n)), n)).collect();
    for (n, victim) in [0, 127, 128, 351, 352, 703, 704, 1034].into_iter().enumerate() {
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

/// A combination that always failed, or was never asked, would give right verdicts, slowly.
fn passes_true_claims_without_the_exact_test<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(3));
    let mut items = items(&keys, 128, 0);
    assert_eq!((engine.verify(&claims(&items)), engine.space.products), (Some(vec![true; 128]), 0));
    items.iter_mut().for_each(|item| item.encoding[0] ^= 1);
    assert_eq!((engine.verify(&claims(&items)), engine.space.products), (Some(vec![false; 128]), 128));
}

fn confirms_every_lane_that_has_no_forgery<F: Field>(cpu: Cpu<F>) {
    let (Workspace { mut combiner, mut space, .. }, keys) = (workspace::<F>(cpu), keys(61));
    for (count, distinct) in [(1, 1), (41, 1), (128, 3), (131, 61), (500, 7)] {
        let mut items = items(&keys[..distinct], count, 0);
        assert_eq!(confirmed(&mut combiner, &mut space, &claims(&items)).unwrap().len(), count);
        items[0].encoding[0] ^= 1;
        let others = confirmed(&mut combiner, &mut space, &claims(&items)).unwrap();
        assert!(!others.contains(&0) && others.len() >= count - count.div_ceil(F::LANES));
    }
}

/// Long runs of one key are summed first and short ones are not, and the last vector repeats its last lane.
fn refuses_a_forgery_at_every_place_of_uneven_lanes<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(4));
    let owners = [77, 23, 9, 1].into_iter().zip(&keys).flat_map(|(count, key)| vec![key; count]);
    let honest: Vec<_> = owners.enumerate().map(|(n, key)| Item::new(key, multiple(bytes("base", n)), n)).collect();
    for victim in 0..honest.len() {
        let mut items = honest.clone();
        items[victim].encoding[0] ^= 1;
        assert_eq!(engine.verify(&claims(&items)), Some((0..items.len()).map(|n| n != victim).collect()));
    }
}

/// Equal, opposite and otherwise related points, true and forged, cost no true claim its verdict.
fn takes_claims_that_cannot_be_added_in_affine_form<F: Field>(cpu: Cpu<F>) {
    let (mut engine, keys) = (workspace::<F>(cpu), keys(16));
    for round in 0..60 {
        let mut items = items(&keys[..[1, 16][round % 2]], 96, round);
        let trap = [multiple(words::bytes([1, 0, 0, 0])), keys[0].1, items[1].points[0]][round % 3];
        for (n, item) in items.iter_mut().step_by(3).enumerate() {
            item.encoding = compress(&times(&trap, words::bytes([1 << (n % (1 + round % 5)), 0, 0, 0])));
            item.encoding[0] ^= draw("sign", n, 2) as u8;
        }
        assert_eq!(engine.verify(&claims(&items)), Some((0..96).map(|n| n % 3 != 0).collect()));
    }
}

/// Scalars whose digits are zero or carry all the way, and those whose halves are as large as they can be.
fn combines_with_every_kind_of_scalar<F: Field>(cpu: Cpu<F>) {
    use crate::lanes::{all_lanes, scalars};
    use crate::points::load;
    let (Workspace { mut combiner, mut space, .. }, base) = (workspace::<F>(cpu), multiple(bytes("base", 0)));
    let (bases, once) = (load::<F, _>(cpu, &[base], |p| p).unwrap(), [Term { position: 0, unit: 0, owner: 0 }]);
    for factors in edge_scalars().chunks(F::LANES) {
        let u = bytes("u", 0);
        let sums: Vec<_> = factors.iter().map(|t| plus(&times(&base, *t), &multiple(u))).collect();
        let (t, sums) = (scalars::<F, _>(factors, |t| t), load::<F, _>(cpu, &sums, |p| p).unwrap());
        let holding = combiner.lanes_that_hold(&mut space, (&bases, &t), [words::words(&u); 8], (&sums, &once));
        assert_eq!(holding, Some(all_lanes::<F>()), "{factors:?}");
    }
}

fn adds_products_with_every_kind_of_scalar<F: Field>(cpu: Cpu<F>) {
    let (mut engine, s) = (workspace::<F>(cpu), edge_scalars());
    let [ps, qs] = [0, 1].map(|n| vec![multiple(bytes("base", n)); s.len()]);
    for turn in [0, 7] {
        let e = [&s[turn..], &s[..turn]].concat();
        let sums = s.iter().zip(&e).map(|(s, e)| plus(&times(&ps[0], *s), &times(&qs[0], *e))).collect();
        assert!(engine.add_public([(&ps, &s), (&qs, &e)]) == Some(sums));
    }
}

fn edge_scalars() -> Vec<Scalar> {
    let (order, lambda) = (order(), big(&scalar::LAMBDA));
    let repeated = (BigUint::from(8u8).pow(42) - 1u8) / 7u8;
    let digits = (0..64u8).map(|n| n % 8 + &lambda * (n / 8));
    let mut all: Vec<_> = digits.flat_map(|digit| [&digit * &repeated, &digit << 123, digit]).collect();
    // The short vectors are (a, -b) and (a + b, a). The corners are half their sum and half their difference.
    let (a, b) = (big(&[0xe86c90e49284eb15, 0x3086d221a7d46bcd]), big(&[0x6f547fa90abfe4c3, 0xe4437ed6010e8828]));
    for (first, second) in [(&a + &a + &b, &b - &a), (b.clone(), &order * 2u8 - &a - &b)] {
        let corner = first / 2u8 + &lambda * (&order - second / 2u8);
        all.extend((0..25u8).map(|n| &corner + &order + n % 5 - 2u8 + &lambda * (&order + n / 5 - 2u8)));
    }
    let both = all.iter().map(|k| k % &order).filter(|k| *k != BigUint::ZERO).flat_map(|k| [&order - &k, k]);
    both.map(|k| words::bytes(std::array::from_fn(|i| k.iter_u64_digits().nth(i).unwrap_or(0)))).collect()
}

on_every_field! {
    audits_each_point_under_its_own_weight audits_both_sides_of_every_boundary
    passes_true_claims_without_the_exact_test refuses_a_forgery_at_every_place_of_uneven_lanes
    takes_claims_that_cannot_be_added_in_affine_form combines_with_every_kind_of_scalar
    adds_products_with_every_kind_of_scalar confirms_every_lane_that_has_no_forgery
}
