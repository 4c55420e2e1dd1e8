//! What the exit status and the output of `tallow treasury` and `tallow issue` say, and the mark that covers them.

use crate::bank::{Bank, TALLOW, exchange, fail, read_token, tallow, until};
use crate::front::{put_around, put_in_front};
use crate::treasury::{money, quote, report, text};
use serde_json::{Value, json};
use std::io::Read;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use tallow::Process;
use tallow_cashu::token::Coin;
use tallow_cashu::treasury::SignedMark;
use tallow_protocol::LastSeen;
use tallow_wallet::{Client, Outcome};

const MARK: &str = "/v1/treasury/mark";

pub fn melt(bank: &Bank, coins: &[Coin], destination: &str) {
    try_melt(&bank.client(), coins, destination).into_result().unwrap();
}

pub fn try_melt(client: &Client, coins: &[Coin], destination: &str) -> Outcome<Value> {
    let (amount, inputs): (u64, Vec<_>) =
        (coins.iter().map(|it| it.amount).sum(), coins.iter().map(Coin::to_input).collect());
    let quote =
        client.post("/v1/melt/quote/treasury", &json!({ "amount": amount, "unit": "sat", "request": destination }));
    quote.and_then(|quote: Value| {
        client.post("/v1/melt/treasury", &json!({ "quote": quote["quote"], "inputs": inputs }))
    })
}

pub fn kept_mark(bank: &Bank) -> LastSeen {
    let mut saved: Value =
        serde_json::from_slice(&std::fs::read(bank.dir().join("treasury/seen.json")).unwrap()).unwrap();
    serde_json::from_value::<SignedMark>(saved["seen"].take()).unwrap().decode().unwrap()
}

