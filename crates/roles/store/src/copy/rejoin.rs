//! Finding out whether a store that the log has left behind may keep its records.

use super::Peers;
use crate::Context;
use crate::replica::Replica;
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_protocol::message::copy::{Descent, DescentReply};
use tallow_protocol::{NodeId, Summary};

/// What the other replicas have said.
pub(crate) enum Verdict {
    /// The log that this sums up leads on from the store's last entry.
    Descends(Box<Summary>),
    /// None can show that.
    Unproven,
}

/// A question that is out. It keeps to one end of the log for a while, since an answer is about no other.
pub(crate) struct Rejoin {
    descent: Descent,
    summary: Box<Summary>,
    ask_at: Duration,
    ends_at: Duration,
    is_confirmed: bool,
    denied_by: BTreeSet<NodeId>,
}

impl Rejoin {
    pub(crate) fn handle(&mut self, from: NodeId, reply: DescentReply) {
        match reply.is_confirmed {
            _ if reply.descent != self.descent => {}
            true => self.is_confirmed = true,
            false => _ = self.denied_by.insert(from),
        }
    }

    /// Asks whether the log that `summary` sums up leads on from the store. Once one replica has denied it, the others have
    /// what is left of `patience`. Silence decides nothing.
    pub(crate) fn ask(
        question: &mut Option<Self>,
        summary: &Summary,
        replica: &Replica,
        patience: Duration,
        cx: &mut Context,
    ) -> Option<Verdict> {
        let is_moot = |it: &mut Self| cx.now >= it.ends_at && it.denied_by.is_empty() && !it.is_confirmed;
        question.take_if(|it| it.descent.from != replica.head() || is_moot(it));
        let this = question.get_or_insert_with(|| Self {
            descent: Descent { from: replica.head(), to: summary.history.head() },
            summary: Box::new(summary.clone()),
            ask_at: cx.now,
            ends_at: cx.now + patience,
            is_confirmed: false,
            denied_by: BTreeSet::new(),
        });
        if this.is_confirmed {
            return question.take().map(|it| Verdict::Descends(it.summary));
        }
        let ranges = this.summary.ledger.view.placement.ranges.iter();
        let ranges = ranges.filter(|range| !replica.followed().intersection(&range.slots.into()).is_empty());
        let mut awaited: BTreeSet<_> = ranges.flat_map(|range| range.stores()).collect();
        awaited.retain(|store| *store != replica.id() && !this.denied_by.contains(store));
        if awaited.is_empty() || cx.now >= this.ends_at {
            return question.take().map(|_| Verdict::Unproven);
        }
        if cx.now >= this.ask_at {
            this.ask_at = cx.now + Peers::POLL;
            awaited.into_iter().for_each(|store| cx.send(store, this.descent));
        }
        None
    }
}
