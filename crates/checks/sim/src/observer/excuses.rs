//! Decides whether the bank may leave committed entries behind. It may in two ways only.
//!
//! **A fork** is a second entry at a position that was committed. That needs two sequencers whose disks were harmed
//! after the first entry was sent, or a memory image. And no store or signer that was in reach may know of the
//! entries that are left behind, whether it shows so before the fork or after.
//!
//! **A recovery** may leave behind what an operator accepted. The coins that can be spent again may be worth no more
//! than the command stated, counting every entry that was committed, whoever knows of it. After a fork, an image or a
//! false word that the disks are current, only the entries count that a node in reach knows of. And it must
//! [save](super::salvage) all that it can reach.

use super::Tree;
use super::log::{Log, Logged, Written};
use super::memory::{Memories, Witness};
use super::salvage::{Inquiry, Leniency, Salvage, Seals};
use crate::report::require;
use crate::{Coverage, Violation};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;
use tallow_protocol::message::peer::Report;
use tallow_protocol::{Generation, Kind, Lineage, Mark, NodeId, Position, Recovery, Role, Source, Term};

/// A sequencer without proof waits 5 s for everyone. Whoever is there from this time on is heard, even on a bad link.
const ROLL_CALL_GRACE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Excuses {
    /// The latest harm to each sequencer's disk.
    harms: BTreeMap<NodeId, Harm>,
    /// What was known when a memory image was last resumed.
    image: Option<BTreeMap<Witness, Mark>>,
    /// Each run of `tallow recover`, by its machine.
    pub inquiries: BTreeMap<NodeId, Inquiry>,
    /// For each generation that a command has planned.
    planned: BTreeMap<Generation, Planned>,
    pub(super) seals: Seals,
    /// Where each of those stores stood. A recovery can seal a store again, if it has been given an older disk.
    pub(super) sealed_heads: BTreeMap<(NodeId, Generation), Mark>,
    /// Each node that an operator has given up by name, with each generation that the same command has planned.
    pub(super) given_up: BTreeSet<(NodeId, Generation)>,
    /// The most that the operator has agreed to lose.
    pub consent: Option<u128>,
    /// The commands whose operators have vouched for two harmed logs.
    pub(super) false_words: BTreeSet<NodeId>,
    /// Whether, since the last unknown loss, one of those has planned a generation, or a log has been let back in without
    /// all that was committed.
    is_misled: bool,
    /// When an image let a read index be confirmed short of the log, and at which position.
    pub stale_read_indexes: Vec<(Duration, Position)>,
    /// When each read index was confirmed and each key was called absent, and as of which entry.
    pub grounds: Vec<(Duration, Mark)>,
    forks: Vec<Fork>,
    recoveries: Vec<Recovered>,
}

/// Who and what was in reach of the command, what the generation overrules, and which terms were written twice unnoticed.
type Planned = (BTreeSet<Witness>, Vec<Salvage>, Lineage, BTreeSet<Term>);

struct Harm {
    at: Duration,
    /// The last commit before it.
    head: Mark,
    /// Whether the disk shows by itself that it has lost everything.
    is_empty: bool,
    /// The first start on that disk.
    started_at: Option<Duration>,
    known: BTreeMap<Witness, Mark>,
}

struct Fork {
    /// The first entry that is left behind.
    rival: Mark,
    in_reach: BTreeSet<Witness>,
}

struct Recovered {
    branch: usize,
    position: Position,
    /// The generations that it ends: those from its parent's up to its own, in time or by number.
    ends: BTreeSet<Generation>,
    /// When it committed, or after an image when it was planned. An entry that is sent later in one of those is a fork, and no part of its loss.
    at: Duration,
    /// What the operator was told or named. `None` says that nothing at all is lost.
    stated: Option<u128>,
    /// Whether the command said that it could not tell, which no loss makes untrue.
    is_unknown: bool,
    in_reach: BTreeSet<Witness>,
    /// After an image, the position up to which no log in reach could compare a mark's hash.
    blind_through: Position,
    /// The entries of those generations that the books count, or that a node in reach knows of.
    known: BTreeSet<Mark>,
}