/// Once the bank has answered at `path`, marks get a 403 for as long as the flag that it returns is set.
fn withhold_marks_after(bank: &Bank, path: &'static str) -> Arc<AtomicBool> {
    let (is_on, has_answered) = (Arc::new(AtomicBool::new(true)), AtomicBool::new(false));
    let switch = Arc::clone(&is_on);
    put_in_front(bank, move |asked, reply| {
        let is_withheld = has_answered.fetch_or(asked == path, SeqCst) && asked == MARK && is_on.load(SeqCst);
        if is_withheld { (403, br#"{"code":20008,"detail":"no"}"#.into()) } else { reply }
    });
    switch
}

/// treasury-6
#[test]
fn text_from_a_customer_or_a_core_system_is_never_an_option() {
    let bank = Bank::start(&[]);
    let ids = ["-hQx7_kP2mZ9", "--help", "-h", "-x", "--after=3"];
    for id in ids {
        let quote = quote(&bank, 5);
        let request = text(&quote["request"]);
        if ["-h", "--help"].contains(&id) {
            assert_eq!(report(bank.dir(), request, id), 2, "a call for help was taken for a payment");
            bank.run(&["treasury", "deposit", request, "--", id]);
        } else {
            assert_eq!(report(bank.dir(), request, id), 0);
        }
    }
    let feed = bank.run(&["treasury", "deposits", "--after=0"]);
    assert!(feed.lines().map(|line| line.parse::<Value>().unwrap()["payment"].take()).eq(ids), "{feed}");
    for reference in ["-h", "--help", "-hello"] {
        assert_eq!(report(bank.dir(), reference, "a"), 2);
        assert_eq!(tallow(bank.dir(), &["treasury", "cancel", reference]).status.code(), Some(2));
    }
    assert!(bank.run(&["treasury", "help", "deposit"]).contains("Give the payment back"));
}

/// treasury-8
#[test]
fn an_issue_that_is_ended_while_it_waits_for_its_mark_makes_its_money_once() {
    let (bank, stage) = (Bank::start(&[]), Arc::new(Mutex::new("before the swap")));
    let shared = Arc::clone(&stage);
    put_in_front(&bank, move |path, reply| {
        let mut stage = shared.lock().unwrap();
        match (*stage, path) {
            ("before the swap", "/v1/swap") => *stage = "swapped",
            ("swapped" | "waiting", MARK) => {
                *stage = "waiting";
                return (503, Vec::new());
            }
            _ => {}
        }
        reply
    });
    let mut command = Command::new(TALLOW);
    let mut first =
        command.current_dir(bank.dir()).args(["issue", "100", "--order=1"]).stdout(Stdio::null()).spawn().unwrap();
    until("the call for a mark", || *stage.lock().unwrap() == "waiting");
    first.kill().and_then(|()| first.wait()).unwrap();
    *stage.lock().unwrap() = "over";
    exchange(&bank.client(), &bank.issue_for("1", 100)).into_result().unwrap();
    assert_eq!(money(&bank)["outstanding"], 100);
}

/// treasury-7
#[test]
fn payouts_that_no_mark_covers_are_not_printed() {
    let bank = Bank::start(&[]);
    melt(&bank, &bank.issue(64), "Alice");
    let is_withheld = withhold_marks_after(&bank, "/v1/treasury/payouts");
    let output = tallow(bank.dir(), &["treasury", "payouts", "--after=0"]);
    assert_eq!((output.status.code(), &output.stdout[..]), (Some(4), &[][..]));
    is_withheld.store(false, SeqCst);
    assert!(bank.run(&["treasury", "payouts", "--after=0"]).contains("Alice"));
}

/// treasury-15
#[test]
fn uncollected_tokens_that_no_mark_covers_are_not_printed() {
    let bank = Bank::start(&[]);
    bank.issue(64);
    withhold_marks_after(&bank, "/v1/checkstate");
    let output = tallow(bank.dir(), &["issue", "--uncollected"]);
    assert!(!output.status.success() && output.stdout.is_empty());
}

/// treasury-14
#[test]
fn a_command_on_a_full_disk_does_nothing() {
    let bank = Bank::start(&[]);
    bank.issue(1);
    let mut command = Command::new("sh");
    command.args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$@\"", "sh", TALLOW, "treasury", "deposit"]);
    let output = command.args([text(&quote(&bank, 5)["request"]), "a"]).current_dir(bank.dir()).output().unwrap();
    // The run may be a repeat of one that moved the money, so its status must not call the input bad (porter-1).
    assert_eq!(output.status.code(), Some(4));
    assert!(String::from_utf8_lossy(&output.stderr).contains("this run started nothing"));
    assert_eq!(bank.run(&["treasury", "deposits", "--after=0"]), "");
}

/// fork-4
#[test]
fn a_slow_command_shows_the_mark_that_a_quicker_one_has_kept_meanwhile() {
    let (bank, holds) = (Bank::start(&[]), Arc::new([true, false].map(AtomicBool::new)));
    bank.issue(1);
    let shared = Arc::clone(&holds);
    put_in_front(&bank, move |path, reply| {
        if path == "/v1/treasury/deposits" {
            shared[1].store(true, SeqCst);
            until("the test", || !shared[0].load(SeqCst));
        }
        reply
    });
    std::thread::scope(|scope| {
        let slow = scope.spawn(|| tallow(bank.dir(), &["treasury", "deposits", "--after=0"]));
        until("the slow command", || holds[1].load(SeqCst));
        let before = kept_mark(&bank);
        bank.issue(1);
        assert!(kept_mark(&bank).supersedes(&before));
        // It stands for a mark that the bank does not take.
        std::fs::write(bank.dir().join("treasury/seen.json"), "newer").unwrap();
        holds[0].store(false, SeqCst);
        assert!(!slow.join().unwrap().status.success());
    });
    assert_eq!(std::fs::read_to_string(bank.dir().join("treasury/seen.json")).unwrap(), "newer");
}

