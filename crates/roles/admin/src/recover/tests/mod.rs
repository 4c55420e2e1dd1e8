//! Plans for banks of two stores in each zone. Stores 10 to 12 hold the lower half of the slots, and 13 to 15 the upper.

mod adoption;
mod changes;
mod choices;
mod endings;
mod pauses;
mod pooling;
mod proof;
mod safeguards;
mod sources;
mod tails;
mod time;

use super::choose::Doubt;
use super::plan::{Base, Blocker, Plan};
use super::survey::{Inventory, Known};
use super::{Ending, Exposure, Recover, RecoverOptions};
use crate::Admin;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::fixture::{self, claim, write};
use tallow_protocol::message::operation::{Ping, Pong};
use tallow_protocol::message::peer::{LogId, Report};
use tallow_protocol::message::recover::{
    Backfill, Count, Counted, Find, Found, Holdings, Inspect, Inspected, LogHoldings, RecordHoldings, Seal,
};
use tallow_protocol::message::sequencer_admin::{Action, Install, Order};
use tallow_protocol::message::view::Seen;
use tallow_protocol::{Command, Context, Event, Machine, Message, NoJob, Route, SlotSet, Slots};
use tallow_protocol::{
    Generation, History, Kind, LastSeen, Ledger, Lineage, Loss, Mark, Member, NodeId, Position, Recovery, Summary, Term,
};

/// A log of one term, in which each entry spends 8 until `busy` entries have, and the rest spend nothing.
fn summary(nonce: u64, busy: Position, position: Position) -> Summary {
    let mut summary = Summary { history: History::default(), ledger: Ledger::new(fixture::view(2)) };
    for at in 1..=position {
        summary.history.push((at == 1).then_some(Term { number: 1, nonce, ..Term::default() }), [at as u8; 16]);
        if at <= busy {
            summary.ledger.apply_claim(&claim([write(Kind::Note, 1, at, 8), write(Kind::Output, 1, at, 8)]));
        }
    }
    summary
}

const FIRST: Generation = Generation { number: 1, nonce: 0 };

/// Writes the first entry of a generation on a log, perhaps with a loss that has this bound.
fn install(log: &mut LogHoldings, loss: Option<Option<u128>>) {
    let (intact, unrecorded) = (log.report.last.position, BTreeMap::new());
    let loss = loss.map(|bound| Loss {
        generation: FIRST,
        accepted: 24,
        bound,
        intact,
        seconded: None,
        folders: Vec::new(),
        unrecorded,
        uncounted_through: None,
        feed_gap: Default::default(),
    });
    (log.report.lineage.generation, log.report.fence, log.report.is_proven) = (FIRST, FIRST, true);
    let Mark { term, position, .. } = open_term(log);
    log.ledger.apply_recovery(position, &Recovery { loss, ..Recovery::new(term, log.report.voters.clone()) });
    (log.report.committed, log.has_unsettled_claims) = (None, false);
}

/// Adds the first entry of a term to a log, and returns its mark.
fn open_term(LogHoldings { report, .. }: &mut LogHoldings) -> Mark {
    report.last = LogId { term: report.last.term + 1, position: report.last.position + 1 };
    report
        .history
        .push(Some(Term { generation: report.lineage.generation, number: report.last.term, nonce: 1 }), [0; 16]);
    report.history.head()
}

/// The command of an operator whose roster has the founders.
fn recover(options: RecoverOptions) -> Recover {
    Recover::new(options, &fixture::view(2).members)
}

/// Most of these banks have lost their logs, and that doubt would hide every other. [`proof`] tests it.
fn apart_from_proof(mut plan: Plan) -> Plan {
    plan.choice.doubts.retain(|doubt| !matches!(doubt, Doubt::Unseen | Doubt::Outage));
    plan
}

/// A node's folder answers under its id plus this.
const FOLDERS: u32 = 1000;

impl Inventory<'_> {
    fn plan(&self) -> Result<Plan, Blocker> {
        super::plan::plan(self, None)
    }
}

struct Bank {
    busy: Position,
    answers: BTreeMap<NodeId, Inspected>,
    /// What any store finds when it is asked. If there is anything, the stores also take their merge jobs at once.
    stored: Vec<tallow_protocol::Record>,
}

