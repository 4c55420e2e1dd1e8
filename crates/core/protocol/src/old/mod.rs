//! What earlier releases stored, and its conversion to today's types. No other part of this crate knows a release.
//!
//! Only the types that have changed since are copied here. The others that these contain, and every variant of
//! [`Command`](crate::Command) and [`PayoutStep`](crate::PayoutStep) that a release wrote, must keep their encoding and their
//! effect, because old log entries are replayed.

pub(crate) mod payouts;
pub(crate) mod recovery;
pub mod v1;
pub mod v4;
pub mod v5;
pub mod v6;
mod view;
