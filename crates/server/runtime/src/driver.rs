//! The loop that gives a machine its turns.

use crate::pool::Pools;
use crate::remote::Request;
use crate::settings::Settings;
use crate::transport::{Arrival, Rejections, Transport};
use crate::{Report, clocks};
use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use tallow_protocol::{Context, Event, Halt, Job, Machine, Metrics};
use tokio::sync::Notify;
use tokio::sync::mpsc::{self, Receiver, UnboundedReceiver};
use tokio::time::Instant;

/// A machine gets a turn at least this often, whatever it asks for.
const SLEEP_MAX: Duration = Duration::from_secs(60);

/// Runs `future` on this thread, where it may use [`tokio::task::spawn_local`]. Tasks that it leaves are dropped.
pub fn block_on<T: 'static>(future: impl Future<Output = T> + 'static) -> std::io::Result<T> {
    block_on_with(|| {}, future)
}

/// As [`block_on`], and calls `when_idle` each time that the thread is about to wait for its sockets and timers.
pub fn block_on_with<T: 'static>(
    when_idle: impl Fn() + Send + Sync + 'static,
    future: impl Future<Output = T> + 'static,
) -> std::io::Result<T> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.on_thread_park(when_idle).enable_all().build_local(Default::default())?;
    // Waking a task is a push on a queue, while waking the future given to `block_on` is a system call.
    let result = runtime.block_on(runtime.spawn_local(future));
    // A blocking task may be hanging.
    runtime.shutdown_background();
    Ok(result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())))
}

/// A context with which to build a machine: freshly seeded, at time zero, with the machine's clocks read.
pub fn new_context<J>() -> Context<J> {
    let mut cx = Context::new(getrandom::u64().expect("the system supplies randomness"));
    clocks::read(&mut cx);
    cx
}

/// A machine with its sockets and job threads.
pub struct Driver<M: Machine> {
    handle: Handle<M>,
    transport: Rc<Transport>,
    listener: Option<std::net::TcpListener>,
    pools: Pools<M::Job>,
    results: UnboundedReceiver<<M::Job as Job>::Done>,
    requests: Receiver<Request>,
    arrivals: Vec<Arrival>,
    turns: u64,
    busy: Duration,
}

impl<M: Machine> Driver<M> {
    /// Takes a machine and the context with which it was built. What that holds is carried out in the first turn.
    pub fn new(machine: M, cx: Context<M::Job>, settings: Settings) -> Self {
        let wake = Rc::new(Notify::new());
        let (done, results) = mpsc::unbounded_channel();
        let requests = settings.remote.attach();
        let core = Rc::new(RefCell::new(Core { machine, cx, started: Instant::now() }));
        Self {
            handle: Handle { core, wake: wake.clone() },
            pools: Pools::new(settings.threads, &done),
            transport: Transport::new(settings, wake),
            listener: None,
            results,
            requests,
            arrivals: Vec::new(),
            turns: 0,
            busy: Duration::ZERO,
        }
    }

    /// Accepts other nodes' connections on a socket from [`listen`](crate::listen). Gateways and admins only dial.
    pub fn listening(mut self, listener: std::net::TcpListener) -> Self {
        self.listener = Some(listener);
        self
    }

    /// For other tasks on this thread. It still reaches the machine once that has halted.
    pub fn handle(&self) -> Handle<M> {
        self.handle.clone()
    }

    /// The peers that it dialled and that turned it away, for a command that keeps no log.
    pub fn rejections(&self) -> Rejections {
        self.transport.rejections.clone()
    }

