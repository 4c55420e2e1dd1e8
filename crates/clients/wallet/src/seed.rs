//! Everything secret that a wallet derives from its seed.

use crate::{Id, Output};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tallow_cashu::treasury::{MintQuote, QuoteVersion};
use tallow_cashu::{BlindedMessage, Digest, Hex, KeysetId, SaleId};
use tallow_client::Source;
use tallow_curve::Backend;
use tallow_curve::schnorr::SecretKey;

/// The 64 bytes that a BIP-39 phrase stands for.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed(pub Hex<64>);

impl std::fmt::Debug for Seed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Seed(..)")
    }
}

impl Seed {
    /// The plain output (NUT-13) for each counter and amount. They are blinded together, since a scan needs very many.
    pub(crate) fn outputs(&self, id: KeysetId, wanted: impl Iterator<Item = (u64, u64)>) -> Vec<Output> {
        let derive = |counter: u64, part| {
            self.derive(&[b"Cashu_KDF_HMAC_SHA256", id.as_bytes(), &counter.to_be_bytes(), &[part]])
        };
        let wanted: Vec<_> = wanted.collect();
        let secrets: Vec<_> = wanted.iter().map(|&(counter, _)| Hex(derive(counter, 0)).to_string()).collect();
        let ys = Backend::fastest().hash_to_curve(&secrets.iter().map(String::as_bytes).collect::<Vec<_>>());
        let pairs: Vec<_> = ys.into_iter().zip(&wanted).map(|(y, &(counter, _))| (y, derive(counter, 1))).collect();
        let blinded = Backend::fastest().blind(&pairs).into_iter().zip(&pairs);
        let outputs = wanted.into_iter().zip(secrets).zip(blinded).map(|(((counter, amount), secret), (b, (_, r)))| {
            let b = Hex(b.expect("uniform bytes are a scalar").to_bytes());
            Output { message: BlindedMessage { id, amount, b }, secret, r: Hex(*r), source: Source::Counter(counter) }
        });
        outputs.collect()
    }

    /// The wallet's lasting key. It signs invoices, which the bank never sees.
    pub fn identity(&self) -> SecretKey {
        self.key(&[b"Tallow_Identity_v1"])
    }

    /// The keys that one invoice's coins may be locked to. The bank sees them, so they are used once.
    pub(crate) fn payee_keys(&self, invoice: Id, amount: u64) -> [SecretKey; 2] {
        self.keys_of_payment(b"Tallow_PayeeKey_v1", invoice, amount)
    }

    /// The key that [marks](crate::mark) the swap of one invoice's coins.
    pub(crate) fn mark_key(&self, invoice: Id, amount: u64) -> SecretKey {
        SecretKey::new(&self.mark_secret(invoice, amount)).expect("uniform bytes are a scalar")
    }

    pub(crate) fn mark_secret(&self, invoice: Id, amount: u64) -> [u8; 32] {
        self.derive(&[b"Tallow_MarkKey_v1", &invoice.0, &amount.to_be_bytes()])
    }

    /// What the bank knows the sale of one invoice by. A token's memo and value give it, so every copy of the wallet has the
    /// same, and a token of another value cannot use it up.
    pub(crate) fn sale_id(&self, invoice: Id, amount: u64) -> SaleId {
        Hex(self.derive(&[b"Tallow_Sale_v1", &invoice.0, &amount.to_be_bytes()]))
    }

    /// The name which says that a token was taken for a sale by a wallet that did not know its price.
    pub(crate) fn unpriced_name(&self, sale: Id) -> SaleId {
        Hex(self.derive(&[b"Tallow_Unpriced_v1", &sale.0]))
    }

    /// What the bank knows the making of one payment's token by. It takes that for a sale's name, and lets one swap have it.
    pub(crate) fn payment_name(&self, payment: Id, amount: u64) -> SaleId {
        Hex(self.derive(&[b"Tallow_Payment_v1", &payment.0, &amount.to_be_bytes()]))
    }

    /// The name which says that the swap of the sale or payment called `order` spent the inputs with this digest.
    pub(crate) fn inputs_name(&self, order: SaleId, inputs: &Digest) -> SaleId {
        Hex(self.derive(&[b"Tallow_Inputs_v1", &order.0, &inputs.0]))
    }

    /// The name which says that a payment was called off, and has no token.
    pub(crate) fn called_off_name(&self, payment: Id) -> SaleId {
        Hex(self.derive(&[b"Tallow_CalledOff_v1", &payment.0]))
    }

    /// The name which says that the owner has replaced the credential with this digest.
    pub(crate) fn replaced_name(&self, credential: &Digest) -> SaleId {
        Hex(self.derive(&[b"Tallow_Replaced_v1", &credential.0]))
    }

    /// The name which says that the caller's `order` was the id of this payment.
    pub(crate) fn pairing_name(&self, payment: Id, order: Id) -> SaleId {
        Hex(self.derive(&[b"Tallow_PaymentOrder_v1", &payment.0, &order.0]))
    }

    /// The name which says that a sale has had this many refunds and one more.
    pub(crate) fn refund_name(&self, sale: Id, number: u64) -> SaleId {
        Hex(self.derive(&[b"Tallow_RefundNumber_v1", &sale.0, &number.to_be_bytes()]))
    }

    /// What an invoice has in place of a digest if it names no outputs. Only its payee can tell, and is spared a search.
    pub(crate) fn digest_of_no_outputs(&self, nonce: Id) -> Digest {
        Hex(self.derive(&[b"Tallow_NoOutputs_v1", &nonce.0]))
    }

    /// The keys that may take back the coins paid for one invoice.
    pub(crate) fn refund_keys(&self, invoice: Id, amount: u64) -> [SecretKey; 2] {
        self.keys_of_payment(b"Tallow_RefundKey_v1", invoice, amount)
    }

