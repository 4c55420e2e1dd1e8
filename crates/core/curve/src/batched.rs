//! Curve arithmetic on the batch engine.
//!
//! The engine gives a whole call up if any item meets an exceptional case. Every result is then `None`.

use sha2::{Digest, Sha256};
use tallow_engine::{Claim, Engine, Equation, Key, Terms, Transcript, Xy};
use zeroize::Zeroizing;

use crate::backend::Arithmetic;
use crate::hashes::Candidates;
use crate::library::Library;
use crate::proof::Draft;
use crate::scalar::Secret;
use crate::{Blinded, Coin, Point, PointBytes, Proven, SigningKey, Unblinding, schnorr};

/// The library verifies fewer BIP-340 signatures than this in less time, and any number sooner than a single lane can.
const SIGNATURES_MIN: usize = 4;
/// With fewer vectors of signatures than this, exact products take less time than a combination.
const COMBINED_VECTORS_MIN: usize = 2;

/// A BIP-340 signature whose key is a point, and whose numbers are in range.
struct Signature {
    index: usize,
    /// The x of its commitment.
    x: [u8; 32],
    s: Secret,
    e: [u8; 32],
    /// The negative of the key.
    q: Xy,
}

impl Arithmetic for Engine {
    fn name(&self) -> &'static str {
        self.name()
    }

    /// Each round tries the next candidate of every unfinished secret, and spends spare lanes on the ones after.
    fn serials(&self, secrets: &[&[u8]]) -> Vec<PointBytes> {
        let mut candidates: Vec<_> = secrets.iter().map(|secret| Candidates::new(secret)).collect();
        let mut found = vec![None; secrets.len()];
        let mut unfinished: Vec<_> = (0..secrets.len()).collect();
        while !unfinished.is_empty() {
            let owners = unfinished.iter().cycle().take(unfinished.len().next_multiple_of(self.tests_at_once()));
            let tried: Vec<_> = owners.clone().map(|&i| candidates[i].draw()).collect();
            for ((&i, is_point), encoding) in owners.zip(self.are_points(&tried)).zip(tried) {
                found[i] = found[i].or(is_point.then_some(encoding));
            }
            unfinished.retain(|&i| found[i].is_none());
        }
        found.into_iter().flatten().collect()
    }

    /// Only the candidates that win have their square roots taken.
    fn hash_to_curve(&self, secrets: &[&[u8]]) -> Vec<Point> {
        let points = self.parse(&self.serials(secrets)).into_iter().zip(secrets);
        // Only a fault of the machine leaves a winner without a point.
        points.map(|(point, secret)| point.unwrap_or_else(|| Library.hash_to_curve(&[secret])[0])).collect()
    }

    fn are_points(&self, encodings: &[PointBytes]) -> Vec<bool> {
        self.are_points(encodings)
    }

    fn parse(&self, encodings: &[PointBytes]) -> Vec<Option<Point>> {
        self.decompress(encodings).into_iter().map(|xy| xy.map(|xy| Point { xy })).collect()
    }

    fn verify(&self, coins: &[Coin]) -> Vec<Option<bool>> {
        let claims: Vec<_> = coins.iter().map(|coin| Claim { key: key(coin.key), y: &coin.y.xy, c: &coin.c }).collect();
        let verdicts = self.verify(&claims);
        (0..coins.len()).map(|i| Some(verdicts.as_ref()?[i])).collect()
    }

    fn draft(&self, outputs: &[Blinded]) -> Vec<Option<Draft>> {
        let items: Vec<_> = outputs.iter().map(|output| (output.key.secret().bytes(), &output.b.xy)).collect();
        // It never grows, so it leaves no copy of a nonce behind.
        let mut nonces = Vec::with_capacity(outputs.len());
        let products = self.prove(&items, &mut |i, &xy| {
            nonces.push(outputs[i].key.nonce(&outputs[i].b, &Point { xy }));
            *nonces[i].bytes()
        });
        let draft = |i: usize| {
            let [c, r1, r2] = products.as_ref()?[i].map(|xy| Point { xy });
            Draft::new(outputs[i].key, c, &nonces[i], [r1, r2])
        };
        (0..outputs.len()).map(draft).collect()
    }

    /// Derives r, e and s again for each draft, and then has the engine check all of their points together.
    fn audit(&self, drafts: &[(Blinded, Draft)]) -> Vec<Option<bool>> {
        let nonces: Vec<_> = drafts.iter().map(|(output, draft)| draft.checked_nonce(output)).collect();
        let mut transcripts = Vec::with_capacity(drafts.len());
        for ((output, draft), nonce) in drafts.iter().zip(&nonces) {
            let Some(nonce) = nonce.as_ref().filter(|_| draft.proven(output).holds_with(draft.commitments)) else {
                return vec![Some(false); drafts.len()];
            };
            let points = [&draft.c.xy, &draft.commitments[0].xy, &draft.commitments[1].xy];
            transcripts.push(Transcript { key: key(output.key), nonce: nonce.bytes(), base: &output.b.xy, points });
        }
        vec![self.audit(&transcripts); drafts.len()]
    }

    fn blind(&self, items: &[(Point, [u8; 32])]) -> Vec<Option<Point>> {
        let (ys, rs) = (points(items, |(y, _)| *y), scalars(items, |(_, r)| r));
        each(items.len(), || self.add(Terms::Points(&ys), Terms::Generator(&rs?)))
    }

    fn unblind(&self, items: &[Unblinding]) -> Vec<Option<Point>> {
        let (cs, minus_a) = (points(items, |item| item.c), points(items, |item| item.public.negated()));
        each(items.len(), || self.add(Terms::Points(&cs), Terms::Products(&minus_a, &scalars(items, |item| &item.r)?)))
    }

    fn verify_proofs(&self, proofs: &[Proven]) -> Vec<Option<bool>> {
        let (Some(e), Some(s)) = (scalars(proofs, |proof| &proof.e), scalars(proofs, |proof| &proof.s)) else {
            return vec![None; proofs.len()];
        };
        let (minus_a, minus_c) =
            (points(proofs, |proof| proof.public.negated()), points(proofs, |proof| proof.c.negated()));
        let bs = points(proofs, |proof| proof.b);
        let r1 = each(proofs.len(), || self.add(Terms::Generator(&s), Terms::Products(&minus_a, &e)));
        let r2 = each(proofs.len(), || self.add_public([(&bs, &s), (&minus_c, &e)]));
        (0..proofs.len()).map(|i| Some(proofs[i].holds_with([r1[i]?, r2[i]?]))).collect()
    }

    /// A signature is valid if s·G - e·P has its x and an even y. One with a number out of range is left to the library.
    fn verify_signatures(&self, claims: &[schnorr::Claim]) -> Vec<Option<bool>> {
        let mut verdicts = vec![None; claims.len()];
        if claims.len().min(self.lanes()) < SIGNATURES_MIN {
            return verdicts;
        }
        // P is the point with the key's x and an even y, so its negative has the tag 03. Other tags stay invalid.
        let runs = || claims.chunk_by(|a, b| a.public == b.public);
        let mut negated: Vec<_> = runs().map(|run| run[0].public).collect();
        negated.iter_mut().for_each(|key| key[0] |= 1);
        let keys = runs().zip(self.decompress(&negated)).flat_map(|(run, key)| std::iter::repeat_n(key, run.len()));
        let in_range = |(index, (claim, q)): (usize, (&schnorr::Claim, Option<Xy>))| {
            let (e, [x, s]) = (claim.challenge(), claim.signature.as_chunks().0.try_into().ok()?);
            Some(Signature { index, x, s: Secret::new(&e).and(Secret::new(&s))?, e, q: q? })
        };
        let mut open: Vec<_> = claims.iter().zip(keys).enumerate().filter_map(in_range).collect();
        // Neighbours with one digest are guesses at which key made which signature, so most of them are false.
        let digests = claims.chunk_by(|a, b| a.digest == b.digest).count();
        if open.len() >= COMBINED_VECTORS_MIN * self.lanes() && 2 * digests > claims.len() {
            confirmed(self, &open).into_iter().for_each(|index| verdicts[index] = Some(true));
            open.retain(|signature| verdicts[signature.index].is_none());
        }
        for (signature, r) in open.iter().zip(commitments(self, &open).unwrap_or_default()) {
            verdicts[signature.index] = Some(r.is_some_and(|r| r[..32] == signature.x && r[63] & 1 == 0));
        }
        verdicts
    }

    fn multiply_generator(&self, secrets: &[Secret]) -> Vec<Option<Point>> {
        each(secrets.len(), || self.multiply_generator(&scalars(secrets, Secret::bytes)?))
    }

    fn wipe_stack(&self) {
        zeroize::zeroize_stack::<{ Engine::STACK_BYTES }>();
    }
}

