//! The part of the bank's state that every node follows: epochs, members and placement.

use crate::{
    Command, Epoch, EpochNumber, EpochState, Generation, Member, NodeId, Placement, Position, Registry, Role, Schedule,
    Timestamp,
};
use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::{Hex, Point};

/// Identifies a secret without revealing it.
pub type Fingerprint = Hex<16>;

/// What is fixed when a bank is created.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    /// The fingerprint of the secret under which keys are hashed, which is also the bank's id.
    ///
    /// Reads and claims carry it: a signer with another secret would find every coin absent.
    pub bank: Fingerprint,
    /// The name that wallets show.
    pub name: String,
    /// The unit of every keyset.
    pub unit: String,
    /// The fee for each input, in thousandths of the unit.
    pub fee_ppk: u64,
    /// The life of an epoch.
    pub schedule: Schedule,
    /// Verifies the bank's receipts.
    pub receipt_key: Point,
}

/// Orders views. A version alone does not, because a recovery can give up positions and use them again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Edition {
    /// The view's generation.
    pub generation: Generation,
    /// The view's version.
    pub version: Position,
}

impl Edition {
    /// Above every real one. A node that wants no view claims to have this.
    pub const MAX: Self = Self { generation: Generation { number: u32::MAX, nonce: u32::MAX }, version: Position::MAX };

    /// Whether a view of this edition is worth showing to a node that has one of `held`. Between generations, only
    /// their [lineages](crate::Lineage) can say which stands.
    pub fn is_news_to(self, held: Self) -> bool {
        held != Self::MAX && (self.generation != held.generation || self.version > held.version)
    }
}

/// The result of applying every [`Command`] up to some position.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct View {
    /// The generation of the log.
    pub generation: Generation,
    /// The position of the last change other than an advance of `time`.
    pub version: Position,
    /// Log time.
    pub time: Timestamp,
    /// What never changes.
    pub charter: Charter,
    /// The keys that may sign treasury notes.
    pub treasury_keys: Vec<Point>,
    /// Every epoch so far, in order. The last has not started yet.
    pub epochs: Vec<Epoch>,
    /// Every node.
    pub members: Vec<Member>,
    /// Which stores hold which keys.
    pub placement: Placement,
    /// The ids handed out, and whose certificates count.
    pub registry: Registry,
}

impl View {
    /// A new bank, at position zero. Every node is given the same one.
    pub fn genesis(
        charter: Charter,
        seed: Fingerprint,
        treasury_key: Point,
        members: Vec<Member>,
        placement: Placement,
        time: Timestamp,
    ) -> Self {
        let (treasury_keys, registry) = (vec![treasury_key], Registry::new(&members));
        let mut view = Self {
            generation: Generation::default(),
            version: 0,
            time,
            charter,
            treasury_keys,
            epochs: Vec::new(),
            members,
            placement,
            registry,
        };
        view.open_epoch(seed, time);
        view.advance_epochs();
        view
    }

    /// Its place among views.
    pub fn edition(&self) -> Edition {
        Edition { generation: self.generation, version: self.version }
    }

    /// The epoch with this number, if it has been opened.
    pub fn epoch(&self, number: EpochNumber) -> Option<&Epoch> {
        self.epochs.get(number.checked_sub(1)? as usize)
    }

    /// The one epoch that is listed as active. Those after it are still to come.
    pub fn active_epoch(&self) -> &Epoch {
        &self.epochs[self.epochs.len() - 2]
    }

    /// Whether history that was lost may have opened epochs that this view lacks, if it is this late by the clocks.
    ///
    /// Log time goes back with a restore, and opens the same epochs again as it catches up.
    pub fn may_lack_epochs_at(&self, time: Timestamp) -> bool {
        self.generation != Generation::default() && self.epochs.last().is_some_and(|last| last.starts_at <= time)
    }