    /// Gives the machine turns until it halts, then sends its last messages. It must run inside [`block_on`].
    pub async fn run(mut self) -> Halt {
        if let Some(Err(error)) = self.listener.take().map(|listener| self.transport.accept_from(listener)) {
            return Halt::Failed(format!("cannot accept connections: {error}"));
        }
        let mut timer = pin!(tokio::time::sleep(SLEEP_MAX));
        let mut outcome = self.turn(None);
        loop {
            let due = match outcome {
                Ok(due) => due,
                Err(halt) => {
                    self.transport.drain().await;
                    return halt;
                }
            };
            // A timer that is only reset to a later time still wakes the thread at the earlier one.
            if timer.is_elapsed() || due != timer.deadline() {
                timer.set(tokio::time::sleep_until(due));
            }
            let event = tokio::select! {
                biased;
                Some(request) = self.requests.recv() => self.answer(request),
                // A turn takes all results. A wake-up that was passed over for one would bring a second turn, with nothing to do.
                () = self.handle.wake.notified() => None,
                Some(done) = self.results.recv() => Some(Event::Done(done)),
                // The timer rounds up to a millisecond, which is too long for a machine with more to do at once.
                () = tokio::task::yield_now(), if due <= Instant::now() => None,
                () = &mut timer => None,
            };
            outcome = self.turn(event);
            if !self.results.is_empty() {
                // Jobs that finish as fast as turns do would otherwise keep the sockets from being served.
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns when the next turn is due.
    fn turn(&mut self, first: Option<Event<<M::Job as Job>::Done>>) -> Result<Instant, Halt> {
        let mut core = self.handle.core.borrow_mut();
        let began = core.set_clocks();
        let Core { machine, cx, started } = &mut *core;

        self.transport.take_arrivals(&mut self.arrivals);
        let finished = (0..self.results.len()).map_while(|_| self.results.try_recv().ok()).map(Event::Done);
        let arrived = self.arrivals.drain(..).map(|arrival| match arrival {
            Arrival::Message(peer, message) => Event::Message(peer, message),
            Arrival::Unreachable(peer) => Event::Unreachable(peer),
        });
        for event in first.into_iter().chain(finished).chain(arrived) {
            if cx.halted.is_none() {
                machine.handle(event, cx);
            }
        }
        let due = if cx.halted.is_none() { machine.flush(cx) } else { cx.now };

        cx.jobs.drain(..).for_each(|job| self.pools.spawn(job));
        if let Some(members) = cx.members.take() {
            self.transport.set_members(members);
        }
        if let Some(id) = cx.first_newcomer.take() {
            self.transport.set_first_newcomer(id);
        }
        if let Some(access) = cx.access.take() {
            self.transport.learn_access(&access);
        }
        if let Some(switch) = cx.switch.take() {
            self.transport.switching.learn(switch);
        }
        cx.messages.drain(..).for_each(|(peer, message)| self.transport.send(peer, &message));
        self.turns += 1;
        self.busy += began.elapsed();
        cx.halted.clone().map_or(Ok(*started + due.min(cx.now + SLEEP_MAX)), Err)
    }

    fn answer(&self, request: Request) -> Option<Event<<M::Job as Job>::Done>> {
        let Request::Report(reply) = request else { return Some(Event::Stop) };
        let core = self.handle.core.borrow();
        let mut metrics = Metrics::default();
        core.machine.report(&mut metrics);
        metrics.counter("turns", "Turns of the node's logic.", self.turns);
        metrics.seconds("turn_seconds", "Time spent in turns.", self.busy);
        self.pools.report(&mut metrics);
        self.transport.report(&mut metrics);
        // The asker may have given up.
        _ = reply.send(Report { ready: core.machine.is_ready(), stoppage: core.machine.stoppage(), metrics });
        None
    }
}

impl<M: Machine> Drop for Driver<M> {
    fn drop(&mut self) {
        self.transport.close();
    }
}

struct Core<M: Machine> {
    machine: M,
    cx: Context<M::Job>,
    started: Instant,
}

impl<M: Machine> Core<M> {
    fn set_clocks(&mut self) -> Instant {
        let now = Instant::now();
        self.cx.now = now - self.started;
        clocks::read(&mut self.cx);
        now
    }
}

/// Reaches a machine from other tasks on its thread. Its calls must not be nested, nor made from inside a turn.
///
/// To pass results back after each turn, wrap the machine in one whose `flush` does that.
pub struct Handle<M: Machine> {
    core: Rc<RefCell<Core<M>>>,
    wake: Rc<Notify>,
}

impl<M: Machine> Clone for Handle<M> {
    fn clone(&self) -> Self {
        Self { core: self.core.clone(), wake: self.wake.clone() }
    }
}

impl<M: Machine> Handle<M> {
    /// Sets the clocks and calls into the machine. A turn follows once the tasks that are now ready have run.
    pub fn with<R>(&self, call: impl FnOnce(&mut M, &mut Context<M::Job>) -> R) -> R {
        self.wake.notify_one();
        let core = &mut *self.core.borrow_mut();
        core.set_clocks();
        call(&mut core.machine, &mut core.cx)
    }

    /// Looks at the machine, and causes no turn.
    pub fn peek<R>(&self, look: impl FnOnce(&M) -> R) -> R {
        look(&self.core.borrow().machine)
    }

    /// Changes something that the machine need not act on, and causes no turn.
    pub fn poke<R>(&self, change: impl FnOnce(&mut M) -> R) -> R {
        change(&mut self.core.borrow_mut().machine)
    }

    /// The machine, if its driver and all other handles are gone.
    pub fn into_machine(self) -> Option<M> {
        Rc::into_inner(self.core).map(|core| core.into_inner().machine)
    }
}
