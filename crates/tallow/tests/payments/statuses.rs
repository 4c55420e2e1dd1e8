//! When a command of `tallow wallet` ends, and with which status, on a link that fails in chosen ways.

use crate::link;
use crate::town::{Town, copy_folder};
use crate::user::{PROGRAM, User};
use std::fs;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tallow_wallet::Client;

type Reply = Option<(u16, Vec<u8>)>;
type Rule = Box<dyn FnMut(&str) -> Reply + Send>;

/// A wallet whose requests pass a rule, which may answer in the bank's place.
pub struct Customer {
    pub user: User,
    rule: Arc<Mutex<Rule>>,
}

impl Customer {
    pub fn new(town: &Town, name: &str) -> Self {
        let rule: Arc<Mutex<Rule>> = Arc::new(Mutex::new(Box::new(|_| None)));
        let (shared, user) = (Arc::clone(&rule), User::new(town.path(name)));
        let url = link::proxy_with(&town.url, move |path| shared.lock().unwrap()(path));
        fs::write(town.path(&format!("{name}.words")), user.init(&url)).unwrap();
        Self { user, rule }
    }

    pub fn set(&self, rule: impl FnMut(&str) -> Reply + Send + 'static) {
        *self.rule.lock().unwrap() = Box::new(rule);
    }

    /// Loses the requests for a path whose numbers, from 0, are in a range.
    pub fn lose(&self, lost: &'static str, numbers: std::ops::Range<usize>) {
        let mut count = 0..;
        self.set(move |path| (path == lost && numbers.contains(&count.next()?)).then(|| (503, Vec::new())));
    }

    pub fn status(&self, arguments: &[&str]) -> i32 {
        self.user.once(&[arguments, &["--patience=1s"]].concat()).status
    }

    /// Receives more coins than a wallet keeps, so that its next command refreshes them.
    fn crowd(&self, town: &Town) {
        (0..5).for_each(|_| _ = self.user.ok(&["receive", &town.issue((1 << 52) - 1)]));
    }
}

/// wallet-1
#[test]
fn balance_repeats_a_refresh_and_gives_0_only_once_it_is_done() {
    let town = Town::start(&[]);
    let ann = Customer::new(&town, "ann");
    ann.crowd(&town);
    ann.lose("/v1/swap", 0..usize::MAX);
    assert_eq!(ann.status(&["balance"]), 4);
    ann.lose("/v1/swap", 0..3);
    assert_eq!(ann.user.ok(&["balance"]), format!("{} sat", 5 * ((1u64 << 52) - 1)));
}

