//! Why a call failed.

use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind};
use tallow_wallet::{Error, KeyError};

/// Why a call failed, with a message for people that repeats no token and no word.
///
/// The call has moved no money, unless the error [is of the storage](Self::is_of_storage).
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(tag = "code", content = "message", rename_all = "snake_case")]
pub enum WalletError {
    /// An id, an amount, a URL or a destination is not allowed.
    #[error("{0}")]
    InvalidArgument(String),
    /// The text holds no token, or one that this wallet cannot receive.
    #[error("{0}")]
    InvalidToken(String),
    /// The text holds no invoice or payment request, or one that this wallet cannot pay.
    #[error("{0}")]
    InvalidInvoice(String),
    /// These are not a wallet's words.
    #[error("{0}")]
    InvalidWords(String),
    /// The storage key is missing, wrong or malformed, or was given for a wallet that is not encrypted.
    #[error("{0}")]
    InvalidKey(String),
    /// The balance does not cover the amount and its fees. The id can be used again.
    #[error("{0}")]
    InsufficientFunds(String),
    /// The id has been used on other terms, or the invoice has been paid under another id.
    #[error("{0}")]
    IdConflict(String),
    /// No payment has been started under this id.
    #[error("{0}")]
    NoSuchPayment(String),
    /// The storage holds no wallet. If it once did, restore that from its words.
    #[error("{0}")]
    NoWallet(String),
    /// The storage holds a wallet already.
    #[error("{0}")]
    WalletExists(String),
    /// Another tab or process has kept the wallet for longer than the patience.
    #[error("{0}")]
    Busy(String),
    /// The bank has not answered a call that has no [`Outcome`](crate::Outcome).
    #[error("{0}")]
    Unreachable(String),
    /// The storage has no room.
    #[error("{0}")]
    StorageFull(String),
    /// The system does not let the app use the storage.
    #[error("{0}")]
    StorageDenied(String),
    /// The storage was cleared while the wallet was open. Restore the wallet from its words.
    #[error("{0}")]
    StorageLost(String),
    /// What is stored cannot be read, or needs a newer wallet. Restore from the words into new storage.
    #[error("{0}")]
    StorageDamaged(String),
    /// The storage has failed in some other way.
    #[error("{0}")]
    StorageFailed(String),
}

impl WalletError {
    /// Whether the storage has failed. The call may then have got some way, so repeat it with the same id once that is mended.
    pub fn is_of_storage(&self) -> bool {
        use WalletError::{StorageDamaged, StorageDenied, StorageFailed, StorageFull, StorageLost};
        matches!(self, StorageFull(_) | StorageDenied(_) | StorageLost(_) | StorageDamaged(_) | StorageFailed(_))
    }

    pub(crate) fn lost() -> Self {
        Self::StorageLost("the wallet's storage has been cleared; restore the wallet from its words".into())
    }

    pub(crate) fn of_io(error: &io::Error, message: String) -> Self {
        match (error.get_ref().and_then(|inner| inner.downcast_ref::<Self>()), error.kind()) {
            (Some(of_host), _) => of_host.clone(),
            (_, ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge) => {
                Self::StorageFull(message)
            }
            (_, ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => Self::StorageDenied(message),
            _ => Self::StorageFailed(message),
        }
    }
}

impl From<KeyError> for WalletError {
    fn from(error: KeyError) -> Self {
        Self::InvalidKey(error.to_string())
    }
}

impl From<Error> for WalletError {
    fn from(error: Error) -> Self {
        let message = error.to_string();
        match error {
            Error::Disk(error) => Self::of_io(&error, message),
            Error::Damaged(_) => Self::StorageDamaged(message),
            Error::Key(error) => error.into(),
            Error::Missing => {
                Self::NoWallet("there is no wallet here; create one, or restore one from its words".into())
            }
            Error::Exists => Self::WalletExists(message),
            Error::NotReady => Self::Unreachable(message),
            Error::Amount | Error::Destination | Error::Refund { .. } | Error::TooManyRefunds | Error::Cursor => {
                Self::InvalidArgument(message)
            }
            Error::Conflict => Self::IdConflict(message),
            Error::NoSuchPayment(_) | Error::Untraced(_) | Error::PaidLongAgo => {
                Self::NoSuchPayment("this wallet has started no payment under this id".into())
            }
            Error::NoSuchInvoice(_) | Error::Invoice(_) => Self::InvalidInvoice(message),
            Error::Unexpected => Self::InvalidToken(
                "the token is locked to this wallet's lasting key, and only `tallow wallet receive` takes that".into(),
            ),
            Error::OtherInvoice { .. }
            | Error::WrongAmount { .. }
            | Error::Coins(_)
            | Error::LockedUntil(_)
            | Error::Token(_)
            | Error::Lock(_) => Self::InvalidToken(message),
        }
    }
}
