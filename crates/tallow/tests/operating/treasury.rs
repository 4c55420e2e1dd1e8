//! What `tallow treasury` promises to a core system.

use crate::bank::{Bank, Paid, TALLOW, copy_folder, exchange, fail, read_token, tallow, until};
use crate::front::put_in_front;
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tallow_cashu::token::Coin;
use tallow_cashu::treasury::{DepositQuery, FreshPayoutPage, PayoutQuery};
use tallow_cashu::{Hex, SwapResponse};
use tallow_curve::schnorr;
use tallow_setup::BankFolder;
use tallow_wallet::{Client, CoreSystem, Outcome, Output, Swap, random};
use tempfile::TempDir;

/// The key to which the tests lock their deposits.
fn depositor() -> schnorr::SecretKey {
    schnorr::SecretKey::new(&[7; 32]).unwrap()
}

/// The body that asks for a deposit's quote.
pub fn quote_request(amount: u64) -> Value {
    json!({ "amount": amount, "unit": "sat", "pubkey": Hex(depositor().public()) })
}

/// A new quote, as the bank describes it.
pub fn quote(bank: &Bank, amount: u64) -> Value {
    bank.client().post("/v1/mint/quote/treasury", &quote_request(amount)).into_result().unwrap()
}

pub fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

/// The exit status of a report.
pub fn report(folder: &Path, request: &str, payment: &str) -> i32 {
    tallow(folder, &["treasury", "deposit", request, payment]).status.code().unwrap()
}

fn feed(bank: &Bank, after: u64) -> Vec<Value> {
    let printed = bank.run(&["treasury", "deposits", "--after", &after.to_string()]);
    printed.lines().map(|line| line.parse().unwrap()).collect()
}

pub fn money(bank: &Bank) -> Value {
    bank.run(&["audit", "--json"]).parse::<Value>().unwrap()["money"].take()
}

fn mint(bank: &Bank, quote: &Value) {
    try_mint(bank, quote).unwrap();
}

/// Mints to new outputs, and gives the code of a refusal.
pub fn try_mint(bank: &Bank, quote: &Value) -> Result<(), u32> {
    match send_mint(bank, quote, Duration::from_secs(20)) {
        Outcome::Cleared(()) => Ok(()),
        Outcome::Refused(refused) => Err(refused.code),
        Outcome::Unknown(why) => panic!("{why}"),
    }
}

pub fn send_mint(bank: &Bank, quote: &Value, patience: Duration) -> Outcome<()> {
    let (client, amount) = (bank.client(), quote["amount"].as_u64().unwrap());
    let keyset = client.active_keyset().into_result().unwrap();
    let swap = Swap::new(Vec::new(), Output::split(keyset.info.id, amount, random));
    let quote: tallow_cashu::treasury::MintQuote = text(&quote["quote"]).parse().unwrap();
    let request = swap.mint_request(quote, quote.pubkey.map(|_| depositor()).as_ref());
    let signed = client.with_patience(patience).post::<SwapResponse>("/v1/mint/treasury", &request);
    signed.map(|signed| _ = swap.finish(&keyset, &signed.signatures).unwrap())
}

/// The exit status of a cancellation.
fn cancel(bank: &Bank, request: &str) -> i32 {
    tallow(bank.dir(), &["treasury", "cancel", request]).status.code().unwrap()
}

/// A gateway that gives this answer to the first request.
fn liar(page: String) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        write!(socket, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{page}", page.len()).unwrap();
        _ = socket.read_to_end(&mut Vec::new());
    });
    Client::new(&[url], None).unwrap()
}