impl Excuses {
    pub(super) fn harm(&mut self, node: NodeId, head: Mark, memories: &Memories, now: Duration) {
        self.harms.insert(node, Harm { at: now, head, is_empty: false, started_at: None, known: memories.furthest() });
    }

    /// A voter that rejoins without a commit is about to fork. Whether it may is judged if it does.
    pub(super) fn note_report(&mut self, node: NodeId, report: &Report) {
        let lacks =
            |harm: &Harm| report.lineage.generation == harm.head.generation() && !report.history.covers(&harm.head);
        self.is_misled |= report.is_proven && report.voters.contains(&node) && self.harms.get(&node).is_some_and(lacks);
    }

    pub(super) fn started(&mut self, node: NodeId, is_empty: bool, now: Duration) {
        if let Some(harm) = self.harms.get_mut(&node).filter(|harm| harm.started_at.is_none()) {
            (harm.started_at, harm.is_empty) = (Some(now), is_empty);
        }
    }

    /// A process that is resumed does not start, so it calls no roll, and what anyone knew then does not count.
    pub(super) fn resume_image(&mut self, has_process: bool, memories: &Memories) {
        self.image = Some(if has_process { BTreeMap::new() } else { memories.furthest() });
    }

    pub fn has_image(&self) -> bool {
        self.image.is_some()
    }

    /// Whether, at some time in `during`, a denial could have rested on an entry that the log lacks.
    pub fn has_foreign_grounds(&self, during: &RangeInclusive<Duration>, tree: &Tree) -> bool {
        self.grounds.iter().any(|(at, mark)| during.contains(at) && !tree.log().holds(*mark))
    }

    pub(super) fn harmed_at(&self, node: NodeId) -> Option<Duration> {
        self.harms.get(&node).map(|harm| harm.at)
    }

    pub(super) fn was_harmed(&self, node: NodeId) -> bool {
        self.harms.contains_key(&node)
    }

    /// An operator's command sends the first entry of a generation.
    pub(super) fn plan(&mut self, admin: NodeId, lineage: &Lineage, tree: &Tree, memories: &Memories) {
        self.is_misled |= self.false_words.contains(&admin);
        let inquiry = &self.inquiries[&admin];
        self.given_up.extend(inquiry.without.iter().map(|node| (*node, lineage.generation)));
        self.planned.entry(lineage.generation).or_insert_with(|| {
            let present = memories.in_reach(Duration::MAX, inquiry.began_at);
            // When a signer or a whole zone is silent, the command must know that it cannot state the loss. That does
            // not hold for what an earlier fork hid, because the voters can then prove a history that is not the only one.
            let view = tree.log().view();
            let is_silent = |zone: &str| {
                let mut stores = view.members_with(Role::Store).filter(|store| store.zone == zone);
                stores.all(|store| present.iter().all(|(node, _)| *node != store.id))
            };
            let is_missed = |(node, _): &Witness| {
                view.member(*node).is_some_and(|member| member.role == Role::Signer || is_silent(&member.zone))
            };
            let may_have_forked = !self.forks.is_empty() || self.image.is_some();
            let missed = memories.furthest().into_keys().filter(|witness| !may_have_forked && is_missed(witness));
            let salvage = inquiry.salvage(lineage.generation, &self.seals, tree);
            (missed.chain(present.iter().copied()).collect(), salvage, lineage.clone(), inquiry.hidden_terms(tree))
        });
    }