    /// The nonce of the invoice of the order that its caller gave this name, from which the order's id follows.
    pub(crate) fn order_nonce(&self, name: &str) -> Id {
        Hex(self.part(&[b"Tallow_Order_v1", name.as_bytes()]))
    }

    /// What release 0.5.0 made the nonce of a withdrawal's quote from. The bank shows the refund to whoever knows it.
    pub(crate) fn refund_secret(&self, id: Id) -> Hex<32> {
        Hex(self.derive(&[b"Tallow_RefundSecret_v1", &id.0]))
    }

    /// What mints a withdrawal's refund.
    pub(crate) fn refund_password(&self, id: Id) -> Hex<16> {
        Hex(self.part(&[b"Tallow_RefundPassword_v1", &id.0]))
    }

    /// A deposit's quote. It goes into URLs, so minting it also takes the signature of its [key](Self::quote_key).
    pub(crate) fn quote(&self, id: Id, amount: u64) -> MintQuote {
        let nonce = Hex(self.part(&[b"Tallow_Quote_v2", &id.0]));
        let pubkey = Some(Hex(self.key_for_nonce(nonce).public()));
        MintQuote { version: QuoteVersion::V2, amount, nonce, pubkey }
    }

    /// The quote that releases up to 0.6.0 gave the same deposit. Whoever knows it can mint it.
    pub(crate) fn unlocked_quote(&self, id: Id, amount: u64) -> MintQuote {
        let nonce = Hex(self.part(&[b"Tallow_Quote_v1", &id.0]));
        MintQuote { version: QuoteVersion::V2, amount, nonce, pubkey: None }
    }

    /// The key that signs the mint of a quote (NUT-20), if this seed has locked that quote.
    pub(crate) fn quote_key(&self, quote: &MintQuote) -> Option<SecretKey> {
        let pubkey = quote.pubkey?;
        Some(self.key_for_nonce(quote.nonce)).filter(|key| key.public() == pubkey.0)
    }

    fn key_for_nonce(&self, nonce: Hex<16>) -> SecretKey {
        self.key(&[b"Tallow_QuoteKey_v1", &nonce.0])
    }

    /// The nonce and the blinding factor of one coin of a token that is not on counters.
    pub(crate) fn token_secrets(&self, terms: &[u8], keyset: KeysetId, index: u8) -> [[u8; 32]; 2] {
        [0, 1].map(|part| self.derive(&[b"Tallow_Token_v1", terms, keyset.as_bytes(), &[index, part]]))
    }

    /// Encrypts what the words need to make such a token again.
    pub(crate) fn note_key(&self) -> [u8; 32] {
        self.derive(&[b"Tallow_PaymentNote_v1"])
    }

    fn part<const N: usize>(&self, parts: &[&[u8]]) -> [u8; N] {
        let bytes = self.derive(parts);
        std::array::from_fn(|index| bytes[index])
    }

    /// The key for new locks, and that of releases up to 0.3.0.
    ///
    /// A signature for a cheap coin that has a dear one's secret kills the dear one. The new key depends on the amount,
    /// so that even a wallet which has forgotten the payment cannot sign for coins of another value.
    fn keys_of_payment(&self, label: &[u8], invoice: Id, amount: u64) -> [SecretKey; 2] {
        [self.key(&[label, &invoice.0, &amount.to_be_bytes()]), self.key(&[label, &invoice.0])]
    }

    fn key(&self, parts: &[&[u8]]) -> SecretKey {
        SecretKey::new(&self.derive(parts)).expect("uniform bytes are a scalar")
    }

    fn derive(&self, parts: &[&[u8]]) -> [u8; 32] {
        let mac = Hmac::<Sha256>::new_from_slice(&self.0.0).expect("HMAC takes a key of any length");
        parts.iter().fold(mac, Mac::chain_update).finalize().into_bytes().into()
    }
}

/// Secret bytes that never repeat, even in a wallet that is restored or copied.
#[derive(Debug)]
pub(crate) struct Random {
    key: Seed,
    draws: u64,
}

impl Random {
    /// `entropy` and `opening` together must be new each time. The seed keeps the bytes secret even if `entropy` can be guessed.
    pub(crate) fn new(seed: &Seed, entropy: [u8; 32], opening: u64) -> Self {
        let halves = [0, 1].map(|half| seed.derive(&[b"Tallow_Random_v1", &entropy, &opening.to_be_bytes(), &[half]]));
        Self { key: Seed(Hex(std::array::from_fn(|index| halves[index / 32][index % 32]))), draws: 0 }
    }

    pub(crate) fn draw(&mut self) -> [u8; 32] {
        self.draws += 1;
        self.key.derive(&[&self.draws.to_be_bytes()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_are_those_that_other_wallets_derive() {
        // NUT-13's values for counter 3.
        let phrase =
            bip39::Mnemonic::parse("half depart obvious quality work element tank gorilla view sugar picture humble");
        let id = "015ba18a8adcd02e715a58358eb618da4a4b3791151a4bee5e968bb88406ccf76a".parse().unwrap();
        let secret = "094a2b6c63bfa7970bc09cda0e1cfc9cd3d7c619b8e98fabcfc60aea9e4963e5";
        let r: Hex<32> = "099ed70fc2f7ac769bc20b2a75cb662e80779827b7cc358981318643030577d0".parse().unwrap();
        let seed = Seed(Hex(phrase.unwrap().to_seed("")));
        let outputs = seed.outputs(id, (0..20).map(|counter| (counter, 1)));
        assert_eq!(outputs[3], Output::new(id, 1, secret.into(), r.0).with_source(Source::Counter(3)));
    }
}