#[test]
fn only_a_second_payment_of_a_request_gets_the_status_that_returns_money() {
    let bank = Bank::start(&[]);
    let [one, two, three] = [5, 6, 7].map(|amount| quote(&bank, amount)["request"].take());
    let reports = [(&one, "a"), (&one, "a"), (&one, "b"), (&two, "a"), (&two, "c"), (&two, "a"), (&three, "")];
    assert_eq!(reports.map(|(request, payment)| report(bank.dir(), text(request), payment)), [0, 0, 3, 5, 0, 5, 1]);

    let old = TempDir::new().unwrap();
    std::fs::copy(bank.dir().join("bank.toml"), old.path().join("bank.toml")).unwrap();
    copy_folder(&bank.dir().join("treasury"), &old.path().join("treasury"));
    bank.run(&["rotate", "treasury"]);
    let reports = [(&three, "d"), (&one, "d"), (&one, "a")];
    assert_eq!(reports.map(|(request, payment)| report(old.path(), text(request), payment)), [4; 3]);
    for order in [["deposits", "--after=0"], ["payouts", "--after=0"], ["acknowledge", "0"]] {
        let output = tallow(old.path(), &["treasury", order[0], order[1]]);
        assert!(output.status.code() == Some(4) && String::from_utf8_lossy(&output.stderr).contains("bad credentials"));
    }
    // Only the command's mark needs the present key.
    let (old, client) = (tallow_setup::BankFolder::new(old.path()).unwrap(), bank.client());
    let (key, bank_key) = (&old.treasury_key().unwrap(), old.receipt_key().unwrap());
    let core = tallow_wallet::CoreSystem { client: &client, key, bank: bank_key };
    core.deposit(text(&one).parse().unwrap(), "a").into_result().unwrap();
    assert_eq!(report(bank.dir(), text(&three), "d"), 0);
}

#[test]
fn a_request_survives_a_reference_field_but_not_a_typo() {
    let bank = Bank::start(&[]);
    let quote = quote(&bank, 1250);
    let request = text(&quote["request"]);
    let (start, end) = request.split_at(50);
    for typo in [
        format!("{start}{}{}", if end.starts_with('0') { 1 } else { 0 }, &end[1..]),
        request.replacen("1250", "1520", 1),
    ] {
        let output = tallow(bank.dir(), &["treasury", "deposit", &typo, "a"]);
        assert!(output.status.code() == Some(2) && String::from_utf8_lossy(&output.stderr).contains("mistyped"));
    }
    // These have no marker, and so could be requests of release 0.1.0, which this bank never ran.
    let (head, hash) = request.split_at(request.len() - 64);
    for typo in [format!("{head}{}{}", &hash[1..41], &hash[40..]), format!("{head}{}", "ab".repeat(32))] {
        fail(bank.dir(), &["treasury", "deposit", &typo, "a"], "mistyped");
    }
    assert_eq!(report(bank.dir(), &format!(" {}\r\n{end} ", start.to_uppercase()), "a"), 0);
    assert_eq!(feed(&bank, 0)[0]["request"], request);
    mint(&bank, &quote);
}

#[test]
fn a_deposit_for_the_wrong_request_is_cancelled_and_its_payment_reported_anew() {
    let mut bank = Bank::start(&[]);
    let [wrong, right] = [(); 2].map(|()| quote(&bank, 1250));
    let [mistake, request] = [&wrong, &right].map(|quote| text(&quote["request"]));
    assert_eq!(cancel(&bank, mistake), 4);
    assert_eq!([report(bank.dir(), mistake, "a"), report(bank.dir(), request, "a")], [0, 5]);
    let before = feed(&bank, 0);
    assert_eq!([cancel(&bank, mistake), cancel(&bank, mistake), report(bank.dir(), request, "a again")], [0; 3]);

    bank.restart(&[]);
    assert_eq!([try_mint(&bank, &wrong), try_mint(&bank, &right)], [Err(20002), Ok(())]);
    assert_eq!([report(bank.dir(), mistake, "a"), report(bank.dir(), request, "a"), cancel(&bank, request)], [0, 5, 3]);
    let after = feed(&bank, 0);
    assert!(after.len() == 2 && after.starts_with(&before));
    let books = money(&bank);
    let figures = ["outstanding", "deposits_cancelled", "deposits_owed", "fees"].map(|name| books[name].as_u64());
    assert_eq!(figures, [1250, 1250, 0, 0].map(Some));
    assert!(bank.run(&["status", "--wait=2min"]).contains("1250 deposited and cancelled"));
}

