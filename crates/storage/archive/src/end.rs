//! Where a restore begins to read.
//!
//! That is not always the last object. A new chain begins as far back as the leader's log does, so until it has caught up the
//! chain before it reaches further. And an object without a chain only fences.
//!
//! A log that has lost its last objects looks like a shorter one. So the leader marks, in another folder, how far the log has got.
//! A bucket that goes back as a whole takes those marks with it, and nothing in it can show that.

use crate::base::{BASES, Base, Catalogue, DRAFTS};
use crate::log::{self, LogObject, Tip, TipState};
use crate::{Archive, Error, Fetched, numbered};
use tallow_protocol::{Mark, Timestamp};

/// The folder of the leader's marks.
pub(crate) const ENDS: &str = "ends";

/// The last of the leader's marks. They rise with their numbers.
#[derive(Clone, Copy, Debug, Default)]
pub struct MarkedEnd {
    number: u64,
    entry: Mark,
}

/// The archive as a restore sees it.
#[derive(Clone)]
pub(crate) struct End {
    /// Its tip is the sound object that reaches furthest, with what the last one says of fences and of the bank's leaving.
    /// It has no notes of flaws, since a restore reads the objects themselves, and they may have been mended.
    pub catalogue: Catalogue,
    /// A later object that is missing or damaged, and so may have reached further. It may be past the last.
    pub lost: Option<u64>,
    /// The [number](Tip::number) at which the log ends.
    pub last: u64,
}

impl Archive {
    /// Leaves evidence that the log has reached this object, for a restore that finds it missing. Pass what the last call returned,
    /// unless that failed or another leader may have written since.
    ///
    /// A mark takes the number of its object, by which it is pruned. But a log that has lost its end is written again in fewer
    /// objects, and a mark must still come after all earlier ones.
    pub fn mark_end(&self, tip: &Tip, last: Option<MarkedEnd>) -> Result<MarkedEnd, Error> {
        let (last, entry) = (last.map_or_else(|| self.marked_end(), Ok)?, tip.state.mark);
        if entry <= last.entry {
            return Ok(last);
        }
        let mut number = tip.number.max(last.number + 1);
        while self.create(&numbered::name(ENDS, number), &entry)?.is_none() {
            number += 1;
        }
        Ok(MarkedEnd { number, entry })
    }

    fn marked_end(&self) -> Result<MarkedEnd, Error> {
        for object in self.read_down(ENDS, u64::MAX) {
            if let (number, Fetched::Sound(_, entry)) = object? {
                return Ok(MarkedEnd { number, entry });
            }
        }
        Ok(MarkedEnd::default())
    }

    pub(crate) fn end(&self) -> Result<End, Error> {
        // These are read first, so that none is ahead of a log that is still growing.
        let mut bases = self.finished(self.bases_in(BASES)?)?;
        let drafts = Vec::from_iter(self.bases_in(DRAFTS)?.into_iter().filter(|draft| !bases.contains(draft)));
        bases.extend(self.heartbeats(drafts.into_iter())?.into_iter().map(|(draft, _)| draft));
        let (scrubbed, marked) = (self.scrubbed_through()?, self.marked_end()?.entry);
        let listed = Catalogue { flaws: Vec::new(), ..self.catalogue()? };
        let Tip { number: last, state: latest, .. } = &listed.tip;
        let rank = |end: &End| (end.catalogue.tip.state.mark, end.lost.is_none(), end.catalogue.complete().count());
        let (mut best, mut lost, mut limit) = (None::<End>, None, *last);
        loop {
            // Only a leader that has caught up writes a second summary, and no earlier chain reaches further than it did then.
            let chain = best.as_ref().and_then(|best| best.catalogue.tip.state.chain);
            let (number, LogObject { state, .. }) = match self.last_sound(limit) {
                Ok(Some(object)) => object,
                Err(Error::Unreadable(..)) if chain.is_some_and(|it| it.last_summary > it.first) => break,
                Ok(None) => break,
                Err(error) => return Err(error),
            };
            lost = (number < limit).then_some(number + 1).or(lost);
            limit = state.chain.map_or(number, |chain| chain.first) - 1;
            if state.chain.is_none() {
                continue;
            }
            let (lineage, at_risk) = (latest.lineage.clone(), state.at_risk.filter(|_| number == *last));
            let state = TipState { lineage, at_risk, fence: latest.fence, is_abandoned: latest.is_abandoned, ..state };
            let tip = Tip { number, state, damage: lost.map(log::name), ..Tip::default() };
            let end = End { catalogue: self.with_genesis(Catalogue { tip, ..listed.clone() })?, lost, last: *last };
            best = best.filter(|best| rank(best) >= rank(&end)).or(Some(end));
        }
        let is_cut_short = self.has_gone_further(&listed.tip, bases, &scrubbed)?;
        let end = best.unwrap_or(End { lost, last: *last, catalogue: listed });
        let is_cut_short = is_cut_short || marked > end.catalogue.tip.state.mark;
        Ok(End { lost: end.lost.or(is_cut_short.then_some(end.last + 1)), ..end })
    }

    /// Whether the names of bases or of scrubs show that the log had objects after this one.
    ///
    /// A leader that has made up for a bucket's loss may have taken fewer objects for the same entries. Its log time shows that.
    fn has_gone_further(&self, tip: &Tip, mut bases: Vec<Base>, scrubs: &[(u64, Timestamp)]) -> Result<bool, Error> {
        // The objects that have closed the archive since may have taken the numbers of those that are missing. No scrub begins at
        // one of them, and a base that does is anchored to it.
        let (number, state) = self.before_closings(tip)?;
        bases.retain(|base| base.object >= number && base.time >= state.time);
        let is_later = |(object, time): &(u64, Timestamp)| *object > number && *time >= state.time;
        let is_ahead = bases.iter().any(|base| base.object > tip.number) || scrubs.iter().any(is_later);
        Ok(is_ahead || bases.len() > self.anchored(bases)?.len())
    }

    /// The number and the state of the last object that does more than [close](Self::close) the archive.
    pub(crate) fn before_closings(&self, tip: &Tip) -> Result<(u64, TipState), Error> {
        let (mut number, mut state) = (tip.number, tip.state.clone());
        while state.fence > state.mark.generation() && number > 1 {
            let is_closed_by_next = |(at, it): &(u64, LogObject)| {
                *at == number - 1
                    && it.state.fence < state.fence
                    && state == TipState { fence: state.fence, at_risk: None, ..it.state.clone() }
            };
            let Some((at, before)) = self.last_sound(number - 1)?.filter(is_closed_by_next) else { break };
            (number, state) = (at, before.state);
        }
        Ok((number, state))
    }
}
