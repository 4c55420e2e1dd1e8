//! `/teller/SHOP`: turns a bank transfer into a token, and a token into a payout.
//!
//! The teller stores nothing, and has no way to a shop's wallet. It mints straight into the customer's token, and melts the
//! customer's own coins. Quotes and outputs follow from a [`Ticket`] that the customer keeps. So each call repeats the last one
//! exactly, and the bank gives the same answer.

use super::admission::rest_after;
use super::ticket::{Ticket, ticketless_payouts};
use super::{Public, pages};
use crate::bank::{heard, not_known_yet};
use crate::extract::{Input, Path};
use crate::lock;
use crate::problem::{Code, EXPIRED, FROZEN, Problem, Reply};
use crate::sales::check_size;
use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::Html;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::amount::{decimals, show};
use tallow_cashu::lock::Condition;
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::treasury::{
    ArchivedKeys, DESTINATION_BYTES_MAX, ExpiredKeysets, MeltQuote, MeltRequest, MintQuote, QuoteState,
};
use tallow_cashu::{KeysetId, RestoreRequest, StatusRequest, fee};
use tallow_protocol::Service;
use tallow_wallet::{Answer, Call, Client, Error, Failure, Keyset, KeysetInfo, check_sizes, find_token, unix_now};

/// How long to wait for the bank's terms, which only make a message more exact.
const INFO_PATIENCE: Duration = Duration::from_secs(2);

const START_AGAIN: &str = "The bank has not taken this token, and this link cannot order its payout. Start again.";
const SPENT: &str = "This token is already spent. If you have cashed it out before, open that payout's link. If the bank \
                     rejected that payout, your money waits there.";
const LOCKED: &str = "This token is locked to somebody's key, so the bank will not take it for now.";
const OTHER_LINK: &str = "Another link has made this money's token. Open that link.";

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

/// It has a ticket, and either an amount or the refund that a payout gave. The refund of a payout without a ticket needs none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopUp {
    ticket: Option<Ticket>,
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
        /// Some of them are, and not all.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        partly_spent: bool,
        /// Its coins have expired, so only the bank's treasury can turn it into money.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        expired: bool,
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
    /// Without one, the call can only repeat a payout of release 0.6.0 or earlier.
    ticket: Option<Ticket>,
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
    /// An earlier release ordered it, so its links have no ticket, and find only a token that was made without one.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    ticketless: bool,
    /// What would hold that payout up, in words for the customer.
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<Box<str>>,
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
    let amount = match (order.amount, order.refund) {
        (Some(amount @ 1..0x8000_0000_0000_0000), None) | (None, Some(MintQuote { amount, .. })) => amount,
        (Some(_), None) => return Err(Error::Amount.into()),
        _ => return Err(Code::InvalidRequest.because("give either `amount` or `refund`")),
    };
    let ticket = order.ticket.or(order.refund.as_ref().map(Ticket::of_unlocked));
    let ticket = ticket.filter(|ticket| order.refund.is_none_or(|refund| ticket.opens(&refund)));
    let ticket =
        ticket.ok_or_else(|| Code::InvalidRequest.because("give a `ticket`, which for a refund is its payout's"))?;
    let price = show(amount, &teller.unit);
    let look = move || match order.refund {
        Some(refund) => teller.progress(ticket, refund, "The payout was rejected, and your money is coming back."),
        None => teller.top_up(ticket, amount),
    };
    Ok(Json(TopUpView { price, progress: public.admission.teller.run(rest_after(0), look).await? }))
}

pub async fn payout(
    State(public): State<Arc<Public>>,
    teller: Teller,
    Input(order): Input<Payout>,
) -> Reply<Json<PayoutView>> {
    let token = check_size(find_token(&order.token).map_err(|error| Code::InvalidToken.because(error))?)?;
    check_sizes(token.coins.iter().map(|coin| (&coin.secret, &coin.witness)))?;
    if !MeltQuote::is_destination(&order.destination) {
        let message = format!("Write the account on one line, in {DESTINATION_BYTES_MAX} plain letters at most.");
        return Err(Problem::from(Error::Destination).saying(message));
    }
    let rest = rest_after(token.coins.len());
    let pay_out = move || teller.pay_out(Arc::unwrap_or_clone(token), &order);
    public.admission.teller.run(rest, pay_out).await.map(Json)
}

