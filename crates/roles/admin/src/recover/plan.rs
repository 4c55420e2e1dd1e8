//! Works out, from what the nodes hold, where a new generation should start and what may have been lost.
//!
//! It starts at the end of the [chosen history](super::histories). If that is a log, and it reaches back to a complete
//! replica of every slot, the log simply goes on. Otherwise the fullest replica of each slot becomes the
//! [source](super::sources) for the others.

use super::Exposure;
use super::backfilling::has_foreign_lots;
use super::histories::{Candidate, Rival};
use super::known::{Known, Silent, awaited};
use super::proof::Proof;
use super::sources::{Books, Replica, adopt, fullest, reaches_every_slot};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::message::peer::LogId;
use tallow_protocol::message::recover::{Holdings, Inspected, LogHoldings, RecordHoldings};
use tallow_protocol::{Amendment, Generation, LastSeen, Lineage, Loss, Lot, Source, Summary, Totals, View};
use tallow_protocol::{EpochNumber, Ledger, Mark, NodeId, Payouts, Position, Role, SlotSet};

/// What the nodes have answered.
#[derive(Debug)]
pub(super) struct Inventory<'a> {
    pub answers: &'a BTreeMap<NodeId, Inspected>,
    /// What the operator's folder has kept from earlier visits.
    pub own_marks: &'a [LastSeen],
    /// The view as of the last of those visits.
    pub own_view: Option<&'a View>,
    pub known: &'a Known,
    /// The generation in which this command has last seen a leader.
    pub led: Option<Generation>,
    /// The end of the leader's log, while there is one. Nodes that answer later know of later entries.
    pub growing: Option<Mark>,
    /// Whether to count on stores to replay what the logs can still give them.
    pub expects_replay: bool,
    /// The operator's word that no disk was restored.
    pub are_disks_current: bool,
}

#[derive(Debug)]
pub(super) struct Plan {
    /// The node whose copy it starts from.
    pub origin: NodeId,
    /// The nodes whose copies lead to that one.
    pub followers: Vec<NodeId>,
    pub parent: Summary,
    /// The generations that the new one overrules.
    pub overruled: Vec<Generation>,
    /// Those of them that no recovery has given up before.
    pub rivals: BTreeMap<Generation, Rival>,
    /// The other histories of generations that are no rivals, each under its furthest commit.
    pub forks: BTreeMap<Mark, Rival>,
    pub amendment: Option<Amendment>,
    pub base: Base,
    pub voters: Vec<NodeId>,
    /// The stores that must replay further before it is carried out.
    pub replaying: Vec<NodeId>,
    /// What sources must first take from other nodes.
    pub lots: BTreeMap<NodeId, Vec<Lot>>,
    pub silent: Vec<Silent>,
    /// Removed stores that are silent or cannot be used, and may have records that no source has.
    pub missed: Vec<String>,
    /// The whole backups from which sources take records, or have taken them.
    pub backups_used: Vec<NodeId>,
    /// The backups that lack some of their records. What they lack is missed.
    pub backups_damaged: Vec<NodeId>,
    /// The removed nodes that run, and whose history or records it takes.
    pub removed_used: BTreeSet<NodeId>,
    pub proof: Proof,
    /// Why the loss cannot be bounded, if it cannot.
    pub doubts: Vec<Doubt>,
    /// These two are as in [`tallow_protocol::Loss`].
    pub intact: Position,
    pub unrecorded: Books,
    /// Whether the records can also exceed the books.
    pub are_books_short: bool,
    /// The last payout that the parent surely shares with every history that is given up.
    pub shared_payout: u64,
    /// The payouts of the sources that are on another history.
    pub foreign_payouts: Vec<Payouts>,
    /// How many of the parent's last deposits may have numbers that the lost history gave to others.
    pub unsure_deposits: u64,
    /// The last epoch that the parent or any source has opened. A source on a fork may be epochs ahead.
    pub last_epoch: EpochNumber,
    /// The losses that interrupted runs have written into the parent. They take effect with this recovery.
    pub unfinished: Vec<Loss>,
}

/// How the stores get to the new generation.
#[derive(Debug, PartialEq)]
pub(super) enum Base {
    /// They follow the origin's log, which ends at this entry.
    Log(LogId),
    /// These go straight there, and the others copy from them.
    Stores(Vec<Source>),
}

