//! Decides whether a sequencer may be given a new bank's first, empty log.
//!
//! A second empty log under the same keys would make every spent coin good again, and no node could tell, since none
//! remembers anything then. So the first log takes a permit, which is made together with the keys and never again.
//! Nothing overrides a refusal. A bank that has never run holds no money, and can simply be made anew with other keys.

use tallow_protocol::Timestamp;

/// Allows one of a bank's first sequencers one empty log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permit {
    /// When the bank's keys were made, by the operator's clock.
    pub issued_at: Timestamp,
    /// When it lapses. That ends the copies which nobody could delete.
    pub expires_at: Timestamp,
}

impl Permit {
    /// The longest that a permit lasts, in seconds. A machine's record of having used it may be cleared after that.
    pub const LIFE_MAX: u64 = 30 * 24 * 60 * 60;

    /// Release 0.2.0 wrote permits of any length, and those are cut short too.
    fn has_expired(&self, now: Timestamp) -> bool {
        now >= self.expires_at.min(self.issued_at.saturating_add(Self::LIFE_MAX))
    }
}

/// What a sequencer's data folder holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FounderDisk {
    /// Nothing.
    Empty,
    /// Only the start of a first log, whose writing was interrupted. No node has run on it since.
    Interrupted,
    /// Anything else.
    InUse,
}

/// What a sequencer's machine knows when it is asked for a first log.
#[derive(Clone, Copy, Debug)]
pub struct Founder {
    /// Its data folder.
    pub disk: FounderDisk,
    /// The permit in its bundle.
    pub permit: Option<Permit>,
    /// Whether the machine has a record, outside the bundle and the data folder, of having used that permit.
    pub has_used_permit: bool,
    /// The machine's clock.
    pub now: Timestamp,
}

/// Why a sequencer gets no first log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It has a log, or something else.
    #[error("its data folder is not empty")]
    InUse,
    /// The permit was used or withdrawn, or the bundle was written later than the keys.
    #[error("its bundle has no permit to create the bank")]
    NoPermit,
    /// The bundle was copied again, or could not be changed.
    #[error("this machine has used its permit to create the bank")]
    Used,
    /// The permit has lapsed.
    #[error("its permit to create the bank has expired")]
    Expired,
    /// One of the two clocks is wrong, so the permit's age is unknown.
    #[error("this machine's clock is over a week behind that of the computer that ran `tallow init`")]
    ClockBehind,
}

impl Founder {
    /// How far the operator's clock may be ahead. A machine whose clock was reset must not revive a lapsed permit.
    const SKEW_MAX: u64 = 7 * 24 * 60 * 60;

    /// Says whether the first log may be written. The caller then uses up the permit before it writes the log.
    pub fn check(&self) -> Result<(), Refusal> {
        match (self.disk, self.permit) {
            (FounderDisk::InUse, _) => Err(Refusal::InUse),
            (FounderDisk::Interrupted, _) => Ok(()),
            _ if self.has_used_permit => Err(Refusal::Used),
            (_, None) => Err(Refusal::NoPermit),
            (_, Some(permit)) if permit.has_expired(self.now) => Err(Refusal::Expired),
            (_, Some(permit)) if self.now.saturating_add(Self::SKEW_MAX) < permit.issued_at => {
                Err(Refusal::ClockBehind)
            }
            (FounderDisk::Empty, Some(_)) => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_holds_only_while_the_clocks_say_that_it_is_young() {
        let permit = Permit { issued_at: 1_800_000_000, expires_at: 1_800_000_100 };
        let at = |now| Founder { disk: FounderDisk::Empty, permit: Some(permit), has_used_permit: false, now }.check();
        assert_eq!([at(permit.issued_at - 8 * 3600), at(permit.expires_at - 1)], [Ok(()); 2]);
        assert_eq!([at(permit.expires_at), at(0)], [Err(Refusal::Expired), Err(Refusal::ClockBehind)]);
    }

    #[test]
    fn no_permit_outlasts_the_record_of_its_use() {
        let permit = Some(Permit { issued_at: 0, expires_at: 12 * Permit::LIFE_MAX });
        let at = |now| Founder { disk: FounderDisk::Empty, permit, has_used_permit: false, now }.check();
        assert_eq!([at(Permit::LIFE_MAX - 1), at(Permit::LIFE_MAX)], [Ok(()), Err(Refusal::Expired)]);
    }
}
