//! A screenful that shows what the bank is for. Each line is checked before it is printed.

use crate::LocalBank;
use crate::operate::Operator;
use crate::terminal::print;
use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::time::{Duration, Instant};
use tallow_admin::{Audit, Status, Verdict};
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::{Code, Hex, StatusRequest};
use tallow_disk::OsDisk;
use tallow_setup::BankFolder;
use tallow_wallet::{
    Client, Ending, For, Key, Keyset, MAIN, Online, Outcome, Seed, Settings, Standing, Swap, Wallet, random, serial,
};

const AMOUNT: u64 = 64;

struct Demo {
    bank: LocalBank,
    operator: Operator,
    client: Client,
    keyset: Keyset,
}

pub fn run() -> Result<()> {
    let (scratch, began) = (tempfile::Builder::new().prefix("tallow-demo-").tempdir()?, Instant::now());
    let bank = LocalBank::start(&std::env::current_exe()?, scratch.path(), &["--no-restart"])?;
    let cluster = bank.cluster()?;
    let client = Client::direct(&cluster.gateways, None)?;
    let operator = Operator::open(BankFolder::new(scratch.path())?)?;
    let demo = Demo { bank, operator, keyset: client.active_keyset().into_result()?, client };
    print(format_args!(
        "A bank of {} processes in three zones opened in {:.1?}.",
        cluster.nodes.len(),
        began.elapsed()
    ))?;

    let coins = demo.client.issue(&demo.operator.folder.treasury_key()?, AMOUNT).into_result()?.coins;
    print(format_args!("The treasury issued Alice a coin of {AMOUNT} sat."))?;
    let coins = demo.payment(&coins)?;
    let (spent, coins) = (coins.clone(), demo.lost_reply(&coins)?);
    demo.double_spend(&spent)?;
    demo.vanished_message(scratch.path())?;
    demo.killed_leader(&coins)?;

    let audit = demo.operator.quietly(Audit::new())?;
    ensure!(audit.verdict == Verdict::Pass, "the audit did not pass:\n{audit}");
    print("\nThe audit recounted every record in all three zones, and the books agree.")
}

impl Demo {
    fn swap_of(&self, coins: &[Coin]) -> Swap {
        Swap::exchange(coins, self.keyset.info.id, AMOUNT, random)
    }

    fn clear(&self, swap: &Swap) -> Result<(Vec<Coin>, Duration)> {
        let began = Instant::now();
        Ok((self.client.swap(swap, &self.keyset).into_result()?, began.elapsed()))
    }

    fn payment(&self, coins: &[Coin]) -> Result<Vec<Coin>> {
        print("\n1. A payment")?;
        let (coins, took) = self.clear(&self.swap_of(coins))?;
        print(format_args!("   Alice hands Bob the coin. He swaps it for one that the bank cannot link: {took:.1?}."))?;
        Ok(coins)
    }

    fn lost_reply(&self, coins: &[Coin]) -> Result<Vec<Coin>> {
        print("\n2. A lost reply")?;
        let swap = self.swap_of(coins);
        let body = serde_json::to_vec(&swap.request())?;
        let gateways = self.client.gateways();
        let lost = intercept(&gateways[0], &body)?;
        print(format_args!(
            "   Bob pays Carol. The bank's reply to her swap, {} bytes, never reaches her.",
            lost.len()
        ))?;

        let retry = Client::direct(&gateways[1..2], None)?.attempt("/v1/swap", Some(&body), Duration::from_secs(10));
        ensure!(retry.map_err(anyhow::Error::msg)? == (200, lost), "the retry got another reply");
        print("   She sends it again, to another zone, and gets the very same bytes.")?;

        let y = serial(&coins[0].secret);
        let states = self.client.status(&StatusRequest { ys: vec![y], keyset: None, receipts: false }).into_result()?;
        let spent_by = states.into_iter().flatten().next().and_then(|spent| spent.spent_by);
        ensure!(spent_by == Some(swap.id().spent_by(&y)), "the coin's status does not name the swap");
        print("   The coin's status now says SPENT, and names her swap.")?;
        Ok(self.clear(&swap)?.0)
    }

    fn double_spend(&self, spent: &[Coin]) -> Result<()> {
        print("\n3. A double spend")?;
        match self.client.swap(&self.swap_of(spent), &self.keyset) {
            Outcome::Refused(refused) if refused.is(Code::AlreadySpent) => {
                print(format_args!("   Bob tries the same coin again, for new outputs. Refused: {refused}."))
            }
            _ => bail!("a double spend was not refused as already spent"),
        }
    }

