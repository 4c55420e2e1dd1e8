//! `tallow merchant` as a real process, at a real bank. Each call is also held to `docs/merchant.openapi.yaml`.

#![cfg(test)]

#[path = "../common/browser.rs"]
mod browser;
mod calls;
mod described;
mod encryption;
mod expired;
mod keys;
#[path = "../payments/link.rs"]
mod link;
mod money_out;
mod operating;
mod orders;
mod pages;
mod public;
mod restored;
mod restored_feed;
mod rig;
mod teller;
mod tls;
mod trial;
mod upgrade;
mod webhooks;
mod withdrawals;
