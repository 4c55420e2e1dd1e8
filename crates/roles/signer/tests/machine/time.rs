//! The time that a signer passes on.

use crate::rig::{LEADER, Rig};
use std::time::Duration;
use tallow_protocol::Message;

/// record-1
#[test]
fn a_signer_that_wakes_gives_no_present_time_until_a_new_poll_is_answered() {
    let mut rig = Rig::new();
    assert!(rig.pong().present.is_some());
    rig.answers_polls = false;
    rig.run(250);
    let poll = rig.sent.iter().rev().find_map(|it| if let Message::ViewQuery(it) = it { Some(it.id) } else { None });
    rig.pause(Duration::from_secs(25));
    assert_eq!(rig.pong().present, None);

    // The answer to a poll from before the pause has been waiting in the socket.
    rig.run(1);
    rig.tell(LEADER, rig.log.view_reply(poll.unwrap()));
    assert_eq!(rig.pong().present, None);
    rig.answers_polls = true;
    rig.run(300);
    assert!(rig.pong().present.is_some());
}

/// sim-125
#[test]
fn only_an_epoch_that_was_due_before_the_recovery_makes_the_list_of_keysets_doubtful() {
    let mut rig = Rig::new();
    rig.log.recover(0, rig.log.head.position);
    let until_next_epoch = rig.log.view.epochs.last().unwrap().starts_at - rig.log.view.time;
    let is_doubtful_after = |rig: &mut Rig, seconds: u64, lag| {
        rig.log.lag = lag;
        rig.run(seconds * 1000);
        rig.pong().may_lack_keysets
    };
    assert!(!is_doubtful_after(&mut rig, 1, until_next_epoch - 2));
    assert!(!is_doubtful_after(&mut rig, 5, until_next_epoch + 3));
    // The clocks turn out to have been slow, so the recovery came later than it seemed.
    assert!(is_doubtful_after(&mut rig, 1, until_next_epoch + 60));
    assert!(!is_doubtful_after(&mut rig, 1, until_next_epoch + 5));
    rig.log.recover(1, rig.log.head.position);
    assert!(is_doubtful_after(&mut rig, 1, until_next_epoch + 6));
}
