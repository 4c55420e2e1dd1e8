//! Evidence of who got a payment's coins, which anyone who knows the bank's key can check offline.

use crate::{Invoice, Keyset, mark, serial};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tallow_cashu::lock::{Path, Witness, check_binding, is_condition, secret_digest};
use tallow_cashu::{Digest, KeysetId, Point, Receipt, SpendId, fee, side_digest};
use tallow_curve::schnorr;

/// The most that a coin is taken to have paid in fees if its keyset is not shown, as in evidence from 0.3.0 or earlier.
const FEE_PPK_ASSUMED: u64 = 64_000;

/// The bank's receipts for a payment's spent coins, with what is needed to read them. It holds nothing spendable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// What the coins were meant to pay.
    pub invoice: Option<Box<Invoice>>,
    /// The spent coins. Those of an archived keyset have no receipt, and are left out.
    pub coins: Vec<SpentCoin>,
    /// The keysets of locked coins that paid a fee. Their ids prove by how much the coins may exceed the invoice.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keysets: Vec<Keyset>,
}

/// A coin that the bank says is spent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpentCoin {
    /// It holds the coin's lock, if there is one.
    pub secret: String,
    /// The bank's word.
    pub receipt: Receipt,
}

/// What evidence proves. The three amounts add up to the value of its coins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// The coins were exchanged in a swap that the invoice's key has marked, or in one that has exactly the invoice's outputs
    /// and no sign of another purpose.
    pub by_invoice: bool,
    /// What went to the payee: by the invoice's own spend, on its outputs, or under the signature of the invoice's key.
    pub to_payee: u128,
    /// What was locked to the invoice's key, and taken back under the signature of the payer's refund key.
    pub to_payer: u128,
    /// What was spent by somebody else, or by somebody who cannot be told.
    pub to_other: u128,
}

/// Why evidence proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Forged {
    /// A receipt's signature is wrong.
    #[error("a receipt is not signed by this bank")]
    Receipt,
    /// A secret does not hash to its receipt's serial.
    #[error("a receipt is about another coin than the one beside it")]
    Coin,
    /// A coin is counted twice.
    #[error("a coin appears twice")]
    Repeated,
    /// The invoice's signature is wrong.
    #[error("the invoice is not signed by the payee that it names")]
    Invoice,
    /// The signatures may be those of cheap twins, or the evidence is from 0.3.0 and of a bank with a very high fee.
    #[error("the signed coins are worth more than the invoice, and no fee is shown that explains it")]
    Overpaid,
}

/// Whether the bank with this key signed the receipt.
pub fn is_signed(receipt: &Receipt, bank: &Point) -> bool {
    let signer = crate::latest_key(bank, &receipt.successors);
    signer.is_some_and(|key| schnorr::verify(&key.0, &receipt.digest().0, &receipt.signature.0))
}

impl Evidence {
    /// Each version has only added fields.
    pub(crate) const FILE_VERSION: u32 = 3;

    /// What a file of evidence holds, as `tallow wallet verify` reads it.
    pub fn file_text(&self) -> String {
        crate::versioned::encode(Self::FILE_VERSION, self)
    }

    pub(crate) fn new(invoice: Option<&Invoice>, coins: Vec<SpentCoin>) -> Self {
        Self { invoice: invoice.cloned().map(Box::new), coins, keysets: Vec::new() }
    }

    /// Checks every signature, and says who got the coins. `bank` is `pubkey` in `/v1/info`.
    pub fn verify(&self, bank: &Point) -> Result<Finding, Forged> {
        let mut seen = BTreeSet::new();
        for SpentCoin { secret, receipt } in &self.coins {
            is_signed(receipt, bank).then_some(()).ok_or(Forged::Receipt)?;
            (serial(secret) == receipt.y).then_some(()).ok_or(Forged::Coin)?;
            seen.insert((receipt.id, receipt.y)).then_some(()).ok_or(Forged::Repeated)?;
        }
        self.invoice.as_deref().is_none_or(Invoice::is_genuine).then_some(()).ok_or(Forged::Invoice)?;
        let finding = self.finding();
        let is_signed_for = |coin: &SpentCoin| self.path(coin).is_some();
        let is_overpaid = finding.to_payee + finding.to_payer == 0 && self.coins.iter().any(is_signed_for);
        (!is_overpaid).then_some(finding).ok_or(Forged::Overpaid)
    }

