//! How long a client waits for an answer, and before it repeats a request.

use std::time::Duration;
use tallow_cashu::{Reason, Unanswered};

/// Tallow asks for 5 s at most. A proxy that asks for longer than this is asked again sooner.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(10);

/// A first attempt is given up after this long. The request is safe to repeat.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);

/// How long an attempt may take after so many have timed out. It grows, since a slow line cannot be told from a dead
/// one: the bytes wait in buffers on the way.
pub fn attempt_limit(timeouts: u32) -> Duration {
    ATTEMPT_TIMEOUT * (1 << timeouts.min(4))
}

/// Anything up to a bound that doubles from 50 ms, after one failure, to 3.2 s, so that wallets cut off together do not
/// return together.
pub fn backoff(failures: u32, random: &mut fastrand::Rng) -> Duration {
    Duration::from_millis(random.u64(..25 << failures.min(7)))
}

/// The wait that a reply asks for in its `Retry-After` header, if that is a number of seconds. It is zero if the bank gives
/// a reason that has nothing to do with its load, such as a lock that opens later.
pub fn retry_after(header: &[u8], body: &[u8]) -> Duration {
    let seconds = str::from_utf8(header).ok().and_then(|text| text.trim().parse().ok());
    let reason = serde_json::from_slice(body).ok().map(|Unanswered { reason, .. }| reason);
    let is_of_load = reason.is_none_or(|reason| matches!(reason, Reason::Overloaded | Reason::Unavailable));
    seconds.filter(|_| is_of_load).map_or(Duration::ZERO, Duration::from_secs).min(RETRY_AFTER_MAX)
}

/// The wait after so many failures in a row, of which the last `asked` for a wait of its own.
///
/// The first failure may be no more than a connection that was closed as idle, or a gateway that is stopping. So the second
/// attempt follows at once, unless it would go to the very gateway that asked for a wait.
pub fn pause_after(failures: u32, asked: Duration, has_other_gateway: bool, random: &mut fastrand::Rng) -> Duration {
    match failures {
        0 | 1 if has_other_gateway => Duration::ZERO,
        0 | 1 => asked,
        // The header counts in whole seconds, so without the backoff on top clients would return in waves.
        _ => asked + backoff(failures - 1, random),
    }
}
