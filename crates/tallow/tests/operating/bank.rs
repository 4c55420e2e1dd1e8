//! A dev bank, and what the tests do to it.

use rustix::process::Signal;
use std::collections::BTreeSet;
use std::net::{TcpListener, UdpSocket};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};
use tallow::{ClusterNode, LocalBank};
use tallow_cashu::Code;
use tallow_cashu::token::{Coin, Token};
use tallow_wallet::{Client, Keyset, KeysetInfo, Outcome, Swap, random};
use tempfile::TempDir;

pub const TALLOW: &str = env!("CARGO_BIN_EXE_tallow");
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Each bank is a dozen processes, which mostly wait and together use about a third of a core. So three run for every four cores.
pub struct Turn(());

static BANKS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl Turn {
    pub fn take() -> Self {
        let most = std::thread::available_parallelism().unwrap().get().saturating_mul(3).div_ceil(4).max(2);
        *BANKS.1.wait_while(BANKS.0.lock().unwrap(), |running| *running >= most).unwrap() += 1;
        Self(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *BANKS.0.lock().unwrap() -= 1;
        BANKS.1.notify_one();
    }
}

pub struct Bank {
    local: Option<LocalBank>,
    program: PathBuf,
    scratch: TempDir,
    _turn: Turn,
    made_at: Instant,
}

/// A spend that has cleared.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Paid {
    pub spent: Vec<Coin>,
    pub request: Vec<u8>,
    reply: Vec<u8>,
    pub coins: Vec<Coin>,
}

impl Bank {
    pub fn start(flags: &[&str]) -> Self {
        Self::start_in(TempDir::new().unwrap(), flags)
    }

    pub fn start_in(scratch: TempDir, flags: &[&str]) -> Self {
        Self::start_with(TALLOW.into(), scratch, flags)
    }

    /// Runs the bank with `program` in place of `tallow`.
    pub fn start_with(program: PathBuf, scratch: TempDir, flags: &[&str]) -> Self {
        let mut bank = Self { local: None, program, scratch, _turn: Turn::take(), made_at: Instant::now() };
        bank.restart(flags);
        bank
    }

    pub fn stop(&mut self) {
        self.local = None;
    }

    pub fn restart(&mut self, flags: &[&str]) {
        self.stop();
        let flags = [flags, &["--signer-threads=2", "--gateway-threads=2"]].concat();
        self.local = Some(LocalBank::start(&self.program, self.dir(), &flags).unwrap());
    }

    pub fn dir(&self) -> &Path {
        self.scratch.path()
    }

    pub fn nodes(&self) -> Vec<ClusterNode> {
        self.local.as_ref().unwrap().cluster().unwrap().nodes
    }

    pub fn node(&self, name: &str) -> ClusterNode {
        self.nodes().into_iter().find(|node| node.name == name).unwrap()
    }

    pub fn gateways(&self) -> Vec<String> {
        self.local.as_ref().unwrap().cluster().unwrap().gateways
    }

    pub fn client(&self) -> Client {
        Client::new(&self.gateways(), None).unwrap().with_patience(PATIENCE)
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        self.local.as_ref().unwrap().signal(name, signal).unwrap();
    }

    /// Signals a node, and waits until its process has ended.
    pub fn end(&self, name: &str, signal: Signal) {
        self.end_all(&[self.node(name)], signal);
    }

