//! `/teller/SHOP`: turns a bank transfer into a token, and a token into a payout.
//!
//! The teller stores nothing, and has no way to a shop's wallet. It mints straight into the customer's token, and melts the
//! customer's own coins. A top-up's quote and outputs are derived from a ticket that the customer keeps, and a payout's
//! quote from its token. So each call repeats the last one exactly, and the bank gives the same answer.

use super::admission::rest_after;
use super::{Public, pages};
use crate::bank::{heard, not_known_yet};
use crate::extract::{Input, Path};
use crate::link::hmac;
use crate::lock;
use crate::problem::{Code, Problem, Reply};
use crate::sales::check_size;
use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::Html;
use hmac::Mac;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::sync::Arc;
use tallow_cashu::amount::{decimals, show};
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::treasury::{MeltQuote, MeltRequest, MintQuote, MintRequest, QuoteState, QuoteVersion};
use tallow_cashu::{Hex, KeysetId, RestoreRequest, StatusRequest, fee};
use tallow_wallet::{Answer, Call, Client, Error, Failure, Output, Swap, check_sizes, find_token};

/// A shop's teller, if its operator has opened one.
pub struct Teller {
    name: Arc<str>,
    unit: String,
    instructions: String,
    client: Arc<Client>,
}

impl FromRequestParts<Arc<Public>> for Teller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, public: &Arc<Public>) -> Reply<Self> {
        let Path(name): Path<String> = Path::from_request_parts(parts, public).await?;
        let teller = public.server.merchant.shop(&name).and_then(|shop| {
            let (instructions, client) = (lock(&shop.profile).teller.clone()?, shop.partition.bank.client());
            Some(Self { name: shop.name.clone(), unit: shop.unit.clone(), instructions, client })
        });
        teller.ok_or_else(|| super::perhaps_lost("teller"))
    }
}

/// It has an amount and a ticket, or the refund that a payout gave.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopUp {
    ticket: Option<Hex<32>>,
    amount: Option<u64>,
    refund: Option<MintQuote>,
}

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum Progress {
    Waiting {
        /// No transfer pays a refund, so that has none.
        #[serde(skip_serializing_if = "Option::is_none")]
        reference: Option<String>,
    },
    Ready {
        token: String,
        qr: Option<String>,
        /// All of its coins are spent.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        collected: bool,
    },
    Cancelled,
}

