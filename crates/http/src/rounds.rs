//! Shares a thread's time among its connections, and keeps its round of tasks short.
//!
//! The scheduler has no priorities. With 10,000 connections ready, the tasks that talk to signers would run a few times
//! a second, signers would stand idle, and the thread would do nothing but shed. So connections get only so much time
//! in each round, and the rest wait in a line here.
//!
//! Each connection is charged for its time, and each payment earns some back. In the line, a connection stands further
//! back the more it owes and the more its network has waiting. Both are bounded by the line's length, so none starves.

use rustix::time::{ClockId, clock_gettime};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// Times here are in nanoseconds.
type Nanos = i64;

const ROUND: Nanos = 2_000_000;
const SHORTER_FOR_FLOODS: Nanos = 4;
/// What a step is expected to take at the least.
const STEP_MIN: Nanos = 4000;
/// A step that seems longer is checked against the thread's processor time, which costs a system call.
const STEP_LONG: Nanos = 500_000;
/// A payment earns many times what it costs, so that a proxy which also carries junk stays in credit.
const REWARD: Nanos = 250_000;
const REWARD_PER_BYTE: Nanos = 50;
const CREDIT_MAX: Nanos = 20_000_000;
/// A connection that owes this much is set back by this many lengths of the line. So is one whose network fills it.
const DEBT_MAX: Nanos = 1_000_000;
const LENGTHS_BACK_MAX: Nanos = 4;
/// Networks share the slots of a fixed table.
const NETWORK_SLOTS: usize = 4096;

/// One thread's waiting line. A connection is in it at most once, so the limit on connections bounds it.
pub(crate) struct Rounds {
    /// When the latest step began.
    now: Cell<Instant>,
    /// The thread's processor time when the round began, and what steps have taken since.
    processor_time: Cell<Nanos>,
    spent: Cell<Nanos>,
    /// The part of that which went to connections that had not waited. It must not keep those that did from their turn.
    spent_unqueued: Cell<Nanos>,
    /// How many connections have been called in this round and have yet to take their step.
    called: Cell<usize>,
    line: RefCell<Line>,
    is_over: Notify,
}

struct Line {
    waiting: BTreeMap<Turn, (Waker, Rc<Standing>)>,
    /// The expected time of the steps that wait, in all and for each network.
    length: Nanos,
    networks: Vec<Nanos>,
    arrivals: u64,
    /// The expected time of all steps so far. Unlike real time, it keeps pace with the length on a slow machine.
    clock: Nanos,
}

type Turn = (Nanos, u64);

/// What the line knows of one connection.
pub(crate) struct Standing {
    network: usize,
    place: Cell<Place>,
    /// It is negative if the connection is in credit.
    debt: Cell<Nanos>,
    last_step: Cell<Nanos>,
}

#[derive(Clone, Copy)]
enum Place {
    Outside,
    Waiting,
    Called(Turn),
}

impl Standing {
    pub(crate) fn new(network: u64) -> Rc<Self> {
        let (network, place) = (network as usize % NETWORK_SLOTS, Cell::new(Place::Outside));
        Rc::new(Self { network, place, debt: Cell::new(0), last_step: Cell::new(STEP_MIN) })
    }

    /// Credits the connection with a payment whose response has this length.
    pub(crate) fn reward(&self, bytes: usize) {
        self.debt.set((self.debt.get().min(0) - REWARD - REWARD_PER_BYTE * bytes as Nanos).max(-CREDIT_MAX));
    }

    /// Sends it to the back until it pays, unless it is in credit. Each connection of a large flood takes so little time
    /// that its debt alone would give it away only after many seconds.
    pub(crate) fn penalise(&self) {
        if !self.has_credit() {
            self.debt.set(DEBT_MAX);
        }
    }

    /// Cancels its debt.
    pub(crate) fn forgive(&self) {
        self.debt.set(self.debt.get().min(0));
    }

    pub(crate) fn has_credit(&self) -> bool {
        self.debt.get() < 0
    }
}

