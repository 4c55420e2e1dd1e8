//! Turns the claims that a verdict keeps into the [adopted](Adoption) entries of the new log.
//!
//! A claim is adopted whole, with the records that a source has already. The old log's tail is about to be erased, so that
//! source could otherwise be left with the only copy of a confirmed spend.

use super::tails::{Verdict, counterpart};
use crate::recover::survey::{Holder, Inventory};
use std::collections::BTreeSet;
use tallow_protocol::message::recover::LogHoldings;
use tallow_protocol::{Adoption, Claim, History, Mark, NUMBERED, Position, Provisos, Record, Write, displaced};

/// A claim that a verdict keeps.
#[derive(Debug)]
pub(super) struct Kept {
    /// The entry in which it was read.
    pub entry: Mark,
    /// The entry as which it was judged. The two differ if an interrupted run has adopted the claim.
    pub origin: Mark,
    pub claim: Claim,
}

impl Verdict {
    /// The claims of each adopted entry, and what the generation's first entry says of them, if it goes on from `lead`.
    pub fn adopt(&self, lead: &History) -> (Vec<Vec<Claim>>, Adoption) {
        let (mut entries, mut adoption, mut taken) = (Vec::<Vec<Claim>>::new(), Adoption::default(), BTreeSet::new());
        for Kept { entry, origin, claim } in &self.claims {
            let is_counted = lead.covers(entry) || lead.covers(origin);
            let provisos = Provisos { is_repair: true, ..claim.provisos };
            // The lead's ledger has applied its own payout steps, and the payouts of other logs become doubtful.
            let mut repair = Claim { spend: claim.spend, provisos, ..Claim::blank() };
            for write in claim.writes.iter().filter_map(|write| place(write, claim, is_counted)) {
                let stored = self.stored.get(&(write.key, write.epoch_table()));
                // The first record of a key stands, and another spend's differs at least in its tag.
                let alone =
                    Claim { spend: claim.spend, writes: [write.clone()].into_iter().collect(), payout: None, provisos };
                let is_own = stored.is_none_or(|record| alone.into_records().eq([record.clone()]));
                if is_own && taken.insert((write.key, write.epoch_table())) {
                    if is_counted || stored.is_some() {
                        adoption.rewritten.entry(write.epoch).or_default().add(write.kind, write.denomination);
                    }
                    repair.writes.push(write);
                }
            }
            // Pooling sees only records that are in a store, so it could not note these.
            for (coin, other) in claim.writes.iter().filter_map(|it| Some((it, (it.key, counterpart(it)?)))) {
                if self.stored.contains_key(&other) || taken.contains(&other) {
                    let stand_in = displaced::redeemed_and_spent(&coin.clone().into_record(claim.spend));
                    let Record { epoch, key, kind, denomination, .. } = stand_in;
                    let place = (key, stand_in.epoch_table());
                    if !self.stored.contains_key(&place) && taken.insert(place) {
                        repair.writes.push(Write { epoch, key, kind, denomination, witness: None });
                    }
                }
            }
            match entries.last_mut() {
                _ if repair.writes.is_empty() => {}
                Some(last) if adoption.origins.last() == Some(origin) => last.push(repair),
                _ => {
                    entries.push(vec![repair]);
                    adoption.origins.push(*origin);
                }
            }
        }
        (entries, adoption)
    }
}

/// Two histories give one number to different items, so only the lead's claims keep their places in its feeds.
fn place(write: &Write, claim: &Claim, is_leads: bool) -> Option<Write> {
    if is_leads || !NUMBERED.contains(&write.epoch) {
        return Some(write.clone());
    }
    let stand_in = displaced::payment(&write.clone().into_record(claim.spend))?;
    Some(Write { epoch: stand_in.epoch, ..write.clone() })
}

/// The position after which the logs' tails, and so the adopted claims, have all that the `lead`'s history wrote.
///
/// A former log ends at its last known commit. This lets the next recovery see that the new log leads on from there.
pub(super) fn tails_start(inventory: &Inventory, lead: Holder) -> Option<Position> {
    let start = |log: &LogHoldings| {
        let is_all_tail = log.report.history.start_of(log.sources_of) == Some(log.settled.position);
        log.adopted_after.filter(|_| is_all_tail).unwrap_or(log.settled.position)
    };
    let end = lead.history.head().position;
    let own = lead.log.map_or(end, |log| log.settled.position);
    let leads_on =
        |log: &&LogHoldings| lead.history.covers(&log.settled) && log.report.history.shared_with(lead.history) >= own;
    inventory.logs().map(|(_, log)| log).filter(leads_on).map(start).min().filter(|start| *start < end)
}
