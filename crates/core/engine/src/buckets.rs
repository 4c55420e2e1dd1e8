//! Σ 2^i·P over many points, with one chain of doublings.
//!
//! The points of each position i are first added to each other in affine form, which takes six products in place of eleven.
//! Which are paired depends only on the order of the positions, and those are public.

use crate::buffer::Buffer;
use crate::coordinates::{Affine, Jacobian};
use crate::field::Field;
use crate::points::{AFFINE_MIN, add_affine, add_mixed, double, lift, times_beta};
use crate::weight::{Term, times_unit};

const POSITIONS: usize = 128;
/// Additions that share an inversion.
const PAIRS_MAX: usize = 256;

pub struct Buckets<'a, F> {
    /// For each position, a point that has no partner yet, if that bit of `is_waiting` is set.
    waiting: &'a mut [Affine<F>],
    is_waiting: u128,
    /// The two sides of each pair that is yet to be added, and its position.
    left: &'a mut [Affine<F>],
    right: &'a mut [Affine<F>],
    paired: Vec<usize>,
    /// The positions of public points that are left to the chain, and the points. A pair's padding could copy a secret.
    singles: (Vec<usize>, Vec<Affine<F>>),
    scratch: &'a mut Buffer<F>,
}

impl<'a, F: Field> Buckets<'a, F> {
    /// Starts with public points times their weights. `more` says how many points will be added, to save memory.
    pub fn new(
        (memory, scratch): (&'a mut Buffer<Affine<F>>, &'a mut Buffer<F>),
        (points, terms): (&[Affine<F>], &[Term]),
        more: usize,
    ) -> Self {
        let pairs = PAIRS_MAX.min((terms.len() + more) / 2 + 1);
        let (waiting, sides) = memory.take(POSITIONS + 2 * pairs).split_at_mut(POSITIONS);
        let (left, right) = sides.split_at_mut(pairs);
        let (paired, singles) = (Vec::with_capacity(pairs), Default::default());
        let mut this = Self { waiting, is_waiting: 0, left, right, paired, singles, scratch };
        let weighted = || points.iter().zip(terms.chunks(terms.len() / points.len()));
        let added = weighted().try_for_each(|(p, terms)| {
            let beta_x = times_beta(&p.x);
            kernel!(beta_x.cpu(), {
                for term in terms {
                    this.add(term.position, p.times_unit(&beta_x, term.unit))?;
                }
                Some(())
            })
        });
        if added.and_then(|()| this.add_most_pairs()).is_some() {
            let sides = [&*this.left, &*this.right];
            this.singles
                .extend(sides.into_iter().flat_map(|side| this.paired.iter().copied().zip(side.iter().copied())));
        } else {
            // A client can send points that are equal or opposite, which the affine formula cannot add.
            for (p, terms) in weighted() {
                let beta_x = times_beta(&p.x);
                this.singles.extend(terms.iter().map(|term| (term.position, times_unit(p, &beta_x, term.unit))));
            }
            this.is_waiting = 0;
        }
        this.paired.clear();
        this
    }

    #[inline(always)]
    pub fn add(&mut self, position: usize, point: Affine<F>) -> Option<()> {
        self.place(position, point);
        while self.paired.len() == self.left.len() {
            self.add_pairs()?;
        }
        Some(())
    }

    #[inline(always)]
    fn place(&mut self, position: usize, point: Affine<F>) {
        if self.is_waiting >> position & 1 == 1 {
            self.left[self.paired.len()].set(&self.waiting[position]);
            self.right[self.paired.len()].set(&point);
            self.paired.push(position);
        } else {
            self.waiting[position].set(&point);
        }
        self.is_waiting ^= 1 << position;
    }

    fn add_pairs(&mut self) -> Option<()> {
        let paired = self.paired.split_off(0);
        add_affine(&mut self.left[..paired.len()], self.right, self.scratch)?;
        kernel!(
            self.scratch.cpu(),
            for (i, position) in paired.into_iter().enumerate() {
                self.place(position, self.left[i]);
            }
        );
        Some(())
    }

    fn add_most_pairs(&mut self) -> Option<()> {
        while self.paired.len() >= AFFINE_MIN {
            self.add_pairs()?;
        }
        Some(())
    }

    /// Horner's rule over the positions. There must be a point.
    pub fn sum(mut self) -> Option<Jacobian<F>> {
        self.add_most_pairs()?;
        let mut points = Vec::from_iter(self.waiting.iter().enumerate().filter(|(i, _)| self.is_waiting >> i & 1 == 1));
        points.extend([&*self.left, &*self.right].into_iter().flat_map(|side| self.paired.iter().copied().zip(side)));
        points.extend(self.singles.0.iter().copied().zip(&self.singles.1));
        points.sort_unstable_by_key(|(position, _)| *position);
        let (mut reached, first) = points.pop()?;
        let mut total = [lift(first)];
        for (position, point) in points.into_iter().rev() {
            double(&mut total, std::mem::replace(&mut reached, position) - position, self.scratch);
            add_mixed(&mut total, std::slice::from_ref(point), self.scratch);
        }
        double(&mut total, reached, self.scratch);
        Some(total[0])
    }
}
