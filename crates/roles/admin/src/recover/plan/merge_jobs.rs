//! What each source must read, so that it has every committed record in reach.
//!
//! It reads every input copy, whatever its fork, generation or earlier losses, unless it is sure to have that input copy's records:
//! by being a complete replica of a history that has them, or by having read one. So an ordinary recovery reads nothing.

use super::sources::{Replica, Shares};
use crate::recover::choose::Choice;
use crate::recover::survey::{Holder, Inventory};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tallow_protocol::message::recover::{FormerLog, LogHoldings, RecordHoldings};
use tallow_protocol::{Cut, Generation, History, Mark, MergeJob, NodeId, Position, Retention, Route, SlotSet, Slots};

/// The source has, or will have, every record of these slots that a history wrote up to an entry.
struct Assurance<'a> {
    retention: Retention<'a>,
    /// That entry, and the last before it that wrote a record.
    ends: [Mark; 2],
    slots: SlotSet,
}

/// One source's reading list, as it is drawn up.
struct Reading<'r, 'a> {
    inventory: &'r Inventory<'a>,
    choice: &'r Choice,
    source: &'r Replica<'a>,
    share: &'r SlotSet,
    assurances: Vec<Assurance<'a>>,
    /// The logs that it reads from their start, each with the position after which that is, and the slots.
    whole_logs: Vec<(Assurance<'a>, Position)>,
    merge_jobs: Vec<MergeJob>,
}

/// The merge jobs of each source. Where there are any, a slot keeps only its first source, since two could take different records
/// of one key.
pub(super) fn merge_jobs<'r, 'a>(
    inventory: &Inventory<'a>,
    choice: &Choice,
    replicas: &[Replica<'a>],
    mut shares: Shares<'r, 'a>,
) -> (Shares<'r, 'a>, BTreeMap<NodeId, Vec<MergeJob>>) {
    // An input copy whose history has removed a store refuses it.
    shares.sort_by_key(|(source, _)| inventory.known.is_shunned(source.node));
    let read = |source: &Replica<'a>, share: &SlotSet| {
        let mut reading = Reading::new(inventory, choice, source, share);
        replicas.iter().for_each(|input_copy| reading.add_store(input_copy));
        let mut logs = Vec::from_iter(inventory.input_copies().filter_map(|copy| Some((copy, copy.log?))));
        logs.sort_by_key(|(copy, log)| Reverse((copy.node == choice.origin, log.settled)));
        logs.into_iter().for_each(|(copy, log)| reading.add_log(copy, log));
        reading.add_former_logs();
        reading.merge_jobs
    };
    let mut changed = SlotSet::default();
    for (source, share) in &shares {
        let pooled = source.held.pooled.iter().flat_map(|pooled| pooled.slots.stretches()).copied();
        changed = changed.union(&read(source, share).iter().map(|merge_job| merge_job.slots).chain(pooled).collect());
    }
    let (mut taken, mut sources, mut merge_jobs) = (SlotSet::default(), Shares::new(), BTreeMap::new());
    for (source, share) in shares {
        let share = share.without(&taken.intersection(&changed));
        taken = taken.union(&share);
        merge_jobs.extend(
            Some(read(source, &share))
                .filter(|merge_jobs| !merge_jobs.is_empty())
                .map(|merge_jobs| (source.node, merge_jobs)),
        );
        sources.extend((!share.is_empty()).then_some((source, share)));
    }
    (sources, merge_jobs)
}

impl<'a> Assurance<'a> {
    fn of_store(held: &'a RecordHoldings, slots: &SlotSet) -> Self {
        let (mut retention, ends) = (held.summary.retention(), [held.head(), held.written]);
        let cut = |intact| Cut { began: held.head().generation(), intact, seconded: None };
        retention.cuts.extend(held.awaits_adopted_after().map(cut));
        Self { retention, ends, slots: held.complete.intersection(slots) }
    }

