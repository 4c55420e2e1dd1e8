//! Which gateway is waiting for which task.

use crate::compact::ById;
use crate::{Context, TaskId};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_cashu::limits::{ARRAY_ITEMS_MAX, WITNESS_BYTES_MAX};
use tallow_protocol::flow::Intake;
use tallow_protocol::message::BYTES_MAX;
use tallow_protocol::message::operation::{Replies, RequestId};
use tallow_protocol::{Peer, Trace};

/// The work of a gateway that has been silent for this long is dropped: its clients have gone with it.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// A message is sent once it has this many inputs, outputs and serials.
const MESSAGE_ITEMS_MAX: usize = 2048;
// The last outcome can take it past that, and a state has its witness twice if it has a receipt.
const _: () = assert!((MESSAGE_ITEMS_MAX + ARRAY_ITEMS_MAX) * (2 * WITNESS_BYTES_MAX + 512) < BYTES_MAX);

#[derive(Default)]
pub(crate) struct Gateways(BTreeMap<Peer, Gateway>);

#[derive(Default)]
pub(crate) struct Gateway {
    heard_at: Duration,
    /// By request. A gateway counts their ids out too.
    pub tasks: ById<TaskId>,
    replies: Replies,
    reply_items: usize,
}

impl Gateways {
    pub fn hear(&mut self, peer: Peer, now: Duration) -> &mut Gateway {
        let gateway = self.0.entry(peer).or_default();
        gateway.heard_at = now;
        gateway
    }

    /// Forgets that a request waits for this task, and says whether it did.
    pub fn release(&mut self, peer: Peer, id: RequestId, task: TaskId) -> bool {
        let gateway = self.0.get_mut(&peer).filter(|gateway| gateway.tasks.get(&id) == Some(&task));
        gateway.and_then(|gateway| gateway.tasks.remove(&id)).is_some()
    }

    /// Queues the trace of a request whose outcome is queued next.
    pub fn add_trace(&mut self, peer: Peer, id: RequestId, trace: Trace) {
        self.0.get_mut(&peer).into_iter().for_each(|gateway| gateway.replies.traces.push((id, trace)));
    }

    /// Queues the encoded outcome of a request with `items` inputs, outputs and serials.
    pub fn reply(&mut self, peer: Peer, id: RequestId, items: usize, outcome: &[u8], cx: &mut Context) {
        let Some(gateway) = self.0.get_mut(&peer) else { return };
        gateway.tasks.remove(&id);
        gateway.replies.outcomes.push_encoded(id, outcome);
        gateway.reply_items += items.max(1);
        if gateway.reply_items >= MESSAGE_ITEMS_MAX {
            gateway.flush(peer, cx);
        }
    }

    /// Forgets silent gateways, and returns their tasks.
    pub fn take_abandoned(&mut self, now: Duration) -> Vec<TaskId> {
        let silent = self.0.extract_if(.., |_, gateway| now - gateway.heard_at >= SILENCE_MAX);
        silent.flat_map(|(_, gateway)| gateway.tasks.into_values()).collect()
    }

    /// Forgets a connection that has ended, and returns its tasks. No reply can reach it, and no withdrawal come from it.
    pub fn take_closed(&mut self, peer: Peer) -> Vec<TaskId> {
        self.0.remove(&peer).into_iter().flat_map(|gateway| gateway.tasks.into_values()).collect()
    }

    pub fn contains(&self, peer: Peer) -> bool {
        self.0.contains_key(&peer)
    }

    /// Sends the outcomes, and tells each gateway that gets any, or could send much more, what room it has.
    pub fn flush(&mut self, intake: &mut Intake, cx: &mut Context) {
        let uninformed = intake.uninformed(cx.now);
        for (peer, gateway) in self.0.iter_mut().filter(|(peer, it)| it.reply_items > 0 || uninformed.contains(peer)) {
            gateway.replies.rooms = Some(intake.rooms(*peer, cx.now));
            gateway.flush(*peer, cx);
        }
    }
}

impl Gateway {
    fn flush(&mut self, peer: Peer, cx: &mut Context) {
        self.reply_items = 0;
        cx.reply(peer, std::mem::take(&mut self.replies));
    }
}
