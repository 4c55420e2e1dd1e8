//! Ending the hold that an accepted loss puts on mints and redemptions.

use crate::{Error, Procedure, Step, Survey};
use tallow_protocol::message::sequencer_admin::Status;
use tallow_protocol::{Command, Context, Epoch, EpochState, HoldId, NoJob, old};

/// Reads which hold is on mints and redemptions, if any.
#[derive(Debug)]
pub struct ReadHold;

/// What [`ReadHold`] finds.
#[derive(Clone, Copy, Debug)]
pub struct Hold {
    /// Names it.
    pub id: HoldId,
    /// Whether any keyset has expired, by log time or by the operator's clock. Otherwise no history has redeemed a coin.
    pub may_have_redeemed: bool,
}

impl Procedure for ReadHold {
    type Output = Option<Hold>;

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<Option<Hold>>, Error> {
        let Some((_, Status { ledger, .. })) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let latest = cx.wall_clock.as_secs().max(ledger.furthest_time);
        let has_expired = |epoch: &Epoch| epoch.state >= EpochState::Expired || epoch.expires_at <= latest;
        let may_have_redeemed = ledger.view.epochs.iter().any(has_expired);
        Ok(Step::Done(ledger.mint_hold.map(|id| Hold { id, may_have_redeemed })))
    }
}

/// Lets deposits be minted again. It does nothing if they can be.
#[derive(Debug)]
pub struct ResumeMints {
    /// The hold that the operator's word is about. It is fixed before the bank is asked, however long the command then takes.
    meant: Option<HoldId>,
}

impl ResumeMints {
    /// Ends this hold, and refuses to end another. One that an earlier release made needs no name, since its `recover` gave none.
    pub fn new(meant: Option<HoldId>) -> Self {
        Self { meant }
    }
}

impl Procedure for ResumeMints {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some((_, leader)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let Some(hold) = leader.ledger.mint_hold else { return Ok(Step::Done(())) };
        if !self.meant.map_or_else(|| old::v4::made_hold(&leader.ledger), |meant| meant == hold) {
            return Err(Error::Refused(format!(
                "mints are held for a loss that was accepted elsewhere or later; once the core system has repeated its \
                 cancellations since that loss, run `tallow resume-mints --hold {hold}`"
            )));
        }
        bank.propose(Command::ResumeMints(hold), cx);
        Ok(Step::waiting("committing the change"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Admin;
    use std::time::Duration;
    use tallow_cashu::Hex;
    use tallow_protocol::message::sequencer_admin::{Action, Order, OrderReply, Outcome, Replica, Standing};
    use tallow_protocol::{Event, Machine, Message, NodeId, fixture};

    const HELD: HoldId = Hex([2; 8]);

    /// Whether the command ends the hold of a bank that is silent for some seconds.
    fn ends_hold(meant: Option<HoldId>, seconds: u64) -> bool {
        let view = fixture::view(1);
        let (mut admin, mut cx) = (Admin::new(ResumeMints::new(meant), view.members.clone()), Context::new(1));
        while cx.halted.is_none() {
            cx.now += Duration::from_millis(50);
            admin.flush(&mut cx);
            for (to, message) in std::mem::take(&mut cx.messages) {
                let Message::Order(Order { id, action }) = message else { continue };
                if matches!(action, Action::Propose { .. }) {
                    return true;
                }
                if cx.now.as_secs() < seconds {
                    continue;
                }
                let standing = if to.node.0 == 1 { Standing::Leader } else { Standing::Follower };
                let replicas = [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None }).into();
                let mut status =
                    Status { standing, replicas, ..crate::fixture::leader_status(NodeId(1), view.clone()) };
                status.ledger.mint_hold = Some(HELD);
                let reply = OrderReply { id, outcome: Outcome::Status(status.into()) };
                admin.handle(Event::Message(to, reply.into()), &mut cx);
            }
        }
        assert!(matches!(admin.finish(), Err(Error::Refused(_))));
        false
    }

    /// gate-1, close-1
    #[test]
    fn it_ends_only_the_hold_that_it_was_meant_for_however_long_it_hears_nobody() {
        for seconds in [0, 3, 15] {
            let ends = [None, Some(Hex([1; 8])), Some(HELD)].map(|meant| ends_hold(meant, seconds));
            assert_eq!(ends, [false, false, true], "after {seconds} s");
        }
    }
}