/// Leaves what release 0.6.0 left of an `issue` without an id that was killed, before or after its swap was sent.
fn leave_unfinished_issue(bank: &Bank, amount: u64, is_sent: bool) {
    let key = tallow_setup::BankFolder::new(bank.dir()).unwrap().treasury_key().unwrap();
    let keyset = bank.client().active_keyset().into_result().unwrap();
    let name = tallow_cashu::Sale::of_treasury(&amount.to_string()).name;
    let swap = tallow_wallet::Swap::issue(&key, keyset.info.id, amount, tallow_wallet::random).bound_to(name, &key);
    if is_sent {
        let outcome = bank.client().swap(&swap, &keyset);
        if crate::bank::has_ended(&bank.client(), &keyset, &outcome) {
            return leave_unfinished_issue(bank, amount, is_sent);
        }
        outcome.into_result().unwrap();
    }
    let path = bank.dir().join(format!("treasury/issuing-{amount}.json"));
    std::fs::write(path, serde_json::to_vec(&(swap, keyset)).unwrap()).unwrap();
}

/// trail-20, kc-6
#[test]
fn an_issue_that_an_earlier_release_left_unfinished_makes_its_money_once() {
    let bank = Bank::start(&[]);
    for (amount, is_sent) in [(100, true), (200, false)] {
        leave_unfinished_issue(&bank, amount, is_sent);
        fail(bank.dir(), &["issue", &amount.to_string(), "--order=new"], "--uncollected");
        exchange(&bank.client(), &read_token(&bank.client(), &bank.run(&["issue", "--uncollected"])).coins)
            .into_result()
            .unwrap();
    }
    assert_eq!(money(&bank)["outstanding"], 300);
    bank.issue(100);
}

/// trail-20, kc-6
#[test]
fn a_real_bank_issues_only_under_an_id() {
    let bank = Bank::start(&[]);
    bank.edit_plan(|plan| plan.replace("dev = true", "archive = \"none\""));
    let refused = tallow(bank.dir(), &["issue", "7"]);
    let remarks = String::from_utf8_lossy(&refused.stderr);
    assert!(refused.status.code() == Some(2) && remarks.contains("`--order new`"), "{refused:?}");
    let first = tallow(bank.dir(), &["issue", "7", "--order=new"]);
    let remarks = String::from_utf8(first.stderr).unwrap();
    let id = remarks.lines().next().unwrap().rsplit(' ').next().unwrap();
    assert_eq!(bank.run(&["issue", "7", "--order", id]).as_bytes(), first.stdout);
    assert_eq!(money(&bank)["outstanding"], 7);
}

/// treasury-9
#[test]
fn an_unfinished_issue_whose_keyset_has_expired_gives_way_to_good_money() {
    let bank = Bank::start(&["--epoch=3s", "--spendable=10s", "--retry-window=4s"]);
    [100, 200].into_iter().for_each(|amount| leave_unfinished_issue(&bank, amount, true));
    let saved = std::fs::read(bank.dir().join("treasury/issuing-100.json")).unwrap();
    let (client, keyset) = (bank.client(), bank.client().active_keyset().into_result().unwrap().info.id);
    let listing = || client.keysets().into_result().unwrap().into_iter().find(|info| info.id == keyset);
    until("the keyset to expire", || listing().is_none_or(|info| info.expired));
    assert_eq!(bank.run(&["issue", "--uncollected"]), "");
    exchange(&client, &bank.issue(200)).into_result().unwrap();
    until("the keyset to be archived", || listing().is_none());
    std::fs::write(bank.dir().join("treasury/issuing-100.json"), saved).unwrap();
    assert_eq!(bank.run(&["issue", "--uncollected"]), "");
    exchange(&client, &bank.issue(100)).into_result().unwrap();
    assert_eq!(bank.run(&["issue", "--uncollected"]), "");
}

