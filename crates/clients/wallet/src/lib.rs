//! A client of the bank that always learns who got the coin.
//!
//! A [`Swap`] is built once and sent until its [`Outcome`] is final. A [`Wallet`] builds on that to invoice, pay, receive
//! and settle. It is free of sockets and clocks, so the simulator runs the same code as [`Online`], which drives it
//! through a [`Client`].

pub mod cli;
mod counters;
mod deal;
mod error;
mod evidence;
mod files;
mod forwarded;
mod invoice;
mod mark;
mod online;
pub mod orders;
mod patience;
mod purse;
mod request;
pub mod secrets;
mod seed;
mod strays;
mod wallet;
mod words;

pub use counters::GAP;
pub use deal::{Closing, Received, ShortLock, Standing};
pub use error::Error;
pub use evidence::{Evidence, Finding, Forged, SpentCoin};
pub use forwarded::{find_invoice, find_token};
pub use invoice::{Id, Invoice, InvoiceError, LOCK_SECONDS_MAX, Lock};
pub use online::Online;
pub use request::{Request, Ticket};
pub use seed::Seed;
pub use tallow_client::*;
pub use wallet::{Balance, Settings, Wallet};
pub use words::Origin;
