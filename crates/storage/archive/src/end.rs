//! Where a restore begins to read.
//!
//! That is not always the last object. A new chain begins as far back as the leader's log does, so until it has caught up the
//! chain before it reaches further. And an object without a chain only fences.

use crate::base::Catalogue;
use crate::log::{self, Tip, TipState};
use crate::{Archive, Error};

/// The archive as a restore sees it.
#[derive(Clone)]
pub(crate) struct End {
    /// Its tip is the sound object that reaches furthest, with what the last one says of fences and of the bank's leaving.
    /// It has no notes of flaws, since a restore reads the objects themselves, and they may have been mended.
    pub catalogue: Catalogue,
    /// A later object that is missing or damaged, and so may have reached further.
    pub lost: Option<u64>,
    /// The highest number that is taken.
    pub last: u64,
}

impl Archive {
    pub(crate) fn end(&self) -> Result<End, Error> {
        let listed = Catalogue { flaws: Vec::new(), ..self.catalogue()? };
        let Tip { number: last, state: latest, .. } = &listed.tip;
        let rank = |end: &End| (end.catalogue.tip.state.mark, end.lost.is_none(), end.catalogue.complete().count());
        let (mut best, mut lost, mut limit) = (None, None, *last);
        while let Some((number, log::LogObject { state, .. })) = self.last_sound(limit)? {
            lost = (number < limit).then_some(number + 1).or(lost);
            limit = state.chain.map_or(number, |chain| chain.first) - 1;
            if state.chain.is_none() {
                continue;
            }
            let (lineage, at_risk) = (latest.lineage.clone(), state.at_risk.filter(|_| number == *last));
            let state = TipState { lineage, at_risk, fence: latest.fence, is_abandoned: latest.is_abandoned, ..state };
            let tip = Tip { number, state, damage: lost.map(log::name), header: None };
            let end = End { catalogue: self.with_genesis(Catalogue { tip, ..listed.clone() })?, lost, last: *last };
            best = best.filter(|best| rank(best) >= rank(&end)).or(Some(end));
        }
        Ok(best.unwrap_or(End { lost, last: *last, catalogue: listed }))
    }
}
