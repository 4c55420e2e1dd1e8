//! A copy and the log must meet, with no hole between them and nothing from the future.

use crate::rig::Rig;
use tallow_admin::ChangeStores;
use tallow_protocol::NodeId;
use tallow_protocol::message::read::Answer;

#[test]
fn a_copy_is_not_used_before_the_store_has_reached_its_position() {
    let mut rig = Rig::new(1, 1);
    rig.run(1000);
    rig.deafen(10, &[11, 12]);
    rig.wipe(10);
    rig.deafen(10, &[1, 2, 3, 11, 12]);
    let later = rig.pay();
    rig.run(100);
    rig.deafen(10, &[1, 2, 3]);
    rig.run(2000);
    assert!(rig.store(10).status().copied_bytes > 0);
    assert_eq!(rig.look_up(10, later), Answer::Unavailable);
    rig.deafen(10, &[]);
    rig.run_until_whole(10);
    rig.assert_audit_passes();
}

#[test]
fn a_copy_starts_again_if_the_log_is_trimmed_under_it() {
    let mut rig = Rig::new(2, 1);
    rig.run(4000);
    rig.wipe(10);
    rig.run_until("it copies", |rig| rig.store(10).status().copied_bytes > 0);
    rig.deafen(10, &[1, 2, 3, 11, 12]);
    rig.run(500);
    rig.log.trim_all();
    rig.deafen(10, &[11, 12]);
    rig.run_until("it skips again", |rig| rig.metric(10, "store_rebuilds") == 2.0);
    rig.deafen(10, &[]);
    rig.run_until_whole(10);
    rig.assert_audit_passes();
}

#[test]
fn a_store_that_is_itself_rebuilding_passes_on_only_what_it_has_finished() {
    let mut rig = Rig::new(3, 1);
    rig.tune = |config| config.copy_pieces = 12;
    rig.run(4000);
    rig.deafen(10, &[11, 12]);
    rig.wipe(10);
    rig.deafen(11, &[12]);
    rig.wipe(11);
    // With the log at rest, nothing but its slots tells one of the peer's snapshots from the next.
    rig.paying = false;
    rig.run_until("log time has just ticked", |rig| rig.now % 1000 == 10);
    rig.deafen(10, &[12]);
    rig.deafen(11, &[]);
    rig.run_until_whole(10);
    rig.deafen(10, &[]);
    rig.assert_audit_passes();
}

/// A peer that is asked for a chunk newer than its snapshot must take another, and sort its recent records again.
#[test]
fn a_piece_stays_with_its_peer_and_pieces_spread_over_the_peers() {
    let senders = |tune| {
        let mut rig = Rig::new(4, 1);
        rig.tune = tune;
        rig.run(4000);
        rig.wipe(10);
        rig.run_until_whole(10);
        [11, 12].iter().filter(|peer| rig.metric(**peer, "store_copy_sent_bytes") > 0.0).count()
    };
    assert_eq!(senders(|config| config.copy_pieces = 1), 1);
    assert_eq!(senders(|config| config.copy_pieces = 8), 2);
}

#[test]
fn a_move_copies_within_its_zone() {
    for seed in 0..8 {
        let mut rig = Rig::new(seed, 1);
        rig.run(1000);
        let new = rig.start_new(20, 0);
        rig.operate(ChangeStores::new(vec![new], Vec::new())).unwrap();
        assert_eq!([10, 11, 12].map(|peer| rig.metric(peer, "store_copy_sent_bytes") > 0.0), [true, false, false]);
    }
}

#[test]
fn a_copy_from_the_other_side_of_a_fork_is_not_used() {
    let mut rig = Rig::new(5, 1);
    let early = rig.pay();
    rig.run(1000);
    rig.log.forked = Some(([11, 12].map(NodeId), rig.log.end()));
    rig.run(100);
    rig.wipe(10);
    rig.run(5000);
    assert!(rig.store(11).position() + 20 > rig.log.end());
    assert!(rig.store(10).status().copied_bytes > 0);
    assert_eq!(rig.metric(10, "store_copied_slots"), 0.0);
    assert_eq!(rig.look_up(10, early), Answer::Unavailable);
}

#[test]
fn stores_on_two_sides_of_a_fork_do_not_outvote_each_other() {
    let mut rig = Rig::new(5, 1);
    rig.run(1000);
    rig.log.forked = Some(([11, 12].map(NodeId), rig.log.end()));
    (rig.log.cheated, rig.excused) = (Some((NodeId(10), rig.next_key())), Some(NodeId(10)));
    rig.pay();
    let compared = rig.metric(11, "store_digests_compared");
    rig.run_until("two comparisons end", |rig| rig.metric(11, "store_digests_compared") > compared + 1.0);
    assert_eq!(rig.metric(10, "store_digest_mismatches"), 0.0);
    assert!(!rig.store(10).status().complete.is_empty());
}

/// tomb-8
#[test]
fn a_narrow_link_carries_each_chunk_about_once() {
    let mut rig = Rig::new(1, 1);
    rig.paying = false;
    (0..10).for_each(|_| _ = rig.pay_together(100));
    rig.run(3000);
    rig.wipe(12);
    rig.line_bytes = Some(1);
    rig.run(25_000);
    let sent = rig.metric(10, "store_copy_sent_bytes") + rig.metric(11, "store_copy_sent_bytes");
    let received = rig.metric(12, "store_copy_received_bytes");
    assert!(received > 0.7 * sent, "{received} of {sent} bytes were of use");
}
