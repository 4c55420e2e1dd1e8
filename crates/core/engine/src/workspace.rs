//! The engine's operations for one field, with the memory that one thread keeps for them.

use crate::audit::{self, audit};
use crate::buffer::{Space, Wiped};
use crate::comb::{self, KnownCombs, comb_times, fill_combs, finish};
use crate::combination::{Combiner, ITEMS_MAX};
use crate::coordinates::Affine;
use crate::field::{Cpu, Field};
use crate::generator::GeneratorTable;
use crate::lanes::{scalars, store};
use crate::points::{add_affine, decompress, load};
use crate::{Claim, Encoding, Equation, Nonces, Scalar, Terms, Transcript, Xy, equations, pairs, symbol, verify};
use std::sync::OnceLock;

/// See [`Engine`](crate::Engine), which calls `wipe` after each of the others.
pub trait Operations {
    fn decompress(&self, encodings: &[Encoding]) -> Vec<Option<Xy>>;
    fn are_points(&self, encodings: &[Encoding]) -> Vec<bool>;
    fn verify(&mut self, claims: &[Claim]) -> Option<Vec<bool>>;
    fn prove(&mut self, items: &[(&Scalar, &Xy)], nonces: Nonces) -> Option<Vec<[Xy; 3]>>;
    fn audit(&mut self, transcripts: &[Transcript]) -> Option<bool>;
    fn add(&mut self, left: Terms, right: Terms) -> Option<Vec<Xy>>;
    fn confirm(&mut self, equations: &[Equation]) -> Option<Vec<bool>>;
    fn add_public(&mut self, sides: [(&[Xy], &[Scalar]); 2]) -> Option<Vec<Xy>>;
    fn multiply_generator(&mut self, factors: &[Scalar]) -> Option<Wiped<u8, 64>>;
    fn wipe(&mut self);
}

pub struct Workspace<F: Field> {
    pub space: Space<F>,
    pub combiner: Combiner<F>,
    known: KnownCombs,
    /// Shared by all threads, and built when it is first needed.
    generator: &'static OnceLock<GeneratorTable<F>>,
}

/// One side of a sum. It is wiped on drop, since a blinding factor's multiple links a coin to its output.
struct Summands<F: Field>(Vec<Affine<F>>);

impl<F: Field> Drop for Summands<F> {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|point| *point = Affine { x: F::zero(point.x.cpu()), y: F::zero(point.x.cpu()) });
        std::hint::black_box(&self.0);
    }
}

/// The fewest parts of at most `most` items. They are about equal, since a short one would cost more for each item.
fn parts<T>(items: &[T], most: usize) -> impl Iterator<Item = &[T]> {
    let count = items.len().max(1);
    items.chunks(count.div_ceil(count.div_ceil(most)).next_multiple_of(crate::simd::LANES_MAX))
}

impl<F: Field> Workspace<F> {
    pub fn new(cpu: Cpu<F>, generator: &'static OnceLock<GeneratorTable<F>>) -> Self {
        Self { space: Space::new(cpu), combiner: Combiner::new(), known: KnownCombs::default(), generator }
    }

    fn generator(&self) -> &'static GeneratorTable<F> {
        self.generator.get_or_init(|| GeneratorTable::new(self.space.cpu()))
    }

    fn evaluate(&mut self, terms: Terms) -> Option<Summands<F>> {
        let cpu = self.space.cpu();
        let points = match terms {
            Terms::Points(points) => return load(cpu, points, |point| point).map(Summands),
            Terms::Generator(factors) => self.multiply_generator(factors)?,
            Terms::Products(points, factors) => self.known.multiply(&mut self.space, points, factors)?,
        };
        load(cpu, &points, |point| point).map(Summands)
    }
}

impl<F: Field> Operations for Workspace<F> {
    fn decompress(&self, encodings: &[Encoding]) -> Vec<Option<Xy>> {
        decompress::<F>(self.space.cpu(), encodings)
    }

