//! A wallet and a merchant's server that an earlier release left with work under way open whole, and no retry pays twice.
//!
//! `fixtures/write_shop.py` made the archives, and says what each has done. Never remove one.

use crate::calls::with;
use crate::encryption::{KEY, shows_money, write_keys};
use crate::money_out::read_token;
use crate::rig::{Market, Till, text, until};
use serde_json::{Value, json};
use std::fs;
use std::path::Path;
use std::process::Command;
use tallow_wallet::cli::Stamp;
use tallow_wallet::{Wallet, random};
use tempfile::TempDir;

/// What is left of the folder when the new release first runs.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Survivor {
    Folder,
    /// From before any order.
    Backup,
    Words,
}

const SURVIVORS: [Survivor; 3] = [Survivor::Folder, Survivor::Backup, Survivor::Words];

/// Makes a test of each function for each release, so that they run side by side.
macro_rules! for_each_release {
    ($($test:ident),+) => {$(
        mod $test {
            #[test]
            fn v6() {
                super::$test("0.6.0");
            }

            #[test]
            fn v7() {
                super::$test("0.7.0");
            }
        }
    )+};
}

for_each_release!(
    a_wallet_carries_on_from_its_folder_a_backup_or_its_words,
    a_shop_carries_on_from_its_folder_a_backup_or_its_words,
    a_wallet_and_a_shop_can_be_encrypted
);