#[test]
fn of_a_mint_and_a_cancellation_that_race_exactly_one_wins() {
    let bank = Bank::start(&[]);
    let mut minted = 0;
    for round in 0..40 {
        let quote = quote(&bank, 7);
        assert_eq!(report(bank.dir(), text(&quote["request"]), &round.to_string()), 0);
        let outcomes = std::thread::scope(|scope| {
            let cancellation = scope.spawn(|| cancel(&bank, text(&quote["request"])));
            std::thread::sleep(Duration::from_micros(500 * round));
            (try_mint(&bank, &quote), cancellation.join().unwrap())
        });
        assert!(matches!(outcomes, (Ok(()), 3) | (Err(20002), 0)), "{outcomes:?}");
        minted += u64::from(outcomes.0.is_ok());
    }
    let books = money(&bank);
    assert_eq!([&books["outstanding"], &books["deposits_cancelled"]], [7 * minted, 7 * (40 - minted)]);
}

#[test]
fn the_feed_lists_racing_deposits_once_each_and_outlives_a_restart() {
    let mut bank = Bank::start(&[]);
    let folder = BankFolder::new(bank.dir()).unwrap();
    let (client, key) = (bank.client(), folder.treasury_key().unwrap());
    let core = CoreSystem { client: &client, key: &key, bank: folder.receipt_key().unwrap() };
    // Each of 1,100 payments is reported for two requests, from two threads that keep about the same pace.
    let reporter = |thread: u64| {
        let payments = (thread / 2..1100).step_by(8).map(|payment| format!("payment\n{payment}"));
        let funds = |payment: String| {
            let request = quote(&bank, 1 + thread)["request"].take();
            let outcome = core.deposit(text(&request).parse().unwrap(), &payment);
            outcome.into_result().map_err(|why| assert!(why.to_string().contains("90001"), "{why}")).ok()?;
            Some((payment, text(&request).to_owned(), 1 + thread))
        };
        payments.filter_map(funds).collect::<Vec<_>>()
    };
    let mut recorded: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..16).map(|thread| scope.spawn(move || reporter(thread))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let all = feed(&bank, 0);
    assert!(all.iter().map(|item| item["number"].as_u64().unwrap()).eq(1..=1100));
    let terms = |it: &Value| (text(&it["payment"]).into(), text(&it["request"]).into(), it["amount"].as_u64().unwrap());
    let mut listed: Vec<_> = all.iter().map(terms).collect();
    listed.sort();
    recorded.sort();
    assert_eq!(listed, recorded);

    bank.restart(&[]);
    assert_eq!((&feed(&bank, 50)[..], feed(&bank, 1100).len()), (&all[50..], 0));
    fail(bank.dir(), &["treasury", "deposits", "--after=1101"], "there is no deposit 1101");
    bank.run(&["audit"]);
}

fn unpack(release: &str) -> TempDir {
    let (scratch, archive) = (TempDir::new().unwrap(), format!("tests/operating/deposits-{release}.tar.gz"));
    let mut tar = std::process::Command::new("tar");
    tar.args(["--no-same-owner", "-xzpf"]).arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(archive));
    assert!(tar.current_dir(&scratch).status().unwrap().success());
    scratch
}

