//! The signer: it holds the bank's keys, and no state that a payment depends on.
//!
//! It offers whole operations only, so nothing can make it sign without a committed spend. A signature is a pure
//! function of key and output, so any signer can repeat any reply and a crash loses nothing.
//!
//! The rules that keep the promises are in `task`: one small state machine for each operation, which says what it
//! needs next. The rest gets that done in batches: `compute` runs the cryptography, and `link` talks to stores and
//! sequencers and rides out their failures.

mod batching;
mod compact;
mod compute;
mod gateways;
mod job;
mod keyring;
mod link;
mod outcomes;
mod queue;
mod secrets;
mod signer;
mod steps;
mod task;
mod tracer;
mod watched;
mod work;

pub use job::{Done, Job};
pub use secrets::{Secrets, seed_fingerprint};
pub use signer::{Config, Signer, StartError};

/// Names a request within one life of the signer. It is never reused.
type TaskId = u64;

type Context = tallow_protocol::Context<Job>;
