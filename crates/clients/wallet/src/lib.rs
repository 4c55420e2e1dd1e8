//! A wallet that always learns who got the coin.
//!
//! A [`Wallet`] holds [`Shop`]s, which invoice, pay, receive, settle, deposit and withdraw: see [`orders`]. It is free of sockets
//! and clocks, so the simulator runs the same code as [`Online`], which drives it through a [`Client`].

pub mod cli;
mod evidence;
mod forwarded;
mod import;
mod invoice;
mod mark;
pub mod orders;
pub mod secrets;
mod seed;
mod words;

pub use evidence::{Evidence, Finding, Forged, SpentCoin, is_signed};
pub use forwarded::{find_invoice, find_token};
pub use invoice::{Id, Invoice, InvoiceError, LOCK_SECONDS_MAX, Lock};
pub use orders::*;
pub use seed::Seed;
pub use tallow_client::*;
pub use words::{Origin, generate as generate_words};
