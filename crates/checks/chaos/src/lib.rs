//! Checks a bank from the outside.
//!
//! | Part | Does |
//! |---|---|
//! | `recorder` | Acts as many wallets, and writes down every request and response with its times. |
//! | `faults` | Runs a bank as real processes, and harms them while the recorder works. |
//! | `check` | Judges a record against each promise. It trusts nothing that the recorder meant, only what it sent. |
//!
//! The recorder and the checker need only URLs, so the faults can also come from elsewhere. All three are written
//! from the public documents, and use none of the bank's crates.

mod check;
mod cli;
mod crypto;
mod faults;
mod parallel;
mod record;
mod recorder;
mod seed;

pub use cli::{Args, run};
pub use faults::{Network, WrongClocks};