impl Rounds {
    pub(crate) fn new() -> Self {
        let (now, (spent, spent_unqueued, called, is_over)) = (Instant::now(), Default::default());
        let line =
            Line { waiting: BTreeMap::new(), length: 0, networks: vec![0; NETWORK_SLOTS], arrivals: 0, clock: 0 };
        Self {
            now: Cell::new(now),
            processor_time: Cell::new(processor_time()),
            spent,
            spent_unqueued,
            called,
            line: RefCell::new(line),
            is_over,
        }
    }

    /// The time at which the present step began, which costs no reading of the clock.
    pub(crate) fn now(&self) -> Instant {
        self.now.get()
    }

    /// Takes a step of a connection, or wakes its task when it may.
    pub(crate) fn step<T>(
        &self,
        standing: &Rc<Standing>,
        cx: &mut Context,
        step: impl FnOnce(&mut Context) -> Poll<T>,
    ) -> Poll<T> {
        let turn = match standing.place.get() {
            Place::Waiting => return Poll::Pending,
            Place::Called(turn) => {
                self.called.set(self.called.get().saturating_sub(1));
                // The steps before it may have taken far longer than was expected of them.
                (self.spent.get() - self.spent_unqueued.get() > 2 * ROUND).then_some(turn)
            }
            Place::Outside => {
                // A payer would be called first anyway, and is spared a round.
                let is_first = standing.has_credit() || self.called.get() == 0 && self.line.borrow().length == 0;
                let is_open = is_first && self.spent.get() < ROUND;
                (!is_open).then(|| self.line.borrow_mut().turn(standing))
            }
        };
        if let Some(turn) = turn {
            self.line.borrow_mut().join(turn, cx.waker(), standing);
            self.is_over.notify_one();
            return Poll::Pending;
        }
        let has_waited = matches!(standing.place.replace(Place::Outside), Place::Called(_));
        self.now.set(Instant::now());
        let result = step(cx);
        let mut time = nanos(self.now.get().elapsed());
        if time > STEP_LONG {
            // The thread may have lost its core meanwhile, which is not the connection's doing.
            time = time.min(processor_time() - self.processor_time.get() - self.spent.get());
        }
        let time = time.max(STEP_MIN);
        self.spent.set(self.spent.get() + time);
        self.spent_unqueued.update(|spent| if has_waited { spent } else { spent + time });
        standing.last_step.set(time);
        standing.debt.set((standing.debt.get() + time).min(DEBT_MAX));
        result
    }

    /// Starts each new round, once every other task that was ready has run.
    pub(crate) async fn run(&self) {
        loop {
            if self.line.borrow().waiting.is_empty() {
                self.is_over.notified().await;
            }
            tokio::task::yield_now().await;
            let mut line = self.line.borrow_mut();
            let (mut left, waiting) = (ROUND, line.waiting.len());
            while left > 0 && line.length > 0 {
                // A payment takes several rounds, so those that serve only a flood are short.
                let called = line.call_next();
                left -= called.last_step.get() * if called.debt.get() == DEBT_MAX { SHORTER_FOR_FLOODS } else { 1 };
            }
            self.called.set(waiting - line.waiting.len());
            self.spent.set(0);
            self.spent_unqueued.set(0);
            self.processor_time.set(processor_time());
        }
    }
}

impl Line {
    fn turn(&mut self, standing: &Standing) -> Turn {
        // The root tells small debts apart, since a flood of new connections has no others.
        let debt = standing.debt.get() as f64 / DEBT_MAX as f64;
        let lengths = if standing.has_credit() { -2.0 } else { LENGTHS_BACK_MAX as f64 * debt.sqrt() };
        let setback = (self.length as f64 * lengths) as Nanos;
        self.arrivals += 1;
        (self.clock + LENGTHS_BACK_MAX * self.networks[standing.network] + setback, self.arrivals)
    }

    fn join(&mut self, turn: Turn, waker: &Waker, standing: &Rc<Standing>) {
        standing.place.set(Place::Waiting);
        self.length += standing.last_step.get();
        self.networks[standing.network] += standing.last_step.get();
        self.waiting.insert(turn, (waker.clone(), standing.clone()));
    }

