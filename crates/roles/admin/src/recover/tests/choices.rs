//! Whom a recovery hears before it begins, and which history it keeps.

use super::*;
use crate::Applicant;
use crate::recover::RecoveryReport;
use tallow_cashu::treasury::MeltQuote;
use tallow_protocol::message::sequencer_admin::{OrderReply, Outcome, Replica, Standing, Status};
use tallow_protocol::{Claim, DEPOSIT_FEED, PayoutStep, Role, Totals};

/// A new node with the role and zone of a founder.
fn heir_of(founder: u32, id: u32) -> Member {
    let founder = fixture::view(2).member(NodeId(founder)).unwrap().clone();
    Member { id: NodeId(id), name: format!("new-{id}"), ..founder }
}

fn names(ids: &[u32]) -> Vec<String> {
    ids.iter().map(|id| fixture::view(2).member(NodeId(*id)).unwrap().name.clone()).collect()
}

impl Bank {
    /// Gives a sequencer a log, all of which is committed.
    pub(super) fn log_on(&mut self, id: u32, Summary { history, ledger }: Summary) {
        let (head, log) = (history.head(), self.log(id, 0, 0));
        log.report.last = LogId { term: head.term.number, position: head.position };
        (log.report.committed, log.report.history, log.committed_totals) = (Some(head), history, ledger.totals.clone());
        (log.ledger, log.settled, log.written) = (ledger, head, head);
        self.answers.get_mut(&NodeId(id)).unwrap().seen.marks = vec![head];
    }

    pub(super) fn log_of(&mut self, id: u32) -> &mut LogHoldings {
        let Holdings::Log(log) = &mut self.answers.get_mut(&NodeId(id)).unwrap().holdings else { unreachable!() };
        log
    }

    /// Runs the command from the founders' roster, until it ends or has fenced a sequencer. Sequencer 1 says that it
    /// leads, and 2 that it follows.
    fn run_while_led(&mut self, recover: Recover) -> Option<RecoveryReport> {
        let (mut admin, mut cx) = (Admin::new(recover, fixture::view(2).members), Context::new(1));
        let fence = self.log_of(1).report.fence;
        for tick in 0..400 {
            cx.now = Duration::from_millis(25 * tick);
            admin.flush(&mut cx);
            for (to, message) in cx.messages.clone() {
                if let (1 | 2, Message::Order(Order { id, action: Action::Status })) = (to.node.0, message) {
                    let leader = crate::fixture::leader_status(NodeId(1), self.log_of(1).ledger.view.clone());
                    let standing = if to.node.0 == 1 { Standing::Leader } else { Standing::Follower };
                    let replicas = [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None }).into();
                    let outcome = Outcome::Status(Box::new(Status { standing, replicas, ..leader }));
                    admin.handle(Event::Message(to, OrderReply { id, outcome }.into()), &mut cx);
                }
            }
            self.serve(&mut admin, &mut cx);
            if cx.halted.is_some() || self.log_of(1).report.fence != fence {
                break;
            }
        }
        admin.finish().ok()
    }
}

/// fork-1
#[test]
fn a_sequencer_without_a_vote_does_not_stand_in_for_a_voter_that_is_not_fenced() {
    let mut bank = Bank::new(20, 10);
    bank.log(1, 10, 10).report.is_proven = true;
    bank.log_of(1).ledger.view.members.push(heir_of(3, 16));
    bank.log(16, 0, 0);
    bank.silence(&[2, 3]);
    assert!(matches!(bank.plan(), Err(Blocker::Quorum(silent)) if silent.len() == 2));

    let mut roster = bank.log_of(1).ledger.view.members.clone();
    roster.retain(|member| member.id != NodeId(3));
    assert_eq!(bank.plan_for(&roster).unwrap().voters, [1, 2, 16].map(NodeId), "a revoked voter is not waited for");

    let report = &mut bank.log_of(1).report;
    (report.voters, report.voters_since) = ([1, 2].map(NodeId).into(), 9);
    assert!(matches!(bank.plan(), Err(Blocker::Quorum(_))), "nodes 2 and 3 may have recovered in just this way");
    assert_eq!(bank.plan_for(&roster).unwrap().exposure(), Exposure::Nothing, "one of two voters is enough");
    bank.log_of(1).report.is_proven = false;
    assert!(matches!(bank.plan(), Err(Blocker::Quorum(_))), "an old disk cannot know that there are only two");
}

#[test]
fn two_voters_with_proof_need_not_hear_a_sequencer_that_was_never_started() {
    let mut bank = Bank::new(20, 10);
    let roster = [fixture::view(2).members, vec![heir_of(1, 16)]].concat();
    bank.silence(&[3]);
    assert!(matches!(bank.plan_for(&roster), Err(Blocker::Quorum(_))));
    [1, 2].into_iter().for_each(|id| bank.log(id, 10, 10).report.is_proven = true);
    assert_eq!(bank.plan_for(&roster).unwrap().exposure(), Exposure::Nothing);
}

