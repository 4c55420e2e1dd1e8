//! `/pay/SHOP/LINK`: an order's checkout page, and where its payment request has wallets post (NUT-18).

use super::{Public, pages};
use crate::api::CHECK_PATIENCE;
use crate::bank::not_known_yet;
use crate::extract::{self, Path, trust};
use crate::link::Link;
use crate::problem::{Code, Problem, Reply};
use crate::sales::{
    Naming, OrderRef, Snapshot, State as OrderState, check_size, no_order, order_lost, respond, untraced,
};
use crate::shop::{PATIENCE, Seen};
use axum::Json;
use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{Html, IntoResponse, Response};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::amount::show;
use tallow_cashu::lock::Condition;
use tallow_cashu::request::{PaymentPayload, PaymentRequest};
use tallow_cashu::token::Token;
use tallow_wallet::{Fate, Id, Key, Reason, Shop, find_token};
use tokio::sync::oneshot;

/// Bech32m's own limit, past which stock wallets cannot read a compact request.
const COMPACT_LETTERS_MAX: usize = 1023;

/// The order whose link is in the path.
pub struct Linked(OrderRef, Link);

impl FromRequestParts<Arc<Public>> for Linked {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, public: &Arc<Public>) -> Reply<Self> {
        let Path((shop, link)): Path<(String, String)> = Path::from_request_parts(parts, public).await?;
        let shop = public.server.merchant.shop(&shop).ok_or_else(|| super::perhaps_lost("shop"))?;
        let link = shop.links.read(&link).ok_or_else(no_order)?;
        trust(parts);
        Ok(Self(OrderRef { shop, public_url: public.server.public_url.clone(), name: Naming::ByLink(link) }, link))
    }
}

/// Where an order stands, as its payer needs to know it.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    /// No token has come.
    Unpaid,
    /// No token has come here, and the bank has yet to confirm that none came to a lost copy of the server.
    Unchecked,
    /// A token is with the bank.
    Confirming,
    Paid,
    Expired,
}

/// What a payer may know of an order. That leaves out the shop's id for it.
#[derive(Serialize)]
pub struct Checkout {
    shop: String,
    state: OrderState,
    stage: Stage,
    pending: bool,
    /// Why the last token that was refused for it was refused.
    refused: Option<Code>,
    amount: u64,
    /// The amount at its value, with its unit.
    price: String,
    /// The same with the bank's fee, which is what a token should be worth.
    due: String,
    memo: Option<String>,
    expires_at: Option<u64>,
    return_url: Option<String>,
    request: Option<String>,
}

fn view(order: &OrderRef, snapshot: Snapshot, refused: Option<Code>) -> Checkout {
    Checkout {
        shop: order.shop.name.to_string(),
        state: snapshot.state,
        stage: match snapshot.state {
            OrderState::Paid => Stage::Paid,
            OrderState::Expired => Stage::Expired,
            OrderState::Open if snapshot.is_pending => Stage::Confirming,
            OrderState::Open if snapshot.is_unconfirmed => Stage::Unchecked,
            OrderState::Open => Stage::Unpaid,
        },
        pending: snapshot.is_pending || snapshot.is_unconfirmed,
        refused: refused.filter(|_| snapshot.state == OrderState::Open),
        amount: snapshot.invoice.amount,
        price: show(snapshot.invoice.amount, &order.shop.unit),
        due: show(snapshot.due, &order.shop.unit),
        memo: snapshot.invoice.memo,
        expires_at: snapshot.expires_at,
        return_url: snapshot.return_url,
        request: Some(snapshot.request.to_string()),
    }
}

/// The page itself tells a person that a link is wrong.
pub async fn page(linked: Reply<Linked>) -> impl IntoResponse {
    (linked.map_or(StatusCode::NOT_FOUND, |_| StatusCode::OK), Html(pages::CHECKOUT))
}