impl Teller {
    fn top_up(&self, ticket: Ticket, amount: u64) -> Reply<Progress> {
        let (quote, news) = (ticket.quote(amount), "The bank has your transfer.");
        // A customer of an earlier release may have paid the unlocked quote, or both. Then the tokens come one after the other.
        let progress = match self.progress(ticket, quote, news)? {
            ready @ Progress::Ready { collected: false, .. } => ready,
            Progress::Waiting { .. } => self.progress(ticket, ticket.unlocked_quote(amount), news)?,
            ended => match self.progress(ticket, ticket.unlocked_quote(amount), news) {
                Ok(ready @ Progress::Ready { collected: false, .. }) => ready,
                Err(doubt) if !doubt.is_refusal() => return Err(doubt),
                _ => ended,
            },
        };
        if !matches!(progress, Progress::Waiting { .. }) {
            return Ok(progress);
        }
        match self.restriction(Service::Deposits, amount) {
            Some(Problem { detail, message, .. }) => Err(Code::BankUnavailable
                .because(format!("pay nothing yet, since {detail}"))
                .saying(format!("Pay nothing yet. {}", message.unwrap_or_default()))),
            None => Ok(Progress::Waiting { reference: Some(quote.request().to_string()) }),
        }
    }

    /// Mints a quote that is paid. If that is held up, the customer is told the `news` that it is paid, and why it waits.
    fn progress(&self, ticket: Ticket, quote: MintQuote, news: &str) -> Reply<Progress> {
        let Answer::MintQuote(known) = heard(self.client.perform(&Call::MintQuote(quote)))? else {
            return Err(not_known_yet());
        };
        let (coins, expired) = match known.state {
            _ if known.cancelled => return Ok(Progress::Cancelled),
            QuoteState::Unpaid => return Ok(Progress::Waiting { reference: None }),
            QuoteState::Issued => self.restore(ticket, quote)?,
            QuoteState::Paid => self.mint(ticket, quote).map(|coins| (coins, false)).map_err(|doubt| {
                if doubt.is_refusal() {
                    return doubt;
                }
                // No limit holds up a mint, so this asks about the least amount, and hears only of a pause.
                let pause = self.restriction(Service::Deposits, 1);
                let why = pause.as_ref().and_then(|it| it.message.clone());
                let is_frozen = || self.keysets().is_ok_and(|all| all.iter().any(|it| it.active && it.frozen));
                let why = why.or_else(|| is_frozen().then(|| "The bank has frozen new coins for now.".into()));
                let why = why.unwrap_or_else(|| "The bank cannot make your token yet.".into());
                pause.unwrap_or(doubt).saying(format!("{news} {why}"))
            })?,
        };
        let spent = self.are_spent(secrets(&coins), None)?;
        let collected = !spent.contains(&false);
        let partly_spent = !collected && spent.contains(&true);
        let token =
            Token { mint: self.client.gateways()[0].clone(), unit: self.unit.clone(), memo: None, coins }.to_string();
        // The picture keeps the proofs too: without their blinding factors, the coins would not survive a revocation.
        Ok(Progress::Ready { qr: pages::qr(&token), token, collected, partly_spent, expired })
    }

    /// The money is owed whatever the bank says of one mint, so a refusal only leaves it to the next call. But after a
    /// revocation the bank mints no quote that lacks a key, and its operator must repay the money.
    fn mint(&self, ticket: Ticket, quote: MintQuote) -> Reply<Vec<Coin>> {
        let keyset = heard(self.client.active_keyset())?;
        let mint = ticket.mint(quote, keyset.info.id);
        let call = Call::Mint(ticket.request(quote, &mint));
        match self.client.perform(&call).into_result() {
            Ok(Answer::Swap(reply)) => mint.finish(&keyset, &reply.signatures).map_err(|_| not_known_yet()),
            Err(Failure::Refused(refusal)) if refusal.is(tallow_cashu::Code::PubkeyInvalid) => {
                let advice = format!("Ask it to repay you, and give it the reference {}.", quote.request());
                let problem = Code::InvalidRequest.because(format!("the bank refused: {refusal}"));
                Err(problem.saying(format!("The bank owes you this money, and cannot make a token of it. {advice}")))
            }
            _ => Err(not_known_yet()),
        }
    }

