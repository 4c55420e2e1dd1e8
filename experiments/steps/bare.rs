//! Prints how many coins one core signs and audits in a second. Copy it to `crates/core/curve/examples`.

use std::time::{Duration, Instant};
use tallow_curve::{Backend, Blinded, SigningKey};

fn main() {
    let (engine, keys) = (Backend::fastest(), Vec::from_iter((1..=16).filter_map(|n| SigningKey::new(&[n; 32]))));
    let secrets = Vec::from_iter((0..128).map(|n| format!("secret {n}")));
    let points = engine.hash_to_curve(&Vec::from_iter(secrets.iter().map(String::as_bytes)));
    let outputs = Vec::from_iter(points.into_iter().zip(keys.iter().cycle()).map(|(b, key)| Blinded { key, b }));
    let (start, mut count) = (Instant::now(), 0);
    while start.elapsed() < Duration::from_secs(2) {
        count += engine.sign(&outputs).expect("no fault").len();
    }
    println!("{:.0}", count as f64 / start.elapsed().as_secs_f64());
}
