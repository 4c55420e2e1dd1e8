//! Commands that are run again in a backup, which cannot know what its original has gone on to do.

use crate::repeats::{closed_pipe, interrupt};
use crate::statuses::Customer;
use crate::town::Town;
use crate::user::{Reply, User};

fn back_up(town: &Town, user: &User, name: &str) -> User {
    let backup = User::new(town.path(name));
    user.ok(&["backup", backup.folder.to_str().unwrap()]);
    backup
}

#[track_caller]
fn assert_untraced(reply: &Reply) {
    assert!(reply.status == 1 && reply.out.starts_with("untraced"), "{reply:?}");
}

/// fob-1
#[test]
fn a_backup_hands_over_no_token_that_its_original_took_back() {
    let town = Town::start(&[]);
    let ann = Customer::new(&town, "ann");
    ann.user.ok(&["receive", &town.issue(100)]);
    let (kept, void) = (["send", "5", "--order=kept"], ["send", "30", "--order=void"]);
    let token = ann.user.ok(&kept);
    interrupt(&ann, "/v1/swap", &void);
    let early = back_up(&town, &ann.user, "early");
    let payment = ann.user.json(&void);
    let (late, snapshot) = (back_up(&town, &ann.user, "late"), town.snapshot(&ann.user, "snapshot"));
    ann.user.ok(&["settle", payment["id"].as_str().unwrap()]);
    snapshot.ok(&["rescan"]);
    for copy in [early, late, snapshot] {
        assert_eq!((copy.once(&void).status, &copy.ok(&kept)), (3, &token), "{}", copy.folder.display());
    }
}

/// fob-3
#[test]
fn a_backup_does_not_repeat_a_withdrawal_that_may_be_unreported() {
    let town = Town::start(&[]);
    let (ann, withdraw) = (town.user("ann"), ["withdraw", "10", "account", "--order=rent"]);
    assert_eq!(Reply::from(ann.command(&withdraw).stdout(closed_pipe()).output().unwrap()).status, 4);
    let backup = back_up(&town, &ann, "backup");
    (0..2).for_each(|_| assert!(backup.ok(&withdraw).starts_with("withdrawn: 10 sat")));
    assert_eq!(backup.ok(&["balance"]), "90 sat");
}

/// fob-4
#[test]
fn a_backup_does_not_call_a_quote_new_money_if_it_cannot_know() {
    let town = Town::start(&[]);
    let (quote, shop) = (town.refund_quote("ann"), Customer::new(&town, "shop"));
    let claim = ["deposit", "--quote", &quote];
    interrupt(&shop, "/v1/mint/treasury", &claim);
    let backup = back_up(&town, &shop.user, "backup");
    shop.user.ok(&claim);
    (0..2).for_each(|_| assert_untraced(&backup.once(&claim)));
    assert_eq!(backup.ok(&["balance"]), "80 sat");
}

/// fob-7
#[test]
fn a_backup_knows_its_originals_withdrawal_from_a_theft() {
    let town = Town::start(&[]);
    let ann = town.user("ann");
    let backup = back_up(&town, &ann, "backup");
    let withdrawal = ann.json(&["withdraw", "30", "account", "--order=rent"]);
    assert_eq!(backup.json(&["settle", withdrawal["id"].as_str().unwrap()])["state"], "withdrawn");
}