/// Release 0.1.0 wrote the fixture. It made five quotes and recorded four deposits: two by one payment, and one whose id
/// is now too long. Two sequencers were restarted in between, so each replays from another position.
#[test]
fn the_deposits_and_requests_of_the_first_release_still_work() {
    let scratch = unpack("0.1.0");
    let old: [Value; 5] =
        serde_json::from_slice(&std::fs::read(scratch.path().join("deposits.json")).unwrap()).unwrap();
    let mut bank = Bank::start_in(scratch, &[]);
    for paid in &old[..4] {
        let statuses = [text(&paid["payment"]), "second"].map(|id| report(bank.dir(), text(&paid["request"]), id));
        assert_eq!(statuses, [0, 3]);
    }
    assert_eq!(feed(&bank, 0).len(), 0);
    assert_eq!(report(bank.dir(), &text(&old[4]["request"]).to_uppercase(), "new"), 0);
    let [item] = &feed(&bank, 0)[..] else { panic!("the feed starts at the upgrade") };
    assert_eq!((&item["number"], &item["request"]), (&json!(1), &old[4]["request"]));
    // Such a request has no checksum, so a typo is booked. It is cancelled, and the payment is reported under a new id.
    let (start, last) = text(&old[4]["request"]).split_at(text(&old[4]["request"]).len() - 1);
    let typo = format!("{start}{}", if last == "0" { 1 } else { 0 });
    bank.run(&["bundles"]);
    bank.restart(&[]);
    assert_eq!([report(bank.dir(), &typo, "slip"), cancel(&bank, &typo), report(bank.dir(), &typo, "slip")], [0; 3]);
    assert_eq!(money(&bank)["deposits_cancelled"], old[4]["amount"]);
    for quote in &old {
        let path = format!("/v1/mint/quote/treasury/{}", text(&quote["quote"]));
        assert_eq!(bank.client().call::<Value>(&path, None).into_result().unwrap()["request"], quote["request"]);
        mint(&bank, quote);
    }
    bank.run(&["audit"]);
}

/// `deposits-0.2.0.sh` says what the fixture holds.
#[test]
fn the_feed_the_loss_and_the_typo_of_the_second_release_still_stand() {
    let bank = Bank::start_in(unpack("0.2.0"), &[]);
    let read = |name| std::fs::read_to_string(bank.dir().join(name)).unwrap();
    let quotes: Vec<Value> = read("quotes.jsonl").lines().map(|line| line.parse().unwrap()).collect();
    let ([one, two, three, four], typo) = ([0, 1, 2, 3].map(|it| text(&quotes[it]["request"])), read("typo.txt"));
    let reports = [(one, "a"), (two, "b"), (&typo, "c"), (three, "c"), (four, "a"), (one, "x"), (&typo, "x")];
    assert_eq!(reports.map(|(request, payment)| report(bank.dir(), request, payment)), [0, 0, 0, 5, 5, 3, 3]);
    fail(bank.dir(), &["treasury", "deposit", &typo.replace("-33-", "-34-"), "x"], "mistyped");
    assert_eq!([cancel(&bank, &typo), report(bank.dir(), three, "c again"), report(bank.dir(), four, "d")], [0; 3]);

    let printed = String::from_utf8(tallow(bank.dir(), &["treasury", "deposits", "--after=0"]).stdout).unwrap();
    let items = printed.lines().map(|line| line.parse::<Value>().unwrap());
    let items: Vec<_> = items.map(|item| format!("{} {}", item["number"], text(&item["payment"]))).collect();
    assert_eq!(items, ["1 a", "1000000002 b", "1000000003 c", "1000000004 c again", "1000000005 d"]);
    quotes.iter().for_each(|quote| mint(&bank, quote));

    assert!(bank.run(&["recover", "--accept-loss=6"]).contains("raised from 5 to 6"));
    let books = money(&bank);
    assert_eq!([&books["outstanding"], &books["deposits_cancelled"], &books["deposits_owed"]], [110, 33, 0]);
    assert_eq!(books["lost_payouts"], json!([{ "first": null, "last": 2, "is_exact": false }]));
}

#[test]
fn a_gateway_cannot_hide_a_deposit_behind_an_old_page() {
    let bank = Bank::start(&[]);
    let folder = BankFolder::new(bank.dir()).unwrap();
    let (key, pubkey) = (folder.treasury_key().unwrap(), folder.receipt_key().unwrap());
    let signature = Hex(key.sign(&DepositQuery::digest(&pubkey, 0, u64::MAX).0));
    let query = DepositQuery { challenge: None, after: 0, expiry: u64::MAX, signature };
    let old: Value = bank.client().post("/v1/treasury/deposits", &query).into_result().unwrap();
    let replayed = CoreSystem { client: &liar(old.to_string()), key: &key, bank: pubkey }.deposits(0);
    assert!(replayed.into_result().unwrap_err().to_string().contains("has not signed"));
}