    fn has(&self, mark: &Mark, choice: &Choice) -> bool {
        let is_covered = mark.position <= self.ends[0].position && self.retention.history.covers(mark);
        self.ends.contains(mark) || is_covered && self.retention.has(mark) && !choice.written_twice.contains(&mark.term)
    }
}

impl<'r, 'a> Reading<'r, 'a> {
    fn new(inventory: &'r Inventory<'a>, choice: &'r Choice, source: &'r Replica<'a>, share: &'r SlotSet) -> Self {
        let assurances = vec![Assurance::of_store(source.held, share)];
        Self { inventory, choice, source, share, assurances, whole_logs: Vec::new(), merge_jobs: Vec::new() }
    }

    /// The slots of which it is sure to get the records that were written up to all of these entries.
    fn assured(&self, marks: &[Mark], (head, sealed): (Mark, Generation)) -> SlotSet {
        let has_all = |it: &&Assurance| {
            it.retention.has_read(&head, sealed) || marks.iter().all(|mark| it.has(mark, self.choice))
        };
        self.assurances.iter().filter(has_all).fold(SlotSet::default(), |all, it| all.union(&it.slots))
    }

    /// Adds a merge job for each stretch of these slots, unless either end refuses the other. Says whether it could.
    fn add(&mut self, slots: &SlotSet, merge_job: MergeJob) -> bool {
        let route = if self.inventory.known.is_folder(merge_job.input_copy) { Route::Command } else { merge_job.route };
        let merge_job = MergeJob { route, with_feeds: merge_job.with_feeds && self.source.descends, ..merge_job };
        let is_open = !self.source.held.refused.contains(&merge_job.input_copy);
        let part = |&slots: &Slots| MergeJob {
            slots,
            complete: merge_job.complete.intersection(&slots.into()),
            ..merge_job.clone()
        };
        self.merge_jobs.extend(slots.stretches().iter().filter(|_| is_open).map(part));
        is_open
    }

    fn add_store(&mut self, Replica { node, held, descends, .. }: &Replica<'a>) {
        let (head, is_own) = (held.head(), *node == self.source.node);
        let pooled = held.pooled.as_ref().map(|pooled| pooled.slots.intersection(self.share)).unwrap_or_default();
        let wanted = if is_own {
            held.withdrawn.intersection(self.share)
        } else {
            let is_empty = held.written == Mark::default() && held.withdrawn.is_empty();
            let own = if is_empty { SlotSet::default() } else { held.touched.intersection(self.share) };
            let (seal, origins) = ((head, held.read_for()), Vec::from_iter(held.origins()));
            // No claim lies between two replicas of one generation that have the same books.
            let source = self.source.held;
            let is_level = *descends && self.source.descends && source.head().generation() == head.generation();
            let is_level = is_level && held.has_books && source.summary.ledger.totals == held.summary.ledger.totals;
            let own = if is_level { own.without(&source.complete) } else { own };
            own.without(&self.assured(&[held.written], seal)).union(&pooled.without(&self.assured(&origins, seal)))
        };
        let mut origins = if wanted.intersection(&pooled).is_empty() || is_own {
            vec![held.written]
        } else {
            held.origins().collect()
        };
        // Nothing says which history those came from.
        let has_strays = held.has_foreign_withdrawn && !held.withdrawn.intersection(&wanted).is_empty();
        origins.extend(has_strays.then(|| head.forked()));
        let own = &self.assurances[0];
        let is_onward =
            wanted.without(&own.slots).is_empty() && Assurance::of_store(held, &wanted).has(&own.ends[0], self.choice);
        let after = (is_onward && !is_own && wanted.intersection(&pooled).is_empty()).then_some(own.ends[0]);
        let (slots, complete) = (Slots::ALL, if is_own { SlotSet::default() } else { held.complete.clone() });
        let merge_job = MergeJob {
            input_copy: *node,
            route: Route::Store,
            slots,
            complete,
            after,
            head,
            origins,
            with_feeds: *descends,
            less: None,
        };
        if self.add(&wanted, merge_job) && !is_own {
            self.assurances.push(Assurance::of_store(held, &wanted));
        }
    }