impl Bank {
    /// Every node answers. The sequencers' disks are empty, and the stores are at this position.
    fn new(busy: Position, position: Position) -> Self {
        let mut bank = Self { busy, answers: BTreeMap::new(), stored: Vec::new() };
        (1..=3).for_each(|id| _ = bank.log(id, 0, 0));
        (4..=6).for_each(|id| bank.answer(id, Vec::new(), Holdings::Nothing));
        (10..=15).for_each(|id| bank.store(id, position));
        bank
    }

    fn answer(&mut self, id: u32, marks: Vec<Mark>, holdings: Holdings) {
        let seen = Seen { marks, ..Seen::default() };
        self.answers.insert(NodeId(id), Inspected { id: 0, seen, is_synced: true, holdings });
    }

    fn log(&mut self, id: u32, committed: Position, last: Position) -> &mut LogHoldings {
        let (known, Summary { history, ledger }) = (summary(1, self.busy, committed), summary(1, self.busy, last));
        let (last, voters) = (LogId { term: last.min(1), position: last }, [1, 2, 3].map(NodeId).into());
        let log = LogHoldings {
            former: Vec::new(),
            incarnation: Default::default(),
            report: Report { last, history, committed: Some(known.history.head()), voters, ..Report::default() },
            has_marker: false,
            ledger,
            after_min: 0,
            adopted_after: None,
            settled: known.history.head(),
            written: summary(1, self.busy, committed.min(self.busy)).history.head(),
            has_unsettled_claims: last.position.min(self.busy) > committed,
            tail: None,
            sealed: Generation::default(),
            committed_totals: known.ledger.totals,
            is_forked: false,
            rivals: Vec::new(),
            sources: Vec::new(),
            sources_of: Generation::default(),
        };
        self.answer(id, vec![known.history.head()], Holdings::Log(Box::new(log)));
        let Holdings::Log(log) = &mut self.answers.get_mut(&NodeId(id)).unwrap().holdings else { unreachable!() };
        log
    }

    fn store(&mut self, id: u32, position: Position) {
        self.store_on(id, summary(1, self.busy, position));
    }

    fn store_on(&mut self, id: u32, summary: Summary) {
        let complete = summary.ledger.view.placement.followed_by(NodeId(id));
        self.store_holding(id, summary, complete);
    }

    fn store_holding(&mut self, id: u32, summary: Summary, complete: SlotSet) {
        let marks = vec![summary.history.head()];
        let touched = complete.union(&summary.ledger.view.placement.followed_by(NodeId(id)));
        let held = RecordHoldings { touched, ..RecordHoldings::new(summary, complete) };
        self.answer(id, marks, Holdings::Records(Box::new(held)));
    }

    fn store_of(&mut self, id: u32) -> &mut RecordHoldings {
        let Holdings::Records(held) = &mut self.answers.get_mut(&NodeId(id)).unwrap().holdings else { unreachable!() };
        held
    }

    /// Stops a node, and has the operator give its folder.
    fn give_folder(&mut self, id: u32) {
        let answer = self.answers.remove(&NodeId(id)).unwrap();
        self.answers.insert(NodeId(FOLDERS + id), answer);
    }

    fn silence(&mut self, ids: &[u32]) {
        self.answers.retain(|node, _| !ids.contains(&node.0));
    }

    fn plan(&self) -> Result<Plan, Blocker> {
        self.plan_for(&[])
    }

    /// The plan of an operator who has this roster.
    fn plan_for(&self, roster: &[Member]) -> Result<Plan, Blocker> {
        self.inventory(&self.known(roster)).plan().map(apart_from_proof)
    }

    /// Has every log know that it is current.
    fn prove(&mut self) {
        for answer in self.answers.values_mut() {
            if let Holdings::Log(log) = &mut answer.holdings {
                log.has_marker = true;
            }
        }
    }

