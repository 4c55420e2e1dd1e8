//! A timer finer than tokio's, whose millisecond steps would be added to every latency.

use std::io;
use std::time::Duration;

/// A timerfd. Tokio's pipe is its one safe way to wait until any descriptor is readable.
#[cfg(target_os = "linux")]
pub struct Timer(tokio::net::unix::pipe::Receiver);

#[cfg(target_os = "linux")]
impl Timer {
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let file = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        tokio::net::unix::pipe::Receiver::from_owned_fd_unchecked(file).map(Self)
    }

    /// `length` must not be zero.
    pub async fn sleep(&self, length: Duration) -> io::Result<()> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        let once =
            Itimerspec { it_interval: Timespec::default(), it_value: length.try_into().map_err(io::Error::other)? };
        // Setting the timer also clears its last expiry, so it need never be read: only tokio's readiness is reset.
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
        self.0.readable().await?;
        _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
pub struct Timer;

#[cfg(not(target_os = "linux"))]
impl Timer {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub async fn sleep(&self, length: Duration) -> io::Result<()> {
        tokio::time::sleep(length).await;
        Ok(())
    }
}
