//! Scripted cases for each rule, on real sequencers with a simulated network, clock and disks.

#![allow(clippy::unwrap_used)]

mod claims;
mod clocks;
mod failover;
mod feed;
mod membership;
mod random;
mod rejoin;
mod rig;
