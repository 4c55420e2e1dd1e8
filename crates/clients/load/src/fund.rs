//! Getting coins to spend, a thousand to a request.
//!
//! The proofs on these coins are not verified. Each coin is spent later, and a false one would be refused then.

use crate::bank::Bank;
use crate::coins::{Coin, amount, serials_of};
use crate::locks::{Lock, Locked};
use crate::shape::Exponent;
use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use std::time::Duration;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::{BlindedMessage, Code, Denomination, Hex, Point, Proof, SwapRequest, SwapResponse, token};
use tallow_curve::schnorr;
use tallow_wallet::{Client, Keyset, Outcome, Output, Swap, note, random};

/// Where money comes from.
pub enum Source {
    Treasury(schnorr::SecretKey),
    /// What is left of a token.
    Token(Mutex<Vec<token::Coin>>),
    /// NUT-04 quotes of this method.
    Quote(String),
}

impl Source {
    /// Plain coins of these values.
    pub fn fund(&self, bank: &Bank, exponents: &[Exponent]) -> Result<Vec<Coin>> {
        let (first, points) = bank.secrets.outputs(exponents.len());
        let coins = self.buy(bank, exponents, &points)?.into_iter().zip(first..);
        Ok(coins.map(|(coin, secret)| Coin { secret, ..coin }).collect())
    }

    /// The locks and the coins of payments with these inputs.
    pub fn fund_locked(&self, bank: &Bank, lock: Lock, payments: &[&[Exponent]]) -> Result<(Vec<Locked>, Vec<Coin>)> {
        // A lock may name its keyset, so after a rotation it begins again.
        loop {
            let (keyset, mut chance) = (bank.keysets.active(), tallow_wallet::seeded());
            let id = bank.keysets.get(keyset).keyset.info.id;
            let draw = |inputs: &&[Exponent]| lock.draw(&id, inputs.iter().copied().map(amount), &mut chance);
            let locks: Vec<_> = payments.iter().map(draw).collect();
            let points = serials_of(locks.iter().flat_map(|it| &it.coins).map(|[secret, _]| secret.as_bytes()));
            let coins = self.buy(bank, &payments.concat(), &points)?;
            if coins.iter().all(|coin| coin.keyset == keyset) {
                return Ok((locks, coins));
            }
        }
    }

    fn buy(&self, bank: &Bank, exponents: &[Exponent], points: &[Point]) -> Result<Vec<Coin>> {
        let mut coins = Vec::with_capacity(points.len());
        for (exponents, points) in exponents.chunks(ARRAY_ITEMS_MAX).zip(points.chunks(ARRAY_ITEMS_MAX)) {
            coins.extend(self.buy_at_once(bank, exponents, points).context("cannot fund the run")?);
        }
        Ok(coins)
    }

    fn buy_at_once(&self, bank: &Bank, exponents: &[Exponent], points: &[Point]) -> Result<Vec<Coin>> {
        let amounts = || exponents.iter().copied().map(amount);
        let total = amounts().sum();
        let carved = match self {
            Self::Token(reserve) => carve(bank, &mut reserve.lock(), total)?,
            Self::Treasury(_) | Self::Quote(_) => Vec::new(),
        };
        let (keyset, reply) = bank.with_active_keyset(|keyset| {
            let id = keyset.info.id;
            let outputs = amounts().zip(points).map(|(amount, &b)| BlindedMessage { id, amount, b }).collect();
            let inputs = match self {
                Self::Quote(method) => return mint(&bank.client, method, keyset, total, outputs),
                Self::Token(_) => carved.clone(),
                Self::Treasury(key) => Denomination::split(total)
                    .map(|coin| note(key, id, coin.amount(), Hex(random()).to_string()))
                    .collect(),
            };
            bank.client.post::<SwapResponse>("/v1/swap", &SwapRequest { inputs, outputs, sale: None })
        })?;
        ensure!(reply.signatures.len() == points.len(), "the mint signed only some of the outputs");
        let coins = reply.signatures.iter().zip(exponents);
        Ok(coins.map(|(signed, &exponent)| Coin { secret: 0, keyset, exponent, c: signed.c }).collect())
    }
}

impl Bank {
    /// Makes a request of the active keyset, and again if that has just been rotated out.
    fn with_active_keyset<T>(&self, request: impl Fn(&Keyset) -> Outcome<T>) -> Result<(u32, T)> {
        loop {
            let index = self.keysets.active();
            match request(&self.keysets.get(index).keyset) {
                Outcome::Refused(refused) if refused.is(Code::KeysetInactive) => {
                    self.keysets.refresh(&self.client)?;
                    ensure!(self.keysets.active() != index, "the mint refuses its active keyset: {refused}");
                }
                outcome => return Ok((index, outcome.into_result()?)),
            }
        }
    }
}

/// Takes coins worth exactly `total` out of the reserve. Only this small swap is serial; the large one is not.
fn carve(bank: &Bank, reserve: &mut Vec<token::Coin>, total: u64) -> Result<Vec<Proof>> {
    reserve.sort_unstable_by_key(|coin| std::cmp::Reverse(coin.amount));
    let (mut taken, mut worth) = (Vec::new(), 0u64);
    while worth < total {
        let coin = reserve.pop().context("the token is too small: a payment needs 1, or 31 if wallet-shaped")?;
        worth = worth.saturating_add(coin.amount);
        taken.push(coin);
    }
    let (_, mut coins) = bank.with_active_keyset(|keyset| {
        let mut swap = Swap::exchange(&taken, keyset.info.id, total, random);
        swap.outputs.extend(Output::split(keyset.info.id, worth - total, random));
        bank.client.swap(&swap, keyset)
    })?;
    reserve.extend(coins.split_off(total.count_ones() as usize));
    Ok(coins.iter().map(token::Coin::to_input).collect())
}

fn mint(
    client: &Client,
    method: &str,
    keyset: &Keyset,
    total: u64,
    outputs: Vec<BlindedMessage>,
) -> Outcome<SwapResponse> {
    #[derive(Deserialize)]
    struct Quote {
        quote: String,
        state: Option<String>,
    }
    let path = format!("/v1/mint/quote/{method}");
    client.post(&path, &json!({"amount": total, "unit": keyset.info.unit})).and_then(|Quote { quote, .. }| {
        for pause_ms in (0..200).step_by(2) {
            std::thread::sleep(Duration::from_millis(pause_ms));
            let polled = client.call(&format!("{path}/{quote}"), None);
            if matches!(polled, Outcome::Cleared(Quote { state: Some(state), .. }) if state == "PAID") {
                return client.post(&format!("/v1/mint/{method}"), &json!({"quote": quote, "outputs": outputs}));
            }
        }
        Outcome::Unknown("nobody paid the quote in 10 s; this needs a test mint that pays its own".into())
    })
}

/// The source that the command line names.
pub fn source(load: &crate::args::Load, treasury: Option<schnorr::SecretKey>, client: &Client) -> Result<Source> {
    Ok(match (treasury, &load.token, &load.quote) {
        (Some(key), ..) => Source::Treasury(key),
        (_, Some(path), _) => {
            let mut token: token::Token = tallow_wallet::read_text(path)?.parse()?;
            token.resolve(&client.keysets().into_result()?.iter().map(|info| info.id).collect::<Vec<_>>())?;
            Source::Token(Mutex::new(token.coins))
        }
        (.., Some(method)) => Source::Quote(method.clone()),
        _ => bail!("say how to fund the run, with --dir, --token or --quote"),
    })
}
