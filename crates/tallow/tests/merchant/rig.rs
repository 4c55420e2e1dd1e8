//! A bank, a merchant's server, and new money to pay with.

use serde_json::Value;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tallow::LocalBank;
use tallow_cashu::token::Token;
use tallow_curve::schnorr::SecretKey;
use tallow_wallet::{Client, Keyset, Swap, random};
use tempfile::TempDir;
use ureq::Agent;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tallow");
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Market {
    server: Mutex<Option<Server>>,
    /// What the server printed when it last started.
    addresses: Arc<Mutex<Value>>,
    pub bank: LocalBank,
    pub client: Client,
    pub keyset: Keyset,
    pub treasury: SecretKey,
    scratch: TempDir,
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// One shop's way to the server.
#[derive(Clone)]
pub struct Till {
    pub name: String,
    pub key: String,
    pub words: String,
    pub agent: Agent,
    addresses: Arc<Mutex<Value>>,
}

/// A body that is not JSON is a string.
#[derive(Clone, Debug, PartialEq)]
pub struct Response {
    pub status: u16,
    pub media_type: String,
    pub body: Value,
}

impl Response {
    /// After any other, the manual has the client send the same request again.
    pub fn is_final(&self) -> bool {
        ![202, 408, 429, 503].contains(&self.status)
    }
}

impl Market {
    /// It has no shop yet.
    pub fn start(flags: &[&str]) -> Self {
        Self::start_in(TempDir::new().unwrap(), flags)
    }

    /// The same with a bank whose unit is the euro.
    pub fn in_euros(flags: &[&str]) -> Self {
        Self::in_euros_with(flags, "")
    }

    /// The same with further sections in its `bank.toml`.
    pub fn in_euros_with(flags: &[&str], sections: &str) -> Self {
        let plan = std::fs::read_to_string(Self::start(flags).path("bank/bank.toml")).unwrap();
        let scratch = TempDir::new().unwrap();
        let folder = scratch.path().join("bank");
        std::fs::create_dir(&folder).unwrap();
        std::fs::write(folder.join("bank.toml"), plan.replace("[bank]", "[bank]\nunit = 'eur'") + sections).unwrap();
        for command in ["init", "format machines/a", "format machines/b", "format machines/c"] {
            let output = Command::new(PROGRAM).args(command.split(' ')).current_dir(&folder).output().unwrap();
            assert!(output.status.success(), "{output:?}");
        }
        Self::start_in(scratch, &[])
    }

    /// The bank carries on with any data that `scratch` has.
    pub fn start_in(scratch: TempDir, flags: &[&str]) -> Self {
        let folder = scratch.path().join("bank");
        std::fs::create_dir_all(&folder).unwrap();
        let bank = LocalBank::start(Path::new(PROGRAM), &folder, flags).unwrap();
        let client = Client::direct(&bank.cluster().unwrap().gateways, None).unwrap().with_patience(PATIENCE);
        let keyset = client.active_keyset().into_result().unwrap();
        let treasury = tallow_setup::BankFolder::new(&folder).unwrap().treasury_key().unwrap();
        Self { server: None.into(), addresses: Arc::default(), bank, client, keyset, treasury, scratch }
    }

    /// It serves one shop, named `cafe`.
    pub fn with_shop(flags: &[&str]) -> (Self, Till) {
        let market = Self::start(flags);
        let till = market.add_shop("cafe", market.url(), &[]);
        market.serve();
        (market, till)
    }

    pub fn url(&self) -> &str {
        &self.client.gateways()[0]
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// Runs `tallow` beside the folders `bank` and `merchant`.
    pub fn tallow(&self, arguments: &[&str]) -> Output {
        Command::new(PROGRAM).args(arguments).current_dir(&self.scratch).output().unwrap()
    }

    /// The same for a command that must succeed. Returns what it printed.
    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> String {
        let Output { status, stdout, stderr } = self.tallow(arguments);
        assert!(status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap().trim_end().into()
    }

    #[track_caller]
    pub fn merchant(&self, arguments: &[&str]) -> Value {
        self.run(&[&["merchant"], arguments].concat()).parse().unwrap()
    }

    pub fn add_shop(&self, name: &str, url: &str, more: &[&str]) -> Till {
        let secrets = self.merchant(&[&["add-shop", "--dir", "merchant", "--url", url, name], more].concat());
        self.till(name, &secrets)
    }

    /// `secrets` are what `add-shop` has printed.
    pub fn till(&self, name: &str, secrets: &Value) -> Till {
        let [key, words] = ["key", "words"].map(|field| text(&secrets[field]).into());
        Till { name: name.into(), key, words, agent: agent(), addresses: self.addresses.clone() }
    }

    /// Starts the server, after a `kill -9` of any that is running.
    pub fn serve(&self) {
        self.serve_by(Command::new(PROGRAM));
    }

    /// The same with further flags.
    pub fn serve_with(&self, flags: &[&str]) {
        self.start_server(self.serve_command(Command::new(PROGRAM), flags));
    }

    /// Returns the server's process id.
    pub fn serve_by(&self, tallow: Command) -> u32 {
        self.start_server(self.serve_command(tallow, &[]))
    }

    /// Each port that `flags` leave out is a free one on loopback.
    pub fn serve_command(&self, mut tallow: Command, flags: &[&str]) -> Command {
        let ports = ["--listen=", "--public=", "--metrics="].into_iter();
        let ports = ports.filter(|port| !flags.iter().any(|flag| flag.starts_with(port)));
        tallow.args(["merchant", "serve", "--dir", "merchant"]).args(flags).current_dir(&self.scratch);
        tallow.args(ports.map(|port| format!("{port}127.0.0.1:0")));
        tallow
    }

    fn start_server(&self, mut tallow: Command) -> u32 {
        self.kill();
        let log = std::fs::File::options().create(true).append(true).open(self.path("merchant.log")).unwrap();
        let mut server = Server(tallow.stdout(Stdio::piped()).stderr(log).spawn().unwrap());
        let line = BufReader::new(server.0.stdout.take().unwrap()).lines().next().expect("the server starts");
        *self.addresses.lock().unwrap() = line.unwrap().parse().unwrap();
        self.server.lock().unwrap().insert(server).0.id()
    }

    pub fn kill(&self) {
        if let Some(mut server) = self.server.lock().unwrap().take() {
            assert_eq!(server.0.try_wait().unwrap(), None, "the server has ended by itself");
        }
    }

    /// Serves a backup whose keys are current.
    pub fn restore(&self, backup: &str) {
        self.serve_backup(backup);
        self.merchant(&["resume"]);
    }

    /// Kills the server, and starts one on this backup.
    pub fn serve_backup(&self, backup: &str) {
        self.kill();
        std::fs::remove_dir_all(self.path("merchant")).unwrap();
        std::fs::rename(self.path(backup), self.path("merchant")).unwrap();
        self.serve();
    }

    /// A token of new money.
    pub fn issue(&self, amount: u64) -> Token {
        self.issue_many(&[amount]).remove(0)
    }

    /// Their coins must fit one swap.
    pub fn issue_many(&self, amounts: &[u64]) -> Vec<Token> {
        let mut swap = Swap::new(Vec::new(), Vec::new());
        for part in amounts.iter().map(|amount| Swap::issue(&self.treasury, self.keyset.info.id, *amount, random)) {
            swap.inputs.extend(part.inputs);
            swap.outputs.extend(part.outputs);
        }
        let mut coins = self.client.swap(&swap, &self.keyset).into_result().unwrap().into_iter();
        let token = |amount: &u64| {
            let coins = coins.by_ref().take(amount.count_ones() as usize).collect();
            Token { mint: self.url().into(), unit: self.keyset.info.unit.clone(), memo: None, coins }
        };
        amounts.iter().map(token).collect()
    }

    /// Does what a payer does to settle. Returns whether it got the coins.
    pub fn take_back(&self, token: &Token) -> bool {
        let fee = tallow_cashu::fee(token.coins.iter().map(|_| self.keyset.info.input_fee_ppk));
        let swap = Swap::exchange(&token.coins, self.keyset.info.id, (token.amount() - fee) as u64, random);
        match self.client.swap(&swap, &self.keyset) {
            tallow_wallet::Outcome::Refused(refusal) if refusal.is(tallow_cashu::Code::AlreadySpent) => false,
            outcome => outcome.into_result().map(|_| true).unwrap(),
        }
    }
}

impl Drop for Market {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = std::fs::read_to_string(self.path("merchant.log")).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("{}", lines[lines.len().saturating_sub(12)..].join("\n"));
        }
    }
}

impl Till {
    /// The present URL of `api`, `public` or `metrics`.
    pub fn address(&self, port: &str) -> String {
        text(&self.addresses.lock().unwrap()[port]).into()
    }

    /// A path that begins with a slash is the public port's, and any other is under the shop's.
    pub fn full_path(&self, path: &str) -> String {
        if path.starts_with('/') {
            path.into()
        } else {
            format!("/shops/{}/{path}", self.name).trim_end_matches('/').into()
        }
    }

    pub fn send(&self, agent: &Agent, method: &str, path: &str, body: &str) -> Result<Response, ureq::Error> {
        let url = self.address(if path.starts_with('/') { "public" } else { "api" }) + &self.full_path(path);
        let mut request = ureq::http::Request::builder().method(method).uri(url);
        if !path.starts_with('/') {
            request = request.header("authorization", format!("Bearer {}", self.key));
        }
        let mut reply = agent.run(request.body(body).unwrap())?;
        let (status, media_type) = (reply.status().as_u16(), reply.body().mime_type().unwrap_or_default().to_owned());
        let body = reply.body_mut().read_to_string()?;
        let body = if media_type == "application/json" { body.parse().unwrap() } else { body.into() };
        Ok(Response { status, media_type, body })
    }

    /// Its whole feed.
    pub fn events(&self) -> Vec<Value> {
        let (mut events, mut cursor) = (Vec::new(), String::new());
        loop {
            let mut page = self.send(&self.agent, "GET", &format!("events?after={cursor}"), "").unwrap().body;
            cursor = text(&page["cursor"]).into();
            match page["events"].as_array_mut().unwrap() {
                more if more.is_empty() => return events,
                more => events.append(more),
            }
        }
    }

    /// Once no scan or swap is under way.
    pub fn balance(&self) -> u64 {
        let mut shop = Value::Null;
        until("the balance to come to rest", || {
            shop = self.send(&self.agent, "GET", "", "").unwrap().body;
            shop["scanning"] == false && shop["balance"]["tied_up"] == 0
        });
        shop["balance"]["available"].as_u64().unwrap()
    }

    pub fn metrics(&self) -> String {
        self.agent.get(self.address("metrics")).call().unwrap().body_mut().read_to_string().unwrap()
    }
}

/// A proxy that keeps all that its clients send, as one with a log would.
pub struct Tap {
    pub url: String,
    sent: Arc<Mutex<Vec<u8>>>,
}

impl Tap {
    pub fn before(url: &str) -> Self {
        let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), url.replace("http://", ""));
        let tap = Self { url: format!("http://{}", listener.local_addr().unwrap()), sent: Arc::default() };
        let sent = tap.sent.clone();
        std::thread::spawn(move || {
            for mut client in listener.incoming().flatten() {
                let (mut server, sent) = (TcpStream::connect(&target).unwrap(), sent.clone());
                let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
                std::thread::spawn(move || std::io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Both)));
                std::thread::spawn(move || {
                    let mut buffer = [0; 4096];
                    while let Ok(count @ 1..) = client.read(&mut buffer) {
                        sent.lock().unwrap().extend(&buffer[..count]);
                        _ = server.write_all(&buffer[..count]);
                    }
                });
            }
        });
        tap
    }

    pub fn sent(&self) -> String {
        String::from_utf8_lossy(&self.sent.lock().unwrap()).into()
    }
}

