//! What the procedures' tests share.

use tallow_protocol::message::sequencer_admin::{Standing, Status};
use tallow_protocol::{Ledger, NodeId, View};

/// What a leader with this view says once it has committed its first entry.
pub(crate) fn leader_status(leader: NodeId, view: View) -> Status {
    Status {
        standing: Standing::Leader,
        term: 1,
        leader: Some(leader),
        trimmed: 0,
        committed: 1,
        mark: None,
        last: 1,
        needs_leader: false,
        stoppage: None,
        stall: None,
        held: None,
        unheard: Vec::new(),
        log_bytes: 0,
        replicas: Vec::new(),
        stores: Vec::new(),
        ledger: Ledger::new(view),
        last_audit: 0,
        healing: Default::default(),
        has_refused_overdraft: false,
        archive: None,
        alarms: Vec::new(),
    }
}
