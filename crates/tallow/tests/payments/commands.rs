//! What `tallow wallet` tells a user who repeats, forwards, mistypes or forgets things.

use crate::link;
use crate::town::{Town, copy_folder};
use crate::user::{PROGRAM, Reply, User};
use std::process::Command;
use std::time::{Duration, Instant};

#[test]
fn a_token_sells_one_thing() {
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let [first, second] = [(); 2].map(|()| shop.ok(&["invoice", "21", "--memo", "दूध\u{202e}"]));
    let token = payer.ok(&["pay", &format!("Please pay {first} today")]);

    // A run that could not report its result does not count.
    let (reader, closed) = std::io::pipe().unwrap();
    drop(reader);
    assert_eq!(shop.command(&["receive", &token]).stdout(closed).output().unwrap().status.code(), Some(4));

    let sale = shop.once(&["receive", &token]);
    assert_eq!((sale.status, sale.out.as_str()), (0, "cleared: 21 sat"));
    assert!(sale.remarks.starts_with("invoice ") && sale.remarks.ends_with(r#"for 21, "दूध\u{202e}""#), "{sale:?}");
    for repeat in [shop.once(&["receive", &token]), shop.once(&["receive", &token, "--invoice", &first])] {
        assert_eq!((repeat.status, repeat.out.as_str()), (5, "cleared: 21 sat"));
        assert!(repeat.remarks.starts_with(&sale.remarks) && repeat.remarks.contains("already received"));
    }
    let misuse = shop.once(&["receive", &token, "--invoice", &second]);
    assert!(misuse.status == 3 && misuse.out.starts_with("refused for good: the token is for invoice"), "{misuse:?}");
    assert_eq!(shop.ok(&["balance"]), "121 sat");

    let [one, two] = [1, 2].map(|amount| town.issue(amount));
    let both = shop.once(&["receive", &format!("{one} and {two}")]);
    assert_eq!((both.status, both.remarks.as_str()), (1, "error: this holds 2 tokens; give one at a time"));
    assert_eq!(shop.ok(&["receive", &format!("https://wallet.example/?token={one}&x=1")]), "cleared: 1 sat");
    assert_eq!(shop.ok(&["receive", &format!("Here: {two} thanks")]), "cleared: 2 sat");
}

#[test]
fn a_restore_can_be_run_again_and_a_copied_folder_checks_itself() {
    let town = Town::start(&[]);
    let (shop, copy) = (town.user("shop"), User::new(town.path("copy")));
    copy_folder(&shop, &copy);
    (0..50).for_each(|_| _ = shop.ok(&["invoice", "31"]));
    shop.ok(&["receive", &town.issue(5000)]);

    assert_eq!(town.restore("shop", &["--gap=1"]).out, "cleared: 5100 sat");
    assert_eq!(town.restore("shop", &[]).out, "cleared: 5100 sat");
    let balance = copy.once(&["balance"]);
    assert!(balance.out == "5100 sat" && balance.remarks.contains("old copy"), "{balance:?}");
    assert_eq!([&copy, &shop].map(|user| user.once(&["balance"]).remarks), ["", ""]);
    assert_eq!(shop.ok(&["rescan"]), "cleared: 5100 sat");
}

#[test]
fn a_wallet_whose_words_could_not_be_shown_is_not_made() {
    let town = Town::start(&[]);
    let (user, (reader, closed)) = (User::new(town.path("user")), std::io::pipe().unwrap());
    drop(reader);
    assert_eq!(user.command(&["init", "--url", &town.url]).stdout(closed).output().unwrap().status.code(), Some(1));
    assert_eq!(user.init(&town.url).split_whitespace().count(), 12);
}

#[test]
#[ignore = "needs strace"]
fn evidence_and_results_are_synced_before_the_command_ends() {
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let invoice = shop.ok(&["invoice", "21"]);
    shop.ok(&["receive", &payer.ok(&["pay", &invoice])]);
    std::fs::create_dir(town.path("saved")).unwrap();
    let settle = payer.command(&["settle", &invoice, "--evidence", "saved/evidence"]);
    let mut traced = Command::new("strace");
    traced.args(["-y", "-e", "trace=/sync|rename", PROGRAM]).args(settle.get_args()).current_dir(town.path(""));
    let trace = Reply::from(traced.stdout(std::fs::File::create(town.path("saved/result")).unwrap()).output().unwrap());

    let calls: Vec<_> = trace.remarks.lines().filter(|call| call.contains("saved")).collect();
    let expected =
        [("fsync(", "/saved/.tmp"), ("rename", "saved/evidence"), ("fsync(", "/saved>"), ("fsync(", "/result>")];
    assert_eq!(calls.len(), expected.len(), "{trace:?}");
    assert!(
        calls.iter().zip(expected).all(|(call, (name, file))| call.starts_with(name) && call.contains(file)),
        "{calls:?}"
    );
    assert!(payer.ok(&["settle", &invoice, "--evidence", "/dev/stdout"]).starts_with(r#"{"version":3,"#));
}

#[test]
fn an_uncollected_token_is_taken_back_and_expired_coins_are_not_money() {
    let town = Town::start(&["--epoch=5s", "--spendable=50s", "--retry-window=1h"]);
    let (sleeper, sender) = (town.user("sleeper"), town.user("sender"));
    let sent = sender.once(&["send", "21", "--order=new"]);
    let date = sent.remarks.split_once("The last day to collect it is ").unwrap().1.split_once(". ").unwrap().0;
    let (deadline, began) =
        (std::time::UNIX_EPOCH + Duration::from_secs(tallow_time::parse(date).unwrap()), Instant::now());
    let next_balance = |user: &User| {
        assert!(began.elapsed() < Duration::from_secs(180), "the bank's time stands still");
        std::thread::sleep(Duration::from_millis(250));
        user.once(&["balance"])
    };
    let told = std::iter::repeat_with(|| next_balance(&sender)).find(|balance| !balance.remarks.is_empty()).unwrap();
    assert!(told.out == "100 sat" && told.remarks.ends_with("21 sat taken back."), "{told:?}");
    assert!(deadline.elapsed().is_ok(), "it was taken back before the day that was promised");
    assert_eq!(next_balance(&sender).remarks, "");

    let client = tallow_wallet::Client::new(&town.bank.cluster().unwrap().gateways, None).unwrap();
    let sleepers_keyset = sleeper.coins()[0].id;
    while !client.keysets().into_result().unwrap().iter().any(|info| info.id == sleepers_keyset && info.expired) {
        next_balance(&sender);
    }
    let restored = town.restore("sleeper", &[]);
    assert_eq!((restored.out.as_str(), restored.remarks.as_str()), ("cleared: 0 sat", "100 sat expired"));
    assert_eq!(sleeper.ok(&["balance"]), "0 sat\n100 sat expired");
}

#[test]
fn no_coin_expires_behind_a_scan_that_the_bank_does_not_answer() {
    let town = Town::start(&["--epoch=4s", "--spendable=30s", "--retry-window=1h"]);
    let url = link::proxy_without(&town.url, "/v1/restore");
    let client = tallow_wallet::Client::new(std::slice::from_ref(&town.url), None).unwrap();
    let has_lasting_coins = |user: &User| {
        let (coins, listed) = (user.coins(), client.keysets().into_result().unwrap());
        let soon = tallow_wallet::unix_now() + 600;
        coins.iter().all(|coin| listed.iter().any(|it| it.id == coin.id && it.final_expiry > Some(soon)))
    };
    let (funded, await_funds) = std::sync::mpsc::channel::<()>();
    // One user waits in a single command, and the other runs many short ones.
    std::thread::scope(|scope| {
        for patience in ["42s", "1s"] {
            let (town, url, has_lasting_coins, funded) = (&town, &url, &has_lasting_coins, funded.clone());
            scope.spawn(move || {
                let (user, copy) = (User::new(town.path(patience)), User::new(town.path(&format!("{patience}-copy"))));
                std::fs::write(town.path(&format!("{patience}.words")), user.init(url)).unwrap();
                user.ok(&["receive", &town.issue(100)]);
                copy_folder(&user, &copy);
                drop(funded);
                let began = Instant::now();
                while began.elapsed() < Duration::from_secs(42) || !has_lasting_coins(&copy) {
                    assert!(began.elapsed() < Duration::from_secs(300), "the coins were not refreshed");
                    assert_eq!(copy.once(&["balance", "--patience", patience]).status, 4);
                }
                // No lost copy can have used the newest keyset, so a sale need not wait for the scan.
                assert_eq!(copy.ok(&["receive", &town.issue(5)]), "cleared: 5 sat");
                assert_eq!(copy.once(&["balance", "--patience=1s"]).out, "105 sat");
                assert_eq!(town.restore(patience, &["--gap=300"]).out, "cleared: 105 sat");
                copy.ok(&["gateways", "--url", &town.url]);
                assert_eq!(copy.run(&["rescan", "--gap=20"]), "cleared: 105 sat");
            });
        }
        // The coins of the last refresh must outlast the checks, however long those take.
        drop(funded);
        _ = await_funds.recv();
        std::thread::sleep(Duration::from_secs(20));
        let plan = town.path("bank/bank.toml");
        std::fs::write(&plan, std::fs::read_to_string(&plan).unwrap().replace("\"30s\"", "\"1h\"")).unwrap();
        town.operate(&["apply", "--overwrite"]);
    });
}

#[test]
fn a_shop_collects_invoices_that_it_wrote_before_the_bank_changed_its_seed() {
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let locks: [&[&str]; 4] = [&[], &["--lock=7days"], &[], &["--lock=7days"]];
    let invoices = locks.map(|lock| shop.ok(&[&["invoice", "21"], lock].concat()));
    invoices[..2].iter().for_each(|invoice| _ = payer.ok(&["pay", invoice]));

    town.rotate_seed();
    for invoice in &invoices {
        let token = payer.ok(&["pay", invoice]);
        assert_eq!(shop.ok(&["receive", &token, "--invoice", invoice]), "cleared: 21 sat");
        assert_eq!(shop.once(&["receive", &token]).status, 5);
        assert_eq!(shop.once(&["receive", &town.issue(21), "--invoice", invoice]).status, 3);
        let settled = payer.once(&["settle", invoice]);
        assert_eq!((&*settled.out, &*settled.remarks), ("taken: 21 went to the payee, by the invoice's own spend", ""));
    }
    assert_eq!([payer.ok(&["balance"]), town.restore("shop", &[]).out], ["16 sat", "cleared: 184 sat"]);
}

#[test]
fn an_old_copy_calls_a_token_whose_money_it_holds_a_repeat() {
    let town = Town::start(&[]);
    let (payer, shop, copy) = (town.user("payer"), town.user("shop"), User::new(town.path("copy")));
    let [known, unpaid] = [(); 2].map(|()| shop.ok(&["invoice", "21"]));
    copy_folder(&shop, &copy);
    let tokens = [payer.ok(&["pay", &known]), payer.ok(&["pay", &shop.ok(&["invoice", "21"])]), town.issue(21)];
    tokens.iter().for_each(|token| _ = shop.ok(&["receive", token]));
    for token in &tokens {
        let repeat = copy.once(&["receive", token]);
        assert_eq!((repeat.status, repeat.out.as_str()), (5, "cleared: 21 sat"), "{repeat:?}");
    }
    assert_eq!(copy.once(&["receive", &tokens[0], "--invoice", &known]).status, 5);
    assert_eq!(copy.once(&["receive", &tokens[2], "--invoice", &unpaid]).status, 3);
    assert_eq!(copy.ok(&["balance"]), "163 sat");
}

#[test]
fn a_wallet_moves_to_new_gateways_of_its_own_bank_only() {
    let (town, other) = (Town::start(&[]), Town::start(&[]));
    let user = User::new(town.path("user"));
    user.init(&link::proxy_without(&town.url, "/v1/swap"));
    let token = town.issue(100);
    assert_eq!(user.once(&["receive", &token, "--patience=0s"]).status, 4);

    let refused = user.once(&["gateways", "--url", &format!("{},{}", town.url, other.url)]);
    assert!(refused.status == 1 && refused.remarks.contains("is another bank"), "{refused:?}");
    assert_eq!(user.once(&["receive", &token, "--patience=0s"]).status, 4);

    user.ok(&["gateways", "--url", &town.url]);
    let received = user.once(&["receive", &token]);
    assert_eq!((received.status, received.remarks.as_str()), (0, ""));
    assert_eq!(tallow_wallet::find_token(&user.ok(&["send", "1", "--order=new"])).unwrap().mint, town.url);
}

#[test]
fn a_client_does_not_wait_with_a_gateway_that_is_silent() {
    let town = Town::start(&[]);
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent = format!("http://{}", silent.local_addr().unwrap());
    // With no patience there is no second attempt, so only a request to another gateway meanwhile can succeed.
    for _ in 0..10 {
        let client = tallow_wallet::Client::new(&[silent.clone(), silent.clone(), town.url.clone()], None).unwrap();
        let client = client.with_patience(Duration::ZERO);
        std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(|| client.keysets().into_result().unwrap())));
    }
}

#[test]
fn no_error_repeats_a_token_or_seed_words() {
    let town = Town::start(&[]);
    let (user, token) = (town.user("user"), town.issue(7));
    let words = std::fs::read_to_string(town.path("user.words")).unwrap();
    let lines: Vec<_> = token.as_bytes().chunks(60).map(|line| str::from_utf8(line).unwrap()).collect();
    std::fs::write(town.path("token"), &token).unwrap();
    std::fs::write(town.path("json"), format!("{token:?}")).unwrap();
    let (flag, wrapped, misspelt) = (format!("--{token}"), lines.join("\n"), format!("x{words}"));
    let secrets: [&[&str]; 9] = [
        &[&token],
        &[&token[4..]],
        &[&token, &token],
        &[&flag],
        &[&wrapped],
        &lines,
        &[&words],
        &[&misspelt],
        &words.split_whitespace().collect::<Vec<_>>(),
    ];
    let places = [
        "",
        "wallet",
        "wallet -w user send",
        "wallet -w user pay",
        "wallet -w user settle",
        "wallet -w user invoice",
        "wallet -w user invoice 1 --lock",
        "wallet -w user receive token --patience",
        "wallet -w user receive token --invoice",
        "wallet -w user receive token extra",
        "wallet receive token -w",
        "wallet -w new restore --url=nowhere",
        "wallet -w new init --url",
        "wallet verify json --bank-key",
        "issue",
        "issue 1 --dir",
        "check",
        "node",
        "treasury deposit",
    ];
    let files = ["wallet -w user pay", "wallet -w new restore --url=nowhere", "check"];
    let verify = format!("wallet verify --bank-key {}", user.ok(&["keys"]).rsplit(' ').next().unwrap());
    let in_files = files.into_iter().chain([verify.as_str()]).flat_map(|place| {
        let names: &[_] = if place.contains("restore") { &["token"] } else { &["token", "json", "user.words"] };
        names.iter().map(move |name| (place, std::slice::from_ref(name)))
    });
    for (place, secret) in places.into_iter().flat_map(|place| secrets.map(|secret| (place, secret))).chain(in_files) {
        let mut command = Command::new(PROGRAM);
        let reply = Reply::from(
            command.args(place.split_whitespace()).args(secret).current_dir(town.path("")).output().unwrap(),
        );
        let said = format!("{} {}", reply.out, reply.remarks);
        let words: Vec<_> = words.split_whitespace().collect();
        let shows_token = token.as_bytes().windows(12).any(|piece| said.contains(str::from_utf8(piece).unwrap()));
        let shows_words = words.windows(3).any(|run| said.contains(&run.join(" ")))
            || words.iter().any(|word| said.contains(&format!("'{word}'")));
        assert!(reply.status != 0 && !shows_token && !shows_words, "{place} {secret:?}: {said}");
    }
}