#[derive(Serialize)]
pub struct TopUpView {
    price: String,
    #[serde(flatten)]
    progress: Progress,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payout {
    token: String,
    destination: String,
    /// Tells what the payout is or would be, and orders none.
    #[serde(default)]
    preview: bool,
}

#[derive(Serialize)]
pub struct PayoutView {
    amount: u64,
    price: String,
    refund: MintQuote,
    /// A preview has found the token unspent.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unspent: bool,
}

/// The page itself tells a person that a link is wrong.
pub async fn page(teller: Reply<Teller>) -> (StatusCode, Html<&'static str>) {
    (teller.map_or(StatusCode::NOT_FOUND, |_| StatusCode::OK), Html(pages::TELLER))
}

pub async fn terms(teller: Reply<Teller>) -> Reply<Json<Value>> {
    let Teller { name, unit, instructions, .. } = teller.map_err(|problem| Code::NotFound.because(problem))?;
    Ok(Json(json!({ "shop": *name, "unit": unit, "decimals": decimals(&unit), "instructions": instructions })))
}

pub async fn top_up(
    State(public): State<Arc<Public>>,
    teller: Teller,
    Input(order): Input<TopUp>,
) -> Reply<Json<TopUpView>> {
    let ticket = match (order.ticket, order.refund) {
        (Some(ticket), _) => ticket,
        // Whoever knows a refund can mint it anyway. So every link of one payout leads to the same coins.
        (None, Some(refund)) => Hex(derive(&refund.nonce.0, "Tallow_TellerRefund_v1")),
        (None, None) => return Err(Code::InvalidRequest.because("a top-up needs a `ticket`")),
    };
    let quote = match (order.amount, order.refund) {
        (Some(amount @ 1..0x8000_0000_0000_0000), None) => {
            let nonce = nonce(&ticket.0, &format!("Tallow_TellerQuote_v1 {amount}"));
            MintQuote { version: QuoteVersion::V2, amount, nonce, pubkey: None }
        }
        (Some(_), None) => return Err(Error::Amount.into()),
        (None, Some(refund)) => refund,
        _ => return Err(Code::InvalidRequest.because("give either `amount` or `refund`")),
    };
    let price = show(quote.amount, &teller.unit);
    let progress = public
        .admission
        .teller
        .run(rest_after(0), move || teller.top_up(ticket, quote, order.refund.is_some()))
        .await?;
    Ok(Json(TopUpView { price, progress }))
}

pub async fn payout(
    State(public): State<Arc<Public>>,
    teller: Teller,
    Input(order): Input<Payout>,
) -> Reply<Json<PayoutView>> {
    let token = check_size(find_token(&order.token).map_err(|error| Code::InvalidToken.because(error))?)?;
    check_sizes(token.coins.iter().map(|coin| (&coin.secret, &coin.witness)))?;
    if !MeltQuote::is_destination(&order.destination) {
        return Err(Error::Destination.into());
    }
    let rest = rest_after(token.coins.len());
    let pay_out = move || teller.pay_out(Arc::unwrap_or_clone(token), order.destination, order.preview);
    public.admission.teller.run(rest, pay_out).await.map(Json)
}

fn derive(secret: &[u8], purpose: &str) -> [u8; 32] {
    hmac(secret).chain_update(purpose).finalize().into_bytes().into()
}

fn nonce(secret: &[u8], purpose: &str) -> Hex<16> {
    let bytes = derive(secret, purpose);
    Hex(std::array::from_fn(|index| bytes[index]))
}

/// The bank sees the quote, so the outputs must come from the ticket.
fn mint_of(ticket: Hex<32>, quote: MintQuote, keyset: KeysetId) -> Swap {
    let mut count = 0;
    let draw = || {
        count += 1;
        derive(&ticket.0, &format!("Tallow_TellerOutput_v1 {quote} {keyset} {count}"))
    };
    Swap::new(Vec::new(), Output::split(keyset, quote.amount, draw))
}

impl Teller {
    fn top_up(&self, ticket: Hex<32>, quote: MintQuote, is_refund: bool) -> Reply<Progress> {
        let Answer::MintQuote(known) = heard(self.client.perform(&Call::MintQuote(quote)))? else {
            return Err(not_known_yet());
        };
        let coins = match known.state {
            _ if known.cancelled => return Ok(Progress::Cancelled),
            QuoteState::Paid => self.mint(ticket, quote)?,
            QuoteState::Issued => self.restore(ticket, quote)?,
            _ if is_refund => return Ok(Progress::Waiting { reference: None }),
            _ if let Some(why) = self.client.restriction_on_deposit(quote.amount, &self.unit) => {
                return Err(Code::BankUnavailable.because(format!("pay nothing yet, since the bank says {why}")));
            }
            _ => return Ok(Progress::Waiting { reference: Some(quote.request().to_string()) }),
        };
        let collected = !self.are_spent(&coins, None)?.contains(&false);
        let token =
            Token { mint: self.client.gateways()[0].clone(), unit: self.unit.clone(), memo: None, coins }.to_string();
        // The picture keeps the proofs too: without their blinding factors, the coins would not survive a revocation.
        Ok(Progress::Ready { qr: pages::qr(&token), token, collected })
    }

    /// The money is owed whatever the bank says of one mint, so a refusal only leaves it to the next call.
    fn mint(&self, ticket: Hex<32>, quote: MintQuote) -> Reply<Vec<Coin>> {
        let keyset = heard(self.client.active_keyset())?;
        let mint = mint_of(ticket, quote, keyset.info.id);
        let call = Call::Mint(MintRequest { quote, outputs: mint.request().outputs, signature: None });
        let Answer::Swap(reply) = heard(self.client.perform(&call))? else { return Err(not_known_yet()) };
        mint.finish(&keyset, &reply.signatures).map_err(|_| not_known_yet())
    }

    /// Finds the coins of an earlier call, in whichever keyset was active then, unless that has expired.
    fn restore(&self, ticket: Hex<32>, quote: MintQuote) -> Reply<Vec<Coin>> {
        for info in self.keysets()?.into_iter().filter(|info| !info.expired) {
            let mint = mint_of(ticket, quote, info.id);
            let call = Call::Restore(RestoreRequest { outputs: mint.request().outputs });
            if let Answer::Restore(reply) = heard(self.client.perform(&call))?
                && !reply.signatures.is_empty()
            {
                return mint.finish(&heard(self.client.keyset(info))?, &reply.signatures).map_err(|_| not_known_yet());
            }
        }
        Err(Code::TokenSpent.because("this money was collected with another ticket, or has expired"))
    }

