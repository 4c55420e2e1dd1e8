//! Restores from the archive, on real processes.

use crate::archive::{Place, await_archived, verification};
use crate::archive_s3::Server;
use crate::at_risk::limited_bank;
use crate::bank::{
    Bank, PATIENCE, Paid, TALLOW, Turn, answer, copy_folder, fail, free_ports, page, read_token, succeed, tallow,
    until, verdict,
};
use crate::changes::{EVERY_ROLE, machine, without_machine};
use crate::rig::Rig;
use crate::treasury::{money, quote, report, text};
use crate::treasury_commands::melt;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::io::{BufRead, BufReader};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tallow::Process;
use tallow_cashu::SwapResponse;
use tallow_cashu::token::Coin;
use tallow_protocol::{Epoch, EpochState};
use tallow_setup::{BankFolder, Plan};
use tallow_wallet::{Client, Keyset, Outcome, Swap, random};
use tempfile::TempDir;

fn lose_region(rig: &mut Rig) {
    rig.erase("all");
    rig.start("all");
}

fn restore(dir: &Path) -> Value {
    succeed(dir, &["recover", "--accept-loss=1000", "--json"]).parse().unwrap()
}

fn payouts(bank: &Bank) -> Vec<Value> {
    let listed = tallow(bank.dir(), &["treasury", "payouts", "--after=0"]).stdout;
    String::from_utf8(listed).unwrap().lines().map(|line| line.parse().unwrap()).collect()
}

/// A swap that cleared, with its request, its reply and when that came.
struct Cleared(Vec<u8>, Vec<u8>, Instant);

/// Swaps each answer's coins again, until it is over.
fn pay_on(client: &Client, keyset: &Keyset, coins: &[Coin], is_over: &AtomicBool, cleared: &Mutex<Vec<Cleared>>) {
    let mut swap = Swap::exchange(coins, keyset.info.id, 7, random);
    while !is_over.load(Ordering::Relaxed) {
        let request = serde_json::to_vec(&swap.request()).unwrap();
        let Ok((200, reply)) = client.attempt("/v1/swap", Some(&request), PATIENCE) else { continue };
        let signed: SwapResponse = serde_json::from_slice(&reply).unwrap();
        cleared.lock().unwrap().push(Cleared(request, reply, Instant::now()));
        swap = Swap::exchange(&swap.finish(keyset, &signed.signatures).unwrap(), keyset.info.id, 7, random);
    }
}

/// Waits until the leader says that the archive has all that is committed now, while more is being committed.
fn await_archived_so_far(rig: &Rig) {
    let positions = || {
        rig.pick("sequencer").into_iter().filter_map(|node| {
            let page = page(&node, "/metrics")?;
            let sample = |name| page.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok());
            let committed = sample("tallow_sequencer_committed_position ")?;
            Some((committed, committed - sample("tallow_archive_unarchived_entries ")?))
        })
    };
    let mut goal = None;
    until("the log to be archived", || {
        positions().any(|(committed, archived)| archived >= *goal.get_or_insert(committed))
    });
}

/// The swaps whose outputs the bank still has on record. Asking for those, unlike a retry, writes nothing.
fn is_kept(client: &Client, Cleared(request, ..): &Cleared) -> bool {
    let outputs = serde_json::json!({ "outputs": serde_json::from_slice::<Value>(request).unwrap()["outputs"] });
    let mut reply = None;
    until("an answer", || {
        reply =
            client.attempt("/v1/restore", Some(outputs.to_string().as_bytes()), PATIENCE).ok().filter(|it| it.0 == 200);
        reply.is_some()
    });
    serde_json::from_slice::<Value>(&reply.unwrap().1).unwrap()["signatures"][0].is_object()
}

