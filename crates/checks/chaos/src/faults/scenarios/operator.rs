//! What an operator sees and does when the bank has stopped: `tallow status`, then `tallow recover`.

use crate::faults::Stage;
use crate::faults::bank::{text, wait_for};
use crate::faults::disk;
use crate::record::{Loss, Service, Time};
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use std::process::Output;
use std::time::Duration;

/// Longer than a starting sequencer waits for silent nodes before it makes do without them.
const ROLL_CALL_TIME: Duration = Duration::from_secs(8);
/// What the operator agrees to bear when the loss is unknown. It is more than the wallets move.
const UNKNOWN_LOSS: u64 = 1 << 40;

/// What `tallow recover` says if its only doubt is whether the disks are backups.
const POWER_CUT: &str = "as after a power cut";

/// What `tallow status` says of a node that stays out until its records are pooled.
pub const UNPOOLED: &str = "that the bank may lack";

/// What `tallow recover` says that it would lose.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Finding {
    Nothing,
    AtMost(u64),
    Unknown,
}

impl Finding {
    fn of(output: &Output) -> Result<Self> {
        let text = text(output);
        if output.status.success() {
            return Ok(Self::Nothing);
        }
        ensure!(text.contains("--accept-loss") || text.contains(POWER_CUT), "`tallow recover` failed:\n{text}");
        match number_after("at most ", &text) {
            Some(amount) => Ok(Self::AtMost(amount)),
            None if text.contains("unknown") => Ok(Self::Unknown),
            None => bail!("`tallow recover` states no loss:\n{text}"),
        }
    }
}

fn number_after(words: &str, text: &str) -> Option<u64> {
    text.split(words).skip(1).find_map(|rest| rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok())
}

/// No payment may clear from now until the next phase, and `tallow status` must say why.
pub fn expect_stop(stage: &Stage, what: &str) -> Result<()> {
    stage.phase(what, Service::Stopped);
    std::thread::sleep(ROLL_CALL_TIME);
    expect_advice(stage, what)
}

/// Starts every node, of which some hold spends that the bank lacks. It must stop once it has heard them.
pub fn expect_stop_for_pooling(stage: &mut Stage, what: &str) -> Result<()> {
    stage.phase(what, Service::None);
    stage.bank.lift_faults()?;
    wait_for("the bank to stop for the spends that it lacks", || {
        Ok(text(&stage.bank.output(&["status"])?).contains("no payment clears until the spends").then_some(()))
    })?;
    expect_stop(stage, "  its spends are not pooled")
}

/// `tallow status` must not be green, and must name the way out.
pub fn expect_advice(stage: &Stage, what: &str) -> Result<()> {
    let mut said = String::new();
    let explained = wait_for("`tallow status` to name `tallow recover`", || {
        let status = stage.bank.output(&["status"])?;
        said = text(&status);
        ensure!(!status.status.success(), "`tallow status` is green, though the bank should have stopped");
        Ok(said.contains("tallow recover").then_some(()))
    });
    explained.with_context(|| format!("after \"{what}\":\n{said}"))
}

/// Runs `tallow recover --dry-run`, which must leave the operator's files as they were.
pub fn dry_run(stage: &Stage) -> Result<Finding> {
    let files = || ["admin", "vault", "machines"].map(|name| disk::contents(&stage.bank.folder.join(name)).ok());
    let before = files();
    let finding = Finding::of(&stage.bank.output(&["recover", "--dry-run"])?)?;
    ensure!(before == files(), "`tallow recover --dry-run` changed the operator's files");
    Ok(finding)
}

/// Runs `tallow recover`, which must find nothing lost. The record shows whether that is true.
pub fn recover(stage: &Stage) -> Result<()> {
    let finding = dry_run(stage)?;
    ensure!(finding == Finding::Nothing, "nothing is lost, but `tallow recover --dry-run` finds {finding:?}");
    stage.phase("  recover", Service::None);
    run_recover(stage, &[])
}

/// Starts every node, waits for the bank to be held, and says that its disks are current.
pub fn end_power_cut(stage: &mut Stage) -> Result<()> {
    stage.bank.lift_faults()?;
    confirm_disks(stage)
}

