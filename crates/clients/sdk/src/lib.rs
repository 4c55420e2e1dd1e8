//! Tallow's wallet, for embedding in an app. It runs the same core as `tallow wallet`.
//!
//! ```no_run
//! use tallow_sdk::{Options, Status, Wallet};
//!
//! let mut wallet = Wallet::create("alice", &Options::new(["http://127.0.0.1:3338"]))?;
//! println!("Write these down: {}", wallet.words()?.unwrap_or_default());
//! let outcome = wallet.pay("tea-1", "creqA...")?;
//! match outcome.status {
//!     Status::Done => println!("paid"),
//!     Status::Refused => println!("refused for good"),
//!     Status::Unknown => println!("call `pay` again with the same id, or `settle`"),
//! }
//! # Ok::<(), tallow_sdk::WalletError>(())
//! ```
//!
//! Each call that moves money takes an id of the app's choice, and gives an [`Outcome`]. The same id and terms never move money
//! twice, even after a crash or a restore, so the app saves the id before it calls.
//!
//! `Wallet` blocks its thread, keeps a folder and speaks HTTP itself. An [`AsyncWallet`] has the same calls, on the storage and
//! network of a [`Host`]. The JavaScript package is such a host.

mod backend;
mod calls;
mod error;
#[cfg(feature = "native")]
mod folder;
mod host;
mod reports;
mod revision;
mod row_text;
#[cfg(feature = "native")]
mod wallet;

pub use backend::{Backend, Options};
pub use calls::{AsyncWallet, inspect};
pub use error::WalletError;
pub use host::{Host, Hosted, REVISION, Reply};
pub use reports::{Balance, Entry, EntryKind, Inspection, OpenOrder, Outcome, State, Status, TextKind};
pub use tallow_wallet::{KeyError, StorageKey};
#[cfg(feature = "native")]
pub use wallet::Wallet;

/// What every call returns.
pub type Result<T> = std::result::Result<T, WalletError>;
