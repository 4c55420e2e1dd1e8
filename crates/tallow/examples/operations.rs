//! Times each kind of request, one at a time, on a running bank. Then it times small payments beside the largest ones.
//!
//! `cargo run --release -p tallow --example operations -- BANK_FOLDER`. A time runs from sending the body to having the
//! whole reply. Every reply is checked afterwards. The times of the core system's calls include its own signing and checking.

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::lock::{Condition, Signers, Witness, secret_digest};
use tallow_cashu::token::Coin;
use tallow_cashu::treasury::MintQuote;
use tallow_cashu::{Code, Hex, Point, SwapResponse, binary};
use tallow_curve::schnorr::SecretKey;
use tallow_setup::BankFolder;
use tallow_wallet::{Client, CoreSystem, Keyset, Outcome, Output, Swap, note, random, serial};

const SMALL_REPEATS: usize = 300;
const LARGE_REPEATS: usize = 9;
/// Between requests, so that the bank's threads go to sleep as they would when it is idle.
const PAUSE: Duration = Duration::from_millis(5);
/// About the most keys and signatures that fit in a secret and a witness.
const LOCK_KEYS: usize = 12;
const LOCK_SIGNATURES: usize = 7;

struct Bench {
    client: Client,
    keyset: Keyset,
    treasury: SecretKey,
    bank: Point,
}

fn main() -> Result<()> {
    let folder = std::env::args_os().nth(1).map(PathBuf::from).context("name the folder of a running `tallow dev`")?;
    let client = Client::new(&tallow::Cluster::read(&folder)?.gateways[..1], None)?;
    let keyset = client.active_keyset().into_result()?;
    let folder = BankFolder::new(&folder)?;
    let bench = Bench { client, keyset, treasury: folder.treasury_key()?, bank: folder.receipt_key()? };

    println!("| Request | Median, ms | p99 or slowest |\n|---|--:|--:|");
    for (coins, repeats) in [(1, SMALL_REPEATS), (5, SMALL_REPEATS), (1000, LARGE_REPEATS)] {
        let swaps = bench.swaps(coins, repeats, None)?;
        print(&format!("Swap of {coins}"), swaps.iter().map(|swap| bench.swap(swap)))?;
        print(&format!("Retry of {coins}"), swaps.iter().map(|swap| bench.swap(swap)))?;
        print(&format!("Status of {coins}, spent"), swaps.iter().map(|swap| bench.status(swap, "SPENT")))?;
        print(&format!("Receipts for {coins}"), swaps.iter().map(|swap| bench.receipts(swap)))?;
        print(&format!("Names of {coins} sales"), (0..repeats).map(|_| bench.sales(coins)))?;
        print(&format!("Batch of {coins}"), (0..repeats).map(|_| bench.batch(coins)))?;
        print(&format!("Binary batch of {coins}"), (0..repeats).map(|_| bench.binary_batch(coins)))?;
        let unsent = bench.swaps(coins, repeats, None)?;
        print(&format!("Status of {coins}, unspent"), unsent.iter().map(|swap| bench.status(swap, "UNSPENT")))?;
        let outputs = coins.min(500);
        print(&format!("Restore of {outputs}"), swaps.iter().map(|swap| bench.restore(&swap.outputs[..outputs])))?;
        let locked = bench.swaps(coins, repeats, Some(&new_key()))?;
        print(&format!("Swap of {coins}, locked"), locked.iter().map(|swap| bench.swap(swap)))?;
        let quotes = (0..repeats).map(|_| bench.mint_quote(coins)).collect::<Result<Vec<_>>>()?;
        print(&format!("Deposit of {coins}"), quotes.iter().map(|quote| bench.deposit(quote)))?;
        print(&format!("Mint of {coins}"), quotes.iter().map(|quote| bench.mint(quote)))?;
        print(&format!("Melt of {coins}"), unsent.iter().map(|swap| bench.melt(swap)))?;
    }

    for path in ["/v1/info", "/v1/time", "/v1/keysets", "/v1/keys", &format!("/v1/keys/{}", bench.keyset.info.id)] {
        print(&format!("GET {path:.12}"), (0..SMALL_REPEATS / 3).map(|_| Ok(bench.exchange(path, None)?.1)))?;
    }

    let last = bench.core().payouts(0).into_result()?.last;
    for (name, after) in [("one payout", last - 1), ("a full page of payouts", 0)] {
        print(&format!("Feed, {name}"), (0..SMALL_REPEATS).map(|_| bench.payouts(after)))?;
    }

    let large = bench.swaps(1000, 1, None)?;
    bench.beside("retries of 1000", || bench.send::<Value>("/v1/swap", &json!(large[0].request())).map(drop))?;
    let worst = bench.worst_lock()?.request();
    bench.beside("the costliest locks", || match bench.client.post::<Value>("/v1/swap", &worst) {
        Outcome::Refused(refused) if refused.is(Code::ProofInvalid) => Ok(()),
        _ => Err(anyhow!("a swap with a wrong witness was not refused")),
    })
}

