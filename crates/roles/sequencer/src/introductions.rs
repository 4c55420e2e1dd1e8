//! Makes a sequencer that joined after the bank was created known to stores and signers.
//!
//! They learn of new sequencers only from those that they know. One that was cut off while those were replaced would
//! otherwise ask nobody who is still there.

use crate::Context;
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_protocol::message::view::Introduction;
use tallow_protocol::{NodeId, Role, View};

/// A store or signer that knows a sequencer polls it at least twice as often.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Introductions {
    /// Who has polled in this period.
    heard: BTreeSet<NodeId>,
    due_at: Option<Duration>,
}

impl Introductions {
    pub fn hear(&mut self, node: NodeId) {
        self.heard.insert(node);
    }

    /// Calls on the stores and signers that have been silent for a whole period.
    pub fn flush(&mut self, view: &View, cx: &mut Context) {
        if cx.now < *self.due_at.get_or_insert(cx.now + PERIOD) {
            return;
        }
        let heard = std::mem::take(self).heard;
        let pollers = view.members.iter().filter(|member| matches!(member.role, Role::Store | Role::Signer));
        pollers.filter(|member| !heard.contains(&member.id)).for_each(|member| cx.send(member.id, Introduction));
    }
}