/// The same for the nodes that run.
pub fn confirm_disks(stage: &Stage) -> Result<()> {
    wait_for("the bank to be held", || Ok(is_held(&stage.bank.output(&["status"])?).then_some(())))?;
    run_recover(stage, &["--disks-are-current"])
}

/// Whether `tallow status` said that the bank waits to hear about its disks.
pub fn is_held(status: &Output) -> bool {
    text(status).contains("the disks may be backups")
}

/// `tallow recover` may succeed only once payments clear, or wait for nothing but the operator after a loss.
pub fn run_recover(stage: &Stage, flags: &[&str]) -> Result<()> {
    run_recover_with(stage, flags, || stage.recorder.can_pay())
}

/// The same, for a scenario that has its own way to try a payment.
pub fn run_recover_with(stage: &Stage, flags: &[&str], can_pay: impl FnOnce() -> bool) -> Result<()> {
    stage.bank.command(&[&["recover"], flags].concat())?;
    let accepts_loss = flags.iter().any(|flag| flag.starts_with("--accept-loss"));
    if accepts_loss {
        resume_payments(stage)?;
    }
    ensure!(can_pay(), "`tallow recover` has succeeded, but no payment clears");
    if accepts_loss { resume_mints(stage) } else { Ok(()) }
}

/// Ends the pause that an unknown loss puts on payments. No other loss may pause them.
fn resume_payments(stage: &Stage) -> Result<()> {
    let books = wait_for("`tallow status` to show the books", || {
        Ok(Some(status(stage)?).filter(|it| it["leader"].is_string() && it["has_unknown_loss"].is_boolean()))
    })?;
    if books["has_unknown_loss"] == true {
        return stage.bank.command(&["resume", "payments"]).map(drop);
    }
    ensure!(books["paused"] == json!([]), "the bank has paused {}, though no loss is unknown", books["paused"]);
    Ok(())
}

/// What `tallow status --json` prints, or null.
pub fn status(stage: &Stage) -> Result<Value> {
    Ok(serde_json::from_slice(&stage.bank.output(&["status", "--json"])?.stdout).unwrap_or_default())
}

/// Ends the holds that an accepted loss puts on payments and on mints. The recorder's core system redeems nothing.
pub fn resume_mints(stage: &Stage) -> Result<()> {
    resume_payments(stage)?;
    stage.bank.command(&["resume-mints", "--redemptions-repeated"]).map(drop)
}

/// Runs `tallow recover` without `--accept-loss`, and with too small an amount. It must refuse both.
pub fn expect_refusal(stage: &Stage) -> Result<Finding> {
    let foreseen = dry_run(stage)?;
    ensure!(foreseen != Finding::Nothing, "`tallow recover --dry-run` is sure that nothing is lost");
    let finding = Finding::of(&stage.bank.output(&["recover"])?)?;
    ensure!(finding != Finding::Nothing, "`tallow recover` went ahead, though a dry run found {foreseen:?}");
    if let Finding::AtMost(amount @ 1..) = finding {
        let short = stage.bank.output(&["recover", &acceptance(Finding::AtMost(amount - 1))])?;
        ensure!(
            Finding::of(&short)? != Finding::Nothing,
            "`tallow recover` accepted less than the {amount} that it may lose"
        );
    }
    Ok(finding)
}

/// The flag with which an operator accepts what was found.
pub fn acceptance(finding: Finding) -> String {
    format!("--accept-loss={}", if let Finding::AtMost(amount) = finding { amount } else { UNKNOWN_LOSS })
}

fn last_payout(stage: &Stage) -> String {
    format!("--last-payout={}", stage.recorder.last_payout())
}

/// Accepts a loss that the bank cannot rule out, but that has not happened. So the record goes on, and allows none.
pub fn recover_in_doubt(stage: &Stage) -> Result<()> {
    expect_refusal(stage)?;
    stage.phase("  recover, accepting a loss", Service::None);
    run_recover(stage, &accept_doubt(stage).each_ref().map(String::as_str))
}

/// The flags for that, which allow no overdraft. From now on, deposit numbers may jump.
pub fn accept_doubt(stage: &Stage) -> [String; 2] {
    stage.recorder.note_doubt();
    [acceptance(Finding::AtMost(0)), last_payout(stage)]
}