    /// The bank has committed an entry in the place of `rival`.
    pub(super) fn fork(
        &mut self,
        rival: Mark,
        tree: &Tree,
        memories: &Memories,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let position = rival.position;
        let harms: Vec<_> = self.harms.values().filter(|harm| harm.at >= tree.sent_at(rival)).collect();
        let (known, in_reach) = if let Some(known) = &self.image {
            (known, BTreeSet::new())
        } else {
            require!(harms.len() >= 2, LogsDisagree, "position {position} is committed twice");
            let first = harms.iter().min_by_key(|harm| harm.at).expect("there are two");
            let empty = harms.iter().filter(|harm| harm.is_empty).count();
            require!(empty < 2, Forgotten, "position {position} is committed anew, although two disks were empty");
            // The roll call starts again when the second of the two sequencers does.
            let mut starts: Vec<_> = harms.iter().map(|harm| harm.started_at.unwrap_or(harm.at)).collect();
            starts.sort_unstable();
            let started_at = starts[1];
            (&first.known, memories.in_reach(first.at, started_at + ROLL_CALL_GRACE))
        };
        let fork = Fork { rival, in_reach };
        let now_known = memories.furthest();
        now_known.iter().try_for_each(|(witness, mark)| fork.check(*witness, *mark, tree))?;

        // However many are silent, the roll call needs two replicas of each range, so it cannot miss two that know.
        let knows = |store: &&NodeId| {
            let mut own = known.iter().filter(|((node, _), mark)| node == *store && fork.leaves(**mark, tree));
            own.any(|(witness, _)| now_known.get(witness).is_some_and(|mark| fork.leaves(*mark, tree)))
        };
        for range in &tree.log().view_at(position - 1).placement.ranges {
            let knowing: Vec<_> = range.replicas.iter().filter(knows).collect();
            require!(
                knowing.len() < 2,
                Forgotten,
                "position {position} is committed anew, but stores {knowing:?} knew"
            );
        }
        let was_known = memories.ever_known.iter().any(|mark| fork.leaves(*mark, tree));
        coverage.hit(match (was_known, self.has_image()) {
            (false, _) => "excused: a fork of entries that no store or signer knew of",
            (true, false) => "excused: a fork, since nobody in reach remembered",
            (true, true) => "excused: a fork, since an image met nobody who remembered",
        });
        self.forks.push(fork);
        Ok(())
    }

    /// The bank has gone back to before the recovery `undone`, which is judged as a fork is.
    pub(super) fn go_back(
        &mut self,
        undone: Mark,
        tree: &Tree,
        memories: &Memories,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        if self.forks.iter().all(|fork| fork.rival != undone) {
            coverage.hit("excused: a bank that went back to before a recovery");
            self.fork(undone, tree, memories, coverage)?;
            // The later generation takes over once it is heard from, and then everyone learns its entries.
            self.forks.last_mut().into_iter().for_each(|fork| fork.in_reach.clear());
        }
        Ok(())
    }

    /// The first entry of a generation has committed, at `position` of a branch.
    pub(super) fn recover(
        &mut self,
        (branch, position): (usize, Position),
        recovery: &Recovery,
        tree: &Tree,
        memories: &Memories,
    ) -> Result<(), Violation> {
        let mut stated = None;
        if let Some(loss) = &recovery.loss {
            let (accepted, consent) = (loss.accepted, self.consent);
            // A command that is run again does not grant again what the interrupted one had granted.
            let losses = tree.branches[branch].ledger().losses.iter();
            let granted: u128 = losses.filter(|it| it.generation <= loss.generation).map(|it| it.accepted).sum();
            stated = Some(loss.bound.unwrap_or(granted));
            require!(Some(accepted) <= consent, Forgotten, "a loss of {accepted} is logged, but {consent:?} accepted");
            require!(loss.bound <= Some(granted), Forgotten, "{granted} is accepted of a loss of {:?}", loss.bound);
        }
        // Only its hash shows that a store is on the other side of a term that an image wrote twice. A store becomes a
        // source only if no log reaches back to it, so that hash is gone, and the bound cannot be trusted.
        let is_hidden = |source: &Source| differs_only_in_hash(source.head, &tree.branches[branch]);
        let is_unbounded = self.has_image() && recovery.sources.iter().flatten().any(is_hidden);
        let stated = if is_unbounded { Some(u128::MAX) } else { stated };
        let parent = tree.branches[branch].mark_at(position - 1).expect("it is before the recovery");
        let (in_reach, salvage, lineage, hidden_terms) = &self.planned[&recovery.term.generation];
        let is_proven = recovery.loss.as_ref().is_none_or(|loss| loss.bound.is_some());
        let may_be_misled = is_proven && (!self.forks.is_empty() || self.has_image() || self.is_misled);
        let time = self.inquiries.values().map(Inquiry::time).fold(tree.furthest_time(), u64::max);
        let leniency = Leniency { hidden_terms: hidden_terms.clone(), may_be_misled, time };
        salvage.iter().try_for_each(|copy| copy.check(&tree.branches[branch], position, &leniency, tree))?;
        let (first, own) = (parent.generation(), recovery.term.generation);
        let is_ended = |other: &Generation| {
            let is_between =
                (first..own).contains(other) || (tree.era(first)..tree.era(own)).contains(&tree.era(*other));
            // A rival keeps its data, and is for a later recovery to state.
            *other == first || is_between && lineage.overrules(*other)
        };
        let first_entry = tree.branches[branch].mark_at(position).expect("it has committed");
        let hashes_after = salvage.iter().filter_map(|copy| copy.hashes_after(&tree.branches[branch])).min();
        let mut recovered = Recovered {
            branch,
            position,
            ends: self.planned.keys().copied().chain([Generation::default()]).filter(is_ended).collect(),
            // An image can forget the fence, so that the old generation runs on while the first entry waits.
            at: if self.has_image() { tree.sent_at(first_entry) } else { tree.branches[branch].grew_at() },
            stated,
            is_unknown: recovery.loss.as_ref().is_some_and(|loss| loss.bound.is_none()),
            in_reach: in_reach.clone(),
            blind_through: if self.has_image() { hashes_after.unwrap_or(parent.position.saturating_sub(1)) } else { 0 },
            known: BTreeSet::new(),
        };
        recovered.count(parent, "the books", tree)?;
        if self.forks.is_empty() && !self.has_image() && !self.is_misled {
            let heads = tree.branches.iter().map(Log::head).filter(|head| recovered.ends.contains(&head.generation()));
            Vec::from_iter(heads).into_iter().try_for_each(|head| recovered.count(head, "the last commit", tree))?;
        }
        memories.furthest().into_iter().try_for_each(|(witness, mark)| recovered.check(witness, mark, tree))?;
        self.is_misled &= !recovered.is_unknown;
        self.recoveries.push(recovered);
        Ok(())
    }

