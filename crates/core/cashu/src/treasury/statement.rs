//! The bank's signed account of one day.

use crate::{Digest, Hex, Point, Signature, Successor};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// Lists the fields once, so that the JSON, the CSV and the signature cannot differ on them.
macro_rules! statement {
    ($($(#[$doc:meta])* $name:ident: $type:ty,)*) => {
        /// What a bank owed its customers as one day began and ended, and what made the difference.
        ///
        /// Amounts count the minor unit. A movement is negative if it takes back what an earlier day counted twice.
        #[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct Statement {
            $($(#[$doc])* pub $name: $type,)*
            /// By `bank`, over [`Statement::digest`].
            pub signature: Signature,
        }

        impl Statement {
            /// The first line of a CSV file.
            pub const CSV_HEADER: &str = concat!($(stringify!($name), ",",)* "signature");

            /// Its line of CSV, through the comma before the signature. No field needs quotes.
            fn signed_text(&self) -> String {
                [$(format!("{},", self.$name)),*].concat()
            }
        }
    };
}

statement! {
    /// The key that signs it: `pubkey` in `/v1/info`, or the last of its successors.
    bank: Point,
    /// The unit of every amount.
    unit: String,
    /// The day of log time in UTC, such as `2027-01-05`.
    date: String,
    /// Whether the day is over. If not, this accounts for it so far.
    closed: bool,
    /// How many recoveries the bank had had when it gave this. A recovery that loses history can change past days.
    generation: u32,
    /// The liabilities as the day began: coins that could be spent, and deposits that were not minted.
    opening: i128,
    /// Added by the treasury's notes.
    issues: i128,
    /// Added by reports of the core system.
    deposits: i128,
    /// Added by rejections of payouts.
    refunds: i128,
    /// Added with nothing in return: what was honoured twice, or taken back and never issued.
    losses: i128,
    /// Taken off by cancellations of deposits.
    cancellations: i128,
    /// Taken off by melts.
    payouts: i128,
    /// Taken off by fees.
    fees: i128,
    /// Taken off as coins expired unspent.
    expiries: i128,
    /// The liabilities as the day ended.
    closing: i128,
    /// The part of those that is unminted deposits.
    deposits_owed: i128,
    /// Beside those, the payouts that awaited acknowledgement.
    payouts_owed: i128,
    /// How many losses of unknown size had been accepted by then. The figures lack whatever those took.
    unknown_losses: i128,
    /// The keys that have replaced the bank's first, as [`Statement::write_successors`] spells them.
    #[serde(default)]
    successors: String,
    /// Added as the treasury redeemed expired coins.
    #[serde(default)]
    redemptions: i128,
    /// The inputs whose records a loss had taken, when the bank gave this. Retries of those spends may be counted twice.
    #[serde(default)]
    unrecorded: i128,
}

impl Statement {
    /// What the bank signs. It lacks the last columns while they say nothing, so what earlier releases signed still verifies.
    pub fn digest(&self) -> Digest {
        let mut text = self.signed_text();
        let last_columns =
            [(self.unrecorded == 0, "0,"), (self.redemptions == 0, "0,"), (self.successors.is_empty(), ",")];
        for (_, column) in last_columns.into_iter().take_while(|(is_blank, _)| *is_blank) {
            text.truncate(text.len() - column.len());
        }
        Hex(Sha256::new_with_prefix("Tallow_Statement_v1").chain_update(text).finalize().into())
    }

    /// Each as `KEY:SIGNATURE`, with spaces between them.
    pub fn write_successors(successors: &[Successor]) -> String {
        Vec::from_iter(successors.iter().map(|it| format!("{}:{}", it.key, it.signature))).join(" ")
    }

    /// Undoes [`Statement::write_successors`].
    pub fn read_successors(&self) -> Option<Vec<Successor>> {
        let read = |text: &str| {
            let (key, signature) = text.split_once(':')?;
            Some(Successor { key: key.parse().ok()?, signature: signature.parse().ok()? })
        };
        self.successors.split_whitespace().map(read).collect()
    }

    /// Its line of CSV.
    pub fn to_csv(&self) -> String {
        format!("{}{}", self.signed_text(), self.signature)
    }

    /// Whether the movements lead from the opening to the closing.
    pub fn adds_up(&self) -> bool {
        let sum = |amounts: &[i128]| amounts.iter().copied().try_fold(0, i128::checked_add);
        let added = sum(&[self.opening, self.issues, self.deposits, self.refunds, self.redemptions, self.losses]);
        added.is_some() && added == sum(&[self.cancellations, self.payouts, self.fees, self.expiries, self.closing])
    }
}
