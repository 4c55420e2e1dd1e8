//! A client of the bank's public API.
//!
//! A [`Swap`] is built once and sent until its [`Outcome`] is final. A [`Call`] says what to send and how to read the reply, and
//! does no IO. A [`Client`] carries calls over HTTP, and [`CoreSystem`] makes the treasury's calls through one.

mod call;
mod carriers;
mod client;
mod connections;
mod core_system;
mod deliver;
mod error;
pub mod failover;
mod keyset;
mod outcome;
mod route;
mod status;
mod steering;
mod swap;
mod system;
mod text;
pub mod tls;
mod verify;

pub use call::{Answer, Call, to_json};
pub use client::{Client, attempt_limit};
pub use core_system::CoreSystem;
pub use deliver::{Delivery, Payee};
pub use error::ClientError;
pub use failover::backoff;
pub use keyset::{Keyset, KeysetInfo};
pub use outcome::{Failure, Outcome, Refused};
pub use route::{proxy_variable, public_url};
pub use status::States;
pub use swap::{BadReply, Output, Source, Swap, note, serial, serials};
pub use system::{random, seeded, unix_now};
pub use text::{quoted, read_text, steers_terminal};
pub use verify::{latest_key, read_statements};
