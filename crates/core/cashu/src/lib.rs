//! Tallow's public protocol: what wallets and the bank say to each other, and the hashes that both compute.
//!
//! It is [Cashu](https://github.com/cashubtc/nuts) with three additions: a spend has an [identity](SpendId),
//! the bank signs [receipts](Receipt), and new money arrives as a treasury [note](Backing::Note).
//! Nothing here does IO or holds a bank key.

pub mod amount;
pub mod binary;
mod coin;
mod error;
mod hex;
mod keyset;
pub mod limits;
pub mod lock;
pub mod request;
mod sale;
mod spend;
mod status;
pub mod token;
pub mod treasury;

pub use coin::{Backing, BlindSignature, BlindedMessage, Dleq, Proof};
pub use coin::{RestoreRequest, RestoreResponse, SwapRequest, SwapResponse};
pub use error::{Code, Reason, Refusal, Unanswered};
pub use hex::{Digest, Hex, Point, Signature};
pub use keyset::{DENOMINATIONS, Denomination, KeysetId, keyset_id};
pub use sale::{Sale, SaleId, SaleNames, SaleState, SalesRequest, SalesResponse};
pub use spend::{SpendId, bound_note_digest, fee, note_digest, side_digest};
pub use status::{Receipt, Spent, StatusRequest, Successor};