/// Returns how long before the loss the oldest lost payment had cleared. A busy machine can make that any length.
pub fn a_region_is_lost_under_load(mut rig: Rig) -> Duration {
    let may_lose = rig.led_status()["archive"]["at_risk"] != 0;
    let (melted, quote) = (rig.issue(64), quote(&rig, 32));
    melt(&rig, &melted, "Alice");
    assert_eq!(report(rig.dir(), text(&quote["request"]), "p"), 0);
    let (shown, is_over) = (payouts(&rig), AtomicBool::new(false));
    let (keyset, cleared) = (rig.client().active_keyset().into_result().unwrap(), Mutex::new(Vec::new()));
    let purses = [(); 4].map(|()| (rig.client(), rig.issue(7)));
    let (archived_until, lost_at) = std::thread::scope(|scope| {
        for (client, coins) in &purses {
            scope.spawn(|| pay_on(client, &keyset, coins, &is_over, &cleared));
        }
        let times = catch_unwind(AssertUnwindSafe(|| {
            until("twenty payments", || cleared.lock().unwrap().len() >= 20);
            let archived_until = Instant::now();
            await_archived_so_far(&rig);
            std::thread::sleep(Duration::from_secs(5));
            let lost_at = Instant::now();
            rig.signal("all", Signal::KILL);
            (archived_until, lost_at)
        }));
        is_over.store(true, Ordering::Relaxed);
        times.unwrap_or_else(|panic| resume_unwind(panic))
    });
    let cleared = cleared.into_inner().unwrap();
    lose_region(&mut rig);
    assert!(!tallow(rig.dir(), &["recover"]).status.success(), "a loss was not stated");
    assert_eq!(restore(rig.dir())["origin"], "the archive");

    let client = rig.client();
    let (kept, lost): (Vec<_>, Vec<_>) = cleared.iter().partition(|swap| is_kept(&client, swap));
    let window = lost.iter().map(|Cleared(.., at)| lost_at.saturating_duration_since(*at)).max().unwrap_or_default();
    eprintln!("{} swaps were kept and {} lost, from the last {window:?}", kept.len(), lost.len());
    assert!(lost.iter().all(|Cleared(.., at)| *at > archived_until), "a payment that was archived is lost");
    assert!(lost.is_empty() || may_lose, "a payment was lost");
    kept.iter().for_each(|Cleared(request, reply, _)| assert_eq!(answer(&client, request), *reply));
    assert_eq!(verdict(&client, &melted, PATIENCE), Some(400));
    assert!(shown.len() == 1 && payouts(&rig) == shown, "{shown:?} became {:?}", payouts(&rig));
    assert_eq!(report(rig.dir(), text(&quote["request"]), "p"), 0);
    assert_eq!(money(&rig)["deposits_owed"], 32);
    rig.run(&["resume-mints"]);
    rig.await_health();
    rig.run(&["audit"]);

    // The restored bank's own archive is whole again.
    let paid = Paid::new(&client, rig.issue(1));
    await_archived(&rig);
    lose_region(&mut rig);
    restore(rig.dir());
    paid.still_stands(&rig.gateways());
    assert!(kept.iter().all(|swap| is_kept(&client, swap)));
    rig.run(&["audit"]);
    window
}

#[test]
fn a_region_that_is_lost_under_load_comes_back_from_the_log() {
    let place = Place::new();
    a_region_is_lost_under_load(Rig::new(&[&place.flag()]));
}

#[test]
fn with_nothing_at_risk_a_region_that_is_lost_under_load_loses_no_payment() {
    let place = Place::new();
    let rig = Rig::take_over(limited_bank(&place, 0));
    a_region_is_lost_under_load(rig);
}

#[test]
fn a_restore_with_a_vault_from_before_a_new_seed_says_what_it_needs() {
    let (place, old, new) = (Place::new(), TempDir::new().unwrap(), TempDir::new().unwrap());
    let mut rig = Rig::new(&[&place.flag()]);
    let parts = ["vault", "admin", "machines"];
    parts.iter().for_each(|part| copy_folder(&rig.dir().join(part), &old.path().join(part)));
    let bank = rig.dir().to_owned();
    std::thread::scope(|scope| {
        let rotation = scope.spawn(|| succeed(&bank, &["rotate", "seed"]));
        // A signer exits to take up a seed.
        until("the rotation", || {
            for signer in rig.pick("signer") {
                if !rig.is_running(&signer.name) {
                    rig.start(&signer.name);
                }
            }
            rotation.is_finished()
        });
    });
    let paid = Paid::new(&rig.client(), rig.issue(1));
    await_archived(&rig);
    rig.erase("all");
    parts.iter().for_each(|part| copy_folder(&bank.join(part), &new.path().join(part)));
    let put_back = |copy: &TempDir, part: &str| {
        fs::remove_dir_all(bank.join(part)).unwrap();
        copy_folder(&copy.path().join(part), &bank.join(part));
    };
    parts.iter().for_each(|part| put_back(&old, part));
    rig.start("all");
    fail(&bank, &["recover", "--accept-loss=0"], "a copy of the vault from after the last `tallow rotate seed`");

    put_back(&new, "vault");
    rig.run(&["bundles"]);
    rig.reboot("signer");
    rig.run(&["recover", "--accept-loss=0"]);
    paid.still_stands(&rig.gateways());
}

