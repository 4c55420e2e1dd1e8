//! A wallet that always learns who got the coin.
//!
//! A [`Wallet`] holds [`Shop`]s, which invoice, pay, receive, settle, deposit and withdraw: see [`orders`]. It is free of sockets
//! and clocks, so the simulator runs the same code as a [`Driver`], which carries its requests over a [`Link`].
//! The crate `tallow-sdk` is the small, stable API over all this.

mod bill;
#[cfg(feature = "cli")]
pub mod cli;
pub mod describe;
mod evidence;
#[cfg(feature = "native")]
pub mod folder;
mod forwarded;
#[cfg(feature = "native")]
mod import;
mod invoice;
mod mark;
pub mod orders;
mod phrase;
pub mod secrets;
mod seed;
mod storage_key;
mod versioned;
mod words;

pub use bill::{Bill, BillError, LongMemo, check_memo};
pub use evidence::{Evidence, Finding, Forged, SpentCoin, is_signed};
pub use forwarded::{find_invoice, find_token};
pub use invoice::{Id, Invoice, InvoiceError, LOCK_SECONDS_MAX, Lock};
pub use orders::*;
pub use phrase::read as read_words;
pub use seed::Seed;
pub use storage_key::{KeyError, StorageKey};
pub use tallow_client::*;
pub use words::{Origin, generate as generate_words, search as search_words};
