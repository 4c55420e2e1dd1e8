//! A person who runs `tallow wallet`, on a machine that keeps killing it.

use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tallow_wallet::seeded;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tallow");
const NOT_KNOWN_YET: i32 = 4;

/// How a command ended.
#[derive(Debug)]
pub struct Reply {
    pub status: i32,
    pub out: String,
    pub remarks: String,
}

impl From<Output> for Reply {
    fn from(Output { status, stdout, stderr }: Output) -> Self {
        let [out, remarks] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap().trim_end().to_owned());
        Self { status: status.code().unwrap(), out, remarks }
    }
}

/// Prints a token of new money.
pub fn issue(bank: &Path, amount: u64) -> String {
    let reply =
        Reply::from(Command::new(PROGRAM).args(["issue", &amount.to_string(), "--dir"]).arg(bank).output().unwrap());
    assert_eq!(reply.status, 0, "{reply:?}");
    reply.out
}

pub struct User {
    pub folder: PathBuf,
    pub kills: AtomicU64,
    /// How long the last whole command took. Holding it also keeps two commands from wanting the folder at once.
    pace: Mutex<Duration>,
}

impl User {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, kills: AtomicU64::new(0), pace: Mutex::new(Duration::from_millis(20)) }
    }

    /// Makes the wallet, and returns its words.
    pub fn init(&self, urls: &str) -> String {
        let output = self.command(&["init", "--url", urls]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(["wallet", "--wallet"]).arg(&self.folder).args(arguments);
        command
    }

    /// Runs the command once, and lets it finish.
    pub fn once(&self, arguments: &[&str]) -> Reply {
        self.command(arguments).output().unwrap().into()
    }

    /// Runs the command once, and returns what it printed. It must succeed.
    pub fn ok(&self, arguments: &[&str]) -> String {
        let reply = self.once(arguments);
        assert_eq!(reply.status, 0, "{}: {reply:?}", self.folder.display());
        reply.out
    }

    /// The same with `--json`.
    pub fn json(&self, arguments: &[&str]) -> serde_json::Value {
        self.ok(&[arguments, &["--json"]].concat()).parse().unwrap()
    }

    /// The coins that its balance counts.
    pub fn coins(&self) -> Vec<tallow_cashu::token::Coin> {
        use tallow_wallet::orders::{MAIN, Wallet};
        let disk = tallow_disk::OsDisk::new(&self.folder).unwrap();
        Wallet::open(&disk, tallow_wallet::random()).unwrap().with_shop(MAIN, |shop| Ok(shop.coins())).unwrap()
    }

    /// What [`User::insist`] printed.
    pub fn run(&self, arguments: &[&str]) -> String {
        self.insist(arguments).out
    }

    /// Runs the command again and again until it gives a final answer.
    pub fn insist(&self, arguments: &[&str]) -> Reply {
        loop {
            let mut pace = self.pace.lock().unwrap();
            let (mut random, began) = (seeded(), Instant::now());
            let mut child = self.command(arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
            if random.u8(..4) == 0 {
                std::thread::sleep(pace.min(Duration::from_millis(200)).mul_f64(random.f64()));
                child.kill().unwrap();
            }
            let output = child.wait_with_output().unwrap();
            match output.status.code() {
                None => _ = self.kills.fetch_add(1, Relaxed),
                Some(NOT_KNOWN_YET) => {}
                Some(0 | 3 | 5) => {
                    *pace = began.elapsed();
                    return output.into();
                }
                Some(_) => panic!("{} failed: {}", arguments[0], String::from_utf8_lossy(&output.stderr)),
            }
        }
    }
}
