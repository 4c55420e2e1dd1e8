//! Randomness and the time, from the operating system.

use web_time::SystemTime;

/// Secret random bytes from the operating system.
pub fn random() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the operating system has a source of randomness");
    bytes
}

/// A generator for jitter and other choices that need not be secret.
pub fn seeded() -> fastrand::Rng {
    fastrand::Rng::with_seed(getrandom::u64().expect("the operating system has a source of randomness"))
}

/// Unix time in seconds.
pub fn unix_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