fn unpack(release: &str) -> Market {
    let scratch = TempDir::new().unwrap();
    let archive = format!("{}/tests/merchant/fixtures/clients-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let tar = Command::new("tar").args(["--no-same-owner", "-xzpf", &archive, "-C"]).arg(scratch.path()).status();
    assert!(tar.unwrap().success());
    Market::start_in(scratch, &[])
}

/// Unpacking has made the folder a copy, and a scan could hide what the upgrade had lost. This gives it a stamp that fits.
fn make_original(folder: &Path, shop: &str) {
    let disk = tallow_disk::OsDisk::new(folder).unwrap();
    let stamp = Stamp::next(None, &disk, folder).unwrap();
    Wallet::open(&disk, random()).unwrap().with_shop(shop, |shop| stamp.save(shop)).unwrap();
}

fn kept(market: &Market, name: &str) -> String {
    fs::read_to_string(market.path(name)).unwrap()
}

fn kept_json(market: &Market, name: &str) -> Value {
    kept(market, name).parse().unwrap()
}

fn assert_no_new_payout(market: &Market) {
    let payouts = market.run(&["treasury", "--dir=bank", "payouts", "--after=0"]);
    assert_eq!([1, 2, 3, 4, 5].map(|it| payouts.matches(&format!("\"account {it}\"")).count()), [1; 5], "{payouts}");
}

fn a_wallet_carries_on_from_its_folder_a_backup_or_its_words(release: &str) {
    for survivor in SURVIVORS {
        let market = unpack(release);
        let folder = match survivor {
            Survivor::Folder => "alice",
            Survivor::Backup => "alice-backup",
            Survivor::Words => "heir",
        };
        let alice = |arguments: &[&str]| market.run(&[&["wallet", "-w", folder], arguments].concat());
        let json = |arguments: &[&str]| -> Value { alice(&[arguments, &["--json"]].concat()).parse().unwrap() };
        if survivor == Survivor::Folder {
            make_original(&market.path(folder), tallow_wallet::MAIN);
        }
        match survivor {
            Survivor::Words => alice(&["restore", "alice.words", "--url", market.url()]),
            _ => alice(&["gateways", "--url", market.url()]),
        };
        let open = kept(&market, "alice.open");
        if survivor == Survivor::Folder {
            assert_eq!(json(&["balance"])["available"], 1003);
            assert_eq!(alice(&["deposit", "100", "--order=open"]), open);
        }

        assert_eq!(json(&["deposit", "100", "--order=open"])["state"], "requested");
        market.run(&["treasury", "--dir=bank", "deposit", &open, "transfer-3"]);
        for _ in 0..2 {
            for (amount, order) in [("80", "minted"), ("50", "paid"), ("100", "open")] {
                assert_eq!(json(&["deposit", amount, "--order", order])["state"], "cleared", "{survivor:?}: {order}");
            }
            alice(&["withdraw", "60", "account 1", "--order=melted"]);
            alice(&["withdraw", "40", "account 2", "--order=unheard"]);
            let sale = ["receive", "--file", "alice.payment", "--order=sale", "--invoice=alice.invoice"];
            assert_eq!(alice(&sale), "cleared: 21 sat");
        }
        let gifts =
            [("7", "gift"), ("9", "unheard-gift")].map(|(amount, order)| alice(&["send", amount, "--order", order]));
        let coins = |token: &str| token.parse::<tallow_cashu::token::Token>().unwrap().coins;
        assert_eq!(coins(&gifts[0]), coins(&kept(&market, "alice.gift")));
        assert!(gifts.iter().all(|gift| market.take_back(&read_token(&market, &json!(gift)))));
        assert_eq!(json(&["balance"])["available"], 1124, "{survivor:?}");
        assert_no_new_payout(&market);

        market.run(&["treasury", "--dir=bank", "reject", "1"]);
        assert_eq!(json(&["balance"])["available"], 1184, "{survivor:?}");
    }
}

fn a_shop_carries_on_from_its_folder_a_backup_or_its_words(release: &str) {
    for survivor in SURVIVORS {
        let market = unpack(release);
        let till = serve(&market, survivor);
        if survivor == Survivor::Folder {
            let events = kept_json(&market, "cafe.events")["events"].take();
            let told = |event: &Value| ["id", "kind", "order", "amount", "fee"].map(|field| event[field].clone());
            let (before, now) = (events.as_array().unwrap(), till.events());
            assert!(before.iter().map(told).eq(now[..3].iter().map(told)), "{now:?}");
            assert_eq!(till.get("orders/open")["invoice"], kept_json(&market, "cafe.open")["invoice"]);
        }
        // The balance lacks a sale until its saved swap has been answered.
        until("the balance that the old server left", || till.balance() == 470);

        let payment = market.issue(21);
        for _ in 0..2 {
            assert_eq!(till.sell("paid", 500, &kept(&market, "cafe.paid"))["received"], 512);
            assert_eq!(till.sell("unheard", 64, &kept(&market, "cafe.unheard"))["state"], "paid");
            assert_eq!(till.sell("open", 21, &payment)["state"], "paid");
            till.refused("POST", "orders/unheard/token", with(&market.issue(64)), "already_paid");
            for (id, amount, destination) in [("melted", 60, "account 4"), ("unheard", 41, "account 5")] {
                let terms = json!({ "amount": amount, "destination": destination });
                assert_eq!(till.ok("PUT", &format!("withdrawals/{id}"), terms)["state"], "sent");
            }
            let refunds =
                [till.ok("PUT", "orders/paid/refunds/r", json!({ "amount": 5 })), kept_json(&market, "cafe.refund")];
            let [now, before] = refunds.map(|refund| read_token(&market, &refund["token"]).coins);
            assert_eq!(now, before);
        }
        assert_eq!(till.balance(), 491, "{survivor:?}");
        assert_no_new_payout(&market);
    }
}

/// kc-14
fn a_wallet_and_a_shop_can_be_encrypted(release: &str) {
    let market = unpack(release);
    write_keys(&market);
    make_original(&market.path("alice"), tallow_wallet::MAIN);
    make_original(&market.path("merchant/wallets/0"), "cafe");
    let till = market.till("cafe", &kept_json(&market, "cafe.json"));
    let folders = [
        ("wallet", "--wallet=alice", "alice", kept(&market, "alice.words")),
        ("merchant", "--dir=merchant", "merchant", till.words.clone()),
    ];
    for (program, place, folder, words) in folders {
        assert!(shows_money(&market.path(folder), &words));
        market.run(&[program, place, KEY, "encrypt"]);
        assert!(!shows_money(&market.path(folder), &words));
        market.run(&[program, place, KEY, "gateways", "--url", market.url()]);
    }
    let balance: Value = market.run(&["wallet", "--wallet=alice", KEY, "balance", "--json"]).parse().unwrap();
    assert_eq!(balance["available"], 1003);
    market.serve_with(&[KEY]);
    until("the balance that the old server left", || till.balance() == 470);
}

fn serve(market: &Market, survivor: Survivor) -> Till {
    let secrets = kept_json(market, "cafe.json");
    match survivor {
        Survivor::Folder => {
            make_original(&market.path("merchant/wallets/0"), "cafe");
            market.merchant(&["gateways", "--url", market.url()]);
            market.serve();
        }
        Survivor::Backup => {
            market.merchant(&["gateways", "--dir=merchant-backup", "--url", market.url()]);
            market.restore("merchant-backup");
        }
        Survivor::Words => {
            fs::remove_dir_all(market.path("merchant")).unwrap();
            fs::write(market.path("cafe.words"), text(&secrets["words"])).unwrap();
            let till = market.add_shop("cafe", market.url(), &["--words=cafe.words"]);
            market.serve();
            return till;
        }
    }
    market.till("cafe", &secrets)
}
