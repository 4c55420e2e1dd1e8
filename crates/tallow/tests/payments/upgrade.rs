//! Wallets that earlier releases wrote must open whole, and be safe from what 0.1.0 showed their payees.
//!
//! `fixtures/write.py` made each archive with its release, and says what each wallet in it has done. Never remove one.

use crate::town::copy_folder;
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
use tallow_wallet::{Client, MAIN, Output, Swap, Wallet, random};
use tempfile::TempDir;

const RELEASES: [&str; 4] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"];

struct Fixture {
    _bank: LocalBank,
    release: &'static str,
    client: Client,
    folder: TempDir,
}

impl Fixture {
    fn open(release: &'static str) -> Self {
        let folder = TempDir::new().unwrap();
        let archive = &format!("{}/tests/payments/fixtures/wallets-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let tar = Command::new("tar").args(["--no-same-owner", "-xzpf", archive, "-C"]).arg(folder.path()).status();
        assert!(tar.unwrap().success());
        let bank = LocalBank::start(Path::new(PROGRAM), &folder.path().join("bank"), &[]).unwrap();
        Self { client: Client::new(&bank.cluster().unwrap().gateways, None).unwrap(), _bank: bank, release, folder }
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

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Makes an unpacked folder's stamp fit again, so that it is not taken for a copy.
fn make_original(user: &User) {
    let (line, stamp) = (user.folder.join("line.json").metadata().unwrap(), user.folder.join("stamp.json"));
    if stamp.exists() {
        fs::write(stamp, json!({ "version": 2, "content": [line.ctime(), line.ctime_nsec()] }).to_string()).unwrap();
    }
    let mut state = read_json(&user.folder.join("state.json"));
    if let Some(file) = state["content"]["stamp"]["file"].as_str() {
        let born = user.folder.join(file).metadata().unwrap().created().unwrap();
        let born = born.duration_since(std::time::UNIX_EPOCH).unwrap();
        state["content"]["stamp"]["made_at"] = json!([born.as_secs(), born.subsec_nanos()]);
        fs::write(user.folder.join("state.json"), state.to_string()).unwrap();
    }
}

#[test]
fn an_ordinary_wallet_carries_on_where_it_was() {
    RELEASES.into_iter().map(Fixture::open).for_each(|fixture| carry_on(&fixture));
}

/// kc-14
#[test]
fn an_old_wallet_is_encrypted_only_once_its_old_files_are_gone() {
    for fixture in RELEASES.into_iter().map(Fixture::open) {
        let (user, key) = (fixture.user("ordinary"), fixture.path("storage.key"));
        fs::write(&key, Hex(random()).to_string()).unwrap();
        let refusals = ["balance", "encrypt"].map(|command| user.once(&[command, "--storage-key", &key]).remarks);
        assert!(refusals[0].contains("is not encrypted") && refusals[1].contains("but state.json"), "{refusals:?}");
        let paths = || user.folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let is_old = |path: &std::path::PathBuf| path.file_name().unwrap().to_str().unwrap().contains(".json");
        paths().filter(|it| is_old(it) && !it.ends_with("state.json")).for_each(|it| fs::remove_file(it).unwrap());
        let (coins, history) = (user.coins(), user.ok(&["history"]));
        user.ok(&["encrypt", "--storage-key", &key]);
        assert!(paths().all(|path| !String::from_utf8_lossy(&fs::read(path).unwrap()).contains("secret")));
        assert_eq!(user.ok(&["history", "--storage-key", &key]), history);
        let (disk, key) = (tallow_disk::OsDisk::new(&user.folder).unwrap(), fs::read_to_string(key).unwrap().parse());
        let mut wallet = Wallet::open_with(&disk, Some(&key.unwrap()), random()).unwrap();
        assert!(!coins.is_empty() && wallet.with_shop(MAIN, |shop| Ok(shop.coins())).unwrap() == coins);
    }
}

fn carry_on(fixture: &Fixture) {
    let (user, bob) = (fixture.user("ordinary"), fixture.user("bob"));
    let balance = user.ok(&["balance"]);
    assert!(balance.starts_with("90 sat\n") && balance.contains("\n7 sat in unsettled payment"), "{balance}");
    assert_eq!(user.once(&["receive", "--file", &fixture.path("ordinary.funds")]).status, 5);
    let [token, invoice] = ["ordinary.token", "ordinary.invoice"].map(|name| fixture.path(name));
    assert_eq!(user.ok(&["receive", "--file", &token, "--invoice", &invoice]), "cleared: 5 sat");
    assert_eq!(bob.ok(&["settle", &invoice]), "taken: 5 went to the payee, by the invoice's own spend");
    assert_eq!(bob.ok(&["receive", "--file", &fixture.path("ordinary.sent")]), "cleared: 7 sat");
    assert_eq!(user.ok(&["balance"]), "95 sat");
    assert_eq!(fixture.restore("ordinary", &["--gap=50"]).1, "cleared: 95 sat");
    assert_eq!(read_json(&user.folder.join("state.json"))["version"], 5, "the old program would still open it");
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
fn an_upgrade_moves_the_coins_that_0_1_0_made() {
    let fixture = Fixture::open("0.1.0");
    let saver = fixture.user("saver");
    let old = read_json(&saver.folder.join("state.json"))["content"]["purse"]["coins"][0]["secret"].take();
    assert!(saver.ok(&["balance"]).starts_with("64 sat\n"));
    assert!(old.is_string() && saver.coins().iter().all(|coin| coin.secret != old));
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
    let (lost, found) = fixture.restore("lost-shop", &["--gap=10"]);
    let again = lost.ok(&["restore", &fixture.path("lost-shop.words"), "--url", &fixture.client.gateways()[0]]);
    assert_eq!([found, again], ["cleared: 3 sat", "cleared: 5003 sat"]);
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
        assert_eq!(fixture.restore(path.rsplit('/').next().unwrap(), &["--gap=50"]).1, "cleared: 79 sat");
    }
    let mut receivers = fixture.killed_in("receive");
    let (_, not_killed) = receivers.pop().unwrap();
    assert_eq!(not_killed.ok(&["balance"]), "121 sat");
    if fixture.release == "0.4.0" {
        // Its last write came after it had noted that the sale was reported.
        let (path, user) = receivers.pop().unwrap();
        make_original(&user);
        assert_eq!(user.once(&["receive", "--file", &format!("{path}.token")]).status, 5);
    }
    for (path, user) in receivers {
        // A copy could not know that the sale was never reported.
        make_original(&user);
        assert_eq!(user.ok(&["receive", "--file", &format!("{path}.token")]), "cleared: 21 sat");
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
    for (invoice, token) in [(&invoice, fs::read_to_string(&token).unwrap()), (&unpaid, payer.ok(&["pay", &unpaid]))] {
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
    ["0.3.0", "0.4.0"].into_iter().map(Fixture::open).for_each(|fixture| collect_invoices(&fixture));
}

fn collect_invoices(fixture: &Fixture) {
    let [shop, bob] = ["shop", "bob"].map(|name| fixture.user(name));
    let unpaid = fixture.path("shop.unpaid");
    let paid =
        ["plain", "locked"].map(|kind| ["invoice", "token"].map(|it| fixture.path(&format!("shop.{kind}.{it}"))));
    let paid = paid.map(|[invoice, token]| [invoice, fs::read_to_string(token).unwrap()]);
    for [invoice, token] in paid.into_iter().chain([[unpaid.clone(), bob.ok(&["pay", &unpaid])]]) {
        assert_eq!([(); 2].map(|()| shop.once(&["receive", &token, "--invoice", &invoice]).status), [0, 5]);
        let settled = bob.ok(&["settle", &invoice]);
        let by_lock = fixture.release == "0.4.0" && invoice.contains("locked") && settled.ends_with("signed for it");
        assert!(settled.ends_with("by the invoice's own spend") || by_lock, "{settled}");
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

#[test]
fn a_send_that_was_killed_at_any_write_loses_nothing() {
    for (_, user) in Fixture::open("0.4.0").killed_in("send") {
        for id in user.json(&["balance"])["unsettled"].as_object().unwrap().keys() {
            assert!(user.ok(&["settle", id]).starts_with("back: 21 sat"));
        }
        assert_eq!(user.ok(&["balance"]), "100 sat");
    }
}

#[test]
fn outcomes_and_evidence_are_kept() {
    let fixture = Fixture::open("0.4.0");
    let [veteran, forgetful] = ["veteran", "forgetful"].map(|name| fixture.user(name));
    let (evidence, keys) = (fixture.path("evidence.json"), veteran.json(&["keys"]));
    let settle = |outcome: &str, more: &[&str]| {
        let invoice = fixture.path(&format!("veteran.{outcome}.invoice"));
        veteran.ok(&[&["settle", &invoice], more].concat())
    };
    let taken = "taken: 5 went to the payee, by the invoice's own spend";
    assert_eq!([settle("unsettled", &[]), settle("taken", &["--evidence", &evidence])], [taken; 2]);
    assert!(settle("back", &[]).starts_with("back: 5 sat"));
    let verdict = veteran.json(&["verify", &evidence, "--bank-key", keys["bank"].as_str().unwrap()]);
    assert_eq!((&verdict["finding"]["to_payee"], &verdict["invoice"]["memo"]), (&json!(5), &json!("taken")));
    assert_eq!(veteran.once(&["pay", &fixture.path("veteran.back.invoice")]).status, 3);
    assert_eq!(veteran.once(&["receive", "--file", &fixture.path("bob.funds")]).status, 3);
    assert_eq!(veteran.ok(&["balance"]), "90 sat");

    let [token, invoice] = ["forgetful.token", "forgetful.invoice"].map(|name| fixture.path(name));
    assert_eq!(forgetful.once(&["receive", &veteran.ok(&["pay", &invoice]), "--invoice", &invoice]).status, 3);
    assert_eq!(forgetful.once(&["receive", "--file", &token, "--invoice", &invoice]).status, 5);
}

#[test]
fn an_import_that_is_killed_at_any_sync_is_done_again() {
    for fixture in RELEASES.map(Fixture::open) {
        let (source, library) = (fixture.path("fault.c"), fixture.path("fault.so"));
        let text = "#include <signal.h>\n#include <stdlib.h>\nstatic int syncs;\n\
            int fsync(int file) { if (++syncs == atoi(getenv(\"FATAL_SYNC\"))) raise(SIGKILL); return 0; }\n\
            int fdatasync(int file) { return fsync(file); }";
        fs::write(&source, text).unwrap();
        assert!(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, &source]).status().unwrap().success());
        for step in 1.. {
            let user = User::new(fixture.path(&format!("import-{step}")).into());
            copy_folder(&fixture.user("ordinary"), &user);
            let first =
                user.command(&["keys"]).env("LD_PRELOAD", &library).env("FATAL_SYNC", step.to_string()).output();
            let balance = user.ok(&["balance"]);
            assert!(balance.starts_with("90 sat\n7 sat in unsettled payment"), "{step}: {balance}");
            assert_eq!(user.once(&["receive", "--file", &fixture.path("ordinary.funds")]).status, 5);
            if first.unwrap().status.success() {
                assert!(step > 5);
                break;
            }
        }
    }
}

#[test]
fn an_old_backup_that_is_copied_over_the_folder_undoes_nothing() {
    for fixture in RELEASES.map(Fixture::open) {
        let (user, backup) = (fixture.user("ordinary"), User::new(fixture.path("backup").into()));
        copy_folder(&user, &backup);
        let receive = ["receive", "--file", &fixture.path("ordinary.token")];
        user.ok(&receive);
        fixture.user("bob").ok(&["receive", &user.ok(&["send", "90", "--order=new"])]);
        copy_folder(&User::new(backup.folder.join(".")), &user);
        assert_eq!(user.once(&receive).status, 5);
        assert_eq!(user.ok(&["balance"]).lines().next(), Some("5 sat"));
    }
}

#[test]
fn a_damaged_file_costs_only_its_own_deal_and_an_old_password_is_not_published() {
    let fixture = Fixture::open("0.4.0");
    let user = fixture.user("ordinary");
    fs::write(user.folder.join(format!("deal-{}.json", "00".repeat(12))), "{").unwrap();
    let mut settings = read_json(&user.folder.join("settings.json"));
    settings["content"]["mint"] = json!("https://till:hunter2@bank.example");
    fs::write(user.folder.join("settings.json"), settings.to_string()).unwrap();
    let sent = user.once(&["send", "90", "--order=new"]);
    assert!(sent.remarks.contains("deal-0000"), "{sent:?}");
    assert_eq!(sent.out.parse::<Token>().unwrap().mint, "https://bank.example");
}

/// sale-6. The folder is a snapshot from before a sale that 0.3.0 made under no name, and on other outputs than the
/// invoice's, since their keyset had stopped issuing.
#[test]
fn a_snapshot_takes_no_second_payment_after_an_earlier_release_took_the_first() {
    let fixture = Fixture::open("0.3.0");
    let (shop, invoice) = (fixture.user("ordinary"), fixture.path("ordinary.invoice"));
    make_original(&shop);
    let keyset = fixture.client.active_keyset().into_result().unwrap();
    let mut first: Token = fs::read_to_string(fixture.path("ordinary.token")).unwrap().parse().unwrap();
    first.resolve(&[keyset.info.id]).unwrap();
    assert!(
        Command::new(PROGRAM)
            .args(["rotate", "seed", "--dir", &fixture.path("bank")])
            .output()
            .unwrap()
            .status
            .success()
    );
    while fixture.client.active_keyset().into_result().unwrap().info.id == keyset.info.id {
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    let keyset = fixture.client.active_keyset().into_result().unwrap();
    fixture.client.swap(&Swap::exchange(&first.coins, keyset.info.id, 5, random), &keyset).into_result().unwrap();

    let second = issue(fixture.path("bank").as_ref(), 5);
    assert_eq!(shop.once(&["receive", &second, "--invoice", &invoice]).status, 3, "the invoice was paid twice");
    assert_eq!(fixture.user("bob").ok(&["receive", &second]), "cleared: 5 sat");
}
