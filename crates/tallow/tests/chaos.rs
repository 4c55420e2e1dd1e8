//! Short runs of `tallow chaos`. `.ci/run` plays every scenario.
#![expect(clippy::unwrap_used, reason = "the tests' helpers")]

use std::collections::HashSet;
use std::fs;
use std::process::Command;
use tempfile::TempDir;

/// Runs `tallow chaos run` at a light load, which must pass, and returns what it printed.
fn run(arguments: &[&str]) -> String {
    let light = ["chaos", "run", "--outage=4s", "--rate=300", "--wallets=16"];
    let output = Command::new(env!("CARGO_BIN_EXE_tallow")).args(light).args(arguments).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{text}");
    text
}

/// It demands that no request fail while the signers start again, which gives them a few seconds.
#[test]
#[ignore = "needs a quiet machine"]
fn promises_hold_through_faults() {
    run(&["lost-reply", "kill-all", "epochs", "--jobs=3"]);
}

/// What one run of `random` chose.
struct Choices {
    seed: u64,
    faults: Vec<String>,
    /// The secrets of the coins that the wallets offered.
    secrets: HashSet<String>,
}

fn choices(seed: Option<u64>) -> Choices {
    let scratch = TempDir::new().unwrap();
    let (dir, seed) = (format!("--dir={}", scratch.path().display()), seed.map(|seed| format!("--seed={seed}")));
    let printed = run(&["random", "--keep", &dir].into_iter().chain(seed.as_deref()).collect::<Vec<_>>());
    let bank = fs::read_dir(scratch.path()).unwrap().next().unwrap().unwrap().path();
    let [faults, record] = ["faults.log", "record.jsonl"].map(|name| fs::read_to_string(bank.join(name)).unwrap());
    let faults = faults.lines().map(|line| line.split_once(' ').unwrap().1.to_owned());
    Choices {
        seed: printed.lines().next().unwrap().strip_prefix("Seed: ").unwrap().parse().unwrap(),
        faults: faults.collect(),
        secrets: record
            .split(r#"\"secret\":\""#)
            .skip(1)
            .filter_map(|rest| rest.get(..32))
            .filter(|it| !it.starts_with('['))
            .map(str::to_owned)
            .collect(),
    }
}

/// Each run demands a payment in its first second and a half.
#[test]
#[ignore = "needs a quiet machine"]
fn the_printed_seed_repeats_the_faults_and_the_wallets_choices() {
    let first = choices(None);
    let [again, other] = [first.seed, first.seed + 1].map(|seed| choices(Some(seed)));
    assert_eq!(first.faults, again.faults);
    assert_ne!(first.faults, other.faults);
    // The wallets' later turns depend on what the bank answered, but at least the first of each is the same.
    assert!(first.secrets.intersection(&again.secrets).count() >= 16);
    assert!(first.secrets.is_disjoint(&other.secrets));
}