    /// The member with this id.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    /// The members with this role.
    pub fn members_with(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    /// Applies the command that the log holds at `position`.
    pub fn apply(&mut self, position: Position, command: &Command) {
        match command {
            Command::Audit
            | Command::Timekeeping(_)
            | Command::RaiseLoss(_)
            | Command::Overdrawn(_)
            | Command::AcceptLoss { .. }
            | Command::RaiseBooks(_)
            | Command::CorrectDeposits(_)
            | Command::ResumeMints(_) => return,
            Command::Rewind(time) => self.time = self.time.min(*time),
            Command::Time(time) => {
                self.time = self.time.max(*time);
                if !self.advance_epochs() {
                    return;
                }
            }
            Command::Reseed(seed) => {
                for epoch in &mut self.epochs {
                    epoch.state = epoch.state.max(EpochState::Retired);
                }
                // Log time may have gone back with wrong clocks, and coins dated by it would expire when they are mended.
                self.open_epoch(*seed, self.time.max(self.active_epoch().starts_at));
                self.open_epoch(*seed, self.epochs[self.epochs.len() - 1].ends_at);
                self.advance_epochs();
            }
            Command::Freeze { epoch, frozen } => {
                self.epochs.iter_mut().filter(|each| each.number == *epoch).for_each(|each| each.frozen = *frozen);
            }
            Command::TreasuryKeys(keys) => self.treasury_keys.clone_from(keys),
            Command::Members(members) => {
                self.registry.change_members(&self.members, members);
                self.members.clone_from(members);
            }
            Command::Enrol(enrolment) => self.registry.enrol(enrolment, &self.members),
            Command::Authorities(authorities) => self.registry.access.authorities.clone_from(authorities),
            // It is kept in the ledger. The new version makes a late copy of it stale.
            Command::SetArchive(_) | Command::SetAtRisk(_) => {}
            Command::Place(placement) => self.placement.clone_from(placement),
        }
        self.version = position;
    }

    /// Takes every step that is due, and says whether there was one.
    fn advance_epochs(&mut self) -> bool {
        let mut changed = false;
        while let Some(&last) = self.epochs.last().filter(|last| last.starts_at <= self.time) {
            self.open_epoch(last.seed, last.ends_at);
            changed = true;
        }
        for epoch in &mut self.epochs {
            let due = epoch.state_due(&self.charter.schedule, self.time);
            changed |= due > epoch.state;
            epoch.state = epoch.state.max(due);
        }
        changed
    }

    fn open_epoch(&mut self, seed: Fingerprint, starts_at: Timestamp) {
        let ends_at = starts_at + self.charter.schedule.active;
        self.epochs.push(Epoch {
            number: self.epochs.len() as EpochNumber + 1,
            seed,
            starts_at,
            ends_at,
            expires_at: ends_at + self.charter.schedule.spendable,
            state: EpochState::Issuing,
            frozen: false,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{self, START};
    use EpochState::*;

    fn states(view: &View) -> Vec<EpochState> {
        view.epochs.iter().map(|epoch| epoch.state).collect()
    }

    #[test]
    fn an_epoch_lives_its_life_on_log_time() {
        let mut view = fixture::view(1);
        let steps = [
            (9, Issuing, 1),
            (10, Issuing, 2),
            (11, Retired, 2),
            (29, Retired, 3),
            (30, Expired, 4),
            (50, Archived, 6),
        ];
        for (seconds, first, active) in steps {
            view.apply(seconds, &Command::Time(START + seconds));
            assert_eq!((states(&view)[0], view.active_epoch().number), (first, active), "after {seconds} s");
        }
    }

    #[test]
    fn time_alone_does_not_change_the_version_and_never_goes_back() {
        let mut view = fixture::view(1);
        view.apply(1, &Command::Time(START + 5));
        view.apply(2, &Command::Time(START));
        assert_eq!((view.version, view.time), (0, START + 5));
    }

    #[test]
    fn a_rewind_revives_no_epoch_and_dates_none_in_the_past() {
        let mut view = fixture::view(1);
        view.apply(1, &Command::Time(START + 31));
        let before = states(&view);
        view.apply(2, &Command::Rewind(5));
        view.apply(3, &Command::Time(6));
        assert_eq!((view.version, view.time, states(&view)), (2, 6, before));
        view.apply(4, &Command::Reseed(Hex([9; 16])));
        assert_eq!((view.active_epoch().seed, view.active_epoch().starts_at), (Hex([9; 16]), START + 30));
    }

    #[test]
    fn after_a_reseed_nothing_issues_under_the_old_seed() {
        let mut view = fixture::view(1);
        view.apply(1, &Command::Reseed(Hex([9; 16])));
        view.apply(2, &Command::Time(START + 1));
        assert_eq!(states(&view), [Retired, Retired, Issuing, Issuing]);
        assert_eq!((view.active_epoch().number, view.active_epoch().seed), (3, Hex([9; 16])));
    }
}
