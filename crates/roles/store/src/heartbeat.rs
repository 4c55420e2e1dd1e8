//! What a store tells the sequencers so that they can restore lost copies: how much room it has, and which stores it hears.

use crate::Context;
use crate::job::Work;
use crate::replica::Replica;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tallow_disk::Disk;
use tallow_protocol::NodeId;
use tallow_protocol::message::healing::{HEARD_FOR, HEARTBEAT_PERIOD, Heartbeat};

pub(crate) struct Pulse {
    disk: Arc<dyn Disk>,
    free_bytes: u64,
    /// When the disk was asked for its free space, until it answers.
    asked_at: Option<Duration>,
    /// When each store last sent its bookmark.
    heard: BTreeMap<NodeId, Duration>,
    due_at: Duration,
}

impl Pulse {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, free_bytes: 0, asked_at: None, heard: BTreeMap::new(), due_at: Duration::ZERO }
    }

    pub(crate) fn hear(&mut self, store: NodeId, now: Duration) {
        self.heard.insert(store, now);
    }

    /// The first answer is passed on at once, since until then the store offers no room.
    pub(crate) fn note_free_space(&mut self, bytes: u64) {
        if self.free_bytes == 0 && bytes > 0 {
            self.due_at = Duration::ZERO;
        }
        (self.free_bytes, self.asked_at) = (bytes, None);
    }

    /// The heartbeat, if one is due. A store whose disk hangs offers no room.
    pub(crate) fn beat(&mut self, replica: &Replica, is_disk_hung: bool, cx: &mut Context) -> Option<Heartbeat> {
        if cx.now < self.due_at {
            return None;
        }
        self.due_at = cx.now + HEARTBEAT_PERIOD;
        if self.asked_at.is_none() {
            cx.spawn(Work::FreeSpace(self.disk.clone()).into());
        }
        let is_hung = is_disk_hung || cx.now > *self.asked_at.get_or_insert(cx.now) + HEARD_FOR;
        self.heard.retain(|_, at| cx.now < *at + HEARD_FOR);
        Some(Heartbeat {
            generation: replica.generation(),
            position: replica.position(),
            complete: replica.progress().complete,
            restored: replica.restored(),
            disk_bytes: replica.engine.usage().disk(),
            free_bytes: if is_hung || replica.has_pooled() { 0 } else { self.free_bytes },
            hears: self.heard.keys().copied().collect(),
        })
    }
}
