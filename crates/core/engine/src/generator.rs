//! Exact products of the generator with secret scalars. Every look-up reads a whole row of the table.

use crate::buffer::{Space, Wiped};
use crate::coordinates::{Affine, Jacobian};
use crate::field::{Cpu, Field};
use crate::lanes::gather;
use crate::points::{AFFINE_MIN, add_affine, add_mixed, lift, load};
use crate::simd::Simd;
use crate::words::{Words, bytes, words};
use crate::{Xy, scalar};
use secp256k1::{PublicKey, SecretKey};

/// For each digit, the odd multiples of its power of G, laid across the lanes.
pub struct GeneratorTable<F>(pub Vec<Affine<F>>);

impl<F: Field> GeneratorTable<F> {
    /// Bits in a digit. Wider vectors can read a longer row in the time that an addition would take.
    const BITS: usize = 5 + F::LANES / 4;
    const DIGITS: usize = 257usize.div_ceil(Self::BITS);
    const VECTORS: usize = (1 << (Self::BITS - 1)) / F::LANES;

    pub fn new(cpu: Cpu<F>) -> Self {
        let add = |p: &PublicKey, q: &PublicKey| p.combine(q).expect("no small multiple of a point is zero");
        let (mut entries, mut power) = (Vec::new(), library_multiple([1, 0, 0, 0]));
        for _ in 0..Self::DIGITS {
            let twice = add(&power, &power);
            let odd = std::iter::successors(Some(power), |multiple| Some(add(multiple, &twice)));
            entries.extend(odd.take(Self::VECTORS * F::LANES).map(library_xy));
            (0..Self::BITS).for_each(|_| power = add(&power, &power));
        }
        Self(load(cpu, &entries, |entry| entry).expect("the library's points are on the curve"))
    }

    /// Each scalar times G: a tree of affine additions while it is wide enough, then a chain.
    pub fn times(&self, space: &mut Space<F>, scalars: &[Words], sums: &mut Vec<Jacobian<F>>) -> Option<()> {
        let (cpu, count, bits) = (space.cpu(), scalars.len() / F::LANES, Self::BITS);
        let terms = space.terms.take(Self::DIGITS * count);
        kernel!(cpu, {
            let mut recoded = Wiped::new(Vec::with_capacity(scalars.len()));
            recoded.extend(scalars.iter().map(|k| scalar::whole(*k, Self::DIGITS * bits)));
            // Four vectors at a time, so that a row of the table is fetched once for them.
            for (block, recoded) in recoded.chunks(4 * F::LANES).enumerate() {
                let mut words = [[F::V::splat(cpu, 0); 5]; 4];
                for (words, recoded) in words.iter_mut().zip(recoded.chunks(F::LANES)) {
                    *words = gather(cpu, |l| recoded[l]);
                }
                for (d, row) in self.0.chunks_exact(Self::VECTORS).enumerate() {
                    let (word, shift) = (bits * d / 64, bits * d % 64);
                    for (g, words) in words[..recoded.len() / F::LANES].iter().enumerate() {
                        let value = words[word].shr(shift).or(words[(word + 1).min(4)].shl(64 - shift));
                        let minus = value.mask_of(bits - 1).xor(F::V::splat(cpu, !0));
                        let index = value.xor(minus);
                        let vector = index.and(F::V::splat(cpu, (1 << (bits - 1)) - 1)).shr(F::LANES.ilog2() as usize);
                        let mut entry = Affine { x: F::zero(cpu), y: F::zero(cpu) };
                        for (v, Affine { x, y }) in row.iter().enumerate() {
                            let here = vector.equals(index.all(v as u64));
                            for i in 0..F::LIMBS {
                                entry.x.limbs_mut()[i] = here.pick(x.limbs()[i].spread(index), entry.x.limbs()[i]);
                                entry.y.limbs_mut()[i] = here.pick(y.limbs()[i].spread(index), entry.y.limbs()[i]);
                            }
                        }
                        terms[d * count + 4 * block + g].set(&Affine { x: entry.x, y: entry.y.neg_carried_if(minus) });
                    }
                }
            }
        });
        let mut rows = Self::DIGITS;
        while rows / 2 * count >= AFFINE_MIN {
            let (low, high) = terms[..rows * count].split_at_mut(rows.div_ceil(2) * count);
            add_affine(&mut low[..high.len()], high, &mut space.scratch)?;
            rows = rows.div_ceil(2);
        }
        let start = sums.len();
        sums.extend(terms[..count].iter().map(lift));
        for row in terms[count..rows * count].chunks(count) {
            add_mixed(&mut sums[start..], row, &mut space.scratch);
        }
        Some(())
    }
}

/// k·G from the library, in constant time, for tables that are built once.
fn library_multiple(k: Words) -> PublicKey {
    PublicKey::from_secret_key(&SecretKey::from_secret_bytes(bytes(k)).expect("the scalar is in range"))
}

/// The same as x and y.
pub fn coordinates(k: Words) -> [Words; 2] {
    let point = library_xy(library_multiple(k));
    [words(&point[..32]), words(&point[32..])]
}

pub fn library_xy(point: PublicKey) -> Xy {
    let [_tag, xy @ ..] = point.serialize_uncompressed();
    xy
}
