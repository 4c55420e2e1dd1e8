//! The JSON files that releases 0.1.0 to 0.4.0 wrote, as versions 1 to 4. Each version only added fields, so one set of types
//! reads them all. Fields that the import has no use for are left out.

use crate::orders::ShortLock;
use crate::{Id, Invoice, Seed, SpentCoin};
use serde::Deserialize;
use serde::de::IgnoredAny;
use std::collections::{BTreeMap, BTreeSet};
use tallow_cashu::token::Coin;
use tallow_cashu::{BlindedMessage, Hex, KeysetId, Point, Proof, SaleId};
use tallow_client::{KeysetInfo, Refused, Source};

/// `settings.json`. It was written last, so a folder without it holds no wallet.
#[derive(Deserialize)]
pub struct Settings {
    pub mint: String,
    pub unit: String,
    pub receipt_key: Point,
    pub seed: Seed,
}

/// `state.json`. A deal that is here counts for more than its own file, which was written first.
#[derive(Deserialize)]
pub struct State {
    pub purse: Purse,
    pub deals: BTreeMap<Id, Deal>,
    #[serde(default)]
    pub deadlines: BTreeMap<Id, u64>,
    /// The payments that the wallet began to take back by itself.
    #[serde(default)]
    pub overdue: BTreeSet<Id>,
    /// Counts questions to the bank, which are called rounds.
    pub serial: u64,
    /// The round in which the folder last found that it was a copy.
    #[serde(default)]
    pub copied_at: u64,
    /// That was later than every deal that has no round.
    #[serde(default)]
    pub is_copy_recent: bool,
    #[serde(default)]
    pub is_restored: bool,
    #[serde(default)]
    pub stamp: Option<crate::folder::Stamp>,
}

#[derive(Deserialize)]
pub struct Purse {
    pub coins: Vec<Coin>,
    pub keysets: BTreeMap<KeysetId, Entry>,
    /// The secrets of coins that the words would not restore.
    #[serde(default)]
    pub misplaced: BTreeSet<String>,
    #[serde(default)]
    pub leaks: Leaks,
    /// The secrets of spent coins that a deal still holds.
    #[serde(default)]
    pub spent: BTreeSet<String>,
}

/// Whether payees know any of the seed's counters, which 0.1.0 showed in every locked token.
#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
pub enum Leaks {
    None,
    #[default]
    Possible,
    Avoided,
}

#[derive(Deserialize)]
pub struct Entry {
    pub info: KeysetInfo,
    pub expired: bool,
    /// The first counter that is unused.
    pub counter: u64,
    /// One more than the highest that is known to be signed.
    #[serde(default)]
    pub signed_end: u64,
}

/// `invoice-ID.json`. Version 1 has the first two fields, as an array.
#[derive(Deserialize)]
pub struct Written {
    pub invoice: Invoice,
    pub outputs: Vec<Output>,
    #[serde(default, rename = "serial")]
    _serial: u64,
    #[serde(default)]
    pub time: u64,
}

/// `deal-ID.json`.
#[derive(Deserialize)]
pub struct Deal {
    pub task: Task,
    /// What the bank was being asked, and in which round.
    pub asked: Option<(u64, Question)>,
    pub closing: Option<Closing>,
    /// The deal's own swap, while another question went first.
    #[serde(default)]
    pub shelved: Option<(u64, Question)>,
}

impl Deal {
    /// The swaps that may have been sent, with their rounds. The deal's own comes first.
    pub fn swaps(&self) -> impl Iterator<Item = (u64, &Swap)> {
        self.shelved.iter().chain(&self.asked).filter_map(|(round, question)| match question {
            Question::Swap(swap) => Some((*round, swap)),
            _ => None,
        })
    }
}

#[derive(Deserialize)]
pub enum Question {
    Swap(Swap),
    Status(IgnoredAny),
    Restore(IgnoredAny),
}

#[derive(Deserialize)]
pub struct Swap {
    pub inputs: Vec<Proof>,
    pub outputs: Vec<Output>,
    #[serde(default)]
    pub sale: Option<SaleId>,
}

#[derive(Deserialize)]
pub struct Output {
    pub message: BlindedMessage,
    pub secret: String,
    pub r: Hex<32>,
    #[serde(default)]
    pub source: Source,
}

#[derive(Deserialize)]
pub enum Task {
    Pay(Box<Payment>),
    Receive(Box<Receive>),
    Refresh(Reclaim),
    #[serde(alias = "Restore")]
    Scan(Scan),
    Probe(IgnoredAny),
}

#[derive(Deserialize)]
pub struct Scan {
    #[serde(default)]
    pub gap: u64,
}

#[derive(Deserialize)]
pub struct Payment {
    pub amount: u64,
    pub invoice: Option<Invoice>,
    /// The wallet's coins that it took out of the purse.
    pub inputs: Vec<Coin>,
    pub stage: Stage,
    /// Its swap names it to the bank, as only 0.4.0's do.
    #[serde(default)]
    pub is_named: bool,
    /// A lost wallet has made its token, or may have.
    #[serde(default)]
    pub is_copied: bool,
}

#[derive(Deserialize)]
pub enum Stage {
    /// The swap's first `token_coins` outputs are the token.
    Making {
        token_coins: usize,
        called_off: bool,
    },
    Sifting {
        called_off: bool,
    },
    Failed(IgnoredAny),
    Handed(Vec<Coin>),
    Settling(Reclaim),
}

/// Coins that the wallet was swapping to itself.
#[derive(Deserialize)]
pub struct Reclaim {
    /// Those whose fate was still open.
    pub coins: Vec<Coin>,
    pub back: u128,
    pub taken: bool,
    pub receipts: Vec<SpentCoin>,
    #[serde(default)]
    pub goes_singly: bool,
}

#[derive(Deserialize)]
pub struct Receive {
    pub coins: Vec<Coin>,
    /// The invoice that the token's memo names, or that it was given for.
    pub named: Option<Id>,
    /// The bank's answer, held back until a scan could say whether another token had paid the invoice.
    pub closing: Option<Closing>,
    /// Another token may have paid the invoice first.
    #[serde(default)]
    pub is_second: bool,
    /// The coins were spent before this deal's swap.
    #[serde(default)]
    pub was_spent: bool,
    #[serde(default)]
    pub short_lock: Option<ShortLock>,
    #[serde(default)]
    pub is_unreported: bool,
    /// The last round in which the coins were known to be unspent.
    #[serde(default)]
    pub round: u64,
}

#[derive(Deserialize)]
pub enum Closing {
    Cleared {},
    Refused { refusal: Refused, evidence: Evidence },
    NotPaid { reason: String },
    Untraced,
    Unproven,
    Back { amount: u128 },
    Taken { evidence: Evidence, back: u128 },
}

#[derive(Deserialize)]
pub struct Evidence {
    pub coins: Vec<SpentCoin>,
}