async fn read(public: &Public, order: &OrderRef) -> Reply<Snapshot> {
    let (place, this) = (public.admission.reads.enter().await?, order.clone());
    // The place goes with the work, so that a client cannot queue more of that by going away.
    order.shop.read(move |shop| (this.snapshot(shop), &place).0).await
}

pub async fn state(State(public): State<Arc<Public>>, linked: Linked) -> Reply<Json<Checkout>> {
    let mut snapshot = read(&public, &linked.0).await;
    // The shop's own calls have the bank asked too, and that moment should not alarm a payer.
    if snapshot.as_ref().is_ok_and(|it| it.is_unconfirmed && !it.is_pending) {
        let (this, key) = (linked.0.clone(), Key::In(linked.1.id));
        let look = move |shop: &mut Shop| this.snapshot(shop).map(|it| Seen::new(!it.is_unconfirmed, it));
        snapshot = linked.0.shop.watch(Some(key), CHECK_PATIENCE, look).await;
    }
    match snapshot {
        Ok(snapshot) => Ok(Json(view(&linked.0, snapshot, public.admission.last_refusal(linked.1.id)))),
        Err(problem) => if_lost(problem, public, linked, None).await.map(Json),
    }
}

/// Answers from the bank's records, if the `problem` is that the shop's own lack the link's order.
async fn if_lost(
    problem: Problem,
    public: Arc<Public>,
    Linked(order, link): Linked,
    token: Option<Arc<Token>>,
) -> Reply<Checkout> {
    if !matches!(problem.code, Code::OrderLost | Code::OtherTerms) {
        return Err(problem);
    }
    let (place, shop, has_token) = (public.admission.lost.enter().await?, order.shop.clone(), token.is_some());
    // The place goes with the work, so that a client cannot start more of that by going away.
    let fate = tokio::spawn(async move { (order.trace(link, token).await, place).0 }).await;
    let (state, stage) = match fate.ok().and_then(Result::ok).ok_or_else(order_lost)? {
        Fate::Paid if has_token => return Err((&Reason::SalePaid).into()),
        Fate::Expired if has_token => return Err((&Reason::TooLate).into()),
        Fate::Paid | Fate::PaidByToken => (OrderState::Paid, Stage::Paid),
        Fate::Expired => (OrderState::Expired, Stage::Expired),
        Fate::Unpaid => return Err(problem),
        Fate::Forgotten => return Err(untraced()),
    };
    Ok(Checkout {
        shop: shop.name.to_string(),
        state,
        stage,
        pending: false,
        refused: None,
        amount: link.amount,
        price: show(link.amount, &shop.unit),
        due: show(link.amount, &shop.unit),
        memo: None,
        expires_at: link.expires_at,
        return_url: None,
        request: None,
    })
}

fn scannable(request: &PaymentRequest) -> String {
    request.to_compact().filter(|it| it.len() <= COMPACT_LETTERS_MAX).unwrap_or_else(|| request.to_string())
}

pub async fn qr(State(public): State<Arc<Public>>, Linked(order, _): Linked) -> Reply<impl IntoResponse> {
    let request = read(&public, &order).await?.request;
    let draw = move || pages::qr(&scannable(&request)).ok_or_else(|| Code::TooLarge.because("it fits no QR code"));
    Ok(([(CONTENT_TYPE, "image/svg+xml")], public.admission.pictures.run(Duration::ZERO, draw).await?))
}

/// A wallet's payload, or whatever a person has pasted with a token in it. Also says whether to refuse too large a token.
fn read_payment(body: &[u8], order: Id) -> Reply<(Token, bool)> {
    #[derive(Deserialize)]
    struct Pasted {
        token: String,
        #[serde(default)]
        exact: bool,
    }
    let pasted = serde_json::from_slice::<Pasted>(body).ok();
    let find = |error| find_token(&pasted.as_ref().ok_or(error)?.token);
    let token = match PaymentPayload::parse(body) {
        Ok(PaymentPayload { id: Some(id), .. }) if id != order.to_string() => {
            Err(Code::WrongOrder.because("the payment has the id of another request"))
        }
        payload => payload.map(|it| it.token).or_else(find).map_err(|error| Code::InvalidToken.because(error)),
    }?;
    Ok((token, pasted.is_some_and(|it| it.exact)))
}

