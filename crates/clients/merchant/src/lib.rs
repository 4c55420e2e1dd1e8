//! `tallow merchant`: a server through which many shops take payments.
//!
//! Every rule about a shop's money is in the wallet's core, [`tallow_wallet::orders`]. This crate drives that core, and puts
//! HTTP in front of it. Shops are spread over a few partitions, each a wallet with a thread of its own (`partition`). A
//! request hands that thread a closure, which runs in the next turn, and reads its result once that turn is on disk.
//!
//! `api` is the shops' port, `public` the payers', and `control` the operator's socket.

mod api;
mod bank;
mod chores;
pub mod cli;
mod command;
mod control;
mod extract;
mod feed;
mod keys;
mod link;
mod listen;
mod merchant;
mod metrics;
mod metrics_page;
mod partition;
mod problem;
mod profile;
mod public;
mod restores;
mod sales;
mod serve;
mod shop;
mod tls;
mod watchers;
mod webhooks;

use std::sync::{Mutex, MutexGuard};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
