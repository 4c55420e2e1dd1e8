//! `tallow status`.

use super::{Operator, page, presence};
use crate::node::{OVERDUE, Programs};
use crate::probe::{self, Readiness};
use crate::terminal::{Folder, print};
use anyhow::{Result, anyhow};
use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tallow_admin::{Error, Health, Status, StatusReport};
use tallow_client::Client;
use tallow_protocol::Role;

/// How long to wait for any sequencer at all.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long the public address has to show its certificate.
const HANDSHAKE_MAX: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(200);
const NO_ARCHIVE: &str = "the bank has no archive, so a restored disk could make spent coins good again; add an [archive] \
    to bank.toml, and run `tallow apply`";

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Keep looking for this long, until all is well
    #[arg(long, value_name = "TIME", value_parser = tallow_time::parse_duration)]
    wait: Option<Duration>,
    /// Serve it as a live web page, which has no password [default address: 127.0.0.1:3330]
    #[arg(long, value_name = "ADDRESS", num_args = 0..=1, default_missing_value = "127.0.0.1:3330")]
    #[arg(conflicts_with_all = ["json", "wait"])]
    web: Option<SocketAddr>,
}

pub fn run(options: Options) -> Result<ExitCode> {
    let operator = Operator { patience: PATIENCE, ..Operator::open(options.bank.open()?)? };
    operator.roster()?;
    if let Some(address) = options.web {
        return page::serve(operator, address).map(|()| ExitCode::SUCCESS);
    }
    let longest = options.wait.unwrap_or_default();
    let report = repeat(|| look(&operator), longest, StatusReport::is_healthy)?;
    print(if options.json { serde_json::to_string_pretty(&report)? } else { report.to_string() })?;
    Ok(if report.is_healthy() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The nodes' own account, and whether wallets accept the public certificate. The public address may be out of an operator's
/// reach, so its silence is no alarm.
pub fn look(operator: &Operator) -> Result<StatusReport> {
    let faults = || match Client::new(&operator.plan.urls, operator.plan.public_authority.as_deref()) {
        Ok(client) => client.certificate_faults(HANDSHAKE_MAX),
        // An auditor may lack the file of the authority.
        Err(_) => Vec::new(),
    };
    std::thread::scope(|scope| {
        let faults = scope.spawn(faults);
        let pages = scope.spawn(|| presence::metrics(operator.plan.nodes.iter()));
        let mut report = look_inside(operator)?;
        for (node, page) in operator.plan.nodes.iter().zip(pages.join().unwrap_or_default()) {
            page.inspect(|page| add_program(&mut report, &node.name, page));
        }
        if !operator.plan.dev && report.archive.is_none() {
            report.alarms.push(NO_ARCHIVE.into());
        }
        let faults = faults.join().unwrap_or_default();
        report.alarms.extend(faults.iter().map(|fault| format!("wallets cannot connect to {fault}")));
        Ok(report)
    })
}

/// Adds what a node's metrics say of the program that it runs.
fn add_program(report: &mut StatusReport, name: &str, page: &str) {
    let Some(node) = report.nodes.iter_mut().find(|node| node.name == name) else { return };
    let info = page.lines().find_map(|line| line.strip_prefix("tallow_info{")?.split_once(",version=\""));
    node.version = info.and_then(|(_, rest)| rest.split('"').next()).map(String::from);
    node.program = Programs::parse(page).running;
    if page.contains(OVERDUE) {
        report.alarms.push(format!("{name} does not run the program of the last upgrade; run `tallow upgrade` again"));
    }
}

/// Gateways take no calls from operators, so they are asked on their metrics ports.
fn look_inside(operator: &Operator) -> Result<StatusReport> {
    let gateways: Vec<_> = operator.plan.nodes.iter().filter(|node| node.role == Role::Gateway).collect();
    let mut readiness = probe::readiness(gateways.iter().map(|node| node.metrics_address.as_str()));
    // A gateway's predecessor may be answering at its address.
    let heard: Vec<_> = gateways.iter().zip(&mut readiness).filter(|(_, it)| it.0 != Readiness::Silent).collect();
    let pages = presence::metrics(heard.iter().map(|(node, _)| **node));
    for ((_, readiness), page) in heard.into_iter().zip(pages) {
        if page.is_none() {
            *readiness = (Readiness::Silent, Vec::new());
        }
    }
    let health = |ready| match ready {
        // The report names the cause of a stoppage, and it is no fault of the gateway's.
        Readiness::Ready | Readiness::Stopped => Health::Up,
        Readiness::Unready => Health::Degraded,
        Readiness::Silent => Health::Down,
    };
    let nodes = || gateways.iter().map(|node| &node.name).zip(&readiness);
    let status =
        Status::new().with_gateways(nodes().map(|(name, (ready, _))| (name.clone(), health(*ready))).collect());
    let status =
        status.with_routes(operator.plan.nodes.iter().map(|it| (it.name.clone(), it.address.clone())).collect());
    let status = status.with_spares(operator.plan.spares());
    let concerns = nodes().flat_map(|(name, (_, concerns))| concerns.iter().map(move |it| format!("{name}: {it}")));
    let with_concerns = |mut report: StatusReport| {
        report.alarms.extend(concerns);
        let unasked = report.nodes.iter().filter(|node| node.health == Health::Unasked);
        let unasked = unasked.map(|node| format!("{}: not in this bank.toml, so it could not be asked", node.name));
        report.alarms.extend(unasked);
        report
    };
    operator.quietly(status).map(with_concerns).map_err(|error| match error.downcast_ref() {
        Some(Error::Stalled(_)) => anyhow!("no sequencer answers: the bank is down or out of reach"),
        _ => error,
    })
}

pub fn look_until(
    operator: &Operator,
    longest: Duration,
    is_good: impl Fn(&StatusReport) -> bool,
) -> Result<StatusReport> {
    repeat(|| look_inside(operator), longest, is_good)
}

fn repeat(
    look: impl Fn() -> Result<StatusReport>,
    longest: Duration,
    is_good: impl Fn(&StatusReport) -> bool,
) -> Result<StatusReport> {
    let began = Instant::now();
    loop {
        let report = look();
        if report.as_ref().is_ok_and(&is_good) || began.elapsed() >= longest {
            return report;
        }
        std::thread::sleep(PAUSE);
    }
}