impl Bench {
    fn output(&self, lock: Option<&Condition>) -> Result<Output> {
        let secret = lock.map_or(Ok(Hex(random()).to_string()), |lock| lock.to_secret(&random()))?;
        Ok(Output::new(self.keyset.info.id, 1, secret, random()))
    }

    fn outputs(&self, count: usize, lock: Option<&Condition>) -> Result<Vec<Output>> {
        (0..count).map(|_| self.output(lock)).collect()
    }

    /// New coins, each worth 1.
    fn coins(&self, count: usize, lock: Option<&Condition>) -> Result<Vec<Coin>> {
        let notes = (0..count).map(|_| note(&self.treasury, self.keyset.info.id, 1, Hex(random()).to_string()));
        let swap = Swap::new(notes.collect(), self.outputs(count, lock)?);
        Ok(self.client.swap(&swap, &self.keyset).into_result()?)
    }

    /// Swaps of `coins` coins each, which are locked to `key` if there is one.
    fn swaps(&self, coins: usize, count: usize, key: Option<&SecretKey>) -> Result<Vec<Swap>> {
        let lock = key.map(|key| Condition::to_key(Hex(key.public())));
        let swap =
            |_| Ok(Swap::unlocking(&self.coins(coins, lock.as_ref())?, self.outputs(coins, None)?, key.as_slice())?);
        (0..count).map(swap).collect()
    }

    /// A swap in which nearly every key is tried against every signature, and only the last coin stays locked.
    fn worst_lock(&self) -> Result<Swap> {
        let keys: Vec<_> = (0..LOCK_KEYS).map(|_| new_key()).collect();
        let payee = Signers { keys: keys.iter().map(|key| Hex(key.public())).collect(), needed: 1 };
        let lock = Condition { payee, ..Condition::to_key(Hex(keys[0].public())) };
        let (count, stranger) = (ARRAY_ITEMS_MAX, new_key());
        let mut inputs: Vec<_> = self.coins(count, Some(&lock))?.iter().map(Coin::to_input).collect();
        for (index, input) in inputs.iter_mut().enumerate() {
            let mut signers = [&stranger; LOCK_SIGNATURES];
            if index + 1 < count {
                signers[LOCK_SIGNATURES - 1] = &keys[LOCK_KEYS - 1];
            }
            input.witness = Some(Witness::new(&secret_digest(&input.secret), &signers, None).to_json());
        }
        Ok(Swap::new(inputs, self.outputs(count, None)?))
    }

    fn send<T: DeserializeOwned>(&self, path: &str, request: &Value) -> Result<(T, Duration)> {
        let (reply, took) = self.exchange(path, Some(&serde_json::to_vec(request)?))?;
        Ok((serde_json::from_slice(&reply)?, took))
    }