    fn known(&self, roster: &[Member]) -> Known {
        let mut known = Known::new(roster);
        self.answers
            .keys()
            .filter(|id| id.0 > FOLDERS)
            .for_each(|id| known.add_folder(*id, Ok(NodeId(id.0 - FOLDERS))));
        self.answers.iter().for_each(|(node, answer)| known.learn(*node, answer));
        known
    }

    fn inventory<'a>(&'a self, known: &'a Known) -> Inventory<'a> {
        Inventory {
            answers: &self.answers,
            own_marks: &[],
            own_view: None,
            known,
            led: None,
            growing: None,
            expects_replay: true,
            are_disks_current: false,
            has_whole_archive: false,
        }
    }

    /// Gives the command a turn, and answers its questions. Returns the generation that it orders, if any.
    fn serve(&mut self, admin: &mut Admin<Recover>, cx: &mut Context<NoJob>) -> Option<Box<Install>> {
        admin.flush(cx);
        std::mem::take(&mut cx.messages).into_iter().find_map(|(to, message)| match message {
            Message::Inspect(Inspect { id, fence, .. }) => {
                let answer = self.answers.get_mut(&to.node)?;
                fence.iter().for_each(|fence| _ = answer.seen.incarnations.merge(&fence.incarnations));
                if let (Some(fence), Holdings::Log(log)) = (fence, &mut answer.holdings) {
                    log.report.fence = log.report.fence.max(fence.generation);
                    log.incarnation = log.incarnation.max(fence.incarnations.of(to.node));
                }
                admin.handle(Event::Message(to, Inspected { id, ..answer.clone() }.into()), cx);
                None
            }
            Message::Seal(Seal { generation, .. }) => {
                match &mut self.answers.get_mut(&to.node)?.holdings {
                    Holdings::Log(log) => log.sealed = generation,
                    _ => self.store_of(to.node.0).sealed = generation,
                }
                None
            }
            Message::Find(Find { id, lookups }) => {
                let records = self.stored.iter().filter(|it| lookups.iter().any(|lookup| lookup.key == it.key));
                admin.handle(Event::Message(to, Found { id, records: records.cloned().collect() }.into()), cx);
                None
            }
            Message::Backfill(Backfill { generation, merge_jobs, .. })
                if !merge_jobs.is_empty() && !self.stored.is_empty() =>
            {
                self.store_of(to.node.0).taken = (generation, merge_jobs);
                None
            }
            // Each part has one record, and every answer comes twice.
            Message::Count(Count { id, slots, cursor }) => {
                let mut rest = self
                    .stored
                    .iter()
                    .filter(|it| slots.first <= it.key.slot() && it.key.slot() <= slots.last)
                    .skip(cursor.len());
                let mut totals = BTreeMap::<_, tallow_protocol::Totals>::new();
                rest.next()
                    .into_iter()
                    .for_each(|it| totals.entry(it.epoch).or_default().add(it.kind, it.denomination));
                let answer = Counted { id, totals, next: rest.next().map(|_| vec![0; cursor.len() + 1].into()) };
                (0..2).for_each(|_| admin.handle(Event::Message(to, answer.clone().into()), cx));
                None
            }
            Message::Ping(Ping { id, .. }) if self.answers.contains_key(&to.node) => {
                let seeds = vec![fixture::view(2).active_epoch().seed];
                admin.handle(Event::Message(to, Pong { id, ready: true, seeds, ..Pong::default() }.into()), cx);
                None
            }
            Message::Order(Order { action: Action::Recover(install), .. }) => Some(install),
            _ => None,
        })
    }

    /// The position of the start, the loss, and the sources, if there are any.
    fn verdict(&self) -> (Position, Exposure, Vec<u32>) {
        let plan = self.plan().unwrap();
        let sources = if let Base::Stores(sources) = &plan.base { &sources[..] } else { &[] };
        let mut sources: Vec<u32> = sources.iter().map(|source| source.store.0).collect();
        sources.sort_unstable();
        (plan.choice.parent.history.head().position, plan.exposure(), sources)
    }
}

#[test]
fn a_log_goes_on_with_its_uncommitted_tail_if_it_holds_every_mark() {
    let mut bank = Bank::new(20, 7);
    bank.store(10, 8);
    bank.log(3, 6, 9);
    assert_eq!(bank.verdict(), (9, Exposure::Nothing, vec![]));
}

