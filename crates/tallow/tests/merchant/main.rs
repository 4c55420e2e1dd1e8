//! `tallow merchant` as a real process, at a real bank. Each call is also held to `docs/merchant.openapi.yaml`.

#![cfg(test)]

#[path = "../common/browser.rs"]
mod browser;
mod calls;
mod described;
#[path = "../payments/link.rs"]
#[expect(dead_code, reason = "the wallet's tests use the rest")]
mod link;
mod money_out;
mod operating;
mod orders;
mod pages;
mod public;
mod rig;
mod teller;
mod trial;
mod webhooks;
