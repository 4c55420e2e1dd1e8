//! Has the allocator give back freed memory when a store nears its budget.
//!
//! The allocator keeps what is freed for four seconds, in case it is wanted again, which makes payments cheaper. A store
//! that serves a copy frees hundreds of megabytes in that time.

use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(50);
/// By default only whole huge pages go back, and one small object in each keeps most of them.
const PURGE_KIBIBYTES_MIN: std::ffi::c_long = 64;

/// Starts a task on this thread. Call it before the store's threads start, since it changes an allocator's option.
pub fn keep_within(budget_bytes: u64) {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, PURGE_KIBIBYTES_MIN);
    tokio::task::spawn_local(watch(budget_bytes));
}

/// Runs for ever, on systems that say how much memory is resident.
async fn watch(budget_bytes: u64) {
    while let Some(resident_bytes) = resident_bytes() {
        if resident_bytes > budget_bytes / 4 * 3 {
            mimalloc::collect(true);
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB"))?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}