#[test]
fn of_stores_that_are_ahead_of_every_log_only_the_fullest_are_kept() {
    let mut bank = Bank::new(8, 10);
    bank.log(3, 5, 6);
    // Nothing was spent after position 8, so only the store at 7 lacks anything.
    [(11, 8), (12, 7)].into_iter().for_each(|(id, position)| bank.store(id, position));
    assert_eq!(bank.verdict(), (10, Exposure::Nothing, vec![10, 11, 13, 14, 15]));
}

#[test]
fn a_range_that_is_behind_the_books_costs_at_most_what_was_spent_since() {
    let mut bank = Bank::new(20, 10);
    [(13, 7), (14, 4), (15, 4)].into_iter().for_each(|(id, position)| bank.store(id, position));
    assert_eq!(bank.verdict(), (10, Exposure::AtMost(24), vec![10, 11, 12, 13]));
    assert_eq!(bank.plan().unwrap().intact, 7);

    bank.log(1, 9, 9);
    assert_eq!(bank.verdict().1, Exposure::AtMost(8));
    assert_eq!(bank.plan().unwrap().replaying, [NodeId(13)].into());
    bank.log(1, 10, 10).after_min = 8;
    assert_eq!(bank.verdict().1, Exposure::AtMost(24), "a log that is trimmed past them is no help");
}

#[test]
fn a_range_that_is_behind_the_books_has_one_source_even_if_its_replicas_are_level() {
    let mut bank = Bank::new(20, 10);
    (13..=15).for_each(|id| bank.store(id, 7));
    assert_eq!(bank.verdict(), (10, Exposure::AtMost(24), vec![10, 11, 12, 13]));
}

#[test]
fn a_signer_that_saw_more_than_any_copy_holds_makes_the_loss_unknown() {
    let mut bank = Bank::new(20, 10);
    bank.answer(5, vec![summary(1, 20, 11).history.head()], Holdings::Nothing);
    assert_eq!(bank.verdict().1, Exposure::Unknown);
}

#[test]
fn a_silent_zone_makes_the_loss_unknown_unless_two_voters_are_proven() {
    let mut bank = Bank::new(20, 10);
    bank.silence(&[3, 6, 12, 15]);
    bank.log(1, 10, 10).report.is_proven = true;
    bank.log(2, 10, 10);
    assert_eq!(bank.verdict(), (10, Exposure::Unknown, vec![]));
    bank.log(2, 10, 10).has_marker = true;
    assert_eq!(bank.verdict(), (10, Exposure::Nothing, vec![]));
    [11, 14].into_iter().for_each(|id| bank.store(id, 11));
    assert_eq!(bank.verdict(), (11, Exposure::Unknown, vec![11, 14]), "a store shows that the proof is false");
}

#[test]
fn a_longer_fork_that_one_store_is_on_does_not_pass_for_the_rest_of_the_log() {
    let mut bank = Bank::new(20, 10);
    bank.log(1, 10, 10);
    bank.store_on(12, summary(2, 10, 15));
    assert_eq!(bank.verdict(), (10, Exposure::Unknown, vec![10, 13, 14, 15]));
}

#[test]
fn a_bank_whose_every_disk_is_empty_is_not_recovered_as_a_blank_one() {
    let mut bank = Bank::new(20, 0);
    assert_eq!(bank.verdict().1, Exposure::Nothing, "a new bank has nothing to lose");
    (1..=3).for_each(|id| bank.log(id, 0, 0).report.lost = Some(LogId::MAX));
    assert_eq!(bank.verdict().1, Exposure::Unknown);

    let mut command = recover(RecoverOptions { accepted_loss: Some(5000), ..RecoverOptions::default() });
    command.do_without_archive();
    let (mut admin, mut cx) = (Admin::new(command, fixture::view(2).members), Context::new(1));
    while cx.halted.is_none() {
        cx.now += Duration::from_millis(25);
        assert!(bank.serve(&mut admin, &mut cx).is_none(), "every spent coin would clear again (cairn-6)");
    }
    assert!(matches!(admin.finish(), Err(crate::Error::Refused(why)) if why.contains("every disk is empty")));
    assert_eq!(bank.log_of(1).report.fence, Generation::default(), "nothing may change");
}

