//! Whether a bank that has a leader clears payments, and whether any node still needs a recovery.

use super::choose::rivals;
use super::survey::{Holder, Inventory};
use crate::Survey;
use tallow_protocol::message::recover::LogHoldings;
use tallow_protocol::message::sequencer_admin::Standing;
use tallow_protocol::{Generation, Mark, Position, Retention, Role, SlotSet, Slots, Stoppage, View};

/// Whether the bank that this log leads has the records of every copy in reach, and shuts no node out.
pub(super) fn is_whole(log: &LogHoldings, inventory: &Inventory) -> bool {
    let (known, view) = (inventory.known, &log.ledger.view);
    let (running, retention) =
        (inventory.lineage(view.generation), Retention::new(&log.report.history, &log.ledger.losses));
    // One of the leader's own generation may just have answered after it.
    let is_apart = |copy: Holder| {
        let has_pooled = !known.is_folder(copy.node) && copy.store.is_some_and(|held| held.pooled.is_some());
        let is_needed = has_pooled && view.member(copy.node).is_some();
        is_needed || copy.beyond(&retention, &running).is_some_and(|mark| mark.generation() != view.generation)
    };
    let mut logs = inventory.sequencers().filter(|(node, _)| !known.is_removed(*node, Some(view)));
    rivals(inventory, &running).is_empty()
        && !logs.any(|(_, log)| is_stuck(log, running.generation))
        && !inventory.all_copies().filter(|copy| !known.is_withheld(copy.node)).any(is_apart)
}

/// Whether some voter leads, or says that it follows a leader.
pub(super) fn is_led(bank: &Survey) -> bool {
    let mut answers = bank.members().iter().filter_map(|member| bank.sequencer(member.id));
    answers.any(|status| matches!(status.standing, Standing::Leader | Standing::Follower) && status.leader.is_some())
}

/// Whether only a recovery can bring this sequencer back.
pub(super) fn is_stuck(log: &LogHoldings, running: Generation) -> bool {
    let generation = log.report.lineage.generation;
    log.report.fence > generation || log.is_forked || generation > running
}

/// Whether the leader's log lacks no commit of its generation, and leads on from a complete replica of every slot.
pub(super) fn is_clearing(log: &LogHoldings, inventory: &Inventory) -> bool {
    let (history, end) = (&log.report.history, log.report.history.head());
    let is_lacking = inventory.marks().iter().any(|it| it.generation() == end.generation() && !history.covers(it));
    // A sequencer that was replaced may still be running, but no store asks it for anything.
    let feeding = || inventory.sequencers().filter(|(node, _)| log.ledger.view.member(*node).is_some());
    let follows = |head: Mark| {
        let is_on_history = head.generation() == log.report.lineage.generation
            || log.report.history.descends_from(&head, &log.ledger.losses);
        is_on_history && feeding().any(|(_, log)| log.report.committed.is_some() && head.position >= log.after_min)
    };
    let stores =
        inventory.all_copies().filter_map(|copy| Some((copy.node, copy.store.filter(|it| it.pooled.is_none())?)));
    let stores = stores.filter(|(node, _)| log.ledger.view.member(*node).is_some());
    let stores = stores.filter(|(_, held)| follows(held.summary.history.head()));
    let served = stores.fold(SlotSet::default(), |slots, (_, held)| slots.union(&held.serving()));
    log.ledger.unpooled.is_empty() && served.covers(Slots::ALL) && !is_lacking
}

/// What a payment would still wait for, if anything.
pub(super) fn lacking(bank: &Survey, view: &View, (generation, position): (Generation, Position)) -> Option<String> {
    let stores = || view.members_with(Role::Store).filter_map(|member| Some((member.id, bank.store(member.id)?)));
    let current = stores().filter(|(_, status)| (status.generation, status.position) >= (generation, position));
    let served = current.map(|(id, status)| status.complete.intersection(&view.placement.owned_by(id)));
    if !served.fold(SlotSet::default(), |all, slots| all.union(&slots)).covers(Slots::ALL) {
        let behind = stores().map(|(_, status)| position.saturating_sub(status.position)).sum::<u64>();
        let copied = stores().map(|(_, status)| status.copied_bytes).sum::<u64>() / 1000;
        return Some(format!("waiting for a store of each range ({behind} entries behind, {copied} kB copied)"));
    }
    let pongs = || view.members_with(Role::Signer).filter_map(|member| bank.signer(member.id));
    let seeded = || pongs().filter(|pong| view.needed_epochs().all(|epoch| pong.seeds.contains(&epoch.seed)));
    if pongs().count() > 0 && seeded().count() == 0 {
        return Some("waiting for a signer that has every seed (copy machines/ to the machines, after `tallow import-seeds` if the vault lacks one; if it is lost for good, see `tallow rotate seed --help`)".into());
    }
    let is_ready = seeded().any(|pong| pong.ready && pong.stoppage != Some(Stoppage::NoStore));
    (!is_ready).then(|| "waiting for a signer".into())
}