    /// The same for several at once.
    pub fn end_all(&self, nodes: &[ClusterNode], signal: Signal) {
        // With many banks at once, a process id is used again within half a minute.
        let processes = Vec::from_iter(nodes.iter().map(|node| (node.pid, start_time(node.pid))));
        nodes.iter().for_each(|node| self.signal(&node.name, signal));
        until("a node to end", || processes.iter().all(|(pid, began)| !is_running(*pid) || start_time(*pid) != *began));
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn run(&self, arguments: &[&str]) -> String {
        succeed(self.dir(), arguments)
    }

    pub fn status(&self) -> serde_json::Value {
        serde_json::from_slice(&tallow(self.dir(), &["status", "--json"]).stdout).unwrap_or_default()
    }

    /// The first status that names a leader, since a busy machine can cause an election at any time.
    #[track_caller]
    pub fn led_status(&self) -> serde_json::Value {
        let mut status = serde_json::Value::Null;
        until("a leader", || {
            status = self.status();
            status["leader"].is_string()
        });
        status
    }

    /// A restored bank counts all the time since its backup as an outage, and wants an operator's word for more than a minute.
    /// A slow test can take that long, and then gives the word. The bank refuses it if its clocks are wrong.
    #[track_caller]
    pub fn await_health(&self) {
        let mut said = String::new();
        let is_healthy = within(PATIENCE, || {
            let Output { status, stdout, stderr } = tallow(self.dir(), &["status", "--wait=20s"]);
            said = String::from_utf8([stdout, stderr].concat()).unwrap();
            if said.contains("no independent clock has confirmed") && self.made_at.elapsed() >= Duration::from_mins(1) {
                tallow(self.dir(), &["confirm-time", &tallow_time::format_millis(std::time::SystemTime::now())]);
            }
            status.success()
        });
        assert!(is_healthy, "waited in vain for health:\n{said}");
    }

    /// Applies the plan, and waits until `tallow dev` has started and stopped nodes to match.
    pub fn apply(&self) {
        self.run(&["apply"]);
        let plan = tallow_setup::Plan::read(&self.dir().join("bank.toml")).unwrap();
        let planned: BTreeSet<_> = plan.nodes.into_iter().map(|node| node.name).collect();
        until("the processes to match", || planned == self.nodes().into_iter().map(|node| node.name).collect());
        self.await_health();
    }

    pub fn edit_plan(&self, edit: impl FnOnce(String) -> String) {
        let path = self.dir().join("bank.toml");
        std::fs::write(&path, edit(std::fs::read_to_string(&path).unwrap())).unwrap();
    }

    pub fn issue(&self, amount: u64) -> Vec<Coin> {
        self.issue_for("new", amount)
    }

    pub fn issue_for(&self, order: &str, amount: u64) -> Vec<Coin> {
        read_token(&self.client(), &self.run(&["issue", &amount.to_string(), "--order", order])).coins
    }

    /// Checks that the treasury key in this folder gets no mark, and that its notes are refused for good.
    pub fn has_replaced_key_of(&self, folder: &Path) {
        let Output { status, stderr, .. } = tallow(folder, &["issue", "1"]);
        assert!(status.code() == Some(4) && String::from_utf8_lossy(&stderr).contains("bad credentials"));
        let key = tallow_setup::BankFolder::new(folder).unwrap().treasury_key().unwrap();
        assert!(matches!(self.client().issue(&key, 1), Outcome::Refused(refused) if refused.is(Code::ProofInvalid)));
    }

    /// Keeps a chain of payments going through each of `gateways` during `work`. No request may need a second try.
    pub fn under_load(&self, gateways: &[String], work: impl FnOnce()) {
        self.while_paying(gateways, Duration::ZERO, work);
    }

    /// The same with wallets' retries, for work that starves the bank or needs only some traffic to look at.
    pub fn with_traffic(&self, work: impl FnOnce()) {
        self.while_paying(&self.gateways(), PATIENCE, work);
    }

    fn while_paying(&self, gateways: &[String], patience: Duration, work: impl FnOnce()) {
        let is_over = AtomicBool::new(false);
        let pay_on = |gateway: &String, mut coins: Vec<Coin>| {
            let client = Client::new(std::slice::from_ref(gateway), None).unwrap().with_patience(patience);
            while !is_over.load(Ordering::Relaxed) {
                coins = exchange(&client, &coins).into_result().unwrap();
            }
        };
        std::thread::scope(|scope| {
            for gateway in gateways {
                let coins = self.issue(7);
                scope.spawn(move || pay_on(gateway, coins));
            }
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
            is_over.store(true, Ordering::Relaxed);
            outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        });
    }
}

impl Drop for Bank {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for log in std::fs::read_dir(self.dir().join("logs")).into_iter().flatten().flatten() {
                let text = std::fs::read_to_string(log.path()).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                eprintln!("{}", lines[lines.len().saturating_sub(8)..].join("\n"));
            }
        }
    }
}