#[test]
fn after_a_fork_within_one_term_the_sources_are_on_the_chosen_side() {
    let mut bank = Bank::new(20, 10);
    let mut other = summary(1, 20, 9);
    other.history.push(None, [99; 16]);
    let evidence = other.history.head().forked();
    (1..=3).for_each(|id| _ = bank.log(id, 10, 10));
    bank.answer(4, vec![evidence], Holdings::Nothing);
    [10, 13].into_iter().for_each(|id| bank.store_on(id, other.clone()));
    [14, 15].into_iter().for_each(|id| bank.store(id, 9));
    assert_eq!(bank.verdict(), (10, Exposure::Unknown, vec![11, 14]));
}

#[test]
fn two_logs_that_were_damaged_beyond_the_best_copy_make_the_loss_unknown() {
    let reach = |position| Some(LogId { term: 1, position });
    let verdict = |lost: [Option<LogId>; 2]| {
        let mut bank = Bank::new(20, 10);
        bank.log(1, 10, 10);
        [2, 3].into_iter().zip(lost).for_each(|(id, lost)| bank.log(id, 4, 4).report.lost = lost);
        bank.verdict().1
    };
    assert_eq!([[reach(11), reach(12)], [reach(11), Some(LogId::MAX)]].map(verdict), [Exposure::Unknown; 2]);
    let harmless = [[reach(10), reach(12)], [reach(11), None], [Some(LogId::MAX); 2]];
    assert_eq!(harmless.map(verdict), [Exposure::Nothing; 3]);
}

/// Takes a zone's sequencer and stores into a generation, in which they commit some entries.
fn move_zone(bank: &mut Bank, zone: u32, lineage: &Lineage, entries: usize) {
    let log = bank.log(zone, 10, 10);
    log.report.lineage = lineage.clone();
    let head = (0..entries).map(|_| open_term(log)).last().unwrap();
    let summary = Summary { history: log.report.history.clone(), ledger: log.ledger.clone() };
    [9 + zone, 12 + zone].into_iter().for_each(|store| bank.store_on(store, summary.clone()));
    for node in [zone, 9 + zone, 12 + zone] {
        let seen = &mut bank.answers.get_mut(&NodeId(node)).unwrap().seen;
        (seen.lineage, seen.marks) = (lineage.clone(), vec![head]);
    }
}

#[test]
fn the_generation_that_most_zones_hold_goes_on_and_its_rival_is_stated_whatever_their_numbers() {
    let [low, high] = [2, 3].map(|number| Lineage::new(Generation { number, nonce: 0 }, [FIRST]));
    for (ours, theirs) in [(&low, &high), (&high, &low)] {
        let mut bank = Bank::new(20, 10);
        [1, 2].into_iter().for_each(|zone| move_zone(&mut bank, zone, ours, 2));
        move_zone(&mut bank, 3, theirs, 5);
        let plan = bank.plan().unwrap();
        assert_eq!(
            (plan.choice.parent.history.head().generation(), plan.exposure()),
            (ours.generation, Exposure::Unknown)
        );
        let rival = &plan.choice.rivals[&theirs.generation];
        assert_eq!(
            (plan.choice.rivals.len(), rival.position, &rival.holders),
            (1, 15, &[3, 12, 15].map(NodeId).into())
        );
        assert!([FIRST, low.generation, high.generation].iter().all(|it| plan.choice.overruled.contains(it)));

        bank.silence(&[3, 12, 15]);
        assert!(
            !bank.plan().unwrap().choice.overruled.contains(&theirs.generation),
            "it gives up only what it has met"
        );
    }
}

#[test]
fn a_generation_that_overrules_the_others_goes_on_even_from_one_zone() {
    let (first, second) = (Lineage::new(FIRST, []), Lineage::new(Generation { number: 2, nonce: 0 }, [FIRST]));
    let mut bank = Bank::new(20, 10);
    [1, 2].into_iter().for_each(|zone| move_zone(&mut bank, zone, &first, 2));
    move_zone(&mut bank, 3, &second, 5);
    let plan = bank.plan().unwrap();
    assert_eq!((plan.choice.origin, plan.choice.rivals.len()), (NodeId(3), 0));
}

