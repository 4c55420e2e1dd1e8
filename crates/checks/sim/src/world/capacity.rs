//! What work costs in time. A node's main thread, each of its job threads and each link do one thing at a time.
//!
//! The costs are those of an ordinary machine, as `docs/sizing.md` gives them. A [`Speed`] multiplies the part that
//! grows with the work, so that a few hundred payments a second can saturate a bank.

use super::process::Spawned;
use super::{SLUGGISH_WELL_MAX, World};
use crate::Dice;
use std::time::Duration;
use tallow_protocol::message::feed::Item;
use tallow_protocol::message::read::Answer;
use tallow_protocol::{Message, NodeId, Pool, message};

/// To send or receive a message, and for each of its bytes to be encoded and encrypted.
const MESSAGE_TIME: Duration = Duration::from_micros(1);
const BYTE_TIME: Duration = Duration::from_nanos(1);
/// For a store's main thread to look a key up, and to apply a record.
const LOOKUP_TIME: Duration = Duration::from_nanos(500);
const APPLY_TIME: Duration = Duration::from_nanos(300);
/// For a gateway to take a request and answer it.
const CALL_TIME: Duration = Duration::from_micros(20);
/// The longest that it takes to wake a thread for a job, and to hear back from it.
const HAND_OVER_MAX: Duration = Duration::from_micros(100);
/// A disk writes 500 MB a second.
const DISK_BYTE_TIME: Duration = Duration::from_nanos(2);
/// A link carries a gigabit a second.
const LINK_BYTE_TIME: Duration = Duration::from_nanos(8);
/// As in the server, a link drops messages once this much is waiting.
const LINK_QUEUE_BYTES_MAX: u32 = 2 * message::BYTES_MAX as u32;

/// How much slower a machine is than an ordinary one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Speed {
    /// How many times as long it takes to compute, to write to its disk, and to put bytes on a link.
    pub cpu: u32,
    pub disk: u32,
    pub link: u32,
    /// What is added to each sync.
    pub sync_delay: Duration,
    /// What is added to each message that it sends to another node.
    pub send_delay: Duration,
}

impl Speed {
    pub fn slower_by(times: u32) -> Self {
        Self { cpu: times, disk: times, link: times, sync_delay: Duration::ZERO, send_delay: Duration::ZERO }
    }

    pub fn call_time(&self) -> Duration {
        CALL_TIME * self.cpu
    }

    pub(super) fn receive_time(&self, message: &Message, bytes: usize) -> Duration {
        let count = |(_, item): &(_, Item)| if let Item::Claims(records, _) = item { records.count() } else { 0 };
        let records: usize = if let Message::Span(span) = message { span.items.iter().map(count).sum() } else { 0 };
        MESSAGE_TIME + (BYTE_TIME * bytes as u32 + APPLY_TIME * records as u32) * self.cpu
    }

    /// A store pays for a look-up when it answers, so one that it drops is nearly free.
    fn send_time(&self, message: &Message, bytes: usize) -> Duration {
        let answers = if let Message::ReadReply(reply) = message { &reply.answers[..] } else { &[] };
        let lookups = answers.iter().filter(|answer| **answer != Answer::Unavailable).count();
        MESSAGE_TIME + (BYTE_TIME * bytes as u32 + LOOKUP_TIME * lookups as u32) * self.cpu
    }
}

impl World {
    /// Keeps the sender's main thread busy with a message, and returns when the message is ready to leave.
    pub(super) fn prepare(&mut self, from: NodeId, message: &Message, bytes: usize) -> Duration {
        let (now, time) = (self.now, self.nodes[&from].speed.send_time(message, bytes));
        let Some(running) = self.running(from) else { return now };
        running.busy_until = running.busy_until.max(now) + time;
        running.busy_until
    }

    /// Queues bytes on a link at `ready_at`, and returns when the last has left, or `None` if the queue is full.
    pub(super) fn transmit(&mut self, link: (NodeId, NodeId), bytes: usize, ready_at: Duration) -> Option<Duration> {
        let Speed { link: slowness, send_delay, .. } = self.nodes[&link.0].speed;
        let (byte_time, idle_at) = (LINK_BYTE_TIME * slowness, self.network.idle_at.entry(link).or_default());
        if *idle_at > ready_at + byte_time * LINK_QUEUE_BYTES_MAX {
            self.coverage.hit("world: a link's queue was full");
            return None;
        }
        *idle_at = ready_at.max(*idle_at) + byte_time * bytes as u32;
        Some(*idle_at + send_delay)
    }

    /// Half of the time that a job takes. A job with a cost takes that long, and one that syncs a disk a random time.
    pub(super) fn half_job_time(&mut self, id: NodeId, job: Spawned) -> Duration {
        let (speed, usual) = (self.nodes[&id].speed, self.setup.job_time_max);
        let (work, wait_max) = match job.cost {
            Some(cost) => (cost * speed.cpu, HAND_OVER_MAX),
            None if matches!(job.pool, Pool::Background | Pool::Transfer | Pool::Idle) => (Duration::ZERO, usual * 4),
            None => (Duration::ZERO, usual),
        };
        let longest = wait_max.max(self.nodes[&id].sluggish) / 2;
        let (now, time) = (self.now, work / 2 + self.random.span(longest / 32, longest));
        let node = self.node(id);
        if node.sluggish > SLUGGISH_WELL_MAX {
            node.slow_job_until = node.slow_job_until.max(now + time);
        }
        time
    }

    /// What is added to a job for the bytes that it has written, and the syncs that it has made.
    pub(super) fn write_time(&mut self, id: NodeId, bytes: u64, syncs: u64) -> Duration {
        let (now, speed) = (self.now, self.nodes[&id].speed);
        let time = DISK_BYTE_TIME * speed.disk * bytes as u32 + speed.sync_delay * syncs as u32;
        if speed.sync_delay * syncs as u32 > SLUGGISH_WELL_MAX {
            let node = self.node(id);
            node.slow_job_until = node.slow_job_until.max(now + time);
        }
        time
    }
}