/// The indexes of the signatures that a random linear combination shows to be valid. Others may be valid too.
fn confirmed(engine: &Engine, signatures: &[Signature]) -> Vec<usize> {
    let with_even_y = |signature: &Signature| {
        let mut encoding = [2; 33];
        encoding[1..].copy_from_slice(&signature.x);
        encoding
    };
    let rs = engine.decompress(&Vec::from_iter(signatures.iter().map(with_even_y)));
    let equation =
        |(it, r): (&Signature, Option<Xy>)| Some((it.index, Equation { s: *it.s.bytes(), e: it.e, q: it.q, r: r? }));
    let (indexes, equations): (Vec<_>, Vec<_>) = signatures.iter().zip(rs).filter_map(equation).unzip();
    let verdicts = indexes.into_iter().zip(engine.confirm(&equations).unwrap_or_default());
    verdicts.filter_map(|(index, is_confirmed)| is_confirmed.then_some(index)).collect()
}

/// s·G + e·Q for each item, or `None` where that is the point at infinity.
///
/// A forger chooses s, and could aim at an exceptional case to send the whole batch to the library. So this works out
/// (s + t)·G + e·Q - t·G, where t is a hash of every s and e. The results do not depend on t. See journal/locks-in-batches.md.
fn commitments(engine: &Engine, signatures: &[Signature]) -> Option<Vec<Option<Xy>>> {
    if signatures.is_empty() {
        return Some(Vec::new());
    }
    let (qs, es): (Vec<_>, Vec<_>) = signatures.iter().map(|it| (it.q, it.e)).unzip();
    let hash = signatures.iter().map(|it| it.s.bytes()).chain(&es).fold(Sha256::new(), Sha256::chain_update);
    let t = Secret::new(&hash.finalize().into())?;
    let shifted: Vec<_> = signatures.iter().map(|it| Some(*it.s.plus(&t)?.bytes())).collect::<Option<_>>()?;
    let mut sums = engine.add(Terms::Generator(&shifted), Terms::Products(&qs, &es))?;
    let shift = Point { xy: engine.multiply_generator(&[*t.bytes()])?[0] };
    let is_finite: Vec<_> = sums.iter().map(|sum| *sum != shift.xy).collect();
    sums.retain(|sum| *sum != shift.xy);
    let mut points =
        engine.add(Terms::Points(&sums), Terms::Points(&vec![shift.negated().xy; sums.len()]))?.into_iter();
    Some(is_finite.into_iter().map(|is_finite| is_finite.then(|| points.next())?).collect())
}

fn key(key: &SigningKey) -> Key<'_> {
    Key { secret: key.secret().bytes(), public: &key.public_point().xy }
}

fn points<T>(items: &[T], point: impl Fn(&T) -> Point) -> Vec<Xy> {
    items.iter().map(|item| point(item).xy).collect()
}

/// `None` if any is out of range, which leaves the library to say so for that one.
fn scalars<T>(items: &[T], scalar: impl Fn(&T) -> &[u8; 32]) -> Option<Zeroizing<Vec<[u8; 32]>>> {
    let scalars = Zeroizing::new(items.iter().map(|item| *scalar(item)).collect::<Vec<_>>());
    scalars.iter().all(|scalar| Secret::new(scalar).is_some()).then_some(scalars)
}

fn each(count: usize, work: impl FnOnce() -> Option<Vec<Xy>>) -> Vec<Option<Point>> {
    work().map_or_else(|| vec![None; count], |points| points.into_iter().map(|xy| Some(Point { xy })).collect())
}
