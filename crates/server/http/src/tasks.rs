//! Runs a thread's connections and HTTP/2 streams, each as a task with an [`Account`].
//!
//! Tokio has no priorities. With 10,000 connections ready, the links to the signers would be served a few times a
//! second, and every hello would be answered before any payment. So all clients share one Tokio task, which gives them
//! steps in the order of the [`Lines`]. To evict a client is to drop its task.

use crate::Limits;
use crate::account::{Account, Judging, Kind};
use crate::eviction;
use crate::exchange::held_bytes;
use crate::lines::{Line, Lines, Spot};
use crate::poller::Poller;
use crate::prefetch::prefetch;
use slotmap::{Key, KeyData, SlotMap};
use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;
use tallow_gateway::{Caller, Credits, Response, Ticket};
use tokio::sync::Notify;
use tokio::task::yield_now;

/// What a step costs in credit, besides the bytes that it reads.
const STEP_COST: usize = 256;

slotmap::new_key_type! {
    /// Names a task. Once that has ended, the name matches nothing.
    pub(crate) struct TaskId;
}

type Work = Pin<Box<dyn Future<Output = ()>>>;

struct Task {
    account: Account,
    /// The connection of a stream.
    parent: Option<TaskId>,
    /// It is taken out during a step.
    work: Option<(Work, Waker)>,
    spot: Option<Spot>,
    /// Whether it waits for a step in which only to write. It keeps its spot besides.
    will_write: bool,
    /// The bank's response to its request, until it takes it.
    response: Option<(Ticket, Response)>,
}

/// All the tasks of one thread.
pub(crate) struct Tasks {
    tasks: RefCell<SlotMap<TaskId, Task>>,
    lines: RefCell<Lines<TaskId>>,
    woken: Arc<Woken>,
    /// The tasks that have been given something to write, and have yet to join a line.
    writers: RefCell<Vec<TaskId>>,
    current: Cell<TaskId>,
    /// When the latest step began.
    now: Cell<Instant>,
    /// The sum of what the accounts are charged.
    bytes: Cell<usize>,
    connection_bytes_min: usize,
    limits: Limits,
}

/// The tasks that have been woken and have yet to join a line. It has a lock only because a waker must be `Send`.
#[derive(Default)]
struct Woken {
    ids: Mutex<Vec<TaskId>>,
    has_any: Notify,
}

struct TaskWaker(TaskId, Arc<Woken>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.1.push(self.0);
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.1.push(self.0);
    }
}

