//! Sales and coins that a kill, a snapshot or a stock wallet's restore can still cost.

use crate::town::{Town, copy_folder};
use crate::user::User;
use std::fs;
use std::process::Command;

#[test]
#[ignore = "known bug: wallet-known-7"]
#[should_panic(expected = "no run reported the sale with status 0")]
fn a_sale_is_reported_once_though_its_command_is_killed_as_it_exits() {
    let town = Town::start(&[]);
    let (source, library) = (town.path("die.c"), town.path("die.so"));
    fs::write(&source, "#include <signal.h>\n__attribute__((destructor)) static void die(void) { raise(SIGKILL); }")
        .unwrap();
    assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status().unwrap().success());
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let invoice = shop.ok(&["invoice", "21"]);
    let receive = ["receive", &payer.ok(&["pay", &invoice]), "--invoice", &invoice];

    let killed = shop.command(&receive).env("LD_PRELOAD", library).output().unwrap();
    assert!(killed.status.code().is_none() && killed.stdout.starts_with(b"cleared"), "{killed:?}");
    let again = shop.once(&receive);
    assert!([0, 5].contains(&again.status), "{again:?}");
    assert_eq!(again.status, 0, "no run reported the sale with status 0");
}

/// wallet-known-8
#[test]
fn an_old_token_pays_no_invoice_that_was_written_after_a_rollback() {
    let town = Town::start(&[]);
    let (payer, shop, snapshot) = (town.user("payer"), town.user("shop"), User::new(town.path("snapshot")));
    copy_folder(&shop, &snapshot);
    let token = payer.ok(&["send", "21"]);
    shop.ok(&["receive", &token, "--invoice", &shop.ok(&["invoice", "21"])]);

    for file in fs::read_dir(&shop.folder).unwrap().map(Result::unwrap) {
        match fs::read(snapshot.folder.join(file.file_name())) {
            Ok(old) if old == fs::read(file.path()).unwrap() => {}
            Ok(old) => fs::write(file.path(), old).unwrap(),
            Err(_) => fs::remove_file(file.path()).unwrap(),
        }
    }
    // A disk that goes back to a snapshot has its files' old times too, so the stamp still fits.
    let path = shop.folder.join("state.json");
    let mut state: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let stamp = &mut state["content"]["stamp"];
    let status = shop.folder.join(stamp["file"].as_str().unwrap()).metadata().unwrap();
    let born = status.created().unwrap().duration_since(std::time::UNIX_EPOCH).unwrap();
    stamp["made_at"] = serde_json::json!([born.as_secs(), born.subsec_nanos()]);
    fs::write(path, state.to_string()).unwrap();
    let (unpaid, moved) = (shop.ok(&["invoice", "21"]), User::new(town.path("moved")));
    copy_folder(&shop, &moved);
    let reply = moved.once(&["receive", &token, "--invoice", &unpaid]);
    assert!(![0, 5].contains(&reply.status), "an invoice that nobody paid is called paid: {reply:?}");
    assert_eq!(reply.status, 3, "{reply:?}");
}

fn nutshell(town: &Town, home: &str, arguments: &[&str], typed: &str) -> String {
    crate::nutshell::run(&town.url, &town.path(home), arguments, typed)
}

/// The balance that Nutshell finds from these words, with the option that the manual gives.
fn restored_by_nutshell(town: &Town, home: &str, words: &str) -> u64 {
    nutshell(town, home, &["restore", "--to", "12"], words);
    let printed = nutshell(town, home, &["balance"], "");
    printed.split_once("Balance: ").unwrap().1.split(' ').next().unwrap().parse().unwrap()
}

#[test]
#[ignore = "known bug: wallet-20"]
#[should_panic(expected = "the seed does not restore the change")]
fn nutshells_seed_restores_the_change_of_a_locked_payment() {
    let town = Town::start(&[]);
    let first = User::new(town.path("first"));
    let words = first.init(&town.url);
    first.ok(&["receive", &town.issue(1024)]);
    assert_eq!(restored_by_nutshell(&town, "payer", &words), 1024);
    let keys = town.user("shop").ok(&["keys"]);
    let lock = format!("P2PK:{}", keys.split_whitespace().nth(1).unwrap());
    nutshell(&town, "payer", &["send", "21", "--lock", &lock], "");
    // If the reply to that swap is lost, the seed is all that the payer has.
    assert_eq!(restored_by_nutshell(&town, "restored", &words), 1003, "the seed does not restore the change");
}

#[test]
#[ignore = "known bug: wallet-21"]
#[should_panic(expected = "Nutshell restored only a part of the coins")]
fn nutshell_restores_a_shop_with_unpaid_invoices_between_its_sales() {
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), User::new(town.path("shop")));
    let words = shop.init(&town.url);
    for _ in 0..5 {
        (0..20).for_each(|_| _ = shop.ok(&["invoice", "255"]));
        let invoice = shop.ok(&["invoice", "20"]);
        shop.ok(&["receive", &payer.ok(&["pay", &invoice]), "--invoice", &invoice]);
    }
    let found = restored_by_nutshell(&town, "restored", &words);
    assert!(found > 0);
    assert_eq!(found, 100, "Nutshell restored only a part of the coins");
}

#[test]
#[ignore = "known bug: text-1"]
#[should_panic(expected = "the shop was paid with its own token")]
fn a_customers_text_is_not_read_as_the_file_that_it_names() {
    let town = Town::start(&[]);
    let (shop, refund) = (town.user("shop"), town.path("refund.txt"));
    fs::write(&refund, shop.ok(&["send", "21"])).unwrap();
    assert!(shop.once(&["receive", refund.to_str().unwrap()]).status != 0, "the shop was paid with its own token");
}
