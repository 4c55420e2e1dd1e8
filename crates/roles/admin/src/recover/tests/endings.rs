//! What a recovery does between its fence and its end.

use super::*;
use crate::recover::RecoveryReport;
use std::collections::BTreeSet;
use tallow_protocol::Incarnation;
use tallow_protocol::message::operation::{Ping, Pong};
use tallow_protocol::message::recover::Fence;
use tallow_protocol::message::sequencer_admin::{OrderReply, Outcome, Replica, Standing, Status};
use tallow_protocol::message::store_admin::{StoreQuery, StoreStatus};

fn command() -> (Admin<Recover>, Context<NoJob>) {
    let options = RecoverOptions { accepted_loss: Some(0), ..RecoverOptions::default() };
    (Admin::new(recover(options), fixture::view(2).members), Context::new(1))
}

/// Recovers a bank whose logs are lost. So many seconds after a generation was ordered, `state` says whether that has a
/// leader, and whether its stores serve. Returns the report, and how many generations were ordered.
fn run(state: impl Fn(u64) -> (bool, bool)) -> (RecoveryReport, usize) {
    let (mut bank, (mut admin, mut cx)) = (Bank::new(20, 10), command());
    let (mut ordered, mut begun) = (BTreeSet::new(), None::<(Summary, Duration)>);
    while cx.halted.is_none() {
        cx.now += Duration::from_millis(50);
        assert!(cx.now < Duration::from_secs(300), "it has ordered {} generations, and never ends", ordered.len());
        admin.flush(&mut cx);
        if let Some((summary, at)) = &begun
            && let (true, do_stores_serve) = state((cx.now - *at).as_secs())
        {
            (1..=3).for_each(|id| bank.log_on(id, summary.clone()));
            let (view, generation) = (&summary.ledger.view, summary.ledger.view.generation);
            for id in 1..=3 {
                let report = &mut bank.log_of(id).report;
                (report.lineage, report.fence) = (summary.history.lineage(), generation);
            }
            for id in 10..=15 {
                let sealed = bank.store_of(id).sealed;
                bank.store_on(id, summary.clone());
                bank.store_of(id).sealed = sealed;
            }
            for (to, message) in cx.messages.clone() {
                let answer: Message = match message {
                    Message::Order(Order { id, action: Action::Status }) => {
                        let standing = if to.node.0 == 1 { Standing::Leader } else { Standing::Follower };
                        let replicas = [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None });
                        let (ledger, leader) =
                            (summary.ledger.clone(), crate::fixture::leader_status(NodeId(1), view.clone()));
                        let status = Status { standing, replicas: replicas.into(), ledger, ..leader };
                        OrderReply { id, outcome: Outcome::Status(status.into()) }.into()
                    }
                    Message::StoreQuery(StoreQuery { id }) if do_stores_serve => {
                        let complete = Slots::ALL.into();
                        StoreStatus { id, generation, position: 12, complete, ..StoreStatus::default() }.into()
                    }
                    Message::Ping(Ping { id, .. }) => {
                        Pong { id, ready: true, seeds: vec![view.active_epoch().seed], ..Pong::default() }.into()
                    }
                    _ => continue,
                };
                admin.handle(Event::Message(to, answer), &mut cx);
            }
        }
        if let Some(install) = bank.serve(&mut admin, &mut cx).filter(|it| ordered.insert(it.recovery.term.generation))
        {
            let mut summary = install.parent;
            summary.ledger.apply_recovery(11, &install.recovery);
            [Some(install.recovery.term), None].into_iter().for_each(|opens| summary.history.push(opens, [9; 16]));
            begun = Some((summary, cx.now));
        }
    }
    (admin.finish().unwrap(), ordered.len())
}

/// tape-3
#[test]
fn an_election_on_slow_disks_gets_the_time_that_it_needs() {
    for (seconds, generations) in [(2, 1), (16, 2), (35, 3)] {
        let (report, ordered) = run(|since| (since >= seconds, true));
        assert_eq!((report.ending, ordered), (Ending::Recovered, generations));
    }
}

/// crate-4
#[test]
fn a_run_states_its_loss_though_it_has_lost_sight_of_the_leader_since() {
    let (plain, _) = run(|_| (true, true));
    assert_eq!((plain.ending, plain.loss), (Ending::Recovered, Exposure::Unknown));
    for gap in 3..=16 {
        let (report, _) = run(|since| (!(12..12 + gap).contains(&since), since >= 12 + gap));
        assert_eq!((report.ending, report.loss), (plain.ending, plain.loss), "after {gap} s");
        assert!(plain.lost_payouts.iter().all(|lost| report.lost_payouts.contains(lost)), "{report:?}");
    }
}