    /// What it proves, if its receipts are genuine. A wallet checks those as they arrive.
    pub fn finding(&self) -> Finding {
        let (marked, has_outputs) = (self.marked(), self.invoice.as_ref().is_some_and(|it| self.bought(&it.outputs)));
        // A mark counts for more than outputs, which a wallet that was rolled back can put in two invoices.
        let is_payees = marked.unwrap_or(has_outputs);
        let by_invoice = marked.unwrap_or_else(|| has_outputs && !self.may_be_for_another());
        let mut finding = Finding { by_invoice, ..Finding::default() };
        let paths: Vec<_> = self.coins.iter().map(|coin| self.path(coin)).collect();
        let fits = self.fit_invoice(self.coins.iter().zip(&paths).filter_map(|(coin, path)| path.map(|_| coin)));
        for (coin, path) in self.coins.iter().zip(paths) {
            *match is_payees.then_some(Path::Payee).or(path.filter(|_| fits)) {
                Some(Path::Payee) => &mut finding.to_payee,
                Some(Path::Refund) => &mut finding.to_payer,
                None => &mut finding.to_other,
            } += u128::from(coin.receipt.amount);
        }
        finding
    }

    /// Whether the coins buy no more than the invoice asks for. A wallet signs for no more, so dearer coins were spent
    /// with the signature of a cheap twin, as banks up to 0.3.0 allowed.
    fn fit_invoice<'a>(&self, coins: impl Iterator<Item = &'a SpentCoin> + Clone) -> bool {
        let is_proven = |keyset: &&Keyset| matches!(keyset.info.id, KeysetId::V2(_)) && keyset.matches_id();
        let fees: BTreeMap<_, _> = self.keysets.iter().filter(is_proven).map(|it| (it.info.id, &it.info)).collect();
        let fee =
            fee(coins.clone().map(|coin| fees.get(&coin.receipt.id).map_or(FEE_PPK_ASSUMED, |it| it.input_fee_ppk)));
        let value: u128 = coins.map(|coin| u128::from(coin.receipt.amount)).sum();
        self.invoice.as_ref().is_some_and(|invoice| value <= u128::from(invoice.amount) + fee)
    }

    /// Whether a swap that has the invoice's outputs shows signs of another purpose. A restored payee may use those outputs
    /// for any token, and then marks the swap, unless a lock leaves no room.
    fn may_be_for_another(&self) -> bool {
        let is_explained = |SpentCoin { secret, receipt }: &SpentCoin| match is_condition(secret) {
            true => self.invoice.as_ref().is_some_and(|invoice| invoice.lock_of(secret).is_some()),
            false => receipt.witness.is_none(),
        };
        !self.coins.iter().all(is_explained)
    }

    /// Whether the invoice's key has marked a swap of just these coins. `None` if it has no key, or they have no mark.
    fn marked(&self) -> Option<bool> {
        let (key, inputs) = (self.invoice.as_ref()?.mark_key()?, self.inputs());
        let (outputs, is_keys) = self.coins.iter().find_map(|coin| mark::read(&coin.receipt, &inputs, &key))?;
        Some(is_keys && self.bought(&outputs))
    }

    /// The digest of its coins, as one side of a spend.
    pub(crate) fn inputs(&self) -> Digest {
        side_digest(self.coins.iter().map(|SpentCoin { receipt, .. }| (receipt.id, receipt.amount, receipt.y)))
    }

    /// Whether the coins, and no others, were exchanged for the outputs with this digest.
    fn bought(&self, outputs: &Digest) -> bool {
        let spend = SpendId::new(&self.inputs(), outputs);
        !self.coins.is_empty() && self.coins.iter().all(|it| it.receipt.spent_by == spend.spent_by(&it.receipt.y))
    }

    fn path(&self, SpentCoin { secret, receipt }: &SpentCoin) -> Option<Path> {
        // Another message opens a twin, and whoever signs that can add the signatures of the coin that is named.
        check_binding(secret, &receipt.id, receipt.amount).ok()?;
        let witness = Witness::parse(receipt.witness.as_deref()).ok()?;
        self.invoice.as_ref()?.lock_of(secret)?.evidence(&secret_digest(secret), &witness).path()
    }
}