#[test]
fn a_generation_that_only_the_operator_remembers_is_stated() {
    let mark = Mark { term: Term { generation: FIRST, ..Term::default() }, position: 30, ..Mark::default() };
    let (bank, own) = (Bank::new(20, 10), LastSeen { mark, lineage: Lineage::new(FIRST, []) });
    let plan = Inventory { own_marks: &[own], ..bank.inventory(&bank.known(&[])) }.plan().unwrap();
    assert_eq!((plan.exposure(), plan.choice.rivals[&FIRST].position), (Exposure::Unknown, 30));
}

#[test]
fn a_run_after_an_interrupted_one_states_the_loss_that_the_first_one_wrote() {
    for (bound, exposure) in [(Some(24), Exposure::AtMost(24)), (None, Exposure::Unknown)] {
        let mut bank = Bank::new(20, 10);
        bank.log(2, 10, 10).has_marker = true;
        install(bank.log(1, 10, 10), Some(bound));
        assert_eq!(bank.verdict(), (11, exposure, vec![]));

        let log = bank.log(1, 10, 10);
        install(log, Some(bound));
        let committed = open_term(log);
        bank.answer(4, vec![committed], Holdings::Nothing);
        assert_eq!(bank.verdict(), (12, Exposure::Nothing, vec![]), "that recovery was finished");
    }
}

/// sim-42427245722
#[test]
fn another_runs_unknown_loss_is_no_sign_that_a_spend_is_missing() {
    let mut bank = Bank::new(20, 10);
    install(bank.log(1, 10, 10), Some(None));
    assert!(bank.plan().unwrap().may_be_whole());
    bank.answer(4, vec![summary(1, 20, 12).history.head()], Holdings::Nothing);
    assert!(!bank.plan().unwrap().may_be_whole(), "a signer has seen a commit that no copy holds");
}

#[test]
fn an_interrupted_run_is_not_taken_up_again_once_a_copy_goes_further() {
    let mut bank = Bank::new(20, 10);
    install(bank.log(1, 10, 10), Some(None));
    bank.log(2, 10, 15);
    assert_eq!(bank.verdict().0, 11, "a tail that may never have been committed changes nothing");
    bank.log(2, 15, 15);
    bank.prove();
    assert_eq!(bank.verdict(), (15, Exposure::Nothing, vec![]));
}

#[test]
fn records_may_exceed_the_books_in_every_epoch_that_a_source_on_a_fork_has_opened() {
    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| bank.log(id, 10, 10).after_min = 1);
    let mut fork = summary(2, 20, 9);
    let later = fork.ledger.view.active_epoch().ends_at;
    fork.ledger.apply_command(9, &Command::Time(later));
    (13..=15).for_each(|id| bank.store_on(id, fork.clone()));
    let plan = bank.plan().unwrap();
    assert!(plan.are_books_short);
    assert_eq!((plan.choice.parent.ledger.view.epochs.len(), plan.last_epoch), (2, 3));
}

#[test]
fn a_store_that_the_operator_has_removed_is_no_source_though_it_is_the_fullest() {
    let mut bank = Bank::new(20, 8);
    [10, 13].into_iter().for_each(|id| bank.store(id, 10));
    let verdict = |removed| {
        let roster: Vec<_> = fixture::view(2).members.into_iter().filter(|it| it.id != NodeId(removed)).collect();
        let plan = bank.plan_for(&roster).unwrap();
        let Base::Stores(sources) = &plan.base else { panic!("no log reaches the stores") };
        (plan.exposure(), sources.iter().map(|source| source.store.0).collect::<Vec<_>>())
    };
    assert_eq!(verdict(15), (Exposure::Nothing, vec![10, 13]));
    assert_eq!(verdict(13), (Exposure::Nothing, vec![10, 14]), "it is only read");
}