    /// A store or signer has shown that it knows of an entry.
    pub(super) fn check(&mut self, witness: Witness, mark: Mark, tree: &Tree) -> Result<(), Violation> {
        // If the bank has since returned to the entries that it left, every node learns of them from the log.
        let mut forks = self.forks.iter().filter(|fork| !tree.log().holds(fork.rival));
        forks.try_for_each(|fork| fork.check(witness, mark, tree))?;
        let is_relearnt = |recovered: &Recovered| {
            let own = tree.branches[recovered.branch].mark_at(recovered.position);
            tree.log().holds(mark) && own.is_some_and(|own| !tree.log().holds(own))
        };
        self.recoveries.iter_mut().filter(|it| !is_relearnt(it)).try_for_each(|it| it.check(witness, mark, tree))
    }

    /// A store's answer reaches a signer, which is not to blame for what it learns from a disk that was out of reach.
    pub(super) fn pass_on(&mut self, store: Witness, signer: NodeId, mark: Mark, tree: &Tree) {
        // The store may be in a later generation, which has kept what the fork left behind.
        let tells_of = |fork: &&mut Fork| {
            mark.position >= fork.rival.position && tree.holding(mark).any(|branch| branch.holds(fork.rival))
        };
        let forks = self.forks.iter_mut().filter(tells_of).map(|fork| &mut fork.in_reach);
        let recoveries = self.recoveries.iter_mut().filter(|recovered| recovered.ends.contains(&mark.generation()));
        for in_reach in forks.chain(recoveries.map(|recovered| &mut recovered.in_reach)) {
            if in_reach.iter().all(|(node, wipes)| *node != store.0 || *wipes > store.1) {
                in_reach.retain(|(node, _)| *node != signer);
            }
        }
    }

    /// The node is not to blame for what it shows from now on of the entries that forks have left behind.
    pub(super) fn put_out_of_reach(&mut self, node: NodeId) {
        self.forks.iter_mut().for_each(|fork| fork.in_reach.retain(|(other, _)| *other != node));
    }

