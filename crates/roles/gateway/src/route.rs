//! The table of public paths.

use crate::Response;
use crate::batches::Encoding;
use crate::pages::Page;
use crate::parse::{self, Parsed, treasury};
use tallow_cashu::Refusal;
use tallow_cashu::treasury::Call;

/// What a path does.
pub(crate) enum Route {
    /// It is answered from the catalogue.
    Page(Page),
    /// It is an operation for a signer, which this function reads from the body.
    Call(fn(&[u8]) -> Result<Parsed, Refusal>),
    /// It is an operation for a signer, which the path spells out.
    Query(Parsed),
    /// It is a batch of swaps.
    Batch(Encoding),
}

/// Finds the route of a request.
pub(crate) fn route(method: &str, path: &str) -> Result<Route, Response> {
    let (allowed, route) = match path {
        "/v1/swap" => ("POST", Route::Call(parse::swap)),
        "/v1/swaps" => ("POST", Route::Batch(Encoding::Json)),
        "/v1/swaps/binary" => ("POST", Route::Batch(Encoding::Binary)),
        "/v1/checkstate" => ("POST", Route::Call(parse::status)),
        "/v1/restore" => ("POST", Route::Call(parse::restore)),
        "/v1/sales" => ("POST", Route::Call(parse::sales)),
        "/v1/info" => ("GET", Route::Page(Page::Info)),
        "/v1/time" => ("GET", Route::Page(Page::Time)),
        "/v1/keys" => ("GET", Route::Page(Page::ActiveKeys)),
        "/v1/keysets" => ("GET", Route::Page(Page::Keysets)),
        "/v1/keysets/expired" => ("GET", Route::Query(Call::ExpiredKeysets.into())),
        "/v1/mint/quote/treasury" => ("POST", Route::Call(treasury::mint_quote)),
        "/v1/mint/treasury" => ("POST", Route::Call(treasury::mint)),
        "/v1/melt/quote/treasury" => ("POST", Route::Call(treasury::melt_quote)),
        "/v1/melt/treasury" => ("POST", Route::Call(treasury::melt)),
        "/v1/melt/refund/treasury" => ("POST", Route::Call(|body| treasury::plain(body, Call::Refund))),
        "/v1/treasury/deposit" => ("POST", Route::Call(|body| treasury::plain(body, Call::Deposit))),
        "/v1/treasury/cancel" => ("POST", Route::Call(|body| treasury::plain(body, Call::Cancel))),
        "/v1/treasury/deposits" => ("POST", Route::Call(|body| treasury::plain(body, Call::Deposits))),
        "/v1/treasury/payouts" => ("POST", Route::Call(|body| treasury::plain(body, Call::Payouts))),
        "/v1/treasury/doubtful" => ("POST", Route::Call(|body| treasury::plain(body, Call::Doubtful))),
        "/v1/treasury/reject" => ("POST", Route::Call(|body| treasury::plain(body, Call::Reject))),
        "/v1/treasury/redeem" => ("POST", Route::Call(treasury::redeem)),
        "/v1/treasury/mark" => ("POST", Route::Call(|body| treasury::plain(body, Call::Mark))),
        "/v1/treasury/acknowledge" => ("POST", Route::Call(|body| treasury::plain(body, Call::Acknowledge))),
        _ => match path.rsplit_once('/') {
            Some(("/v1/keys", id)) => ("GET", Route::Page(Page::Keys(parse::keyset(id)?))),
            Some(("/v1/keys/archived", id)) => ("GET", Route::Query(Call::ArchivedKeys(parse::keyset(id)?).into())),
            Some(("/v1/mint/quote/treasury", id)) => ("GET", Route::Query(treasury::quote(id, Call::MintQuote)?)),
            Some(("/v1/melt/quote/treasury", id)) => ("GET", Route::Query(treasury::quote(id, Call::MeltQuote)?)),
            _ => return Err(Response::error(404, "there is no such path")),
        },
    };
    // The server leaves the body out of its response to HEAD.
    if method != allowed && (method, allowed) != ("HEAD", "GET") {
        let allowed = if allowed == "GET" { "GET, HEAD" } else { allowed };
        return Err(Response { allow: Some(allowed), ..Response::error(405, "this path takes another method") });
    }
    Ok(route)
}