/// treasury-11
#[test]
fn uncollected_tokens_come_oldest_first() {
    let bank = Bank::start(&[]);
    let issued: Vec<_> = (1..=12).map(|amount| bank.issue(amount)).collect();
    let printed = bank.run(&["issue", "--uncollected"]);
    assert!(printed.split_inclusive('\n').map(|line| read_token(&bank.client(), line).coins).eq(issued));
}

/// treasury-10, treasury-16
#[test]
fn a_feed_has_one_item_a_line_by_any_rules_and_a_number_past_its_end_is_refused() {
    let (bank, awkward) = (Bank::start(&[]), "x\u{2028}y\u{2029}z\u{202e}é");
    melt(&bank, &bank.issue(1), awkward);
    assert_eq!(report(bank.dir(), text(&quote(&bank, 5)["request"]), "a\u{85}b"), 0);
    for (feed, field, value) in [("payouts", "destination", awkward), ("deposits", "payment", "a\u{85}b")] {
        let line = bank.run(&["treasury", feed, "--after=0"]);
        assert!(line.chars().all(|it| it.is_ascii() || it == 'é'), "{line:?}");
        assert_eq!(line.parse::<Value>().unwrap()[field], value);
    }
    assert_eq!(tallow(bank.dir(), &["treasury", "payouts", "--after=2"]).status.code(), Some(3));
    fail(bank.dir(), &["treasury", "deposits", "--after=2"], "there is no deposit 2");
}

/// clients-2
#[test]
fn a_payment_id_may_look_like_a_token_or_like_seed_words() {
    let bank = Bank::start(&[]);
    let session = format!("cs_live_{}", "aB".repeat(29));
    for id in [&session, "payment from client account april order number twelve item blue chair"] {
        assert_eq!(report(bank.dir(), text(&quote(&bank, 5)["request"]), id), 0);
    }
}

/// clients-11
#[test]
fn an_issue_that_is_in_doubt_has_the_status_that_says_to_run_it_again() {
    let bank = Bank::start(&[]);
    let is_withheld = withhold_marks_after(&bank, "/v1/swap");
    assert_eq!(tallow(bank.dir(), &["issue", "5", "--order=1"]).status.code(), Some(4));
    is_withheld.store(false, SeqCst);
    bank.issue_for("1", 5);
    assert_eq!(money(&bank)["outstanding"], 5);
}

/// treasury-20
#[test]
fn a_gateway_cannot_hide_a_payout_behind_an_old_page() {
    let (bank, first) = (Bank::start(&[]), Mutex::new(None));
    put_in_front(&bank, move |path, reply| match path {
        "/v1/treasury/payouts" => first.lock().unwrap().get_or_insert(reply).clone(),
        _ => reply,
    });
    assert_eq!(bank.run(&["treasury", "payouts", "--after=0"]), "");
    // A query's expiry counts whole seconds.
    std::thread::sleep(std::time::Duration::from_secs(1));
    melt(&bank, &bank.issue(64), "Alice");
    assert_eq!(tallow(bank.dir(), &["treasury", "payouts", "--after=0"]).status.code(), Some(4));
}

