//! Evidence for a third party, as the file that `tallow wallet verify` reads.

use super::orders::Named;
use super::payments::payment;
use super::refunds::Refund;
use crate::bank::{Bank, heard, not_known_yet};
use crate::problem::{Code, Problem, Reply};
use crate::sales::no_order;
use crate::shop::{PATIENCE, Seen};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use tallow_cashu::StatusRequest;
use tallow_cashu::token::Coin;
use tallow_wallet::cli::evidence_file;
use tallow_wallet::{Evidence, Invoice, Shop, SpentCoin, Standing, Task, serial};

fn respond(evidence: &Evidence) -> Response {
    ([(CONTENT_TYPE, "application/json")], evidence_file(evidence)).into_response()
}

pub async fn of_order(Named(order, _): Named) -> Reply<Response> {
    let (this, bank) = (order.clone(), order.shop.partition.bank.clone());
    let read = move |shop: &mut Shop| {
        let Some(Task::Sale(sale)) = shop.order(this.key(shop))?.map(|order| order.task) else {
            return Err(no_order().unless_used(shop, this.key(shop)));
        };
        match sale.paid_by.map(|key| shop.order(key)).transpose()?.flatten().map(|order| order.task) {
            Some(Task::Receive(receive)) => Ok((sale.invoice, receive.coins)),
            _ => Err(Code::NoEvidence.because("the order is not paid, or a restore has lost the token that paid it")),
        }
    };
    let (invoice, coins) = order.shop.read(read).await?;
    let evidence = tokio::task::spawn_blocking(move || fetch(&bank, invoice, &coins)).await;
    Ok(respond(&evidence.map_err(|_| Problem::stopping())??))
}

/// Few sales are ever disputed, so their receipts are not stored.
fn fetch(bank: &Bank, invoice: Option<Invoice>, coins: &[Coin]) -> Reply<Evidence> {
    let (client, mut spent) = (bank.client(), Vec::new());
    for coins in coins.chunk_by(|a, b| a.id == b.id) {
        let ys = coins.iter().map(|coin| serial(&coin.secret)).collect();
        let states = heard(client.status(&StatusRequest { ys, keyset: Some(coins[0].id), receipts: true }))?;
        for (coin, state) in coins.iter().zip(states) {
            let receipt = state.and_then(|state| state.receipt);
            let receipt = receipt.ok_or_else(|| Code::NoEvidence.because("the bank no longer has these receipts"))?;
            spent.push(SpentCoin { secret: coin.secret.clone(), receipt: *receipt });
        }
    }
    let keysets = heard(client.keysets())?.into_iter().filter(|info| coins.iter().any(|coin| coin.id == info.id));
    let keysets = keysets.map(|info| heard(client.keyset(info))).collect::<Reply<_>>()?;
    let evidence = Evidence { invoice: invoice.map(Box::new), coins: spent, keysets };
    evidence.verify(&bank.key).map(|_| evidence).map_err(|_| not_known_yet())
}

pub async fn of_refund(refund: Refund) -> Reply<Response> {
    let this = refund.clone();
    let check = move |shop: &mut Shop| {
        let key = this.key(shop);
        shop.renew_evidence(key)?;
        Ok(shop.check(key).map(|()| key)?)
    };
    let look = |shop: &mut Shop, key| match payment(shop, key).and_then(|_| Ok(shop.standing(key)?))? {
        Some(Standing::Working) => Ok(Seen::SoFar(Err(not_known_yet()))),
        _ => {
            Ok(Seen::Settled(shop.evidence(key)?.ok_or(Code::NoEvidence.because("the refund has not been collected"))))
        }
    };
    Ok(respond(&refund.shop.order(check, PATIENCE, look).await??))
}
