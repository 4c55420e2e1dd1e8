//! The public face: a handle on one field's operations.

use crate::field::{self, Field};
use crate::simd::Simd;
use crate::workspace::{Operations, Workspace};
use crate::{Claim, Encoding, Equation, Nonces, Scalar, Terms, Transcript, Xy};
use std::cell::RefCell;
use std::sync::OnceLock;
use std::thread::LocalKey;

/// One way to do the arithmetic. All give the same results, in the order of the items.
///
/// Each call wipes the memory that it keeps, but leaves secrets on up to [`Engine::STACK_BYTES`] of the stack. A call
/// gives `None` if a point that it is given is not on the curve, or in an exceptional case.
pub struct Engine {
    name: &'static str,
    lanes: usize,
    is_supported: fn() -> bool,
    workspace: &'static LocalKey<RefCell<Box<dyn Operations>>>,
}

macro_rules! engine {
    ($name:literal, $field:ty) => {{
        type V = <$field as Field>::V;
        static GENERATOR: OnceLock<crate::generator::GeneratorTable<$field>> = OnceLock::new();
        thread_local! {
            static WORKSPACE: RefCell<Box<dyn Operations>> = {
                RefCell::new(Box::new(Workspace::new(V::detect().expect("only supported engines are handed out"), &GENERATOR)))
            };
        }
        Engine { name: $name, lanes: V::LANES, is_supported: || V::detect().is_some(), workspace: &WORKSPACE }
    }};
}

/// Fastest first.
static ENGINES: &[Engine] = &[
    #[cfg(target_arch = "x86_64")]
    engine!("ifma", field::Ifma),
    #[cfg(target_arch = "x86_64")]
    engine!("avx512", field::Float<crate::simd::Avx512>),
    #[cfg(target_arch = "x86_64")]
    engine!("avx2", field::Float<crate::simd::Avx2>),
    engine!("portable", field::Portable),
];

impl Engine {
    /// The most stack that a call uses.
    pub const STACK_BYTES: usize = 64 << 10;

    /// Those that this processor can run, fastest first. The last is [`Engine::portable`].
    pub fn all() -> impl Iterator<Item = &'static Self> {
        ENGINES.iter().filter(|engine| (engine.is_supported)())
    }

    /// The one that works on one item at a time, on any processor.
    pub fn portable() -> &'static Self {
        &ENGINES[ENGINES.len() - 1]
    }

    /// A name for logs and settings.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// How many items it works on at once.
    pub fn lanes(&self) -> usize {
        self.lanes
    }

    /// How many encodings [`Engine::are_points`] tests at once.
    pub fn tests_at_once(&self) -> usize {
        crate::symbol::width(self.lanes)
    }

    /// The point of each encoding, or `None` if it has none.
    pub fn decompress(&self, encodings: &[Encoding]) -> Vec<Option<Xy>> {
        self.workspace.with_borrow(|workspace| workspace.decompress(encodings))
    }

    /// Whether each encoding has a point, in a fraction of the time that finding the points would take.
    pub fn are_points(&self, encodings: &[Encoding]) -> Vec<bool> {
        self.workspace.with_borrow(|workspace| workspace.are_points(encodings))
    }

    /// Whether each claim is true. A false one passes with probability at most 2^-118, and a true one always does.
    pub fn verify(&self, claims: &[Claim]) -> Option<Vec<bool>> {
        self.run(|workspace| workspace.verify(claims))
    }

    /// k·B, r·G and r·B for each (k, B), where r comes from `nonces`, which must not call an engine.
    pub fn prove(&self, items: &[(&Scalar, &Xy)], nonces: Nonces) -> Option<Vec<[Xy; 3]>> {
        self.run(|workspace| workspace.prove(items, nonces))
    }

    /// Whether every transcript is true. It shares no table with [`Engine::prove`].
    ///
    /// One wrong point is always noticed. Several pass together with probability at most 2^-60.
    pub fn audit(&self, transcripts: &[Transcript]) -> Option<bool> {
        self.run(|workspace| workspace.audit(transcripts))
    }

    /// Confirms equations in a few large groups. A false one is confirmed with probability at most 2^-118. A true one is
    /// unless its group has a false one, so `false` proves nothing.
    pub fn confirm(&self, equations: &[Equation]) -> Option<Vec<bool>> {
        self.run(|workspace| workspace.confirm(equations))
    }

    /// Each scalar times G. The results are taken to be public.
    pub fn multiply_generator(&self, scalars: &[Scalar]) -> Option<Vec<Xy>> {
        self.run(|workspace| Some(workspace.multiply_generator(scalars)?[..scalars.len()].to_vec()))
    }

    /// The sum of the two sides for each item. The sides must be of one length.
    pub fn add(&self, left: Terms, right: Terms) -> Option<Vec<Xy>> {
        self.run(|workspace| workspace.add(left, right))
    }

    /// The same for two sides of public products, in less time. An item whose points are related may be an exceptional case.
    pub fn add_public(&self, sides: [(&[Xy], &[Scalar]); 2]) -> Option<Vec<Xy>> {
        self.run(|workspace| workspace.add_public(sides))
    }

    fn run<R>(&self, work: impl FnOnce(&mut dyn Operations) -> R) -> R {
        self.workspace.with_borrow_mut(|workspace| {
            let result = work(&mut **workspace);
            workspace.wipe();
            result
        })
    }
}