/// Looks at a whole bank. By the time, `leader` gives the end of its leader's log, or nothing if that node is silent. Ten
/// entries are committed, and no archive is in reach. Returns how the run ends, or when it fences.
fn look_at_slow_bank(at_risk: Option<u64>, leader: impl Fn(Duration) -> Option<Position>) -> Result<Ending, Duration> {
    let (mut bank, (mut admin, mut cx), view) = (Bank::new(5, 10), command(), fixture::view(2));
    (1..=3).for_each(|id| bank.log(id, 10, 10).ledger.at_risk = at_risk);
    bank.prove();
    while cx.halted.is_none() {
        cx.now += Duration::from_millis(50);
        admin.flush(&mut cx);
        let end = leader(cx.now);
        cx.messages.retain(|(to, _)| to.node != NodeId(1) || end.is_some());
        for (to, message) in cx.messages.clone() {
            let answer: Message = match message {
                Message::Inspect(Inspect { fence: Some(_), .. }) => return Err(cx.now),
                Message::Order(Order { id, action: Action::Status }) => {
                    let standing = if to.node.0 == 1 { Standing::Leader } else { Standing::Follower };
                    let replicas = [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None }).into();
                    // The entries that waited for a sync commit when it ends.
                    let (last, status) = (end.unwrap_or(10), crate::fixture::leader_status(NodeId(1), view.clone()));
                    let committed = if last > 11 { last } else { 10 };
                    let status = Status { standing, replicas, committed, last, ..status };
                    OrderReply { id, outcome: Outcome::Status(status.into()) }.into()
                }
                Message::StoreQuery(StoreQuery { id }) => {
                    StoreStatus { id, position: 12, complete: Slots::ALL.into(), ..StoreStatus::default() }.into()
                }
                Message::Ping(Ping { id, .. }) => {
                    Pong { id, ready: true, seeds: vec![view.active_epoch().seed], ..Pong::default() }.into()
                }
                _ => continue,
            };
            admin.handle(Event::Message(to, answer), &mut cx);
        }
        bank.serve(&mut admin, &mut cx);
    }
    Ok(admin.finish().unwrap().ending)
}

#[test]
fn a_bank_whose_leader_is_only_slow_is_not_fenced() {
    let is_slow = |now| now < Duration::from_secs(6);
    assert_eq!(
        look_at_slow_bank(None, |now| Some(if is_slow(now) { 11 } else { 12 })),
        Ok(Ending::Healthy),
        "a long sync"
    );
    assert_eq!(look_at_slow_bank(None, |now| (!is_slow(now)).then_some(10)), Ok(Ending::Healthy), "late answers");
    let fenced_at = look_at_slow_bank(None, |_| Some(11)).expect_err("a leader that never commits is no leader");
    assert!(fenced_at < Duration::from_secs(11), "{fenced_at:?}");
}

/// The bucket is back after 25 s, and only then does the leader commit (steward-9).
#[test]
fn a_bank_whose_leader_only_waits_for_its_archive_is_not_fenced() {
    let end = |now| Some(if now < Duration::from_secs(25) { 11 } else { 12 });
    assert_eq!(look_at_slow_bank(Some(0), end), Ok(Ending::Healthy));
}

/// The fence of a recovery while the first sequencer is silent, by an operator whose folder has seen this generation.
fn fence_after(generation: Generation) -> Fence {
    let (mut bank, mut cx) = (Bank::new(20, 10), Context::new(1));
    bank.silence(&[1]);
    let mut recover = recover(RecoverOptions { accepted_loss: Some(0), ..RecoverOptions::default() });
    let mark = Mark { term: Term { generation, ..Term::default() }, position: 30, ..Mark::default() };
    recover.remember(LastSeen { mark, lineage: Lineage::new(generation, []) });
    let mut admin = Admin::new(recover, fixture::view(2).members);
    let fence = (0..200).find_map(|_| {
        cx.now += Duration::from_millis(50);
        admin.flush(&mut cx);
        let fence =
            cx.messages.iter().find_map(|(_, it)| if let Message::Inspect(it) = it { it.fence.clone() } else { None });
        bank.serve(&mut admin, &mut cx);
        fence
    });
    fence.expect("it fences")
}

