//! Work that nobody waits for.

use crate::rig::{GATEWAY, Rig};
use tallow_protocol::message::operation::Requests;
use tallow_protocol::{Class, Message};

/// core-5: the gateway gave up on a paused signer, so the client's withdrawal could not follow the request.
#[test]
fn a_swap_that_is_read_from_a_closed_connection_is_not_claimed() {
    for is_closed in [true, false] {
        let mut rig = Rig::new();
        let start = vec![(1, Class::Payment, rig.swap().into())];
        rig.tell(GATEWAY, Requests { start, cancel: Vec::new() });
        if is_closed {
            rig.hang_up(GATEWAY);
        }
        rig.run(100);
        assert_eq!(rig.sent.iter().any(|message| matches!(message, Message::Claims(_))), !is_closed);
    }
}