    fn are_points(&self, encodings: &[Encoding]) -> Vec<bool> {
        let mut verdicts = symbol::are_points::<F>(self.space.cpu(), encodings);
        let open = || encodings.iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_none());
        if open().next().is_some() {
            let points = self.decompress(&Vec::from_iter(open().map(|(encoding, _)| *encoding)));
            verdicts
                .iter_mut()
                .filter(|it| it.is_none())
                .zip(points)
                .for_each(|(it, point)| *it = Some(point.is_some()));
        }
        verdicts.into_iter().map(|verdict| verdict == Some(true)).collect()
    }

    fn verify(&mut self, claims: &[Claim]) -> Option<Vec<bool>> {
        let verify = |part| verify::verify(&mut self.combiner, &mut self.space, part);
        Some(parts(claims, ITEMS_MAX).map(verify).collect::<Option<Vec<_>>>()?.concat())
    }

    fn prove(&mut self, items: &[(&Scalar, &Xy)], nonce_of: Nonces) -> Option<Vec<[Xy; 3]>> {
        let (generator, space) = (self.generator(), &mut self.space);
        let mut results = Vec::with_capacity(items.len());
        for items in parts(items, comb::ITEMS_MAX) {
            // The nonce depends on the first product, so that is finished first. The third reuses its combs.
            fill_combs(space, &load(space.cpu(), items, |(_, base)| base)?)?;
            let keys = scalars::<F, _>(items, |(key, _)| key);
            let firsts = finish(space, keys.len(), |space, sums| comb_times(space, &keys, sums))?;
            let mut nonces = Wiped::new(Vec::with_capacity(items.len()));
            for (i, first) in firsts[..items.len()].iter().enumerate() {
                nonces.push(nonce_of(results.len() + i, first));
            }
            let nonces = scalars::<F, _>(&nonces, |nonce| nonce);
            let others = finish(space, 2 * nonces.len(), |space, sums| {
                generator.times(space, &nonces, sums)?;
                comb_times(space, &nonces, sums)
            })?;
            results.extend((0..items.len()).map(|i| [firsts[i], others[i], others[nonces.len() + i]]));
        }
        Some(results)
    }

    fn audit(&mut self, transcripts: &[Transcript]) -> Option<bool> {
        parts(transcripts, ITEMS_MAX).try_fold(true, |all, part| {
            Some(all && audit(&mut self.combiner, &mut self.space, part, audit::WEIGHT_TERMS)?)
        })
    }

    fn add(&mut self, left: Terms, right: Terms) -> Option<Vec<Xy>> {
        let [count, other] = [left, right].map(|terms| match terms {
            Terms::Points(points) | Terms::Products(points, _) => points.len(),
            Terms::Generator(factors) => factors.len(),
        });
        assert_eq!(count, other);
        if count == 0 {
            return Some(Vec::new());
        }
        let (mut sums, others) = (self.evaluate(left)?, self.evaluate(right)?);
        add_affine(&mut sums.0, &others.0, &mut self.space.scratch)?;
        Some(sums.0.iter().flat_map(|sum| store(sum).into_iter().take(F::LANES)).take(count).collect())
    }

    fn confirm(&mut self, equations: &[Equation]) -> Option<Vec<bool>> {
        let confirm = |part| equations::confirm(&mut self.combiner, &mut self.space, part);
        Some(parts(equations, ITEMS_MAX).map(confirm).collect::<Option<Vec<_>>>()?.concat())
    }

    fn add_public(&mut self, [(ps, s), (qs, e)]: [(&[Xy], &[Scalar]); 2]) -> Option<Vec<Xy>> {
        assert_eq!([s.len(), qs.len(), e.len()], [ps.len(); 3]);
        let (cpu, mut results) = (self.space.cpu(), Vec::with_capacity(ps.len()));
        for part in parts(&Vec::from_iter(0..ps.len()), comb::ITEMS_MAX / 2) {
            let (ps, qs) = (load(cpu, part, |&i| &ps[i])?, load(cpu, part, |&i| &qs[i])?);
            let (s, e) = (scalars::<F, _>(part, |&i| &s[i]), scalars::<F, _>(part, |&i| &e[i]));
            let sides = [(&ps[..], &s[..]), (&qs[..], &e[..])];
            results.extend(
                &finish(&mut self.space, s.len(), |space, sums| pairs::add_products(space, sides, sums))?[..part.len()],
            );
        }
        Some(results)
    }

    fn multiply_generator(&mut self, factors: &[Scalar]) -> Option<Wiped<u8, 64>> {
        let (generator, factors) = (self.generator(), scalars::<F, _>(factors, |factor| factor));
        finish(&mut self.space, factors.len(), |space, sums| generator.times(space, &factors, sums))
    }

    fn wipe(&mut self) {
        self.space.wipe();
    }
}