pub fn read_token(client: &Client, printed: &str) -> Token {
    let mut token: Token = printed.strip_suffix('\n').unwrap().parse().unwrap();
    let mut resolve = |keysets: Vec<KeysetInfo>| token.resolve(&keysets.iter().map(|it| it.id).collect::<Vec<_>>());
    until("the token's keyset", || resolve(client.keysets().into_result().unwrap()).is_ok());
    token
}

pub fn exchange(client: &Client, coins: &[Coin]) -> Outcome<Vec<Coin>> {
    let amount = coins.iter().map(|coin| coin.amount).sum();
    client.active_keyset().and_then(|keyset| {
        let outcome = client.swap(&Swap::exchange(coins, keyset.info.id, amount, random), &keyset);
        if has_ended(client, &keyset, &outcome) { exchange(client, coins) } else { outcome }
    })
}

/// Whether a swap was refused because its keyset ended on the way, as one of a few seconds can.
pub fn has_ended(client: &Client, keyset: &Keyset, outcome: &Outcome<Vec<Coin>>) -> bool {
    let lifetime = |expiry: u64| Duration::from_secs(expiry).saturating_sub(UNIX_EPOCH.elapsed().unwrap());
    matches!(outcome, Outcome::Refused(refused) if refused.is(Code::KeysetInactive))
        && keyset.info.final_expiry.is_some_and(|expiry| lifetime(expiry) <= Duration::from_hours(1))
        && client.active_keyset().into_result().unwrap().info.id != keyset.info.id
}

/// Spends these coins for fresh outputs of their own keyset. Returns 200, 400, or `None` if this time brings neither.
pub fn verdict(client: &Client, coins: &[Coin], time: Duration) -> Option<u16> {
    let swap = Swap::exchange(coins, coins[0].id, coins.iter().map(|coin| coin.amount).sum(), random);
    let (request, mut verdict) = (serde_json::to_vec(&swap.request()).unwrap(), None);
    within(time, || {
        let reply = client.attempt("/v1/swap", Some(&request), time);
        verdict = reply.ok().map(|(status, _)| status).filter(|status| [200, 400].contains(status));
        verdict.is_some()
    });
    verdict
}

impl Paid {
    pub fn new(client: &Client, spent: Vec<Coin>) -> Self {
        let keyset = client.active_keyset().into_result().unwrap();
        let swap = Swap::exchange(&spent, keyset.info.id, spent.iter().map(|coin| coin.amount).sum(), random);
        let outcome = client.swap(&swap, &keyset);
        if has_ended(client, &keyset, &outcome) {
            return Self::new(client, spent);
        }
        let coins = outcome.into_result().unwrap();
        let request = serde_json::to_vec(&swap.request()).unwrap();
        Self { spent, reply: answer(client, &request), request, coins }
    }

    /// Checks at each gateway that a rival spend gets a refusal, and a retry the same bytes.
    ///
    /// The rival goes first, since a retry would write a lost record again.
    pub fn still_stands(&self, gateways: &[String]) {
        for gateway in gateways.chunks(1) {
            let client = Client::new(gateway, None).unwrap().with_patience(PATIENCE);
            let rival = exchange(&client, &self.spent);
            assert!(matches!(&rival, Outcome::Refused(refused) if refused.is(Code::AlreadySpent)), "{rival:?}");
            assert_eq!(answer(&client, &self.request), self.reply);
        }
    }
}