    /// Finds the coins of an earlier call, in whichever keyset was active then. Also returns whether they have expired.
    fn restore(&self, ticket: Ticket, quote: MintQuote) -> Reply<(Vec<Coin>, bool)> {
        // An earlier link to the same refund may have had no ticket.
        let tickets = [ticket].into_iter().chain(quote.pubkey.is_none().then(|| Ticket::of_unlocked(&quote)));
        let keysets = self.keysets()?;
        for info in &keysets {
            for mint in tickets.clone().map(|ticket| ticket.mint(quote, info.id)) {
                let call = Call::Restore(RestoreRequest { outputs: mint.request().outputs });
                if let Answer::Restore(reply) = heard(self.client.perform(&call))?
                    && !reply.signatures.is_empty()
                {
                    let keyset = heard(self.client.keyset(info.clone()))?;
                    let coins = mint.finish(&keyset, &reply.signatures).map_err(|_| not_known_yet())?;
                    return Ok((coins, info.expired));
                }
            }
        }
        // A locked quote has the same secrets in every keyset, so one query can spare a search of all the archived ones.
        let outputs = ticket.mint(quote, keysets.first().ok_or_else(not_known_yet)?.id).outputs;
        if !self.are_spent(outputs.iter().map(|output| &output.secret), None)?.contains(&false) {
            let spent = Code::TokenSpent.because("this money's token is spent");
            return Err(spent.saying("This money has been collected."));
        }
        let ExpiredKeysets { keysets: expired } = heard(self.client.call("/v1/keysets/expired", None))?;
        for id in expired.iter().rev().map(|it| it.id).filter(|id| keysets.iter().all(|listed| listed.id != *id)) {
            for ticket in tickets.clone() {
                if let Some(coins) = self.repeat_mint(ticket, quote, id)? {
                    return Ok((coins, true));
                }
            }
        }
        Err(Code::Untraced.because("another ticket has made this money's token").saying(OTHER_LINK))
    }

    /// The coins of a quote that is minted, if this ticket minted it in this archived keyset. The bank restores no output of
    /// such a keyset, but its books keep every mint for ever, so it still answers the retry.
    fn repeat_mint(&self, ticket: Ticket, quote: MintQuote, id: KeysetId) -> Reply<Option<Vec<Coin>>> {
        let mint = ticket.mint(quote, id);
        let signatures = match self.client.perform(&Call::Mint(ticket.request(quote, &mint))).into_result() {
            Ok(Answer::Swap(reply)) => reply.signatures,
            Err(Failure::Refused(_)) => return Ok(None),
            _ => return Err(not_known_yet()),
        };
        let ArchivedKeys { keys } = heard(self.client.call(&format!("/v1/keys/archived/{id}"), None))?;
        // Unblinding reads only the id and the keys.
        let info = KeysetInfo {
            id,
            unit: self.unit.clone(),
            active: false,
            input_fee_ppk: 0,
            final_expiry: None,
            frozen: false,
            expired: true,
            revoked: false,
            issuing: false,
            generation: 0,
        };
        mint.finish(&Keyset { info, keys }, &signatures).map(Some).map_err(|_| not_known_yet())
    }

    /// The pause or the limit that this amount would meet now. The bank's own text has bare numbers, so the sentence for the
    /// customer comes from its terms.
    fn restriction(&self, service: Service, amount: u64) -> Option<Problem> {
        let (why, nut, what) = match service {
            Service::Deposits => (self.client.restriction_on_deposit(amount, &self.unit)?, "4", "top-ups"),
            _ => (self.client.restriction_on_payout(amount, &self.unit)?, "5", "payouts"),
        };
        let info = self.client.attempt("/v1/info", None, INFO_PATIENCE).ok();
        let info: Value = info.and_then(|(_, body)| serde_json::from_slice(&body).ok()).unwrap_or_default();
        let terms = &info["nuts"][nut];
        let message = match terms["methods"][0]["max_amount"].as_u64() {
            Some(most) if amount > most => {
                format!("That is above the bank's limit. The most is {}.", show(most, &self.unit))
            }
            _ if terms["disabled"] == true => format!("The bank has paused {what}."),
            _ => format!("The bank is holding up {what} for now."),
        };
        Some(Code::BankUnavailable.because(format!("the bank says {why}")).saying(message))
    }