    /// Asks in each coin's own keyset, since another may have spent the same secret. The ids must be whole.
    fn has_spent_coin(&self, coins: &[Coin]) -> Reply<bool> {
        let mut rest = coins.to_vec();
        while let Some(id) = rest.first().map(|coin| coin.id) {
            let of_keyset = Vec::from_iter(rest.extract_if(.., |coin| coin.id == id));
            if self.are_spent(&of_keyset, Some(id))?.contains(&true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn are_spent(&self, coins: &[Coin], keyset: Option<KeysetId>) -> Reply<Vec<bool>> {
        let ys = tallow_wallet::serials(coins.iter().map(|coin| &coin.secret));
        let spends = heard(self.client.status(&StatusRequest { ys, keyset, receipts: false }))?;
        Ok(spends.iter().map(Option::is_some).collect())
    }

    /// A list that is known to lack none.
    fn keysets(&self) -> Reply<Vec<tallow_wallet::KeysetInfo>> {
        match heard(self.client.perform(&Call::Keysets))? {
            Answer::Keysets(keysets) => Ok(keysets),
            _ => Err(not_known_yet()),
        }
    }

    fn pay_out(&self, mut token: Token, destination: String, is_preview: bool) -> Reply<PayoutView> {
        let keysets = self.keysets()?;
        if let Err(error) = token.resolve(&keysets.iter().map(|info| info.id).collect::<Vec<_>>()) {
            // The list lacks archived keysets, and this very payout may have spent coins of one.
            return Err(if self.are_spent(&token.coins, None)?.contains(&true) {
                Code::Untraced.because("the token is spent, and the bank no longer knows whether this payout did that")
            } else {
                Error::Token(error).into()
            });
        }
        token.coins.sort_by(|a, b| a.secret.cmp(&b.secret));
        let keyset_of = |coin: &Coin| keysets.iter().find(|info| info.id == coin.id);
        let fee = fee(token.coins.iter().filter_map(keyset_of).map(|info| info.input_fee_ppk));
        let amount = match u64::try_from(token.amount().saturating_sub(fee)) {
            Ok(0) => return Err(Error::Coins("it is worth no more than the bank's fee").into()),
            Ok(amount) if amount < 1 << 63 => amount,
            _ => return Err(Error::Amount.into()),
        };
        let password = nonce(token.coins[0].secret.as_bytes(), "Tallow_TellerPayout_v1");
        let quote = MeltQuote::with_password(amount, destination.clone(), password);
        let (price, refund) = (show(amount, &self.unit), quote.refund(password));
        // The melt of a spent coin orders nothing, and tells whether this payout has spent it.
        if is_preview && !self.has_spent_coin(&token.coins)? {
            return Ok(PayoutView { amount, price, refund, unspent: true });
        }
        let input = |coin: &Coin| match coin.recoup().filter(|_| keyset_of(coin).is_some_and(|info| info.revoked)) {
            Some(backing) => tallow_cashu::Proof { backing, ..coin.to_input() },
            None => coin.to_input(),
        };
        let melt = |quote| {
            let inputs = token.coins.iter().map(input).collect();
            self.client.perform(&Call::Melt(MeltRequest { quote, inputs, outputs: None })).into_result()
        };
        let melted = match melt(quote) {
            // Release 0.5.0 may have melted it, under the quote that it derived.
            Err(Failure::Refused(refusal)) if refusal.is(tallow_cashu::Code::AlreadySpent) => {
                melt(MeltQuote { amount, nonce: password, destination })
            }
            melted => melted,
        };
        match melted {
            Ok(Answer::MeltQuote(melted)) => {
                Ok(PayoutView { amount, price, refund: melted.refund.unwrap_or(refund), unspent: false })
            }
            Err(Failure::Refused(refusal)) if refusal.is(tallow_cashu::Code::AlreadySpent) => {
                Err(Code::TokenSpent.because("the token is already spent"))
            }
            Err(Failure::Refused(refusal)) => Err(Code::InvalidToken.because(format!("the bank refused: {refusal}"))),
            _ if let Some(why) = self.client.restriction_on_payout(amount, &self.unit) => {
                Err(Code::BankUnavailable.because(format!("the bank says {why}")))
            }
            _ => Err(not_known_yet()),
        }
    }
}