pub fn answer(client: &Client, swap: &[u8]) -> Vec<u8> {
    let mut reply = None;
    until(&format!("an answer from {:?}", client.gateways()), || {
        reply = client.attempt("/v1/swap", Some(swap), PATIENCE).ok().filter(|(status, _)| *status != 503);
        reply.is_some()
    });
    let (status, body) = reply.unwrap();
    assert_eq!(status, 200, "{}", String::from_utf8_lossy(&body));
    body
}

/// Runs a command, and gives any `recover` that accepts a loss the word that no operator's change is lost. Payments then clear
/// as soon as it ends, which is where most tests go on.
pub fn tallow(folder: &Path, arguments: &[&str]) -> Output {
    let word = arguments.iter().any(|it| it.starts_with("--accept-loss")).then_some("--changes-are-current");
    exactly(folder, &[arguments, word.as_slice()].concat())
}

/// Runs a command with these arguments alone.
pub fn exactly(folder: &Path, arguments: &[&str]) -> Output {
    Command::new(TALLOW).current_dir(folder).args(arguments).output().unwrap()
}

#[track_caller]
pub fn succeed(folder: &Path, arguments: &[&str]) -> String {
    let Output { status, stdout, stderr } = tallow(folder, arguments);
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(status.success(), "tallow {arguments:?}:\n{stdout}{stderr}");
    stdout
}

/// A fixture has been down since it was written, and raises an alarm until it has made up for that or is told the time.
pub fn confirm_time(folder: &Path) {
    succeed(folder, &["confirm-time", &tallow_time::format_millis(std::time::SystemTime::now())]);
}

#[track_caller]
pub fn fail(folder: &Path, arguments: &[&str], cause: &str) {
    let Output { status, stderr, .. } = tallow(folder, arguments);
    let stderr = String::from_utf8(stderr).unwrap();
    assert!(status.code() == Some(1) && stderr.contains(cause), "tallow {arguments:?}: {status}\n{stderr}");
}

#[track_caller]
pub fn until(what: &str, holds: impl FnMut() -> bool) {
    assert!(within(PATIENCE, holds), "waited in vain for {what}");
}

/// Whether something comes to hold in this time.
pub fn within(time: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !holds() {
        if began.elapsed() >= time {
            return false;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    true
}

/// A page of a node's metrics port, if it answers with 200.
pub fn page(node: &ClusterNode, path: &str) -> Option<String> {
    let client = Client::new(&[node.metrics_url.replace("/metrics", "")], None).unwrap();
    let (status, body) = client.attempt(path, None, PATIENCE).ok()?;
    (status == 200).then(|| String::from_utf8(body).unwrap())
}

/// When the process or thread with this id began, where the system tells.
fn start_time(pid: u32) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.split(' ').nth(19)?.parse().ok()
}

fn is_running(pid: u32) -> bool {
    rustix::process::test_kill_process(rustix::process::Pid::from_raw(pid.try_into().unwrap()).unwrap()).is_ok()
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-Rp").arg(from.join(".")).arg(to).status().unwrap().success());
}

/// Ports that nothing is using, and that no other test will be given, even in another process.
pub fn free_ports<const N: usize>() -> [u16; N] {
    // Unlike those that the system hands out, these cannot be taken meanwhile by an outgoing connection.
    // Dev banks take those above, and Chromium refuses some below.
    const PORTS: Range<u16> = 10_100..15_000;
    const BLOCK: u16 = 100;
    static UNUSED: Mutex<Range<u16>> = Mutex::new(0..0);
    // A process owns a block of TCP ports by holding the first UDP port of the same numbers until it ends.
    let claim =
        |first: u16| UdpSocket::bind(("127.0.0.1", first)).ok().map(std::mem::forget).map(|()| first..first + BLOCK);
    let mut unused = UNUSED.lock().unwrap();
    std::array::from_fn(|_| {
        loop {
            match unused.find(|port| TcpListener::bind(("127.0.0.1", *port)).is_ok()) {
                Some(port) => return port,
                None => *unused = PORTS.step_by(BLOCK.into()).find_map(claim).expect("a free block of ports"),
            }
        }
    })
}
