//! Payments that a scenario makes on purpose, beside the wallets' random ones.

use super::client::Client;
use super::deal::{Coin, Deal};
use super::wallet::Wallet;
use super::{FULL_PATIENCE, Recorder};
use crate::{parallel, seed};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

/// Short, so that a gateway which is silent at first is soon asked again.
const RESPEND_PATIENCE: Duration = Duration::from_secs(1);
const RESPEND_PAUSE: Duration = Duration::from_millis(20);

/// Swaps that have cleared.
pub struct Payments(Vec<Arc<Deal>>);

impl Recorder {
    fn wallet(&self) -> Wallet {
        Wallet::new(Client::new(self.shared.clone()))
    }

    /// New money that has not been spent.
    pub fn notes(&self, count: usize) -> Vec<Coin> {
        let wallet = self.wallet();
        (0..count).map(|_| wallet.note(1)).collect()
    }

    /// Spends each coin through any gateway that answers.
    pub fn spend(&self, coins: &[Coin]) -> Result<Payments> {
        let (mut wallet, deadline) = (self.wallet(), Instant::now() + FULL_PATIENCE);
        let pay = |coin: &Coin| {
            let deal = wallet.private_swap(coin.clone());
            let mut coins = wallet.client.send(&deal);
            while coins.is_none() && Instant::now() < deadline {
                thread::sleep(RESPEND_PAUSE);
                coins = wallet.client.send(&deal);
            }
            let deal = self.shared.enter(deal);
            ensure!(!coins.context("a payment had no answer for a minute")?.is_empty(), "a good coin was refused");
            Ok(deal)
        };
        seed::isolate(|| coins.iter().map(pay).collect::<Result<_>>().map(Payments))
    }

    /// Whether one gateway answers a retry of each payment, and a query about its coin, at the first attempt.
    pub fn can_retry(&self, payments: &Payments, gateway: usize) -> bool {
        let mut client = self.wallet().client;
        client.pinned = Some(gateway);
        payments.0.iter().all(|deal| {
            let replies = [client.send_as(deal, deal.body()), client.status(&[deal.inputs[0].item.point], None, true)];
            replies.iter().all(|reply| reply.status == Some(200))
        })
    }

    /// Retries each payment at one gateway until that gives a 503. Before that it may only clear, as while a leader lingers.
    pub fn await_doubt(&self, payments: &Payments, gateway: usize) -> Result<()> {
        let (mut client, deadline) = (self.wallet().client, Instant::now() + FULL_PATIENCE);
        // A gateway may hold a spend that is in doubt for most of a minute.
        (client.pinned, client.patience) = (Some(gateway), 2 * FULL_PATIENCE);
        for deal in &payments.0 {
            let mut status = client.send_as(deal, deal.body()).status;
            while status == Some(200) && Instant::now() < deadline {
                thread::sleep(RESPEND_PAUSE);
                status = client.send_as(deal, deal.body()).status;
            }
            ensure!(status == Some(503), "it got {status:?}, where a 503 is due");
        }
        Ok(())
    }

    /// How many of these coins are spent. The call is not recorded, since their spends may be in an earlier record.
    pub fn count_spent(&self, coins: &[Coin]) -> Result<usize> {
        let request = json!({ "Ys": coins.iter().map(|coin| coin.item.point).collect::<Vec<_>>() }).to_string();
        let ask = |gateway: &String| {
            let (_, body) = self.shared.http.call(&format!("{gateway}/v1/checkstate"), &request, FULL_PATIENCE).ok()?;
            let page: serde_json::Value = serde_json::from_str(&body).ok()?;
            Some(page["states"].as_array()?.iter().filter(|it| it["state"] == "SPENT").count())
        };
        self.shared.gateways.iter().find_map(ask).context("no gateway answers a status query")
    }

    /// Whether a new payment clears at its first attempt through some gateway.
    pub fn can_pay(&self) -> bool {
        let mut wallet = self.wallet();
        seed::isolate(|| {
            (0..self.shared.gateways.len()).any(|gateway| {
                wallet.client.pinned = Some(gateway);
                let deal = wallet.private_swap(wallet.note(1));
                let coins = wallet.client.send(&deal);
                self.shared.enter(deal);
                coins.is_some_and(|coins| !coins.is_empty())
            })
        })
    }

