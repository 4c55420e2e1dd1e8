//! A link that is slow may delay a node, but must not keep it from ever getting anywhere.

use crate::bank::{page, until, within};
use crate::rig::Rig;
use rustix::process::Signal;
use std::time::Duration;

/// reports-5
#[test]
fn a_store_catches_up_from_another_zone_over_a_narrow_line() {
    let mut rig = Rig::new(&[]);
    rig.end("c-sequencer c-store", Signal::KILL);
    // This is about 1.4 MB of log, which the line carries in 14 s.
    rig.run(&["load", "soak", "--dir=.", "--shape=wallet", "--rate=500", "--duration=6s", "--threads=2"]);
    ["a-sequencer", "b-sequencer"].iter().for_each(|source| rig.network.narrow(source, "c-store", 100_000));
    rig.start("c-store");
    let store = rig.node("c-store");
    let is_ready = || page(&store, "/ready").is_some();
    let has_caught_up = within(Duration::from_secs(180), is_ready);
    rig.network.heal();
    until("the store to catch up over a wide line", is_ready);
    assert!(has_caught_up, "the store never caught up over the narrow line");
}