/// mart-1
#[test]
fn balance_asks_again_until_a_gateway_confirms_the_time() {
    let town = Town::start(&[]);
    let ann = Customer::new(&town, "ann");
    let cut_off_for = |requests: usize| {
        let (mut count, old) = (0.., br#"{"time":1,"current":false}"#);
        ann.set(move |path| (path == "/v1/time" && count.next()? < requests).then(|| (200, old.to_vec())));
    };
    cut_off_for(usize::MAX);
    assert_eq!(ann.status(&["balance"]), 4);
    cut_off_for(3);
    assert_eq!(ann.user.once(&["balance"]).status, 0);
}

/// wallet-known-4. The bank has a fee, which a second swap would show.
#[test]
fn a_sale_after_many_unpaid_invoices_needs_no_second_swap() {
    let town = Town::start(&["--fee-ppk=1000"]);
    let (payer, shop) = (town.user("payer"), Customer::new(&town, "shop"));
    (0..4).for_each(|_| _ = shop.user.ok(&["invoice", &((1u64 << 50) - 1).to_string()]));
    let invoice = shop.user.ok(&["invoice", "21"]);
    let token = payer.ok(&["pay", &invoice]);
    assert_eq!([(); 2].map(|()| shop.user.once(&["receive", &token]).status), [0, 5]);
    assert_eq!(town.restore("shop", &["--gap=300"]).out, "cleared: 21 sat");
    assert!(payer.ok(&["settle", &invoice]).ends_with("by the invoice's own spend"));
}

/// copy-6
#[test]
fn the_bank_refuses_a_second_token_whichever_copy_took_the_first() {
    let town = Town::start(&[]);
    let (shop, payers) = (town.user("shop"), ["ann", "bob"].map(|name| town.user(name)));
    let invoice = shop.ok(&["invoice", "21"]);
    let tokens = payers.each_ref().map(|payer| payer.ok(&["pay", &invoice]));
    town.restore("shop", &["--gap=300"]);
    assert_eq!(User::new(town.path("shop-restored")).once(&["receive", &tokens[0]]).status, 0);
    let second = shop.once(&["receive", &tokens[1], "--invoice", &invoice]);
    assert!(second.status == 3 && second.out.contains("another token has paid the invoice"), "{second:?}");
    assert_eq!(shop.once(&["receive", &tokens[0], "--invoice", &invoice]).status, 5);
    assert_eq!(shop.ok(&["balance"]), "121 sat");
    assert!(payers[1].ok(&["settle", &invoice]).starts_with("back: 21"));
    let audit = Command::new(PROGRAM).args(["audit", "--dir"]).arg(town.path("bank")).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");
}

/// wallet-3
#[test]
fn answers_that_go_round_in_a_circle_are_no_progress() {
    let town = Town::start(&[]);
    let ann = Customer::new(&town, "ann");
    ann.user.ok(&["receive", &town.issue(100)]);
    let mut count = 0..;
    // A wallet that spins is let go in the end, so that the test fails and does not hang.
    ann.set(move |path| {
        (path == "/v1/swap" && count.next()? < 100).then(|| (400, br#"{"code":11001,"detail":""}"#.into()))
    });
    assert_eq!(ann.status(&["send", "21", "--order=new"]), 4);
}

/// wallet-7
#[test]
fn a_payment_that_meets_a_freeze_gives_4_and_then_its_token() {
    let town = Town::start(&[]);
    let (ann, invoice) = (Customer::new(&town, "ann"), town.user("shop").ok(&["invoice", "21"]));
    ann.user.ok(&["receive", &town.issue(100)]);
    ann.lose("/v1/checkstate", 0..usize::MAX);
    assert_eq!(ann.status(&["pay", &invoice]), 4);
    ann.set(|_| None);
    for (is_frozen, status) in [(true, 4), (false, 0)] {
        set_frozen(&town, is_frozen);
        assert_eq!(ann.user.once(&["pay", &invoice]).status, status);
    }
}

/// Freezes or thaws the first keyset, and waits until the gateway says so.
fn set_frozen(town: &Town, is_frozen: bool) {
    let order = if is_frozen { "freeze" } else { "unfreeze" };
    let done = Command::new(PROGRAM).args([order, "1", "--dir"]).arg(town.path("bank")).output().unwrap();
    assert!(done.status.success(), "{done:?}");
    let client = Client::new(std::slice::from_ref(&town.url), None).unwrap();
    while client.active_keyset().into_result().unwrap().info.frozen != is_frozen {
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// coin-2
#[test]
fn a_scan_states_no_sum_while_a_freeze_holds_up_a_refresh() {
    let town = Town::start(&[]);
    let ann = Customer::new(&town, "ann");
    ann.crowd(&town);
    ann.lose("/v1/swap", 0..usize::MAX);
    while !ann.user.once(&["balance", "--patience=1s"]).out.contains("in swaps") {}
    set_frozen(&town, true);
    ann.set(|_| None);
    assert_eq!(ann.user.once(&["rescan", "--patience=5s"]).status, 4);
    set_frozen(&town, false);
    assert_eq!(ann.user.run(&["rescan"]), format!("cleared: {} sat", 5 * ((1u64 << 52) - 1)));
}

/// coin-2
#[test]
fn a_scans_sum_has_the_frozen_coins_of_an_unfinished_payment() {
    let town = Town::start(&[]);
    let (ann, invoice) = (Customer::new(&town, "ann"), town.user("shop").ok(&["invoice", "21"]));
    ann.user.ok(&["receive", &town.issue(128)]);
    let was_sent = Arc::new(Mutex::new(false));
    let note = Arc::clone(&was_sent);
    ann.set(move |path| (path == "/v1/swap").then(|| *note.lock().unwrap() = true).map(|()| (503, Vec::new())));
    while !*was_sent.lock().unwrap() {
        assert_eq!(ann.status(&["pay", &invoice]), 4);
    }
    set_frozen(&town, true);
    assert_eq!(ann.user.run(&["rescan"]), "cleared: 128 sat");
}

/// wallet-8
#[test]
fn tokens_that_wait_do_not_lengthen_a_command_in_an_outage() {
    let town = Town::start(&[]);
    let (shop, silent) = (User::new(town.path("shop")), Arc::new(Mutex::new(None)));
    let count = Arc::clone(&silent);
    shop.init(&link::proxy_with(&town.url, move |path| {
        (path == "/v1/checkstate").then_some(())?;
        if count.lock().unwrap().as_mut().map(|count| *count += 1).is_some() {
            std::thread::sleep(Duration::from_secs(12));
        }
        Some((503, Vec::new()))
    }));
    let receive = || shop.once(&["receive", &town.issue(1), "--patience=0s"]).status;
    (0..5).for_each(|_| assert_eq!(receive(), 4));
    *silent.lock().unwrap() = Some(0);
    assert_eq!(receive(), 4);
    assert!(silent.lock().unwrap().unwrap() <= 2, "it waited for every token");
}

/// reports-3
#[test]
fn a_swap_that_takes_longer_than_a_first_attempt_gets_a_longer_one() {
    let town = Town::start(&[]);
    let ann = Customer::new(&town, "ann");
    ann.crowd(&town);
    let slow = link::proxy_with(&town.url, |path| {
        std::thread::sleep(Duration::from_secs(if path == "/v1/swap" { 11 } else { 0 }));
        None
    });
    ann.user.ok(&["gateways", "--url", &slow]);
    let began = Instant::now();
    assert_eq!(ann.user.ok(&["balance", "--patience=2m"]).lines().count(), 1);
    assert!(began.elapsed() > Duration::from_secs(11));
}

/// wallet-16
#[test]
fn a_wallet_leaves_a_gateway_that_answers_with_a_web_page() {
    let town = Town::start(&[]);
    for status in [200, 400] {
        let page = link::proxy_with(&town.url, move |_| Some((status, b"<html>".into())));
        let shop = User::new(town.path(&status.to_string()));
        shop.init(&format!("{page},{}", town.url));
        (0..8).for_each(|_| _ = shop.ok(&["invoice", "1", "--patience=10s"]));
    }
}

/// wallet-10
#[test]
fn an_old_state_is_noticed_though_unchanged_files_were_left_alone() {
    let town = Town::start(&[]);
    let (shop, backup) = (town.user("shop"), User::new(town.path("backup")));
    copy_folder(&shop, &backup);
    shop.ok(&["receive", &town.issue(500)]);
    for file in fs::read_dir(&backup.folder).unwrap().map(Result::unwrap) {
        let (bytes, place) = (fs::read(file.path()).unwrap(), shop.folder.join(file.file_name()));
        if fs::read(&place).ok().as_ref() != Some(&bytes) {
            fs::write(place, bytes).unwrap();
        }
    }
    assert_eq!(shop.ok(&["balance"]), "600 sat");
}

/// till-3
#[test]
fn a_backup_from_during_a_sale_is_noticed_when_it_is_written_over_the_folder() {
    let town = Town::start(&[]);
    let (shop, token) = (Customer::new(&town, "shop"), town.issue(21));
    let copy = |from: &std::path::Path, to: &std::path::Path| {
        assert!(Command::new("cp").arg("-a").arg(from.join(".")).arg(to).status().unwrap().success());
    };
    let (folder, backup) = (shop.user.folder.clone(), town.path("backup"));
    shop.set(move |path| {
        if path == "/v1/swap" {
            copy(&folder, &backup);
        }
        None
    });
    assert_eq!(shop.user.once(&["receive", &token]).status, 0);
    shop.set(|_| None);
    copy(&town.path("backup"), &shop.user.folder);
    let again = shop.user.once(&["receive", &token]);
    assert!(again.status == 1 && again.out.starts_with("untraced"), "{again:?}");
}

/// purse-3
#[test]
fn a_folder_whose_modes_or_links_change_is_no_copy_but_its_old_links_are() {
    let town = Town::start(&[]);
    let (shop, links) = (town.user("shop"), User::new(town.path("links")));
    assert!(Command::new("chmod").args(["-R", "go-rwx"]).arg(&shop.folder).status().unwrap().success());
    assert!(Command::new("cp").arg("-al").args([&shop.folder, &links.folder]).status().unwrap().success());
    let sale = shop.once(&["receive", &town.issue(500)]);
    // A file system that keeps no time of birth cannot tell.
    assert_eq!((sale.status, sale.remarks.is_empty()), (0, shop.folder.metadata().unwrap().created().is_ok()));
    assert_eq!(links.ok(&["balance"]), "600 sat");
}

/// wallet-11
#[test]
fn a_copy_knows_a_token_that_it_has_received_before_its_scan_has_ended() {
    let town = Town::start(&[]);
    let (shop, copy, token) = (Customer::new(&town, "shop"), User::new(town.path("copy")), town.issue(34));
    copy_folder(&shop.user, &copy);
    shop.user.ok(&["receive", &token]);
    shop.lose("/v1/restore", 0..usize::MAX);
    assert_eq!(copy.once(&["receive", &token, "--patience=1s"]).status, 5);
    shop.set(|_| None);
    assert_eq!(copy.once(&["receive", &token]).status, 5);
}

/// clients-6
#[test]
fn a_damaged_copy_that_is_in_doubt_does_not_refuse_the_true_token() {
    let town = Town::start(&[]);
    let (shop, token) = (Customer::new(&town, "shop"), town.issue(3));
    let mut damaged = tallow_wallet::find_token(&token).unwrap();
    (damaged.coins[0].c, damaged.coins[0].dleq) = (damaged.coins[1].c, None);
    shop.lose("/v1/swap", 0..usize::MAX);
    assert_eq!(shop.status(&["receive", &damaged.to_string()]), 4);
    shop.set(|_| None);
    assert_eq!(shop.user.ok(&["receive", &token]), "cleared: 3 sat");
}

/// clients-5
#[test]
fn the_old_list_of_a_gateway_that_is_cut_off_turns_no_token_away() {
    let town = Town::start(&[]);
    let (shop, client) = (Customer::new(&town, "shop"), Client::new(std::slice::from_ref(&town.url), None).unwrap());
    let old_list = serde_json::json!({ "keysets": client.keysets().into_result().unwrap(), "current": false });
    town.rotate_seed();
    let token = town.issue(21);
    let cut_off = |lists: usize| {
        let (old_list, mut count) = (old_list.to_string(), 0..);
        move |path: &str| (path == "/v1/keysets" && count.next()? < lists).then(|| (200, old_list.clone().into()))
    };
    shop.set(cut_off(usize::MAX));
    assert_eq!(shop.status(&["receive", &token]), 4);
    shop.set(cut_off(2));
    assert_eq!(shop.user.ok(&["receive", &token]), "cleared: 21 sat");
}

/// clients-9
#[test]
fn a_scan_ends_behind_a_balancer_that_gives_every_third_request_to_a_gateway_that_is_cut_off() {
    let town = Town::start(&[]);
    let ann = Customer::new(&town, "ann");
    let mut count = None;
    ann.set(move |path| {
        count = count.map(|count| count + 1).or((path == "/v1/restore").then_some(0));
        (path == "/v1/restore" && count? % 3 == 0).then(|| std::thread::sleep(Duration::from_secs(3)))?;
        Some((503, Vec::new()))
    });
    assert_eq!(ann.user.ok(&["rescan", "--gap=1"]), "cleared: 0 sat");
}

/// reports-2
#[test]
fn another_bank_at_the_wallets_url_gives_no_answer() {
    let (town, other) = (Town::start(&[]), Town::start(&[]));
    let shop = Customer::new(&town, "shop");
    let (own, foreign) = (town.issue(64), other.issue(1000));
    shop.lose("/v1/swap", 0..usize::MAX);
    assert_eq!(shop.status(&["receive", &own]), 4);
    let client = Client::new(std::slice::from_ref(&other.url), None).unwrap();
    shop.set(move |path| match path {
        "/v1/swap" | "/v1/checkstate" | "/v1/restore" => Some((400, br#"{"code":12001,"detail":""}"#.into())),
        _ => client.attempt(path, None, Duration::MAX).ok(),
    });
    assert_eq!([&own, &foreign].map(|token| shop.status(&["receive", token])), [4, 4]);
    shop.set(|_| None);
    assert_eq!(shop.user.ok(&["receive", &own]), "cleared: 64 sat");
    assert_eq!(shop.user.ok(&["rescan", "--gap=300"]), "cleared: 64 sat");
}

#[test]
fn a_restore_with_a_mistyped_gap_or_a_dead_gateway_can_be_run_again_with_others() {
    let town = Town::start(&[]);
    town.user("ann");
    let (words, user) = (town.path("ann.words").display().to_string(), User::new(town.path("ann-restored")));
    let dead = link::proxy_without(&town.url, "/v1/restore");
    assert_eq!(user.once(&["restore", &words, "--url", &dead, "--gap=30000000000", "--patience=0s"]).status, 4);
    assert_eq!(town.restore("ann", &["--gap=300"]).out, "cleared: 100 sat");
}

/// leads-9
#[test]
fn a_wallet_that_cannot_be_made_for_want_of_an_answer_gives_4() {
    let town = Town::start(&[]);
    let (words, url) = (town.path("words"), link::proxy_without(&town.url, "/v1/keysets"));
    fs::write(&words, User::new(town.path("lost")).init(&town.url)).unwrap();
    for command in [&["init"][..], &["restore", words.to_str().unwrap()]] {
        let reply = User::new(town.path("new")).once(&[command, &["--url", &url, "--patience=0s"]].concat());
        assert_eq!(reply.status, 4, "{reply:?}");
    }
}

/// clients-1
#[test]
fn a_strangers_text_is_never_a_call_for_help() {
    let folder = tempfile::tempdir().unwrap();
    let shop = User::new(folder.path().into());
    for text in ["-h", "--help", "-help", "-V", "--version"] {
        for command in [&["receive"][..], &["pay"], &["settle"], &["verify"], &["invoice", "1", "--memo"]] {
            assert_ne!(shop.once(&[command, &[text]].concat()).status, 0, "{command:?} {text}");
        }
    }
    assert!(shop.ok(&["help", "receive"]).contains("--invoice"));
}

/// pocket-32
#[test]
fn no_wallet_is_made_for_the_gateways_of_two_banks() {
    let (town, other) = (Town::start(&[]), Town::start(&[]));
    town.user("ann");
    let (words, urls) = (town.path("ann.words"), format!("{},{}", town.url, other.url));
    for command in [&["init"][..], &["restore", words.to_str().unwrap()]] {
        let reply = User::new(town.path("new")).once(&[command, &["--url", &urls]].concat());
        assert!(reply.status == 1 && reply.remarks.contains("different banks"), "{reply:?}");
    }
}

/// pocket-40
#[test]
fn json_and_csv_exclude_each_other_in_either_order() {
    let folder = tempfile::tempdir().unwrap();
    for command in [["--json", "history", "--csv"], ["history", "--csv", "--json"]] {
        assert_eq!(User::new(folder.path().into()).once(&command).status, 2);
    }
}

/// These commands finish saved orders, so they may have moved money by the time that their output fails (porter-2).
#[test]
fn a_balance_or_a_rescan_whose_output_fails_asks_for_a_repeat() {
    let town = Town::start(&[]);
    let ann = town.user("ann");
    for command in ["balance", "rescan"] {
        let status = ann.command(&[command]).stdout(fs::File::create("/dev/full").unwrap()).status().unwrap();
        assert_eq!(status.code(), Some(4), "{command}");
    }
}