    fn wallet(&self, folder: &Path) -> Result<Online> {
        let (mint, unit) = (self.client.gateways()[0].clone(), self.keyset.info.unit.clone());
        let seed = Seed(Hex([random(), random()].as_flattened().try_into()?));
        let settings = Settings { mint, unit, receipt_key: self.client.receipt_key().into_result()?, seed };
        let wallet = Wallet::create(&OsDisk::new(folder)?, random(), |turn| turn.add_shop(MAIN, settings).map(drop))?;
        let mut online = Online::new(wallet, Client::direct(self.client.gateways(), None)?, Duration::from_secs(60));
        ensure!(online.catch_up()?, "the bank does not answer: {}", online.doubt());
        Ok(online)
    }

    fn vanished_message(&self, scratch: &Path) -> Result<()> {
        print("\n4. A vanished message")?;
        let (mut erin, mut frank) = (self.wallet(&scratch.join("erin"))?, self.wallet(&scratch.join("frank"))?);
        receive(&mut erin, &self.client.issue(&self.operator.folder.treasury_key()?, AMOUNT).into_result()?)?;

        let (payment, token) = pay(&mut erin, &mut frank)?;
        ensure!(settle(&mut erin, payment)? == Ending::Back { amount: AMOUNT.into() }, "the coin did not come back");
        print("   Erin pays Frank's invoice, and the token vanishes on the way. She settles: the coin is back.")?;
        ensure!(matches!(receive(&mut frank, &token)?, Ending::Refused(_)), "a settled token was honoured");
        print("   The token turns up after all, and Frank is refused for good.")?;

        let (payment, token) = pay(&mut erin, &mut frank)?;
        ensure!(matches!(receive(&mut frank, &token)?, Ending::Cleared { .. }), "a payment did not clear");
        ensure!(matches!(settle(&mut erin, payment)?, Ending::Taken { .. }), "a spent coin came back");
        let (evidence, bank) = erin.shop(|shop| Ok((shop.evidence(payment)?, shop.settings().receipt_key)))?;
        ensure!(evidence.context("there is no receipt")?.verify(&bank)?.by_invoice, "the receipt names another spend");
        print("   She pays again, and hears nothing. She settles: a signed receipt says that Frank's swap has it.")
    }

    fn killed_leader(&self, coins: &[Coin]) -> Result<()> {
        print("\n5. A killed leader")?;
        let leader = || self.operator.quietly(Status::new())?.leader.context("the bank has no leader");
        let old = leader()?;
        self.bank.signal(&old, Signal::KILL)?;
        let (_, took) = self.clear(&self.swap_of(coins))?;
        print(format_args!("   {old} gets SIGKILL. Carol pays Dave at that instant, and it clears in {took:.1?}."))?;
        let new = leader()?;
        ensure!(new != old, "the killed sequencer still leads");
        print(format_args!("   {new} leads now."))
    }
}

fn pay(payer: &mut Online, payee: &mut Online) -> Result<(Key, Token)> {
    let invoice = payee.order(|shop| shop.invoice(None, AMOUNT, None, None))?;
    let key = payer.order(|shop| shop.pay(&invoice))?;
    let Standing::Handed(token) = payer.finish(key)? else { bail!("the payer could not make a token") };
    Ok((key, token))
}

fn receive(payee: &mut Online, token: &Token) -> Result<Ending> {
    let key = payee.order(|shop| shop.receive(token, For::Anything))?;
    ending(payee, key)
}

fn settle(payer: &mut Online, key: Key) -> Result<Ending> {
    payer.order(|shop| shop.settle(key))?;
    ending(payer, key)
}

fn ending(wallet: &mut Online, key: Key) -> Result<Ending> {
    let Standing::Ended(ending) = wallet.finish(key)? else { bail!("the bank does not answer: {}", wallet.doubt()) };
    Ok(ending)
}

/// Plays a network that delivers a swap and keeps the reply.
fn intercept(gateway: &str, body: &[u8]) -> Result<Vec<u8>> {
    let address = gateway.trim_start_matches("http://");
    let mut socket = TcpStream::connect(address)?;
    let head = format!("Host: {address}\r\nContent-Type: application/json\r\nContent-Length: {}", body.len());
    write!(socket, "POST /v1/swap HTTP/1.1\r\n{head}\r\nConnection: close\r\n\r\n")?;
    socket.write_all(body)?;
    let mut reply = String::new();
    socket.read_to_string(&mut reply)?;
    Ok(reply.split_once("\r\n\r\n").context("the reply has no body")?.1.into())
}
