//! Looks for a dependence of running time on the key. Run it again whenever the compiler changes.
//!
//! `cargo run --release -p tallow-curve --example leakage [SAMPLES]`
//!
//! Each sample uses one fixed key with regular digits or a fresh key, chosen at random. Welch's t beyond 4.5 shows a
//! dependence. A small t is evidence and not proof. The first row is a routine known to leak, so that a run too noisy
//! to see anything fails too.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs on the real machine")]

use std::hint::black_box;
use std::process::ExitCode;
use std::time::Instant;

use sha2::{Digest, Sha256};
use tallow_curve::{Backend, Blinded, Coin, Point, SigningKey};

const T_MAX: f64 = 4.5;
const BATCH: usize = 64;

/// 2^64 + 1, which is nearly all zeros.
const FIXED_KEY: [u8; 32] = {
    let mut key = [0; 32];
    (key[23], key[31]) = (1, 1);
    key
};

struct Sample {
    is_fixed: bool,
    bytes: [u8; 32],
    key: SigningKey,
}

fn bytes(label: &str, n: usize) -> [u8; 32] {
    Sha256::digest(format!("{label} {n}")).into()
}

/// Whether the two classes take different times, leaving out the slowest tenth of all samples as noise.
fn leaks<R>(name: &str, samples: &[Sample], work: impl Fn(usize, &Sample) -> R) -> bool {
    let time = |(i, sample): (usize, &Sample)| {
        let start = Instant::now();
        black_box(work(i, black_box(sample)));
        (start.elapsed().as_nanos() as f64, sample.is_fixed)
    };
    let mut times: Vec<_> = samples.iter().enumerate().map(time).collect();
    times.sort_by(|a, b| a.0.total_cmp(&b.0));
    times.truncate(samples.len() * 9 / 10);
    let [(fixed, fixed_variance), (fresh, fresh_variance)] = [true, false].map(|class| {
        let kept = || times.iter().filter(|time| time.1 == class).map(|time| time.0);
        let n = kept().count() as f64;
        let mean = kept().sum::<f64>() / n;
        (mean, kept().map(|time| (time - mean).powi(2)).sum::<f64>() / (n - 1.0) / n)
    });
    let t = (fixed - fresh) / (fixed_variance + fresh_variance).sqrt();
    println!("{name:<20} fixed key {fixed:>7.0} ns   fresh keys {fresh:>7.0} ns   t = {t:.1}");
    t.abs() > T_MAX
}

fn main() -> ExitCode {
    let Some(count) = std::env::args().nth(1).map_or(Some(200_000), |text| text.parse().ok()) else {
        eprintln!("the argument is the number of samples");
        return ExitCode::FAILURE;
    };
    let sample = |i| {
        let is_fixed = bytes("class", i)[0] & 1 == 1;
        let bytes = if is_fixed { FIXED_KEY } else { bytes("key", i) };
        Sample { is_fixed, bytes, key: SigningKey::new(&bytes).expect("a key in range") }
    };
    let samples: Vec<_> = (0..count).map(sample).collect();
    // Every sample has its own points, or the fixed key would repeat its public proofs and train the branch predictor.
    let secrets: Vec<_> = (0..count + BATCH).map(|i| bytes("secret", i)).collect();
    let points = Backend::library().hash_to_curve(&secrets.iter().map(|secret| &secret[..]).collect::<Vec<_>>());

    let public = secp256k1::PublicKey::from_byte_array_compressed(points[0].to_bytes()).expect("a valid point");
    let mut passed = leaks("control: mul_tweak", &samples, |_, sample| {
        secp256k1::Scalar::from_be_bytes(sample.bytes).map(|scalar| public.mul_tweak(&scalar))
    });
    for backend in Backend::all() {
        // The coins are forged, so with so many of one key both the combination and the exact test run.
        let batch = if backend.name() == "library" { 1 } else { BATCH };
        passed &= !leaks(&format!("{} verify", backend.name()), &samples, |i, Sample { key, .. }| {
            let forged = |&y: &Point| Coin { key, y, c: y.to_bytes() };
            backend.verify(&points[i..i + batch].iter().map(forged).collect::<Vec<_>>())
        });
        passed &= !leaks(&format!("{} sign", backend.name()), &samples, |i, Sample { key, .. }| {
            backend.sign(&points[i..i + batch.min(8)].iter().map(|&b| Blinded { key, b }).collect::<Vec<_>>())
        });
    }
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