    /// Asks in each coin's own keyset, since another may have spent the same secret. The ids must be whole.
    fn has_spent_coin(&self, coins: &[Coin]) -> Reply<bool> {
        let mut rest = coins.to_vec();
        while let Some(id) = rest.first().map(|coin| coin.id) {
            let of_keyset = Vec::from_iter(rest.extract_if(.., |coin| coin.id == id));
            if self.are_spent(secrets(&of_keyset), Some(id))?.contains(&true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn are_spent<'a>(&self, secrets: impl Iterator<Item = &'a String>, keyset: Option<KeysetId>) -> Reply<Vec<bool>> {
        let ys = tallow_wallet::serials(secrets);
        let spends = heard(self.client.status(&StatusRequest { ys, keyset, receipts: false }))?;
        Ok(spends.iter().map(Option::is_some).collect())
    }

    /// A list that is known to lack none.
    fn keysets(&self) -> Reply<Vec<KeysetInfo>> {
        match heard(self.client.perform(&Call::Keysets))? {
            Answer::Keysets(keysets) => Ok(keysets),
            _ => Err(not_known_yet()),
        }
    }

    fn pay_out(&self, mut token: Token, order: &Payout) -> Reply<PayoutView> {
        let keysets = self.keysets()?;
        if let Err(error) = token.resolve(&keysets.iter().map(|info| info.id).collect::<Vec<_>>()) {
            // The list lacks archived keysets, and this very payout may have spent coins of one.
            return Err(if self.are_spent(secrets(&token.coins), None)?.contains(&true) {
                Code::Untraced.because("the token is spent, and the bank no longer knows whether this payout did that")
            } else {
                Error::Token(error).into()
            });
        }
        token.coins.sort_by(|a, b| a.secret.cmp(&b.secret));
        let keyset_of = |coin: &Coin| keysets.iter().find(|info| info.id == coin.id);
        let fee = fee(token.coins.iter().filter_map(keyset_of).map(|info| info.input_fee_ppk));
        let amount = match u64::try_from(token.amount().saturating_sub(fee)) {
            Ok(0) => {
                let problem = Problem::from(Error::Coins("it is worth no more than the bank's fee"));
                return Err(problem.saying("This token is worth no more than the bank's fee."));
            }
            Ok(amount) if amount < 1 << 63 => amount,
            _ => return Err(Error::Amount.into()),
        };
        let (price, first) = (show(amount, &self.unit), &token.coins[0]);
        let own = order.ticket.map(|ticket| ticket.payout(first, amount, &order.destination));
        let hindrance = || match token.coins.iter().filter_map(keyset_of).any(|info| info.frozen) {
            true => Some(Code::BankUnavailable.because("the bank has frozen the token's coins").saying(FROZEN)),
            false if token.coins.iter().any(is_locked) => {
                Some(Code::BankUnavailable.because("the token is locked, and has no witness").saying(LOCKED))
            }
            false => self.restriction(Service::Payouts, amount),
        };
        // The melt of a spent coin orders nothing, and tells whether this payout has spent it.
        if (order.preview || own.is_none()) && !self.has_spent_coin(&token.coins)? {
            let no_ticket = || Code::InvalidRequest.because("a new payout needs a `ticket`").saying(START_AGAIN);
            let (_, refund) = own.ok_or_else(no_ticket)?;
            let message = hindrance().and_then(|it| it.message);
            return Ok(PayoutView { amount, price, refund, unspent: true, ticketless: false, message });
        }
        let input = |coin: &Coin| match coin.recoup().filter(|_| keyset_of(coin).is_some_and(|info| info.revoked)) {
            Some(backing) => tallow_cashu::Proof { backing, ..coin.to_input() },
            None => coin.to_input(),
        };
        // The later quotes are tried only once a coin is known to be spent, so none of them can order a new payout.
        let own = own.map(|(quote, refund)| (quote, Some(refund)));
        for (quote, refund) in own.into_iter().chain(ticketless_payouts(first, amount, &order.destination)) {
            let inputs = token.coins.iter().map(input).collect();
            match self.client.perform(&Call::Melt(MeltRequest { quote, inputs, outputs: None })).into_result() {
                Ok(Answer::MeltQuote(melted)) => {
                    let refund = melted.refund.or(refund).ok_or_else(not_known_yet)?;
                    let ticketless = refund.pubkey.is_none();
                    return Ok(PayoutView { amount, price, refund, unspent: false, ticketless, message: None });
                }
                Err(Failure::Refused(refusal)) if refusal.is(tallow_cashu::Code::AlreadySpent) => {}
                // A revocation came after the list, so coins were sent without the blinding factors that they now need.
                Err(Failure::Refused(refusal))
                    if refusal.is(tallow_cashu::Code::KeysetRevoked)
                        && revoked(&self.keysets()?) != revoked(&keysets) =>
                {
                    return Err(not_known_yet());
                }
                Err(Failure::Refused(refusal)) => {
                    let problem = Code::InvalidToken.because(format!("the bank refused: {refusal}"));
                    return Err(if refusal.is(tallow_cashu::Code::KeysetExpired) {
                        problem.saying(EXPIRED)
                    } else {
                        problem
                    });
                }
                _ => return Err(hindrance().unwrap_or_else(not_known_yet)),
            }
        }
        Err(Code::TokenSpent.because("the token is already spent").saying(SPENT))
    }
}

fn secrets(coins: &[Coin]) -> impl Iterator<Item = &String> {
    coins.iter().map(|coin| &coin.secret)
}

/// Whether the bank would want a signature that the coin lacks.
fn is_locked(coin: &Coin) -> bool {
    let holds = |lock: Condition| lock.locktime.is_none_or(|last| last >= unix_now());
    coin.witness.is_none() && Condition::parse(&coin.secret).ok().flatten().is_some_and(holds)
}

fn revoked(keysets: &[KeysetInfo]) -> Vec<KeysetId> {
    keysets.iter().filter(|info| info.revoked).map(|info| info.id).collect()
}
