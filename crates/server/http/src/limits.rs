//! What clients may hold, and for how long.

use std::time::Duration;

/// The limits of each worker thread. The defaults are those that the manual states.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open connections. The limit on open files may lower this.
    pub connections: usize,
    /// Memory for all that clients make the thread hold: connections, requests and responses.
    pub memory_bytes: usize,
    /// How long a connection may go without sending a whole request or waiting for an answer.
    pub idle_time: Duration,
    /// How long a client with credit may keep us waiting before it can be closed to make room.
    pub grace_time: Duration,
    /// How long a body may take to arrive.
    pub body_time: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            // Memory runs out first.
            connections: 65_536,
            memory_bytes: 640 << 20,
            // Longer than clients keep idle connections, so that a close seldom crosses a request on the wire.
            idle_time: Duration::from_secs(120),
            grace_time: Duration::from_secs(1),
            body_time: Duration::from_secs(30),
        }
    }
}

impl Limits {
    /// How often connections are checked for idleness, and how long one that is told to close may linger.
    pub(crate) fn sweep_interval(&self) -> Duration {
        (self.idle_time / 24).max(Duration::from_millis(1))
    }
}