fn after_many_reboots(incarnation: Incarnation) -> Incarnation {
    let mut cx = Context::<NoJob>::new(2);
    (0..1000).fold(incarnation, |last, _| last.superseding(&mut cx.random))
}

/// crate-2
#[test]
fn the_fence_passes_the_reboots_that_only_a_silent_zone_remembers() {
    let fence = fence_after(Generation::default());
    assert!((1..=3).all(|id| fence.incarnations.of(NodeId(id)) > after_many_reboots(Incarnation::default())));
}

/// hinge-1
#[test]
fn the_fence_passes_those_of_the_recoveries_that_the_disks_have_forgotten() {
    let mut lost = fence_after(Generation::default());
    for _ in 0..3 {
        let fence = fence_after(lost.generation);
        for node in [1, 2, 3].map(NodeId) {
            assert!(fence.incarnations.of(node) > after_many_reboots(lost.incarnations.of(node)));
        }
        lost = fence;
    }
}

/// sim-1497, relic-8: the power fails again after the first election, while the command waits for the stores.
#[test]
fn a_bank_that_is_held_again_is_not_taken_for_a_slow_election() {
    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| _ = bank.log(id, 10, 10));
    let options = RecoverOptions { disks_are_current: true, ..RecoverOptions::default() };
    let (mut admin, mut cx) = (Admin::new(recover(options), fixture::view(2).members), Context::new(1));
    let (mut leads_until, mut has_second_word) = (None, false);
    while cx.now < Duration::from_secs(30) && cx.halted.is_none() {
        cx.now += Duration::from_millis(50);
        admin.flush(&mut cx);
        for (to, message) in cx.messages.clone() {
            let Message::Order(Order { id, action }) = message else { continue };
            if matches!(action, Action::ConfirmDisks(_)) {
                has_second_word |= cx.now > *leads_until.get_or_insert(cx.now + Duration::from_secs(1));
            }
            let (usual, held) =
                (crate::fixture::leader_status(NodeId(1), fixture::view(2)), Some(Incarnation::default()));
            let status = match leads_until.is_some_and(|until| cx.now <= until) {
                true if to.node == NodeId(1) => {
                    let replicas = [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None });
                    Status { replicas: replicas.into(), ..usual }
                }
                true => Status { standing: Standing::Follower, ..usual },
                false => Status { standing: Standing::Rejoining(Vec::new()), held, leader: None, ..usual },
            };
            admin
                .handle(Event::Message(to, OrderReply { id, outcome: Outcome::Status(status.into()) }.into()), &mut cx);
        }
        assert!(bank.serve(&mut admin, &mut cx).is_none(), "it has begun a generation");
    }
    assert!(!has_second_word, "a word that was given for one outage vouches for a later one");
    assert!(leads_until.is_some() && cx.halted.is_some(), "it still waits for a leader");
    assert_eq!(admin.finish().unwrap().ending, Ending::Declined);
}

/// Gives a held bank the word. So many seconds later, each sequencer's status is what `change` makes of a follower's in
/// the first term. Returns how the command ends within a minute. It counts as recovered once it orders a generation.
fn after_the_word(change: impl Fn(u64, NodeId, &mut Status)) -> Option<Ending> {
    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| _ = bank.log(id, 10, 10));
    let options = RecoverOptions { disks_are_current: true, ..RecoverOptions::default() };
    let (mut admin, mut cx) = (Admin::new(recover(options), fixture::view(2).members), Context::new(1));
    let mut word_at = None;
    while cx.now < Duration::from_secs(60) {
        cx.now += Duration::from_millis(50);
        admin.flush(&mut cx);
        let since = word_at.map(|at: Duration| (cx.now - at).as_secs());
        for (to, message) in cx.messages.clone() {
            let answer: Message = match message {
                Message::Order(Order { id, action }) => {
                    word_at = word_at.or(matches!(action, Action::ConfirmDisks(_)).then_some(cx.now));
                    let replicas = [1, 2, 3].map(|id| Replica { node: NodeId(id), voter: true, matched: None }).into();
                    let usual = crate::fixture::leader_status(NodeId(1), fixture::view(2));
                    let mut status = Status { standing: Standing::Follower, term: 1, replicas, ..usual };
                    match since {
                        Some(since) => change(since, to.node, &mut status),
                        None => status.held = Some(Incarnation::default()),
                    }
                    OrderReply { id, outcome: Outcome::Status(status.into()) }.into()
                }
                Message::StoreQuery(StoreQuery { id }) if since >= Some(5) => {
                    StoreStatus { id, position: 1000, complete: Slots::ALL.into(), ..StoreStatus::default() }.into()
                }
                Message::Ping(Ping { id, .. }) => {
                    Pong { id, ready: true, seeds: vec![fixture::view(2).active_epoch().seed], ..Pong::default() }
                        .into()
                }
                _ => continue,
            };
            admin.handle(Event::Message(to, answer), &mut cx);
        }
        if cx.halted.is_some() {
            return Some(admin.finish().unwrap().ending);
        }
        if bank.serve(&mut admin, &mut cx).is_some() {
            return Some(Ending::Recovered);
        }
    }
    None
}