/// treasury-known-edge-10
#[test]
fn a_gateway_cannot_have_a_payment_returned() {
    let (bank, refusal) = (Bank::start(&[]), Mutex::new(None));
    put_in_front(&bank, move |path, reply| match (path, &mut *refusal.lock().unwrap()) {
        ("/v1/treasury/deposit", kept) if reply.0 == 400 => kept.insert(reply).clone(),
        ("/v1/treasury/deposit", Some(genuine)) => genuine.clone(),
        ("/v1/treasury/deposit", None) => (400, br#"{"code":20006,"detail":"another payment has paid this"}"#.into()),
        ("/v1/treasury/cancel", _) => (200, b"{}".into()),
        _ => reply,
    });
    let [paid, unpaid] = [(); 2].map(|()| quote(&bank, 5));
    // The first payment funds the request, and the last answer is the refusal of the second.
    assert_eq!(["a", "b", "a"].map(|payment| report(bank.dir(), text(&paid["request"]), payment)), [4, 3, 4]);
    assert_eq!(tallow(bank.dir(), &["treasury", "cancel", text(&unpaid["request"])]).status.code(), Some(4));
}

/// signer-2
#[test]
fn a_command_that_is_suspended_while_it_waits_for_a_mark_holds_up_no_other() {
    let (bank, is_held) = (Bank::start(&[]), Arc::new(AtomicBool::new(false)));
    let shared = Arc::clone(&is_held);
    put_around(&bank, move |_, pass_on| {
        if !shared.swap(true, SeqCst) {
            std::thread::sleep(crate::bank::PATIENCE);
        }
        pass_on()
    });
    let spawn =
        || Process::spawn(Command::new(TALLOW).current_dir(bank.dir()).args(["treasury", "payouts", "--after=0"]));
    let mut first = spawn().unwrap();
    until("the first command's call", || is_held.load(SeqCst));
    first.signal(rustix::process::Signal::STOP).unwrap();
    let mut second = spawn().unwrap();
    until("the second command to end", || !second.is_running());
}

/// shop-3
#[test]
fn a_reader_of_uncollected_tokens_that_has_paused_holds_up_no_issue() {
    let bank = Bank::start(&[]);
    // Together these overfill a pipe.
    (0..8).for_each(|_| _ = bank.issue((1 << 56) - 1));
    let (mut reader, writer) = std::io::pipe().unwrap();
    let in_bank = |argument| {
        let mut command = Command::new(TALLOW);
        command.current_dir(bank.dir()).args(["issue", argument]).stdout(Stdio::null());
        command
    };
    let mut lister = Process::spawn(in_bank("--uncollected").stdout(writer)).unwrap();
    reader.read_exact(&mut [0]).unwrap();
    let mut issuer = Process::spawn(&mut in_bank("5")).unwrap();
    until("the other command to end", || !issuer.is_running());
    assert!(lister.is_running());
    assert_eq!(money(&bank)["outstanding"], 8 * ((1u64 << 56) - 1) + 5);
}

/// issue-1
#[test]
fn an_issue_that_has_waited_long_for_its_turn_outlasts_the_end_of_an_epoch() {
    let (bank, is_first) = (Bank::start(&[]), AtomicBool::new(true));
    put_around(&bank, move |path, pass_on| match path == "/v1/swap" && is_first.swap(false, SeqCst) {
        true => (400, br#"{"code":12002,"detail":"an output's keyset is inactive"}"#.into()),
        false => pass_on(),
    });
    let turn = std::fs::File::open(bank.dir().join("treasury")).unwrap();
    turn.lock().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| bank.run(&["issue", "5"]));
        // Longer than the command goes on trying after a refusal.
        std::thread::sleep(std::time::Duration::from_secs(11));
        turn.unlock().unwrap();
    });
    assert_eq!(money(&bank)["outstanding"], 5);
}

#[test]
fn commands_that_run_at_once_all_succeed() {
    let bank = Bank::start(&[]);
    let quotes = [(); 24].map(|()| quote(&bank, 5));
    std::thread::scope(|scope| {
        for quote in &quotes {
            scope.spawn(|| assert_eq!(report(bank.dir(), text(&quote["request"]), text(&quote["quote"])), 0));
        }
    });
}

/// coffer-9
#[test]
fn a_rejection_that_cannot_be_printed_does_not_pass_for_one_that_failed() {
    let bank = Bank::start(&[]);
    melt(&bank, &bank.issue(8), "Alice");
    let mut reject = std::process::Command::new(crate::bank::TALLOW);
    reject
        .current_dir(bank.dir())
        .args(["treasury", "reject", "1"])
        .stdout(std::fs::File::create("/dev/full").unwrap());
    assert_eq!(reject.status().unwrap().code(), Some(4));
}
