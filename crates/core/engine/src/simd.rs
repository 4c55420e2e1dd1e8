//! Vectors of 64-bit lanes, and the proofs that the processor can work on them.

/// The lanes of the widest vector.
pub const LANES_MAX: usize = 8;

pub trait Simd: Copy + Send + Sync + 'static {
    /// Exists only if the processor has this vector's instructions.
    type Cpu: Copy + Send + Sync;
    const LANES: usize;

    fn detect() -> Option<Self::Cpu>;
    /// Calls `work` from a function that is compiled with this vector's instructions.
    fn enter<R>(cpu: Self::Cpu, work: impl FnOnce() -> R) -> R;
    fn cpu(self) -> Self::Cpu;
    fn splat(cpu: Self::Cpu, x: u64) -> Self;
    fn load(cpu: Self::Cpu, lanes: &[u64; LANES_MAX]) -> Self;
    fn store(self) -> [u64; LANES_MAX];
    fn add(self, b: Self) -> Self;
    fn sub(self, b: Self) -> Self;
    fn and(self, b: Self) -> Self;
    fn or(self, b: Self) -> Self;
    fn xor(self, b: Self) -> Self;
    /// A shift by 64 or more gives zero, in either direction.
    fn shl(self, bits: usize) -> Self;
    fn shr(self, bits: usize) -> Self;
    /// Shifts each lane by that lane of `bits`, which must be below 64.
    fn shr_each(self, bits: Self) -> Self;
    /// All ones in the lanes that are equal, for numbers below 2^63.
    fn equals(self, b: Self) -> Self;
    /// `set` where `self` is all ones, and `clear` where it is zero.
    fn pick(self, set: Self, clear: Self) -> Self;
    /// For each lane, the lane of `self` that the low bits of `index` name.
    fn spread(self, index: Self) -> Self;
    /// Hides a mask's origin from the optimiser, which might otherwise turn its use into a branch.
    fn opaque(self) -> Self;

    /// `x` in every lane of a vector like this one.
    #[inline(always)]
    fn all(self, x: u64) -> Self {
        Self::splat(self.cpu(), x)
    }

    /// All ones in the lanes where `bit` is set.
    #[inline(always)]
    fn mask_of(self, bit: usize) -> Self {
        self.all(0).sub(self.shr(bit).and(self.all(1))).opaque()
    }
}

/// A double in every lane of the widest vector.
#[cfg(target_arch = "x86_64")]
#[repr(C, align(64))]
pub struct Repeated([f64; LANES_MAX]);

#[cfg(target_arch = "x86_64")]
impl Repeated {
    pub const fn new(x: f64) -> Self {
        Self([x; LANES_MAX])
    }
}

/// A vector whose lanes can also be read as doubles.
#[cfg(target_arch = "x86_64")]
pub trait Doubles: Simd {
    fn plus(self, b: Self) -> Self;
    fn minus(self, b: Self) -> Self;
    fn times(self, b: Self) -> Self;
    /// `self·b + c`, rounded once.
    fn mul_add(self, b: Self, c: Self) -> Self;
    /// `self·b - c`, rounded once.
    fn mul_sub(self, b: Self, c: Self) -> Self;
    /// Reads it from memory each time, and in order. Short of registers, the compiler would load it early and then spill it.
    fn reread(&self) -> Self;
    /// The same for a constant, which so takes no register and no instruction of its own.
    fn read(self, constant: &Repeated) -> Self;
    /// Has the value worked out here, before any later such value or read. It costs no instruction.
    fn in_order(self) -> Self;
    /// The nearest whole number.
    fn nearest(self) -> Self;

    /// `x` in every lane of a vector like this one.
    #[inline(always)]
    fn number(self, x: f64) -> Self {
        self.all(x.to_bits())
    }
}

