//! Microseconds for each item on one core, for each operation and batch size, on one back end and on the library.
//!
//! `cargo run --release -p tallow-curve --example speed [BACK_END]`
//!
//! Each figure is the median of 15 passes over 2,048 different items of 16 keys, and every answer is checked. Locks have more
//! keys than the engine keeps tables for.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs on the real machine")]

use std::time::Instant;

use sha2::{Digest, Sha256};
use tallow_curve::{Backend, Blinded, Coin, Point, Proven, SigningKey, Unblinding, schnorr};

const ITEMS: usize = 2048;
const PASSES: usize = 15;
const BATCHES: [usize; 6] = [1, 8, 16, 64, 256, 1024];

fn bytes(label: &str, n: usize) -> [u8; 32] {
    Sha256::digest(format!("{label} {n}")).into()
}

fn row<T, R: PartialEq>(
    engine: Backend,
    name: &str,
    items: &[T],
    operation: impl Fn(Backend, &[T]) -> Vec<R>,
) -> Vec<R> {
    let expected = operation(Backend::library(), items);
    let time = |backend, batch| {
        let start = Instant::now();
        let results: Vec<_> = items.chunks(batch).flat_map(|chunk| operation(backend, chunk)).collect();
        let micros = start.elapsed().as_secs_f64() * 1e6 / ITEMS as f64;
        assert!(results == expected, "{name} differs from the library");
        micros
    };
    let mut columns = vec![(Backend::library(), 1, Vec::new())];
    columns.extend(BATCHES.map(|batch| (engine, batch, Vec::new())));
    // The columns take turns, so that a busy spell slows them all alike.
    for _ in 0..PASSES {
        columns.iter_mut().for_each(|(backend, batch, times)| times.push(time(*backend, *batch)));
    }
    print!("{name:<16}");
    for (_, _, mut times) in columns {
        times.sort_by(f64::total_cmp);
        print!("{:>10.1}", times[PASSES / 2]);
    }
    println!();
    expected
}

fn main() {
    let named = |name: String| Backend::all().find(|it| it.name() == name).expect("a back end of this processor");
    let engine = std::env::args().nth(1).map_or_else(Backend::fastest, named);
    println!("{:<16}{:>10}{}", engine.name(), "library", BATCHES.map(|batch| format!("{batch:>10}")).concat());

    let keys: Vec<_> = (0..16).filter_map(|n| SigningKey::new(&bytes("key", n))).collect();
    let key = |i: usize| &keys[i % keys.len()];
    let public = |i| Point::parse(&key(i).public()).expect("a valid key");
    let secrets: Vec<_> = (0..ITEMS).map(|i| const_hex::encode(bytes("secret", i))).collect();
    let secrets: Vec<_> = secrets.iter().map(String::as_bytes).collect();

    let ys = row(engine, "hash to curve", &secrets, Backend::hash_to_curve);
    let unblinded: Vec<_> = (0..ITEMS).map(|i| (ys[i], bytes("r", i))).collect();
    let bs: Vec<_> = row(engine, "blind", &unblinded, Backend::blind).into_iter().flatten().collect();
    let outputs: Vec<_> = (0..ITEMS).map(|i| Blinded { key: key(i), b: bs[i] }).collect();
    let signed = row(engine, "sign and audit", &outputs, |backend, outputs| backend.sign(outputs).expect("no fault"));
    let encoded: Vec<_> = signed.iter().map(|signed| signed.c).collect();
    let cs: Vec<_> = row(engine, "parse", &encoded, Backend::parse).into_iter().flatten().collect();
    let proof = |i| Proven { public: public(i), b: bs[i], c: cs[i], e: signed[i].e, s: signed[i].s };
    assert_eq!(
        row(engine, "verify proof", &(0..ITEMS).map(proof).collect::<Vec<_>>(), Backend::verify_proofs),
        [true; ITEMS]
    );
    let blind: Vec<_> = (0..ITEMS).map(|i| Unblinding { c: cs[i], r: bytes("r", i), public: public(i) }).collect();
    let cs: Vec<_> = row(engine, "unblind", &blind, Backend::unblind).into_iter().flatten().collect();
    let coins: Vec<_> = (0..ITEMS).map(|i| Coin { key: key(i), y: ys[i], c: cs[i].to_bytes() }).collect();
    assert_eq!(row(engine, "verify coin", &coins, Backend::verify), [true; ITEMS]);
    for (name, per_key) in [("lock, 1 a key", 1), ("lock, 5 a key", 5)] {
        let claim = |i| {
            let (key, digest) =
                (schnorr::SecretKey::new(&bytes("payee", i / per_key)).expect("a scalar"), bytes("lock", i));
            schnorr::Claim { public: key.public(), digest, signature: key.sign(&digest) }
        };
        let verify = |backend: Backend, claims: &[schnorr::Claim]| {
            let verdicts = backend.verify_signatures(claims).into_iter().zip(claims);
            verdicts.map(|(verdict, claim)| verdict.unwrap_or_else(|| claim.holds())).collect()
        };
        assert_eq!(row(engine, name, &(0..ITEMS).map(claim).collect::<Vec<_>>(), verify), [true; ITEMS]);
    }
}
