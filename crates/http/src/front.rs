//! The machine that a worker's driver runs: a gateway, and the tasks that wait for its responses.

use crate::memory::{Charge, Memory};
use crate::reply;
use std::rc::Rc;
use std::time::Duration;
use tallow_gateway::{Answer, Gateway, Request, Response, SocketId, SocketMessage, Ticket};
use tallow_protocol::{Context, Event, Machine, Map, Metrics, NoJob, Stoppage};
use tallow_runtime::Handle;
use tokio::sync::{Notify, mpsc, oneshot};

pub(crate) struct Front {
    pub(crate) gateway: Gateway,
    waiting: Map<Ticket, (oneshot::Sender<Response>, Rc<Charge>)>,
    pub(crate) sockets: Map<SocketId, Outgoing>,
    memory: Rc<Memory>,
    /// The worker closes its connections before it passes the order to stop on to the gateway.
    stop: Rc<Notify>,
    stopping: bool,
    pub(crate) stats: Stats,
}

/// The messages that wait to go out on one WebSocket, and the charge for them.
pub(crate) type Outgoing = (mpsc::UnboundedSender<String>, Rc<Charge>);

#[derive(Default)]
pub(crate) struct Stats {
    pub(crate) accepted: u64,
    pub(crate) closed: u64,
    pub(crate) handshakes_failed: u64,
    pub(crate) shed: u64,
    pub(crate) evicted: u64,
}

impl Front {
    pub(crate) fn new(gateway: Gateway, memory: Rc<Memory>, stop: Rc<Notify>) -> Self {
        Self {
            gateway,
            waiting: Map::default(),
            sockets: Map::default(),
            memory,
            stop,
            stopping: false,
            stats: Stats::default(),
        }
    }
}

/// A request that the gateway holds. Dropping it, as the HTTP library does when the client goes, cancels it.
pub(crate) struct Held<'a> {
    front: &'a Handle<Front>,
    ticket: Option<Ticket>,
    response: oneshot::Receiver<Response>,
}

impl<'a> Held<'a> {
    /// Hands a request to the gateway, which may respond at once.
    pub(crate) fn start(handle: &'a Handle<Front>, request: &Request, charge: &Rc<Charge>) -> Result<Self, Response> {
        handle.with(|front, cx| match front.gateway.request(request, cx) {
            _ if cx.halted.is_some() => Err(Response::busy()),
            Answer::Now(response) => Err(response),
            Answer::Later(ticket) => {
                let (sender, response) = oneshot::channel();
                front.waiting.insert(ticket, (sender, charge.clone()));
                Ok(Self { front: handle, ticket: Some(ticket), response })
            }
        })
    }

    pub(crate) async fn response(mut self) -> Response {
        let response = (&mut self.response).await;
        self.ticket = None;
        response.unwrap_or_else(|_| Response::busy())
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            self.front.with(|front, _| {
                if front.waiting.remove(&ticket).is_some() {
                    front.gateway.cancel(ticket);
                }
            });
        }
    }
}

impl Machine for Front {
    type Job = NoJob;

    fn handle(&mut self, event: Event<NoJob>, cx: &mut Context<NoJob>) {
        if matches!(event, Event::Stop) {
            self.stopping = true;
            self.stop.notify_one();
        } else {
            self.gateway.handle(event, cx);
        }
    }

    fn flush(&mut self, cx: &mut Context<NoJob>) -> Duration {
        let due = self.gateway.flush(cx);
        while let Some((ticket, response)) = self.gateway.poll_response() {
            if let Some((sender, charge)) = self.waiting.remove(&ticket) {
                // This is done here because the connection may wait in line before it takes the response.
                charge.resize(reply::held_bytes(response.body.len()));
                if response.is_payment {
                    charge.standing.reward(response.body.len());
                }
                _ = sender.send(response);
            }
        }
        while let Some(SocketMessage { socket, text, is_payment }) = self.gateway.poll_socket_message() {
            if let Some((sender, charge)) = self.sockets.get(&socket) {
                charge.resize(charge.bytes() + text.capacity());
                // One spend can have many subscribers, so it earns none of them credit.
                if is_payment {
                    charge.standing.forgive();
                }
                _ = sender.send(text);
            }
        }
        while let Some(socket) = self.gateway.poll_evicted_socket() {
            self.sockets.get(&socket).inspect(|(_, charge)| charge.evict());
            self.stats.evicted += 1;
        }
        due
    }

    fn is_ready(&self) -> bool {
        !self.stopping && self.gateway.is_ready()
    }

    fn stoppage(&self) -> Option<Stoppage> {
        self.gateway.stoppage()
    }

    fn report(&self, metrics: &mut Metrics) {
        self.gateway.report(metrics);
        let Stats { accepted, closed, handshakes_failed, shed, evicted } = self.stats;
        metrics.gauge("http_connections", "Open connections from clients.", (accepted - closed) as f64);
        metrics.counter("http_accepted", "Connections accepted from clients.", accepted);
        metrics.counter("http_handshakes_failed", "TLS handshakes that failed or took too long.", handshakes_failed);
        metrics.counter("http_shed", "Requests shed because bodies were too slow to come.", shed);
        metrics.gauge("http_client_bytes", "Memory that clients are charged for.", self.memory.bytes() as f64);
        metrics.counter("http_evicted", "Connections and streams ended because their client held most.", evicted);
    }
}