/// sim-26
#[test]
fn recover_waits_for_no_election_in_which_nobody_can_stand() {
    assert_eq!(after_the_word(|_, _, status| status.needs_leader = true), Some(Ending::Recovered));
    assert_eq!(after_the_word(|_, node, status| status.needs_leader = node != NodeId(1)), None);
}

/// sim-9302936
#[test]
fn recover_sees_the_leader_of_a_bank_that_was_restored_while_it_ran() {
    let ending = after_the_word(|since, node, status| {
        status.term = if since < 2 { 5 } else { 2 };
        status.standing = if node == NodeId(1) { Standing::Leader } else { Standing::Follower };
    });
    assert_eq!(ending, Some(Ending::Resumed));
}

/// slow-resume-1
#[test]
fn a_slow_election_after_the_operators_word_begins_no_generation() {
    resume_slowly(&[]);
}

/// hinge-4
#[test]
fn a_slow_election_after_the_operators_word_is_waited_out_while_a_zone_is_down() {
    resume_slowly(&[3, 6, 12, 15]);
}

/// Gives a held bank the word while these nodes are down, and checks that the command still waits for a leader 100 s later.
fn resume_slowly(down: &[u32]) {
    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| _ = bank.log(id, 10, 10));
    bank.silence(down);
    (1..=2).for_each(|id| bank.log_of(id).report.voters.retain(|voter| !down.contains(&voter.0)));
    let options = RecoverOptions { disks_are_current: true, ..RecoverOptions::default() };
    let (mut admin, mut cx) = (Admin::new(recover(options), fixture::view(2).members), Context::new(1));
    let mut has_word = false;
    while cx.now < Duration::from_secs(100) {
        cx.now += Duration::from_millis(50);
        admin.flush(&mut cx);
        for (to, message) in cx.messages.clone().into_iter().filter(|(to, _)| !down.contains(&to.node.0)) {
            let Message::Order(Order { id, action }) = message else { continue };
            has_word |= matches!(action, Action::ConfirmDisks(_));
            let standing = if has_word { Standing::CatchingUp } else { Standing::Rejoining(Vec::new()) };
            let (held, usual) =
                ((!has_word).then(Incarnation::default), crate::fixture::leader_status(to.node, fixture::view(2)));
            let outcome = Outcome::Status(Status { standing, held, leader: None, ..usual }.into());
            admin.handle(Event::Message(to, OrderReply { id, outcome }.into()), &mut cx);
        }
        assert!(bank.serve(&mut admin, &mut cx).is_none(), "it has begun a generation");
    }
    assert!(has_word);
    assert!(cx.halted.is_none(), "it has not waited for the election");
}

/// crank-3
#[test]
fn an_unknown_loss_waits_until_a_signer_has_named_its_seeds() {
    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| _ = bank.log(id, 10, 10));
    bank.silence(&[4, 5, 6]);
    assert_eq!(bank.inventory(&bank.known(&[])).plan().unwrap().exposure(), Exposure::Unknown);
    let options = RecoverOptions { accepted_loss: Some(1000), ..RecoverOptions::default() };
    let (mut admin, mut cx) = (Admin::new(recover(options), fixture::view(2).members), Context::new(1));
    for tick in 0..800 {
        cx.now = Duration::from_millis(25 * tick);
        let order = bank.serve(&mut admin, &mut cx);
        assert!(order.is_none(), "it began a generation before any signer had named its seeds");
        if cx.halted.is_some() {
            break;
        }
    }
}