    /// Whether the bank may have lost more than any operator accepted.
    pub fn has_unnoticed_loss(&self, tree: &Tree, memories: &Memories) -> bool {
        let is_short = |recovered: &Recovered| {
            let known = memories.ever_known.iter().filter(|mark| recovered.ends.contains(&mark.generation()));
            recovered.value_lost(known, tree) > recovered.stated
        };
        !self.forks.is_empty() || self.recoveries.iter().any(is_short)
    }
}

impl Fork {
    fn leaves(&self, mark: Mark, tree: &Tree) -> bool {
        let is_after = mark.generation() == self.rival.generation() && mark.position >= self.rival.position;
        is_after && tree.holding(mark).any(|branch| branch.holds(self.rival))
    }

    fn check(&self, witness: Witness, mark: Mark, tree: &Tree) -> Result<(), Violation> {
        let (node, position) = (witness.0, self.rival.position);
        let objects = self.in_reach.contains(&witness) && self.leaves(mark, tree);
        require!(!objects, Forgotten, "position {position} is committed anew, but node {node} in reach knows {mark:?}");
        Ok(())
    }
}

impl Recovered {
    fn check(&mut self, witness: Witness, mark: Mark, tree: &Tree) -> Result<(), Violation> {
        if !self.in_reach.contains(&witness) || !self.ends.contains(&mark.generation()) || tree.sent_at(mark) > self.at
        {
            return Ok(());
        }
        if mark.position <= self.blind_through && differs_only_in_hash(mark, &tree.branches[self.branch]) {
            return Ok(());
        }
        self.count(mark, &format!("node {}", witness.0), tree)
    }

    fn count(&mut self, mark: Mark, who: &str, tree: &Tree) -> Result<(), Violation> {
        if self.known.insert(mark) && !self.is_unknown {
            let (lost, stated) = (self.value_lost(&self.known, tree), self.stated);
            require!(
                lost <= stated,
                Forgotten,
                "a recovery stated a loss of {stated:?}, but by {who} at {mark:?} it is {lost:?}"
            );
        }
        Ok(())
    }

    /// What the inputs are worth that were spent up to any of the marks and are not on record afterwards. It is `None`
    /// if no entry and no record is missing.
    fn value_lost<'a>(&self, marks: impl IntoIterator<Item = &'a Mark>, tree: &Tree) -> Option<u128> {
        let survivor = &tree.branches[self.branch];
        let mut entries = BTreeMap::new();
        for &mark in marks {
            let ancestors = tree.holding(mark).next().map_or(&[][..], |branch| branch.entries(0, mark.position));
            for logged in ancestors.iter().rev() {
                if entries.insert(logged.mark, logged).is_some() {
                    break;
                }
            }
        }
        let mut lost = entries.keys().any(|mark| !survivor.holds(*mark)).then_some(0);
        for (mark, logged) in entries {
            for record in logged.claims().iter().cloned().flat_map(|claim| claim.into_records()) {
                let mut copies = survivor.records(&record.key).iter().filter(|written| written.record == record);
                // What an earlier recovery lost was accounted for then.
                let is_accounted = |written: &Written| {
                    written.stands_at(self.position)
                        || written.position == mark.position
                            && written.position < self.position
                            && !written.stands_at(self.position - 1)
                };
                if !copies.any(is_accounted) {
                    let is_money = record.kind != Kind::Output && tallow_protocol::is_money(record.epoch);
                    let value = if is_money { record.denomination.amount() } else { 0 };
                    *lost.get_or_insert(0) += u128::from(value);
                }
            }
        }
        lost
    }
}

/// Whether the log has another entry under the same term and position.
fn differs_only_in_hash(mark: Mark, log: &Log) -> bool {
    log.mark_at(mark.position).is_some_and(|own| own.term == mark.term && own.hash != mark.hash)
}

/// The entries that a store or signer knew of, and that the current branch lacks.
pub(super) fn left_behind<'a>(tree: &'a Tree, memories: &'a Memories) -> impl Iterator<Item = &'a Logged> {
    tree.branches.iter().flat_map(|branch| {
        let known = memories.ever_known.iter().filter(|mark| branch.holds(**mark)).map(|mark| mark.position).max();
        branch.entries(0, known.unwrap_or(0)).iter().filter(|logged| !tree.log().holds(logged.mark))
    })
}