pub fn with_bases_and_a_pruned_log(place: &Place) -> Rig {
    let bank = Bank::start(&["--stores=2", "--no-restart"]);
    bank.edit_plan(|plan| format!("{plan}\n[archive]\nurl = {:?}\nbase_every = '1s'\n", place.url()));
    bank.run(&["apply"]);
    until("the log to be pruned", || !place.objects("log")[0].ends_with("000/000/001"));
    Rig::take_over(bank)
}

#[test]
fn a_region_that_is_lost_under_load_comes_back_from_bases_and_a_pruned_log() {
    a_region_is_lost_under_load(with_bases_and_a_pruned_log(&Place::new()));
}

type Files = Vec<(std::path::PathBuf, Vec<u8>)>;

/// A bank that has lost its region, and has been restored newest first while both copies of an older keyset's serials are away.
/// Returns a payment with coins of that keyset, one with those of the newest, and the copies with their contents.
fn restore_but_for_an_older_keyset(place: &Place) -> (Rig, [Paid; 2], Files) {
    let bank = Bank::start(&["--epoch=4s", "--spendable=1h", "--retry-window=1h", "--no-restart"]);
    bank.edit_plan(|plan| format!("{plan}\n[archive]\nurl = {:?}\nbase_every = '1s'\n", place.url()));
    bank.run(&["apply"]);
    let mut rig = Rig::take_over(bank);
    let old = Paid::new(&rig.client(), rig.issue(1));
    await_archived(&rig);
    let last = place.objects("log").pop();
    until("only bases to have the payment", || place.objects("log").into_iter().next() > last);
    let archive =
        tallow_setup::ArchiveAccess::read(&rig.dir().join("machines/a/a-store")).unwrap().unwrap().open().unwrap();
    let epochs = || archive.summary(&archive.tip().unwrap()).unwrap().unwrap().ledger.view.epochs;
    rig.edit_plan(|plan| plan.replace("\"4s\"", "\"1h\""));
    rig.run(&["apply"]);
    let is_short = |epoch: &Epoch| epoch.ends_at - epoch.starts_at < 60;
    until("the short keysets to retire", || epochs().iter().all(|it| !is_short(it) || it.state > EpochState::Issuing));
    let retired = epochs().into_iter().rfind(is_short).unwrap().number;
    let new = Paid::new(&rig.client(), rig.issue(1));
    await_archived(&rig);
    lose_region(&mut rig);
    let keysets = 2..=2 * u64::from(retired);
    let pieces =
        archive.catalogue().unwrap().bases.into_iter().flat_map(|it| archive.index(&it).unwrap().unwrap().pieces);
    let serials = pieces.filter(|piece| keysets.contains(&piece.span.table) && piece.prefixes > 0);
    let names = Vec::from_iter(serials.map(|piece| format!("{}/000000/000/{:03}", piece.id.writer, piece.id.number)));
    let files = ["rows-1", "rows-2"].into_iter().flat_map(|kind| place.objects(kind));
    let files = files.filter(|file| names.iter().any(|name| file.ends_with(name)));
    let away = Vec::from_iter(files.map(|file| (file.clone(), fs::read(&file).unwrap())));
    assert!(!away.is_empty());
    away.iter().for_each(|(file, _)| fs::remove_file(file).unwrap());
    let report: Value = rig.run(&["recover", "--accept-loss=1000", "--newest-first", "--json"]).parse().unwrap();
    assert_eq!(report["is_restoring"], true, "{report}");
    until("the alarm", || rig.status()["alarms"].to_string().contains("cannot read the rest of the restore"));
    (rig, [old, new], away)
}

