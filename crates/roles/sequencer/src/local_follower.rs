//! A [local follower's](tallow_protocol::message::local_follower) answers to the signers of its zone.

use crate::Context;
use crate::group::{DUTIES_MAX, Duty, Group};
use crate::leader::read_index_reply;
use std::collections::VecDeque;
use tallow_protocol::message::claim::{ReadIndex, Verdicts};
use tallow_protocol::{NodeId, Peer};

#[derive(Debug, Default)]
pub(crate) struct LocalFollower {
    /// Each read index's sender and id, after the number of the first question to follow its arrival.
    read_indexes: VecDeque<(u64, Peer, u64)>,
    /// How many claims it has answered.
    pub claims: u64,
}

impl LocalFollower {
    /// All that arrive in one turn share one question.
    pub fn start_read_indexes(
        &mut self,
        arrived: impl ExactSizeIterator<Item = (Peer, ReadIndex)>,
        group: &mut Group,
        cx: &mut Context,
    ) {
        if arrived.len() > 0
            && let Some(question) = group.ask_for_end(cx)
        {
            self.read_indexes.extend(arrived.map(|(from, read_index)| (question, from, read_index.id)));
            self.read_indexes.drain(..self.read_indexes.len().saturating_sub(DUTIES_MAX));
        }
    }

    /// Answers for all that has committed. `link` gives a signer's connection.
    pub fn answer(
        &mut self,
        group: &mut Group,
        has_no_archive: bool,
        link: impl Fn(NodeId) -> Option<Peer>,
        cx: &mut Context,
    ) {
        while let Some(duty) = group.take_duty() {
            match duty {
                Duty::Verdicts { signer, mut runs, floor, since } => {
                    let Some(to) = link(signer) else { continue };
                    for run in &mut runs {
                        run.held = (cx.now - since).into();
                        self.claims += u64::from(run.count);
                    }
                    cx.reply(to, Verdicts { stamp: Some(group.stamp()), runs, floor, has_no_archive });
                }
                Duty::ReadIndexes(answered) => {
                    while let Some((_, to, id)) = self.read_indexes.pop_front_if(|(question, ..)| *question <= answered)
                    {
                        cx.reply(to, read_index_reply(id, group));
                    }
                }
            }
        }
    }
}
