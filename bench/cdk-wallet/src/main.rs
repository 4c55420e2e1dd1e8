//! Receives the tokens of a file, one a line, with the cdk wallet library on SQLite, and prints how many it took a second.
//! Its pacing of requests is turned off. `cargo bench -p tallow --bench sales -- --cdk PROGRAM` runs it.

use anyhow::{Result, bail, ensure};
use cdk::nuts::{CurrencyUnit, Token};
use cdk::wallet::{ReceiveOptions, Wallet, WalletBuilder};
use cdk_sqlite::WalletSqliteDatabase;
use std::sync::{Arc, Mutex};
use std::time::Instant;
use tokio::task::JoinSet;

#[tokio::main]
async fn main() -> Result<()> {
    let [_, file, wallets, in_flight] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: cdk-wallet-rate TOKEN_FILE WALLETS IN_FLIGHT_PER_WALLET");
    };
    let mut tokens = std::fs::read_to_string(file)?.lines().map(str::parse).collect::<Result<Vec<Token>, _>>()?;
    let mut lanes = Vec::new();
    // Each wallet's first token, for which it fetches the keys, is not timed.
    for (number, token) in tokens.drain(..wallets.parse::<usize>()?).enumerate() {
        let (store, mut seed) = (WalletSqliteDatabase::new(&*format!("{file}-{number}.sqlite")).await?, [0; 64]);
        getrandom::fill(&mut seed).map_err(anyhow::Error::msg)?;
        let builder = WalletBuilder::new().mint_url(token.mint_url()?).unit(CurrencyUnit::Sat).seed(seed);
        let wallet = Arc::new(builder.localstore(Arc::new(store)).without_rate_limiting().build()?);
        receive(&wallet, token).await?;
        lanes.extend(std::iter::repeat_n(wallet, in_flight.parse()?));
    }

    let (count, began, tokens) = (tokens.len(), Instant::now(), Arc::new(Mutex::new(tokens)));
    let mut tasks = JoinSet::new();
    for wallet in lanes {
        let tokens = tokens.clone();
        tasks.spawn(async move {
            for token in std::iter::from_fn(move || tokens.lock().ok()?.pop()) {
                receive(&wallet, token).await?;
            }
            Ok(())
        });
    }
    tasks.join_all().await.into_iter().collect::<Result<()>>()?;
    println!("{:.0}", count as f64 / began.elapsed().as_secs_f64());
    Ok(())
}

async fn receive(wallet: &Wallet, token: Token) -> Result<()> {
    let received = wallet.receive(&token.to_string(), ReceiveOptions::default()).await?;
    ensure!(received == token.value()?, "a token brought another amount than its own");
    Ok(())
}
