//! `tallow trace`: where the bank's payments spend their time, from the gateways' metrics.

use crate::probe;
use crate::terminal::{Folder, print};
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::{Hop, Profile, Role, Trace};

/// Each column's heading, its key in JSON, and the quantiles that it is the mean of.
const COLUMNS: [(&str, &str, Range<f64>); 3] = [
    ("median", "median", 0.4..0.6),
    ("slowest 10%", "slowest_10_percent", 0.9..1.0),
    ("slowest 1%", "slowest_1_percent", 0.99..1.0),
];

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// How long to watch
    #[arg(long = "for", value_name = "TIME", default_value = "10s", value_parser = tallow_time::parse_duration)]
    time: Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(options: Options) -> Result<()> {
    let plan = options.bank.open()?.plan()?;
    let gateways: Vec<_> = plan.nodes.iter().filter(|node| node.role == Role::Gateway).collect();
    let scrape = || -> Result<Vec<Option<Profile>>> {
        let pages = probe::ask(gateways.iter().map(|node| node.metrics_address.as_str()), "/metrics");
        let read =
            |page: Option<(u16, String)>| page.filter(|(status, _)| *status == 200).map(|(_, text)| parse(&text));
        let profiles: Vec<_> = pages.into_iter().map(read).collect();
        ensure!(profiles.iter().any(Option::is_some), "no gateway answers on its metrics port");
        Ok(profiles)
    };
    let before = scrape()?;
    std::thread::sleep(options.time);
    let (mut bank, mut each) = (Profile::default(), Vec::new());
    for ((node, before), after) in gateways.iter().zip(before).zip(scrape()?) {
        let Some((before, after)) = before.zip(after) else {
            eprintln!("warning: {} did not answer, so its payments are left out", node.name);
            continue;
        };
        let profile = after.since(&before);
        bank.merge(&profile);
        each.extend((profile.count() > 0).then_some((node.name.as_str(), profile)));
    }
    if options.json {
        let gateways: Value = each.iter().map(|(name, profile)| (*name, to_json(profile))).collect();
        return print(serde_json::to_string_pretty(&json!({ "bank": to_json(&bank), "gateways": gateways }))?);
    }
    if bank.count() == 0 {
        return print(format_args!(
            "No payment was sampled in {}. Watch for longer with --for.",
            tallow_time::format_duration(options.time)
        ));
    }
    print(format_args!(
        "{} payments were sampled in {}. Mean waits in ms:\n",
        bank.count(),
        tallow_time::format_duration(options.time)
    ))?;
    print_tables(&bank, &each)
}

/// Adds up the threads of one gateway.
fn parse(page: &str) -> Profile {
    let (mut profile, bands) = (Profile::default(), Profile::band_names().collect::<Vec<_>>());
    let sample = |line: &str| {
        let (name, rest) = line.strip_prefix("tallow_")?.split_once("_total{")?;
        let (labels, value) = rest.split_once("} ")?;
        let label = |key| labels.split(',').find_map(|pair| pair.strip_prefix(key)?.strip_suffix('"'));
        let band = &mut profile.bands[bands.iter().position(|band| label("band=\"") == Some(band))?];
        if name == Profile::COUNT_METRIC {
            band.count += value.parse::<u64>().ok()?;
        } else if name == Profile::SECONDS_METRIC {
            band[Hop::ALL.into_iter().find(|hop| label("hop=\"") == Some(hop.name()))?] += value.parse::<f64>().ok()?;
        }
        Some(())
    };
    page.lines().map(sample).for_each(drop);
    profile
}

fn millis(wait: Duration) -> f64 {
    wait.as_micros() as f64 / 1000.0
}

fn to_json(profile: &Profile) -> Value {
    let hops = |trace: Trace| Hop::ALL.into_iter().map(|hop| (hop.name(), millis(trace.get(hop)))).collect::<Value>();
    let columns = COLUMNS.map(|(_, key, quantiles)| (format!("{key}_ms"), hops(profile.mean(quantiles))));
    columns.into_iter().chain([("samples".into(), profile.count().into())]).collect()
}

fn print_tables(bank: &Profile, gateways: &[(&str, Profile)]) -> Result<()> {
    let width = gateways.iter().map(|(name, _)| name.len()).fold(Hop::GatewayQueue.name().len(), usize::max);
    let means = |profile: &Profile| COLUMNS.map(|(.., quantiles)| profile.mean(quantiles));
    let row = |name: &str, [a, b, c]: [f64; 3]| format!("{name:width$}  {a:11.1}  {b:11.1}  {c:11.1}");
    let heading = |name: &str| {
        let [a, b, c] = COLUMNS.map(|(heading, ..)| heading);
        format!("{name:width$}  {a:>11}  {b:>11}  {c:>11}")
    };
    print(heading("hop"))?;
    for hop in Hop::ALL {
        print(row(hop.name(), means(bank).map(|trace| millis(trace.get(hop)))))?;
    }
    print(row("in all", means(bank).map(|trace| millis(trace.total()))))?;
    print(format_args!("\n{}  most of it in", heading("gateway")))?;
    for (name, profile) in gateways {
        let traces @ [.., slowest] = means(profile);
        let longest = Hop::ALL.into_iter().max_by_key(|&hop| slowest.get(hop)).expect("there are hops");
        print(format_args!("{}  {}", row(name, traces.map(|trace| millis(trace.total()))), longest.name()))?;
    }
    Ok(())
}
