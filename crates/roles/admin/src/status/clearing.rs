//! Works out whether a payment could clear, now or after the loss of a zone.

use super::{Health, Look, Pace, ZoneStatus};
use crate::EpochStatus;
use tallow_protocol::{Ledger, Member, NodeId, Range, Role, Service, Stoppage};

impl Look<'_> {
    /// Every reason why no payment could clear now.
    pub(super) fn stoppages(&self, ledger: &Ledger) -> Vec<String> {
        let sequencers = match self.bank.elected() {
            None => self.why_no_leader(ledger),
            Some((leader, status)) if status.stall == Some(Stoppage::Archive) => vec![format!(
                "{} leads, but has committed nothing more, since `at_risk` has it wait for the archive (mend the bucket)",
                self.bank.name(leader)
            )],
            Some((_, status)) if status.stall == Some(Stoppage::FullDisks) => {
                vec![format!("{} (bring back the stores that are down, or make room)", Stoppage::FullDisks)]
            }
            Some((leader, _)) if self.pace == Some(Pace::Stalled) => vec![format!(
                "{} leads, but has committed nothing for {} s (check the archive, and the sequencers' disks and links)",
                self.bank.name(leader),
                Stoppage::STALL.as_secs()
            )],
            Some(_) => Vec::new(),
        };
        sequencers.into_iter().chain(self.lacking(None)).chain(freeze(ledger)).collect()
    }

    fn why_no_leader(&self, ledger: &Ledger) -> Vec<String> {
        let no_leader = "no leader that a majority of sequencers follow".into();
        let hold = (!crate::outage::held(self.bank).is_empty()).then(|| {
            let newest = ledger.describe_written_at();
            format!(
                "no voter has run or kept its marker since {newest}, so the disks may be backups (run `tallow recover`)"
            )
        });
        [no_leader].into_iter().chain(self.remedy().or_else(|| self.missing_voter())).chain(hold).collect()
    }

    /// Why the sequencers elect nobody, if one of them says, and what to do about it.
    fn remedy(&self) -> Option<String> {
        let statuses = self.view.members_with(Role::Sequencer).filter_map(|member| self.bank.sequencer(member.id));
        let stopped = statuses.filter(|status| self.holder_of_lost(status).is_none());
        let is_lost = stopped.filter_map(|it| it.stoppage.as_ref()).map(|it| it.starts_with("history lost")).max()?;
        let reason = if is_lost { "history lost" } else { "sequencers are staying out" };
        Some(format!("{reason} (start any node that is down, or run `tallow recover`)"))
    }

    /// Says so if only two zones vote and half of their voters are silent, since the third zone cannot stand in.
    fn missing_voter(&self) -> Option<String> {
        let statuses = self.view.members_with(Role::Sequencer).filter_map(|member| self.bank.sequencer(member.id));
        let newest = statuses.max_by_key(|status| (status.ledger.view.generation, status.committed))?;
        let voters: Vec<NodeId> = newest.replicas.iter().filter(|it| it.voter).map(|it| it.node).collect();
        let silent = voters.iter().filter(|&&voter| self.bank.sequencer(voter).is_none());
        match (&Vec::from_iter(silent.map(|&voter| self.bank.name(voter)))[..], voters.len()) {
            ([name, ..], 2) => Some(format!(
                "{name} is one of only two voters, since the third was demoted (start it, or run `tallow recover`)"
            )),
            ([one, other], 4) => Some(format!(
                "{one} and {other} are two of four voters, since the third zone lost its vote (start them, or run \
                 `tallow recover`)"
            )),
            _ => None,
        }
    }

    pub(super) fn zone(&self, lost: &str) -> ZoneStatus {
        let voters: Vec<NodeId> = match self.bank.elected() {
            Some((_, leader)) => leader.replicas.iter().filter(|it| it.voter).map(|it| it.node).collect(),
            None => self.view.members_with(Role::Sequencer).map(|member| member.id).collect(),
        };
        let left = self.outside(Role::Sequencer, Some(lost)).filter(|it| voters.contains(&it.id) && self.is_up(it));
        let no_majority = self.why_no_majority(&Vec::from_iter(left.map(|member| member.id)), voters.len());
        let lacking: Vec<_> = no_majority.into_iter().chain(self.lacking(Some(lost))).collect();
        ZoneStatus { name: lost.into(), survives_loss: lacking.is_empty(), lacking }
    }

    pub(super) fn is_deaf(&self, node: NodeId, peer: NodeId) -> bool {
        self.bank.sequencer(node).is_some_and(|status| status.unheard.contains(&peer))
    }

    /// Why these voters could not lead the bank by themselves, if they could not.
    fn why_no_majority(&self, left: &[NodeId], voters: usize) -> Option<String> {
        let is_deaf = |node, peer| self.is_deaf(node, peer);
        if could_lead(left, voters, &is_deaf) {
            return None;
        }
        let mut pairs = left.iter().flat_map(|&node| left.iter().map(move |&peer| (node, peer)));
        Some(match pairs.find(|&(node, peer)| is_deaf(node, peer)).filter(|_| 2 * left.len() > voters) {
            Some((node, peer)) => format!("{} does not hear {}", self.bank.name(node), self.bank.name(peer)),
            None => "no majority of sequencers".into(),
        })
    }

    /// The stores, signers and gateways that a payment needs and would not find outside the lost zone.
    fn lacking(&self, lost: Option<&str>) -> Vec<String> {
        let (mut lacking, ranges) = (Vec::new(), &self.view.placement.ranges);
        let is_left = |store: NodeId| self.view.member(store).is_some_and(|it| Some(it.zone.as_str()) != lost);
        let unserved =
            ranges.iter().filter(|range| !range.replicas.iter().any(|&it| is_left(it) && self.serves(it, range)));
        if let count @ 1.. = unserved.count() {
            let do_all_answer = self.view.members_with(Role::Store).all(|store| self.bank.store(store.id).is_some());
            let is_stranded = lost.is_none() && do_all_answer && self.bank.leader().is_some();
            let advice =
                if is_stranded { " (if they do not catch up, put back a disk or run `tallow recover`)" } else { "" };
            lacking.push(format!("no current store for {count} of {} ranges{advice}", ranges.len()));
        }
        if !self.outside(Role::Signer, lost).any(|signer| self.is_up(signer)) {
            lacking.push("no working signer".into());
        }
        // A caller that has asked no gateway is told nothing about them. One that was not asked is no spare, but may work.
        let counts =
            |gateway: &Member| self.is_up(gateway) || lost.is_none() && !self.gateways.contains_key(&gateway.name);
        if !self.gateways.is_empty() && !self.outside(Role::Gateway, lost).any(counts) {
            lacking.push("no working gateway".into());
        }
        lacking
    }

    /// Whether the store is current, and holds all of the range.
    pub(super) fn serves(&self, store: NodeId, range: &Range) -> bool {
        self.bank.store(store).is_some_and(|status| {
            status.generation == self.view.generation
                && status.position >= self.position_min
                && self.lead_of(store).is_none()
                && status.complete.covers(range.slots)
        })
    }

    fn outside(&self, role: Role, lost: Option<&str>) -> impl Iterator<Item = &Member> {
        self.view.members_with(role).filter(move |member| Some(member.zone.as_str()) != lost)
    }

    pub(super) fn is_up(&self, member: &Member) -> bool {
        self.examine(member).is_some_and(|(health, ..)| health == Health::Up)
    }
}

