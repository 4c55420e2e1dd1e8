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