macro_rules! methods {
    ($($(#[$attribute:meta])* $name:ident($($arg:tt)*) -> $result:ty = $body:expr;)*) => {$(
        #[inline(always)]
        $(#[$attribute])*
        fn $name($($arg)*) -> $result { $body }
    )*};
}

impl Simd for u64 {
    type Cpu = ();
    const LANES: usize = 1;

    #[inline(never)]
    fn enter<R>((): (), work: impl FnOnce() -> R) -> R {
        work()
    }

    /// WebAssembly has no inline assembly.
    #[cfg(target_family = "wasm")]
    #[inline(always)]
    fn opaque(self) -> Self {
        std::hint::black_box(self)
    }

    #[cfg(not(target_family = "wasm"))]
    #[inline(always)]
    fn opaque(mut self) -> Self {
        // SAFETY: the template is only a comment.
        unsafe { std::arch::asm!("/* {0} */", inout(reg) self, options(pure, nomem, nostack, preserves_flags)) };
        self
    }

    fn cpu(self) {}

    methods! {
        detect() -> Option<()> = Some(());
        splat((): (), x: u64) -> Self = x;
        load((): (), lanes: &[u64; LANES_MAX]) -> Self = lanes[0];
        store(self) -> [u64; LANES_MAX] = [self, 0, 0, 0, 0, 0, 0, 0];
        add(self, b: Self) -> Self = self.wrapping_add(b);
        sub(self, b: Self) -> Self = self.wrapping_sub(b);
        and(self, b: Self) -> Self = self & b;
        or(self, b: Self) -> Self = self | b;
        xor(self, b: Self) -> Self = self ^ b;
        shl(self, bits: usize) -> Self = self.unbounded_shl(bits as u32);
        shr(self, bits: usize) -> Self = self.unbounded_shr(bits as u32);
        shr_each(self, bits: Self) -> Self = self.wrapping_shr(bits as u32).opaque();
        equals(self, b: Self) -> Self = (self ^ b).opaque().wrapping_sub(1).mask_of(63);
        pick(self, set: Self, clear: Self) -> Self = clear ^ (self & (set ^ clear));
        spread(self, _index: Self) -> Self = self;
    }
}

#[cfg(target_arch = "x86_64")]
pub use x86::{Avx2, Avx512, Ifma};

#[cfg(target_arch = "x86_64")]
mod x86 {
    use super::{Doubles, LANES_MAX, Repeated, Simd};
    use std::arch::asm;
    use std::arch::x86_64::*;
    use std::marker::PhantomData;
    use std::mem::transmute;

    /// Proves that the processor has the features of the vector `V`. Only `detect` makes one from nothing.
    #[derive(Clone, Copy)]
    pub struct Detected<V>(PhantomData<V>);

    /// Each body may use the features of `Self`, and may cast between vectors and arrays of integers.
    macro_rules! instructions {
        ($($visibility:vis $name:ident($($arg:tt)*) -> $result:ty = $body:expr;)*) => {$(
            #[inline(always)]
            $visibility fn $name($($arg)*) -> $result {
                // SAFETY: the first argument is a vector of this type or its `Detected`, so the features are present.
                // Every bit pattern is a valid vector and a valid array of integers.
                unsafe { $body }
            }
        )*};
    }

    macro_rules! vector {
        ($name:ident($register:ty), $class:ident, [$($feature:tt),*], { $($instructions:tt)* }) => {
            #[derive(Clone, Copy)]
            pub struct $name($register);

            impl Simd for $name {
                type Cpu = Detected<Self>;
                const LANES: usize = size_of::<$register>() / 8;

                fn detect() -> Option<Self::Cpu> {
                    ($(is_x86_feature_detected!($feature))&&*).then_some(Detected(PhantomData))
                }

                #[inline(always)]
                fn enter<R>(_: Self::Cpu, work: impl FnOnce() -> R) -> R {
                    #[inline(never)]
                    $(#[target_feature(enable = $feature)])*
                    fn inside<R>(work: impl FnOnce() -> R) -> R {
                        work()
                    }
                    // SAFETY: the first argument proves these features.
                    unsafe { inside(work) }
                }

                #[inline(always)]
                fn cpu(self) -> Self::Cpu {
                    Detected(PhantomData)
                }

                #[inline(always)]
                fn opaque(self) -> Self {
                    #[inline]
                    $(#[target_feature(enable = $feature)])*
                    fn hide(mut v: $register) -> $register {
                        // SAFETY: the template is only a comment.
                        unsafe { asm!("/* {0} */", inout($class) v, options(pure, nomem, nostack, preserves_flags)) };
                        v
                    }
                    // SAFETY: the vector proves these features.
                    Self(unsafe { hide(self.0) })
                }

                instructions! { $($instructions)* }
            }
        };
    }

    vector!(Avx2(__m256i), ymm_reg, ["avx2", "fma"], {
        splat(_: Self::Cpu, x: u64) -> Self = Self(_mm256_set1_epi64x(x as i64));
        load(_: Self::Cpu, lanes: &[u64; LANES_MAX]) -> Self = Self(transmute::<[u64; 8], [__m256i; 2]>(*lanes)[0]);
        store(self) -> [u64; LANES_MAX] = transmute::<[__m256i; 2], [u64; 8]>([self.0, self.all(0).0]);
        add(self, b: Self) -> Self = Self(_mm256_add_epi64(self.0, b.0));
        sub(self, b: Self) -> Self = Self(_mm256_sub_epi64(self.0, b.0));
        and(self, b: Self) -> Self = Self(_mm256_and_si256(self.0, b.0));
        or(self, b: Self) -> Self = Self(_mm256_or_si256(self.0, b.0));
        xor(self, b: Self) -> Self = Self(_mm256_xor_si256(self.0, b.0));
        shl(self, bits: usize) -> Self = Self(_mm256_sllv_epi64(self.0, self.all(bits as u64).0));
        shr(self, bits: usize) -> Self = Self(_mm256_srlv_epi64(self.0, self.all(bits as u64).0));
        shr_each(self, bits: Self) -> Self = Self(_mm256_srlv_epi64(self.0, bits.0));
        equals(self, b: Self) -> Self = Self(_mm256_cmpeq_epi64(self.0, b.0)).opaque();
        pick(self, set: Self, clear: Self) -> Self = Self(_mm256_blendv_epi8(clear.0, set.0, self.0));
        spread(self, index: Self) -> Self = {
            let low = index.and(self.all(3)).shl(1);
            Self(_mm256_permutevar8x32_epi32(self.0, low.or(low.shl(32)).or(self.all(1 << 32)).0))
        };
    });

    macro_rules! wide_vector {
        ($name:ident, $features:tt) => {
            vector!($name(__m512i), zmm_reg, $features, {
                splat(_: Self::Cpu, x: u64) -> Self = Self(_mm512_set1_epi64(x as i64));
                load(_: Self::Cpu, lanes: &[u64; LANES_MAX]) -> Self = Self(transmute::<[u64; 8], __m512i>(*lanes));
                store(self) -> [u64; LANES_MAX] = transmute::<__m512i, [u64; 8]>(self.0);
                add(self, b: Self) -> Self = Self(_mm512_add_epi64(self.0, b.0));
                sub(self, b: Self) -> Self = Self(_mm512_sub_epi64(self.0, b.0));
                and(self, b: Self) -> Self = Self(_mm512_and_si512(self.0, b.0));
                or(self, b: Self) -> Self = Self(_mm512_or_si512(self.0, b.0));
                xor(self, b: Self) -> Self = Self(_mm512_xor_si512(self.0, b.0));
                shl(self, bits: usize) -> Self = Self(_mm512_sllv_epi64(self.0, self.all(bits as u64).0));
                shr(self, bits: usize) -> Self = Self(_mm512_srlv_epi64(self.0, self.all(bits as u64).0));
                shr_each(self, bits: Self) -> Self = Self(_mm512_srlv_epi64(self.0, bits.0));
                equals(self, b: Self) -> Self = Self(_mm512_srai_epi64::<63>(self.xor(b).sub(b.all(1)).0)).opaque();
                pick(self, set: Self, clear: Self) -> Self = Self(_mm512_ternarylogic_epi64::<0xca>(self.0, set.0, clear.0));
                spread(self, index: Self) -> Self = Self(_mm512_permutexvar_epi64(index.0, self.0));
            });
        };
    }

    wide_vector!(Avx512, ["avx512f"]);
    wide_vector!(Ifma, ["avx512f", "avx512ifma"]);

    /// To the nearest, and without noting that the result is inexact.
    const NEAREST: i32 = _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC;

    macro_rules! doubles {
        (
            $name:ident($register:ty), $class:ident, $feature:literal, $from:ident, $to:ident,
            $add:ident, $sub:ident, $mul:ident, $fused:ident, $fused_sub:ident, $round:ident
        ) => {
            impl Doubles for $name {
                #[inline(always)]
                fn in_order(self) -> Self {
                    #[inline]
                    #[target_feature(enable = $feature)]
                    fn pin(mut v: $register) -> $register {
                        // SAFETY: the template is only a comment.
                        unsafe { asm!("/* {0} */", inout($class) v, options(nomem, nostack, preserves_flags)) };
                        v
                    }
                    // SAFETY: the vector proves this feature.
                    Self(unsafe { $to(pin($from(self.0))) })
                }

                instructions! {
                    plus(self, b: Self) -> Self = Self($to($add($from(self.0), $from(b.0))));
                    minus(self, b: Self) -> Self = Self($to($sub($from(self.0), $from(b.0))));
                    times(self, b: Self) -> Self = Self($to($mul($from(self.0), $from(b.0))));
                    mul_add(self, b: Self, c: Self) -> Self = Self($to($fused($from(self.0), $from(b.0), $from(c.0))));
                    mul_sub(self, b: Self, c: Self) -> Self = Self($to($fused_sub($from(self.0), $from(b.0), $from(c.0))));
                    nearest(self) -> Self = Self($to($round::<NEAREST>($from(self.0))));
                    reread(&self) -> Self = Self(std::ptr::read_volatile(&self.0));
                    // `Repeated` is at least as large as any vector, and at least as well aligned.
                    read(self, constant: &Repeated) -> Self = Self($to(std::ptr::from_ref(constant).cast::<$register>().read_volatile()));
                }
            }
        };
    }

    doubles! {
        Avx2(__m256d), ymm_reg, "avx", _mm256_castsi256_pd, _mm256_castpd_si256, _mm256_add_pd, _mm256_sub_pd,
        _mm256_mul_pd, _mm256_fmadd_pd, _mm256_fmsub_pd, _mm256_round_pd
    }
    doubles! {
        Avx512(__m512d), zmm_reg, "avx512f", _mm512_castsi512_pd, _mm512_castpd_si512, _mm512_add_pd, _mm512_sub_pd,
        _mm512_mul_pd, _mm512_fmadd_pd, _mm512_fmsub_pd, _mm512_roundscale_pd
    }

    /// Adding the low or the high half of a product of 52-bit numbers, and a shift that keeps the sign.
    impl Ifma {
        instructions! {
            pub add_low(self, a: Self, b: Self) -> Self = Self(_mm512_madd52lo_epu64(self.0, a.0, b.0));
            pub add_high(self, a: Self, b: Self) -> Self = Self(_mm512_madd52hi_epu64(self.0, a.0, b.0));
            pub signed_shr_52(self) -> Self = Self(_mm512_srai_epi64::<52>(self.0));
        }
    }
}
