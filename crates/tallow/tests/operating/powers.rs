//! What each folder can do alone, and what the log says of who did it.

use crate::archive::Place;
use crate::bank::{Bank, Paid, copy_folder, fail, page, succeed, tallow, until, verdict};
use crate::keys::copy_of;
use crate::rig::Rig;
use serde_json::Value;
use std::fs;
use std::path::Path;
use std::time::Duration;
use tallow_admin::{Admin, Change};
use tallow_cashu::Code;
use tallow_protocol::Role;
use tallow_runtime::{Driver, block_on, new_context};
use tallow_setup::BankFolder;
use tallow_wallet::Outcome;

fn changes(folder: &Path) -> Vec<String> {
    let line = |it: Value| format!("{}: {}", it["operator"].as_str().unwrap(), it["change"].as_str().unwrap());
    succeed(folder, &["changes", "--json"]).lines().map(|text| line(serde_json::from_str(text).unwrap())).collect()
}

fn forbidden_messages(bank: &Bank) -> u64 {
    let count = |page: String| {
        page.lines()
            .filter_map(|it| it.strip_prefix("tallow_peer_forbidden_messages_total ")?.parse::<u64>().ok())
            .sum::<u64>()
    };
    bank.nodes().iter().filter_map(|node| page(node, "/metrics")).map(count).sum()
}

/// Asks for a change with a folder's certificate but without the command's own check, until the leader has dropped it.
fn is_dropped_by_the_leader(bank: &Bank, folder: &Path, change: &Change) {
    let (folder, before) = (BankFolder::new(folder).unwrap(), forbidden_messages(bank));
    until("the leader to drop the order", || {
        let settings = folder.admin(&folder.plan().unwrap()).unwrap();
        let admin = Admin::new(change.clone(), settings.members.clone()).with_role(Role::Vault);
        let driver = Driver::new(admin.with_patience(Duration::from_secs(2)), new_context(), settings);
        let handle = driver.handle();
        block_on(driver.run()).unwrap();
        assert!(handle.into_machine().unwrap().finish().is_err(), "the change was made");
        forbidden_messages(bank) > before
    });
}

#[test]
fn an_auditor_sees_all_and_changes_nothing() {
    let bank = Bank::start(&["--no-restart"]);
    // A bank of release 0.4.0 has no such folder.
    fs::remove_dir_all(bank.dir().join("auditor")).unwrap();
    bank.run(&["bundles"]);
    let auditor = copy_of(&bank, &["auditor"]);
    bank.issue(5);
    for command in [&["status", "--wait=2min"][..], &["audit"], &["audit", "--recount"], &["operators", "list"]] {
        succeed(auditor.path(), command);
    }
    fail(auditor.path(), &["freeze", "1"], "auditor/ is not enough");
    fail(auditor.path(), &["recover", "--accept-loss=1"], "this takes admin/");
    fail(auditor.path(), &["rotate", "treasury"], "this takes treasury/ or vault/");
    assert_eq!(forbidden_messages(&bank), 0);

    is_dropped_by_the_leader(&bank, auditor.path(), &Change::Freeze { epoch: 1, frozen: true });
    assert_eq!(changes(auditor.path()), [""; 0]);
}

#[test]
fn replacing_the_treasurys_key_takes_that_key_or_the_vault() {
    let bank = Bank::start(&["--no-restart"]);
    let [admin, first, second] =
        [&["admin"][..], &["admin", "treasury"], &["admin", "treasury"]].map(|parts| copy_of(&bank, parts));
    fail(admin.path(), &["rotate", "treasury"], "this takes treasury/ or vault/");
    is_dropped_by_the_leader(&bank, admin.path(), &Change::TreasuryKeys(Vec::new()));

    succeed(first.path(), &["rotate", "treasury"]);
    fail(second.path(), &["rotate", "treasury"], "not the bank's present one");
    succeed(first.path(), &["issue", "1"]);

    bank.run(&["rotate", "treasury"]);
    bank.issue(1);
    bank.has_replaced_key_of(first.path());
}

#[test]
fn a_feed_key_reads_the_feeds_and_does_nothing_else() {
    let bank = Bank::start(&[]);
    bank.run(&["rotate", "feed-key"]);
    let reader = copy_of(&bank, &["feeds"]);
    let order = crate::treasury::quote_request(8).to_string();
    let mut quote = Value::Null;
    until("a quote", || {
        let reply = bank.client().attempt("/v1/mint/quote/treasury", Some(order.as_bytes()), crate::bank::PATIENCE);
        quote = serde_json::from_slice(&reply.unwrap().1).unwrap();
        quote["request"].is_string()
    });
    let request = quote["request"].as_str().unwrap();
    bank.run(&["treasury", "deposit", request, "wire-1"]);
    assert!(succeed(reader.path(), &["treasury", "deposits", "--after=0"]).contains(request));
    // trail-8
    let mark = || {
        std::fs::read_to_string(reader.path().join("feeds/seen.json")).unwrap().parse::<Value>().unwrap()["seen"].take()
    };
    let first = mark();
    bank.issue(1);
    succeed(reader.path(), &["treasury", "payouts", "--after=0"]);
    assert_ne!(mark(), first);

    let posing = copy_of(&bank, &[]);
    copy_folder(&reader.path().join("feeds"), &posing.path().join("treasury"));
    let (folder, client) = (BankFolder::new(posing.path()).unwrap(), bank.client());
    let key = &folder.treasury_key().unwrap();
    assert!(matches!(client.issue(key, 1), Outcome::Refused(refused) if refused.is(Code::ProofInvalid)));
    let core = tallow_wallet::CoreSystem { client: &client, key, bank: folder.receipt_key().unwrap() };
    assert!(matches!(core.acknowledge(0), Outcome::Unknown(why) if why.contains("bad credentials")));

    bank.run(&["rotate", "feed-key"]);
    let refused = tallow(reader.path(), &["treasury", "deposits", "--after=0"]);
    assert!(refused.stdout.is_empty() && String::from_utf8_lossy(&refused.stderr).contains("bad credentials"));
}

