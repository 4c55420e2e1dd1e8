//! Moves kept connections away from a gateway that is down, and back as soon as it works again.
//!
//! A gateway that is down gets no payments, so only a question of its own can show that it is back. That goes on a new
//! connection, since TCP may not try an old one again for many seconds. It is first asked before the connections move, since a few
//! lost packets can make a sound gateway look silent.

use super::{Driver, flatten};
use crate::schedule::LEAVE_AFTER;
use crate::transport::Link;
use std::io;
use std::rc::Rc;
use std::time::Duration;
use tallow_wallet::failover::Ending;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const LOOKS_PER_PROBE: u64 = 4;
/// Asks about the curve's generator, which is no coin's serial. Only a gateway that reaches the leader can say "unspent".
const QUESTION: &[u8] = br#"{"Ys":["0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"]}"#;

impl Driver {
    pub(super) async fn watch_gateways(self: Rc<Self>) {
        for look in 0_u64.. {
            sleep(LOOK_EVERY).await;
            let avoided_for = |gateway| self.schedule.borrow().gateways.avoided_for(gateway, self.now());
            let outages: Vec<_> = (0..self.bank.gateways.len()).map(avoided_for).collect();
            self.move_connections(&outages);
            for (gateway, outage) in outages.into_iter().enumerate() {
                if outage.is_some() && look.is_multiple_of(LOOKS_PER_PROBE) {
                    spawn_local(Rc::clone(&self).probe(gateway));
                }
            }
        }
    }

    fn move_connections(&self, outages: &[Option<Duration>]) {
        let mut has_moved = false;
        self.connections.borrow_mut().retain(|connection| {
            let can_go_home =
                connection.gateway != connection.home && self.schedule.borrow().gateways.is_up(connection.home);
            if !connection.is_ended.get() && (can_go_home || outages[connection.gateway] >= Some(LEAVE_AFTER)) {
                connection.end();
                has_moved = true;
            }
            !connection.is_ended.get()
        });
        if has_moved {
            self.idle.borrow_mut().retain(|(owner, _)| !owner.is_ended.get());
        }
    }

    async fn probe(self: Rc<Self>, gateway: usize) {
        self.schedule.borrow_mut().gateways.note_sent(gateway, self.now());
        let status = flatten(timeout(self.wiring.timeout, Box::pin(self.ask(gateway))).await);
        let gateways = &mut self.schedule.borrow_mut().gateways;
        gateways.note_end(gateway, Ending::Unanswered, self.now());
        if status.is_ok_and(|status| status == 200) {
            gateways.note_up(gateway, self.now());
        } else if !gateways.is_up(gateway) {
            gateways.note_down(gateway, self.now());
        }
    }

    async fn ask(&self, gateway: usize) -> io::Result<u16> {
        let gateway = &self.bank.gateways[gateway];
        let mut link = Link::new(gateway, gateway.dial(None).await?).await?;
        Ok(link.post(gateway, "/v1/checkstate", &mut QUESTION.to_vec()).await?.status)
    }
}
