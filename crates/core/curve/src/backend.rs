//! The scheme in batches, on whichever arithmetic the processor allows.

use std::fmt;
use std::hint::black_box;

use tallow_engine::Engine;

use crate::library::{self, Library};
use crate::proof::Draft;
use crate::scalar::Secret;
use crate::{Blinded, Coin, Point, PointBytes, Proven, Signed, Unblinding, schnorr};

/// Larger batches gain little, and an item that the engine gives up on sends its whole chunk to the library.
const CHUNK_ITEMS: usize = 1024;

/// This machine computed something wrong. It must stop signing, and the request must go to another signer: one faulty
/// proof and one retry would reveal the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// A fresh signature failed the check made before its release.
    #[error("a signature failed its own check, so this machine's arithmetic cannot be trusted")]
    Guard,
    /// The named operation gave a wrong answer to a known question.
    #[error("the self-test of {0} failed, so this build or machine cannot be trusted")]
    SelfTest(&'static str),
}

/// One implementation of the curve operations, with one result for each item.
///
/// Apart from `parse`, `None` means that it could not work the item out.
pub(crate) trait Arithmetic: Sync {
    fn name(&self) -> &'static str;
    fn hash_to_curve(&self, secrets: &[&[u8]]) -> Vec<Point>;
    fn serials(&self, secrets: &[&[u8]]) -> Vec<PointBytes> {
        self.hash_to_curve(secrets).iter().map(Point::to_bytes).collect()
    }
    fn parse(&self, encodings: &[PointBytes]) -> Vec<Option<Point>>;
    fn are_points(&self, encodings: &[PointBytes]) -> Vec<bool> {
        self.parse(encodings).iter().map(Option::is_some).collect()
    }
    fn verify(&self, coins: &[Coin]) -> Vec<Option<bool>>;
    fn draft(&self, outputs: &[Blinded]) -> Vec<Option<Draft>>;
    /// Whether each draft is the one right answer to its output. One wrong draft may fail them all. It must reuse nothing that `draft` computed.
    fn audit(&self, drafts: &[(Blinded, Draft)]) -> Vec<Option<bool>>;
    fn blind(&self, items: &[(Point, [u8; 32])]) -> Vec<Option<Point>>;
    fn unblind(&self, items: &[Unblinding]) -> Vec<Option<Point>>;
    fn verify_proofs(&self, proofs: &[Proven]) -> Vec<Option<bool>>;
    fn verify_signatures(&self, claims: &[schnorr::Claim]) -> Vec<Option<bool>> {
        vec![None; claims.len()]
    }
    fn multiply_generator(&self, scalars: &[Secret]) -> Vec<Option<Point>> {
        scalars.iter().map(library::multiply_generator).map(Some).collect()
    }
    /// Overwrites as much stack as the other calls use, with the copies of secrets that they left there.
    fn wipe_stack(&self);
}

/// A way to do the curve arithmetic. All give the same bytes, and return results in the order of the items.
///
/// Pass whatever is queued, whether one item or thousands. Each item may have its own key.
#[derive(Clone, Copy)]
pub struct Backend {
    pub(crate) main: &'static dyn Arithmetic,
    /// Takes an item that is alone, for which a vector would be nearly empty.
    pub(crate) lone: &'static dyn Arithmetic,
    /// Takes any item that the others could not work out.
    pub(crate) spare: &'static dyn Arithmetic,
}

impl Backend {
    /// The `secp256k1` crate, which runs anywhere.
    pub fn library() -> Self {
        Self::only(&Library)
    }

    pub(crate) fn only(arithmetic: &'static dyn Arithmetic) -> Self {
        Self { main: arithmetic, lone: arithmetic, spare: arithmetic }
    }

    /// Each back end that this processor can run, fastest first.
    pub fn all() -> impl Iterator<Item = Self> {
        let engines = Engine::all().map(|main| Self { main, lone: Engine::portable(), spare: &Library });
        engines.chain([Self::library()])
    }

    /// The best back end for this processor.
    pub fn fastest() -> Self {
        // WebAssembly has neither the engine's vectors nor its 128-bit products, and each page would have to build its tables.
        if cfg!(target_family = "wasm") {
            return Self::library();
        }
        Self::all().next().expect("the library runs anywhere")
    }