    fn call_next(&mut self) -> Rc<Standing> {
        let (turn, (waker, standing)) = self.waiting.pop_first().expect("a line that has a length is not empty");
        self.clock += standing.last_step.get();
        self.length -= standing.last_step.get();
        self.networks[standing.network] -= standing.last_step.get();
        standing.place.set(Place::Called(turn));
        waker.wake();
        standing
    }
}

fn processor_time() -> Nanos {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

fn nanos(time: Duration) -> Nanos {
    time.as_nanos() as Nanos
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;
    use tokio::task::{spawn_local, yield_now};

    #[test]
    fn connections_that_are_always_ready_leave_room_for_other_tasks_and_each_other() {
        const CONNECTIONS: usize = 10_000;
        let test = async {
            let (rounds, steps) = (Rc::new(Rounds::new()), Rc::new(RefCell::new(Vec::new())));
            for connection in 0..CONNECTIONS {
                let (rounds, steps, standing) = (rounds.clone(), steps.clone(), Standing::new(0));
                spawn_local(poll_fn(move |cx| {
                    rounds.step(&standing, cx, |cx| {
                        steps.borrow_mut().push(connection);
                        cx.waker().wake_by_ref();
                        Poll::<()>::Pending
                    })
                }));
            }
            spawn_local(async move { rounds.run().await });
            while steps.borrow().len() < 2 * CONNECTIONS {
                let before = steps.borrow().len();
                yield_now().await;
                assert!(steps.borrow().len() - before <= 1024);
            }
            assert_eq!(steps.borrow().iter().collect::<std::collections::BTreeSet<_>>().len(), CONNECTIONS);
        };
        tallow_runtime::block_on(test).unwrap();
    }

    #[test]
    fn a_payer_whose_steps_are_longer_than_a_round_does_not_starve_the_line() {
        let test = async {
            let (rounds, steps) = (Rc::new(Rounds::new()), Rc::new([Cell::new(0), Cell::new(0)]));
            for index in 0..2 {
                let (rounds, steps, standing) = (rounds.clone(), steps.clone(), Standing::new(0));
                spawn_local(poll_fn(move |cx| {
                    if index == 0 {
                        standing.reward(0);
                    }
                    rounds.step(&standing, cx, |cx| {
                        let until = processor_time() + if index == 0 { 3 * ROUND } else { 0 };
                        while processor_time() < until {}
                        steps[index].update(|count| count + 1);
                        cx.waker().wake_by_ref();
                        Poll::<()>::Pending
                    })
                }));
            }
            spawn_local(async move { rounds.run().await });
            while steps[0].get() < 40 {
                yield_now().await;
            }
            assert!(steps[1].get() >= 5, "it had {} steps", steps[1].get());
        };
        tallow_runtime::block_on(test).unwrap();
    }

    #[test]
    fn a_payer_a_newcomer_and_a_stranger_all_pass_a_flood() {
        const FLOODERS: usize = 1000;
        let mut line = Rounds::new().line.into_inner();
        let join = |line: &mut Line, standing: &Rc<Standing>| {
            let turn = line.turn(standing);
            line.join(turn, Waker::noop(), standing);
        };
        let in_debt = |network| {
            let standing = Standing::new(network);
            standing.debt.set(DEBT_MAX);
            standing
        };
        (0..FLOODERS).for_each(|_| join(&mut line, &in_debt(1)));
        let payer = Standing::new(1);
        payer.reward(0);
        for (honest, steps_max) in [(payer, 1), (Standing::new(1), 1), (in_debt(2), 10), (in_debt(1), FLOODERS + 1)] {
            let mut steps = 0;
            for step in 0..20 * FLOODERS {
                if step == 10 * FLOODERS {
                    join(&mut line, &honest);
                }
                steps += usize::from(matches!(honest.place.get(), Place::Waiting));
                let next = line.call_next();
                if !Rc::ptr_eq(&next, &honest) {
                    join(&mut line, &next);
                }
            }
            assert!((1..=steps_max).contains(&steps), "it waited for {steps} steps, not {steps_max}");
        }
    }
}
