//! What the simulator knows to be in reach: who should have been heard, and whether the bank has a reason to stop.

use super::World;
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_protocol::message::peer::{LogId, Report};
use tallow_protocol::{Mark, Member, NodeId, Range, Role, admits};

/// A node whose jobs take no longer than this is slow, but must still be heard.
pub(crate) const SLUGGISH_WELL_MAX: Duration = Duration::from_millis(16);

impl World {
    /// Notes who is out of reach now. No fault is as short as the time between two calls.
    pub(crate) fn note_absences(&mut self) {
        let is_sequencer = |id: &&NodeId| self.nodes[id].member.role == Role::Sequencer && !self.nodes[id].retired;
        let sequencers: Vec<_> = self.nodes.keys().filter(is_sequencer).copied().collect();
        let is_admin = |id: &&NodeId| self.nodes[id].member.role.is_command() && self.nodes[id].running.is_some();
        let admins: Vec<_> = self.nodes.keys().filter(is_admin).copied().collect();
        for (&id, node) in self.nodes.iter().filter(|(_, node)| matches!(node.member.role, Role::Store | Role::Signer))
        {
            if node.retired
                || !self.is_well(id)
                || sequencers.iter().chain(&admins).any(|&other| !self.is_linked(id, other))
            {
                self.observer.memories.note_away(id, self.now);
            }
            let overlooks = |sequencer: &NodeId| {
                let (machine, lists) = (&self.nodes[sequencer], |member: &Member| member.id == *sequencer);
                let is_unknown =
                    machine.running.as_ref().is_some_and(|it| !admits(&it.directory, id, node.member.role));
                let is_unfound = node.running.as_ref().is_some_and(|running| !running.directory.iter().any(lists));
                is_unknown || is_unfound || machine.clock.rate_percent() > 100
            };
            if node.retired || sequencers.iter().any(overlooks) {
                self.observer.memories.note_overlooked(id, self.now);
            }
        }
        admins.into_iter().for_each(|admin| self.note_reach_of(admin));
    }

    /// Notes whom a run of `tallow recover` cannot reach now.
    fn note_reach_of(&mut self, admin: NodeId) {
        if !self.observer.excuses.inquiries.contains_key(&admin) {
            return;
        }
        let is_absent = |id: &&NodeId| self.nodes[id].retired || !self.is_well(**id) || !self.is_linked(**id, admin);
        let absent: Vec<_> = self.nodes.keys().filter(is_absent).copied().collect();
        let inquiry = self.observer.excuses.inquiries.get_mut(&admin).expect("it was there above");
        inquiry.absent.extend(absent);
    }

