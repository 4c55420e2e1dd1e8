//! A signer forgets its view when it restarts, but keeps its seeds. They may be the only sign of a lost `rotate seed`.

use super::plan::{Exposure, Plan};
use crate::{Error, Survey};
use tallow_protocol::{Fingerprint, Role, View};

pub(super) const WAITING: &str = "waiting for a signer to name its seeds (start one, even on an empty disk)";

/// Whether a plan that may give up history has been checked against the seeds of at least one signer.
pub(super) fn are_checked(bank: &Survey, plan: &Plan, given_up: &[Fingerprint]) -> Result<bool, Error> {
    if plan.exposure() != Exposure::Unknown {
        return Ok(true);
    }
    let view = plan.view();
    refuse_unnamed(bank, &view, given_up)?;
    Ok(view.members_with(Role::Signer).any(|signer| bank.signer(signer.id).is_some()))
}

/// Refuses a view that lacks the keysets of a signer's newest seeds, since their coins would be refused for good.
///
/// Signers list their seeds oldest first. One from before a seed that the view has was left by an interrupted rotation.
fn refuse_unnamed(bank: &Survey, view: &View, given_up: &[Fingerprint]) -> Result<(), Error> {
    for signer in view.members_with(Role::Signer) {
        let seeds = bank.signer(signer.id).into_iter().flat_map(|pong| pong.seeds.iter().rev());
        let mut unnamed = seeds.take_while(|seed| view.epochs.iter().all(|epoch| epoch.seed != **seed));
        if let Some(seed) = unnamed.find(|seed| !given_up.contains(seed)) {
            return Err(Error::Refused(format!(
                "{} has the seed {seed}, whose keysets no history in reach lists, so their coins would be refused for \
                 good. Run this beside the admin/ or vault/ that made the last `tallow rotate seed`. If that never \
                 finished, or both are lost, add `--without {seed}`",
                signer.name
            )));
        }
    }
    Ok(())
}
