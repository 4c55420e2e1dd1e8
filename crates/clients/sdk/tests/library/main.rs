//! The library's calls, against the wallet's test bank. `crates/tallow/tests/payments/library.rs` has those that need a real one.

#![cfg(test)]

#[expect(dead_code, reason = "the wallet's tests use the rest")]
#[path = "../../../wallet/tests/wallet/bank.rs"]
mod bank;
mod gateways;
#[path = "../../../wallet/tests/wallet/http.rs"]
mod http;
mod ids;
mod old_money;
mod requests;
mod restoring;
mod staying_open;
mod world;
