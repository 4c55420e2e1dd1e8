//! A client of the bank's public API.
//!
//! A [`Swap`] is built once and sent until its [`Outcome`] is final. A [`Call`] says what to send and how to read the reply, and
//! does no IO. A [`Client`] carries calls over HTTP, and [`CoreSystem`] makes the treasury's calls through one.
//! A [`Link`] is any carrier of a wallet's calls, such as a `Client` or a browser.

mod call;
#[cfg(feature = "http")]
mod carriers;
#[cfg(feature = "http")]
mod client;
#[cfg(feature = "http")]
mod connections;
#[cfg(feature = "http")]
mod core_system;
mod delivery;
mod error;
pub mod failover;
mod keyset;
mod link;
mod outcome;
#[cfg(feature = "http")]
mod payee;
#[cfg(feature = "http")]
mod route;
mod status;
mod steering;
mod swap;
mod system;
mod text;
#[cfg(feature = "http")]
pub mod tls;
mod verify;

pub use call::{Answer, Call, to_json};
#[cfg(feature = "http")]
pub use client::Client;
#[cfg(feature = "http")]
pub use core_system::CoreSystem;
pub use delivery::Delivery;
pub use error::ClientError;
pub use failover::{attempt_limit, backoff};
pub use keyset::{Keyset, KeysetInfo};
pub use link::{Link, Transfer, is_foreign};
pub use outcome::{Failure, Outcome, Refused};
#[cfg(feature = "http")]
pub use payee::Payee;
#[cfg(feature = "http")]
pub use route::proxy_variable;
pub use status::States;
pub use steering::Steering;
pub use swap::{BadReply, Output, Source, Swap, note, serial, serials};
pub use system::{random, seeded, unix_now};
pub use text::{public_url, quoted, read_text, steers_terminal};
pub use verify::{latest_key, read_statements};
