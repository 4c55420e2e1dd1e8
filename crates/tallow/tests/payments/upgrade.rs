//! Wallets that earlier releases wrote must open whole, and be safe from what 0.1.0 showed their payees.
//!
//! `fixtures/write.py` made each archive with its release, and says what each wallet in it has done. Never remove one.

use crate::user::{PROGRAM, User, issue};
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use tallow::LocalBank;
use tallow_cashu::token::Token;
use tallow_cashu::{Hex, RestoreResponse};
use tallow_wallet::{Client, Output, Swap, random};
use tempfile::TempDir;

const RELEASES: [&str; 3] = ["0.1.0", "0.2.0", "0.3.0"];

struct Fixture {
    _bank: LocalBank,
    client: Client,
    folder: TempDir,
}

impl Fixture {
    fn open(release: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let archive = &format!("{}/tests/payments/fixtures/wallets-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let tar = Command::new("tar").args(["--no-same-owner", "-xzpf", archive, "-C"]).arg(folder.path()).status();
        assert!(tar.unwrap().success());
        let bank = LocalBank::start(Path::new(PROGRAM), &folder.path().join("bank"), &[]).unwrap();
        Self { client: Client::new(&bank.cluster().unwrap().gateways, None).unwrap(), _bank: bank, folder }
    }

    fn path(&self, name: &str) -> String {
        self.folder.path().join(name).display().to_string()
    }

    /// One of the wallets, told where the bank listens now. Unpacking has made it a copy, if its release stamped it.
    fn user(&self, name: &str) -> User {
        let line = self.folder.path().join(name).join("line.json");
        if line.exists() {
            let content = json!({ "urls": self.client.gateways(), "ca": null });
            fs::write(line, json!({ "version": 1, "content": content }).to_string()).unwrap();
        }
        User::new(self.path(name).into())
    }

    /// The wallets that were killed in `command`, at each of its writes.
    fn killed_in(&self, command: &str) -> Vec<(String, User)> {
        let names = (1..).map(|step| format!("killed-{command}-{step}"));
        let names = names.take_while(|name| Path::new(&self.path(name)).exists());
        let users: Vec<_> = names.map(|name| (self.path(&name), self.user(&name))).collect();
        assert!(users.len() > 3);
        users
    }

    fn fund(&self, user: &User, amount: u64) {
        user.ok(&["receive", &issue(self.path("bank").as_ref(), amount)]);
    }

    /// Restores a wallet's words into a new folder, and returns that with what the command printed.
    fn restore(&self, name: &str, flags: &[&str]) -> (User, String) {
        let (user, words) = (self.user(&Hex(random()).to_string()), self.path(&format!("{name}.words")));
        let result = user.ok(&[&["restore", &words, "--url", &self.client.gateways()[0]], flags].concat());
        (user, result)
    }

    /// What the payee of a wallet's locked token can steal, by taking its nonces for the secrets of plain coins.
    fn loot(&self, name: &str) -> u64 {
        let token: Token = fs::read_to_string(self.path(&format!("{name}.token"))).unwrap().parse().unwrap();
        let keyset = self.client.active_keyset().into_result().unwrap();
        let steal = |coin: &tallow_cashu::token::Coin| {
            let nonce = serde_json::from_str::<Value>(&coin.secret).unwrap()[1]["nonce"].as_str().unwrap().to_owned();
            let mut output = Output::new(keyset.info.id, 1, nonce, coin.dleq.unwrap().r.0);
            let found: RestoreResponse =
                self.client.post("/v1/restore", &json!({ "outputs": [output.message] })).into_result().unwrap();
            let signature = found.signatures.first()?;
            output.message.amount = signature.amount;
            let coins = [output.unblind(&keyset, signature).unwrap()];
            let swap = Swap::exchange(&coins, keyset.info.id, signature.amount, random);
            self.client.swap(&swap, &keyset).into_result().ok().map(|_| signature.amount)
        };
        token.coins.iter().filter_map(steal).sum()
    }
}

fn first_counter_unused(user: &User) -> u64 {
    let state: Value = serde_json::from_slice(&fs::read(user.folder.join("state.json")).unwrap()).unwrap();
    let keysets = state["content"]["purse"]["keysets"].as_object().unwrap();
    keysets.values().map(|entry| entry["counter"].as_u64().unwrap()).max().unwrap()
}

#[test]
fn an_ordinary_wallet_carries_on_where_it_was() {
    RELEASES.into_iter().map(Fixture::open).for_each(|fixture| carry_on(&fixture));
}

fn carry_on(fixture: &Fixture) {
    let (user, bob) = (fixture.user("ordinary"), fixture.user("bob"));
    let balance = user.ok(&["balance"]);
    assert!(balance.starts_with("90 sat\n") && balance.contains("\n7 sat in unsettled payment"), "{balance}");
    assert_eq!(user.once(&["receive", &fixture.path("ordinary.funds")]).status, 5);
    let [token, invoice] = ["ordinary.token", "ordinary.invoice"].map(|name| fixture.path(name));
    assert_eq!(user.ok(&["receive", &token, "--invoice", &invoice]), "cleared: 5 sat");
    assert_eq!(bob.ok(&["settle", &invoice]), "taken: 5 went to the payee, by the invoice's own spend");
    assert_eq!(bob.ok(&["receive", &fixture.path("ordinary.sent")]), "cleared: 7 sat");
    assert!(first_counter_unused(&user) < 50, "its coins should stay where any NUT-13 wallet finds them");
}

#[test]
fn a_past_payee_can_take_nothing_from_a_wallet_that_is_upgraded_restored_or_put_back() {
    let fixture = Fixture::open("0.1.0");
    let (restored, _) = fixture.restore("lost", &[]);
    let users = [
        ("payer", fixture.user("payer"), 0),
        ("lost", restored, 0),
        ("early", fixture.user("early-when-empty"), 0),
        ("late", fixture.user("late-when-funded"), 0),
        ("exposed", fixture.user("exposed-restored"), 448),
    ];
    for (name, user, held) in users {
        fixture.fund(&user, 511);
        assert_eq!(fixture.loot(name), 0, "{name}");
        let expected = format!("{} sat", held + 511);
        assert_eq!(user.ok(&["balance"]).lines().next().unwrap(), expected, "{name}");
        assert_eq!(fixture.restore(name, &["--gap=3000"]).1, format!("cleared: {expected}"), "{name}");
    }
}

#[test]
fn an_upgrade_has_a_counter_signed_past_the_leaked_ones_so_that_no_other_wallets_restore_uses_them() {
    let fixture = Fixture::open("0.1.0");
    let saver = fixture.user("saver");
    assert_eq!(first_counter_unused(&saver), 3);
    assert!(saver.ok(&["balance"]).starts_with("64 sat\n"));
    assert_eq!(first_counter_unused(&saver), 4);
    assert_eq!(fixture.restore("saver", &["--gap=2"]).1, "cleared: 64 sat");
}

/// Shows that the theft above is tried in earnest.
#[test]
fn a_past_payee_can_rob_a_wallet_that_the_old_release_restored_until_it_is_upgraded() {
    assert_eq!(Fixture::open("0.1.0").loot("exposed"), 448);
}

#[test]
fn a_plain_restore_crosses_the_gaps_that_the_old_release_left_and_an_upgrade_closes_them() {
    let fixture = Fixture::open("0.1.0");
    assert_eq!(fixture.restore("lost-shop", &[]).1, "cleared: 5003 sat");
    let (bob, idle, busy) = (fixture.user("bob"), fixture.user("idle-shop"), fixture.user("busy-shop"));
    fixture.fund(&idle, 5000);
    for (name, shop) in [("idle-shop", idle), ("busy-shop", busy)] {
        shop.ok(&["receive", &bob.ok(&["pay", &fixture.path(&format!("{name}.invoice"))])]);
        assert_eq!(fixture.restore(name, &["--gap=300"]).1, "cleared: 5034 sat");
    }
}

#[test]
fn a_command_that_was_killed_at_any_write_can_be_run_again_after_the_upgrade() {
    RELEASES.into_iter().map(Fixture::open).for_each(|fixture| run_killed_commands_again(&fixture));
}

fn run_killed_commands_again(fixture: &Fixture) {
    let bob = fixture.user("bob");
    for (path, user) in fixture.killed_in("pay") {
        let invoice = format!("{path}.invoice");
        assert_eq!(bob.ok(&["receive", &user.ok(&["pay", &invoice])]), "cleared: 21 sat");
        assert!(user.ok(&["settle", &invoice]).ends_with("by the invoice's own spend"));
        assert_eq!(user.ok(&["balance"]), "79 sat");
        assert!(first_counter_unused(&user) < 50, "a swap in flight was taken for a sign of an old copy");
    }
    let mut receivers = fixture.killed_in("receive");
    let (_, not_killed) = receivers.pop().unwrap();
    assert_eq!(not_killed.ok(&["balance"]), "121 sat");
    for (path, user) in receivers {
        // A copy could not know that the sale was never reported, so this is made the original again.
        let (line, stamp) = (user.folder.join("line.json").metadata().unwrap(), user.folder.join("stamp.json"));
        if stamp.exists() {
            fs::write(stamp, json!({ "version": 2, "content": [line.ctime(), line.ctime_nsec()] }).to_string())
                .unwrap();
        }
        assert_eq!(user.ok(&["receive", &format!("{path}.token")]), "cleared: 21 sat");
        assert_eq!(user.ok(&["balance"]), "121 sat");
    }
    for (path, user) in fixture.killed_in("settle") {
        assert!(user.ok(&["settle", &format!("{path}.invoice")]).starts_with("back: 21 sat"));
        assert_eq!(user.ok(&["balance"]), "100 sat");
    }
    for (path, user) in fixture.killed_in("restore") {
        let restore = ["restore", &format!("{path}.words"), "--url", &fixture.client.gateways()[0], "--gap=1"];
        assert_eq!(user.ok(&restore), "cleared: 100 sat");
    }
}

#[test]
fn invoices_that_are_out_are_paid_once() {
    let fixture = Fixture::open("0.2.0");
    let [shop, payer] = ["shop", "old-payer"].map(|name| fixture.user(name));
    let [unpaid, invoice, token] = ["shop.unpaid", "shop.invoice", "shop.token"].map(|name| fixture.path(name));
    assert_eq!(payer.ok(&["pay", &invoice]), fs::read_to_string(&token).unwrap());
    for (invoice, token) in [(&invoice, token.clone()), (&unpaid, payer.ok(&["pay", &unpaid]))] {
        assert_eq!([(); 2].map(|()| shop.once(&["receive", &token]).status), [0, 5]);
        assert_eq!(shop.once(&["receive", &token, "--invoice", invoice]).status, 5);
        assert!(payer.ok(&["settle", invoice]).ends_with("by the invoice's own spend"));
    }
    assert_eq!([&shop, &payer].map(|user| user.ok(&["balance"])), ["26 sat", "74 sat"]);
}

#[test]
fn the_counters_of_swaps_that_were_refused_are_used_again() {
    let fixture = Fixture::open("0.2.0");
    for name in ["refused", "waiting"] {
        fixture.fund(&fixture.user(name), 1000);
        assert_eq!(fixture.restore(name, &["--gap=300"]).1, "cleared: 1045 sat", "{name}");
    }
}

#[test]
fn a_shop_with_many_unpaid_invoices_is_paid_each_once() {
    let fixture = Fixture::open("0.3.0");
    let [shop, bob] = ["shop", "bob"].map(|name| fixture.user(name));
    let unpaid = fixture.path("shop.unpaid");
    let paid =
        ["plain", "locked"].map(|kind| ["invoice", "token"].map(|it| fixture.path(&format!("shop.{kind}.{it}"))));
    for [invoice, token] in paid.into_iter().chain([[unpaid.clone(), bob.ok(&["pay", &unpaid])]]) {
        assert_eq!([(); 2].map(|()| shop.once(&["receive", &token, "--invoice", &invoice]).status), [0, 5]);
        assert!(bob.ok(&["settle", &invoice]).ends_with("by the invoice's own spend"));
    }
    assert!(shop.ok(&["balance"]).starts_with("96 sat"));
    assert_eq!(fixture.restore("shop", &[]).1, "cleared: 96 sat");
}

/// counters-1. The first two swaps take a whole turn each, as the 45 together may on a busy machine.
#[test]
fn a_sale_waits_for_the_refusals_that_free_its_counters() {
    let fixture = Fixture::open("0.2.0");
    let (user, swaps) = (fixture.user("waiting"), AtomicU64::new(0));
    let url = crate::link::proxy_with(&fixture.client.gateways()[0], move |path| {
        if path == "/v1/swap" && swaps.fetch_add(1, Ordering::Relaxed) < 2 {
            std::thread::sleep(std::time::Duration::from_secs(3));
        }
        None
    });
    user.ok(&["gateways", "--url", &url]);
    fixture.fund(&user, 1000);
    assert_eq!(fixture.restore("waiting", &["--gap=300"]).1, "cleared: 1045 sat");
}
