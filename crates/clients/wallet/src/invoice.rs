//! Invoices: what a payee asks for, in a form that lets the payer recognise the payee's spend.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use std::fmt;
use std::str::FromStr;
use tallow_cashu::lock::Condition;
use tallow_cashu::{Digest, Hex, KeysetId, Point, Signature};
use tallow_curve::schnorr;

const PREFIX: &str = "tallowinvoice";
/// The letters that can follow the prefix.
pub(crate) const VERSIONS: [char; 2] = ['A', 'B'];
/// What stands between the bank's URL and the payee's key. Release 0.3.0 can pay an invoice that has the key there.
const KEY_FRAGMENT: &str = "#key=";
const CHECKSUM_BYTES: usize = 4;
/// The longest that an invoice may keep a payer from taking its coins back: a week.
pub const LOCK_SECONDS_MAX: u32 = 7 * 24 * 3600;

/// Names an invoice, a payment or anything else that a wallet does.
pub type Id = Hex<12>;

/// An id for whatever `parts` describe.
pub(crate) fn id_of(parts: &[&[u8]]) -> Id {
    let hash = parts.iter().fold(Sha256::new_with_prefix("Tallow_Id_v1"), Sha256::chain_update).finalize();
    Hex(std::array::from_fn(|index| hash[index]))
}

/// A request for payment. `Display` writes it as one word.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Invoice {
    /// The bank's URL, for people: wallets go by `keyset`. Its fragment may hold the [key](Self::mark_key).
    pub mint: String,
    /// The keyset of the payee's outputs.
    pub keyset: KeysetId,
    /// What the payee gets. The payer adds the bank's fee.
    pub amount: u64,
    /// A note for the payer.
    pub memo: Option<String>,
    /// The [digest](tallow_cashu::side_digest) of the payee's outputs. With the coins it gives the spend id. A payee that
    /// marks its swap may use others.
    pub outputs: Digest,
    /// Present if the coins are to be locked to the payee.
    pub lock: Option<Lock>,
    /// Makes the invoice unique. One of version A, which earlier releases wrote, has none.
    #[borsh(skip)]
    #[serde(default)]
    pub nonce: Option<Id>,
}

/// How to lock the coins, and who asks for that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Lock {
    /// A key made for this invoice alone.
    pub key: Point,
    /// For how long after paying the payer cannot take the coins back.
    pub seconds: u32,
    /// The payee's lasting key.
    pub payee: Point,
    /// By `payee`, over the invoice. The payee cannot later disown `key`.
    pub signature: Signature,
    /// The locktime itself, if the invoice stands for a payment request, which names a date.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until: Option<u64>,
}

/// Why an invoice cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvoiceError {
    /// The text is something else.
    #[error("this holds no invoice: one starts with \"{PREFIX}\"")]
    NotAnInvoice,
    /// It is from a newer wallet.
    #[error("this invoice's version, {0:?}, is unknown; only 'A' and 'B' can be read")]
    Version(char),
    /// The checksum or the signature is wrong.
    #[error("the invoice is damaged or cut short")]
    Damaged,
    /// A message holds this many different ones.
    #[error("this holds {0} invoices; give one at a time")]
    Several(usize),
}

impl Invoice {
    /// Its name, which is also the name of its payment.
    pub fn id(&self) -> Id {
        // Release 0.2.0 kept its nonce in the fragment of the URL.
        let fragment = self.mint.rsplit_once('#').map_or("", |(_, nonce)| nonce);
        Self::id_for(&self.outputs, self.nonce.as_ref().map_or(fragment.as_bytes(), |nonce| &nonce.0))
    }

    pub(crate) fn id_for(outputs: &Digest, nonce: &[u8]) -> Id {
        id_of(&[b"invoice", &outputs.0, nonce])
    }

    /// The key with which its payee marks the swap that collects it. Releases up to 0.3.0 have none.
    pub fn mark_key(&self) -> Option<Point> {
        self.mint.rsplit_once(KEY_FRAGMENT)?.1.parse().ok()
    }

    pub(crate) fn marked_by(self, key: Point) -> Self {
        Self { mint: format!("{}{KEY_FRAGMENT}{key}", self.mint), ..self }
    }

    /// A coin's lock, if it is such as the invoice asks for. Under any other, the payer might hold a key of the payee's path.
    pub(crate) fn lock_of(&self, secret: &str) -> Option<Condition> {
        let payee = Condition::to_key(self.lock.as_ref()?.key).payee;
        let is_asked_for = |it: &Condition| it.payee == payee && (it.refund.needed > 0 || self.opens_to_all());
        Condition::parse(secret).ok()?.filter(is_asked_for)
    }

    /// Whether its lock has no refund key, so that anybody can spend the coins after the locktime. That is so of a stock wallet's
    /// request, since such a payee may insist on the very lock that it asked for.
    pub(crate) fn opens_to_all(&self) -> bool {
        self.mark_key().is_none() && self.lock.as_ref().is_some_and(|lock| lock.until.is_some())
    }

