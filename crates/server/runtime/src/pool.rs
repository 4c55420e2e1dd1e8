//! The threads that run a machine's jobs.

use crate::starvation::Starvation;
use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tallow_protocol::{Job, Metrics, Pool};
use tokio::sync::mpsc::UnboundedSender;

/// Enough reads in flight to keep an SSD busy. Threads start only when all others are occupied.
const DISK_THREADS_MAX: usize = 32;
/// So that one long merge does not hold up a flush, even on a node with one core.
const BACKGROUND_THREADS_MIN: usize = 2;
/// While the archive moves, a leader lists, writes and marks two places, and calls that hang at one must hold up none to the other.
const REMOTE_THREADS_MAX: usize = 12;
/// A store may be sending eight chunks while it writes as many.
const TRANSFER_THREADS_MAX: usize = 16;
/// A process cannot end or switch programs until each of its threads has had a turn, so idle-class threads do not linger.
const IDLE_THREAD_LIFE: Duration = Duration::from_secs(1);
const BACKGROUND_NICENESS: i32 = 10;

/// One queue for each [`Pool`]. Their machine bounds them.
pub(crate) struct Pools<J: Job>([Arc<Queue<J>>; 6]);

struct Queue<J: Job> {
    pool: Pool,
    threads_max: usize,
    state: Mutex<State<J>>,
    arrival: Condvar,
    results: UnboundedSender<J::Done>,
}

struct State<J> {
    jobs: VecDeque<J>,
    threads: usize,
    idle: usize,
    closed: bool,
    /// Only [`Pool::Idle`] uses it.
    starvation: Starvation,
}

impl<J: Job> Pools<J> {
    pub fn new(threads: usize, results: &UnboundedSender<J::Done>) -> Self {
        let sizes = [
            (Pool::Compute, threads.max(1)),
            (Pool::Disk, DISK_THREADS_MAX),
            (Pool::Background, threads.max(BACKGROUND_THREADS_MIN)),
            (Pool::Remote, REMOTE_THREADS_MAX),
            (Pool::Transfer, TRANSFER_THREADS_MAX),
            (Pool::Idle, TRANSFER_THREADS_MAX),
        ];
        Self(sizes.map(|(pool, threads_max)| {
            let (jobs, starvation) = Default::default();
            let state = Mutex::new(State { jobs, threads: 0, idle: 0, closed: false, starvation });
            Arc::new(Queue { pool, threads_max, state, arrival: Condvar::new(), results: results.clone() })
        }))
    }

    pub fn spawn(&self, job: J) {
        let (queue, mut state) = self.lock_queue_for(job.pool());
        state.jobs.push_back(job);
        if state.jobs.len() <= state.idle {
            drop(state);
            queue.arrival.notify_one();
        } else if state.threads < queue.threads_max {
            state.threads += 1;
            drop(state);
            let queue = queue.clone();
            let thread = std::thread::Builder::new().name(name(queue.pool).into());
            thread.spawn(move || queue.work()).expect("the system allows another thread");
        }
    }

    /// An idle-class thread may lose its core for long while it holds its queue's lock, so nothing urgent waits for that lock.
    fn lock_queue_for(&self, pool: Pool) -> (&Arc<Queue<J>>, MutexGuard<'_, State<J>>) {
        let queue = self.0.iter().find(|queue| queue.pool == pool).expect("every pool has a queue");
        if pool != Pool::Idle {
            return (queue, queue.lock());
        }
        match queue.state.try_lock().ok().and_then(|mut state| state.starvation.admit(Instant::now()).then_some(state))
        {
            Some(state) => (queue, state),
            None => self.lock_queue_for(Pool::Transfer),
        }
    }

    pub fn report(&self, metrics: &mut Metrics) {
        for queue in self.0.iter().filter(|queue| queue.pool != Pool::Idle) {
            let waiting = queue.lock().jobs.len() as f64;
            metrics.gauge("jobs_waiting", "Jobs that no thread has started.", waiting).label("pool", name(queue.pool));
        }
    }
}

/// Jobs that have not started are dropped, as they would be in a crash.
impl<J: Job> Drop for Pools<J> {
    fn drop(&mut self) {
        for queue in &self.0 {
            queue.lock().closed = true;
            queue.arrival.notify_all();
        }
    }
}

impl<J: Job> Queue<J> {
    fn lock(&self) -> MutexGuard<'_, State<J>> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn work(&self) {
        match self.pool {
            Pool::Background | Pool::Transfer => lower_priority(BACKGROUND_NICENESS),
            Pool::Idle => enter_idle_class(),
            Pool::Compute | Pool::Disk | Pool::Remote => {}
        }
        while let Some(job) = self.next() {
            let done = job.run();
            if self.pool == Pool::Idle {
                let now = Instant::now();
                self.lock().starvation.finish(now);
            }
            if self.results.send(done).is_err() {
                return;
            }
        }
    }

    fn next(&self) -> Option<J> {
        let mut state = self.lock();
        while !state.closed {
            if let Some(job) = state.jobs.pop_front() {
                return Some(job);
            }
            state.idle += 1;
            let life = if self.pool == Pool::Idle { IDLE_THREAD_LIFE } else { Duration::MAX };
            let (woken, wait) = self.arrival.wait_timeout(state, life).expect("no holder of the lock panics");
            state = woken;
            state.idle -= 1;
            if wait.timed_out() && state.jobs.is_empty() {
                state.threads -= 1;
                break;
            }
        }
        None
    }
}

fn name(pool: Pool) -> &'static str {
    match pool {
        Pool::Compute => "compute",
        Pool::Disk => "disk",
        Pool::Background => "background",
        Pool::Remote => "remote",
        Pool::Transfer => "transfer",
        Pool::Idle => "idle",
    }
}

/// Makes this thread yield its core at once to any other. With the highest niceness it would still finish its slice first, and
/// its core would count as busy for a thread that wakes. `journal/healing-stores.md` has the figures.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "rustix sets no scheduling policy")]
fn enter_idle_class() {
    // SAFETY: `sched_param` holds only integers, and the call only reads it.
    let error = unsafe { libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_IDLE, &std::mem::zeroed()) };
    if error != 0 {
        lower_priority(BACKGROUND_NICENESS);
    }
}

#[cfg(not(target_os = "linux"))]
fn enter_idle_class() {}

/// Only Linux keeps a niceness for each thread.
fn lower_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::warn!(%error, "cannot lower the priority of a thread");
    }
}