/// Whether `tallow recover` knows of no spend that is missing. It must refuse all the same, since it cannot rule one out.
pub fn is_only_in_doubt(stage: &Stage, flags: &[&str]) -> Result<bool> {
    // It waits only 3 s for each node, and a verdict without one that runs says nothing of this bank.
    let running = stage.bank.names(|node| node.is_running());
    let output = wait_for("`tallow recover` to hear every node that runs", || {
        let output = stage.bank.output(&[&["recover"], flags].concat())?;
        let said = text(&output);
        let lists = ["Not answering: ", "no answer from "].map(|words| said.split_once(words).unwrap_or_default().1);
        let mut silent = lists.iter().flat_map(|list| list.split(['.', ';']).next().unwrap_or_default().split(", "));
        let is_short = !output.status.success() && silent.any(|name| running.iter().any(|it| it == name));
        Ok((!is_short).then_some(output))
    })?;
    let said = text(&output);
    ensure!(
        Finding::of(&output)? == Finding::Unknown,
        "two logs are lost, but the loss is not called unknown:\n{said}"
    );
    Ok(said.contains("so there may be none") || said.contains(POWER_CUT))
}

pub fn expect_only_doubt(stage: &Stage, flags: &[&str]) -> Result<()> {
    ensure!(is_only_in_doubt(stage, flags)?, "nothing is lost, but `tallow recover` says that something is");
    Ok(())
}

/// Recovers from the loss of two or three logs, when the stores hold every spend. The record allows no loss.
pub fn recover_without_logs(stage: &Stage) -> Result<()> {
    expect_only_doubt(stage, &[])?;
    stage.phase("  recover, accepting a loss", Service::None);
    run_recover(stage, &accept_doubt(stage).each_ref().map(String::as_str))
}

/// What `tallow recover` says that the books count and no store holds, beside a loss that it cannot bound.
pub fn known_loss(stage: &Stage) -> Result<u64> {
    let said = text(&stage.bank.output(&["recover", "--dry-run"])?);
    number_after("worth up to ", &said).with_context(|| format!("the books show a loss, but it says:\n{said}"))
}

/// The value that the books show as honoured twice.
pub fn deficit(stage: &Stage) -> Result<u64> {
    let status = status(stage)?;
    status["deficit"].as_u64().with_context(|| format!("`tallow status` shows no deficit:\n{status}"))
}

/// Stops the wallets. Ending the gateways withdraws the requests that they still hold.
pub fn stop_wallets(stage: &mut Stage) -> Result<()> {
    let holders = stage.bank.names(|node| node.is_running() && node.role == "gateway");
    stage.bank.kill(&holders)?;
    stage.recorder.stop();
    holders.iter().try_for_each(|name| stage.bank.start(name))
}

/// Accepts a real loss, which the checker compares with the stated one. Spends from before `since` must survive.
pub fn recover_with_loss(stage: &mut Stage, since: Time) -> Result<Finding> {
    recover_within(stage, since, None)
}

/// The same. A loss that is called unknown may be no more than `bound`.
pub fn recover_within(stage: &mut Stage, since: Time, bound: Option<u64>) -> Result<Finding> {
    let finding = expect_refusal(stage)?;
    // Wallets that went on would spend lost coins again before the census could count them.
    stop_wallets(stage)?;

    // An operator may or may not know the last payout. Either way no number may be used again.
    let (flag, payout) = (acceptance(finding), fastrand::bool().then(|| last_payout(stage)));
    let arguments: Vec<_> = ["recover", &flag].into_iter().chain(payout.as_deref()).collect();
    // The first run is cut short, so the second must also deal with whatever that one left.
    let first = stage.bank.spawn(&arguments)?;
    std::thread::sleep(Duration::from_millis(fastrand::u64(..30).pow(2)));
    drop(first);
    stage.bank.command(&arguments)?;
    resume_mints(stage)?;
    let stated = if let Finding::AtMost(amount) = finding { Some(amount) } else { bound };
    stage.record_loss(Loss { since, stated })?;
    Ok(finding)
}