/// A reason to think that there was more history than any copy holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Doubt {
    /// Somebody saw a commit at this position that no copy holds.
    Unheld(Position),
    /// Somebody saw a commit at this position in the other version of a term, which no outline tells from this one.
    WrittenTwice(Position),
    /// Some nodes hold a [`Rival`] generation or fork.
    Rival,
    /// This sequencer alone is in a generation of which no commit is known. The others may have gone back to before it.
    Undone(NodeId),
    /// Two logs were damaged beyond the chosen copy, at this position, so what they lost may have been committed.
    Damaged(Position),
    /// Two logs are lost or have gone back, so their last commits may have reached no other node.
    Unseen,
    /// A silent node may know of more.
    Silence,
    /// The fullest records are not those that the books count.
    Uncounted,
    /// No node holds anything, though the sequencers once did.
    Empty,
    /// Two logs may be backups, and only an operator can know.
    Outage,
}

/// Why no recovery is possible yet.
#[derive(Debug, PartialEq)]
pub(super) enum Blocker {
    /// Fewer than two of the new voters answer. These are silent.
    Sequencers(Vec<Silent>),
    /// These sequencers are silent, and may be a quorum of the old generation.
    Quorum(Vec<Silent>),
    /// No store that answers holds these slots, and one of these silent ones may.
    Slots(SlotSet, Vec<Silent>),
    /// No store holds some slots, but a log has all of their records. The stores have read so many entries of it again.
    Rereading(u64),
    /// The stores that must copy from these removed ones refuse their certificates.
    Shunned(Vec<String>),
}

impl Plan {
    /// Whether an operator who will bear this amount has accepted it. Nothing waits for a removed store, so doing without
    /// its records takes their value, whatever else is unknown. If no books show that value, it is more than nothing.
    pub fn is_accepted(&self, amount: Option<u128>) -> bool {
        let forgone = Exposure::AtMost(Totals::spent_in(&self.unrecorded).max(1));
        self.exposure().is_within(amount) && (self.missed.is_empty() || forgone.is_within(amount))
    }

    /// All that the operator must accept.
    pub fn exposure(&self) -> Exposure {
        let stated = self.unfinished.iter().map(|loss| loss.bound.map_or(Exposure::Unknown, Exposure::AtMost));
        stated.fold(self.new_exposure(), Exposure::max)
    }

    /// The plan as it stands for a bank that is clearing payments, whose stores will catch up with its log.
    ///
    /// Every other doubt would still be there after the fence, when it is too late to leave the bank running.
    pub fn without_lag(mut self) -> Self {
        self.doubts.retain(|doubt| *doubt != Doubt::Uncounted);
        Self { unrecorded: Books::new(), unfinished: Vec::new(), ..self }
    }

    /// Whether nothing shows a loss, even if nothing rules one out.
    pub fn may_be_whole(&self) -> bool {
        let is_mere =
            |doubt: &Doubt| matches!(doubt, Doubt::Unseen | Doubt::Outage | Doubt::Silence | Doubt::Undone(_));
        self.doubts.iter().all(is_mere) && self.unrecorded.is_empty() && self.unfinished.is_empty()
    }

    /// The rival generations and the forks that it gives up.
    pub fn others(&self) -> impl Iterator<Item = (Generation, &Rival)> {
        let forks = self.forks.iter().map(|(furthest, fork)| (furthest.generation(), fork));
        self.rivals.iter().map(|(generation, rival)| (*generation, rival)).chain(forks)
    }

    /// What may have been lost since the parent was written.
    pub fn new_exposure(&self) -> Exposure {
        match (self.doubts.is_empty(), self.unrecorded.is_empty()) {
            (false, _) => Exposure::Unknown,
            (true, false) => Exposure::AtMost(Totals::spent_in(&self.unrecorded)),
            (true, true) => Exposure::Nothing,
        }
    }
}

