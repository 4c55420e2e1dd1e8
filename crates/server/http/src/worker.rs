//! One thread's share of the server: its connections, from the first to an orderly stop.

use crate::accept::{INTAKE_MAX, Intake};
use crate::account::Kind;
use crate::callers::Callers;
use crate::front::Front;
use crate::nap::Naps;
use crate::poller::Poller;
use crate::reply::Date;
use crate::tasks::{Lender, Tasks};
use crate::{Config, Handover, Limits, connection, eviction, handover};
use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tallow_gateway::{Credits, Gateway};
use tallow_protocol::{Event, Halt, Machine};
use tallow_runtime::{Driver, Handle, Settings, block_on_with, new_context};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::MissedTickBehavior;
use tokio_rustls::TlsAcceptor;

/// How long a stopping worker waits for clients, once before its gateway drains and once after.
const CLOSE_WAIT: Duration = Duration::from_secs(1);
/// How often a full worker that could evict nothing looks again.
const TICK: Duration = Duration::from_millis(100);

/// What the tasks of one thread share.
pub(crate) struct Worker {
    pub(crate) front: Handle<Front>,
    pub(crate) tasks: Rc<Tasks>,
    pub(crate) poller: Poller,
    pub(crate) limits: Limits,
    /// Present if the port speaks TLS.
    pub(crate) tls: Option<TlsAcceptor>,
    pub(crate) callers: Callers,
    pub(crate) date: Date,
    handover: Arc<Handover>,
    is_closing: Cell<bool>,
}

impl Lender for Worker {
    fn credits<R>(&self, call: impl FnOnce(&mut Credits) -> R) -> R {
        self.front.poke(|front| call(front.gateway.credits()))
    }
}

/// Serves until it is stopped through `settings.remote`.
pub(crate) fn run(intake: Intake, config: Config, settings: Settings) -> std::io::Result<Halt> {
    let naps = Arc::new(Naps::new(Instant::now()));
    let work = work(intake, config, settings, naps.clone());
    block_on_with(move || std::thread::sleep(naps.next(Instant::now())), work)
}

async fn work(intake: Intake, config: Config, settings: Settings, naps: Arc<Naps>) -> Halt {
    let Config { tls, limits, trusted_proxies, is_demo, .. } = config;
    let poller = match Poller::new() {
        Ok(poller) => poller,
        Err(error) => return Halt::Failed(format!("cannot watch sockets: {error}")),
    };
    let (mut cx, stop, tasks) = (new_context(), Rc::new(Notify::new()), Rc::new(Tasks::new(limits)));
    let gateway =
        Gateway::new(settings.credentials.identity().id, &settings.members, cx.random.u64(..)).with_demo(is_demo);
    let driver = Driver::new(Front::new(gateway, tasks.clone(), tls.clone(), stop.clone(), naps), cx, settings);
    let worker = Rc::new(Worker {
        front: driver.handle(),
        tasks,
        poller,
        limits,
        tls: tls.map(|tls| tls.config().into()),
        callers: Callers::new(trusted_proxies),
        date: Date::default(),
        handover: intake.handover.clone(),
        is_closing: Cell::new(false),
    });
    let (driver, places) = (spawn_local(driver.run()), intake.places.clone());
    spawn_local(worker.clone().serve(intake));

    stop.notified().await;
    if worker.is_leaving() {
        handover::drain(&worker.tasks, &places).await;
        return Halt::Finished;
    }
    worker.is_closing.set(true);
    worker.tasks.select(|_| true).into_iter().for_each(|id| worker.tasks.close(id));
    worker.wait_for_clients().await;
    worker.front.with(|front, cx| front.gateway.handle(Event::Stop, cx));
    let halt = driver.await.unwrap_or_else(|error| Halt::Failed(error.to_string()));
    worker.wait_for_clients().await;
    worker.tasks.select(|_| true).into_iter().for_each(|id| worker.tasks.end(id));
    halt
}

impl Worker {
    /// Whether another program is about to take over the port.
    pub(crate) fn is_leaving(&self) -> bool {
        self.handover.is_leaving.load(Relaxed)
    }

    /// Takes newcomers, gives clients their steps and makes room, for as long as the thread lives.
    async fn serve(self: Rc<Self>, mut intake: Intake) {
        let (tasks, mut ticks) = (&self.tasks, tokio::time::interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut sweep_at, mut evict_at) = (Instant::now(), Instant::now());
        loop {
            let has_room = || !self.is_closing.get() && !tasks.is_full() && tasks.has_room_at_door();
            let first = if tasks.is_idle() {
                tokio::select! {
                    biased;
                    () = tasks.until_ready() => None,
                    () = self.poller.until_ready() => {
                        // Signers' answers that came with these requests go out first, and carry the acknowledgement that
                        // each read would otherwise send in a packet of its own.
                        tokio::task::yield_now().await;
                        None
                    }
                    Some(accepted) = intake.accepted.recv(), if has_room() => Some(accepted),
                    _ = ticks.tick() => None,
                }
            } else {
                // The sockets are polled and the gateway has its turn between any two rounds.
                tokio::task::yield_now().await;
                None
            };
            let more = std::iter::from_fn(|| has_room().then(|| intake.accepted.try_recv().ok()).flatten());
            first.into_iter().chain(more).take(INTAKE_MAX).for_each(|accepted| connection::start(&self, accepted));
            let is_door_full = !tasks.has_room_at_door();
            if self.is_closing.get() {
                // Those on their way are dropped at once, so that their clients go elsewhere.
                intake.accepted.close();
                while intake.accepted.try_recv().is_ok() {}
            }

            tasks.take_events(&self.poller);
            tasks.run_round(&*self).await;

            let now = tasks.now();
            if tasks.is_full() && (now >= evict_at || tasks.bytes() > self.limits.memory_bytes) {
                let evicted = tasks.evict(&*self);
                self.front.poke(|front| front.stats.evicted += evicted as u64);
                evict_at = if tasks.is_full() { now + TICK } else { now };
            }
            if now >= sweep_at {
                sweep_at = now + self.limits.sweep_interval();
                self.sweep(now);
            }
            // Memory that an eviction has just freed was never a reason to turn anybody away.
            intake.shared.is_full.store(is_door_full || tasks.is_full(), Relaxed);
            intake
                .shared
                .is_nearly_full
                .store(tasks.bytes() >= eviction::nearly_full_at(self.limits.memory_bytes), Relaxed);
            self.front.poke(|front| {
                front.strain.note_door(tasks.is_full() || tasks.newcomers() > 0, now);
                front.stats.turned_away = intake.shared.turned_away.load(Relaxed);
            });
        }
    }

    /// Tells clients that have kept us waiting for too long to close, and drops those that were told at the last sweep.
    fn sweep(&self, now: Instant) {
        let tasks = &self.tasks;
        for id in tasks.select(|it| it.at_bank == 0 && now.saturating_duration_since(it.since) > self.limits.idle_time)
        {
            // Only a connection that speaks HTTP has a polite way to close.
            match tasks.update(id, |it| it.is_closing || matches!(it.kind, Kind::Newcomer | Kind::Stream)) {
                Some(false) => tasks.close(id),
                _ => tasks.end(id),
            }
        }
    }

    async fn wait_for_clients(&self) {
        let deadline = Instant::now() + CLOSE_WAIT;
        while self.tasks.bytes() > 0 && Instant::now() < deadline {
            tokio::time::sleep(CLOSE_WAIT / 100).await;
        }
    }
}