impl Woken {
    fn push(&self, id: TaskId) {
        let mut ids = self.lock();
        ids.push(id);
        if ids.len() == 1 {
            self.has_any.notify_one();
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<TaskId>> {
        self.ids.lock().expect("no holder of the lock panics")
    }
}

/// Lends out the clients' credit, which the gateway keeps.
pub(crate) trait Lender {
    fn credits<R>(&self, call: impl FnOnce(&mut Credits) -> R) -> R;
}

impl Tasks {
    pub(crate) fn new(limits: Limits) -> Self {
        Self {
            tasks: RefCell::default(),
            lines: RefCell::new(Lines::new()),
            woken: Arc::default(),
            writers: RefCell::default(),
            current: Cell::default(),
            now: Cell::new(Instant::now()),
            bytes: Cell::new(0),
            connection_bytes_min: eviction::full_at(limits.memory_bytes).div_ceil(limits.connections.max(1)),
            limits,
        }
    }

    /// The task that is taking a step.
    pub(crate) fn current(&self) -> TaskId {
        self.current.get()
    }

    /// When the latest step began, which costs no reading of the clock.
    pub(crate) fn now(&self) -> Instant {
        self.now.get()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.bytes() >= eviction::full_at(self.limits.memory_bytes)
    }

    pub(crate) fn newcomers(&self) -> u64 {
        self.lines.borrow().newcomers()
    }

    pub(crate) fn has_room_at_door(&self) -> bool {
        self.lines.borrow().has_room_at_door()
    }

    /// Adds a connection, or a stream of the connection `parent`.
    pub(crate) fn spawn(&self, account: Account, parent: Option<TaskId>, work: impl Future<Output = ()> + 'static) {
        self.bytes.update(|bytes| bytes + account.bytes(self.connection_bytes_min));
        // The time of a round bounds all steps together, so Tokio's budget for one task must not cut them short.
        let work: Work = Box::pin(tokio::task::unconstrained(work));
        let id = self.tasks.borrow_mut().insert_with_key(|id| {
            let waker = Arc::new(TaskWaker(id, self.woken.clone())).into();
            Task { account, parent, work: Some((work, waker)), spot: None, will_write: false, response: None }
        });
        self.woken.push(id);
    }

    /// Gives a socket to the task that is taking a step.
    pub(crate) fn watch(&self, stream: std::net::TcpStream, poller: &Poller) -> std::io::Result<()> {
        let socket = poller.watch(stream, self.current().data().as_ffi())?;
        self.own(|account| account.meter.socket = Some(socket));
        Ok(())
    }

    /// Wakes the tasks whose sockets have become ready. A round must follow.
    pub(crate) fn take_events(&self, poller: &Poller) {
        let (mut tasks, mut woken) = (self.tasks.borrow_mut(), self.woken.lock());
        poller.take_events(|name, event| {
            let id = KeyData::from_ffi(name).into();
            let socket = tasks.get_mut(id).and_then(|task| task.account.meter.socket.as_mut());
            woken.extend(socket.is_some_and(|socket| socket.note(event)).then_some(id));
        });
    }

    /// Reads or changes an account, if its task has not ended.
    pub(crate) fn update<R>(&self, id: TaskId, change: impl FnOnce(&mut Account) -> R) -> Option<R> {
        let mut tasks = self.tasks.borrow_mut();
        let account = &mut tasks.get_mut(id)?.account;
        let before = account.bytes(self.connection_bytes_min);
        let result = change(account);
        self.bytes.update(|bytes| bytes - before + account.bytes(self.connection_bytes_min));
        Some(result)
    }

    /// Reads or changes the account of the task that is taking a step.
    pub(crate) fn own<R>(&self, change: impl FnOnce(&mut Account) -> R) -> R {
        self.update(self.current(), change).expect("a task does not end during its own step")
    }

    /// Reads the account of the task that is taking a step.
    pub(crate) fn peek<R>(&self, look: impl FnOnce(&Account) -> R) -> R {
        look(&self.tasks.borrow()[self.current()].account)
    }

    /// Wakes a task for the response to its request. That is charged now, since the task may have to wait in line.
    pub(crate) fn deliver(&self, id: TaskId, ticket: Ticket, response: Response) {
        if self.update(id, |account| account.request_bytes = held_bytes(response.body.len())).is_some() {
            self.tasks.borrow_mut()[id].response = Some((ticket, response));
            self.wake_to_write(id);
        }
    }

    /// Gives a task a step in which to write. If it has credit, that comes before any more is read from anybody.
    pub(crate) fn wake_to_write(&self, id: TaskId) {
        let mut writers = self.writers.borrow_mut();
        writers.push(id);
        if writers.len() == 1 {
            self.woken.has_any.notify_one();
        }
    }

    /// Ends the step of the task that awaits this, which goes on at its next.
    pub(crate) async fn next_step(&self) {
        self.woken.push(self.current());
        let mut polled = Poll::Pending;
        std::future::poll_fn(|_| std::mem::replace(&mut polled, Poll::Ready(()))).await;
    }

    /// Takes the response that has come for the task that is taking a step.
    pub(crate) fn take_response(&self, ticket: Ticket) -> Option<Response> {
        let response = self.tasks.borrow_mut()[self.current()].response.take();
        response.filter(|(answered, _)| *answered == ticket).map(|(_, response)| response)
    }

    /// Has a task finish the requests that it has begun, and take no more.
    pub(crate) fn close(&self, id: TaskId) {
        self.update(id, |account| account.is_closing = true);
        self.woken.push(id);
    }

    /// The tasks whose accounts pass a test.
    pub(crate) fn select(&self, test: impl Fn(&Account) -> bool) -> Vec<TaskId> {
        self.tasks.borrow().iter().filter(|(_, task)| test(&task.account)).map(|(id, _)| id).collect()
    }

    /// Drops a task, and with it its socket or stream.
    pub(crate) fn end(&self, id: TaskId) {
        let task = self.tasks.borrow_mut().remove(id);
        self.bytes
            .update(|bytes| bytes - task.as_ref().map_or(0, |task| task.account.bytes(self.connection_bytes_min)));
    }

    /// Makes room in a full thread, and returns how many tasks that ended.
    pub(crate) fn evict(&self, lender: &impl Lender) -> usize {
        let holdings = lender.credits(|credits| {
            self.line_up(credits);
            let rules = Judging { now: Instant::now(), grace: self.limits.grace_time, credits };
            let holding = |(id, Task { account, spot, .. }): (_, &Task)| {
                account.holding(id, account.bytes(self.connection_bytes_min), spot.is_some(), &rules)
            };
            self.tasks.borrow().iter().map(holding).collect()
        });
        let chosen = eviction::choose(holdings, self.limits.memory_bytes);
        chosen.iter().for_each(|&id| self.end(id));
        chosen.len()
    }

    /// Whether no task can take a step.
    pub(crate) fn is_idle(&self) -> bool {
        self.lines.borrow().is_empty() && self.writers.borrow().is_empty() && self.woken.lock().is_empty()
    }

    /// Waits until some task can take a step.
    pub(crate) async fn until_ready(&self) {
        while self.is_idle() {
            let (woken, due) = (self.woken.has_any.notified(), self.lines.borrow().due());
            match due {
                Some(due) => return drop(tokio::time::timeout_at(due.into(), woken).await),
                None => woken.await,
            }
        }
    }

    /// Gives each line its time.
    pub(crate) async fn run_round(&self, lender: &impl Lender) {
        self.lines.borrow_mut().begin_round(Instant::now());
        self.serve(Line::Front, lender);
        self.serve(Line::Door, lender);
        if self.lines.borrow().has_any_at_back() {
            // A flood's step can be long. So the gateway first sends on what the front has brought, and afterwards it
            // hears the signers' answers in time for the next round.
            yield_now().await;
            self.serve(Line::Back, lender);
            if self.lines.borrow().is_last_ready() {
                let began = self.now();
                self.serve(Line::Last, lender);
                self.lines.borrow_mut().rest_last(began, self.now());
            }
            yield_now().await;
        }
    }

    fn serve(&self, line: Line, lender: &impl Lender) {
        self.now.set(Instant::now());
        lender.credits(|credits| self.line_up(credits));
        let end = self.now() + self.lines.borrow().time(line);
        while self.now() < end {
            let Some((line, id)) = self.lines.borrow_mut().pop(line) else { break };
            self.prefetch_next();
            let stepped =
                lender.credits(|credits| self.begin_step(id, line, credits)).and_then(|work| self.step(id, work));
            lender.credits(|credits| {
                stepped.inspect(|&(caller, cost)| credits.charge(caller, cost));
                self.line_up(credits);
            });
            self.now.set(Instant::now());
        }
    }

    /// A task's memory has left the caches while it waited. It can come back during the system calls of the step before.
    fn prefetch_next(&self) {
        let tasks = self.tasks.borrow();
        if let Some(task) = self.lines.borrow().peek().and_then(|&id| tasks.get(id)) {
            prefetch(task);
            task.work.iter().for_each(|(work, _)| prefetch(&**work));
        }
    }

    fn line_up(&self, credits: &Credits) {
        let (mut tasks, mut lines) = (self.tasks.borrow_mut(), self.lines.borrow_mut());
        for id in self.writers.borrow_mut().drain(..) {
            let Some(Task { account, will_write: will_write @ false, .. }) = tasks.get_mut(id) else { continue };
            if matches!(account.line(credits), Line::Begun | Line::Front) {
                *will_write = true;
                lines.join(Line::Begun, None, account.waiter(id, self.now()));
            } else {
                self.woken.push(id);
            }
        }
        for id in self.woken.lock().drain(..) {
            // One that is about to write wakes itself then, if it has anything to read.
            if let Some(Task { account, spot, will_write: false, .. }) = tasks.get_mut(id) {
                if spot.is_none() {
                    account.note_ready(self.now());
                }
                *spot = Some(lines.join(account.line(credits), *spot, account.waiter(id, self.now())));
            }
        }
    }

    /// Takes out the work of a task whose turn has come, unless it has lost its credit while it waited.
    fn begin_step(&self, id: TaskId, line: Line, credits: &Credits) -> Option<(Work, Waker)> {
        let mut tasks = self.tasks.borrow_mut();
        let task = tasks.get_mut(id)?;
        let only_writes = line == Line::Begun && std::mem::take(&mut task.will_write);
        task.account.meter.only_writes = only_writes;
        task.spot.take_if(|_| !only_writes);
        if matches!(line, Line::Begun | Line::Front) && matches!(task.account.line(credits), Line::Back | Line::Last) {
            self.woken.push(id);
            return None;
        }
        task.work.take()
    }

    /// Returns who is to be charged for the step, and how much.
    fn step(&self, id: TaskId, (mut work, waker): (Work, Waker)) -> Option<(Caller, usize)> {
        self.current.set(id);
        let is_orphan = {
            let tasks = self.tasks.borrow();
            tasks[id].parent.is_some_and(|parent| !tasks.contains_key(parent))
        };
        if is_orphan || work.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            drop(work);
            self.end(id);
            return None;
        }
        let task = &mut self.tasks.borrow_mut()[id];
        task.work = Some((work, waker));
        let cost = STEP_COST + task.account.meter.end_step();
        (task.account.kind != Kind::Proxy).then_some((task.account.caller, cost))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::rc::Rc;
    use std::time::Duration;

    impl Lender for RefCell<Credits> {
        fn credits<R>(&self, call: impl FnOnce(&mut Credits) -> R) -> R {
            call(&mut self.borrow_mut())
        }
    }

    #[test]
    fn a_stream_whose_client_loses_its_credit_meanwhile_loses_its_turn() {
        let (tasks, caller, mut credits) = (Tasks::new(Limits::default()), Caller::default(), Credits::default());
        tasks.spawn(Account::new(caller, Kind::Stream, 0, Instant::now()), None, async {});
        tasks.line_up(&credits);
        credits.charge(caller, usize::MAX);
        let (line, id) = tasks.lines.borrow_mut().pop(Line::Front).unwrap();
        assert!(tasks.begin_step(id, line, &credits).is_none());
        tasks.line_up(&credits);
        assert!(tasks.lines.borrow().has_any_at_back());
    }

    /// port-9. All are connections of one proxy, and none has credit.
    #[test]
    fn a_single_request_passes_its_neighbours_batches_in_the_back_line() {
        let (tasks, mut credits) = (Tasks::new(Limits::default()), Credits::default());
        for connection in 0..=1200 {
            let caller = Caller { connection, network: 0 };
            credits.charge(caller, usize::MAX);
            let account =
                Account { has_batch: connection < 1200, ..Account::new(caller, Kind::Client, 0, Instant::now()) };
            tasks.spawn(account, None, async {});
        }
        tasks.line_up(&credits);
        let mut order = std::iter::from_fn(|| tasks.lines.borrow_mut().pop(Line::Back));
        let place = order.position(|(_, id)| !tasks.tasks.borrow()[id].account.has_batch).unwrap();
        assert!(place <= 10, "{place} batches went first");
    }

    /// A crowd's connections from one network each have so many requests unread, which take `time` each. Then another client
    /// has one, on a connection that is older by `lead`. Returns how many of the crowd's are served before it.
    fn served_before(
        client: Caller,
        kind: Kind,
        connections: u64,
        requests: usize,
        [time, lead]: [Duration; 2],
    ) -> u32 {
        let (tasks, served) = (Rc::new(Tasks::new(Limits::default())), Rc::new(RefCell::new(Vec::new())));
        let crowd = (1..=connections).map(|connection| (Caller { connection, network: 0 }, requests));
        for (caller, requests) in crowd.chain([(client, 1)]) {
            let (thread, served) = (tasks.clone(), served.clone());
            let opened = Instant::now() + if caller == client { Duration::ZERO } else { lead };
            tasks.spawn(Account::new(caller, kind, 0, opened), None, async move {
                for served in std::iter::repeat_n(served, requests) {
                    thread.spawn(Account::new(caller, Kind::Stream, 0, Instant::now()), None, async move {
                        std::thread::sleep(time);
                        served.borrow_mut().push(caller);
                    });
                }
            });
        }
        let rounds = async move {
            let credits = RefCell::new(Credits::default());
            loop {
                tasks.run_round(&credits).await;
                if let Some(position) = served.borrow().iter().position(|caller| *caller == client) {
                    return position as u32;
                }
            }
        };
        tallow_runtime::block_on(rounds).unwrap()
    }

    /// The figures are those of `bench/starve.py --part gateway`: a thread that clears 800 payments a second, and has 4,000
    /// unread on 500 connections.
    fn assert_a_starved_thread_serves_a_client_that_is_older_by(lead: Duration) {
        let (time, wait_max) = (Duration::from_secs(1) / 800, Duration::from_secs(2));
        let wait = |connections| served_before(Caller::default(), Kind::Client, connections, 8, [time, lead]) * time;
        assert!(wait(100) <= wait_max);
        let wait = wait(500);
        assert!(wait <= wait_max, "a payment stood behind unread requests for {wait:?}");
    }

    /// load-1.
    #[test]
    fn a_starved_thread_keeps_serving_a_client_that_was_there_before_a_crowd() {
        assert_a_starved_thread_serves_a_client_that_is_older_by(Duration::from_secs(8));
    }

    #[test]
    #[ignore = "known bug: load-1"]
    #[should_panic(expected = "a payment stood behind unread requests")]
    fn a_starved_thread_holds_a_light_clients_payment_for_two_seconds_at_most() {
        assert_a_starved_thread_serves_a_client_that_is_older_by(Duration::ZERO);
    }

    /// The figures are those of `bench/one_client.py`: 9,000 connections at the door, which cost 230 µs each.
    #[test]
    #[ignore = "known bug: load-5"]
    #[should_panic(expected = "a newcomer stood behind its neighbour's flood")]
    fn a_flood_of_connections_holds_a_newcomer_from_its_address_for_a_second_at_most() {
        let (connection_time, wait_max) = (Duration::from_micros(230), Duration::from_secs(1));
        let wait = |network| {
            served_before(Caller { connection: 0, network }, Kind::Newcomer, 9000, 1, [Duration::ZERO; 2])
                * connection_time
        };
        assert!(wait(1) <= wait_max / 100);
        let wait = wait(0);
        assert!(wait <= wait_max, "a newcomer stood behind its neighbour's flood for {wait:?}");
    }
}
