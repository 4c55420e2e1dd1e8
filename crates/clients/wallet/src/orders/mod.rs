//! The wallet's core. It touches no socket and no clock, so commands, servers and the simulator run the same code.
//!
//! A [`Wallet`] holds any number of [`Shop`]s. In each [turn](Wallet::turn) it takes orders and the bank's answers, commits
//! once, and only then gives out [requests](Wallet::requests). It follows five rules:
//!
//! 1. Everything is an [`Order`], which is open until it has one [`Ending`]. The same [`OrderId`] and terms give that
//!    again, and other terms are a conflict.
//! 2. It asks the bank, and never guesses what a copy of itself has done. The swap of a sale or a payment has a name that
//!    the bank lets only one swap have, and a swap of coins that others know bears a mark.
//! 3. It looks whether coins are spent, saves their swap, and sends that until the answer is final. A payment is stored
//!    only with its first swap, and then ends only once the bank has used its name.
//! 4. Only a saved swap holds counters, and it waits rather than leave a gap that a restore would not cross.
//! 5. The words restore everything. A token that is not on counters is derived from its [`Note`], which the bank keeps.

mod adopting;
mod background;
mod batch;
mod bills;
mod counters;
mod database;
mod delivering;
mod deposits;
mod destination;
mod door;
mod driver;
mod error;
mod events;
mod expired;
mod facts;
mod first_pass;
mod import;
mod keysets;
mod log;
mod losses;
mod lost;
mod minting;
mod names;
mod naming;
mod news;
mod note;
mod offers;
#[cfg(feature = "native")]
mod online;
mod order;
mod pages;
mod patience;
mod paying;
mod plan;
mod probe;
mod purse;
mod question;
mod receiving;
mod recoup;
mod refunds;
mod scan;
mod searches;
mod selling;
mod settling;
mod shop;
mod swaps;
mod tracing;
mod treasury;
pub mod unchecked;
mod upgrade;
mod upkeep;
mod wallet;

pub use batch::Batch;
pub use counters::{GAP, HIGH_START, REACH};
pub use database::{FILE, Logging, Row, STAMP_FILES, Snapshot};
pub use delivering::{Delivered, Taker};
pub use door::check_sizes;
pub use driver::{Driver, Save};
pub use error::Error;
pub use events::{Cursor, Event, EventKind};
pub use import::{Import, ImportedKeyset};
pub use lost::{Fate, LostOffer};
pub use offers::{Terms, is_reusable, payment_id};
#[cfg(feature = "native")]
pub use online::{Online, redeemed_among};
pub use order::{
    BadOrderId, Ending, Key, Note, Obstacle, Offer, Order, OrderId, Payment, Payout, Reason, Receive, Sale,
};
pub use order::{ORDER_ID_BYTES_MAX, Settling, ShortLock, Standing, Task};
pub use question::{Request, Subject, Ticket};
pub use receiving::For;
pub use refunds::REFUNDS_MAX;
pub use scan::Leaks;
pub use shop::{Balance, Settings, Shop};
pub use wallet::{MAIN, Turn, Wallet};