#[test]
fn one_zone_of_four_voters_is_proof_but_every_sequencer_of_two_zones_must_answer() {
    let mut bank = Bank::new(20, 10);
    let spares = [1, 2, 3].map(|voter| heir_of(voter, 15 + voter));
    for id in [1, 16, 3, 18] {
        let log = bank.log(id, 10, 10);
        log.ledger.view.members.extend(spares.clone());
        (log.report.is_proven, log.report.voters) = (true, [1, 2, 16, 17].map(NodeId).into());
    }
    bank.silence(&[2]);
    assert_eq!(bank.plan().unwrap().exposure(), Exposure::Nothing);
    bank.log_of(16).report.is_proven = false;
    assert_eq!(bank.plan().unwrap().exposure(), Exposure::Unknown, "a quorum may have done without node 1");
    bank.log_of(16).report.is_proven = true;
    bank.silence(&[18]);
    assert!(matches!(bank.plan(), Err(Blocker::Quorum(_))), "a recovery may have made voters of nodes 2 and 18");
}

fn applicant(Member { name, role, zone, address, .. }: Member) -> Applicant {
    Applicant { name, role, zone, address }
}

/// operator-8: restored disks have elected a leader and idled, and a store that they do not list has ten more spends.
#[test]
fn a_store_that_the_leader_does_not_list_is_heard_and_its_spends_are_kept() {
    let (mut bank, mut idle, mut later) = (Bank::new(20, 10), summary(1, 20, 10), summary(1, 20, 20));
    idle.history.push(Some(Term { number: 2, nonce: 7, ..Term::default() }), [7; 16]);
    (1..=3).for_each(|id| bank.log_on(id, idle.clone()));
    (10..=15).for_each(|id| bank.store_on(id, idle.clone()));
    later.ledger.view.members.push(heir_of(10, 16));
    bank.store_holding(16, later, Slots::ALL.into());

    let mut recover = recover(RecoverOptions::default());
    recover.expect(applicant(heir_of(10, 16)), Some(NodeId(16)));
    let report = bank.run_while_led(recover).unwrap();
    assert_eq!((&*report.origin, report.position, report.rivals[0].position), ("new-16", 20, 11));
}

/// operator-17
#[test]
fn nothing_is_called_safe_while_a_node_that_any_list_names_is_silent() {
    let bank = Bank::new(20, 10);
    let silent = |known: &Known| {
        let plan = apart_from_proof(bank.inventory(known).plan().unwrap());
        (plan.exposure(), plan.choice.silent.into_iter().map(|node| node.name).collect::<Vec<_>>())
    };
    let unknown = (Exposure::Unknown, vec!["new-16".to_owned()]);
    assert_eq!(silent(&bank.known(&[fixture::view(2).members, vec![heir_of(4, 16)]].concat())), unknown);
    let mut known = bank.known(&fixture::view(2).members);
    known.add_planned(Applicant { role: Role::Gateway, ..applicant(heir_of(4, 17)) }, None);
    assert_eq!(silent(&known), (Exposure::Nothing, vec![]));
    known.add_planned(applicant(heir_of(4, 16)), None);
    assert_eq!(silent(&known), unknown);
}

/// rescue-2
#[test]
fn nodes_that_were_only_planned_do_not_count_if_current_logs_would_have_seen_them_join() {
    let mut bank = Bank::new(20, 10);
    (1..=2).for_each(|id| bank.log(id, 10, 10).has_marker = true);
    let mut known = bank.known(&[fixture::view(2).members, vec![heir_of(10, 16)]].concat());
    [1, 2].into_iter().for_each(|zone| known.add_planned(applicant(heir_of(zone, 16 + zone)), None));
    assert_eq!(bank.inventory(&known).plan().unwrap().exposure(), Exposure::Nothing);
    bank.answer(4, vec![summary(1, 20, 11).history.head()], Holdings::Nothing);
    assert!(matches!(bank.inventory(&known).plan(), Err(Blocker::Quorum(_))), "they have missed something");
}

/// rescue-2
#[test]
fn nodes_that_were_only_planned_do_not_count_once_two_logs_are_lost() {
    let mut bank = Bank::new(20, 10);
    bank.log(3, 10, 10).report.vouches = true;
    let mut known = bank.known(&fixture::view(2).members);
    bank.inventory(&known).plan().expect("the bank can be recovered");
    [1, 2].into_iter().for_each(|zone| known.add_planned(applicant(heir_of(zone, 16 + zone)), None));
    assert!(matches!(bank.inventory(&known).plan(), Err(Blocker::Quorum(_))), "only an archive can tell");
    known.has_archive = true;
    assert!(bank.inventory(&known).plan().is_ok(), "it waits for sequencers that never existed");
}

