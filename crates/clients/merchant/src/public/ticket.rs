//! What the teller derives from a customer's ticket, so that it stores nothing and each call repeats the last one exactly.
//!
//! Gateways and proxies see quotes, melts and outputs, but never the ticket. So every quote is locked to a key that follows
//! from the ticket (NUT-20), and a quote alone collects no money. Links last for ever, so these derivations never change.

use crate::link::hmac;
use hmac::Mac;
use serde::Deserialize;
use tallow_cashu::token::Coin;
use tallow_cashu::treasury::{MeltQuote, MintQuote, MintRequest, QuoteVersion};
use tallow_cashu::{Hex, KeysetId, Point};
use tallow_curve::schnorr::SecretKey;
use tallow_wallet::{Output, Swap};

/// Random bytes that only the customer keeps.
#[derive(Clone, Copy, Deserialize)]
pub struct Ticket(Hex<32>);

fn derive(secret: &[u8], purpose: &str) -> [u8; 32] {
    hmac(secret).chain_update(purpose).finalize().into_bytes().into()
}

fn nonce(secret: &[u8], purpose: &str) -> Hex<16> {
    let bytes = derive(secret, purpose);
    Hex(std::array::from_fn(|index| bytes[index]))
}

impl Ticket {
    /// Stands in for the ticket of a payout that had none. Whoever knows such a refund can mint it anyway.
    pub fn of_unlocked(refund: &MintQuote) -> Self {
        Self(Hex(derive(&refund.nonce.0, "Tallow_TellerRefund_v1")))
    }

    /// Each quote has a key of its own, or the bank could link them.
    fn key(self, nonce: Hex<16>) -> SecretKey {
        SecretKey::new(&derive(&self.0.0, &format!("Tallow_TellerKey_v1 {nonce}"))).expect("uniform bytes are a scalar")
    }

    fn pubkey(self, nonce: Hex<16>) -> Point {
        Hex(self.key(nonce).public())
    }

    /// Whether this ticket can mint the quote.
    pub fn opens(self, quote: &MintQuote) -> bool {
        quote.pubkey.is_none_or(|pubkey| pubkey == self.pubkey(quote.nonce))
    }

    /// The quote of a top-up.
    pub fn quote(self, amount: u64) -> MintQuote {
        let nonce = nonce(&self.0.0, &format!("Tallow_TellerQuote_v2 {amount}"));
        MintQuote { version: QuoteVersion::V2, amount, nonce, pubkey: Some(self.pubkey(nonce)) }
    }

    /// The quote that releases up to 0.6.0 gave the same top-up. A transfer may still cite its reference.
    pub fn unlocked_quote(self, amount: u64) -> MintQuote {
        let nonce = nonce(&self.0.0, &format!("Tallow_TellerQuote_v1 {amount}"));
        MintQuote { version: QuoteVersion::V2, amount, nonce, pubkey: None }
    }

    /// The outputs of a quote's mint.
    ///
    /// A mint's signature does not cover its keyset, so whoever carries it past a change of keyset can move the outputs to the
    /// new one. A locked quote therefore has the same secrets in every keyset, and a restore finds them wherever they went.
    pub fn mint(self, quote: MintQuote, keyset: KeysetId) -> Swap {
        let purpose = match quote.pubkey {
            Some(_) => format!("Tallow_TellerOutput_v2 {quote}"),
            None => format!("Tallow_TellerOutput_v1 {quote} {keyset}"),
        };
        let mut count = 0;
        let draw = || {
            count += 1;
            derive(&self.0.0, &format!("{purpose} {count}"))
        };
        Swap::new(Vec::new(), Output::split(keyset, quote.amount, draw))
    }

    /// The request for that mint, signed if the quote is locked.
    pub fn request(self, quote: MintQuote, mint: &Swap) -> MintRequest {
        mint.mint_request(quote, quote.pubkey.map(|_| self.key(quote.nonce)).as_ref())
    }

    /// The quote of a payout, and its refund. `first` is the token's coin with the least secret.
    pub fn payout(self, first: &Coin, amount: u64, destination: &str) -> (MeltQuote, MintQuote) {
        let password = nonce(&self.0.0, &format!("Tallow_TellerPayout_v2 {}", first.secret));
        let pubkey = self.pubkey(password);
        let quote = MeltQuote::with_key(amount, destination.into(), password, pubkey);
        let refund = MintQuote { pubkey: Some(pubkey), ..quote.refund(password) };
        (quote, refund)
    }
}

/// The quotes that releases 0.6.0 and 0.5.0 derived from the token alone. The bank's answer has the refund of the second.
pub fn ticketless_payouts(first: &Coin, amount: u64, destination: &str) -> [(MeltQuote, Option<MintQuote>); 2] {
    let password = nonce(first.secret.as_bytes(), "Tallow_TellerPayout_v1");
    let quote = MeltQuote::with_password(amount, destination.into(), password);
    let refund = quote.refund(password);
    [(quote, Some(refund)), (MeltQuote { amount, nonce: password, destination: destination.into() }, None)]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No bank melts such a quote anew, so only its derivation can be checked (assay-4).
    #[test]
    fn the_quote_of_release_0_5_0_has_the_hash_of_the_first_secret_as_its_nonce() {
        let (id, c) = ("00aaaaaaaaaaaaaa".parse().unwrap(), Hex([2; 33]));
        let coin = Coin { id, amount: 8, secret: "a".into(), c, dleq: None, witness: None };
        let [_, (quote, _)] = ticketless_payouts(&coin, 8, "account 7");
        assert_eq!(
            quote,
            MeltQuote {
                amount: 8,
                nonce: "f5068ad6bf0befa2346b3de7a71bec94".parse().unwrap(),
                destination: "account 7".into()
            }
        );
    }

    #[test]
    fn a_locked_quote_has_the_same_blinded_outputs_in_every_keyset() {
        let ticket = Ticket(Hex([7; 32]));
        let [signed, moved] = ["00aaaaaaaaaaaaaa", "00bbbbbbbbbbbbbb"].map(|keyset| {
            let mint = ticket.mint(ticket.quote(21), keyset.parse().unwrap());
            Vec::from_iter(mint.outputs.iter().map(|output| (output.message.amount, output.message.b)))
        });
        assert_eq!((signed.len(), &signed), (3, &moved));
    }
}
