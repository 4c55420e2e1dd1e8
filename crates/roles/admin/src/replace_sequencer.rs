//! Replacing a sequencer.

use crate::{Error, Procedure, Progress, Step, Survey, members};
use std::collections::BTreeSet;
use std::slice;
use tallow_protocol::message::sequencer_admin::{Action, Outcome, Replica};
use tallow_protocol::{Command, Context, Member, NoJob, NodeId, Position, Role, View};

/// Lists a new sequencer, lets it catch up, gives it the old one's vote if that has one, and unlists the old one.
#[derive(Debug)]
pub struct ReplaceSequencer {
    old: NodeId,
    new: Member,
    swapped: bool,
    /// Whether the bank listed the new sequencer before this began.
    was_listed: Option<bool>,
    /// What the leader last said that it was waiting for.
    stage: Option<String>,
    /// The log's length when the new sequencer began to catch up.
    entries: Option<Position>,
}

impl ReplaceSequencer {
    /// `old` may be dead. `new` must be in the same zone, and be started on an empty disk.
    pub fn new(old: NodeId, new: Member) -> Self {
        Self { old, new, swapped: false, was_listed: None, stage: None, entries: None }
    }
}

impl Procedure for ReplaceSequencer {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        match bank.take_outcome() {
            Some(Outcome::Done) => self.swapped = true,
            Some(Outcome::Pending(stage)) => self.stage = Some(stage),
            _ => {}
        }
        let Some((leader, status)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let (view, new) = (&status.ledger.view, slice::from_ref(&self.new));
        members::check(view, new, &[self.old], &[Role::Sequencer])?;
        let Some(old) = view.member(self.old) else {
            // The new one may be a spare, or have been demoted since it took over, and its zone then has no voter.
            let is_rival = |it: &Replica| {
                it.voter
                    && it.node != self.new.id
                    && view.member(it.node).is_some_and(|voter| voter.zone == self.new.zone)
            };
            let has_taken_over =
                view.registry.access.revoked.contains(&self.old) || !status.replicas.iter().any(is_rival);
            let is_done = view.member(self.new.id).is_some() && has_taken_over;
            return is_done.then_some(Step::Done(())).ok_or(Error::Refused(format!("node {} is no member", self.old)));
        };
        if old.zone != self.new.zone {
            return Err(Error::Refused(format!("{} must be in {}, like {}", self.new.name, old.zone, old.name)));
        }
        // A replacement that is taken back needs no hand-over, and the node that stays may be dead.
        self.swapped |= self.new.id < self.old;
        // Nor does a sequencer that leaves for no newcomer, while its zone votes without it.
        let votes_here = |it: &Replica| it.voter && view.member(it.node).is_some_and(|voter| voter.zone == old.zone);
        let was_listed = *self.was_listed.get_or_insert(view.member(self.new.id) == Some(&self.new));
        self.swapped |= was_listed && status.replicas.iter().any(votes_here);
        // A recovery, or the silence of the new one, may have given the old one its vote back.
        self.swapped &= !status.replicas.iter().any(|replica| replica.node == self.old && replica.voter);
        if view.member(self.new.id) != Some(&self.new) {
            bank.propose(Command::Members(members::edited(view, new, &[])), cx);
            Ok(Step::waiting(format!("listing {}", self.new.name)))
        } else if self.swapped {
            bank.propose(Command::Members(members::edited(view, &[], &[self.old])), cx);
            Ok(Step::waiting(format!("unlisting {}", old.name)))
        } else {
            bank.order(leader, Action::ReplaceVoter { old: self.old, new: self.new.id }, cx);
            if both_vote_for_a_lost_zone([self.old, self.new.id], &status.replicas, view) {
                let (old, new) = (&old.name, &self.new.name);
                return Ok(Step::waiting(format!("waiting for the third zone, since {old} and {new} both vote")));
            }
            // The log's end moves on by itself, and must not pass for progress.
            let total = *self.entries.get_or_insert(status.committed);
            let matched = status.replicas.iter().find(|replica| replica.node == self.new.id).and_then(|it| it.matched);
            let text = format!("handing the log and the vote to {}", self.new.name);
            Ok(Step::Working(Progress { text, done: matched.unwrap_or(0).min(total), total }))
        }
    }

    fn give_up(&mut self, _: &Survey, progress: &Progress) -> Result<(), Error> {
        let stage = self.stage.as_ref().filter(|_| !self.swapped);
        Err(Error::Stalled(stage.map_or_else(|| progress.to_string(), |stage| format!("{progress}: {stage}"))))
    }
}