/// fork-2
#[test]
fn the_generation_that_runs_goes_on_although_its_rival_has_a_store_in_as_many_zones() {
    let [low, high] = [0, 1].map(|nonce| Lineage::new(Generation { number: 1, nonce }, []));
    for (ours, theirs) in [(&low, &high), (&high, &low)] {
        let mut bank = Bank::new(20, 10);
        [1, 2].into_iter().for_each(|zone| move_zone(&mut bank, zone, ours, 2));
        move_zone(&mut bank, 3, theirs, 5);
        bank.answers.insert(NodeId(10), bank.answers[&NodeId(12)].clone());
        assert_eq!(bank.plan().unwrap().choice.parent.history.head().generation(), ours.generation);

        // A sequencer that is being replaced gives the rival a log in as many zones too.
        bank.answers.insert(NodeId(16), bank.answers[&NodeId(3)].clone());
        let known = bank.known(&[fixture::view(2).members, vec![heir_of(2, 16)]].concat());
        let plan = Inventory { led: Some(ours.generation), ..bank.inventory(&known) }.plan().unwrap();
        assert_eq!(plan.choice.parent.history.head().generation(), ours.generation);
    }
}

/// fork-11
#[test]
fn of_two_forks_the_one_with_more_spends_is_kept_and_both_are_named() {
    let mut bank = Bank::new(50, 50);
    let short = summary(2, 5, 60);
    (2..=3).for_each(|id| _ = bank.log(id, 50, 50));
    bank.log_on(1, short.clone());
    [10, 13].into_iter().for_each(|id| bank.store_on(id, short.clone()));
    // The other sequencers repeat the marks that they lack.
    let lacked = [7, 8, 9].map(|position| summary(2, 5, position).history.head());
    (2..=3).for_each(|id| bank.answers.get_mut(&NodeId(id)).unwrap().seen.marks.extend(lacked));

    let report = bank.run_while_led(recover(RecoverOptions::default())).unwrap();
    assert_eq!((report.position, &report.followers), (50, &names(&[2, 3, 11, 12, 14, 15])));
    assert_eq!(
        (report.rivals.len(), report.rivals[0].position, &report.rivals[0].holders),
        (1, 60, &names(&[1, 10, 13]))
    );
    assert!(report.loss == Exposure::Unknown && !report.to_string().contains("no node"), "{report}");
}

/// seed-4
#[test]
fn a_recovery_that_only_one_sequencer_remembers_may_have_been_followed_by_payments() {
    let mut bank = Bank::new(20, 10);
    (2..=3).for_each(|id| _ = bank.log(id, 10, 10));
    let report = &mut bank.log_of(1).report;
    (report.lineage.generation, report.fence, report.committed) = (FIRST, FIRST, None);
    (2..=3).for_each(|id| bank.log_of(id).has_marker = true);
    assert_eq!(bank.verdict().1, Exposure::Nothing, "one of two current logs would have had a part in them");
    bank.log_of(3).has_marker = false;
    assert_eq!(bank.verdict().1, Exposure::Unknown);
    bank.log_of(2).has_marker = false;
    install(bank.log(1, 10, 10), None);
    assert_eq!(bank.verdict().1, Exposure::Unknown, "though it holds the generation's first entry");
    install(bank.log_of(2), None);
    assert_eq!(bank.verdict().1, Exposure::Nothing, "one of any two would have had a part in a commit");
}

/// fork-10
#[test]
fn the_loss_that_an_interrupted_run_wrote_down_costs_no_store_that_has_turned_up_its_records() {
    let mut bank = Bank::new(20, 10);
    (13..=14).for_each(|id| bank.store(id, 4));
    bank.silence(&[15]);
    let Base::Stores(sources) = bank.plan().unwrap().base else { panic!("the logs are empty") };
    for id in 1..=3 {
        let log = bank.log(id, 10, 10);
        install(log, Some(None));
        (log.after_min, log.sources, log.ledger.losses[0].intact) = (10, sources.clone(), 4);
        (log.sources_of, log.written) = (FIRST, Mark::default());
    }
    assert_ne!(bank.verdict().2, [0; 0], "disks that no recovery has sealed pass for its sources");
    sources.iter().for_each(|source| bank.store_of(source.store.0).sealed = FIRST);
    assert_eq!(bank.verdict(), (11, Exposure::Unknown, vec![]));
    bank.store(15, 10);
    assert_eq!(bank.verdict(), (11, Exposure::Unknown, vec![10, 11, 12, 15]));
}

