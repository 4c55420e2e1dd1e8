//! Reads this machine's wall clock and its uptime.

use rustix::time::{ClockId, clock_gettime};
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};
use tallow_protocol::{Context, Uptime};

/// The file in which the kernel names this boot of the machine.
pub const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Names this boot of the machine. If the kernel does not say, each start of the process counts as a reboot.
static BOOT: LazyLock<u64> = LazyLock::new(|| match std::fs::read(BOOT_ID) {
    Ok(id) => u64::from_le_bytes(*blake3::hash(&id).as_bytes().first_chunk().expect("a hash has 32 bytes")),
    Err(error) => {
        tracing::warn!(%error, "cannot read {BOOT_ID}, so the time between two runs will not be measured");
        getrandom::u64().expect("the system supplies randomness")
    }
});

/// Sets the wall clock and the uptime in a context.
pub(crate) fn read<J>(cx: &mut Context<J>) {
    cx.wall_clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    cx.uptime = Uptime::new(*BOOT, Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default());
}