    /// Coins that the bank has signed. Spending a note issues money, so its answer needs a leader and a complete archive.
    pub fn signed_coins(&self, count: usize) -> Result<Vec<Coin>> {
        let (Payments(deals), mut wallet) = (self.spend(&self.notes(count))?, self.wallet());
        let coin = |deal: &Arc<Deal>| wallet.press(deal).pop().context("the retry of a payment had no answer");
        seed::isolate(|| deals.iter().map(coin).collect())
    }

    /// Like [`Self::can_pay`], with this coin.
    pub fn can_pay_with(&self, coin: Coin) -> bool {
        let mut wallet = self.wallet();
        seed::isolate(|| {
            let deal = wallet.private_swap(coin);
            let has_cleared = (0..self.shared.gateways.len()).any(|gateway| {
                wallet.client.pinned = Some(gateway);
                wallet.client.send(&deal).is_some_and(|coins| !coins.is_empty())
            });
            self.shared.enter(deal);
            has_cleared
        })
    }

    /// Makes so many payments side by side, each at one attempt.
    pub fn pay_at_once(&self, count: usize) {
        let coins = self.notes(count);
        parallel::map_shares(&coins, count, |coins| {
            let mut wallet = self.wallet();
            let deal = wallet.private_swap(coins[0].clone());
            wallet.client.send(&deal);
            vec![self.shared.enter(deal)]
        });
    }

    /// From now on, offers these coins again and again at every gateway, for new outputs each time.
    ///
    /// The wallets spend old coins again too, but seldom the few that a fault puts at risk, and during an outage they
    /// are all waiting for answers.
    pub fn keep_spending(&mut self, coins: &[Coin]) {
        let before = std::mem::replace(&mut *self.shared.at_risk.write().expect("no wallet panics"), coins.to_vec());
        for gateway in (0..self.shared.gateways.len()).filter(|_| before.is_empty()) {
            let mut wallet = self.wallet();
            (wallet.client.pinned, wallet.client.patience) = (Some(gateway), RESPEND_PATIENCE);
            self.repeat(RESPEND_PAUSE, move || wallet.count_calls(Wallet::spend_coin_at_risk));
        }
    }

    /// Makes one payment through gateway `via`, without a retry, and calls `meanwhile` once gateway `witness` says
    /// that its coin is spent, or at `deadline`. The payment must then get its signatures.
    ///
    /// Returns whether it was seen to commit before that call.
    pub fn pay_across(
        &self,
        via: usize,
        witness: usize,
        deadline: Instant,
        meanwhile: impl FnOnce() -> Result<()>,
    ) -> Result<bool> {
        let mut payer = self.wallet();
        let mut watcher = payer.client.clone();
        (payer.client.pinned, payer.client.patience, watcher.pinned) = (Some(via), FULL_PATIENCE, Some(witness));
        let deal = payer.private_swap(payer.note(1));
        let y = deal.inputs[0].item.point;
        let has_committed = thread::scope(|scope| {
            let payment = scope.spawn(seed::inherit(|| payer.client.send(&deal)));
            let mut is_spent = || {
                let page = watcher.status(&[y], None, false).parse::<serde_json::Value>();
                page.is_some_and(|page| page["states"][0]["state"] == "SPENT")
            };
            let has_committed = seed::isolate(|| {
                while !payment.is_finished() && Instant::now() < deadline {
                    if is_spent() {
                        return true;
                    }
                    thread::sleep(Duration::from_millis(2));
                }
                false
            });
            ensure!(!payment.is_finished(), "the payment was answered before the fault");
            meanwhile()?;
            let coins = payment.join().expect("no wallet panics");
            ensure!(coins.is_some_and(|coins| coins.len() == 1), "the payment did not bring its signatures");
            Ok(has_committed)
        });
        self.shared.enter(deal);
        has_committed
    }
}

impl Wallet {
    /// A swap that no other wallet knows of, and so none can race. Enter it in the book once it has been sent.
    fn private_swap(&self, coin: Coin) -> Deal {
        let outputs = self.blanks(coin.item.amount, 1);
        Deal::swap(vec![coin], outputs)
    }

    fn spend_coin_at_risk(&mut self) {
        let coin = fastrand::choice(&*self.client.shared.at_risk.read().expect("no wallet panics")).cloned();
        if let Some(coin) = coin {
            let deal = self.draft(vec![coin], 1);
            self.client.send(&deal);
        }
    }
}