#[test]
fn the_newest_keysets_clear_while_an_older_one_gets_a_503_also_across_restarts() {
    let place = Place::new();
    let (mut rig, [old, mut new], away) = restore_but_for_an_older_keyset(&place);
    // A scrub may notice the missing copies at any time. It then leaves a note beside each base, which must not hinder the restore.
    let is_base = |file: &std::path::PathBuf| file.extension().is_none();
    let bases = || Vec::from_iter(place.objects("bases").into_iter().filter(is_base));
    let before = [bases(), place.objects("log"), place.objects("rows-1")];
    assert_eq!(crate::archive::verification(&rig)["sound"], false);
    assert!(place.objects("bases").iter().any(|file| !is_base(file)), "`verify-archive` has left no note");
    // The stores would look for the rest under the new key, and the old one could never be taken up again (cairn-3).
    let raised = "[archive]\nkey_number = 2\n";
    rig.edit_plan(|plan| plan.replace("[archive]\n", raised));
    fail(rig.dir(), &["apply"], "still reading the rest of a restore");
    rig.edit_plan(|plan| plan.replace(raised, "[archive]\n"));
    let rival = |rig: &Rig| crate::bank::exchange(&rig.client().with_patience(Duration::from_secs(2)), &old.spent);
    for _ in 0..2 {
        assert!(matches!(rival(&rig), Outcome::Unknown(_)));
        new.still_stands(&rig.gateways());
        new = Paid::new(&rig.client(), new.coins);
        fail(rig.dir(), &["audit"], "still restoring");
        rig.end("store", Signal::KILL);
        rig.start("store");
        assert_eq!(restore(rig.dir())["ending"], "healthy");
    }
    assert_eq!(bases(), before[0]);
    assert!(before.iter().flatten().all(|file| file.exists() || file.to_string_lossy().contains('#')));

    away.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    until("the restore to be whole", || !rig.status()["alarms"].to_string().contains("restor"));
    old.still_stands(&rig.gateways());
    rig.run(&["resume-mints"]);
    crate::bank::confirm_time(rig.dir());
    rig.await_health();
    rig.run(&["audit"]);
}

#[test]
fn a_restore_whose_rest_is_lost_for_good_is_ended_by_skipping_the_damage() {
    let place = Place::new();
    let (rig, [old, new], _) = restore_but_for_an_older_keyset(&place);
    let report: Value =
        rig.run(&["recover", "--accept-loss=1000", "--skip-damaged-objects", "--json"]).parse().unwrap();
    assert_eq!((&report["ending"], &report["is_restoring"]), (&"recovered".into(), &false.into()), "{report}");
    new.still_stands(&rig.gateways());
    Paid::new(&rig.client(), old.coins).still_stands(&rig.gateways());
}

pub fn with_s3(server: &Server) -> Rig {
    let bank = Bank::start(&["--no-restart"]);
    server.plan_for(&bank);
    bank.run(&["apply"]);
    Rig::take_over(bank)
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_region_that_is_lost_under_load_comes_back_from_s3() {
    a_region_is_lost_under_load(with_s3(&Server::start()));
}

#[test]
fn a_whole_restore_from_backups_keeps_the_spends_that_only_the_archive_has() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    let (coins, backup) = (rig.issue(1), rig.back_up("all"));
    let paid = Paid::new(&rig.client(), coins);
    await_archived(&rig);
    rig.restore(&backup);
    restore(rig.dir());
    paid.still_stands(&rig.gateways());
    rig.await_health();
    rig.run(&["audit"]);
}

#[test]
fn no_loss_is_accepted_past_an_archive_that_is_out_of_reach_or_damaged_unless_the_operator_says_so() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    let paid = Paid::new(&rig.client(), rig.issue(1));
    await_archived(&rig);
    let count = place.objects("log").len();
    until("more objects", || place.objects("log").len() > count + 3);
    let victim = place.objects("log").swap_remove(count + 1);
    lose_region(&mut rig);
    place.set_mounted(false);
    fail(rig.dir(), &["recover", "--accept-loss=0"], "--without archive");
    place.set_mounted(true);
    fs::write(&victim, "rot").unwrap();
    assert_eq!(verification(&rig)["sound"], false);
    fail(rig.dir(), &["recover", "--accept-loss=0"], "--skip-damaged-objects");
    rig.run(&["recover", "--accept-loss=0", "--skip-damaged-objects"]);
    paid.still_stands(&rig.gateways());
}

