//! `tallow load` in each of its modes, against a real bank whose keysets rotate every two seconds.

#![cfg(test)]

use serde_json::Value;
use std::path::Path;
use std::process::Command;
use tallow::LocalBank;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tallow");
const MIX: &str = "--retries 0.2 --rivals 0.2 --hot 0.2 --polls 0.2";

fn tallow(folder: &Path, arguments: &str) -> String {
    let output = Command::new(PROGRAM).args(arguments.split(' ')).current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn read(report: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap()
}

/// Runs the generator, and checks that every payment that fell due cleared and had its proofs and status checked.
fn load(folder: &Path, arguments: &str, width: u64) -> Value {
    tallow(folder, &format!("load {arguments} --json report.json"));
    let report = read(&folder.join("report.json"));
    let due = report["tally"]["latency"]["payment"]["count"].as_u64().unwrap();
    assert_eq!(report["cleared"], due);
    assert_eq!(report["tally"]["counts"]["proofs_verified"], due * width);
    assert_eq!(report["tally"]["counts"]["coins_audited"], due * width);
    report
}

#[test]
fn every_mode_clears_and_checks_every_payment() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path();
    let bank = LocalBank::start(Path::new(PROGRAM), folder, &["--epoch=2s", "--spendable=1h"]).unwrap();

    let one = load(folder, &format!("run --dir . --rate 200 --duration 1s --arrivals even {MIX}"), 1);
    assert_eq!(one["cleared"], 200);
    std::fs::rename(folder.join("report.json"), folder.join("one.json")).unwrap();
    assert_eq!(load(folder, "merge one.json one.json", 1)["cleared"], 400);

    std::fs::write(folder.join("token"), tallow(folder, "issue --dir . 100000")).unwrap();
    let url = &bank.cluster().unwrap().gateways[0];
    load(folder, &format!("run --url {url} --token token --shape wallet --http2 --rate 40 --duration 1s {MIX}"), 5);

    load(folder, &format!("soak --dir . --rate 100 --duration 6s --arrivals bursty --threads 2 {MIX}"), 1);

    let crowd = "--phones 0.5 --merchants 20 --subscribers 10";
    for manner in ["--phones-leave close", "--phones-leave vanish --http2"] {
        let tally = &load(folder, &format!("run --dir . --rate 200 --duration 1s {crowd} {manner}"), 1)["tally"];
        let on_phones = tally["on_phones"]["count"].as_u64().unwrap();
        assert!(on_phones > 0 && tally["on_kept_connections"]["count"].as_u64().unwrap() > 0);
        assert!(tally["counts"]["phone_connections"].as_u64().unwrap() >= on_phones);
        assert_eq!((&tally["counts"]["merchants"], &tally["counts"]["merchants_cut"]), (&30.into(), &Value::Null));
    }

    let storm =
        load(folder, "storm --dir . --rate 100 --duration 3s --cut-at 1s --cut-for 1s --storm-connections 50", 1);
    assert_eq!(storm["tally"]["seconds"]["1"]["sent"], 0);
    assert!(storm["backlog_cleared_after_s"].as_f64().unwrap() > 0.0);
    let storm = load(folder, "storm --dir . --rate 100 --duration 3s --cut-at 1s --cut-for 1s --phones 1", 1);
    assert_eq!(storm["tally"]["seconds"]["1"]["sent"], 0);
    assert_eq!(storm["tally"]["on_phones"]["count"], storm["cleared"]);
    let lost = "storm --dir . --rate 100 --duration 3s --cut-at 1s --cut-for 1s --lose-replies --resend 3";
    tallow(folder, &format!("load {lost} --shape seven-six --json lost.json"));
    let tally = &read(&folder.join("lost.json"))["tally"];
    let (copies, payments) = (&tally["latency"]["retry"]["count"], &tally["latency"]["payment"]["count"]);
    assert!(copies.as_u64().is_some_and(|copies| copies > 0 && copies % 2 == 0), "{copies}");
    assert_eq!(tally["seconds"]["1"]["cleared"], 0);
    assert_eq!(tally["counts"]["coins_audited"], 7 * payments.as_u64().unwrap());
    assert_eq!(tally["counts"]["proofs_verified"], 6 * payments.as_u64().unwrap());

    tallow(folder, &format!("load soak --dir . --rate 50 --duration 5s --shape mixed {MIX}"));
    tallow(folder, &format!("load run --dir . --rate 100 --duration 1s --shape uneven {MIX}"));
    tallow(folder, "audit --dir .");
}
