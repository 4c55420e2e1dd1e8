//! A load generator that stands in for wallets, against any Cashu mint.
//!
//! It is open loop: payments fall due whether or not earlier ones were answered, and each is timed from when it was
//! due. Work moves in batches through three stages. `batch` does the cryptography of the requests, `driver` sends them
//! on `schedule`, and `check` verifies the answers and hands back the coins that they brought.

mod args;
mod arrivals;
mod bank;
mod batch;
mod certificates;
mod check;
mod coins;
mod driver;
mod flood;
mod fund;
mod http1;
mod judge;
mod keysets;
mod latency;
mod limits;
mod locks;
mod merchants;
mod meter;
mod modes;
mod parcel;
mod progress;
mod render;
mod report;
mod schedule;
mod session;
mod shape;
mod subscription;
mod tally;
#[cfg(test)]
mod tests;
mod timer;
mod transport;

pub use args::Args;
pub use bank::OwnBank;
pub use modes::run;
