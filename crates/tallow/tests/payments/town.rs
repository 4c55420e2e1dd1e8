//! A bank, and a folder for the wallets of its users.

use crate::user::{PROGRAM, Reply, User, issue};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use tallow::LocalBank;
use tempfile::TempDir;

pub struct Town {
    pub bank: LocalBank,
    pub url: String,
    scratch: TempDir,
}

impl Town {
    pub fn start(flags: &[&str]) -> Self {
        let scratch = TempDir::new().unwrap();
        std::fs::create_dir(scratch.path().join("bank")).unwrap();
        let bank = LocalBank::start(Path::new(PROGRAM), &scratch.path().join("bank"), flags).unwrap();
        Self { url: bank.cluster().unwrap().gateways.remove(0), bank, scratch }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    pub fn issue(&self, amount: u64) -> String {
        issue(&self.path("bank"), amount)
    }

    /// Runs a command on the bank's folder, and returns what it printed. It must succeed.
    pub fn operate(&self, arguments: &[&str]) -> String {
        let reply = Reply::from(Command::new(PROGRAM).args(arguments).current_dir(self.path("bank")).output().unwrap());
        assert_eq!(reply.status, 0, "{reply:?}");
        reply.out
    }

    /// A folder that cannot tell that it is old, as after a snapshot of the disk. It has the very files, and `user` goes on
    /// with copies.
    pub fn snapshot(&self, user: &User, name: &str) -> User {
        let snapshot = User::new(self.path(name));
        std::fs::rename(&user.folder, &snapshot.folder).unwrap();
        copy_folder(&snapshot, user);
        user.ok(&["balance"]);
        snapshot
    }

    /// A wallet that is made from the words of the one with this name.
    pub fn restored(&self, name: &str) -> User {
        let reply = self.restore(name, &[]);
        assert_eq!(reply.status, 0, "{reply:?}");
        User::new(self.path(&format!("{name}-restored")))
    }

    /// A new wallet with 100 sat, whose words are in the file `NAME.words`.
    pub fn user(&self, name: &str) -> User {
        let user = User::new(self.path(name));
        std::fs::write(self.path(&format!("{name}.words")), user.init(&self.url)).unwrap();
        user.ok(&["receive", &self.issue(100)]);
        user
    }

    /// Makes a withdrawal without an id, as release 0.6.0 did if it was killed before its report. Returns the wallet's id for it.
    pub fn withdraw_unreported(&self, user: &User, amount: u64) -> String {
        use tallow_wallet::orders::{Online, Wallet};
        let wallet = Wallet::open(&tallow_disk::OsDisk::new(&user.folder).unwrap(), tallow_wallet::random()).unwrap();
        let client = tallow_wallet::Client::new(std::slice::from_ref(&self.url), None).unwrap();
        let mut online = Online::new(wallet, client, Duration::from_secs(120));
        let key = online.order(|shop| shop.withdraw(None, amount, "account")).unwrap();
        online.shop(|shop| shop.set_remark("unreported", &[key])).unwrap();
        online.finish(key).unwrap();
        key.id().to_string()
    }

    /// The quote that refunds a rejected payout of 80 to whoever has it. A withdrawal with an id shows none.
    pub fn refund_quote(&self, name: &str) -> String {
        let user = self.user(name);
        self.withdraw_unreported(&user, 80);
        let remarks = user.once(&["balance"]).remarks;
        self.operate(&["treasury", "reject", "1"]);
        remarks.split([' ', '`']).find(|word| word.starts_with("refund")).expect("no quote was shown").into()
    }

    /// Returns once the bank issues from a new seed.
    pub fn rotate_seed(&self) {
        let client = tallow_wallet::Client::new(std::slice::from_ref(&self.url), None).unwrap();
        let active = || client.active_keyset().into_result().unwrap().info.id;
        let (old, began) = (active(), Instant::now());
        let rotated = Command::new(PROGRAM).args(["rotate", "seed", "--dir"]).arg(self.path("bank")).output().unwrap();
        assert!(rotated.status.success(), "{rotated:?}");
        while active() == old {
            assert!(began.elapsed() < Duration::from_secs(60), "the bank has not moved to the new seed");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// Runs a command that is killed as it exits, and returns what it printed.
    pub fn kill_at_exit(&self, command: &mut Command) -> String {
        let (source, library) = (self.path("die.c"), self.path("die.so"));
        let text = "#include <signal.h>\n__attribute__((destructor)) static void die(void) { raise(SIGKILL); }";
        std::fs::write(&source, text).unwrap();
        assert!(
            Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success()
        );
        let killed = command.env("LD_PRELOAD", library).output().unwrap();
        assert!(killed.status.code().is_none(), "{killed:?}");
        String::from_utf8(killed.stdout).unwrap().trim().into()
    }

    pub fn restore(&self, name: &str, more: &[&str]) -> Reply {
        let words = self.path(&format!("{name}.words")).display().to_string();
        User::new(self.path(&format!("{name}-restored")))
            .once(&[&["restore", &words, "--url", &self.url], more].concat())
    }
}

pub fn copy_folder(from: &User, to: &User) {
    assert!(Command::new("cp").arg("-a").args([&from.folder, &to.folder]).status().unwrap().success());
}
