//! Lets a thread's dials take turns with its requests.
//!
//! Tokio runs tasks in the order in which they became ready. If a storm's thousands of dials began together, each step of every
//! handshake would come before the first request, and no payment would be sent for seconds.

use std::time::Duration;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// So many dials may begin before the thread has seen to all else that is ready.
const TURNS: usize = 64;
/// A dial keeps its turn no longer than this, so a slow bank does not slow the crowd that comes to it.
const TURN_MAX: Duration = Duration::from_millis(2);

pub struct Turns(Semaphore);

pub struct Turn<'a>(SemaphorePermit<'a>);

impl Turns {
    pub fn new() -> Self {
        Self(Semaphore::new(TURNS))
    }

    pub async fn take(&self) -> Turn<'_> {
        Turn(self.0.acquire().await.expect("nothing closes the semaphore"))
    }
}

impl Turn<'_> {
    /// Runs a dial to its end, and passes the turn on then or after [`TURN_MAX`].
    pub async fn dial<T>(self, dial: impl Future<Output = T>) -> T {
        let mut dial = std::pin::pin!(dial);
        let early = timeout(TURN_MAX, &mut dial).await;
        drop(self.0);
        match early {
            Ok(ended) => ended,
            Err(_) => dial.await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;
    use std::cell::Cell;
    use tokio::sync::Barrier;

    /// No dial ends until all have begun, as at a gateway that accepts nobody.
    #[test]
    fn dials_begin_a_few_at_a_time_whether_or_not_any_ends() {
        let (turns, begun, all_begun) = (Turns::new(), Cell::new(0), Barrier::new(5 * TURNS));
        let dial = async || {
            let connect = async {
                begun.set(begun.get() + 1);
                all_begun.wait().await;
            };
            turns.take().await.dial(connect).await;
        };
        let crowd = tokio::task::unconstrained(join_all((0..5 * TURNS).map(|_| dial())));
        let both = async { tokio::join!(biased; crowd, async { begun.get() }).1 };
        let begun_before_other_work =
            tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(both);
        assert_eq!((begun_before_other_work, begun.get()), (TURNS, 5 * TURNS));
    }
}