pub async fn pay(State(public): State<Arc<Public>>, linked: Linked, body: Body) -> Reply<Response> {
    let (token, is_exact) = read_payment(&extract::bytes(body).await?, linked.1.id)?;
    let token = check_size(token)?;
    let payment = async {
        if is_exact {
            refuse_excess(&linked.0.shop.unit, &read(&public, &linked.0).await?, &token)?;
        }
        hand_in(public.clone(), linked.0.clone(), linked.1.id, token.clone()).await
    };
    match payment.await {
        Err(problem) => match if_lost(problem, public, linked, Some(token.clone())).await {
            Ok(checkout) => Ok(respond(true, checkout)),
            Err(problem) => Err(handing_back(problem, &token)),
        },
        response => response,
    }
}

fn refuse_excess(unit: &str, order: &Snapshot, token: &Token) -> Reply<()> {
    let (worth, price) = (token.amount(), u128::from(order.invoice.amount));
    if order.state != OrderState::Open || token.unit != unit || worth <= order.due.into() {
        return Ok(());
    }
    // Its payer may have agreed before, in which case this very token may have paid.
    if order.is_pending || order.is_unconfirmed {
        return Err(not_known_yet());
    }
    let (worth, excess) = (show(worth, unit), show(worth - price, unit));
    let excess = format!("worth {worth}, which is {excess} more than the price, and the shop gives no change");
    Err(Code::Overpaid.because(format!("the token is {excess}")).saying(format!("This token is {excess}.")))
}

/// cdk-cli keeps no copy of a locked token that its user can reach, and no restore finds one. It does print this body.
fn handing_back(problem: Problem, token: &Token) -> Problem {
    let locktime = token.coins.iter().filter_map(|coin| Condition::parse(&coin.secret).ok()??.locktime).max();
    let Some(locktime) = locktime else { return problem };
    let detail = format!(
        "{problem}. Unless the shop has taken the coins, receive this token after second {locktime} of Unix time to have them back"
    );
    Problem { detail, token: Some(token.to_string()), ..problem }
}

/// It never gives 202, since stock wallets tell their users of any 2xx that they have paid.
async fn hand_in(public: Arc<Public>, order: OrderRef, id: Id, token: Arc<Token>) -> Reply<Response> {
    let Some(pass) = public.admission.admit(id, &token).await? else { return Err(not_known_yet()) };
    let (reply, result) = oneshot::channel();
    // The token keeps its pass until its outcome is known, however soon the client goes away.
    tokio::spawn(async move {
        let mut reply = Some(reply);
        loop {
            let offer = order.offer(token.clone(), PATIENCE).await;
            let is_pending = offer.as_ref().is_ok_and(|offer| !offer.has_paid);
            if let Some(refusal) = offer.as_ref().err().filter(|problem| problem.is_refusal()) {
                public.admission.note_refusal(id, refusal.code);
            }
            let response = offer.and_then(|offer| {
                offer.has_paid.then(|| respond(true, view(&order, offer.order, None))).ok_or_else(not_known_yet)
            });
            _ = reply.take().map(|reply| reply.send(response));
            if !is_pending {
                break;
            }
            pass.note_pending(&token);
        }
    });
    result.await.unwrap_or_else(|_| Err(Problem::stopping()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// spec-18
    #[test]
    fn a_qr_code_has_the_compact_request_only_while_stock_wallets_can_read_that() {
        let text = |bytes| scannable(&PaymentRequest { description: Some("m".repeat(bytes)), ..Default::default() });
        let longest = (500..700).map(text).filter(|it| it.starts_with("CREQB")).map(|it| it.len()).max();
        assert!(matches!(longest, Some(1022..=1023)), "{longest:?}");
        assert!(text(700).starts_with("creqA"));
    }
}
