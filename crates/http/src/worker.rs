//! One thread's share of the server: its connections, from the first to an orderly stop.

use crate::accept::Intake;
use crate::callers::Callers;
use crate::connection::{Connection, Stage};
use crate::front::Front;
use crate::handshake::Handshakes;
use crate::memory::Memory;
use crate::rounds::Rounds;
use crate::{Config, Limits};
use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};
use tallow_gateway::{Gateway, Holding, take_from_largest};
use tallow_protocol::{Event, Halt, Machine, Map};
use tallow_runtime::{Driver, Handle, Settings, new_context};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::MissedTickBehavior;

/// How long a stopping worker waits for clients, once before its gateway drains and once after.
const CLOSE_WAIT: Duration = Duration::from_secs(1);
/// A worker tries to keep this part of its places free for new connections, and looks this often while they are not.
const FREE_PART: usize = 32;
const ROOM_INTERVAL: Duration = Duration::from_millis(25);

/// What the tasks of one thread share.
pub(crate) struct Worker {
    pub(crate) front: Handle<Front>,
    pub(crate) limits: Limits,
    pub(crate) rounds: Rounds,
    /// Present if the port speaks TLS.
    pub(crate) handshakes: Option<Rc<Handshakes>>,
    pub(crate) callers: Callers,
    pub(crate) memory: Rc<Memory>,
    pub(crate) connections: RefCell<Map<u64, Rc<Connection>>>,
}

/// Serves until it is stopped through `settings.remote`.
pub(crate) async fn run(mut intake: Intake, config: Config, settings: Settings) -> Halt {
    let Config { tls, limits, trusted_proxies, .. } = config;
    let memory = Memory::new(limits.memory_bytes);
    let (mut cx, stop) = (new_context(), Rc::new(Notify::new()));
    let gateway = Gateway::new(settings.credentials.identity().id, &settings.members, cx.random.u64(..));
    let driver = Driver::new(Front::new(gateway, memory.clone(), stop.clone()), cx, settings);
    let worker = Rc::new(Worker {
        front: driver.handle(),
        limits,
        rounds: Rounds::new(),
        handshakes: tls.as_ref().map(Handshakes::start),
        callers: Callers::new(trusted_proxies),
        memory,
        connections: RefCell::default(),
    });
    let driver = spawn_local(driver.run());
    let keeper = worker.clone();
    spawn_local(async move { keeper.rounds.run().await });

    let [mut sweeps, mut room_checks] = [limits.sweep_interval(), ROOM_INTERVAL].map(tokio::time::interval);
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    room_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut stopped, mut connections_accepted) = (pin!(stop.notified()), 0);
    loop {
        tokio::select! {
            accepted = intake.recv() => {
                let Some(accepted) = accepted else { break };
                connections_accepted += 1;
                Connection::start(&worker, connections_accepted, accepted);
            }
            () = worker.memory.is_short.notified() => worker.count_evicted(worker.memory.reclaim(Instant::now())),
            _ = room_checks.tick(), if worker.places_lacking() > 0 => worker.make_room(),
            _ = sweeps.tick() => worker.sweep(),
            () = &mut stopped => break,
        }
    }

    drop(intake);
    worker.connections.borrow().values().for_each(|connection| connection.close());
    worker.wait_for_clients().await;
    worker.front.with(|front, cx| front.gateway.handle(Event::Stop, cx));
    let halt = driver.await.unwrap_or_else(|error| Halt::Failed(error.to_string()));
    worker.wait_for_clients().await;
    halt
}

impl Worker {
    fn sweep(&self) {
        let now = Instant::now();
        let is_idle = |since| now.saturating_duration_since(since) > self.limits.idle_time;
        let connections = self.connections.borrow();
        connections.values().filter(|it| it.charge.since.get().is_some_and(is_idle)).for_each(|it| it.close());
    }

    fn places_lacking(&self) -> usize {
        let places = self.limits.connections;
        (self.connections.borrow().len() + places.div_ceil(FREE_PART)).saturating_sub(places)
    }

    /// Closes connections of the network that has most, beginning with those that have been idle for longest.
    fn make_room(&self) {
        let (connections, now) = (self.connections.borrow(), Instant::now());
        // One that has been told to close frees its place once it has had its answers.
        let is_leaving = |it: &&Rc<Connection>| it.stage.get() == Stage::Closing && it.is_waiting();
        let lacking = self.places_lacking().saturating_sub(connections.values().filter(is_leaving).count());
        // In a storm every place is taken by a newcomer, and to close those would only waste their handshakes.
        let is_new = |it: &Connection| {
            now - it.opened < self.limits.grace_time || it.stage.get() == Stage::Greeting && it.is_waiting()
        };
        let holdings = connections.values().filter(|it| !is_leaving(it)).map(|it| Holding {
            caller: it.charge.caller.get(),
            amount: 1,
            weight: if is_new(it) { 0 } else { it.charge.weight(now) },
            is_last: false,
            item: it,
        });
        let mut evicted = take_from_largest(holdings, lacking as u64);
        evicted.retain(|connection| !is_new(connection));
        evicted.iter().for_each(|it| if it.is_waiting() { it.close() } else { it.charge.evict() });
        self.count_evicted(evicted.len());
    }

    fn count_evicted(&self, count: usize) {
        self.front.with(|front, _| front.stats.evicted += count as u64);
    }

    async fn wait_for_clients(&self) {
        let deadline = Instant::now() + CLOSE_WAIT;
        while !self.connections.borrow().is_empty() && Instant::now() < deadline {
            tokio::time::sleep(CLOSE_WAIT / 100).await;
        }
    }
}
