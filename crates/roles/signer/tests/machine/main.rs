//! A whole signer, with the test standing in for its gateway, its stores and the leader.
#![expect(clippy::unwrap_used, reason = "the tests' helpers")]

mod archive;
mod batches;
mod gateways;
mod generations;
mod marks;
mod outages;
mod queries;
mod rig;
mod steps;
mod time;