/// winch-1
#[test]
fn a_backup_makes_up_for_the_objects_that_a_restore_passes_over() {
    for is_given_at_once in [true, false] {
        let (place, backup) = (Place::new(), TempDir::new().unwrap());
        let mut rig = Rig::new(&[&place.flag()]);
        let (coins, first) = (rig.issue(1), place.objects("log").len());
        let paid = Paid::new(&rig.client(), coins);
        // A change exits only once all before it is archived.
        rig.run(&["pause", "payouts"]);
        let victims = place.objects("log").split_off(first);
        rig.run(&["audit"]);
        rig.end("a-store", Signal::TERM);
        let folder = backup.path().join("a-store");
        copy_folder(&rig.node("a-store").data_dir, &folder);
        rig.run(&["resume", "payouts"]);
        lose_region(&mut rig);
        victims.iter().filter(|path| path.exists()).for_each(|path| fs::write(path, "rot").unwrap());

        let flag = format!("--store-backup={}", folder.display());
        let line = ["recover", "--accept-loss=1000", "--skip-damaged-objects", &flag];
        if !is_given_at_once {
            rig.run(&line[..3]);
            rig.await_health();
            rig.run(&["audit"]);
        }
        rig.run(&line);
        assert_eq!(verdict(&rig.client(), &paid.spent, PATIENCE), Some(400), "a spend of the backup is lost");
    }
}

/// winch-5
#[test]
fn a_disk_from_before_a_restore_unseats_no_sequencer() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    // `recover` refuses an archive that the bank has not begun yet.
    await_archived(&rig);
    for _ in 0..3 {
        rig.reboot("sequencer");
        until("the power cut to end", || tallow(rig.dir(), &["recover", "--disks-are-current"]).status.success());
    }
    rig.await_health();
    let backup = rig.back_up("c-store");
    rig.run(&["pause", "payouts"]);
    lose_region(&mut rig);
    until("every node to answer", || {
        let report = serde_json::from_slice::<Value>(&tallow(rig.dir(), &["recover", "--json"]).stdout);
        report.is_ok_and(|report| report["silent"] == serde_json::json!([]))
    });
    restore(rig.dir());
    rig.put_back(&backup, "c-store");
    rig.start("c-store");
    let is_held = || rig.status()["stoppages"].to_string().contains("may be backups");
    until("the store to rejoin", || tallow(rig.dir(), &["status"]).status.success() || is_held());
    assert_eq!(verdict(&rig.client(), &rig.issue(1), PATIENCE), Some(200));
}

/// rescue-2
#[test]
fn with_an_archive_no_recovery_waits_for_sequencers_that_were_only_planned() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    let paid = Paid::new(&rig.client(), rig.issue(1));
    await_archived(&rig);
    lose_region(&mut rig);
    for (old, new) in [("a", "a2"), ("b", "b2")] {
        rig.edit_plan(|plan| without_machine(&plan, old) + &machine(new, old, EVERY_ROLE));
    }
    fail(rig.dir(), &["recover", "--accept-loss=0", "--without=archive"], "Only bank.toml names");
    restore(rig.dir());
    paid.still_stands(&rig.gateways());
}

/// keynum-1
#[test]
fn a_restore_from_an_old_plan_refuses_the_archive_that_the_bank_has_left() {
    let (place, bank) = (Place::new(), Bank::start(&["--no-restart"]));
    bank.edit_plan(|plan| format!("{plan}\n[archive]\nurl = {:?}\n", place.url()));
    bank.run(&["apply"]);
    bank.edit_plan(|plan| plan + "key_number = 2\n");
    bank.run(&["apply"]);
    let mut rig = Rig::take_over(bank);
    let paid = Paid::new(&rig.client(), rig.issue(1));
    await_archived(&rig);
    rig.erase("all");
    rig.edit_plan(|plan| plan.replace("key_number = 2", "key_number = 1"));
    rig.run(&["bundles"]);
    rig.start("all");
    fail(rig.dir(), &["recover", "--accept-loss=0"], "the bank went on without this archive");
    assert_eq!(verification(&rig)["sound"], false);
    rig.end("all", Signal::KILL);
    rig.edit_plan(|plan| plan.replace("key_number = 1", "key_number = 2"));
    rig.run(&["bundles"]);
    rig.start("all");
    restore(rig.dir());
    paid.still_stands(&rig.gateways());
}

