//! The alert rules, the dashboard and the manual, against what nodes really report.

use crate::bank::{Bank, Paid, free_ports, page, until};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use tallow_wallet::Client;

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub fn read(path: &str) -> String {
    std::fs::read_to_string(in_repository(path)).unwrap()
}

fn words<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with(prefix) && *word != prefix).collect()
}

#[test]
fn every_metric_that_is_named_exists_and_is_in_base_units() {
    let bank = Bank::start(&[]);
    Paid::new(&bank.client(), bank.issue(1));
    let scraped: String = bank.nodes().iter().map(|node| page(node, "/metrics").unwrap()).collect();
    for file in ["deploy/alerts.yml", "deploy/grafana.json", "docs/monitoring.md"] {
        let text = read(file);
        let (named, known) = (words(&text, "tallow_"), words(&scraped, "tallow_"));
        assert!(!named.is_empty() && named.is_subset(&known), "{file}: {:?}", named.difference(&known));
    }
    let is_scaled = |word: &str| {
        ["nano", "micro", "milli", "kilo", "mega", "giga"].iter().any(|prefix| word.starts_with(prefix))
            || ["ns", "us", "ms", "minutes", "hours", "days", "percent"].contains(&word)
    };
    for name in words(&scraped, "tallow_") {
        assert!(!name.split('_').any(is_scaled), "{name} is not in base units");
    }
}

#[test]
fn a_trace_accounts_for_the_hops_of_payments_and_leaves_out_a_dead_gateway() {
    let bank = Bank::start(&["--no-restart"]);
    assert!(bank.run(&["trace", "--for", "1ms"]).starts_with("No payment was sampled"));
    bank.end("c-gateway", rustix::process::Signal::KILL);
    bank.under_load(&bank.gateways()[..2], || {
        let mut report = serde_json::Value::Null;
        until("samples at both gateways", || {
            report = bank.run(&["trace", "--for", "1s", "--json"]).parse().unwrap();
            report["gateways"].as_object().unwrap().keys().eq(["a-gateway", "b-gateway"])
        });
        let samples = |part: &serde_json::Value| part["samples"].as_u64().unwrap();
        assert_eq!(
            samples(&report["bank"]),
            report["gateways"].as_object().unwrap().values().map(samples).sum::<u64>()
        );
        for hop in ["to_signer", "to_store", "to_leader", "commit"] {
            assert!(report["bank"]["median_ms"][hop].as_f64().unwrap() > 0.0, "{hop} in {report}");
        }
        until("a table", || bank.run(&["trace", "--for", "1s"]).contains("\nin all "));
    });
}

#[test]
fn the_manual_says_what_to_do_about_each_alert() {
    let (rules, manual) = (read("deploy/alerts.yml"), read("docs/monitoring.md"));
    assert_eq!(words(&rules, "Tallow"), words(&manual, "Tallow"));
}

/// Another maker's program, which is killed when this is dropped.
pub struct Tool(pub Child);

impl Drop for Tool {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
#[ignore = "needs Prometheus"]
fn prometheus_fills_every_panel_and_raises_an_alert_for_a_dead_node() {
    let bank = Bank::start(&["--no-restart"]);
    let config = read("deploy/prometheus.yml").replace("10s", "1s");
    let files = [
        ("prometheus.yml", config),
        ("alerts.yml", read("deploy/alerts.yml")),
        ("targets.json", bank.run(&["targets"])),
    ];
    files.iter().for_each(|(name, text)| std::fs::write(bank.dir().join(name), text).unwrap());
    let [port] = free_ports();
    let flags =
        ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", &format!("--web.listen-address=127.0.0.1:{port}")];
    let _tool =
        Tool(Command::new("prometheus").args(flags).current_dir(bank.dir()).stderr(Stdio::null()).spawn().unwrap());

    let client = Client::new(&[format!("http://127.0.0.1:{port}")], None).unwrap();
    let count = |query: &str| {
        let query: String = query.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let reply = client.call::<serde_json::Value>(&format!("/api/v1/query?query={query}"), None);
        reply.into_result().unwrap()["data"]["result"].as_array().unwrap().len()
    };
    let dashboard: serde_json::Value = read("deploy/grafana.json").parse().unwrap();
    bank.under_load(&bank.gateways(), || {
        for target in dashboard["panels"].as_array().unwrap().iter().flat_map(|it| it["targets"].as_array().unwrap()) {
            let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
            until(&query, || count(&query) > 0);
        }
    });
    assert_eq!(count(r#"ALERTS{alertstate="firing"}"#), 0);
    bank.end("a-store", rustix::process::Signal::KILL);
    until("the alert", || count(r#"ALERTS{alertname="TallowNodeDown", node="a-store"}"#) == 1);
}
