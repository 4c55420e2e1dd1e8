//! `/pay/SHOP/LINK`: an order's checkout page, and where its payment request has wallets post (NUT-18).

use super::{Public, pages};
use crate::extract::{self, Path, trust};
use crate::link::Link;
use crate::problem::{Code, Problem, Reply};
use crate::sales::{
    Naming, OrderRef, Snapshot, State as OrderState, check_size, no_order, order_lost, respond, untraced,
};
use crate::shop::PATIENCE;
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
use tallow_cashu::request::PaymentPayload;
use tallow_cashu::token::Token;
use tallow_wallet::{Fate, Id, Reason, find_token};
use tokio::sync::oneshot;

/// The order whose link is in the path.
pub struct Linked(OrderRef, Link);

impl FromRequestParts<Arc<Public>> for Linked {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, public: &Arc<Public>) -> Reply<Self> {
        let Path((shop, link)): Path<(String, String)> = Path::from_request_parts(parts, public).await?;
        let shop = public.server.merchant.shop(&shop).ok_or_else(no_order)?;
        let link = shop.links.read(&link).ok_or_else(no_order)?;
        trust(parts);
        Ok(Self(OrderRef { shop, public_url: public.server.public_url.clone(), name: Naming::ByLink(link) }, link))
    }
}

/// What a payer may know of an order. That leaves out the shop's id for it.
#[derive(Serialize)]
pub struct Checkout {
    shop: String,
    state: OrderState,
    pending: bool,
    amount: u64,
    /// The amount at its value, with its unit.
    price: String,
    memo: Option<String>,
    expires_at: Option<u64>,
    return_url: Option<String>,
    request: Option<String>,
}

fn view(order: &OrderRef, snapshot: Snapshot) -> Checkout {
    Checkout {
        shop: order.shop.name.to_string(),
        state: snapshot.state,
        pending: snapshot.is_pending,
        amount: snapshot.invoice.amount,
        price: show(snapshot.invoice.amount, &order.shop.unit),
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
    match read(&public, &linked.0).await {
        Ok(snapshot) => Ok(Json(view(&linked.0, snapshot))),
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
    let fate = tokio::spawn(async move { (order.trace(token).await, place).0 }).await;
    let state = match fate.ok().and_then(Result::ok).ok_or_else(order_lost)? {
        Fate::Paid if has_token => return Err((&Reason::SalePaid).into()),
        Fate::Expired if has_token => return Err((&Reason::TooLate).into()),
        Fate::Paid | Fate::PaidByToken => OrderState::Paid,
        Fate::Expired => OrderState::Expired,
        Fate::Unpaid => return Err(problem),
        Fate::Forgotten => return Err(untraced()),
    };
    Ok(Checkout {
        shop: shop.name.to_string(),
        state,
        pending: false,
        amount: link.amount,
        price: show(link.amount, &shop.unit),
        memo: None,
        expires_at: link.expires_at,
        return_url: None,
        request: None,
    })
}

pub async fn qr(State(public): State<Arc<Public>>, Linked(order, _): Linked) -> Reply<impl IntoResponse> {
    let request = read(&public, &order).await?.request;
    let draw = move || {
        pages::qr(&request.to_compact().unwrap_or_else(|| request.to_string()))
            .ok_or_else(|| Code::TooLarge.because("it fits no QR code"))
    };
    Ok(([(CONTENT_TYPE, "image/svg+xml")], public.admission.pictures.run(Duration::ZERO, draw).await?))
}

/// A wallet's payload, or whatever a person has pasted with a token in it.
fn read_payment(body: &[u8], order: Id) -> Reply<Token> {
    #[derive(Deserialize)]
    struct Pasted {
        token: String,
    }
    let find = |error| find_token(&serde_json::from_slice::<Pasted>(body).map_err(|_| error)?.token);
    match PaymentPayload::parse(body) {
        Ok(PaymentPayload { id: Some(id), .. }) if id != order.to_string() => {
            Err(Code::WrongOrder.because("the payment has the id of another request"))
        }
        payload => payload.map(|it| it.token).or_else(find).map_err(|error| Code::InvalidToken.because(error)),
    }
}

pub async fn pay(State(public): State<Arc<Public>>, linked: Linked, body: Body) -> Reply<Response> {
    let token = check_size(read_payment(&extract::bytes(body).await?, linked.1.id)?)?;
    match hand_in(public.clone(), linked.0.clone(), linked.1.id, token.clone()).await {
        Err(problem) => match if_lost(problem, public, linked, Some(token.clone())).await {
            Ok(checkout) => Ok(respond(true, checkout)),
            Err(problem) => Err(handing_back(problem, &token)),
        },
        response => response,
    }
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

async fn hand_in(public: Arc<Public>, order: OrderRef, id: Id, token: Arc<Token>) -> Reply<Response> {
    let Some(pass) = public.admission.admit(id, &token).await? else {
        return Ok(respond(false, view(&order, read(&public, &order).await?)));
    };
    let (reply, result) = oneshot::channel();
    // The token keeps its pass until its outcome is known, however soon the client goes away.
    tokio::spawn(async move {
        let mut reply = Some(reply);
        let outcome = loop {
            let offer = order.offer(token.clone(), PATIENCE).await;
            let outcome = offer.as_ref().map(|offer| offer.has_paid).map_err(Problem::is_refusal);
            let response = offer.map(|offer| respond(offer.has_paid, view(&order, offer.order)));
            _ = reply.take().map(|reply| reply.send(response));
            if outcome != Ok(false) {
                break outcome;
            }
            pass.note_pending(&token);
        };
        if outcome.is_err_and(|is_refused| is_refused) {
            public.admission.note_refusal(id);
        }
    });
    result.await.unwrap_or_else(|_| Err(Problem::stopping()))
}