/// Whether both vote because a third zone is silent. Neither may leave then, or the other zone would hold a majority.
fn both_vote_for_a_lost_zone(pair: [NodeId; 2], replicas: &[Replica], view: &View) -> bool {
    let voters = Vec::from_iter(replicas.iter().filter(|it| it.voter).map(|it| it.node));
    let zones = BTreeSet::from_iter(voters.iter().filter_map(|&voter| Some(&view.member(voter)?.zone)));
    voters.len() == zones.len() + 2 && pair.iter().all(|node| voters.contains(node))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Admin;
    use std::time::Duration;
    use tallow_protocol::message::sequencer_admin::{Order, OrderReply, Replica, Standing, Status};
    use tallow_protocol::{Event, Machine, Message, fixture};

    /// desk-5
    #[test]
    fn a_replacement_that_never_got_the_vote_is_taken_back_though_the_old_node_has_none() {
        let mut view = fixture::view(1);
        let founders = view.members.clone();
        view.members.push(Member { id: NodeId(13), name: "heir".into(), ..founders[0].clone() });
        let replicas = [1, 2, 3, 13].map(|id| Replica { node: NodeId(id), voter: [2, 3].contains(&id), matched: None });
        let orders = orders_of(ReplaceSequencer::new(NodeId(13), founders[0].clone()), &view, &replicas);
        assert!(matches!(&orders[0], Action::Propose { command: Command::Members(left), .. } if *left == founders));
    }

    #[test]
    fn it_does_not_unlist_a_sequencer_that_has_its_vote_back() {
        let mut view = fixture::view(1);
        let new = Member { id: NodeId(13), name: "heir".into(), ..view.members[0].clone() };
        view.members.push(new.clone());
        let replicas = [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None });
        let orders = orders_of(ReplaceSequencer::new(NodeId(1), new), &view, &replicas);
        assert!(orders.len() > 1 && orders.iter().all(|order| matches!(order, Action::ReplaceVoter { .. })));
    }

    /// helm-4
    #[test]
    fn a_spare_leaves_without_waiting_for_another_spare_unless_its_zone_has_no_voter() {
        let mut view = fixture::view(1);
        let [old, newest] =
            [13, 14].map(|id| Member { id: NodeId(id), name: id.to_string(), ..view.members[0].clone() });
        view.members.extend([old.clone(), newest.clone()]);
        let leaves_at_once = |voters: &[u32]| {
            let replica = |id| Replica { node: NodeId(id), voter: voters.contains(&id), matched: None };
            let orders =
                orders_of(ReplaceSequencer::new(old.id, newest.clone()), &view, &[1, 2, 3, 13, 14].map(replica));
            matches!(orders[0], Action::Propose { .. })
        };
        assert!(leaves_at_once(&[1, 2, 3]), "the removal of a spare waits for another spare");
        assert!(!leaves_at_once(&[2, 3]) && !leaves_at_once(&[13, 2, 3]));
    }

    /// relay-1
    #[test]
    fn it_says_that_one_of_four_voters_waits_for_the_third_zone() {
        let mut view = fixture::view(1);
        fixture::add_spares(&mut view.members, [0, 1, 1]);
        let says = |voters: [u32; 4]| {
            let replicas = voters.map(|id| Replica { node: NodeId(id), voter: true, matched: None });
            let procedure = ReplaceSequencer::new(NodeId(3), view.member(NodeId(14)).unwrap().clone());
            run(procedure, &view, &replicas).0.progress().to_string()
        };
        assert!(says([2, 3, 13, 14]).starts_with("waiting for the third zone"));
        assert!(says([1, 2, 3, 14]).starts_with("handing the log and the vote"));
    }

    fn orders_of(procedure: ReplaceSequencer, view: &View, replicas: &[Replica]) -> Vec<Action> {
        run(procedure, view, replicas).1
    }

    /// Runs it at a bank that says "done" and never changes, and returns its orders too.
    fn run(procedure: ReplaceSequencer, view: &View, replicas: &[Replica]) -> (Admin<ReplaceSequencer>, Vec<Action>) {
        let status = |node| Status {
            standing: if node == NodeId(2) { Standing::Leader } else { Standing::Follower },
            replicas: replicas.into(),
            ..crate::fixture::leader_status(NodeId(2), view.clone())
        };
        let (mut admin, mut cx, mut orders) =
            (Admin::new(procedure, view.members.clone()), Context::new(1), Vec::new());
        for tick in 0..10 {
            cx.now = Duration::from_millis(50 * tick);
            admin.flush(&mut cx);
            for (to, message) in std::mem::take(&mut cx.messages) {
                let Message::Order(Order { id, action }) = message else { continue };
                let outcome = match action {
                    Action::Status => Outcome::Status(Box::new(status(to.node))),
                    order => {
                        orders.push(order);
                        Outcome::Done
                    }
                };
                admin.handle(Event::Message(to, OrderReply { id, outcome }.into()), &mut cx);
            }
        }
        (admin, orders)
    }
}
