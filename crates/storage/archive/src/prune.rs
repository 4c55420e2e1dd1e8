//! Keeps the archive bounded: two bases of each slot, and the log since the older.

use crate::base::{Base, Catalogue, PIECES};
use crate::log::LOG;
use crate::numbered::{self, End};
use crate::{Archive, Error};
use tallow_protocol::{SlotSet, Slots};

impl Catalogue {
    /// The bases to keep and the first object of the log to keep, unless everything is needed.
    pub(crate) fn needed(&self) -> Option<(Vec<Base>, u64)> {
        let chain = self.tip.state.chain.filter(|_| self.complete().covers(Slots::ALL))?;
        let (mut once, mut twice, mut kept) = (SlotSet::default(), SlotSet::default(), Vec::new());
        for base in self.bases.iter().filter(|base| base.object <= self.tip.number) {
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
    /// Removes up to a thousand objects that no restore needs. Returns whether there may be more.
    pub fn prune(&self, catalogue: &Catalogue) -> Result<bool, Error> {
        let Some((kept, log_from)) = catalogue.needed() else { return Ok(false) };
        for base in catalogue.bases.iter().filter(|base| !kept.contains(base)) {
            self.bucket.remove(&self.path(&base.manifest()))?;
        }
        // A draft that is newer than what is kept may still be growing.
        let is_dead = |base: &Base| !kept.contains(base) && (base.object < log_from || catalogue.bases.contains(base));
        for base in self.bases_in(PIECES)?.into_iter().filter(is_dead) {
            if self.discard(&base)? {
                return Ok(true);
            }
        }
        if log_from == 0 { Ok(false) } else { self.remove_some(LOG, log_from - 1) }
    }

    /// Removes up to a thousand pieces of a base that does not count. Returns whether there may be more.
    pub fn discard(&self, base: &Base) -> Result<bool, Error> {
        self.remove_some(&base.folder(), u64::MAX)
    }

    /// [`Archive::append`] relies on the order: an object is gone before the removal of the next begins.
    fn remove_some(&self, folder: &str, through: u64) -> Result<bool, Error> {
        let numbers = self.numbers(folder, 0..=through, End::Lowest)?;
        numbers.iter().try_for_each(|number| self.bucket.remove(&self.path(&numbered::name(folder, *number))))?;
        Ok(!numbers.is_empty())
    }
}