    /// Why a bank whose faults have ended may need `tallow recover`, although the zone `outcast` is still lost.
    pub(crate) fn reason_to_stop(&self, outcast: Option<&str>) -> Option<&'static str> {
        let (observer, is_present) = (&self.observer, |member: &Member| Some(&*member.zone) != outcast);
        let present = self.ids(|member| member.role == Role::Sequencer && is_present(member));
        let reports = self.reports(&present)?;
        let is_gone = |member: &Member| self.nodes[&member.id].retired;
        let has_ghost =
            [Role::Sequencer, Role::Store].iter().any(|role| self.log().view().members_with(*role).any(is_gone));
        // A sequencer that is taking over a vote may not know that it can stand yet.
        let zone = |node: NodeId| &self.nodes[&node].member.zone;
        let is_newcomer = |node: NodeId, report: &Report| match self.setup.has_spares() {
            true => self.log().voters_as_of(report.voters_since).is_some_and(|voters| !voters.contains(&node)),
            false => present.iter().any(|&other| other < node && zone(other) == zone(node)),
        };
        // A sequencer may learn only later that a recovery has superseded it.
        let lacks_proof = |(node, report): &(NodeId, &Report)| {
            !observer.is_whole(*node)
                || observer.voters.is_disproved(*node)
                || observer.fences_sent > 0 && !report.is_proven
        };
        // One that has lost its vote, or missed the newest change of voters, has proof of its own disk only.
        let change = |report: &Report| (report.lineage.generation, report.voters_since);
        let was_left_behind = |(node, report): &(NodeId, &Report)| {
            !report.voters.contains(node) || reports.iter().any(|(_, other)| change(other) > change(report))
        };
        // A spare's disk has no bearing on whether the voters can go on.
        let newest = reports.iter().map(|(_, report)| change(report)).max();
        let votes = |(node, _): &&(NodeId, &Report)| {
            let lists =
                |(_, report): &(NodeId, &Report)| Some(change(report)) == newest && report.voters.contains(node);
            !self.setup.has_spares() || reports.iter().any(lists)
        };
        let holds_all = |(node, report): &(NodeId, &Report)| {
            // One that has given up its vote cannot be elected to pass its log on.
            let may_stand = !is_newcomer(*node, report) && report.voters.contains(node);
            may_stand && self.latest_heads().all(|head| report.history.covers(&head))
        };
        let is_of_undone_recovery = |mark: &Mark| {
            let tree = &observer.tree;
            tree.holding(*mark).next().is_some()
                && tree.era(mark.generation()) > tree.era(self.log().head().generation())
        };
        if self.has_fenced_voter(outcast) {
            Some("a recovery was left unfinished")
        } else if self.lacks_voucher() && reports.iter().all(|it| lacks_proof(it) || was_left_behind(it)) {
            Some("no sequencer can vouch for the bank")
        } else if self.has_rivals(outcast) {
            Some("two generations know nothing of each other")
        } else if self.awaits_pooling() {
            Some("a member has spends that the bank lacks")
        } else if self.has_unpooled_store(outcast) {
            Some("a store keeps records that the bank may lack")
        } else if reports.iter().any(|(_, report)| report.missing.iter().any(is_of_undone_recovery)) {
            Some("the bank has gone back to before a recovery")
        } else if reports.iter().any(|(_, report)| report.missing.iter().any(|mark| observer.is_late_mark(mark))) {
            Some("the treasury's mark came after a recovery that had lost it")
        } else if self.latest_heads().count() > 1 {
            Some("history has forked")
        } else if !reports.iter().any(holds_all) && observer.tree.grew_at + Duration::from_secs(1) < self.now {
            Some("history is lost")
        } else if self.may_have_forked_voter(outcast) {
            Some("a resumed image let a term be written twice")
        } else if reports.iter().filter(votes).filter(|(node, _)| observer.shows_loss(*node)).count() > 1 {
            Some("two disks have lost entries")
        } else if outcast.is_some() && reports.iter().filter(votes).any(lacks_proof) {
            Some("a zone is lost, and another sequencer has no proof")
        } else if self.needs_lost_zone(&reports, outcast) {
            Some("a zone is lost before a demoted voter was seated again")
        } else if has_ghost && reports.iter().any(|(_, report)| !report.is_proven) {
            Some("a sequencer waits for a node whose replacement was lost")
        } else {
            (self.zones_with_harmed_stores() > 1 && !self.is_every_range_served()).then_some("a range has no store")
        }
    }

    /// Whether the newest voters that these sequencers know to be committed are, or were just now, in only two zones,
    /// of which one is the lost one.
    fn needs_lost_zone(&self, reports: &[(NodeId, &Report)], outcast: Option<&str>) -> bool {
        let since = reports.iter().map(|(_, it)| (it.lineage.generation, it.voters_since)).max().unwrap_or_default();
        let is_lost = |voter: &NodeId| Some(&*self.nodes[voter].member.zone) == outcast;
        self.log().membership_set_at(since.1).is_some_and(|membership| {
            let mut lists = [&membership.voters, &membership.outgoing].into_iter();
            lists.any(|list| matches!(list.len(), 2 | 4) && list.iter().any(is_lost))
        })
    }

    /// Whether every node answers, and the one history is whole in a log or in a store of each range.
    pub(crate) fn is_all_history_in_reach(&self) -> bool {
        let (all, head) = (self.ids(|member| member.role != Role::Gateway), self.log().head());
        let is_calm = self.network.cuts.iter().all(|cut| cut.until <= self.now) && self.network.isolated.is_empty();
        let are_all_well = all.iter().all(|id| self.is_well(*id) && self.is_linked(*id, *id));
        let is_one_history = self.observer.tree.branches.len() == 1 && self.log().ledger().losses.is_empty();
        if !is_calm || !are_all_well || !is_one_history || self.zones_with_harmed_stores() > 1 {
            return false;
        }
        let reports = self.reports(&self.ids(|member| member.role == Role::Sequencer)).unwrap_or_default();
        // An entry that two damaged logs may have held was not committed, but only the simulator can know that.
        let end = LogId { term: head.term.number, position: head.position };
        let lost: Vec<_> = reports.iter().filter_map(|(_, report)| report.lost).filter(|lost| *lost > end).collect();
        if lost.len() > 1 && lost.iter().any(|lost| *lost != LogId::MAX) {
            return false;
        }
        let is_stored = |range: &Range| {
            range.replicas.iter().any(|id| {
                self.observer.is_whole(*id)
                    && !self.observer.saved.is_rotten(*id)
                    && self.observer.applied.get(id) == Some(&head)
                    && self.observer.complete.get(id).is_some_and(|complete| complete.covers(range.slots))
            })
        };
        reports.iter().any(|(_, report)| report.history.covers(&head))
            || self.log().view().placement.ranges.iter().all(is_stored)
    }

    /// The stores that the log does not list, each with a commit of its generation that it lacks.
    pub(crate) fn outsiders(&self) -> Vec<(NodeId, Mark)> {
        let (log, observer) = (self.log(), &self.observer);
        let stores = self.ids(|member| member.role == Role::Store && log.view().member(member.id).is_none());
        let marks = stores.into_iter().filter_map(|id| Some((id, *observer.applied.get(&id)?)));
        // With an image, two histories can run at once.
        let is_lacked = |mark: &Mark| mark.generation() == log.head().generation() && !log.holds(*mark);
        marks.filter(|(_, mark)| is_lacked(mark) && !observer.excuses.has_image()).collect()
    }

    /// Whether a sequencer has left its generation for a recovery that has not begun the next. The others may go on.
    pub(crate) fn has_fenced_voter(&self, outcast: Option<&str>) -> bool {
        let present = self.ids(|member| member.role == Role::Sequencer && Some(&*member.zone) != outcast);
        present
            .iter()
            .filter_map(|id| self.observer.voters.report(*id))
            .any(|report| report.fence > report.lineage.generation)
    }

    /// Whether a store says that it waits for a recovery, and may have cause: it has pooled for one, or some history or
    /// record has been left behind.
    pub(crate) fn has_unpooled_store(&self, outcast: Option<&str>) -> bool {
        let tree = &self.observer.tree;
        let has_loss = tree.branches.len() > 1 || !tree.log().ledger().losses.is_empty();
        let awaits = |id: NodeId| {
            let mut metrics = tallow_protocol::Metrics::default();
            self.nodes[&id].running.iter().for_each(|running| running.process.report(&mut metrics));
            metrics.samples.iter().any(|sample| sample.name == "store_awaits_recovery" && sample.value > 0.0)
        };
        let stores = self.ids(|member| member.role == Role::Store && Some(&*member.zone) != outcast);
        let may_wait = |id: &NodeId| (has_loss || self.observer.pooling.contains(id)) && !self.is_ready(*id);
        stores.into_iter().filter(may_wait).any(awaits)
    }

    /// Whether the bank has stopped for a member's records, and has cause: that member's history has work which it lacks.
    pub(crate) fn awaits_pooling(&self) -> bool {
        let (ledger, tree) = (self.log().ledger(), &self.observer.tree);
        let mut origins = ledger.unpooled.iter().filter_map(|member| self.observer.unpooled.get(member)).flatten();
        (tree.branches.len() > 1 || !ledger.losses.is_empty()) && origins.any(|end| tree.lacks_work_of(*end))
    }

    /// Whether two sequencers cannot know that their disks are current.
    pub(crate) fn lacks_proof(&self) -> bool {
        let observer = &self.observer;
        // A fence supersedes the sequencers that are silent.
        let may_be_superseded =
            |id: NodeId| observer.fences_sent > 0 && observer.voters.report(id).is_none_or(|report| !report.is_proven);
        let is_unsure =
            |id: &&NodeId| observer.is_unsure(**id) || observer.voters.is_disproved(**id) || may_be_superseded(**id);
        self.ids(|member| member.role == Role::Sequencer).iter().filter(is_unsure).count() > 1
    }

    /// Whether a history that the bank is on, or must return to, lists a sequencer outside the zone that has been
    /// replaced. Its zone then has no voter until the operator replaces it again.
    pub(crate) fn lists_replaced_voter_outside(&self, zone: &str) -> bool {
        let (tree, lineages) = (&self.observer.tree, &self.observer.voters.lineages);
        let is_later = |generation| tree.era(generation) > tree.era(self.log().head().generation());
        let known: Vec<_> = self.ids(|_| true).iter().filter_map(|id| Some(lineages.get(id)?.generation)).collect();
        let later = tree
            .branches
            .iter()
            .filter(|it| is_later(it.head().generation()) && known.contains(&it.head().generation()));
        let mut listed = later.chain([self.log()]).flat_map(|log| log.view().members_with(Role::Sequencer));
        listed.any(|member| member.zone != zone && self.nodes[&member.id].retired)
    }

    /// Whether two nodes are in generations of which neither has met the other.
    pub(crate) fn has_rivals(&self, outcast: Option<&str>) -> bool {
        let present = self.ids(|member| Some(&*member.zone) != outcast);
        let lineages = || present.iter().filter_map(|id| self.observer.voters.lineages.get(id));
        let latest = lineages().max_by_key(|lineage| lineage.generation);
        latest.is_some_and(|latest| lineages().any(|other| other.is_rival_of(latest)))
    }

    /// Whether a sequencer is out of service, and may hold other entries than its peers under one term and position.
    /// Either kind may have been committed, so only a recovery may choose between them.
    pub(crate) fn may_have_forked_voter(&self, outcast: Option<&str>) -> bool {
        let is_out = |member: &Member| {
            member.role == Role::Sequencer && Some(&*member.zone) != outcast && !self.is_ready(member.id)
        };
        let has_voted_twice = self.observer.excuses.has_image() && self.observer.voters.has_reused_a_term();
        (self.has_resumed_process || has_voted_twice) && !self.ids(is_out).is_empty()
    }

    /// Whether none of the sequencers that run says that it vouches for the bank, but for those that it went on without.
    pub(crate) fn lacks_voucher(&self) -> bool {
        let sequencers = self.ids(|member| member.role == Role::Sequencer);
        let reports: Vec<_> =
            sequencers.iter().filter_map(|id| Some((id, self.observer.voters.report(*id)?))).collect();
        // This does not call the sequencers' own rule, or it would excuse every hold that a fault in that brought on.
        let changes =
            reports.iter().filter_map(|(_, it)| Some((it.committed?.generation(), it.voters_since, &it.voters)));
        let newest = changes.max_by_key(|(generation, since, voters)| (*generation, *since, voters.len()));
        reports.iter().all(|(id, report)| {
            let end = (report.history.head().generation(), report.last.position);
            let is_left_behind =
                newest.is_some_and(|(generation, since, voters)| !voters.contains(id) || end < (generation, since));
            !report.vouches || is_left_behind
        })
    }

    /// Whether every sequencer runs, and none vouches for the bank.
    pub(crate) fn is_held(&self) -> bool {
        self.reports(&self.ids(|member| member.role == Role::Sequencer)).is_some() && self.lacks_voucher()
    }

    /// Whether two sequencers lack proof, and the archive that they must read holds only an operator's word to begin anew.
    pub(crate) fn awaits_emptied_archive(&self) -> bool {
        let reports = self.reports(&self.ids(|member| member.role == Role::Sequencer)).unwrap_or_default();
        let is_only_offered = |archived: &super::archive::Archived| {
            let end = archived.snapshot().tip().expect("a copy has no faults").state;
            end.offered_at.is_some() && end.chain.is_none()
        };
        reports.iter().filter(|(_, report)| !report.is_proven).count() > 1
            && self.archive.as_ref().is_some_and(is_only_offered)
    }

    /// Whether log time is further from the truth than the bank mends by itself within a run.
    pub(crate) fn is_log_time_behind(&self) -> bool {
        self.log().view().time + 60 < self.wall_clock().as_secs()
    }

    pub(crate) fn is_every_range_served(&self) -> bool {
        self.log().view().placement.ranges.iter().all(|range| range.replicas.iter().any(|id| self.is_ready(*id)))
    }

    fn reports(&self, sequencers: &[NodeId]) -> Option<Vec<(NodeId, &Report)>> {
        sequencers.iter().map(|&node| Some((node, self.observer.voters.report(node)?))).collect()
    }

    /// The end of each history of the latest generation.
    fn latest_heads(&self) -> impl Iterator<Item = Mark> {
        let heads = self.observer.tree.branches.iter().map(|branch| branch.head());
        heads.filter(|head| head.generation() == self.log().head().generation())
    }

    fn zones_with_harmed_stores(&self) -> usize {
        let stores = self.ids(|member| member.role == Role::Store && self.observer.is_harmed(member.id));
        stores.iter().map(|id| &self.nodes[id].member.zone).collect::<BTreeSet<_>>().len()
    }

    /// Whether a process is running at its usual pace, on a disk that works.
    pub(super) fn is_well(&self, id: NodeId) -> bool {
        let node = &self.nodes[&id];
        let is_ill = node.is_full
            || node.disk.has_failed()
            || node.sluggish > SLUGGISH_WELL_MAX
            || node.speed.sync_delay > SLUGGISH_WELL_MAX
            || self.now < node.slow_job_until
            || node.clock.rate_percent() < 100;
        node.running.as_ref().is_some_and(|running| running.paused.is_none()) && !is_ill
    }

    /// Whether nothing but the run's usual weather lies between two nodes.
    pub(super) fn is_linked(&self, one: NodeId, other: NodeId) -> bool {
        let network = &self.network;
        let mut cuts = network.cuts.iter().filter(|cut| self.now < cut.until);
        let parts = |from: &[NodeId], to: &[NodeId]| from.contains(&one) && to.contains(&other);
        !cuts.any(|cut| parts(&cut.from, &cut.to) || parts(&cut.to, &cut.from))
            && network.isolated.contains(&one) == network.isolated.contains(&other)
            && [self.setup.inside, self.setup.inside.calm()].contains(&network.weather)
    }
}
