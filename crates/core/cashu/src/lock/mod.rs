//! Locked coins: pay to public key (NUT-11) and hash locks (NUT-14), written as NUT-10 secrets.
//!
//! The bank calls [`Attempt::judge`] on each lock, and stores [`witness_to_record`]. A payer builds a [`Condition`], and a
//! spender calls [`sign`] and [`check`]. Anyone can later ask [`Condition::evidence`] who a recorded witness shows to have
//! spent the coin.
//!
//! ```
//! use tallow_cashu::lock::{Condition, Path, Witness, secret_digest};
//! use tallow_cashu::Hex;
//! use tallow_curve::schnorr::SecretKey;
//!
//! let [payee, payer] = [1, 2].map(|byte| SecretKey::new(&[byte; 32]).unwrap());
//! let condition = Condition::to_key(Hex(payee.public())).with_refund(1_800_000_000, Hex(payer.public()));
//! let secret = condition.to_secret(&[7; 32]).unwrap();
//!
//! let digest = secret_digest(&secret);
//! let evidence = condition.evidence(&digest, &Witness::new(&digest, &[&payer], None));
//! assert_eq!(evidence.path(), Some(Path::Refund));
//! ```

mod binding;
mod condition;
mod object;
mod readings;
mod secret;
mod spend;
mod witness;

pub use binding::bind_nonce;
pub use condition::{Condition, Evidence, Path, Signers, Verifier};
pub use secret::{check_binding, is_bound, is_condition, secret_digest};
pub use spend::{Attempt, LOCKTIME_MARGIN, Locks, Spend, Verdict, attempts, check, sign, witness_to_record};
pub use witness::Witness;

use crate::limits::{SECRET_BYTES_MAX, WITNESS_BYTES_MAX};
use crate::{Code, Refusal};

/// Why these bytes unlock nothing, now or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The coin can never be spent.
    #[error("the secret's spending condition is malformed: {0}")]
    Malformed(&'static str),
    /// The coin can never be spent.
    #[error("a spending condition may have at most {SECRET_BYTES_MAX} bytes")]
    SecretTooLong,
    /// At another amount, the coin can never be spent.
    #[error("the coin's lock was made for another keyset or amount")]
    Twin,
    /// Only a witness over the [message for a moved coin](sign) will do.
    #[error("the coin's lock names another keyset, so its keys must sign Tallow's message for a moved coin")]
    Moved,
    /// Another witness might do.
    #[error("a witness must be a JSON object of at most {WITNESS_BYTES_MAX} bytes, with `signatures` or a `preimage`")]
    UnreadableWitness,
    /// Another witness might do.
    #[error("the witness lacks the signatures or the preimage that the coin's condition needs")]
    NotMet,
    /// The coins can be spent in separate requests.
    #[error("if one input is SIG_ALL, all must have the same kind, data and tags")]
    MixedSigAll,
    /// Other outputs will do.
    #[error("the SIG_ALL message of these outputs also spells other outputs; make new ones")]
    Ambiguous,
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::new(Code::ProofInvalid, error.to_string())
    }
}
