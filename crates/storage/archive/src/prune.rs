//! Keeps the archive bounded: two bases of each slot, and the log since the older. Nothing else removes an object.

use crate::base::{BASES, Base, Catalogue, PIECES};
use crate::log::LOG;
use crate::numbered::{self, End};
use crate::{Archive, Error, Flaw, if_sound};
use tallow_protocol::{SlotSet, Slots};

impl Catalogue {
    /// The bases to keep and the first object of the log to keep, unless everything is needed.
    pub(crate) fn needed(&self) -> Option<(Vec<Base>, u64)> {
        let chain = self.tip.state.chain.filter(|_| self.complete().covers(Slots::ALL))?;
        let (mut once, mut twice, mut kept) = (SlotSet::default(), SlotSet::default(), Vec::new());
        for base in self.unflawed_bases().filter(|base| base.object <= self.tip.number) {
            if !twice.covers(base.slots) {
                twice = twice.union(&once.intersection(&base.slots.into()));
                once = once.union(&base.slots.into());
                kept.push(*base);
            }
        }
        let oldest = kept.last().filter(|_| twice.covers(Slots::ALL))?.object;
        // The books as of the tip come from the last summary, and the tip is checked against the object before it.
        Some((kept, oldest.min(chain.last_summary).saturating_sub(1)))
    }
}

impl Archive {
    /// Removes up to a thousand objects of the log and of each base that no restore needs. Returns whether there may be more.
    ///
    /// It goes by what listings show, and never by what they lack, so one that is wrongly empty removes nothing. If a base
    /// that is to be kept lacks an object, it leaves a note of that, and removes nothing either.
    pub fn prune(&self, catalogue: &Catalogue) -> Result<bool, Error> {
        let Some((kept, log_from)) = catalogue.needed() else { return Ok(false) };
        // A draft that is newer than what is kept may still be growing.
        let is_dead = |base: &Base| !kept.contains(base) && (base.object < log_from || catalogue.bases.contains(base));
        let dead_in = |folder| self.bases_in(folder).map(|bases| Vec::from_iter(bases.into_iter().filter(is_dead)));
        let (manifests, pieces, log_through) = (dead_in(BASES)?, dead_in(PIECES)?, log_from.saturating_sub(1));
        if manifests.is_empty() && pieces.is_empty() && self.numbers(LOG, 0..=log_through, End::Lowest)?.is_empty() {
            return Ok(false);
        }
        for base in &kept {
            if !if_sound(self.read(&base.manifest()))?.map_or(Ok(false), |count| self.has_pieces(base, count))? {
                return self.note_flaw(&Flaw::Base(*base)).map(|()| true);
            }
        }
        let is_past = |flaw: &&Flaw| match flaw {
            Flaw::Log(number) => *number < log_from,
            Flaw::Base(base) => is_dead(base),
            Flaw::Gap => false,
        };
        let notes = catalogue.flaws.iter().filter(is_past).filter_map(Flaw::note);
        manifests.iter().map(Base::manifest).chain(notes).try_for_each(|name| self.bucket.remove(&self.path(&name)))?;
        pieces.iter().try_for_each(|base| self.remove_some(&base.folder(), u64::MAX).map(drop))?;
        Ok(self.remove_some(LOG, log_through)? || !pieces.is_empty())
    }

    /// [`Archive::append`] relies on the order: an object is gone before the removal of the next begins.
    fn remove_some(&self, folder: &str, through: u64) -> Result<bool, Error> {
        let numbers = self.numbers(folder, 0..=through, End::Lowest)?;
        numbers.iter().try_for_each(|number| self.bucket.remove(&self.path(&numbered::name(folder, *number))))?;
        Ok(!numbers.is_empty())
    }
}
