//! Spreads a list of jobs over threads.

use crate::seed;
use std::num::NonZeroUsize;

/// How many threads suit a job that only computes.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// Gives each of up to `threads` threads a share of `items`, and joins their results in order.
pub fn map_shares<T: Sync, R: Send>(items: &[T], threads: usize, job: impl Fn(&[T]) -> Vec<R> + Sync) -> Vec<R> {
    std::thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(threads).max(1));
        let running: Vec<_> = shares.map(|share| scope.spawn(seed::inherit(|| job(share)))).collect();
        running.into_iter().flat_map(|thread| thread.join().expect("a job does not panic")).collect()
    })
}

/// Applies `job` to each item, on every core.
pub fn map<T: Sync, R: Send>(items: &[T], job: impl Fn(&T) -> R + Sync) -> Vec<R> {
    map_shares(items, cores(), |share| share.iter().map(&job).collect())
}