#[test]
fn an_issue_whose_token_was_never_seen_is_finished_by_its_retry() {
    let bank = Bank::start(&[]);
    let mut unseen = std::process::Command::new(env!("CARGO_BIN_EXE_tallow"));
    unseen
        .args(["issue", "8", "--order=1", "--dir"])
        .arg(bank.dir())
        .stdout(std::fs::File::create("/dev/full").unwrap());
    assert!(!unseen.output().unwrap().status.success());
    let (finished, next) = (bank.issue_for("1", 8), bank.issue(8));
    assert!(exchange(&bank.client(), &[finished, next].concat()).into_result().is_ok());
    let audit: Value = serde_json::from_str(&bank.run(&["audit", "--json"])).unwrap();
    assert_eq!(audit["money"]["outstanding"].to_string().trim_matches('"'), "16", "{audit}");
}

#[test]
fn a_token_that_nobody_collected_is_printed_again() {
    let bank = Bank::start(&[]);
    let uncollected = || -> Vec<Vec<Coin>> {
        let printed = bank.run(&["issue", "--uncollected"]);
        let mut tokens: Vec<_> = printed.split_inclusive('\n').map(|it| read_token(&bank.client(), it).coins).collect();
        tokens.sort_by_key(Vec::len);
        tokens
    };
    assert!(uncollected().is_empty());
    let [dropped, half_spent, spent] = [888, 3, 5].map(|amount| bank.issue(amount));
    let spend = |coins: &[Coin]| _ = exchange(&bank.client(), coins).into_result().unwrap();
    [&half_spent[..1], &spent].into_iter().for_each(spend);
    let mut unseen = std::process::Command::new(env!("CARGO_BIN_EXE_tallow"));
    unseen.args(["issue", "7", "--dir"]).arg(bank.dir()).stdout(std::fs::File::create("/dev/full").unwrap());
    assert!(!unseen.output().unwrap().status.success());

    let tokens = uncollected();
    assert!(tokens.len() == 3 && tokens[0] == half_spent[1..] && tokens[2] == dropped && tokens == uncollected());
    tokens.iter().for_each(|coins| spend(coins));
    assert!(uncollected().is_empty());
    assert_eq!(std::fs::read_dir(bank.dir().join("treasury/issued")).unwrap().count(), 0);
    spend(&bank.issue(7));
    assert_eq!(money(&bank)["outstanding"], 888 + 3 + 5 + 7 + 7);
}

#[test]
fn a_gateway_cannot_change_or_hide_a_payout() {
    let bank = Bank::start(&[]);
    let post = |path, body: Value| bank.client().post::<Value>(path, &body).into_result().unwrap();
    let quote = post("/v1/melt/quote/treasury", json!({ "amount": 8, "unit": "sat", "request": "customer" }));
    let inputs: Vec<_> = bank.issue(8).iter().map(Coin::to_input).collect();
    post("/v1/melt/treasury", json!({ "quote": quote["quote"], "inputs": inputs }));
    let folder = BankFolder::new(bank.dir()).unwrap();
    let (bank_key, expiry) = (folder.receipt_key().unwrap(), u64::MAX);
    let query = |after| {
        let signature = Hex(folder.treasury_key().unwrap().sign(&PayoutQuery::digest(&bank_key, after, expiry).0));
        PayoutQuery { challenge: None, after, expiry, signature }
    };
    let [whole, rest] = [0, 1].map(|after| post("/v1/treasury/payouts", json!(query(after))).to_string());
    let truth_and_lies = move |page: String| {
        let (thief, nine) = (page.replace("customer", "thief"), page.replace("\"amount\":8", "\"amount\":9"));
        [page, thief, nine, rest.clone()]
    };

    // These share an expiry, so only `after` gives the last lie away.
    let verdicts = truth_and_lies(whole).map(|page| {
        assert!(!page.contains("\"signature\""), "the page has a signature that can be replayed");
        let FreshPayoutPage { page, fresh_signature, .. } = serde_json::from_str(&page).unwrap();
        schnorr::verify(&bank_key.0, &page.fresh_digest(&query(0)).0, &fresh_signature.0)
    });
    assert_eq!(verdicts, [true, false, false, false]);

    let asked = AtomicUsize::new(0);
    put_in_front(&bank, move |_, (status, page)| {
        (status, truth_and_lies(String::from_utf8(page).unwrap())[asked.fetch_add(1, Ordering::SeqCst)].clone().into())
    });
    let (client, key) = (Client::new(&folder.plan().unwrap().urls, None).unwrap(), folder.treasury_key().unwrap());
    let collect =
        || CoreSystem { client: &client, key: &key, bank: folder.receipt_key().unwrap() }.payouts(0).into_result();
    assert_eq!(collect().unwrap().payouts[0].destination, "customer");
    for _ in 0..3 {
        assert!(collect().unwrap_err().to_string().contains("has not signed"));
    }
}

