//! Names that the bank lets only one swap have, so that an order is paid once and collected once.

use crate::limits::SALE_NAMES_MAX;
use crate::{Hex, SwapRequest};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// Only a swap of the treasury's notes may have a name that begins so. Such a name need not be secret.
const TREASURY_PREFIX: &[u8; 12] = b"Tallow_Issue";
/// A name that begins so [stands for its swap's spend id](Sale::is_of_spend).
const SPEND_PREFIX: &[u8; 12] = b"Tallow_Spend";

/// Whoever knows it can use it up, so a payee derives it from a secret and tells only the bank.
pub type SaleId = Hex<32>;

/// The name of a swap, and how long it is good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Sale {
    /// The name alone identifies the sale. Once it is used, it is refused with any expiry or none.
    #[serde(rename = "sale")]
    pub name: SaleId,
    /// The last second of the bank's time in which a new swap may use the name. The bank may forget the name a year
    /// later, so give one only if everyone who can derive the name derives this expiry too.
    #[serde(rename = "sale_expiry", default, skip_serializing_if = "Option::is_none")]
    pub expiry: Option<u64>,
}

impl Sale {
    /// A name that never expires, and that the bank never forgets.
    pub fn lasting(name: SaleId) -> Self {
        Self { name, expiry: None }
    }

    /// The name under which the treasury issues the order with this id.
    pub fn of_treasury(order: &str) -> Self {
        let name = [&TREASURY_PREFIX[..], &Sha256::digest(order)].concat();
        Self::lasting(Hex(*name.first_chunk().expect("a hash fills the rest")))
    }

    /// Whether only the treasury may use the name.
    pub fn is_treasurys(&self) -> bool {
        self.name.0.starts_with(TREASURY_PREFIX)
    }

    /// Whether the name asks the bank to keep its swap's spend id for ever, whatever its expiry and its other bytes. The bank then
    /// answers that swap's retry even after the inputs' keyset is archived. Such a name keeps out no other swap.
    pub fn is_of_spend(&self) -> bool {
        self.name.0.starts_with(SPEND_PREFIX)
    }

    /// Whether it is too late at this time for a new swap.
    pub fn has_expired(&self, time: u64) -> bool {
        self.expiry.is_some_and(|last| time > last)
    }
}

/// All the names of one swap. It clears only if none is used, and then uses them all.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SaleNames {
    /// One of them, and the expiry of all.
    #[serde(flatten)]
    pub first: Sale,
    /// The rest.
    #[serde(rename = "more_sales", default, skip_serializing_if = "Vec::is_empty")]
    pub more: Vec<SaleId>,
}

impl SaleNames {
    /// Each name, with the expiry.
    pub fn iter(&self) -> impl Iterator<Item = Sale> + Clone {
        std::iter::once(self.first).chain(self.more.iter().map(|&name| Sale { name, ..self.first }))
    }
}

impl SwapRequest {
    /// Adds a name that [has the bank keep the spend id](Sale::is_of_spend), if the swap has room for another.
    ///
    /// Banks up to release 0.7.0 take that for a plain name, which only one swap may have. So each swap gets its own.
    pub fn with_lasting_record(mut self) -> Self {
        let mut hash = Sha256::new();
        self.inputs.iter().for_each(|input| hash.update(&input.secret));
        self.outputs.iter().for_each(|output| hash.update(output.b.0));
        let name = [&SPEND_PREFIX[..], &hash.finalize()].concat();
        let name = Hex(*name.first_chunk().expect("a hash fills the rest"));
        match &mut self.sale {
            Some(names) if names.iter().count() >= SALE_NAMES_MAX => {}
            Some(names) => names.more.push(name),
            None => self.sale = Some(name.into()),
        }
        self
    }
}

impl From<Sale> for SaleNames {
    fn from(first: Sale) -> Self {
        Self { first, more: Vec::new() }
    }
}

impl From<SaleId> for SaleNames {
    fn from(name: SaleId) -> Self {
        Sale::lasting(name).into()
    }
}

/// The body of `POST /v1/sales`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SalesRequest {
    /// The names to look up, each with the expiry that its swap would carry.
    pub sales: Vec<Sale>,
}

/// The answer to `POST /v1/sales`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SalesResponse {
    /// One for each name, in the request's order.
    pub states: Vec<SaleState>,
}

/// Whether a swap has used a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum SaleState {
    /// None had, at some moment after the request arrived.
    Unused,
    /// One has.
    Used,
    /// The expiry has passed, and the bank has no record: it never had one, or has forgotten it.
    TooOld,
}