    fn exchange(&self, path: &str, body: Option<&[u8]>) -> Result<(Vec<u8>, Duration)> {
        std::thread::sleep(PAUSE);
        let began = Instant::now();
        let (status, reply) = self.client.attempt(path, body, Duration::from_secs(30)).map_err(|e| anyhow!(e))?;
        let took = began.elapsed();
        ensure!(status == 200, "{path} answered {status}: {}", String::from_utf8_lossy(&reply));
        Ok((reply, took))
    }

    fn one_coin_swaps(&self, count: usize) -> Result<Vec<Swap>> {
        self.coins(count, None)?
            .iter()
            .map(|coin| Ok(Swap::new(vec![coin.to_input()], self.outputs(1, None)?)))
            .collect()
    }

    /// Gives the signatures of each swap, which have been checked.
    fn send_batch(&self, swaps: &[Swap]) -> Result<(Vec<SwapResponse>, Duration)> {
        let request = json!({"swaps": Vec::from_iter(swaps.iter().map(Swap::request))});
        let (mut reply, took) = self.send::<Value>("/v1/swaps", &request)?;
        let check = |(index, swap): (usize, &Swap)| {
            let response: SwapResponse = serde_json::from_value(reply["results"][index]["body"].take())?;
            swap.finish(&self.keyset, &response.signatures)?;
            Ok(response)
        };
        Ok((swaps.iter().enumerate().map(check).collect::<Result<_>>()?, took))
    }

    fn batch(&self, count: usize) -> Result<Duration> {
        Ok(self.send_batch(&self.one_coin_swaps(count)?)?.1)
    }

    fn binary_batch(&self, count: usize) -> Result<Duration> {
        let (swaps, mut body) = (self.one_coin_swaps(count)?, Vec::new());
        binary::write_count(count, &mut body);
        swaps.iter().for_each(|swap| binary::write_swap(&swap.request(), &mut body));
        let (reply, took) = self.exchange("/v1/swaps/binary", Some(&body))?;
        let mut expected = Vec::new();
        binary::write_count(count, &mut expected);
        for retry in self.send_batch(&swaps)?.0 {
            binary::write_result(200, &binary::signatures(&retry.signatures), &mut expected);
        }
        ensure!(reply == expected, "a binary batch differs from its retry");
        Ok(took)
    }

    fn receipts(&self, swap: &Swap) -> Result<Duration> {
        let ys: Vec<_> = swap.inputs.iter().map(|input| serial(&input.secret)).collect();
        let (reply, took) = self.send::<Value>("/v1/checkstate", &json!({"Ys": ys, "receipts": true}))?;
        ensure!((0..ys.len()).all(|index| reply["states"][index]["receipt"].is_object()), "a receipt is missing");
        Ok(took)
    }

    fn sales(&self, count: usize) -> Result<Duration> {
        let sales = Vec::from_iter((0..count).map(|_| json!({"sale": Hex(random())})));
        let (reply, took) = self.send::<Value>("/v1/sales", &json!({"sales": sales}))?;
        ensure!(reply["states"] == json!(vec!["UNUSED"; count]), "a new name is not unused");
        Ok(took)
    }

    fn swap(&self, swap: &Swap) -> Result<Duration> {
        let (SwapResponse { signatures }, took) = self.send("/v1/swap", &json!(swap.request()))?;
        swap.finish(&self.keyset, &signatures)?;
        Ok(took)
    }

    fn status(&self, swap: &Swap, expected: &str) -> Result<Duration> {
        let ys: Vec<_> = swap.inputs.iter().map(|input| serial(&input.secret)).collect();
        let (reply, took) = self.send::<Value>("/v1/checkstate", &json!({"Ys": ys}))?;
        ensure!((0..ys.len()).all(|index| reply["states"][index]["state"] == expected), "a coin is not {expected}");
        Ok(took)
    }

