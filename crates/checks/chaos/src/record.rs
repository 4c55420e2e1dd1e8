//! A record: one JSON value a line, the [`Header`] first and then [`Event`]s in the order in which they ended.

use crate::crypto::{Hex, Point};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Instant, SystemTime};

pub const VERSION: u32 = 1;

/// Microseconds since 1970. They come from a steady clock, so their order is the true one.
pub type Time = u64;
pub const SECOND: Time = 1_000_000;

/// What the checker must know besides the calls.
#[derive(Serialize, Deserialize)]
pub struct Header {
    pub version: u32,
    /// The key that signs receipts.
    pub bank: Point,
    pub treasury: Point,
    pub blinding: Hex<32>,
    /// How long after a keyset's expiry retries are promised.
    pub retry_window_seconds: u64,
    /// Unless this is set, the record began on release 0.1.0, which knew no payment ids and gave a 503 no `reason`.
    #[serde(default)]
    pub has_deposit_feed: bool,
    /// The number of the last payout from before this record.
    #[serde(default)]
    pub payouts_before: u64,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Call(Call),
    /// A new part of the run begins, usually with a fault.
    Phase(Phase),
    /// The wallets have stopped, and what they left open is being settled.
    Settling(Time),
    /// Nothing is open any more, so what follows is the final state.
    Closing(Time),
    /// An operator is about to accept a loss that the bank cannot rule out, but that has not happened.
    Doubt(Time),
    /// The wallets have stopped and an operator has accepted a loss, so what follows shows what is left.
    Loss(Loss),
}

/// A loss of spends that an operator has accepted.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Loss {
    /// Some disk still holds every spend from before this time.
    pub since: Time,
    /// The most that the bank said it would lose, unless it could not tell.
    pub stated: Option<u64>,
}

/// One HTTP request, and what came of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    /// No later than its first byte left.
    pub sent: Time,
    /// No earlier than its last byte came back.
    pub done: Time,
    pub gateway: usize,
    /// The client meant to hang up early, so its silence is not held against the bank.
    pub hasty: bool,
    pub path: String,
    /// Empty for a GET.
    pub request: String,
    /// `None` if no response came, and `response` then says why.
    pub status: Option<u16>,
    pub response: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Phase {
    pub at: Time,
    pub name: String,
    pub expect: Service,
}

/// The service that clients are due in a phase. From `None` on, each level includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    /// The bank cannot know that it has every spend, so no new one may take effect.
    Stopped,
    /// The bank may be out of action.
    None,
    /// Payments clear, though some requests may fail.
    Some,
    /// The same, and they never pause at two gateways for longer than the bound on stalls.
    Steady,
    /// No request fails either.
    Full,
    /// No request waits for longer than that bound.
    Prompt,
    /// The target is that payments take no longer than in the first phase.
    Undisturbed,
}

/// Writes a record, from any thread.
pub struct Writer {
    file: Mutex<io::Result<BufWriter<File>>>,
    began: (Instant, Time),
}

impl Writer {
    pub fn create(path: &Path, header: &Header) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let began = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?.as_micros().try_into()?);
        let writer = Self { file: Mutex::new(Ok(BufWriter::with_capacity(1 << 20, file))), began };
        writer.write(header);
        Ok(writer)
    }

    pub fn now(&self) -> Time {
        self.began.1 + self.began.0.elapsed().as_micros() as Time
    }

    /// A failure is kept for [`Self::finish`].
    pub fn write(&self, value: &impl Serialize) {
        let line = serde_json::to_string(value).expect("events are plain data") + "\n";
        let mut file = self.file.lock().expect("no writer panics");
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(line.as_bytes())) {
            *file = Err(error);
        }
    }

    pub fn finish(&self) -> Result<()> {
        let closed = Err(io::Error::other("it is closed"));
        let file = std::mem::replace(&mut *self.file.lock().expect("no writer panics"), closed);
        file.and_then(|mut file| file.flush()).context("cannot write the record")
    }
}
