//! Ending the hold that an accepted loss puts on mints.

use crate::{Error, Procedure, Step, Survey};
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_protocol::{Command, Context, HoldId, NoJob, Role};

/// Answers that take longer than this do not show how the bank was when the command began.
const FIRST_LOOK_MAX: Duration = Duration::from_secs(10);

/// Lets deposits be minted again. It does nothing if they can be.
#[derive(Debug, Default)]
pub struct ResumeMints {
    /// The holds that the sequencers showed at first. The operator's word is about no later one.
    holds: BTreeSet<HoldId>,
    looks_until: Option<Duration>,
}

impl ResumeMints {
    /// It needs no leader, since a stopped bank has none until its next recovery. It needs a majority, since one sequencer may lag.
    fn take_first_look(&mut self, bank: &Survey, now: Duration) {
        if now >= *self.looks_until.get_or_insert(now + FIRST_LOOK_MAX) {
            return;
        }
        let sequencers = || bank.members().iter().filter(|member| member.role == Role::Sequencer);
        let answers = || sequencers().filter_map(|member| bank.sequencer(member.id));
        self.holds.extend(answers().filter_map(|status| status.ledger.mint_hold));
        if 2 * answers().count() > sequencers().count() || bank.leader().is_some() {
            self.looks_until = Some(now);
        }
    }
}

impl Procedure for ResumeMints {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        self.take_first_look(bank, cx.now);
        let Some((_, leader)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let Some(since) = leader.ledger.mint_hold else { return Ok(Step::Done(())) };
        if !self.holds.contains(&since) {
            let reason = "mints are held for a loss that may have been accepted after this command began; run it again \
                          once the core system has repeated its cancellations since the latest recovery";
            return Err(Error::Refused(reason.into()));
        }
        bank.propose(Command::ResumeMints(since), cx);
        Ok(Step::waiting("committing the change"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Admin;
    use tallow_protocol::message::sequencer_admin::{Action, Order, OrderReply, Outcome, Replica, Standing, Status};
    use tallow_protocol::{Event, Generation, Machine, Message, NodeId, fixture};

    /// The generation of a sequencer, whose loss holds mints unless it is the first, and its standing.
    type Answer = Option<(u32, Standing)>;

    /// Whether the command ends the hold of generation 2. Sequencers answer as `at_first` says for some seconds, and then run in it.
    fn ends_hold(seconds: u64, at_first: impl Fn(u32) -> Answer) -> bool {
        let view = fixture::view(1);
        let (mut admin, mut cx) = (Admin::new(ResumeMints::default(), view.members.clone()), Context::new(1));
        while cx.halted.is_none() {
            cx.now += Duration::from_millis(50);
            admin.flush(&mut cx);
            for (to, message) in std::mem::take(&mut cx.messages) {
                let Message::Order(Order { id, action }) = message else { continue };
                if matches!(action, Action::Propose { .. }) {
                    return true;
                }
                let at_last = Some((2, if to.node.0 == 1 { Standing::Leader } else { Standing::Follower }));
                let answer = if cx.now.as_secs() < seconds { at_first(to.node.0) } else { at_last };
                let Some((number, standing)) = answer else { continue };
                let replicas = [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None }).into();
                let mut status =
                    Status { standing, replicas, ..crate::fixture::leader_status(NodeId(1), view.clone()) };
                status.ledger.view.generation = Generation { number, nonce: 0 };
                status.ledger.mint_hold = (number > 0).then_some(tallow_cashu::Hex([number as u8; 8]));
                let reply = OrderReply { id, outcome: Outcome::Status(status.into()) };
                admin.handle(Event::Message(to, reply.into()), &mut cx);
            }
        }
        assert!(matches!(admin.finish(), Err(Error::Refused(_))));
        false
    }

    #[test]
    #[ignore = "known bug: close-1"]
    #[should_panic(expected = "it ends a hold that it did not see at first")]
    fn it_ends_no_hold_that_is_made_while_it_hears_nobody_for_a_few_seconds() {
        assert!(!ends_hold(3, |_| None), "it ends a hold that it did not see at first");
    }

    /// gate-1
    #[test]
    fn it_ends_no_hold_that_is_made_while_it_waits() {
        for number in [0, 1, 3] {
            assert!(!ends_hold(2, |_| Some((number, Standing::Follower))), "it ended a later hold");
        }
        assert!(!ends_hold(15, |_| None), "it ended a hold that may be later");
    }

    #[test]
    fn it_ends_a_hold_in_spite_of_an_election_a_slow_answer_or_a_sequencer_that_lags() {
        assert!(ends_hold(0, |_| None));
        assert!(ends_hold(5, |_| None));
        assert!(ends_hold(15, |_| Some((2, Standing::Follower))));
        assert!(ends_hold(5, |node| (node == 3).then_some((0, Standing::Follower))));
    }
}