    /// A name for logs and metrics.
    pub fn name(self) -> &'static str {
        self.main.name()
    }

    /// The point Y of each secret. The time taken depends on the secrets, but on no key.
    pub fn hash_to_curve(self, secrets: &[&[u8]]) -> Vec<Point> {
        self.chunks(secrets).flat_map(|(arithmetic, chunk)| arithmetic.hash_to_curve(chunk)).collect()
    }

    /// The encodings of those points, which take no square root.
    pub fn serials(self, secrets: &[&[u8]]) -> Vec<PointBytes> {
        self.chunks(secrets).flat_map(|(arithmetic, chunk)| arithmetic.serials(chunk)).collect()
    }

    /// [`Point::parse`] of each encoding.
    pub fn parse(self, encodings: &[PointBytes]) -> Vec<Option<Point>> {
        self.chunks(encodings).flat_map(|(arithmetic, chunk)| arithmetic.parse(chunk)).collect()
    }

    /// Whether each encoding is a point, in a fraction of the time that [`Backend::parse`] takes.
    pub fn are_points(self, encodings: &[PointBytes]) -> Vec<bool> {
        self.chunks(encodings).flat_map(|(arithmetic, chunk)| arithmetic.are_points(chunk)).collect()
    }

    /// Whether each coin bears its key's signature, in constant time.
    pub fn verify(self, coins: &[Coin]) -> Vec<bool> {
        self.run(coins, Arithmetic::verify).map(|valid| valid == Some(true)).collect()
    }

    /// Signs each output. Nothing is returned unless every proof verifies and has the right nonce.
    pub fn sign(self, outputs: &[Blinded]) -> Result<Vec<Signed>, Fault> {
        let drafts = self.run(outputs, Arithmetic::draft).zip(outputs).map(|(draft, output)| Some((*output, draft?)));
        // `black_box` stops the compiler from merging the audit with the work that it checks.
        let drafts = black_box(drafts.collect::<Option<Vec<_>>>().ok_or(Fault::Guard)?);
        if !self.run(&drafts, Arithmetic::audit).all(|sound| sound == Some(true)) {
            return Err(Fault::Guard);
        }
        Ok(drafts.iter().map(|(_, draft)| draft.signed).collect())
    }

    /// The blinded message Y + r·G for each (Y, r). `None` if r is zero or not below the order of the curve.
    pub fn blind(self, items: &[(Point, [u8; 32])]) -> Vec<Option<Point>> {
        self.run(items, Arithmetic::blind).collect()
    }

    /// The coin's signature C_ - r·A for each item. `None` if r is out of range, or the result is not a point.
    pub fn unblind(self, items: &[Unblinding]) -> Vec<Option<Point>> {
        self.run(items, Arithmetic::unblind).collect()
    }

    /// Whether each proof holds.
    pub fn verify_proofs(self, proofs: &[Proven]) -> Vec<bool> {
        self.run(proofs, Arithmetic::verify_proofs).map(|valid| valid == Some(true)).collect()
    }

    /// Whether each BIP-340 signature is valid, where a batch is the quicker way to tell.
    ///
    /// The others are `None`, and the caller asks [`schnorr::Claim::holds`] about those that it turns out to need.
    pub fn verify_signatures(self, claims: &[schnorr::Claim]) -> Vec<Option<bool>> {
        self.chunks(claims).flat_map(|(arithmetic, chunk)| arithmetic.verify_signatures(chunk)).collect()
    }

    pub(crate) fn multiply_generator(self, scalars: &[Secret]) -> impl Iterator<Item = Point> {
        self.run(scalars, Arithmetic::multiply_generator)
            .map(|point| point.expect("the library has no exceptional case"))
    }

    fn chunks<T>(self, items: &[T]) -> impl Iterator<Item = (&'static dyn Arithmetic, &[T])> {
        items.chunks(CHUNK_ITEMS).map(move |chunk| (if chunk.len() == 1 { self.lone } else { self.main }, chunk))
    }

    fn run<T, R>(
        self,
        items: &[T],
        operation: impl Fn(&'static dyn Arithmetic, &[T]) -> Vec<Option<R>>,
    ) -> impl Iterator<Item = Option<R>> {
        let wiped = move |arithmetic, items: &[T]| {
            // Hiding the callee keeps it out of this frame, where the wipe would not reach.
            let results = operation(black_box(arithmetic), items);
            arithmetic.wipe_stack();
            results
        };
        self.chunks(items).flat_map(move |(arithmetic, chunk)| {
            let mut results = wiped(arithmetic, chunk);
            for (result, item) in results.iter_mut().zip(chunk.chunks(1)).filter(|(result, _)| result.is_none()) {
                *result = wiped(self.spare, item).pop().flatten();
            }
            results
        })
    }
}

impl fmt::Debug for Backend {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Backend").field(&self.name()).finish()
    }
}