#[test]
fn a_sequencer_that_an_interrupted_run_took_into_a_generation_proves_nothing_of_the_one_before() {
    let mut bank = Bank::new(20, 10);
    bank.silence(&[3, 6, 12, 15]);
    bank.log(1, 10, 10).report.is_proven = true;
    let report = &mut bank.log(2, 4, 4).report;
    (report.lineage.generation, report.fence, report.is_proven, report.committed) = (FIRST, FIRST, true, None);
    assert_eq!(bank.verdict(), (10, Exposure::Unknown, vec![]));
}

#[test]
fn a_mark_of_an_earlier_generation_is_given_up_only_under_an_unknown_loss_and_its_records_never() {
    for (loss, exposure) in [(None, Exposure::Unknown), (Some(None), Exposure::Nothing)] {
        let mut bank = Bank::new(10, 10);
        let log = bank.log(1, 10, 10);
        install(log, loss);
        let committed = open_term(log);
        bank.answer(4, vec![committed], Holdings::Nothing);
        // The others went back to before the recovery, and idled from there.
        bank.log(2, 15, 15);
        assert_eq!(bank.verdict(), (12, exposure, vec![]));
        bank.store(12, 15);
        assert_eq!(bank.verdict(), (12, Exposure::Unknown, vec![10, 13, 14, 15]));
        bank.store(12, 10);
        bank.log(3, 15, 15);
        assert_eq!(bank.verdict().1, Exposure::Unknown, "two logs may have committed more since that recovery");
    }
}

#[test]
fn a_mark_that_is_older_than_the_outline_is_no_loss() {
    let mut bank = Bank::new(20, 10);
    let log = bank.log(1, 10, 10);
    install(log, None);
    let committed = (0..History::TERMS_MAX).map(|_| open_term(log)).last().unwrap();
    let summary = Summary { history: log.report.history.clone(), ledger: log.ledger.clone() };
    (10..15).for_each(|id| bank.store_on(id, summary.clone()));
    assert_eq!(bank.verdict(), (committed.position, Exposure::Nothing, vec![]));
}

#[test]
fn slots_that_have_moved_can_come_from_the_stores_that_held_them_before() {
    let mut bank = Bank::new(20, 10);
    bank.log(1, 10, 10).after_min = 9;
    // The upper half has since moved to stores whose disks are now empty.
    (10..=12).for_each(|id| bank.store_holding(id, summary(1, 20, 7), Slots::ALL.into()));
    (13..=15).for_each(|id| bank.store_holding(id, summary(1, 20, 0), SlotSet::default()));
    assert_eq!(bank.verdict(), (10, Exposure::AtMost(24), vec![10]));
}

#[test]
fn a_generation_is_above_every_fence_that_a_store_remembers() {
    let mut bank = Bank::new(20, 10);
    let Holdings::Records(held) = &mut bank.answers.get_mut(&NodeId(11)).unwrap().holdings else { unreachable!() };
    held.fence = FIRST;
    assert_eq!(bank.inventory(&Known::default()).highest_generation(), FIRST);
}

#[test]
fn slots_that_no_store_holds_completely_go_to_the_one_with_the_most_records_and_may_lack_anything() {
    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| bank.log(id, 10, 10).after_min = 1);
    (13..=15).for_each(|id| bank.store_holding(id, summary(1, 20, 10), SlotSet::default()));
    let Holdings::Records(held) = &mut bank.answers.get_mut(&NodeId(14)).unwrap().holdings else { unreachable!() };
    held.records = 7;
    let plan = bank.plan().unwrap();
    assert_eq!((plan.exposure(), plan.intact), (Exposure::AtMost(80), 0));
    let Base::Stores(sources) = plan.base else { panic!("no log can bring them") };
    let upper = fixture::view(2).placement.owned_by(NodeId(14));
    let orphans: Vec<_> = sources.iter().map(|source| (source.store.0, source.orphans == upper)).collect();
    assert_eq!(orphans, [(10, false), (11, false), (12, false), (14, true)]);

    bank.silence(&[15]);
    assert!(matches!(bank.plan(), Err(Blocker::Slots(slots, _)) if slots == upper));
}