/// lever-1
#[test]
fn no_loss_is_accepted_from_a_folder_that_is_older_than_the_archive() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    let (coins, backup) = (rig.issue(1), rig.back_up("all"));
    Paid::new(&rig.client(), coins);
    await_archived(&rig);
    rig.put_back(&backup, "all");
    rig.edit_plan(|plan| plan.replace(&format!("[archive]\nurl = {:?}", place.url()), ""));
    _ = fs::remove_file(rig.dir().join("vault/archive.json"));
    let (arguments, refusal) = (["recover", "--accept-loss=0"], "the bank has an archive that bank.toml lacks");
    rig.start("all");
    fail(rig.dir(), &arguments, refusal);

    // The sequencers answer only once the command has stopped waiting to hear which archive their bundles name.
    rig.signal("sequencer", Signal::STOP);
    let mut command = Command::new(TALLOW);
    let mut late = command.current_dir(rig.dir()).args(arguments).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(late.stderr.take().unwrap()).lines().map(Result::unwrap);
    let has_begun = lines.any(|line| line.contains("asking every node"));
    rig.signal("sequencer", Signal::CONT);
    let rest: String = lines.collect();
    assert!(!late.wait().unwrap().success() && has_begun && rest.contains(refusal), "{rest}");
}

/// relic-14
#[test]
fn a_restore_from_an_archive_that_is_called_current_loses_nothing_and_holds_no_mints() {
    let place = Place::new();
    let mut rig = Rig::take_over(limited_bank(&place, 0));
    let paid = Paid::new(&rig.client(), rig.issue(255));
    until("a whole archive", || tallow(rig.dir(), &["verify-archive"]).status.success());
    lose_region(&mut rig);
    // A run that is interrupted leaves the archive closed.
    let archive = tallow_setup::BankFolder::new(rig.dir()).unwrap().archive().unwrap().unwrap().open().unwrap();
    archive.close(tallow_protocol::Generation { number: 1, nonce: 0 }).unwrap().unwrap();
    let report: Value = rig.run(&["recover", "--archive-is-current", "--json"]).parse().unwrap();
    assert_eq!([&report["loss"], &report["ending"]], ["nothing", "recovered"]);
    assert_eq!((&report["mints_held"], &report["last_payout"]), (&false.into(), &Value::Null));
    assert_eq!(verdict(&rig.client(), &paid.spent, PATIENCE), Some(400), "a spend is lost");
    Paid::new(&rig.client(), paid.coins);

    rig.edit_plan(|plan| plan.replace("at_risk = 0", "at_risk = 5"));
    rig.run(&["apply", "--overwrite"]);
    lose_region(&mut rig);
    fail(rig.dir(), &["recover", "--archive-is-current"], "`at_risk = 0`");
}

#[test]
#[ignore = "known bug: relic-14"]
#[should_panic(expected = "a restore that lost nothing reports a loss")]
fn a_restore_with_nothing_at_risk_reports_no_loss() {
    let place = Place::new();
    let mut rig = Rig::take_over(limited_bank(&place, 0));
    lose_region(&mut rig);
    let report = rig.run(&["recover", "--accept-loss=0"]);
    assert!(!report.contains("The loss is unknown"), "a restore that lost nothing reports a loss");
}

/// A bank that is not for trials, on ports of its own.
struct Region {
    nodes: Vec<Process>,
    folder: TempDir,
    /// For its sequencers' markers, since both regions are on this computer.
    memory: TempDir,
}

impl Region {
    fn planned(place: &Place) -> Self {
        let folder = TempDir::new().unwrap();
        let mut plan = format!("version = 1\n[bank]\nname = 'B'\n{}[public]\nproxy = true\n", place.section());
        for zone in ["a", "b", "c"] {
            plan +=
                &format!("[[machine]]\nname = '{zone}'\nzone = '{zone}'\naddress = '127.0.0.1'\ndata = '../../data'\n");
            for role in ["gateway", "signer", "sequencer", "store"] {
                let [port, metrics] = free_ports();
                plan += &format!(
                    "[[machine.node]]\nrole = '{role}'\nport = {port}\nmetrics_port = {metrics}\nthreads = 1\n"
                );
            }
        }
        fs::write(folder.path().join("bank.toml"), plan).unwrap();
        Self { folder, nodes: Vec::new(), memory: TempDir::new_in("/dev/shm").unwrap() }
    }

    fn dir(&self) -> &Path {
        self.folder.path()
    }

    fn format(&self) {
        for machine in ["machines/a", "machines/b", "machines/c"] {
            succeed(self.dir(), &["format", machine, "--used-permits=."]);
        }
    }