/// Whether one of the voters that are `left` could lead. It needs a majority, counting itself, that it hears and that hears it.
pub(super) fn could_lead(left: &[NodeId], voters: usize, is_deaf: &impl Fn(NodeId, NodeId) -> bool) -> bool {
    let followers = |node| left.iter().filter(|&&peer| !is_deaf(node, peer) && !is_deaf(peer, node)).count();
    left.iter().any(|&node| 2 * followers(node) > voters)
}

/// Says how a pause or a freeze stops all payments, if it does: they have nowhere to go, or nothing to spend.
fn freeze(ledger: &Ledger) -> Option<String> {
    if ledger.view.is_drill() {
        return Some("this bank is a restore drill".into());
    }
    if ledger.view.paused.contains(&Service::Payments) {
        return Some("payments are paused (`tallow resume payments`)".into());
    }
    if let Some(stoppage) = Stoppage::of(&ledger.view) {
        return Some(format!(
            "{stoppage} (`tallow unfreeze {}`, or `tallow rotate seed`)",
            ledger.view.active_epoch().number
        ));
    }
    let (frozen, open): (Vec<_>, Vec<_>) =
        EpochStatus::all(ledger).filter(|epoch| epoch.outstanding > 0).partition(|epoch| epoch.frozen);
    let first = frozen.first().filter(|_| open.is_empty())?;
    Some(format!("every coin is in a frozen epoch (`tallow unfreeze {}`)", first.number))
}
