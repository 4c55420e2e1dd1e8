//! Why a wallet would not take an order.

use crate::Id;
use std::io;
use tallow_cashu::lock;
use tallow_cashu::token::TokenError;

/// Nothing was sent to the bank because of the call that returned this, and no money has moved.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk failed.
    #[error("the wallet's files cannot be read or written: {0}")]
    Disk(#[from] io::Error),
    /// A file is damaged, or from a newer wallet.
    #[error("{0} cannot be read: {1}")]
    File(String, String),
    /// The folder has no wallet.
    #[error("there is no wallet here yet")]
    Missing,
    /// The folder has a wallet already.
    #[error("there is a wallet here already")]
    Exists,
    /// Answer the wallet's requests, and try again.
    #[error("the wallet must first hear from the bank")]
    NotReady,
    /// The amount is zero, or too large.
    #[error("an amount must be at least 1 and below 2^63")]
    Amount,
    /// The balance is too low.
    #[error("this needs {needed}, fees included, and the wallet has {available} to spend")]
    Funds {
        /// With fees.
        needed: u128,
        /// Leaves out coins that another deal is using, that are frozen, or that are worth no more than their fee.
        available: u128,
    },
    /// The wallet has nothing of this name and kind.
    #[error("this wallet has made no payment {0}")]
    NoSuchPayment(Id),
    /// The wallet did not write this invoice, or was restored since.
    #[error("this wallet has no invoice {0}")]
    NoSuchInvoice(Id),
    /// The token was handed in for one invoice, and was made for another.
    #[error("the token is for invoice {named}, not for invoice {wanted}")]
    OtherInvoice {
        /// The invoice that the token names.
        named: Id,
        /// The invoice that it was to pay.
        wanted: Id,
    },
    /// The invoice cannot be paid.
    #[error("the invoice cannot be paid: {0}")]
    Invoice(&'static str),
    /// The token cannot be received.
    #[error("the token cannot be received: {0}")]
    Coins(&'static str),
    /// The token is this wallet's own, and cannot come back until this time of the bank's, which is over a week off.
    #[error("the token is locked until second {0} of the bank's time")]
    LockedUntil(u64),
    /// The token's keysets are not this bank's.
    #[error(transparent)]
    Token(#[from] TokenError),
    /// The wallet cannot open the coins' lock, or make the one asked for.
    #[error("this wallet cannot use the lock: {0}")]
    Lock(#[from] lock::Error),
}
