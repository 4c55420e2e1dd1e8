//! Holds back answers to the core system, and newly issued money, until the archive has the commits that they rest on.
//!
//! The core system moves real money on them. If a loss could take back a melt that it has paid, the same coins could be melted
//! and paid again, and no total of the bank would show it.
//!
//! The leader is asked every time, unless the very verdict that committed a spend says that the bank has no archive. A signer
//! that has just started, or whose bank has just been given an archive, could not otherwise know that there is one.

use super::Follower;
use super::follower::Leader;
use crate::{Context, TaskId};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_cashu::Backing;
use tallow_cashu::treasury::Call;
use tallow_protocol::message::archive::{ArchiveQuery, ArchiveReply};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome};

const RESEND_AFTER: Duration = Duration::from_millis(200);
/// A held answer takes room in its gateway's window, which payments need.
const WAIT_MAX: Duration = Duration::from_secs(3);

pub(crate) struct Outside {
    next_id: u64,
    held: VecDeque<Held>,
    /// When a query that covers every held answer went out, and to which leader.
    sent: Option<(Duration, Leader)>,
    /// The answers that can go.
    pub released: Vec<(TaskId, Outcome)>,
}

struct Held {
    task: TaskId,
    outcome: Outcome,
    since: Duration,
    /// The first query that was sent after the answer was known.
    id_min: u64,
}

impl Outside {
    pub fn new(random: &mut fastrand::Rng) -> Self {
        let (held, sent, released) = Default::default();
        Self { next_id: super::first_id(random), held, sent, released }
    }

    /// Returns the outcome if it need not wait.
    pub fn hold(&mut self, task: TaskId, operation: &Operation, outcome: Outcome, now: Duration) -> Option<Outcome> {
        if !moves_outside_money(operation, &outcome) {
            return Some(outcome);
        }
        self.held.push_back(Held { task, outcome, since: now, id_min: self.next_id });
        self.sent = None;
        None
    }

    pub fn handle(&mut self, ArchiveReply { id, is_archived, .. }: ArchiveReply) {
        while let Some(held) = self.held.pop_front_if(|held| (held.id_min..self.next_id).contains(&id)) {
            self.released
                .push((held.task, if is_archived { held.outcome } else { Outcome::Unknown(Doubt::NotArchived) }));
        }
    }

    /// The follower's polls bring the turns that resending needs.
    pub fn flush(&mut self, follower: &Follower, cx: &mut Context) {
        while let Some(held) = self.held.pop_front_if(|held| cx.now >= held.since + WAIT_MAX) {
            self.released.push((held.task, Outcome::Unknown(Doubt::NotArchived)));
        }
        let is_asked = |leader: Leader| self.sent.is_some_and(|(at, to)| to == leader && cx.now < at + RESEND_AFTER);
        if let Some(leader) = follower.leader().filter(|&leader| !self.held.is_empty() && !is_asked(leader)) {
            follower.send(leader, ArchiveQuery { id: self.next_id, marks: follower.marks.list() }, cx);
            (self.next_id, self.sent) = (self.next_id + 1, Some((cx.now, leader)));
        }
    }
}

/// Every answer to the core system does, but for its exchange of marks. A new kind of call waits unless it is listed here.
pub(crate) fn moves_outside_money(operation: &Operation, outcome: &Outcome) -> bool {
    let call = match (operation, outcome) {
        (_, Outcome::Unknown(_) | Outcome::Unauthorized(_)) => return false,
        // Coins that were issued for the treasury's notes stay good after a restore, whose books would then lack them.
        (Operation::Swap(swap), Outcome::Swapped(_)) => {
            return swap.inputs.iter().any(|input| matches!(input.backing, Backing::Note(_)));
        }
        (Operation::Treasury(call), _) => call,
        _ => return false,
    };
    let is_quote =
        matches!(**call, Call::NewMintQuote(_) | Call::NewMeltQuote(_) | Call::MintQuote(_) | Call::MeltQuote(_));
    !is_quote
        && !matches!(
            **call,
            Call::Mint(_) | Call::Melt(_) | Call::Mark(_) | Call::ExpiredKeysets | Call::ArchivedKeys(_)
        )
}
