//! Makes one seed decide every random choice of a run.
//!
//! Choices come from `fastrand`'s generator for the current thread. A seed repeats them only if each thread is seeded
//! from its parent, and if no choice comes after a number of draws that depends on timing.

use crate::crypto::sha256;

/// Seeds this thread for one scenario, so that its choices do not depend on which others are played.
pub fn set(seed: u64, scenario: &str) {
    let digest = sha256(&[&seed.to_le_bytes(), scenario.as_bytes()]);
    fastrand::seed(u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")));
}

/// Wraps the job of a new thread, so that the thread is seeded from this one.
pub fn inherit<T>(job: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let seed = fastrand::u64(..);
    move || {
        fastrand::seed(seed);
        job()
    }
}

/// Runs `job` so that the choices after it are the same, however many it makes.
pub fn isolate<T>(job: impl FnOnce() -> T) -> T {
    let afterwards = fastrand::u64(..);
    let result = inherit(job)();
    fastrand::seed(afterwards);
    result
}
