//! operator-5: data in a machine's folder of bundles, which the manual mirrors with `rsync --delete`.

use crate::bank::{Bank, Paid, fail, succeed};
use crate::monitoring::Tool;
use rustix::process::Signal;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use tallow_setup::EXAMPLE;
use tempfile::TempDir;

fn plan_with(data: &Path) -> TempDir {
    let folder = TempDir::new().unwrap();
    let plan = EXAMPLE.replace("# data = \"/var/lib/tallow\"", &format!("data = {data:?}"));
    fs::write(folder.path().join("bank.toml"), plan).unwrap();
    folder
}

#[test]
fn check_and_init_refuse_data_among_the_bundles() {
    for data in [
        "~/tallow-data",
        "data",
        "$HOME/x",
        ".",
        "",
        "./x",
        "x/../../y",
        "../tallow/x",
        "/etc/tallow",
        "/etc/x/../tallow/y",
    ] {
        let folder = plan_with(data.as_ref());
        for command in ["check", "init"] {
            fail(folder.path(), &[command], "write an absolute path outside it");
        }
        assert!(!folder.path().join("vault").exists());
    }
    for data in ["../../data", "./../data", "/srv/tallow", "/etc/tallow-data"] {
        succeed(plan_with(data.as_ref()).path(), &["check"]);
    }
}

#[test]
fn a_machine_refuses_to_begin_its_data_among_its_bundles() {
    let elsewhere = TempDir::new().unwrap();
    let [machine, link] = ["machine", "link"].map(|name| elsewhere.path().join(name));
    let folder = plan_with(&link.join("data"));
    succeed(folder.path(), &["init"]);
    crate::bank::copy_folder(&folder.path().join("machines/a1"), &machine);
    std::os::unix::fs::symlink(&machine, link).unwrap();
    for command in [&["format", "machine", "--used-permits=."][..], &["node", "machine/a1-store"]] {
        fail(elsewhere.path(), command, "set `data` to a folder outside it");
    }
    assert!(!machine.join("data").exists() && machine.join("a1-sequencer/permit.json").exists());

    // desk-6: the way out that needs no new bundles.
    fail(elsewhere.path(), &["node", "machine/a1-store"], "put a symbolic link");
    fs::create_dir(elsewhere.path().join("outside")).unwrap();
    std::os::unix::fs::symlink(elsewhere.path().join("outside"), machine.join("data")).unwrap();
    succeed(elsewhere.path(), &["format", "machine", "--used-permits=."]);
}

#[test]
fn a_bank_with_data_among_its_bundles_runs_and_copies_none_until_that_is_moved() {
    let mut bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue(7));
    bank.stop();
    let (outside, inside) = (bank.dir().join("data"), |zone| format!("machines/{zone}/data"));
    let inside = ["a", "b", "c"].map(|zone| (zone, bank.dir().join(inside(zone))));
    let each_node = |act: &dyn Fn(&Path, &Path)| {
        for (zone, folder) in &inside {
            fs::create_dir_all(folder).unwrap();
            let names = crate::changes::EVERY_ROLE.iter().map(|role| format!("{zone}-{role}"));
            names.for_each(|name| act(&outside.join(&name), &folder.join(&name)));
        }
    };
    let set_data = |bank: &Bank, from: &str, to: &str| {
        bank.edit_plan(|plan| plan.replace(&format!("{from:?}"), &format!("{to:?}")))
    };
    each_node(&|outside, inside| fs::rename(outside, inside).unwrap());
    set_data(&bank, "../../data", "data");
    bank.restart(&[]);
    bank.await_health();
    paid.still_stands(&bank.gateways());
    Paid::new(&bank.client(), bank.issue(7));
    for command in [&["recover"][..], &["freeze", "1"], &["unfreeze", "1"], &["rotate", "treasury"]] {
        bank.run(command);
    }
    let refuse_all = |bank: &Bank, cause| {
        let rotations =
            [&["rotate", "seed"][..], &["rotate", "certificates"], &["rotate", "certificates", "--at-once"]];
        [&["apply"][..], &["bundles"]]
            .into_iter()
            .chain(rotations)
            .for_each(|command| fail(bank.dir(), command, cause));
    };
    refuse_all(&bank, "is inside the machine's folder of bundles");
    // To mend the plan is not to move the data.
    set_data(&bank, "data", "../../data");
    refuse_all(&bank, "keeps its data in its machine's folder of bundles");

    bank.stop();
    each_node(&|outside, inside| {
        fs::rename(inside, outside).and_then(|()| std::os::unix::fs::symlink(outside, inside)).unwrap()
    });
    set_data(&bank, "../../data", "data");
    bank.restart(&[]);
    bank.await_health();
    set_data(&bank, "data", "../../data");
    bank.run(&["bundles"]);
    inside.iter().for_each(|(_, links)| fs::remove_dir_all(links).unwrap());
    Paid::new(&bank.client(), bank.issue(7));
    bank.restart(&[]);
    paid.still_stands(&bank.gateways());
}

/// desk-6
#[test]
fn an_upgraded_bank_refills_a_lost_disk_among_its_bundles() {
    let bank = Bank::start(&["--no-restart"]);
    let paid = Paid::new(&bank.client(), bank.issue(7));
    bank.await_health();
    let _running = ["a-sequencer", "a-store"].map(|name| {
        let node = bank.node(name);
        bank.end(name, Signal::KILL);
        // The settings as 0.3.0 wrote them for `data = "data"`, where there is nothing.
        let path = bank.dir().join("machines/a").join(name).join("node.json");
        let mut settings: serde_json::Value = fs::read_to_string(&path).unwrap().parse().unwrap();
        settings["data_dir"] = format!("data/{name}").into();
        settings.as_object_mut().unwrap().remove("guards_data");
        fs::write(path, settings.to_string()).unwrap();
        Tool(Command::new(&node.command[0]).args(&node.command[1..]).stderr(Stdio::null()).spawn().unwrap())
    });
    bank.await_health();
    assert!(bank.dir().join("machines/a/data/a-store").exists());
    paid.still_stands(&bank.gateways());
    fail(bank.dir(), &["bundles"], "keeps its data in its machine's folder of bundles");
}
