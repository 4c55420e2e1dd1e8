//! Sales and coins that a snapshot, or a stock wallet's restore, could cost.

use crate::town::{Town, copy_folder};
use crate::user::User;

/// wallet-known-8
#[test]
fn an_old_token_pays_no_invoice_that_was_written_after_a_rollback() {
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let (snapshot, token) = (town.snapshot(&shop, "snapshot"), payer.ok(&["send", "21"]));
    shop.ok(&["receive", &token, "--invoice", &shop.ok(&["invoice", "21"])]);

    let (unpaid, moved) = (snapshot.ok(&["invoice", "21"]), User::new(town.path("moved")));
    copy_folder(&snapshot, &moved);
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

/// wallet-21
#[test]
#[ignore = "needs interop/install"]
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
