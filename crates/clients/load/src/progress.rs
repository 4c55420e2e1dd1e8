//! What the user sees while a run goes on. It all goes to standard error.

use crate::tally::Tally;
use anyhow::Result;
use std::io::IsTerminal;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

/// Calls `work` with each number below `count` on `threads` threads, and stops at the first error.
pub fn in_parallel(name: &str, threads: usize, count: usize, work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    let (next, start) = (AtomicUsize::new(0), Instant::now());
    let rewind = if std::io::stderr().is_terminal() { "\r" } else { "" };
    let worker = || loop {
        let index = next.fetch_add(1, Relaxed);
        if index >= count {
            return Ok(());
        }
        if !rewind.is_empty() && index.is_multiple_of(count.div_ceil(100)) {
            eprint!("\r{name}: {}%", index * 100 / count);
        }
        work(index).inspect_err(|_| next.store(count, Relaxed))?;
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads.min(count)).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().try_for_each(join::<Result<()>>)
    })?;
    if count > 0 {
        eprintln!("{rewind}{name}: done in {:.1} s", start.elapsed().as_secs_f64());
    }
    Ok(())
}

/// Waits for a thread, and passes its panic on.
pub fn join<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// A line about one second. Its latency leaves out payments that are still waiting.
pub fn line(tally: &Tally, index: u64) -> String {
    let second = tally.seconds.get(&index).cloned().unwrap_or_default();
    let waiting = tally.sum(|second| second.due) - tally.sum(|second| second.latency.count());
    let broken = if tally.broken.is_empty() { "" } else { "  PROMISE BROKEN" };
    format!(
        "{index:4} s  sent {:7}  cleared {:7}  failed {:5}  waiting {waiting:7}  {}{broken}",
        second.sent, second.cleared, second.failed, second.latency
    )
}
