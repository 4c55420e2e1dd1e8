//! When a client sends a request to a second gateway, while the first is silent.

use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// No request is sent twice sooner than this, however fast the bank has been.
const WAIT_MIN: Duration = Duration::from_millis(100);
/// What an answer is taken to need before any has come: a connection and a handshake over a poor link.
const LATENCY_AT_FIRST: Duration = Duration::from_millis(100);
/// An answer is late once it takes this many times as long as usual.
const LATE_FACTOR: u32 = 3;
/// This many answers earn one hedge, so a bank that is merely busy gets a tenth more requests at most.
const ANSWERS_PER_HEDGE: u32 = 10;
/// How many hedges can be saved up. A client begins with them all.
const HEDGES_MAX: u32 = 3;

/// A client's budget for hedges, and what it knows of the bank's speed.
#[derive(Debug)]
pub struct Hedging(Mutex<State>);

#[derive(Debug)]
struct State {
    /// A moving average.
    latency: Option<Duration>,
    /// In answers.
    budget: u32,
    hedges: usize,
}

impl Hedging {
    pub fn new() -> Self {
        Self(Mutex::new(State { latency: None, budget: HEDGES_MAX * ANSWERS_PER_HEDGE, hedges: 0 }))
    }

    /// How long a gateway may be silent before another is tried.
    pub fn wait(&self) -> Duration {
        self.with(|state| (state.latency.unwrap_or(LATENCY_AT_FIRST) * LATE_FACTOR).max(WAIT_MIN))
    }

    /// Takes one hedge from the budget, if it has one, and returns how many have been taken.
    pub fn spend(&self) -> Option<usize> {
        self.with(|state| {
            state.budget = state.budget.checked_sub(ANSWERS_PER_HEDGE)?;
            state.hedges += 1;
            Some(state.hedges)
        })
    }

    pub fn note_answer(&self, latency: Duration) {
        self.with(|state| {
            state.latency = Some(state.latency.map_or(latency, |usual| (usual * 7 + latency) / 8));
            state.budget = (state.budget + 1).min(HEDGES_MAX * ANSWERS_PER_HEDGE);
        });
    }

    fn with<T>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        act(&mut self.0.lock().expect("no holder of the lock panics"))
    }
}

type Errand = Box<dyn FnOnce() + Send>;

/// Threads that carry requests, so that the caller can stop waiting for one. They are kept for as long as this is, since
/// starting one costs more than a request does.
#[derive(Debug, Default)]
pub struct Carriers {
    idle: Arc<Mutex<Vec<Sender<Errand>>>>,
}

impl Carriers {
    pub fn run(&self, errand: impl FnOnce() + Send + 'static) {
        let carrier = self.idle.lock().expect("no holder of the lock panics").pop();
        if let Some(carrier) = carrier {
            return carrier.send(Box::new(errand)).expect("an idle thread waits for its errand");
        }
        let idle = Arc::downgrade(&self.idle);
        let await_errand = move || {
            let (carrier, next) = channel::<Errand>();
            idle.upgrade()?.lock().ok()?.push(carrier);
            next.recv().ok()
        };
        std::thread::spawn(|| {
            errand();
            std::iter::from_fn(await_errand).for_each(|errand| errand());
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bank_that_is_always_late_gets_a_tenth_more_requests() {
        let hedging = Hedging::new();
        let request = |_: &u32| (hedging.spend().is_some(), hedging.note_answer(Duration::from_secs(1))).0;
        assert_eq!((0..1001).filter(request).count(), 100 + HEDGES_MAX as usize);
        assert_eq!(hedging.wait(), Duration::from_secs(3));
    }
}
