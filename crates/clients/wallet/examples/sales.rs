//! Times the wallet's core as a server drives it, with no HTTP server in front: one thread takes the turns.
//!
//! Usage: `sales URL TOKEN FOLDER SHOPS SALES IN_FLIGHT`. The token, of at least 2,048 for each sale, is split among the
//! payers first. The bank must charge no fee.

use anyhow::{Context, Result, ensure};
use std::collections::HashMap;
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};
use tallow_cashu::Hex;
use tallow_cashu::token::Token;
use tallow_disk::OsDisk;
use tallow_wallet::{Batch, Client, Ending, For, Key, Output, Seed, Settings, Standing, Swap, Terms, Wallet, random};

const SENDERS: usize = 64;

/// Tokens of 1 to 2,047, which is five or six coins as a rule.
fn split(client: &Client, mut whole: Token, count: usize) -> Result<Vec<Token>> {
    let (keyset, mut tokens) = (client.active_keyset().into_result()?, Vec::new());
    whole.resolve(&[keyset.info.id])?;
    while tokens.len() < count {
        let mut amounts: Vec<_> = (tokens.len()..count).take(100).map(|_| fastrand::u64(1..2048)).collect();
        amounts.push(u64::try_from(whole.amount())?.checked_sub(amounts.iter().sum()).context("too small a token")?);
        let outputs = amounts.iter().flat_map(|amount| Output::split(keyset.info.id, *amount, random));
        let swap = Swap::new(whole.coins.drain(..).map(|coin| coin.to_input()).collect(), outputs.collect());
        let mut coins = client.swap(&swap, &keyset).into_result()?.into_iter();
        let token = |amount: &u64| Token {
            coins: coins.by_ref().take(amount.count_ones() as usize).collect(),
            ..whole.clone()
        };
        tokens.extend(amounts.iter().map(token));
        whole = tokens.pop().context("the last is the change")?;
    }
    Ok(tokens)
}

/// Of this thread, on Linux.
fn cpu_time() -> Result<Duration> {
    let line = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(line.split(' ').next().unwrap_or_default().parse()?))
}

fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place).context("usage: sales URL TOKEN FOLDER SHOPS SALES IN_FLIGHT");
    let (shops, sales, in_flight): (u32, usize, usize) =
        (argument(4)?.parse()?, argument(5)?.parse()?, argument(6)?.parse()?);
    let client = Client::direct(&[argument(1)?], None)?;
    let (bank, mut tokens) = (client.receipt_key().into_result()?, split(&client, argument(2)?.parse()?, sales)?);
    let (due, Token { mint, unit, .. }) = (tokens.iter().map(Token::amount).sum::<u128>(), tokens[0].clone());
    let mut wallet = Wallet::create(&OsDisk::new(argument(3)?)?, random(), |turn| {
        (0..shops).try_for_each(|shop| {
            let seed = Seed(Hex(std::array::from_fn(|_| fastrand::u8(..))));
            let settings = Settings { mint: mint.clone(), unit: unit.clone(), receipt_key: bank, seed };
            turn.add_shop(&shop.to_string(), settings).map(|mut shop| shop.widen_reach())
        })
    })?;
    wallet.turn(|turn| {
        turn.ask_bank_again();
        Ok(())
    })?;
    let ((batches, queue), (answers, inbox)) = (mpsc::channel::<Batch>(), mpsc::channel());
    let queue = Mutex::new(queue);
    std::thread::scope(|scope| {
        let batches = batches;
        for _ in 0..SENDERS {
            std::thread::Builder::new().name("sender".into()).spawn_scoped(scope, || {
                while let Some(batch) = queue.lock().ok().and_then(|queue| queue.recv().ok()) {
                    _ = answers.send(batch.perform(&client, Duration::from_secs(5), &bank));
                }
            })?;
        }
        let (mut open, mut latencies, mut out) = (HashMap::<Key, Instant>::new(), Vec::new(), 0);
        let (mut start, mut turns) = (None, 0);
        loop {
            for batch in Batch::of(wallet.requests()) {
                batches.send(batch)?;
                out += 1;
            }
            if out == 0 && start.is_none() {
                start = Some((Instant::now(), cpu_time()?));
            }
            let room = start.map_or(0, |_| tokens.len().min(in_flight - open.len()));
            if out + room == 0 {
                break;
            }
            let heard: Vec<_> =
                (room == 0).then(|| inbox.recv()).transpose()?.into_iter().chain(inbox.try_iter()).collect();
            (out, turns) = (out - heard.len(), turns + 1);
            wallet.turn(|turn| {
                heard.into_iter().flatten().try_for_each(|(ticket, it)| turn.answer_or_retry(ticket, it).map(drop))?;
                for (number, token) in (tokens.len() - room..).zip(tokens.split_off(tokens.len() - room)) {
                    // A shop's share falls with its number.
                    let mut shop = turn.shop(&(f64::from(shops + 1).powf(fastrand::f64()) as u32 - 1).to_string())?;
                    let (name, amount) = (number.to_string().parse().expect("digits"), token.amount() as u64);
                    shop.sell(&name, Terms { amount, ..Terms::default() })?;
                    open.insert(shop.receive(&token, For::Order(&name))?, Instant::now());
                }
                Ok(())
            })?;
            for (shop, key) in wallet.changes() {
                let Some(began) = open.remove(&key) else { continue };
                let standing = wallet.peek(&shop, |shop| shop.standing(key))?;
                ensure!(
                    matches!(standing, Some(Standing::Ended(Ending::Cleared { .. }))),
                    "a sale ended as {standing:?}"
                );
                latencies.push(began.elapsed());
            }
        }
        let (began, cpu) = start.context("nothing was sold")?;
        let (rate, cpu) = (sales as f64 / began.elapsed().as_secs_f64(), (cpu_time()? - cpu) / sales as u32);
        let balance = |shop: u32| wallet.peek(&shop.to_string(), |shop| Ok(shop.balance().available));
        ensure!((0..shops).map(balance).sum::<Result<u128, _>>()? == due, "the shops do not hold what was paid");
        latencies.sort_unstable();
        let (p50, p99) = (latencies[sales / 2], latencies[sales * 99 / 100]);
        println!(
            "{shops} shops, {in_flight} in flight: {rate:.0} sales/s, p50 {p50:.1?}, p99 {p99:.1?}, {turns} turns, {cpu:.2?} of the turns' CPU for each"
        );
        Ok(())
    })
}
