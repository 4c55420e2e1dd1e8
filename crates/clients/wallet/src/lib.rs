//! A client of the bank that always learns who got the coin.
//!
//! A [`Swap`] is built once and sent until its [`Outcome`] is final. A [`Wallet`] builds on that to invoice, pay, receive
//! and settle. It is free of sockets and clocks, so the simulator runs the same code as [`Online`], which drives it
//! through a [`Client`].

mod call;
pub mod cli;
mod client;
mod core_system;
mod counters;
mod deal;
mod error;
mod evidence;
mod files;
mod forwarded;
mod hedge;
mod invoice;
mod keyset;
mod mark;
mod online;
mod outcome;
mod patience;
mod purse;
pub mod secrets;
mod seed;
mod status;
mod strays;
mod swap;
mod text;
pub mod tls;
mod wallet;
mod words;

pub use call::{Answer, Call, Request, Ticket};
pub use client::{Client, ClientError, random, seeded};
pub use core_system::CoreSystem;
pub use counters::GAP;
pub use deal::{Closing, Received, ShortLock, Standing};
pub use error::Error;
pub use evidence::{Evidence, Finding, Forged, SpentCoin};
pub use forwarded::{find_invoice, find_token};
pub use invoice::{Id, Invoice, InvoiceError, LOCK_SECONDS_MAX, Lock};
pub use keyset::{Keyset, KeysetInfo};
pub use online::{Online, unix_now};
pub use outcome::{Failure, Outcome, Refused, backoff};
pub use seed::Seed;
pub use status::States;
pub use swap::{BadReply, Output, Swap, note, serial};
pub use text::read_text;
pub use wallet::{Balance, Settings, Wallet};
pub use words::Origin;
