//! How long a peer is waited for, which follows the time that handshakes have lately taken.
//!
//! When many nodes share few cores, all their handshakes are slow together. Under a fixed limit most would be given up
//! just before they finish and begun again, and that work would keep the rest as slow. So would hanging up on peers that
//! are only as slow as everyone. Only handshakes that succeed count, so no stranger can raise the limits, and each counts
//! for little, so one paused peer hardly does.

use std::cell::Cell;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// What a handshake is given where the others take no time.
const HANDSHAKE_TIME: Duration = Duration::from_secs(3);
/// So many usual handshakes are added to each limit, up to [`EXTRA_MAX`].
const HANDSHAKES: u32 = 4;
const EXTRA_MAX: Duration = Duration::from_secs(30);
/// The share of the average that the latest handshake makes up.
const WEIGHT: f64 = 0.125;
const HALF_LIFE: Duration = Duration::from_secs(20);

/// The average handshake, and when the last one ended.
pub(super) struct Patience(Cell<(Duration, Instant)>);

impl Patience {
    pub fn new() -> Self {
        Self(Cell::new((Duration::ZERO, Instant::now())))
    }

    fn usual(&self) -> Duration {
        let (usual, at) = self.0.get();
        usual.mul_f64((-at.elapsed().div_duration_f64(HALF_LIFE)).exp2())
    }

    /// Takes note of a handshake that has just succeeded.
    pub fn note(&self, began: Instant) {
        self.0.set((self.usual().mul_f64(1.0 - WEIGHT) + began.elapsed().mul_f64(WEIGHT), Instant::now()));
    }

    /// What is added to a limit at present.
    pub fn extra(&self) -> Duration {
        (HANDSHAKES * self.usual()).min(EXTRA_MAX)
    }

    /// Runs a handshake until it ends or is late. It gains from any rise of the limit meanwhile.
    pub async fn allow<T>(&self, handshake: impl Future<Output = T>) -> Option<T> {
        let began = Instant::now();
        let late = async {
            while let Some(at) = Some(began + HANDSHAKE_TIME + self.extra()).filter(|at| *at > Instant::now()) {
                sleep_until(at).await;
            }
        };
        tokio::select! {
            biased;
            ended = handshake => Some(ended),
            () = late => None,
        }
    }
}
