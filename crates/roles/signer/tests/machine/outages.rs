//! A signer without a leader.

use crate::rig::{GATEWAY, LEADER, Rig};
use tallow_cashu::StatusRequest;
use tallow_protocol::flow::Lane;
use tallow_protocol::message::claim::{ReadIndexReply, Verdict, VerdictRun, Verdicts};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome};
use tallow_protocol::message::view::ViewReply;
use tallow_protocol::{Command, Message, Stoppage, fixture};

/// api-3, record-3: a gateway cannot tell such work from work that is slow.
#[test]
fn work_that_needs_a_leader_waits_through_a_failover_and_is_given_back_in_an_outage() {
    let mut rig = Rig::new();
    let operations = [rig.swap(), rig.status()];
    rig.reach_leader(false);
    let earlier = operations.clone().map(|operation| rig.ask(operation));
    rig.run(800);
    assert_eq!(earlier.map(|request| rig.outcome(request)), [None, None]);
    rig.run(600);
    let later = operations.map(|operation| rig.ask(operation));
    // Only the earlier swap's claim was sent, so only that may have committed.
    let doubts = [Doubt::Undecided, Doubt::NoLeader, Doubt::NoLeader, Doubt::NoLeader];
    for (request, doubt) in earlier.into_iter().chain(later).zip(doubts) {
        assert_eq!(rig.outcome(request), Some(Outcome::Unknown(doubt)));
    }
    rig.reach_leader(true);
    rig.run(300);
    let request = rig.ask(rig.status());
    assert_eq!(rig.outcome(request), Some(Outcome::Status(vec![None])));
}

/// famine-2: the leader answers polls, and holds its commits for an archive that is away. What waits for those commits would
/// fill the signer's room, and keep out the retries that need no commit.
#[test]
fn spends_that_wait_for_held_commits_are_given_back_and_queries_are_kept() {
    let mut rig = Rig::new();
    rig.answers_read_indexes = false;
    let (swap, status) = (rig.swap(), rig.status());
    let mut requests = rig.requests(status);
    (requests.start[0].1.lane, requests.start[0].0) = (Lane::Status, u64::MAX);
    rig.tell(GATEWAY, requests);
    let earlier = rig.ask(swap.clone());
    for _ in 0..16 {
        rig.run(500);
        rig.pong();
    }
    assert_eq!(
        [earlier, u64::MAX].map(|request| rig.outcome(request)),
        [None, None],
        "slow commits are no outage (usher-1)"
    );

    rig.log.stall = Some(Stoppage::Archive);
    rig.run(300);
    let later = rig.ask(swap);
    let doubts = [Doubt::Undecided, Doubt::NoLeader].map(|doubt| Some(Outcome::Unknown(doubt)));
    assert_eq!([earlier, later].map(|request| rig.outcome(request)), doubts);
    assert!(rig.pong().stall_micros >= 1_000_000, "gateways are not told of the outage");

    (rig.log.stall, rig.answers_read_indexes) = (None, true);
    rig.run(1000);
    assert_eq!((rig.outcome(u64::MAX), rig.pong().stall_micros), (Some(Outcome::Status(vec![None])), 0));
}

#[test]
fn a_request_that_is_dated_at_the_end_of_time_overflows_nothing() {
    let mut rig = Rig::new();
    let swap = rig.swap();
    let mut requests = rig.requests(swap);
    requests.sent_after.time = u64::MAX;
    rig.tell(GATEWAY, requests);
    rig.run(20);
    assert!(rig.sent.iter().any(|it| matches!(it, Message::Claims(_))));
}

/// Starts a payment, and returns the tag of its claim.
fn claim(rig: &mut Rig) -> u64 {
    rig.sent.clear();
    let swap = rig.swap();
    rig.ask(swap);
    rig.sent.iter().find_map(|it| if let Message::Claims(it) = it { Some(it.first_tag) } else { None }).unwrap()
}