    fn start(&mut self) {
        for bundle in BankFolder::new(self.dir()).unwrap().bundle_paths().unwrap() {
            let (mut command, memory) = (Command::new(TALLOW), self.memory.path().join(bundle.file_name().unwrap()));
            let log = fs::File::options().create(true).append(true).open(self.dir().join("log")).unwrap();
            command.arg("node").arg(bundle).arg("--log=warn").arg("--memory-dir").arg(memory).stderr(log);
            self.nodes.push(Process::spawn(&mut command).unwrap());
        }
    }

    fn urls(&self) -> Vec<String> {
        Plan::read(&self.dir().join("bank.toml")).unwrap().urls
    }

    fn client(&self) -> Client {
        Client::new(&self.urls(), None).unwrap().with_patience(PATIENCE)
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        self.nodes.clear();
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.dir().join("log")).unwrap_or_default());
        }
    }
}

#[test]
fn the_vault_and_the_archive_make_a_bank_at_new_addresses_and_shut_out_the_old_one() {
    let (_turn, place) = (Turn::take(), Place::new());
    let [mut old, mut new] = [(); 2].map(|()| Region::planned(&place));
    succeed(old.dir(), &["init"]);
    copy_folder(&old.dir().join("vault"), &new.dir().join("vault"));
    old.format();
    old.start();
    succeed(old.dir(), &["status", "--wait=2min"]);
    let [spent, unspent] = ["1", "2"]
        .map(|amount| read_token(&old.client(), &succeed(old.dir(), &["issue", amount, "--order=new"])).coins);
    let paid = Paid::new(&old.client(), spent);
    // A change exits only once all before it is archived.
    succeed(old.dir(), &["apply"]);

    succeed(new.dir(), &["bundles"]);
    new.start();
    assert_eq!(restore(new.dir())["origin"], "the archive");
    paid.still_stands(&new.urls());
    until("the old region to stop", || {
        !String::from_utf8_lossy(&tallow(old.dir(), &["status"]).stdout).contains("led by")
    });
    assert_eq!(verdict(&old.client(), &unspent, Duration::from_secs(3)), None);
    assert_eq!(verdict(&new.client(), &unspent, PATIENCE), Some(200));

    succeed(new.dir(), &["status", "--wait=2min"]);
    succeed(new.dir(), &["apply"]);
    succeed(new.dir(), &["rotate", "treasury"]);
    succeed(new.dir(), &["resume-mints"]);
    // Its bundles no longer have routes, so the nodes now find each other by the log.
    new.nodes.clear();
    new.start();
    succeed(new.dir(), &["status", "--wait=2min"]);
    succeed(new.dir(), &["issue", "4", "--order=new"]);
    succeed(new.dir(), &["audit"]);

    // lever-3, lever-16: an empty disk knows only the addresses with which the bank began.
    new.nodes.clear();
    fs::remove_dir_all(new.dir().join("data/c-store")).unwrap();
    new.start();
    succeed(new.dir(), &["status", "--wait=2min"]);
    new.nodes.clear();
    fs::remove_dir_all(new.dir().join("data")).unwrap();
    new.memory = TempDir::new_in("/dev/shm").unwrap();
    new.start();
    restore(new.dir());
    paid.still_stands(&new.urls());
}

/// lever-2, lever-17
#[test]
fn a_vault_from_before_a_change_of_members_learns_of_them_from_the_archive() {
    let (place, old) = (Place::new(), TempDir::new().unwrap());
    let bank = Bank::start(&[&place.flag(), "--no-restart"]);
    copy_folder(&bank.dir().join("vault"), &old.path().join("vault"));
    for (old, new) in [("a", "a2"), ("b", "b2")] {
        bank.edit_plan(|plan| without_machine(&plan, old) + &machine(new, old, EVERY_ROLE));
    }
    bank.run(&["apply"]);
    until("the old nodes to go", || bank.nodes().iter().all(|node| !["a-", "b-"].contains(&&node.name[..2])));
    let mut rig = Rig::take_over(bank);
    let paid = Paid::new(&rig.client(), rig.issue(1));
    await_archived(&rig);
    rig.erase("all");
    for part in ["vault", "admin", "auditor", "treasury", "machines"] {
        fs::remove_dir_all(rig.dir().join(part)).unwrap();
    }
    copy_folder(&old.path().join("vault"), &rig.dir().join("vault"));
    rig.run(&["bundles"]);
    rig.start("all");
    restore(rig.dir());
    paid.still_stands(&rig.gateways());
}
