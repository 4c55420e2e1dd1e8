//! Limits on processes. Only Linux has them, and elsewhere the scenarios that need them fail.

#[cfg(target_os = "linux")]
pub use linux::{forbid_writes, on_two_cores};
#[cfg(not(target_os = "linux"))]
pub use other::{forbid_writes, on_two_cores};

#[cfg(target_os = "linux")]
mod linux {
    use anyhow::Result;
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    /// Makes every write of the process to a file fail.
    pub fn forbid_writes(pid: Pid) -> Result<()> {
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: Some(0), maximum: Some(0) })?;
        Ok(())
    }

    /// Confines the processes that `start` starts to two cores.
    pub fn on_two_cores(start: impl FnOnce() -> Result<()>) -> Result<()> {
        let (usable, mut two) = (sched_getaffinity(None)?, CpuSet::new());
        (0..CpuSet::MAX_CPU).filter(|&core| usable.is_set(core)).take(2).for_each(|core| two.set(core));
        sched_setaffinity(None, &two)?;
        let started = start();
        sched_setaffinity(None, &usable)?;
        started
    }
}

#[cfg(not(target_os = "linux"))]
mod other {
    use anyhow::{Result, bail};

    pub fn forbid_writes(_: rustix::process::Pid) -> Result<()> {
        bail!("this scenario needs Linux")
    }

    pub fn on_two_cores(_: impl FnOnce() -> Result<()>) -> Result<()> {
        bail!("this scenario needs Linux")
    }
}
