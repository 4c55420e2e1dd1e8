//! The world as clients see it: gateways at the far end of bad links, and a clock.

use super::node::true_wall_clock;
use super::process::Input;
use super::{Action, World};
use crate::{Dice, Log};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::SpendId;
use tallow_curve::schnorr::SecretKey;
use tallow_gateway::Response;
use tallow_protocol::{NodeId, Role};

/// An HTTP request.
#[derive(Clone, Debug)]
pub struct Call {
    /// Such as `/v1/swap`.
    pub path: String,
    /// With a body it is a POST, and without one a GET.
    pub body: Option<Arc<[u8]>>,
}

impl Call {
    /// A GET.
    pub fn get(path: impl Into<String>) -> Self {
        Self { path: path.into(), body: None }
    }

    /// A POST of JSON.
    pub fn post(path: impl Into<String>, body: &impl serde::Serialize) -> Self {
        Self { path: path.into(), body: Some(serde_json::to_vec(body).expect("the body has string keys").into()) }
    }
}

/// Names one call. They count up from one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// Something that happens to the clients.
#[derive(Debug)]
pub enum ClientEvent {
    /// Each call ends exactly once: with a response, or without one when its patience runs out.
    Reply(CallId, Option<Response>),
    /// A timer from [`World::wake_after`] went off.
    Wake(u64),
}

impl World {
    /// True time since the run began.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// True time since 1970.
    pub fn wall_clock(&self) -> Duration {
        true_wall_clock(self.now)
    }

    /// The bank's gateways, whether they are up or not.
    pub fn gateways(&self) -> Vec<NodeId> {
        self.ids(|member| member.role == Role::Gateway)
    }

    /// The key with which the treasury signs notes at present.
    pub fn treasury_key(&self) -> SecretKey {
        self.setup.treasury_key(self.treasury)
    }

    /// The committed log, so far as sequencers have shown it. It is for judging, not for steering clients.
    pub fn log(&self) -> &Log {
        self.observer.tree.log()
    }

    /// The spends that the bank has lost, in whole or in part, with an excuse. There are none without a disaster.
    pub fn lost_spends(&self) -> BTreeSet<SpendId> {
        self.observer.lost_spends()
    }

    /// Sends a request over the [outside](Self::outside) link, which may lose, repeat or delay it and its response.
    pub fn call(&mut self, gateway: NodeId, call: Call, patience: Duration) -> CallId {
        self.call_together(gateway, vec![call], patience)[0]
    }

    /// Makes calls that travel in one packet, as a proxy's do.
    pub fn call_together(&mut self, gateway: NodeId, calls: Vec<Call>, patience: Duration) -> Vec<CallId> {
        let ids = Vec::from_iter((self.calls_made + 1..).take(calls.len()).map(CallId));
        self.calls_made += ids.len() as u64;
        for (delay, _) in self.outside.fate(&mut self.random) {
            for (id, call) in ids.iter().zip(&calls) {
                self.schedule(self.now + delay, Action::Give(gateway, Input::Call(*id, call.clone())));
            }
        }
        for id in &ids {
            self.calls.insert(*id, gateway);
            self.schedule(self.now + patience, Action::Client(ClientEvent::Reply(*id, None)));
        }
        ids
    }

    /// Sets a timer.
    pub fn wake_after(&mut self, delay: Duration, token: u64) {
        self.schedule(self.now + delay, Action::Client(ClientEvent::Wake(token)));
    }

    pub(super) fn respond(&mut self, id: CallId, response: Response) {
        self.mix((id, response.status, &response.body));
        if let Some((delay, _)) = self.outside.fate(&mut self.random).next() {
            self.schedule(self.now + delay, Action::Client(ClientEvent::Reply(id, Some(response))));
        }
    }

    /// Passes the event on, unless it is about a call that has already ended.
    pub(super) fn reach_client(&mut self, event: ClientEvent) -> Option<ClientEvent> {
        if let ClientEvent::Reply(id, response) = &event {
            let gateway = self.calls.remove(id)?;
            // Behind a dead link, the gateway does not notice that the client has gone.
            if response.is_none() && self.random.percent(70) {
                self.give(gateway, Input::HangUp(*id));
            }
        }
        Some(event)
    }
}
