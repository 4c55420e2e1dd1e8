//! The payers' port. Nothing here can spend a shop's coins, or make an order.

mod admission;
mod checkout;
mod pages;
mod teller;
mod ticket;

use crate::listen::with_fallbacks;
use crate::merchant::Server;
use crate::problem::{Code, Problem};
use admission::Admission;
use axum::Router;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::Response;
use axum::routing::{get, post};
use std::sync::Arc;

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; connect-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// Wallets that are web pages post from any origin. There are no cookies, so that gives them nothing.
const HEADERS: [(HeaderName, &str); 6] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "*"),
    (header::CACHE_CONTROL, "no-store"),
    (header::CONTENT_SECURITY_POLICY, POLICY),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
];

struct Public {
    server: Arc<Server>,
    admission: Admission,
}

/// A token may have paid at a shop or a teller that a restore has lost, so their absence refuses none.
fn perhaps_lost(what: &str) -> Problem {
    Code::OrderLost
        .because(format!("this server has no such {what} now, so check the link, or ask its operator to restore it"))
}

pub fn routes(server: Arc<Server>) -> Router {
    let routes = Router::new()
        .route("/pay/{shop}/{link}", get(checkout::page).post(checkout::pay).options(StatusCode::NO_CONTENT))
        .route("/pay/{shop}/{link}/state", get(checkout::state))
        .route("/pay/{shop}/{link}/qr.svg", get(checkout::qr))
        .route("/pay/{shop}/{link}/", get(pages::without_slash))
        .route("/teller/{shop}/", get(pages::without_slash))
        .route("/teller/{shop}", get(teller::page))
        .route("/teller/{shop}/terms", get(teller::terms))
        .route("/teller/{shop}/top-up", post(teller::top_up))
        .route("/teller/{shop}/payout", post(teller::payout))
        .route("/assets/{name}", get(pages::asset));
    let routes = routes.with_state(Arc::new(Public { server, admission: Admission::new() }));
    with_fallbacks(routes).fallback(pages::missing).layer(axum::middleware::map_response(
        async |mut response: Response| {
            response.headers_mut().extend(HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
            response
        },
    ))
}