    fn restore(&self, outputs: &[Output]) -> Result<Duration> {
        let messages: Vec<_> = outputs.iter().map(|output| output.message).collect();
        let (SwapResponse { signatures }, took) = self.send("/v1/restore", &json!({"outputs": messages}))?;
        Swap::new(Vec::new(), outputs.to_vec()).finish(&self.keyset, &signatures)?;
        Ok(took)
    }

    fn core(&self) -> CoreSystem<'_> {
        CoreSystem { client: &self.client, key: &self.treasury, bank: self.bank }
    }

    fn mint_quote(&self, amount: usize) -> Result<MintQuote> {
        let request = json!({"amount": amount, "unit": "sat", "pubkey": Hex(self.treasury.public())});
        let mut reply: Value = self.client.post("/v1/mint/quote/treasury", &request).into_result()?;
        Ok(serde_json::from_value(reply["quote"].take())?)
    }

    fn deposit(&self, quote: &MintQuote) -> Result<Duration> {
        time(|| Ok(self.core().deposit(quote.request(), &Hex(random()).to_string()).into_result()?))
    }

    fn mint(&self, quote: &MintQuote) -> Result<Duration> {
        let swap = Swap::new(Vec::new(), self.outputs(quote.amount as usize, None)?);
        let request = json!(swap.mint_request(*quote, Some(&self.treasury)));
        let (SwapResponse { signatures }, took) = self.send("/v1/mint/treasury", &request)?;
        swap.finish(&self.keyset, &signatures)?;
        Ok(took)
    }

    /// Pays out the inputs of a swap that was never sent.
    fn melt(&self, Swap { inputs, .. }: &Swap) -> Result<Duration> {
        let request = json!({"amount": inputs.len(), "unit": "sat", "request": "customer"});
        let quote: Value = self.client.post("/v1/melt/quote/treasury", &request).into_result()?;
        let (reply, took) =
            self.send::<Value>("/v1/melt/treasury", &json!({"quote": quote["quote"], "inputs": inputs}))?;
        ensure!(reply["state"] == "PAID", "a melt was not paid");
        Ok(took)
    }

    fn payouts(&self, after: u64) -> Result<Duration> {
        time(|| {
            let page = self.core().payouts(after).into_result()?;
            ensure!(page.payouts.first().is_some_and(|first| first.number == after + 1), "a payout is missing");
            Ok(())
        })
    }

    /// Times one-coin swaps while four other clients repeat `large` at the same gateway.
    fn beside(&self, name: &str, large: impl Fn() -> Result<()> + Sync) -> Result<()> {
        let (swaps, is_over) = (self.swaps(1, SMALL_REPEATS, None)?, AtomicBool::new(false));
        let repeat = || -> Result<()> {
            while !is_over.load(Ordering::Relaxed) {
                large()?;
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let others = [(); 4].map(|()| scope.spawn(repeat));
            let began = Instant::now();
            let swaps = swaps.iter().take_while(|_| began.elapsed() < Duration::from_secs(5));
            let printed = print(&format!("Swap of 1, beside {name}"), swaps.map(|swap| self.swap(swap)));
            is_over.store(true, Ordering::Relaxed);
            others.into_iter().try_for_each(|other| other.join().expect("a client does not panic")).and(printed)
        })
    }
}

fn time(call: impl FnOnce() -> Result<()>) -> Result<Duration> {
    std::thread::sleep(PAUSE);
    let began = Instant::now();
    call().map(|()| began.elapsed())
}

fn new_key() -> SecretKey {
    SecretKey::new(&random()).expect("uniform bytes are a key")
}

fn print(name: &str, times: impl Iterator<Item = Result<Duration>>) -> Result<()> {
    let mut times = times.collect::<Result<Vec<_>>>()?;
    times.sort();
    let [median, slow] = [50, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64() * 1000.0);
    println!("| {name} | {median:.2} | {slow:.2} |");
    Ok(())
}
