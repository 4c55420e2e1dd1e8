//! The wallet as a Rust library, beside the commands. `bindings/check` tests the other languages.

use crate::town::Town;
use crate::user::User;
use std::time::Duration;
use tallow_sdk::{EntryKind, Options, Outcome, State, Status, Wallet, WalletError};

fn options(town: &Town) -> Options {
    Options { patience: Duration::from_secs(120), ..Options::new([&town.url]) }
}

fn funded(town: &Town, name: &str) -> Wallet {
    let mut wallet = Wallet::create(town.path(name), &options(town)).unwrap();
    assert_eq!(done(wallet.receive("funds", &town.issue(100), None)), (State::Received, Some(100)));
    wallet
}

fn done(outcome: Result<Outcome, WalletError>) -> (State, Option<u64>) {
    let outcome = outcome.unwrap();
    assert_eq!(outcome.status, Status::Done, "{outcome:?}");
    (outcome.state, outcome.amount)
}

fn available(wallet: &mut Wallet) -> u64 {
    wallet.balance().unwrap().available
}

#[test]
fn the_library_and_the_commands_pay_each_other_and_open_each_others_folders() {
    let town = Town::start(&[]);
    let (mut ann, shop) = (funded(&town, "ann"), town.user("shop"));
    let invoice = shop.ok(&["invoice", "21", "--order", "1"]);
    let token = ann.pay("tea", &invoice).unwrap().token.unwrap();
    shop.ok(&["receive", &token, "--order", "1"]);
    assert_eq!(done(ann.settle("tea", None)), (State::Collected, Some(21)));
    assert_eq!(ann.pay("tea", &invoice).unwrap().token, Some(token.clone()));

    let impatient = Options { patience: Duration::ZERO, ..options(&town) };
    assert!(matches!(Wallet::open(town.path("ann"), &impatient), Err(WalletError::Busy(_))));
    drop(ann);
    let ann = User::new(town.path("ann"));
    assert_eq!(ann.ok(&["pay", &invoice, "--order", "tea"]), token);
    assert_eq!(ann.ok(&["balance"]), "79 sat");

    let mut shop = Wallet::open(&shop.folder, &options(&town)).unwrap();
    assert_eq!(done(shop.receive("1", &token, Some(&invoice))), (State::Received, Some(21)));
    assert_eq!((available(&mut shop), shop.words().unwrap()), (121, None));
}

#[test]
fn a_backup_is_noticed_and_a_deleted_folder_is_an_error_that_the_words_mend() {
    let town = Town::start(&[]);
    let mut ann = funded(&town, "ann");
    let (words, _) = (ann.words().unwrap().unwrap(), ann.send("tip", 5).unwrap());
    drop(ann);
    User::new(town.path("ann")).ok(&["backup", town.path("backup").to_str().unwrap()]);
    let mut ann = Wallet::open(town.path("ann"), &options(&town)).unwrap();
    assert_eq!(done(ann.settle("tip", None)), (State::Back, Some(5)));
    assert_eq!(done(ann.withdraw("rent", 30, "account")), (State::Withdrawn, Some(30)));
    std::fs::remove_dir_all(town.path("ann")).unwrap();
    assert!(matches!(ann.send("late", 1), Err(WalletError::StorageLost(_))));

    let mut backup = Wallet::open(town.path("backup"), &options(&town)).unwrap();
    assert!(backup.balance().unwrap().restoring);
    assert_eq!(backup.history(1, None).unwrap()[0].kind, EntryKind::Restored);
    let again = backup.send("tip", 5).unwrap();
    assert_eq!((again.status, again.state, again.token), (Status::Refused, State::Back, None));

    let restored = Wallet::restore(town.path("restored"), &options(&town), &words).unwrap();
    for mut wallet in [backup, restored] {
        assert_eq!(done(wallet.renew()), (State::Renewed, None));
        assert_eq!(done(wallet.withdraw("rent", 30, "account")), (State::Withdrawn, Some(30)));
        assert_eq!(available(&mut wallet), 70);
    }
}

#[test]
fn an_open_wallet_takes_a_token_of_a_keyset_that_has_just_opened() {
    let town = Town::start(&[]);
    let mut ann = funded(&town, "ann");
    town.rotate_seed();
    assert_eq!(done(ann.receive("new", &town.issue(5), None)), (State::Received, Some(5)));
}
