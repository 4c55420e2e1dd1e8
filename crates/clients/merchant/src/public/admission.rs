//! How much of a wallet's and the bank's time strangers can have.
//!
//! A forged token cannot be told from a true one without the bank. So an order has one token tried at a time, and once one
//! has been refused, its further tokens share a slow lane with those of all such orders. Other orders' tokens pass them.

use crate::lock;
use crate::metrics::METRICS;
use crate::problem::{Code, Problem, Reply};
use crate::sales::order_lost;
use crate::shop::PATIENCE;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use tallow_cashu::token::Token;
use tallow_wallet::Id;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Between so many and twice as many orders are remembered to have had a token refused.
const SUSPECTS_KEPT: usize = 100_000;

/// So many at a time, with so many more in line.
pub struct Lane {
    places: Arc<Semaphore>,
    line: Semaphore,
    refusal: fn() -> Problem,
}

impl Lane {
    fn new(places: usize, line: usize, refusal: fn() -> Problem) -> Self {
        Self { places: Semaphore::new(places).into(), line: Semaphore::new(line), refusal }
    }

    pub async fn enter(&self) -> Reply<OwnedSemaphorePermit> {
        let place = async {
            let _in_line = self.line.try_acquire().ok()?;
            tokio::time::timeout(PATIENCE, self.places.clone().acquire_owned()).await.ok()?.ok()
        };
        place.await.ok_or_else(self.refusal).inspect_err(|_| METRICS.shed.add(1))
    }

    /// Does blocking work, which keeps its place even if the client goes away, and for `rest` afterwards.
    pub async fn run<T: Send + 'static>(
        &self,
        rest: Duration,
        work: impl FnOnce() -> Reply<T> + Send + 'static,
    ) -> Reply<T> {
        let place = self.enter().await?;
        let done = tokio::task::spawn_blocking(move || (work(), leave_after(rest, place)).0).await;
        done.unwrap_or_else(|_| Err(Problem::stopping()))
    }
}

pub struct Admission {
    /// For looks at an order's state.
    pub reads: Lane,
    /// For QR codes, which take milliseconds each.
    pub pictures: Lane,
    pub teller: Lane,
    /// For questions to the bank about orders that a restore has lost.
    pub lost: Lane,
    tokens: Lane,
    suspects: Lane,
    orders: Mutex<Orders>,
}

#[derive(Default)]
struct Orders {
    lanes: HashMap<Id, Weak<OrderLane>>,
    /// How many lanes were in use when the others were last dropped.
    lanes_in_use: usize,
    /// Why each order's last refused token was refused. The newer map comes first.
    suspects: [HashMap<Id, Code>; 2],
}

struct OrderLane {
    lane: Lane,
    /// The token that has the place, once that is saved and the bank is slow to answer.
    pending: Mutex<Weak<Token>>,
}

/// Leave to try a token for an order.
pub struct Pass {
    _places: [OwnedSemaphorePermit; 2],
    order: Arc<OrderLane>,
}

impl Pass {
    pub fn note_pending(&self, token: &Arc<Token>) {
        *lock(&self.order.pending) = Arc::downgrade(token);
    }
}

/// How long a place stays empty after a stranger has had it for so many coins. That is longer than they take to check.
pub fn rest_after(coins: usize) -> Duration {
    Duration::from_millis(20 + 5 * coins as u64)
}

fn leave_after(time: Duration, place: OwnedSemaphorePermit) {
    tokio::spawn(async move {
        tokio::time::sleep(time).await;
        drop(place);
    });
}

fn too_many_tokens() -> Problem {
    Code::TooManyTokens.because("other tokens for this order are ahead of this one, so send the same request again")
}

impl Admission {
    pub fn new() -> Self {
        Self {
            reads: Lane::new(32, 2048, Problem::busy),
            pictures: Lane::new(1, 256, Problem::busy),
            teller: Lane::new(4, 256, Problem::busy),
            lost: Lane::new(16, 64, order_lost),
            tokens: Lane::new(1024, 1024, Problem::busy),
            suspects: Lane::new(4, 256, Problem::busy),
            orders: Mutex::default(),
        }
    }

    /// Gives `None` if what is in the way is the very same token, which the bank has yet to answer.
    pub async fn admit(&self, id: Id, token: &Token) -> Reply<Option<Pass>> {
        let order = lock(&self.orders).lane(id);
        let own_place = match order.lane.enter().await {
            Err(_) if lock(&order.pending).upgrade().is_some_and(|pending| *pending == *token) => return Ok(None),
            place => place?,
        };
        if self.last_refusal(id).is_some() {
            // It leaves by the clock and not with its outcome, or a slow bank would make this lane slower still.
            leave_after(rest_after(token.coins.len()), self.suspects.enter().await?);
        }
        Ok(Some(Pass { _places: [own_place, self.tokens.enter().await?], order }))
    }

    pub fn note_refusal(&self, id: Id, code: Code) {
        lock(&self.orders).suspect(id, code);
    }

    /// Refused tokens are kept off the disk, so a restart forgets this.
    pub fn last_refusal(&self, id: Id) -> Option<Code> {
        lock(&self.orders).suspects.iter().find_map(|codes| codes.get(&id).copied())
    }
}

impl Orders {
    fn lane(&mut self, id: Id) -> Arc<OrderLane> {
        if self.lanes.len() > 2 * self.lanes_in_use + 1024 {
            self.lanes.retain(|_, lane| lane.strong_count() > 0);
            self.lanes_in_use = self.lanes.len();
        }
        self.lanes.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lane = Arc::new(OrderLane { lane: Lane::new(1, 128, too_many_tokens), pending: Mutex::default() });
            self.lanes.insert(id, Arc::downgrade(&lane));
            lane
        })
    }

    fn suspect(&mut self, id: Id, code: Code) {
        if self.suspects[0].len() == SUSPECTS_KEPT {
            self.suspects = [HashMap::new(), std::mem::take(&mut self.suspects[0])];
        }
        self.suspects[0].insert(id, code);
    }
}