/// load-6: a commit takes 200 ms, the leader falls silent, and another is elected 120 ms later. It answers the last
/// poll that it had, which is from before the fault.
#[test]
fn a_new_leader_is_found_at_once_though_commits_were_slow() {
    let mut rig = Rig::new();
    rig.answers_read_indexes = false;
    let run = VerdictRun::new(claim(&mut rig), 1, Verdict::Committed);
    let chain =
        rig.sent.iter().find_map(|it| if let Message::Claims(it) = it { Some(it.claims.chain()) } else { None });
    let runs = vec![VerdictRun { chain: chain.unwrap(), ..run }];
    rig.run(180);
    let (stamp, time, version) = (rig.log.stamp(), rig.log.view.time, rig.log.view.version);
    rig.tell(LEADER, Verdicts { stamp: Some(stamp), runs, floor: Default::default(), has_no_archive: false });
    let read_index =
        rig.sent.iter().rev().find_map(|it| if let Message::ReadIndex(it) = it { Some(it.id) } else { None });
    rig.tell(LEADER, ReadIndexReply { id: read_index.unwrap(), stamp, time, version });
    rig.run(70);
    let poll = rig.sent.iter().rev().find_map(|it| if let Message::ViewQuery(it) = it { Some(it.id) } else { None });

    rig.reach_leader(false);
    claim(&mut rig);
    rig.run(100);
    rig.log.elect(101);
    rig.stores_at = rig.log.head;
    rig.sent.clear();
    rig.run(20);
    rig.tell(2, rig.log.view_reply(poll.unwrap()));
    rig.run(10);
    assert!(rig.sent.iter().any(|it| matches!(it, Message::Claims(_))), "the new leader has no claim");
}

/// A signer that has started again, and can reach only a follower that lacks the last entry that it saw.
fn beside_a_lagging_sequencer() -> (Rig, Operation) {
    let mut rig = Rig::new();
    rig.log.view.apply(90, &Command::Time(fixture::START + 12));
    // Long enough for its marks to be saved.
    rig.run(3000);
    let keyset = rig.pong().catalogue.unwrap().keysets.last().map(|keyset| keyset.id);
    rig.reach_leader(false);
    rig.restart();
    rig.run(10);
    rig.tell(2, ViewReply { leads: false, is_reliable: false, ..rig.log.view_reply(0) });
    (rig, Operation::Status(StatusRequest { ys: Vec::new(), keyset, receipts: false }))
}

/// log-7: like a retry, this query needs only a keyset that is newer than the bank's first view.
#[test]
fn a_signer_that_starts_beside_a_lagging_sequencer_answers_what_needs_no_leader() {
    let (mut rig, query) = beside_a_lagging_sequencer();
    let request = rig.ask(query);
    assert_eq!(rig.outcome(request), Some(Outcome::Status(Vec::new())));
    let pong = rig.pong();
    assert!(!pong.ready && pong.catalogue.is_some_and(|catalogue| catalogue.is_borrowed));
}

#[test]
fn a_view_that_nobody_vouched_for_gives_way_to_the_leaders_even_if_that_is_older() {
    let (mut rig, query) = beside_a_lagging_sequencer();
    let waiting = rig.ask(rig.status());
    rig.log.view = Rig::new().log.view;
    rig.reach_leader(true);
    rig.run(300);
    assert_eq!(rig.outcome(waiting), Some(Outcome::Unknown(Doubt::Unavailable)));
    assert_eq!(rig.pong().catalogue.unwrap().view, rig.log.view);
    let request = rig.ask(query);
    assert!(matches!(rig.outcome(request), Some(Outcome::Refused(_))));
}

/// late-3
#[test]
fn only_a_recovered_banks_signer_says_that_keysets_may_be_missing_while_log_time_is_epochs_behind() {
    for (is_recovered, is_behind) in [(false, true), (true, false), (true, true)] {
        let mut rig = Rig::new();
        if is_recovered {
            rig.log.recover(0, rig.log.head.position);
        }
        rig.log.lag = if is_behind { 3600 } else { 0 };
        rig.run(1000);
        assert_eq!(rig.pong().may_lack_keysets, is_recovered && is_behind);
    }
}

/// The rest of the bank may have ended the freeze, or cleared this very request (annal-4).
#[test]
fn a_signer_without_a_leader_blames_no_state_of_a_keyset() {
    let mut rig = Rig::new();
    let swap = rig.swap();
    rig.log.view.apply(90, &Command::Freeze { epoch: 1, frozen: true });
    rig.run(300);
    let request = rig.ask(swap.clone());
    assert_eq!(rig.outcome(request), Some(Outcome::Unknown(Doubt::Frozen)));
    rig.reach_leader(false);
    let request = rig.ask(swap);
    rig.run(2000);
    assert_eq!(rig.outcome(request), Some(Outcome::Unknown(Doubt::NoLeader)));
}