    /// The name under which release 0.1.0 may have paid an invoice of version A.
    pub(crate) fn legacy_id(&self) -> Option<Id> {
        self.nonce.is_none().then(|| id_of(&[b"invoice", &self.outputs.0]))
    }

    /// Reads the invoice that `bytes` begin with, and leaves what follows it.
    pub(crate) fn read(version: char, bytes: &mut &[u8]) -> Result<Self, InvoiceError> {
        let whole = *bytes;
        let invoice = match version {
            'A' => BorshDeserialize::deserialize(bytes),
            'B' => BorshDeserialize::deserialize(bytes).map(|(rest, nonce)| Self { nonce: Some(nonce), ..rest }),
            _ => return Err(InvoiceError::Version(version)),
        };
        let invoice = invoice.map_err(|_| InvoiceError::Damaged)?;
        let hash = Sha256::digest(&whole[..whole.len() - bytes.len()]);
        *bytes = bytes.strip_prefix(&hash[..CHECKSUM_BYTES]).ok_or(InvoiceError::Damaged)?;
        invoice.is_genuine().then_some(invoice).ok_or(InvoiceError::Damaged)
    }

    pub(crate) fn locked(mut self, key: Point, seconds: u32, payee: &schnorr::SecretKey) -> Self {
        let signature = Hex(payee.sign(&self.digest(&key, seconds)));
        self.lock = Some(Lock { key, seconds, payee: Hex(payee.public()), signature, until: None });
        self
    }

    /// Whether its signature is right, if it has one.
    pub fn is_genuine(&self) -> bool {
        let holds =
            |lock: &Lock| schnorr::verify(&lock.payee.0, &self.digest(&lock.key, lock.seconds), &lock.signature.0);
        self.lock.as_ref().is_none_or(holds)
    }

    fn digest(&self, key: &Point, seconds: u32) -> [u8; 32] {
        let terms = (&self.mint, self.keyset, self.amount, &self.memo, self.outputs, key, seconds);
        Sha256::new_with_prefix("Tallow_Invoice_v1").chain_update(self.with_nonce(&terms)).finalize().into()
    }

    fn with_nonce(&self, value: &impl BorshSerialize) -> Vec<u8> {
        let mut bytes = borsh::to_vec(value).expect("writing to memory cannot fail");
        bytes.extend(self.nonce.iter().flat_map(|nonce| nonce.0));
        bytes
    }
}

impl fmt::Display for Invoice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (version, mut bytes) = (if self.nonce.is_some() { 'B' } else { 'A' }, self.with_nonce(self));
        bytes.extend_from_slice(&Sha256::digest(&bytes)[..CHECKSUM_BYTES]);
        write!(f, "{PREFIX}{version}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Invoice {
    type Err = InvoiceError;

    /// White space is ignored anywhere, since mail and terminals wrap long lines.
    fn from_str(text: &str) -> Result<Self, InvoiceError> {
        let text: String = text.split_whitespace().collect();
        let mut letters = text.strip_prefix(PREFIX).ok_or(InvoiceError::NotAnInvoice)?.chars();
        let version = letters.next().ok_or(InvoiceError::Damaged)?;
        if !VERSIONS.contains(&version) {
            return Err(InvoiceError::Version(version));
        }
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(letters.as_str()).map_err(|_| InvoiceError::Damaged)?;
        let mut rest = &bytes[..];
        let invoice = Self::read(version, &mut rest)?;
        rest.is_empty().then_some(invoice).ok_or(InvoiceError::Damaged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn invoice(amount: u64, memo: Option<String>) -> Invoice {
        let keyset = KeysetId::V2(Hex([1; 33]));
        let (mint, nonce) = ("https://bank.example".into(), amount.is_multiple_of(2).then_some(Hex([5; 12])));
        let plain = Invoice { mint, keyset, amount, memo, outputs: Hex([2; 32]), lock: None, nonce };
        plain.locked(Hex([3; 33]), 60, &schnorr::SecretKey::new(&[4; 32]).unwrap())
    }

    proptest::proptest! {
        #[test]
        fn an_invoice_reads_back_and_no_typo_passes(amount: u64, memo: Option<String>, place: usize, typo in "[a-z0-9]") {
            let invoice = invoice(amount, memo);
            let mut text = invoice.to_string();
            assert_eq!(format!(" {text}\r\n").parse(), Ok(invoice.clone()));
            let place = place % text.len();
            text.replace_range(place..=place, &typo);
            assert_eq!(text.parse::<Invoice>().is_ok(), text == invoice.to_string());
        }
    }

    #[test]
    fn changed_terms_break_the_signature() {
        let signed = || invoice(2, None);
        let nonces = [None, Some(Hex([6; 12]))].map(|nonce| Invoice { nonce, ..signed() });
        for changed in nonces.into_iter().chain([Invoice { amount: 4, ..signed() }]) {
            assert_eq!(changed.to_string().parse::<Invoice>(), Err(InvoiceError::Damaged));
        }
    }
}