#[test]
fn a_running_bank_is_not_fenced_for_a_recovery_that_would_then_be_declined() {
    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| _ = bank.log(id, 10, 10));
    bank.log_of(3).report.fence = FIRST;
    bank.silence(&[6]);
    let report = bank.run_while_led(recover(RecoverOptions::default())).expect("it fenced the bank");
    assert_eq!((report.ending, report.is_running), (Ending::Declined, true));
}

/// roll-2: no list that the command has names the node, so only the sequencers have heard it.
#[test]
fn a_rival_that_only_the_sequencers_hear_is_named_and_can_be_given_up() {
    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| bank.log(id, 10, 10).has_marker = true);
    let dry_run = || recover(RecoverOptions { dry_run: true, ..RecoverOptions::default() });
    assert_eq!(bank.run_while_led(dry_run()).unwrap().ending, Ending::Healthy);

    let generation = Generation { number: 1, nonce: 7 };
    let mark = Mark { term: Term { generation, ..Term::default() }, position: 30, ..Mark::default() };
    bank.log_of(2).rivals.push((NodeId(16), LastSeen { mark, lineage: Lineage::new(generation, []) }));
    let report = bank.run_while_led(dry_run()).unwrap();
    assert!(report.ending == Ending::Declined && report.to_string().contains("node 16"), "{report}");
    assert!(bank.plan().unwrap().choice.overruled.contains(&generation));
}

/// treasury-17
#[test]
fn a_payout_number_that_the_surviving_books_have_used_again_is_named_as_perhaps_lost() {
    let lost_payouts = |term: Term, position| {
        let mut bank = Bank::new(20, 10);
        let quote = MeltQuote { amount: 8, nonce: tallow_cashu::Hex([0; 16]), destination: "x".into() };
        let melt = Claim { payout: Some(Box::new(PayoutStep::Owe(quote))), ..claim([]) };
        bank.log(1, 10, 10).ledger.apply_claim(&melt);
        let mut command = recover(RecoverOptions { last_payout: Some(3), ..RecoverOptions::default() });
        command.remember(LastSeen { mark: Mark { term, position, hash: [9; 16] }, ..LastSeen::default() });
        bank.run_while_led(command).unwrap().lost_payouts[0].to_string()
    };
    let own = summary(1, 20, 10).history.head().term;
    assert_eq!(lost_payouts(own, 12), "numbers 2 to 3");
    for (term, position) in
        [(Term { nonce: 2, ..own }, 12), (Term { number: 2, ..own }, 12), (Term { number: 2, ..own }, 8)]
    {
        assert_eq!(lost_payouts(term, position), "any with a number from 1 to 3");
    }
}

/// treasury-known-core-9b
#[test]
fn deposits_get_new_numbers_only_if_a_lost_commit_may_have_taken_their_place() {
    let own = summary(1, 20, 10).history.head().term;
    let unsure = |lost: Option<Term>, second_log| {
        let mut bank = Bank::new(20, 8);
        // Each entry is a deposit.
        for (id, last) in [(1, 10), (2, second_log)] {
            let (log, count) = (bank.log(id, 7, last), |spent| Totals { spent, ..Totals::default() });
            log.ledger.totals.insert(DEPOSIT_FEED, count(last.into()));
            log.committed_totals.insert(DEPOSIT_FEED, count(7));
        }
        let marks = Vec::from_iter(lost.map(|term| Mark { term, position: 12, hash: [9; 16] }));
        bank.answer(4, marks, Holdings::Nothing);
        bank.plan().unwrap().choice.unsure_deposits
    };
    let later = Some(Term { number: 2, ..own });
    assert_eq!([7, 9, 10].map(|second_log| unsure(later, second_log)), [3, 1, 0]);
    assert_eq!([None, Some(own)].map(|lost| unsure(lost, 7)), [0, 0]);
}

/// rescue-3
#[test]
fn a_fork_that_only_a_log_holds_is_kept_whether_or_not_stores_can_read_it_from_its_start() {
    let (mut bank, mut idle) = (Bank::new(20, 10), summary(1, 20, 10));
    let written = idle.history.head();
    idle.history.push(Some(Term { number: 2, nonce: 7, ..Term::default() }), [7; 16]);
    (1..=2).for_each(|id| bank.log_on(id, idle.clone()));
    (1..=2).for_each(|id| bank.log_of(id).written = written);
    (10..=15).for_each(|id| bank.store_on(id, idle.clone()));
    (10..=15).for_each(|id| bank.store_of(id).written = written);
    bank.log(3, 20, 20);
    assert_eq!(bank.verdict(), (20, Exposure::Unknown, vec![]));
    bank.log(3, 20, 20).after_min = 5;
    assert_eq!(bank.verdict(), (20, Exposure::Unknown, vec![10, 13]));
}