#[test]
fn the_treasury_exposes_a_bank_that_is_restored_from_a_fresh_backup() {
    let (mut bank, backup) = (Bank::start(&[]), TempDir::new().unwrap());
    let (coins, data, mark) = (bank.issue(1), bank.dir().join("data"), bank.dir().join("treasury/seen.json"));
    bank.stop();
    copy_folder(&data, backup.path());
    bank.restart(&[]);
    Paid::new(&bank.client(), coins.clone());
    bank.run(&["treasury", "payouts", "--after=0"]);

    let kept = std::fs::read_to_string(&mark).unwrap();
    std::fs::write(&mark, kept.replace("\"mark\": \"0", "\"mark\": \"1")).unwrap();
    fail(bank.dir(), &["treasury", "payouts", "--after=0"], "seen.json is damaged");
    std::fs::write(&mark, kept).unwrap();

    bank.stop();
    std::fs::remove_dir_all(&data).unwrap();
    copy_folder(backup.path(), &data);
    bank.restart(&[]);
    let mut command = std::process::Command::new(TALLOW);
    let mut reader = command.current_dir(bank.dir()).args(["treasury", "payouts", "--after=0"]).spawn().unwrap();
    until("the reason", || bank.status()["stoppages"].to_string().contains("history lost"));
    assert!(reader.try_wait().unwrap().is_none());
    fail(bank.dir(), &["recover"], "");
    bank.run(&["recover", "--accept-loss=1"]);
    reader.kill().and_then(|()| reader.wait()).unwrap();
    bank.run(&["treasury", "payouts", "--after=0"]);
}

#[test]
fn a_folder_that_cannot_keep_a_mark_says_so() {
    use std::os::unix::fs::PermissionsExt;
    let bank = Bank::start(&[]);
    let (quote, folders) = (quote(&bank, 5), ["treasury", "admin"].map(|name| bank.dir().join(name)));
    let set_mode =
        |mode| folders.iter().for_each(|it| std::fs::set_permissions(it, PermissionsExt::from_mode(mode)).unwrap());
    // Root's commands could write anyway. This binds only the children of this thread.
    if rustix::process::geteuid().is_root() {
        rustix::thread::remove_capability_from_bounding_set(rustix::thread::CapabilitySet::DAC_OVERRIDE).unwrap();
    }
    set_mode(0o500);
    let deposit = tallow(bank.dir(), &["treasury", "deposit", text(&quote["request"]), "a"]);
    assert!(deposit.status.code() == Some(4) && String::from_utf8_lossy(&deposit.stderr).contains("treasury writable"));
    let status = tallow(bank.dir(), &["status", "--wait=2min"]);
    set_mode(0o700);
    assert!(status.status.success() && String::from_utf8_lossy(&status.stderr).contains("mark was not kept"));
    assert_eq!(bank.run(&["treasury", "deposits", "--after=0"]), "");
}