#[test]
fn a_sequencer_that_the_operator_has_replaced_gets_no_vote_even_if_it_has_the_furthest_log() {
    let mut bank = Bank::new(20, 10);
    let mut roster = fixture::view(2).members;
    let heir = Member { id: NodeId(16), ..roster[2].clone() };
    bank.log(3, 10, 11).ledger.view.members.push(heir.clone());
    let voters = |roster: &[Member]| bank.plan_for(roster).unwrap().voters;
    roster.push(heir);
    assert_eq!(voters(&roster), [1, 2, 3].map(NodeId));
    roster.remove(2);
    assert_eq!(voters(&roster), [1, 2, 16].map(NodeId));
}

#[test]
fn it_needs_two_sequencers_and_a_store_of_every_range() {
    let mut bank = Bank::new(20, 10);
    bank.silence(&[13, 14, 15]);
    let upper = fixture::view(2).placement.owned_by(NodeId(13));
    assert!(matches!(bank.plan(), Err(Blocker::Slots(slots, _)) if slots == upper));
    bank.silence(&[1, 2]);
    assert!(matches!(bank.plan(), Err(Blocker::Sequencers(_))));
}

#[test]
fn of_two_runs_at_once_one_gets_through_even_if_it_must_wait_out_a_replay() {
    for seed in 0..10 {
        // The stores never get the last entry, which spends nothing.
        let mut bank = Bank::new(5, 9);
        (1..=2).for_each(|id| _ = bank.log(id, 10, 10));
        bank.prove();
        let admin = || Admin::new(recover(RecoverOptions::default()), fixture::view(2).members);
        let mut runs = [2 * seed, 2 * seed + 1].map(|seed| (admin(), Context::new(seed)));
        let mut installs = |tick: u64| {
            let (admin, cx) = &mut runs[tick as usize % 2];
            cx.now = Duration::from_millis(25 * tick);
            bank.serve(admin, cx).is_some()
        };
        assert!((0..800).any(&mut installs), "neither began a generation in 20 s");
    }
}

/// Runs the command on a bank in which no store holds the upper slots, and whose log has this many spends at each tick.
fn run_with_orphans(accepted_loss: Option<u128>, spends: impl Fn(u64) -> Position) -> Option<Exposure> {
    let options = RecoverOptions { accepted_loss, dry_run: true, ..RecoverOptions::default() };
    let (mut admin, mut cx) = (Admin::new(recover(options), fixture::view(2).members), Context::new(1));
    let has_ended = (0..200).any(|tick| {
        let position = spends(tick);
        let mut bank = Bank::new(position, position);
        (1..=3).for_each(|id| bank.log(id, position, position).after_min = 1);
        (13..=15).for_each(|id| bank.store_holding(id, summary(1, position, position), SlotSet::default()));
        bank.prove();
        cx.now = Duration::from_millis(25 * tick);
        bank.serve(&mut admin, &mut cx);
        cx.halted.is_some()
    });
    assert!(has_ended);
    let report = admin.finish().unwrap();
    (report.ending == Ending::Declined).then_some(report.loss)
}

#[test]
fn the_stated_loss_is_enough_although_other_slots_still_clear_payments() {
    assert_eq!(run_with_orphans(None, |_| 100), Some(Exposure::AtMost(800)));
    let Some(Exposure::AtMost(stated)) = run_with_orphans(None, |tick| 100 + tick / 10) else { panic!("no bound") };
    assert_eq!(run_with_orphans(Some(stated), |tick| 130 + tick / 10), None);
}

#[test]
fn a_generation_that_begins_from_nothing_follows_on_from_an_empty_log() {
    let mut bank = Bank::new(0, 0);
    (1..=3).for_each(|id| bank.log(id, 0, 0).after_min = 1);
    bank.prove();
    let (mut admin, mut cx) =
        (Admin::new(recover(RecoverOptions::default()), fixture::view(2).members), Context::new(1));
    let install = (0..800).find_map(|tick| {
        cx.now = Duration::from_millis(25 * tick);
        bank.serve(&mut admin, &mut cx)
    });
    let install = install.expect("it begins a generation");
    assert_eq!((install.parent_id, install.recovery.sources.is_some()), (LogId::default(), true));
}
