//! Memory that is kept between calls, and wiped after each.

use crate::coordinates::{Affine, Jacobian};
use crate::field::{Cpu, Field};

/// A buffer that remembers how much of it must be wiped.
pub struct Buffer<T> {
    items: Vec<T>,
    used: usize,
    blank: T,
}

impl<T: Copy> Buffer<T> {
    fn new(blank: T) -> Self {
        Self { items: Vec::new(), used: 0, blank }
    }

    /// The first `count` items. They keep their values, unless the buffer has never been that long.
    pub fn take(&mut self, count: usize) -> &mut [T] {
        if self.items.len() < count {
            self.wipe(self.blank);
            self.items = vec![self.blank; count];
        }
        self.used = self.used.max(count);
        &mut self.items[..count]
    }

    /// Given a blank that it can see to be all zeros, the compiler makes this one `memset`.
    #[inline(always)]
    fn wipe(&mut self, blank: T) {
        self.items[..self.used].iter_mut().for_each(|item| *item = blank);
        // The writes would otherwise be dead if the vector is freed next.
        std::hint::black_box(&self.items);
        self.used = 0;
    }
}

impl<F: Field> Buffer<F> {
    pub fn cpu(&self) -> Cpu<F> {
        self.blank.cpu()
    }
}

/// A list of secret numbers or points, which is wiped on drop. It must never grow, or it would leave a copy behind.
///
/// `zeroize` would write each byte by itself, which costs 3% of a signature.
pub struct Wiped<T: Copy + Default, const N: usize>(Vec<[T; N]>);

impl<T: Copy + Default, const N: usize> Wiped<T, N> {
    pub fn new(items: Vec<[T; N]>) -> Self {
        Self(items)
    }
}

impl<T: Copy + Default, const N: usize> std::ops::Deref for Wiped<T, N> {
    type Target = Vec<[T; N]>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T: Copy + Default, const N: usize> std::ops::DerefMut for Wiped<T, N> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<T: Copy + Default, const N: usize> Drop for Wiped<T, N> {
    fn drop(&mut self) {
        self.0.as_flattened_mut().fill(T::default());
        // The writes would otherwise be dead, since the vector is freed next.
        std::hint::black_box(&self.0);
    }
}

/// Everything that holds intermediate points, which are as secret as the scalars that they came from.
pub struct Space<F> {
    pub scratch: Buffer<F>,
    pub tables: Buffer<Affine<F>>,
    pub terms: Buffer<Affine<F>>,
    pub sums: Buffer<Jacobian<F>>,
    /// How many exact products have been made in it.
    #[cfg(test)]
    pub products: usize,
}

impl<F: Field> Space<F> {
    pub fn new(cpu: Cpu<F>) -> Self {
        let (x, y, z) = (F::zero(cpu), F::zero(cpu), F::zero(cpu));
        let (tables, terms) = (Buffer::new(Affine { x, y }), Buffer::new(Affine { x, y }));
        Self {
            scratch: Buffer::new(x),
            tables,
            terms,
            sums: Buffer::new(Jacobian { x, y, z }),
            #[cfg(test)]
            products: 0,
        }
    }

    pub fn cpu(&self) -> Cpu<F> {
        self.scratch.cpu()
    }

    pub fn wipe(&mut self) {
        kernel!(self.cpu(), {
            let [x, y, z] = [F::zero(self.cpu()); 3];
            self.scratch.wipe(x);
            self.tables.wipe(Affine { x, y });
            self.terms.wipe(Affine { x, y });
            self.sums.wipe(Jacobian { x, y, z });
        });
    }

    /// Whether every buffer is blank to its full length.
    #[cfg(test)]
    pub fn is_blank(&self) -> bool {
        use crate::simd::Simd;
        let affine = self.tables.items.iter().chain(&self.terms.items).flat_map(|p| [&p.x, &p.y]);
        let mut all = affine.chain(&self.scratch.items).chain(self.sums.items.iter().flat_map(|p| [&p.x, &p.y, &p.z]));
        all.all(|value| value.limbs().iter().all(|limb| limb.store() == [0; 8]))
    }
}
