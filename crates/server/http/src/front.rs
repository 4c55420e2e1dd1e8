//! The machine that a worker's driver runs: a gateway, and the tasks that wait for its responses.

use crate::Tls;
use crate::health::{Strain, Validity};
use crate::nap::Naps;
use crate::tasks::{TaskId, Tasks};
use crate::worker::Worker;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tallow_gateway::{Answer, Gateway, Numbered, Request, Response, SocketId, SocketMessage, Ticket};
use tallow_protocol::{Context, Event, Machine, Map, Metrics, NoJob, Stoppage, Timestamp};
use tokio::sync::{Notify, mpsc};

pub(crate) struct Front {
    pub(crate) gateway: Gateway,
    waiting: Numbered<TaskId>,
    pub(crate) sockets: Map<SocketId, Outgoing>,
    tasks: Rc<Tasks>,
    naps: Arc<Naps>,
    /// The worker closes its connections before it passes the order to stop on to the gateway.
    stop: Rc<Notify>,
    stopping: bool,
    tls: Option<Tls>,
    pub(crate) strain: Strain,
    pub(crate) stats: Stats,
}

/// The messages that wait to go out on one WebSocket, and the task that sends them.
pub(crate) type Outgoing = (mpsc::UnboundedSender<String>, TaskId);

#[derive(Default)]
pub(crate) struct Stats {
    pub(crate) accepted: u64,
    pub(crate) closed: u64,
    pub(crate) turned_away: u64,
    pub(crate) handshakes_failed: u64,
    pub(crate) shed: u64,
    pub(crate) evicted: u64,
}

impl Front {
    pub(crate) fn new(gateway: Gateway, tasks: Rc<Tasks>, tls: Option<Tls>, stop: Rc<Notify>, naps: Arc<Naps>) -> Self {
        Self {
            gateway,
            waiting: Numbered::default(),
            sockets: Map::default(),
            tasks,
            naps,
            tls,
            strain: Strain::new(Instant::now()),
            stop,
            stopping: false,
            stats: Stats::default(),
        }
    }

    fn validity(&self) -> Validity {
        self.tls.as_ref().map_or(Validity::ENDLESS, Tls::validity)
    }
}

/// A request that the gateway holds. Dropping it cancels it.
pub(crate) struct Held {
    worker: Rc<Worker>,
    ticket: Option<Ticket>,
}

impl Held {
    /// Hands the request of the task that is taking a step to the gateway, which may respond at once.
    pub(crate) fn start(worker: &Rc<Worker>, request: &Request) -> Result<Self, Response> {
        worker.front.with(|front, cx| match front.gateway.request(request, cx) {
            _ if cx.halted.is_some() => Err(Response::busy()),
            Answer::Now(response) => {
                if response.status == 503 && request.path.starts_with("/v1/swap") {
                    front.strain.note_shed(front.tasks.now());
                }
                Err(response)
            }
            Answer::Later(ticket) => {
                front.waiting.insert(ticket.number(), front.tasks.current());
                Ok(Self { worker: worker.clone(), ticket: Some(ticket) })
            }
        })
    }

    /// The response, if it has come. Its task is woken when it does.
    pub(crate) fn take_response(&mut self) -> Option<Response> {
        self.worker.tasks.take_response(self.ticket?).inspect(|_| self.ticket = None)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            self.worker.front.with(|front, _| {
                if front.waiting.remove(ticket.number()).is_some() {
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
        if self.gateway.is_overloaded() {
            self.strain.note_shed(Instant::now());
        }
        while let Some((ticket, response)) = self.gateway.poll_response() {
            if let Some(task) = self.waiting.remove(ticket.number()) {
                self.tasks.deliver(task, ticket, response);
            }
        }
        while let Some(SocketMessage { socket, text, .. }) = self.gateway.poll_socket_message() {
            if let Some((sender, task)) = self.sockets.get(&socket) {
                self.tasks.update(*task, |account| account.request_bytes += text.capacity());
                _ = sender.send(text);
            }
        }
        while let Some(socket) = self.gateway.poll_evicted_socket() {
            self.sockets.get(&socket).inspect(|(_, task)| self.tasks.close(*task));
            self.stats.evicted += 1;
        }
        self.naps.note_requests(self.gateway.operations(), self.gateway.usual_latency());
        due
    }

    fn is_ready(&self) -> bool {
        !self.stopping && self.validity().holds_at(wall_clock()) && self.gateway.is_ready()
    }

    fn stoppage(&self) -> Option<Stoppage> {
        self.gateway.stoppage()
    }

    fn report(&self, metrics: &mut Metrics) {
        self.gateway.report(metrics);
        let Stats { accepted, closed, turned_away, handshakes_failed, shed, evicted } = self.stats;
        metrics.gauge("http_connections", "Open connections from clients.", (accepted - closed) as f64);
        metrics.counter("http_accepted", "Connections accepted from clients.", accepted);
        metrics.counter("http_turned_away", "Connections closed unread, which an overload had made late.", turned_away);
        metrics.counter(
            "http_handshakes_failed",
            "TLS handshakes that failed, or whose client had left.",
            handshakes_failed,
        );
        metrics.counter("http_shed", "Requests shed because bodies were too slow to come.", shed);
        metrics.gauge("http_client_bytes", "Memory that clients are charged for.", self.tasks.bytes() as f64);
        metrics.counter("http_evicted", "Connections and streams ended to make room.", evicted);
        metrics.gauge("http_newcomers", "Accepted connections that wait to be let in.", self.tasks.newcomers() as f64);
        self.strain.report(Instant::now(), metrics);
        self.validity().report(wall_clock(), metrics);
    }
}

fn wall_clock() -> Timestamp {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
}