#[test]
fn the_log_names_each_operator_and_one_is_revoked_alone() {
    let mut bank = Bank::start(&[]);
    let desk_of = |bank: &Bank, name: &str| {
        let desk = copy_of(bank, &[]);
        copy_folder(&bank.dir().join("operators").join(name), desk.path());
        desk
    };
    ["ann", "bob", "ann"].iter().for_each(|name| _ = bank.run(&["operators", "add", name]));
    let (ann, bob) = (desk_of(&bank, "ann"), desk_of(&bank, "bob"));
    succeed(ann.path(), &["freeze", "1"]);
    succeed(bob.path(), &["unfreeze", "1"]);
    succeed(bob.path(), &["audit"]);
    fail(ann.path(), &["recover", "--accept-loss=1"], "this takes admin/");
    fail(ann.path(), &["operators", "add", "eve"], "this takes vault/");
    fail(bank.dir(), &["operators", "remove", "anne"], "no operator is called anne");
    bank.run(&["operators", "remove", "ann"]);

    bank.restart(&[]);
    // It may have other ports now.
    [&ann, &bob].iter().for_each(|desk| copy_folder(copy_of(&bank, &[]).path(), desk.path()));
    fail(ann.path(), &["freeze", "1"], "your certificate was refused");
    let expected = [
        "admin: operators: added ann",
        "admin: operators: added bob",
        "ann: froze epoch 1",
        "bob: unfroze epoch 1",
        "admin: operators: removed ann",
        // `tallow dev` does that when it starts again.
        "admin: called the disks current",
    ];
    assert_eq!(changes(bob.path()), expected);

    // Beside the vault, the name still goes into the log, and the certificate follows a rotation.
    copy_folder(bob.path(), bank.dir());
    (0..3).for_each(|_| _ = bank.run(&["rotate", "certificates"]));
    let changes = changes(desk_of(&bank, "bob").path());
    assert!(changes.len() == 9 && changes[8].starts_with("bob: moved the certificate authorities"), "{changes:?}");
}

#[test]
fn a_named_operator_ends_a_power_cut_but_not_a_loss() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    rig.run(&["operators", "add", "ann"]);
    let [desk, unused_desk] = [(); 2].map(|()| copy_of(&rig, &[]));
    [&desk, &unused_desk].iter().for_each(|it| copy_folder(&rig.dir().join("operators/ann"), it.path()));
    let paid = Paid::new(&rig.client(), rig.issue(3));
    rig.reboot("all");
    fail(desk.path(), &["recover", "--disks-are-current"], "--without archive");
    // The word ends a power cut only once every node answers.
    let confirm = || crate::bank::tallow(desk.path(), &["recover", "--disks-are-current", "--without=archive"]);
    crate::bank::until("the power cut to end", || confirm().status.success());
    paid.still_stands(&rig.gateways());
    for sequencer in ["a-sequencer", "b-sequencer"] {
        rig.issue(1);
        rig.end(sequencer, rustix::process::Signal::TERM);
        rig.start(sequencer);
        rig.await_health();
    }
    // lever-8
    assert_eq!(changes(desk.path()), ["admin: operators: added ann", "ann: called the disks current"]);

    // This folder has seen no commit, so only the archive can show that its word is wrong.
    let backup = rig.back_up("all");
    let later = Paid::new(&rig.client(), paid.coins);
    rig.run(&["pause", "payouts"]);
    rig.restore(&backup);
    tallow(unused_desk.path(), &["recover", "--disks-are-current", "--without=archive"]);
    assert_eq!(verdict(&rig.client(), &later.spent, Duration::from_secs(3)), None);
    fail(desk.path(), &["recover", "--disks-are-current", "--without=archive"], "admin/");
    fail(desk.path(), &["recover", "--disks-are-current", "--accept-loss=0"], "this takes admin/");
    rig.run(&["recover", "--accept-loss=0"]);
    later.still_stands(&rig.gateways());
}

/// kb-1
#[test]
fn a_recovery_and_the_archive_take_the_vault() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    let paid = Paid::new(&rig.client(), rig.issue(3));
    rig.run(&["pause", "payouts"]);
    let thief = copy_of(&rig, &["admin"]);
    fail(thief.path(), &["verify-archive"], "takes a vault/");
    rig.erase("a-sequencer b-sequencer");
    rig.start("all");
    until("the recovery to be refused", || {
        let output = tallow(thief.path(), &["recover", "--accept-loss=1000", "--without=archive"]);
        String::from_utf8_lossy(&output.stderr).contains("which takes vault/")
    });
    rig.run(&["recover", "--accept-loss=1000"]);
    paid.still_stands(&rig.gateways());
}
