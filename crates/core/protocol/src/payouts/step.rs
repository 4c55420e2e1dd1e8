//! What a claim does to the payouts.

use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::treasury::MeltQuote;

/// What a claim does to the payouts. Logs hold these, so a new rule needs a new kind, at the end.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PayoutStep {
    /// What a signer asks for. The leader [turns it](crate::Ledger::file_payout) into [`Self::Add`]. In an old log, it adds
    /// the payout to a list in the ledger.
    Owe(MeltQuote),
    /// Only in old logs: acknowledges those up to this number, and drops them from that list.
    Forget(u64),
    /// Only in old logs: acknowledges those up to the first number, and drops those up to the second.
    AcknowledgeListed(u64, u64),
    /// Gives the next number to a payout of this amount, which the claim files.
    Add(u64),
    /// Some are owed no more. They stay on file.
    Acknowledge {
        /// The last of them.
        through: u64,
        /// The last that was acknowledged when the treasury last showed a mark of the leader's term. The leader fills it in.
        settled: u64,
        /// The [sum](file::FiledPayout::sum) of the last of them, unless its record is lost.
        sum: Option<u128>,
    },
    /// Takes the next payout off the ledger's lists, since the claim [files](crate::Ledger::file_listed_payout) it.
    File,
    /// The claim deposits a payout's amount for whoever melted.
    Reject {
        /// The payout's number, or zero if this history did not give it one.
        number: u64,
        /// Its amount.
        amount: u64,
    },
    /// A payout is owed no more, since a pooled history rejected it and the stores already list its refund.
    RejectedElsewhere {
        /// The payout's number.
        number: u64,
        /// Its amount.
        amount: u64,
    },
    /// Lists a payout that a loss took as doubtful, under the next number. The leader [adds](crate::Ledger::file_payout) its copies.
    Refile(MeltQuote),
}