    /// Of a log that leads on from what the source is sure of, it reads only the rest.
    fn add_log(&mut self, copy: Holder<'a>, log: &'a LogHoldings) {
        let ends = [log.settled, log.written];
        if ends[1].position <= log.after_min && !self.inventory.known.is_folder(copy.node) || ends[1] == Mark::default()
        {
            return;
        }
        let assurance = |slots| Assurance { retention: Retention::new(copy.history, &log.ledger.losses), ends, slots };
        let has_read =
            |(other, after): &&(Assurance, Position)| *after <= log.after_min && other.has(&ends[1], self.choice);
        let read =
            self.whole_logs.iter().filter(has_read).fold(SlotSet::default(), |all, (it, _)| all.union(&it.slots));
        let mut open = self.share.without(&self.assured(&ends[1..], copy.seal())).without(&read);
        let lead = self.choice.lead(self.inventory);
        let is_on_lead = |mark: &Mark| lead.history.covers(mark) && !self.choice.written_twice.contains(&mark.term);
        let merge_job = |position: Position| MergeJob {
            input_copy: copy.node,
            route: Route::Log,
            slots: Slots::ALL,
            complete: SlotSet::default(),
            after: Some(Mark { term: copy.history.term_at(position).unwrap_or_default(), position, hash: [0; 16] }),
            head: ends[0],
            origins: vec![ends[1]],
            with_feeds: copy.node == lead.node || is_on_lead(&ends[1]),
            less: None,
        };
        let leads_on = |it: &&Assurance| {
            it.ends[0].position >= log.after_min && assurance(open.clone()).has(&it.ends[0], self.choice)
        };
        let mut starts =
            Vec::from_iter(self.assurances.iter().filter(leads_on).map(|it| (it.ends[0].position, it.slots.clone())));
        starts.sort_by_key(|(position, _)| Reverse(*position));
        let (mut merge_jobs, from_start) = (Vec::new(), merge_job(log.after_min));
        for (position, slots) in starts {
            merge_jobs.push((slots.intersection(&open), merge_job(position)));
            open = open.without(&slots);
        }
        for (slots, merge_job) in merge_jobs {
            // In a term that was written twice, only standing at the log's very end shows that nothing is left to read.
            if merge_job.after.is_some_and(|after| after.position == merge_job.head.position)
                || self.add(&slots, merge_job)
            {
                self.assurances.push(assurance(slots));
            }
        }
        if self.add(&open, from_start) {
            self.whole_logs.push((assurance(open), log.after_min));
        }
    }

    /// Reads each former log whole, those of the lead's history first, unless it has read one that has all of it.
    fn add_former_logs(&mut self) {
        let (choice, lead) = (self.choice, self.choice.lead(self.inventory));
        let is_in = |history: &History, mark: &Mark| {
            *mark == history.head() || history.covers(mark) && !choice.written_twice.contains(&mark.term)
        };
        let logs = self.inventory.logs().flat_map(|(node, log)| log.former.iter().map(move |it| (node, log, it)));
        let mut logs = Vec::from_iter(logs.filter(|(.., former)| former.written.position > former.after_min));
        logs.sort_by_key(|(.., it)| (!is_in(lead.history, &it.written), Reverse(it.history.head()), it.after_min));
        let mut read = Vec::<&FormerLog>::new();
        for (input_copy, log, former @ FormerLog { history, after_min, written, .. }) in logs {
            let has_all = |it: &&FormerLog| it.after_min <= *after_min && is_in(&it.history, written);
            let open = self.share.without(&self.assured(&[*written], (history.head(), log.report.lineage.generation)));
            let merge_job = MergeJob {
                input_copy,
                route: Route::FormerLog,
                slots: Slots::ALL,
                complete: SlotSet::default(),
                after: Some(Mark { position: *after_min, ..Mark::default() }),
                head: history.head(),
                origins: vec![*written],
                with_feeds: is_in(lead.history, written),
                less: None,
            };
            if !read.iter().any(has_all) && !open.is_empty() && self.add(&open, merge_job) {
                read.push(former);
            }
        }
    }
}
