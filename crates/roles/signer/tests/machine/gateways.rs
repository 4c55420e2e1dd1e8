//! Work that nobody waits for.

use crate::rig::{GATEWAY, Rig};
use std::time::Duration;
use tallow_protocol::Message;
use tallow_protocol::message::operation::{Doubt, Outcome};

/// core-5: the gateway gave up on a paused signer, so the client's withdrawal could not follow the request.
#[test]
fn a_swap_that_is_read_from_a_closed_connection_is_not_claimed() {
    for is_closed in [true, false] {
        let mut rig = Rig::new();
        let swap = rig.swap();
        let requests = rig.requests(swap);
        rig.tell(GATEWAY, requests);
        if is_closed {
            rig.hang_up(GATEWAY);
        }
        rig.run(100);
        assert_eq!(rig.sent.iter().any(|message| matches!(message, Message::Claims(_))), !is_closed);
    }
}

/// Whether a swap is claimed if this happens while it is on its way. If not, the gateway must be told.
fn is_claimed_after(delay: impl FnOnce(&mut Rig)) -> bool {
    let mut rig = Rig::new();
    let swap = rig.swap();
    let requests = rig.requests(swap);
    delay(&mut rig);
    rig.run(300);
    rig.tell(GATEWAY, requests);
    rig.run(100);
    let is_claimed = rig.sent.iter().any(|message| matches!(message, Message::Claims(_)));
    assert_eq!(rig.outcome(1), (!is_claimed).then_some(Outcome::Unknown(Doubt::Unavailable)));
    is_claimed
}

/// core-4: another signer may have refused it meanwhile, for a lock that was then far from opening.
#[test]
fn a_request_that_lay_in_a_socket_is_as_old_as_its_sending() {
    assert!(is_claimed_after(|rig| rig.pause(Duration::from_secs(50))));
    assert!(!is_claimed_after(|rig| rig.pause(Duration::from_secs(61))), "after a pause");
    assert!(!is_claimed_after(Rig::restart), "after a restart");
    // A machine that is suspended has its steady clock stopped.
    assert!(is_claimed_after(|rig| rig.log.view.time += 100));
    assert!(!is_claimed_after(|rig| rig.log.view.time += 600), "after a suspension");
}
