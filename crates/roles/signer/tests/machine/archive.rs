//! The answers that wait for the archive.

use crate::rig::{LEADER, Rig};
use tallow_cashu::treasury::{Call, Redemption};
use tallow_cashu::{Backing, Hex};
use tallow_protocol::message::claim::{Verdict, VerdictRun, Verdicts};
use tallow_protocol::message::operation::{Operation, Outcome};
use tallow_protocol::{Command, Message};

/// The request has no outcome until the leader says that its log is archived.
fn await_archive(rig: &mut Rig, request: u64) -> Option<Outcome> {
    rig.run(500);
    assert_eq!(rig.outcome(request), None, "the answer did not wait for the archive");
    rig.is_archived = true;
    rig.run(500);
    rig.outcome(request)
}

/// Starts an issue and commits its claim, while the leader calls nothing archived.
fn commit_issue(rig: &mut Rig, has_no_archive: bool) -> u64 {
    (rig.is_archived, rig.answers_read_indexes) = (false, false);
    let issue = rig.swap();
    let request = rig.ask(issue);
    let claims = rig.sent.iter().find_map(|it| if let Message::Claims(it) = it { Some(it) } else { None }).unwrap();
    let run = VerdictRun { chain: claims.claims.chain(), ..VerdictRun::new(claims.first_tag, 1, Verdict::Committed) };
    rig.tell(
        LEADER,
        Verdicts { stamp: Some(rig.log.stamp()), runs: vec![run], floor: Default::default(), has_no_archive },
    );
    request
}

/// A restore would otherwise leave coins in circulation that the books never issued (novice-3).
#[test]
fn an_issue_waits_for_the_archive() {
    let mut rig = Rig::new();
    let request = commit_issue(&mut rig, false);
    assert!(matches!(await_archive(&mut rig, request), Some(Outcome::Swapped(_))));
}

/// Asking would cost another round trip between zones.
#[test]
fn an_issue_does_not_ask_about_an_archive_that_its_verdict_says_is_not_there() {
    let mut rig = Rig::new();
    let request = commit_issue(&mut rig, true);
    rig.run(20);
    assert!(matches!(rig.outcome(request), Some(Outcome::Swapped(_))));
}

/// A restore would otherwise let a coin be redeemed twice (ebb-1). This signer has had no read index since its start.
#[test]
fn a_signer_that_has_just_started_holds_the_answer_to_a_redemption() {
    let mut rig = Rig::new();
    let Operation::Swap(mut swap) = rig.swap() else { unreachable!() };
    swap.inputs[0].backing = Backing::Coin(swap.outputs[0].b);
    rig.log.view.apply(90, &Command::Time(rig.log.view.epochs[0].expires_at));
    (rig.is_archived, rig.answers_read_indexes) = (false, false);
    rig.restart();
    rig.run(300);
    // A redemption without outputs is refused at once, and a refusal waits like any other answer.
    let redemption = Redemption { inputs: swap.inputs, outputs: Vec::new(), again: false, signature: Hex([0; 64]) };
    let request = rig.ask(Operation::Treasury(Box::new(Call::Redeem(redemption))));
    assert!(matches!(await_archive(&mut rig, request), Some(Outcome::Refused(_))));
}

/// The old leader took the question with it (load-11).
#[test]
fn a_new_leader_is_asked_about_the_archive_at_once() {
    let mut rig = Rig::new();
    let request = commit_issue(&mut rig, false);
    rig.run(5);
    assert_eq!(rig.outcome(request), None);
    rig.hang_up(LEADER);
    rig.log.elect(101);
    rig.is_archived = true;
    rig.run(100);
    assert!(matches!(rig.outcome(request), Some(Outcome::Swapped(_))));
}
