//! Reports on sequencers whose answers are scripted, in simulated time.

use super::{Status, StatusReport};
use crate::fixture::leader_status;
use crate::{Procedure, Step, Survey};
use std::time::Duration;
use tallow_protocol::message::healing::Outlook;
use tallow_protocol::message::sequencer_admin::{self, OrderReply, Outcome, Replica, Standing};
use tallow_protocol::{Context, NodeId, View, fixture};

type Answers = [sequencer_admin::Status; 3];

const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const LOST: &str = "history lost: position 10 was committed, and no log in reach holds it";

/// The first sequencer leads and all have committed position 10, unless `script` says otherwise for that second.
fn look(script: impl Fn(u64, &mut Answers)) -> StatusReport {
    look_at(&fixture::view(1), script)
}

fn look_at(view: &View, script: impl Fn(u64, &mut Answers)) -> StatusReport {
    let mut cx = Context::new(1);
    let (mut status, mut bank) = (Status::new(), Survey::new(view.members.clone()));
    while cx.now < Duration::from_secs(10) {
        bank.begin_round(&mut cx);
        if let Step::Done(report) = status.step(&mut bank, &mut cx).unwrap() {
            return report;
        }
        let mut answers = VOTERS.map(|node| sequencer_admin::Status {
            standing: if node == VOTERS[0] { Standing::Leader } else { Standing::Follower },
            committed: 10,
            last: 10,
            replicas: VOTERS.map(|node| Replica { node, voter: true, matched: None }).into(),
            ..leader_status(VOTERS[0], view.clone())
        });
        script(cx.now.as_secs(), &mut answers);
        for (node, answer) in VOTERS.into_iter().zip(answers) {
            let reply = OrderReply { id: bank.round(), outcome: Outcome::Status(Box::new(answer)) };
            bank.handle(node, reply.into(), &mut cx);
        }
        cx.now += Duration::from_millis(50);
    }
    panic!("the look did not end");
}

fn stop(answer: &mut sequencer_admin::Status, last: u64, reason: &str) {
    (answer.standing, answer.committed, answer.last) = (Standing::Rejoining(Vec::new()), last, last);
    (answer.stoppage, answer.alarms) = (Some(reason.into()), vec![reason.into()]);
}

fn says(lines: &[String], text: &str) -> bool {
    lines.iter().any(|line| line.contains(text))
}

/// blink-2
#[test]
fn a_leader_that_commits_slowly_is_named_with_an_alarm() {
    let report = look(|second, [leader, ..]| (leader.committed, leader.last) = (10 + second / 3 * 3, 15 + second));
    assert_eq!(report.leader.as_ref(), Some(&report.nodes[0].name));
    assert!(!says(&report.stoppages, "lead"), "{report}");
    assert!(says(&report.alarms, "payments are slow"), "{report}");
}

#[test]
fn a_leader_that_commits_nothing_is_a_stoppage() {
    let report = look(|_, [leader, ..]| leader.last = 11);
    assert!(says(&report.stoppages, "has committed nothing") && !says(&report.stoppages, "no leader"), "{report}");
}

#[test]
fn a_leader_that_is_elected_late_in_the_look_is_not_called_slow() {
    let report = look(|second, [leader, ..]| match second {
        0 => leader.standing = Standing::Follower,
        _ => (leader.committed, leader.last) = (9 + second, 10 + second),
    });
    assert!(report.leader.is_some() && report.alarms.is_empty(), "{report}");
}

#[test]
fn a_deposed_leader_is_no_leader() {
    let report = look(|_, [_, second, third]| (second.term, third.term) = (2, 2));
    assert!(report.leader.is_none() && says(&report.stoppages, "no leader"), "{report}");
}

/// blink-1
#[test]
fn history_is_not_called_lost_while_a_working_sequencers_log_reaches_it() {
    for standing in [Standing::Leader, Standing::Follower] {
        let report = look(|_, [first, _, third]| {
            (first.standing, first.last) = (standing.clone(), 11);
            stop(third, 9, LOST);
        });
        let text = report.to_string();
        assert!(!text.contains("history lost") && !text.contains("tallow recover"), "{report}");
        assert!(says(&report.alarms, "it lacks position 10"), "{report}");
    }
}

#[test]
fn history_is_lost_if_no_other_log_reaches_it() {
    let report = look(|_, answers| {
        for answer in answers.iter_mut() {
            (answer.standing, answer.committed, answer.last) = (Standing::Follower, 9, 9);
        }
        stop(&mut answers[2], 9, LOST);
    });
    assert!(says(&report.stoppages, "history lost") && says(&report.alarms, LOST), "{report}");
}

#[test]
fn history_is_lost_if_the_longer_logs_lack_it_too() {
    let report = look(|_, answers| answers.iter_mut().for_each(|answer| stop(answer, 12, LOST)));
    assert!(says(&report.stoppages, "history lost") && says(&report.alarms, LOST), "{report}");
}

/// The books of an unfinished recovery may count a tail that the next recovery drops (loom-3).
#[test]
fn there_are_no_totals_until_a_recovery_has_committed() {
    let shown = |has_committed: bool| {
        let report = look(|_, answers| {
            for answer in answers {
                answer.ledger.view.generation.number = 1;
                answer.ledger.totals.entry(1).or_default().issued = 4321;
                answer.mark = has_committed.then(Default::default);
            }
        });
        [report.to_string(), format!("{report:?}")].map(|text| text.contains("4321"))
    };
    assert_eq!(shown(true), [true; 2]);
    assert_eq!(shown(false), [false; 2], "the books count a claim that has not committed");
}

/// graft-3
#[test]
fn a_move_to_a_silent_store_is_called_stalled() {
    let (mut view, giver, heir, stranger) = (fixture::view(2), NodeId(10), NodeId(13), NodeId(14));
    let given = view.placement.ranges.iter_mut().filter(|range| range.replicas.contains(&giver));
    given.for_each(|range| range.incoming = vec![stranger, heir]);
    let with_silent = |other| {
        look_at(&view, |_, [leader, ..]| {
            leader.healing.absent = vec![(giver, Outlook::Moving), (other, Outlook::NoHeir)]
        })
    };
    assert_eq!(with_silent(stranger).healing[0], "store-10 is silent: other stores are taking its ranges");
    assert_eq!(
        with_silent(heir).healing[0],
        "store-10 is silent: its move to store-13 is stalled, since that is silent too"
    );
}

/// Every gateway takes the leader's word for it, so `status` must not take longer or say otherwise (helm-7).
#[test]
fn a_leader_that_says_that_it_waits_for_the_archive_is_believed() {
    let report = look(|_, [leader, ..]| leader.stall = Some(tallow_protocol::Stoppage::Archive));
    assert!(says(&report.stoppages, "wait for the archive"), "{report}");
}
