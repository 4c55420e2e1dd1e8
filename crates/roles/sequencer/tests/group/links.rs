//! Links between sequencers that have a capacity, like those measured between virtual machines.

use crate::rig::ms;
use fastrand::Rng;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallow_protocol::message::peer::{Raft, Step};
use tallow_protocol::{Message, Peer};

/// 160 MB/s for a connection and 300 MB/s for a link, in picoseconds a byte.
const CONNECTION: u64 = 6250;
const LINK: u64 = 3333;
/// 100 Mbit/s.
const NARROW: u64 = 80_000;
/// As in the transport, a connection drops messages once this much is waiting.
const QUEUE_BYTES_MAX: u64 = 32 << 20;
/// A connection that carries large messages stalls for 200 ms, as after a lost packet, once in this many bytes.
const STALL_BYTES: u64 = 30 << 20;

#[derive(Default)]
pub struct Links {
    /// When each link will be idle, and how many bytes it has carried.
    links: BTreeMap<(u32, u32), (Duration, u64)>,
    connections: BTreeMap<(u32, Peer), Connection>,
    is_narrow: bool,
    /// The connections that this sequencer dials carry nothing more.
    pub cannot_dial: Option<u32>,
}

#[derive(Default)]
struct Connection {
    idle_at: Duration,
    /// The arrival and size of each message on its way, and the sum of those sizes.
    queue: VecDeque<(Duration, u64)>,
    bytes: u64,
}

impl Links {
    /// Slow connections, on which it matters that an answer to a ping takes another than the appends.
    pub fn narrow() -> Self {
        Self { is_narrow: true, ..Self::default() }
    }

    /// The number by which the receiver knows the connection of this message.
    pub fn link_of(&self, it: &Message) -> u32 {
        let is_dialled = matches!(it, Message::Raft(Raft { step: Step::Ping { .. } | Step::Append { .. }, .. }));
        u32::from(self.is_narrow && is_dialled)
    }

    /// How long the message takes, unless it is dropped. Order is kept only within a connection.
    pub fn carry(&mut self, from: u32, to: Peer, it: &Message, now: Duration, random: &mut Rng) -> Option<Duration> {
        let bytes = borsh::object_length(it).unwrap() as u64;
        let time = |picoseconds: u64| Duration::from_nanos(bytes * picoseconds / 1000);
        let (link, carried) = self.links.entry((from, to.node.0)).or_default();
        let connection = self.connections.entry((from, to)).or_default();
        while let Some((_, bytes)) = connection.queue.pop_front_if(|(at, _)| *at <= now) {
            connection.bytes -= bytes;
        }
        if connection.bytes >= QUEUE_BYTES_MAX || self.cannot_dial == Some(from) && to.is_dialled() {
            return None;
        }
        (*link, *carried) = (now.max(*link) + time(LINK), *carried + bytes);
        let stalls = !self.is_narrow && bytes > 100_000 && random.u64(..STALL_BYTES) < bytes;
        connection.idle_at = now.max(connection.idle_at)
            + time(if self.is_narrow { NARROW } else { CONNECTION })
            + ms(if stalls { 200 } else { 0 });
        let earliest = connection.queue.back().map_or(now, |(at, _)| *at).max(connection.idle_at);
        let arrival = earliest.max(*link + time(random.u64(..3 * LINK)));
        connection.queue.push_back((arrival, bytes));
        connection.bytes += bytes;
        Some(arrival + ms(1) - now)
    }

    /// How many bytes one sequencer has sent another.
    pub fn carried(&self, from: u32, to: u32) -> u64 {
        self.links[&(from, to)].1
    }
}
