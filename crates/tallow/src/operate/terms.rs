//! Changes to a running bank's terms, and pauses.

use super::Operator;
use super::drift::{Setting, lifts};
use crate::terminal::{Folder, print};
use anyhow::{Result, ensure};
use std::path::Path;
use tallow_admin::{Change, ReadView};
use tallow_cashu::amount;
use tallow_protocol::{Schedule, Service, Terms, View, format_time};
use tallow_setup::Plan;

const KEYSETS_MANY: u64 = 1000;
/// A little over what `active = "1h"` gives with the other defaults, which is the most that has been tried.
const KEYSETS_MAX: u64 = 20_000;

/// Refuses a plan for a new bank, or for the one with this view. `check`, `init`, `bundles` and `apply` all call it.
pub fn check(plan: &Plan, path: &Path, view: Option<&View>) -> Result<()> {
    let Some(view) = view else {
        ensure!(
            plan.unit != "auth",
            "Cashu reserves the unit \"auth\" for its logins, so no wallet takes it for money"
        );
        return check_keysets(plan);
    };
    plan.refuse_other_charter(&view.charter, path)?;
    let keeps_promise = |terms: &Terms| terms.schedule.retry_window >= Schedule::RETRY_WINDOW_PROMISED;
    ensure!(
        keeps_promise(&plan.terms) || !keeps_promise(&view.terms),
        "this bank has promised retries for 30 days, even with `dev = true`"
    );
    // Earlier releases allowed any number, and the commands of such a bank must go on working.
    if plan.terms.schedule == view.terms.schedule { Ok(()) } else { check_keysets(plan) }
}

/// Every change of keysets sends all their keys to every gateway, and a signer derives them all when it starts.
fn check_keysets(Plan { terms: Terms { schedule, .. }, dev, .. }: &Plan) -> Result<()> {
    let count = (schedule.active + schedule.spendable + schedule.retry_window) / schedule.active;
    let cause = format!("these epochs keep {count} keysets live, and each change of keysets then holds payments up");
    ensure!(
        *dev || count <= KEYSETS_MAX,
        "{cause}; a new bank may have at most {KEYSETS_MAX}, as may a new schedule, so make `active` longer or `spendable` shorter"
    );
    if count > KEYSETS_MANY {
        eprintln!("warning: {cause}; see docs/sizing.md");
    }
    Ok(())
}

/// A length of time, in days if they are whole.
pub fn span(seconds: u64) -> String {
    match seconds % 86_400 {
        0 => format!("{} days", seconds / 86_400),
        _ => format!("{seconds} s"),
    }
}

/// Each key of `bank.toml` that the terms hold, with its value, and its amount if it is a limit.
fn settings(
    Terms { name, contacts, notice, fee_ppk, schedule, limits }: &Terms,
    unit: &str,
) -> [(&'static str, String, Option<u64>); 11] {
    let limit = |key, limit: Option<u64>| (key, limit.map_or("none".into(), |it| amount::show(it, unit)), limit);
    let Schedule { active, spendable, retry_window } = *schedule;
    [
        ("name", format!("{name:?}"), None),
        ("contacts", format!("{contacts:?}"), None),
        ("notice", notice.as_ref().map_or("none".into(), |notice| format!("{notice:?}")), None),
        ("fee_ppk", fee_ppk.to_string(), None),
        ("epochs.active", span(active), None),
        ("epochs.spendable", span(spendable), None),
        ("epochs.retry_window", span(retry_window), None),
        limit("limits.deposit", limits.deposit),
        limit("limits.payout", limits.payout),
        limit("limits.issue", limits.issue),
        limit("limits.outstanding", limits.outstanding),
    ]
}

/// The terms, as the bank and the plan have them.
pub(super) fn compare(plan: &Plan, bank: &Terms) -> impl Iterator<Item = Setting> + use<> {
    let pairs = settings(bank, &plan.unit).into_iter().zip(settings(&plan.terms, &plan.unit));
    pairs.map(|((key, in_bank, old), (_, in_plan, new))| Setting { key, in_bank, in_plan, is_lifted: lifts(old, new) })
}

/// Says what [`apply`] would change.
pub fn describe(plan: &Plan, view: &View) -> Result<()> {
    let mut changed = compare(plan, &view.terms).filter(|it| it.in_bank != it.in_plan);
    changed.try_for_each(|it| print(format_args!("change {}: from {} to {}", it.key, it.in_bank, it.in_plan)))
}

/// Gives the bank the plan's terms.
pub fn apply(operator: &Operator) -> Result<()> {
    operator.run(Change::Terms(operator.plan.terms.clone().into()))?;
    let View { terms, epochs, .. } = operator.run(ReadView)?;
    if let Some(last) = epochs.last()
        && (last.fee_ppk, last.schedule(terms.schedule.retry_window)) != (terms.fee_ppk, terms.schedule)
    {
        print(format_args!(
            "Open keysets keep their fee and dates. The first on the new terms is active from {}, or from the next `tallow rotate seed`.",
            format_time(last.ends_at)
        ))?;
    }
    Ok(())
}

#[derive(Debug, clap::Args)]
pub struct PauseOptions {
    #[command(flatten)]
    bank: Folder,
    /// What to act on
    #[arg(required = true)]
    what: Vec<Pausable>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Pausable {
    /// Quotes for deposits, their reports and their mints
    Deposits,
    /// Quotes for payouts, and melts
    Payouts,
    /// Every new spend and every new coin, as after an unknown loss
    Payments,
}

/// `tallow pause` and `tallow resume`.
pub fn pause(PauseOptions { bank, what }: PauseOptions, paused: bool) -> Result<()> {
    let operator = Operator::open(bank.open()?)?;
    let mut done = Vec::new();
    // After a restore the archive can be incomplete for days. A loss that took this change would pause payments anyway.
    let awaits_archive = paused || !matches!(what[..], [Pausable::Payments]);
    for each in what {
        let service = match each {
            Pausable::Deposits => Service::Deposits,
            Pausable::Payouts => Service::Payouts,
            Pausable::Payments => Service::Payments,
        };
        operator.run(Change::Pause { service, paused })?;
        done.push(format!("The bank has {} {}.", if paused { "paused" } else { "resumed" }, service.name()));
    }
    if !paused && operator.quietly(ReadView)?.is_drill() {
        done = vec!["This bank is a restore drill, so it still records nothing.".into()];
    }
    // Every change comes first, so that neither the archive nor a closed output can stop one.
    print(done.join("\n"))?;
    if awaits_archive { operator.await_archive() } else { Ok(()) }
}