impl<'a> Inventory<'a> {
    pub fn logs(&self) -> impl Iterator<Item = (NodeId, &'a LogHoldings)> + use<'a> {
        self.answers.iter().filter_map(|(node, answer)| match &answer.holdings {
            Holdings::Log(log) => Some((*node, &**log)),
            _ => None,
        })
    }

    pub fn stores(&self) -> impl Iterator<Item = (NodeId, &'a RecordHoldings)> + use<'a> {
        self.answers.iter().filter_map(|(node, answer)| match &answer.holdings {
            Holdings::Records(records) => Some((*node, &**records)),
            _ => None,
        })
    }

    /// The commits that no answer has as its own: those in the operator's folder, and those of rivals that no list names.
    pub fn hearsay(&self) -> impl Iterator<Item = (Option<NodeId>, &'a LastSeen)> {
        let rivals =
            self.logs().flat_map(|(_, log)| &log.rivals).filter(|(node, _)| self.known.zone_of(*node).is_none());
        self.own_marks.iter().map(|seen| (None, seen)).chain(rivals.map(|(node, seen)| (Some(*node), seen)))
    }

    /// Every entry that anyone knows to be committed.
    pub fn marks(&self) -> Vec<Mark> {
        let seen = self.answers.values().flat_map(|answer| answer.seen.marks.iter().copied());
        let own = self.hearsay().map(|(_, seen)| seen.mark);
        let is_news =
            |mark: &Mark| self.growing.is_some_and(|end| mark.term == end.term && mark.position > end.position);
        let all = seen.chain(self.stores().map(|(_, held)| held.summary.history.head()));
        all.filter(|mark| !is_news(mark)).chain(own).collect()
    }

    /// The highest that any recovery is known to have set out to begin.
    pub fn highest_generation(&self) -> Generation {
        let fences = self
            .logs()
            .map(|(_, log)| log.report.fence)
            .chain(self.stores().map(|(_, held)| held.fence.max(held.sealed)));
        fences.chain(self.marks().iter().map(Mark::generation)).max().unwrap_or_default()
    }

    pub fn plan(&self) -> Result<Plan, Blocker> {
        let plan = self.plan_unfenced()?;
        // Old disks do not know who votes today. But every quorum of every membership spans two zones.
        let unfenced: Vec<Silent> = awaited(&plan.silent, Role::Sequencer).cloned().collect();
        match plan.doubts.contains(&Doubt::Silence) && unfenced.iter().any(|node| node.zone != unfenced[0].zone) {
            true => Err(Blocker::Quorum(unfenced)),
            false => Ok(plan),
        }
    }

    /// The plan, even if the silent sequencers may be a quorum. No generation may begin by it.
    pub fn plan_unfenced(&self) -> Result<Plan, Blocker> {
        let Some(tip) = self.tip() else {
            return Err(Blocker::Sequencers(
                awaited(&self.known.silent(None, |_| false), Role::Sequencer).cloned().collect(),
            ));
        };
        let chosen = self.lineage(tip.history.head().generation());
        let rivals = self.rivals(&chosen);
        let (included, foreign): (Vec<Mark>, Vec<Mark>) =
            self.marks().iter().partition(|mark| chosen.includes(mark.generation()));
        let (marks, earlier): (Vec<Mark>, Vec<Mark>) =
            included.iter().partition(|mark| mark.generation() == chosen.generation);
        let (parent, view) = (self.summary_of(tip), &tip.ledger.view);
        let later = self.later_view(tip).unwrap_or(view);
        let proof = self.proof(tip, &marks, &chosen);
        let has_proof = proof == Proof::Own;
        // A recovery leaves at most one log behind. Two may have gone back to before it, and committed more since.
        let left_behind = self.logs().filter_map(|(_, log)| log.report.committed);
        let has_relapsed = left_behind.filter(|mark| earlier.contains(mark) && !tip.history.covers(mark)).count() > 1;
        let is_owed =
            |mark: &&Mark| tip.history.remembers(mark.position) && (has_relapsed || !tip.ledger.has_given_up(mark));
        let owed = marks.iter().chain(earlier.iter().filter(is_owed));
        let lacked: BTreeSet<Mark> = owed.filter(|mark| !tip.history.covers(mark)).copied().collect();
        let shared = lacked.iter().chain(&foreign).map(|mark| tip.last_shared_payout(mark));
        let shared_payout = shared.fold(parent.ledger.payouts.last(), u64::min);
        let unsure_deposits = self.unsure_deposits(tip, &lacked);
        let (forks, unheld) = self.forks(lacked);
        let doubt = |mark: &Mark| match self.candidates().any(|copy| copy.history.is_forked_by(mark)) {
            true => Doubt::WrittenTwice(mark.position),
            false => Doubt::Unheld(mark.position),
        };
        let mut doubts = Vec::from_iter(unheld.last().map(doubt));
        doubts.extend((!rivals.is_empty() || !forks.is_empty()).then_some(Doubt::Rival));
        doubts.extend(self.damaged_beyond(tip, &chosen).map(Doubt::Damaged));
        doubts.extend(self.lone_entrant().filter(|_| !has_proof).map(Doubt::Undone));
        let mut silent = self.known.silent(Some(later), |node| self.answers.contains_key(&node));
        // Those voters would have seen a node join, so one that only the plan names has never been added.
        silent.retain(|node| node.id.is_some() || !has_proof || !doubts.is_empty());
        let unfenced: Vec<Silent> = awaited(&silent, Role::Sequencer).cloned().collect();
        let damaged = self.logs().filter(|(_, log)| log.report.lost.is_some()).count();
        doubts.extend((tip.history.head().position == 0 && damaged > 1).then_some(Doubt::Empty));
        // While a voter is silent, that is the doubt to state. It may yet complete the proof, and no word does without it.
        let awaits_voter = unfenced.iter().any(|it| it.id.is_some_and(|id| self.old_voters(&chosen).contains(&id)));
        match proof {
            Proof::ByWord if !awaits_voter && !self.are_disks_current => doubts.push(Doubt::Outage),
            Proof::None if !awaits_voter && doubts.is_empty() => doubts.push(Doubt::Unseen),
            _ => {}
        }
        doubts.extend((!silent.is_empty() && !has_proof).then_some(Doubt::Silence));
        let committed = marks.iter().chain(&earlier).map(Mark::generation).max().unwrap_or_default();
        let (unfinished, finished): (Vec<Loss>, Vec<Loss>) =
            tip.ledger.losses.iter().cloned().partition(|loss| loss.generation > committed);

        // If a term was written twice, no outline shows which side a store is on, so one store of each range decides.
        let is_forked = marks.iter().any(|mark| tip.history.is_forked_by(mark));
        let replica = |(node, held)| self.replica(node, held, tip, &finished, is_forked);
        // Only history that is lost can have held changes that the chosen copy lacks.
        let is_short = !doubts.is_empty();
        let newcomers = if is_short { self.newcomers(view, later) } else { Vec::new() };
        let is_listed = |node: NodeId| view.members.iter().chain(&newcomers).any(|member| member.id == node);
        let stores = self.stores().filter(|(node, _)| is_listed(*node) && !self.known.backups.contains(node));
        let mut replicas: Vec<Replica> = stores.map(replica).collect();
        self.pass_over_removed(&mut replicas, later);
        // An earlier recovery may have left a range to removed stores. Once those are gone, it needs new owners.
        let is_gone = |id: &NodeId| self.known.is_removed(*id, Some(later)) && replicas.iter().all(|it| it.node != *id);
        let is_stranded = view.placement.ranges.iter().any(|range| range.replicas.iter().all(is_gone));
        let amendment = (is_short || is_stranded).then(|| self.amendment(tip, later, newcomers, &replicas));
        let amendment = amendment.filter(|amendment| view.amended(Some(amendment)) != *view);
        let view = &view.amended(amendment.as_ref());
        let voters = self.voters(view, tip.node, &chosen);
        if voters.iter().filter(|voter| self.answers.contains_key(voter)).count() < 2 {
            return Err(Blocker::Sequencers(unfenced));
        }
        // Even then, one that stands at the tip is on its side, and one that stands beside or past it is not.
        let side = |it: &Replica| {
            (it.descends, it.descends || it.head() == tip.history.head(), tip.history.covers(&it.head()))
        };
        replicas.sort_by_key(|replica| Reverse((side(replica), replica.position, !replica.is_replaying())));
        let (mut fullest, orphans) = fullest(&replicas, &parent.ledger.totals);
        let absent: Vec<Silent> = awaited(&silent, Role::Store).cloned().collect();
        if !orphans.is_empty() && !absent.is_empty() {
            return Err(Blocker::Slots(orphans, absent));
        }
        if replicas.iter().any(|replica| self.can_reread(&orphans, replica, view)) {
            return Err(Blocker::Rereading(self.stores().map(|(_, held)| held.reread).sum()));
        }
        let (orphans, is_foreign) = adopt(&replicas, view, &parent.ledger.totals, &mut fullest);
        let is_foreign = is_foreign || has_foreign_lots(tip, &fullest, &orphans);
        let views = fullest.iter().map(|(replica, _)| &replica.held.summary.ledger.view).chain([view]);
        let mut plan = Plan {
            last_epoch: views.map(|view| view.active_epoch().number + 1).fold(0, EpochNumber::max),
            shared_payout,
            foreign_payouts: Vec::new(),
            unsure_deposits,
            origin: tip.node,
            followers: self.followers(tip).map(|copy| copy.node).collect(),
            overruled: rivals
                .keys()
                .map(|it| self.lineage(*it))
                .chain([chosen])
                .flat_map(|it| Vec::from_iter(it.generations()))
                .collect(),
            rivals,
            forks,
            amendment,
            base: Base::Stores(fullest.iter().map(|(replica, slots)| replica.source(slots, &orphans)).collect()),
            voters,
            replaying: fullest.iter().filter(|(it, _)| it.is_replaying()).map(|(it, _)| it.node).collect(),
            lots: BTreeMap::new(),
            silent,
            missed: Vec::new(),
            backups_used: Vec::new(),
            backups_damaged: Vec::new(),
            removed_used: BTreeSet::new(),
            proof,
            doubts,
            intact: parent.history.head().position,
            unrecorded: Books::new(),
            are_books_short: !tip.has_books,
            unfinished,
            parent,
        };
        match tip
            .log
            .filter(|log| plan.voters.contains(&tip.node) && reaches_every_slot(log, view, &replicas, &fullest))
        {
            Some(log) => {
                plan.base = Base::Log(log.report.last);
                // Another log is to bring these within its reach, and may never do so.
                let is_short = |it: &&Replica| (it.head().position + 1..=it.position).contains(&log.after_min);
                plan.replaying.extend(replicas.iter().filter(is_short).map(|it| it.node));
            }
            None if orphans.is_empty() => plan.count_shortfall(fullest.last().expect("some store holds each slot").0),
            None => plan.count_everything(!is_foreign && fullest.iter().all(|(replica, _)| replica.descends)),
        }
        let shunned = match (&plan.base, tip.log) {
            (Base::Log(_), Some(log)) if log.after_min == 0 => Vec::new(),
            (Base::Log(_), Some(log)) => {
                let reached = replicas.iter().filter(|it| it.position >= log.after_min);
                self.shunned(&reached.map(|it| (it, it.slots.clone())).collect(), view)
            }
            _ => self.shunned(&fullest, view),
        };
        if !shunned.is_empty() {
            return Err(Blocker::Shunned(self.known.names(&shunned)));
        }
        let mut missed = Vec::from_iter(self.missed_since(tip).filter(|_| is_short));
        if matches!(plan.base, Base::Stores(_)) {
            plan.lots = self.lots((tip, &finished, later), &replicas, (&fullest, &orphans), is_forked);
            let lots = plan.lots.values().flatten().chain(fullest.iter().flat_map(|(it, _)| &it.held.backfilled));
            let is_used = |store: &NodeId| lots.clone().any(|lot| lot.donor == *store && tip.history.covers(&lot.head));
            plan.backups_used = self.known.backups.iter().copied().filter(is_used).collect();
            let backups = self.stores().filter(|(node, _)| self.known.backups.contains(node));
            let damaged =
                backups.filter(|(node, it)| !it.remnants.is_empty() || !self.gaps_of_backup(*node, it).is_empty());
            plan.backups_damaged = damaged.map(|(node, _)| node).collect();
            plan.backups_used.retain(|node| !plan.backups_damaged.contains(node));
            let used = Vec::from_iter(replicas.iter().map(|it| it.node).chain(plan.backups_used.iter().copied()));
            missed.extend(self.missed(tip, &used, &fullest, &orphans));
            let made_whole = self.made_whole_through(tip, &fullest, &orphans).filter(|_| !plan.are_books_short);
            plan.intact = plan.intact.max(made_whole.unwrap_or(0));
            let foreign = fullest.iter().filter(|(replica, _)| !replica.descends);
            plan.foreign_payouts = foreign.map(|(replica, _)| replica.held.summary.ledger.payouts.clone()).collect();
        }
        plan.missed = self.known.names(&missed);
        let sources = fullest.iter().filter(|_| matches!(plan.base, Base::Stores(_))).map(|(it, _)| it.node);
        let used = sources.chain(plan.lots.values().flatten().map(|lot| lot.donor)).chain([tip.node]);
        let is_stranger =
            |node: &NodeId| self.known.is_removed(*node, Some(later)) && !self.known.backups.contains(node);
        plan.removed_used = used.filter(is_stranger).collect();
        plan.doubts.extend(plan.are_books_short.then_some(Doubt::Uncounted));
        Ok(plan)
    }

    /// How far a damaged log is known to have reached, if that is past the tip and a second log may have too.
    ///
    /// An empty disk may have reached anywhere, but two of those are no sign that anything followed the tip.
    fn damaged_beyond(&self, tip: Candidate, chosen: &Lineage) -> Option<Position> {
        let logs = self.logs().filter(|(_, log)| chosen.includes(log.report.lineage.generation));
        let lost: Vec<LogId> = logs.filter_map(|(_, log)| log.report.lost).filter(|it| *it > tip.last()).collect();
        lost.iter().filter(|it| lost.len() > 1 && **it != LogId::MAX).map(|it| it.position).min()
    }

    /// The sequencer that has entered the latest generation, if no other has and nobody knows of a commit in it.
    ///
    /// A recovery that is interrupted between two sequencers leaves that. So does one that was finished without this
    /// sequencer, and that the other zones' backups have undone. Only current logs can tell which.
    fn lone_entrant(&self) -> Option<NodeId> {
        let committed = self.marks().iter().map(Mark::generation).max().unwrap_or_default();
        let entered = || self.logs().map(|(node, log)| (log.report.lineage.generation, node));
        let (latest, node) = entered().max().filter(|(latest, _)| *latest > committed)?;
        (entered().filter(|(generation, _)| *generation == latest).count() == 1).then_some(node)
    }

    /// A store of format version 1 has only the view, so the rest then comes from the furthest log.
    fn summary_of(&self, tip: Candidate) -> Summary {
        let furthest = self.logs().map(|(_, log)| log).max_by_key(|log| log.report.last).filter(|_| !tip.has_books);
        let ledger = Ledger { view: tip.ledger.view.clone(), ..furthest.map_or(tip.ledger, |log| &log.ledger).clone() };
        Summary { history: tip.history.clone(), ledger }
    }

    /// Everyone who voted as of the latest change that any log knows of.
    pub fn old_voters(&self, chosen: &Lineage) -> &'a [NodeId] {
        let reports = self.logs().map(|(_, log)| &log.report);
        let reports = reports.filter(|report| chosen.includes(report.history.head().generation()));
        let newest = reports.max_by_key(|it| (it.history.head().generation(), it.voters_since, it.voters.len()));
        newest.map_or(&[], |report| &report.voters)
    }

    /// One sequencer of each zone. A zone has two only while one is being replaced.
    ///
    /// If the replacement was finished in history that is lost, the old one's certificate is revoked all the same.
    fn voters(&self, view: &View, origin: NodeId, chosen: &Lineage) -> Vec<NodeId> {
        let mut by_zone = BTreeMap::new();
        for member in view.members_with(Role::Sequencer) {
            let id = member.id;
            let (answers, is_kept) = (self.answers.contains_key(&id), self.known.keeps_sequencer(id));
            let claim = (is_kept, id == origin, answers, self.old_voters(chosen).contains(&id), id);
            let best = by_zone.entry(&member.zone).or_insert(claim);
            *best = claim.max(*best);
        }
        by_zone.into_values().map(|(.., id)| id).collect()
    }
}

impl Plan {
    /// Counts all that the books hold, since nothing says what an orphan lacks.
    fn count_everything(&mut self, do_sources_descend: bool) {
        (self.unrecorded, self.intact) = (self.parent.ledger.totals.clone(), 0);
        self.are_books_short |= !do_sources_descend;
    }

    /// Counts what the books hold and the emptiest source lacks.
    fn count_shortfall(&mut self, emptiest: &Replica) {
        let had = |epoch: &EpochNumber| emptiest.books.filter(|_| emptiest.descends).and_then(|books| books.get(epoch));
        let since =
            |(epoch, totals): (&EpochNumber, &Totals)| (*epoch, totals.since(had(epoch).unwrap_or(&Totals::default())));
        let unrecorded = self.parent.ledger.totals.iter().map(since);
        self.unrecorded = unrecorded.filter(|(_, totals)| *totals != Totals::default()).collect();
        self.are_books_short |= !emptiest.descends;
        if !self.unrecorded.is_empty() || self.are_books_short {
            self.intact = if emptiest.descends { emptiest.position } else { 0 };
        }
    }
}
