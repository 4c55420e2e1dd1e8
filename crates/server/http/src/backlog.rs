//! The kernel's queue of connections that have yet to be accepted, and how it turns a crowd away.
//!
//! A full queue drops packets, which costs far less than to accept a connection and close it. Most of those packets
//! are SYNs. But some end a TCP handshake that began while there was room, and such a client believes that it is
//! connected. Its kernel repeats the TLS hello for minutes, whether or not anybody still waits for the answer.

use std::io;
use std::net::TcpStream;
use std::time::{Duration, Instant};

/// The queue is as long as it can be, which absorbs a burst, until workers have been full for this long.
const STANDING_AFTER: Duration = Duration::from_millis(250);
/// From then until they have had room for as long, it has this many places for each worker. Under lasting overload a
/// long queue serves no more clients than a short one, and by their turn many would have vanished without a word.
const PLACES_SHORT: usize = 64;
/// The kernel lowers this to `net.core.somaxconn`.
pub(crate) const PLACES_LONG: i32 = i32::MAX;
/// A TCP handshake that took longer than this was dropped and repeated.
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(1);

/// Decides how long the queue is, and who in it is turned away.
pub(crate) struct Backlog {
    places: i32,
    places_short: i32,
    /// The first and the last time at which workers were full, in the latest run with only short gaps.
    full: Option<(Instant, Instant)>,
}

impl Backlog {
    pub(crate) fn new(workers: usize) -> Self {
        Self { places: PLACES_LONG, places_short: (PLACES_SHORT * workers) as i32, full: None }
    }

    /// Notes whether workers are full. If the queue should change its length, this returns the new one.
    pub(crate) fn note(&mut self, is_full: bool, now: Instant) -> Option<i32> {
        // A full door often has room for a moment, and in that moment a long queue would fill up for seconds.
        let run = |full: Option<(Instant, Instant)>| full.filter(|&(_, last)| now - last < STANDING_AFTER);
        if is_full {
            self.full = Some((run(self.full).map_or(now, |(first, _)| first), now));
        }
        let is_standing = run(self.full).is_some_and(|(first, last)| last - first >= STANDING_AFTER);
        let places = if is_standing { self.places_short } else { PLACES_LONG };
        (std::mem::replace(&mut self.places, places) != places).then_some(places)
    }

    /// Whether an overload has dropped this connection before. It is then closed unread, since its client may be long
    /// gone, and one that is not will connect again. A client that is only far away is let in once there is room.
    pub(crate) fn has_dropped(&self, handshake_time: Duration, now: Instant) -> bool {
        handshake_time > HANDSHAKE_TIME_MAX && self.full.is_some_and(|(_, last)| now - last < handshake_time)
    }
}

/// How long the TCP handshake of a new connection took, which is the only round trip that the kernel has timed so far.
/// It is zero if the kernel could not tell, as for a client without TCP timestamps that was given a SYN cookie.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither rustix nor socket2 reads TCP_INFO")]
pub(crate) fn handshake_time(socket: &TcpStream) -> io::Result<Duration> {
    use std::os::fd::AsRawFd;
    // SAFETY: `tcp_info` holds only integers, so zeros are a valid value.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (value, mut length) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: The kernel writes at most `length` bytes to `info`, and both outlive the call.
    match unsafe { libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut length) } {
        0 => Ok(Duration::from_micros(info.tcpi_rtt.into())),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn handshake_time(_: &TcpStream) -> io::Result<Duration> {
    Ok(Duration::ZERO)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);

    #[test]
    fn the_queue_is_short_through_the_gaps_of_an_overload_and_long_for_a_burst() {
        let (mut backlog, mut now) = (Backlog::new(2), Instant::now());
        let mut changes = |is_full, ticks| {
            let note = |_| {
                now += TICK;
                backlog.note(is_full, now)
            };
            (0..ticks).filter_map(note).collect::<Vec<_>>()
        };
        let seen = [(true, 4), (false, 9), (true, 9), (false, 3), (true, 1), (false, 9)].map(|(it, n)| changes(it, n));
        assert_eq!(seen, [vec![], vec![], vec![128], vec![], vec![], vec![PLACES_LONG]]);
    }

    #[test]
    fn a_slow_handshake_is_turned_away_only_if_an_overload_came_during_it() {
        let (mut backlog, start) = (Backlog::new(1), Instant::now());
        let verdicts = |backlog: &Backlog, after| {
            [600, 3000, 60_000].map(|ms| backlog.has_dropped(Duration::from_millis(ms), start + after))
        };
        assert_eq!(verdicts(&backlog, TICK), [false; 3]);
        backlog.note(true, start);
        assert_eq!(verdicts(&backlog, TICK), [false, true, true]);
        backlog.note(false, start + 100 * TICK);
        assert_eq!(verdicts(&backlog, 100 * TICK), [false, false, true]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn the_kernel_times_a_handshake() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let began = Instant::now();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let time = handshake_time(&listener.accept().unwrap().0).unwrap();
        assert!(!time.is_zero() && time <= began.elapsed(), "{time:?}");
    }
}