pub fn agent() -> Agent {
    Agent::config_builder().http_status_as_error(false).proxy(None).timeout_recv_response(Some(PATIENCE)).build().into()
}

#[track_caller]
pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("{value} is no text"))
}

/// The date so many seconds from now.
pub fn after(seconds: u64) -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + seconds
}

/// Where an order is paid, on the public port.
pub fn link(order: &Value) -> &str {
    let url = text(&order["checkout_url"]);
    &url[url.find("/pay/").unwrap()..]
}

#[track_caller]
pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(20).max(began.elapsed() / 10));
    }
}

/// `work` for each of `0..count`, on so many threads. No more is begun once one has failed.
pub fn in_parallel<T: Send>(threads: usize, count: usize, work: impl Fn(&Agent, usize) -> T + Sync) -> Vec<T> {
    let indexes = Mutex::new(0..count);
    let worker = || {
        let (agent, own) = (agent(), std::iter::from_fn(|| indexes.lock().unwrap().next()));
        let done = catch_unwind(AssertUnwindSafe(|| own.map(|index| (index, work(&agent, index))).collect::<Vec<_>>()));
        *indexes.lock().unwrap() = 0..0;
        done.unwrap_or_else(|panic| resume_unwind(panic))
    };
    let mut done: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    done.sort_by_key(|(index, _)| *index);
    done.into_iter().map(|(_, result)| result).collect()
}

/// One of `count` shops, of which the nth gets about 1/n of the first's sales. `draw` is uniform below 1.
pub fn unequally(count: usize, draw: f64) -> usize {
    (((count + 1) as f64).powf(draw) as usize - 1).min(count - 1)
}
