//! Verdicts on their way to signers: one message for each signer in each turn.

use crate::Context;
use std::collections::BTreeMap;
use tallow_protocol::message::claim::{Claims, Verdict, VerdictRun, Verdicts};
use tallow_protocol::message::view::Stamp;
use tallow_protocol::{Micros, NodeId, Objection, Peer};

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    runs: BTreeMap<Peer, Vec<VerdictRun>>,
    /// How many claims have had each verdict.
    pub counts: BTreeMap<&'static str, u64>,
    /// The objections of this turn, each with the signer that met it.
    pub objections: Vec<(NodeId, Objection)>,
    /// See [`Verdicts::floor`].
    pub floor: Micros,
}

impl Outbox {
    pub fn push(&mut self, to: Peer, run: VerdictRun) {
        let name = match run.verdict {
            Verdict::Committed => "committed",
            Verdict::ReadAgain(_) => "read_again",
            Verdict::NotLeader => "not_leader",
            Verdict::Busy => "busy",
            Verdict::Alarm(Objection::Restricted(_)) => "restricted",
            Verdict::Alarm(objection) => {
                self.objections.push((to.node, objection));
                "alarm"
            }
        };
        *self.counts.entry(name).or_default() += u64::from(run.count);
        push(self.runs.entry(to).or_default(), run);
    }

    /// Tells a signer to look for the leader elsewhere.
    pub fn turn_away(&mut self, to: Peer, Claims { first_tag, claims, .. }: &Claims) {
        self.push(to, VerdictRun::new(*first_tag, claims.count(), Verdict::NotLeader));
    }

    /// They go ahead of the turn's other messages. Those are large, and a signer takes a claim that a read index overtakes for lost.
    pub fn send(&mut self, stamp: Option<Stamp>, has_no_archive: bool, cx: &mut Context) {
        let others = cx.messages.len();
        for (to, runs) in std::mem::take(&mut self.runs) {
            cx.reply(to, Verdicts { stamp, runs, floor: self.floor, has_no_archive });
        }
        cx.messages.rotate_left(others);
    }
}

pub(super) fn push(runs: &mut Vec<VerdictRun>, run: VerdictRun) {
    if !runs.last_mut().is_some_and(|last| extend(last, run)) {
        runs.push(run);
    }
}

/// Adds `next` to the run if it continues it, and says whether it did.
pub(super) fn extend(run: &mut VerdictRun, next: VerdictRun) -> bool {
    let continues = (run.verdict, run.held, run.chain.after) == (next.verdict, next.held, next.chain.before)
        && run.first_tag.wrapping_add(run.count.into()) == next.first_tag;
    if continues {
        run.count += next.count;
        run.chain.after = next.chain.after;
    }
    continues
}
