//! The part of the bank's state that every node follows: epochs, members and placement.

use crate::policy::limits::within;
use crate::{
    Command, Controls, Epoch, EpochNumber, EpochState, Fingerprint, Generation, Member, NodeId, Placement, Position,
    Registry, Restriction, Role, Service, Terms, Timestamp,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use std::ops::Range;
use tallow_cashu::Point;
use twox_hash::XxHash64;

/// How far the epochs' numbers jump at a new seed, fee or length. Logs are replayed, so this never changes.
const JUMP: Range<EpochNumber> = 10_000..1_000_000;
/// No jump goes this far, since keyless epochs begin at 2^31. That leaves room for about 4,000 seeds.
const JUMP_END: EpochNumber = 2_000_000_000;

/// What is fixed when a bank is created.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    /// The fingerprint of the secret under which keys are hashed, which is also the bank's id.
    ///
    /// Reads and claims carry it: a signer with another secret would find every coin absent.
    pub bank: Fingerprint,
    /// The unit of every keyset.
    pub unit: String,
    /// Names the bank, and verifies its receipts [until a revocation](View::receipt_key).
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
    /// The name, fee, lengths of epochs and limits.
    pub terms: Terms,
    /// What operators have paused.
    pub paused: BTreeSet<Service>,
    /// The keys that revocations have put in the place of the charter's, in order.
    pub later_receipt_keys: Vec<Point>,
    /// The keys that may sign treasury notes.
    pub treasury_keys: Vec<Point>,
    /// Every epoch so far. The last has not started yet, and the one before it is active. They are in order of number,
    /// unless a recovery has added another history's.
    pub epochs: Vec<Epoch>,
    /// Every node.
    pub members: Vec<Member>,
    /// Which stores hold which keys.
    pub placement: Placement,
    /// The ids handed out, and whose certificates count.
    pub registry: Registry,
    /// The keys of the feeds, the named operators and the latest upgrade.
    pub controls: Controls,
}

impl View {
    /// A new bank, at position zero. Every node is given the same one.
    pub fn genesis(
        charter: Charter,
        terms: Terms,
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
            terms,
            paused: BTreeSet::new(),
            later_receipt_keys: Vec::new(),
            treasury_keys,
            epochs: Vec::new(),
            members,
            placement,
            registry,
            controls: Controls::default(),
        };
        view.open_epoch(1, seed, time);
        view.advance_epochs();
        view
    }

    /// Its place among views.
    pub fn edition(&self) -> Edition {
        Edition { generation: self.generation, version: self.version }
    }

    /// Whether the bank is a restore drill. A drill signs nothing new, and has no archive: it writes nothing to the one that it
    /// was restored from, which may be the real bank's under another name.
    pub fn is_drill(&self) -> bool {
        self.paused.contains(&Service::Drill)
    }

    /// The epoch with this number, if it has been opened.
    #[inline]
    pub fn epoch(&self, number: EpochNumber) -> Option<&Epoch> {
        // Nearly always it is of the latest seed, whose numbers are consecutive.
        let age = self.epochs.last()?.number.wrapping_sub(number) as usize;
        let is_it = |epoch: &&Epoch| epoch.number == number;
        self.epochs.iter().nth_back(age).filter(is_it).or_else(|| self.epochs.iter().rfind(is_it))
    }

    /// The number of the first epoch that a [`Command::Reseed`] would open now, on the terms of the last.
    ///
    /// Records and books are filed by number, and a recovery pools those of rival histories. So two histories must not give
    /// one number to different keysets. They part only at a new seed, fee or length, and there the numbers jump by a hash of all that
    /// makes the keyset differ.
    pub fn number_after_reseed(&self, seed: Fingerprint) -> EpochNumber {
        self.highest_epoch() + jump(self.start_of_reseed(), &seed.0)
    }

    /// Whether the numbers have room for another seed, and for ages of epochs after it.
    pub fn has_numbers_for(&self, seed: Fingerprint) -> bool {
        self.number_after_reseed(seed) < JUMP_END
    }

    /// Whether the numbers have room for a change of the fee or of the epochs' lengths.
    pub fn has_numbers_for_terms(&self) -> bool {
        self.highest_epoch() + JUMP.end < JUMP_END
    }

    /// The highest number of any epoch.
    pub fn highest_epoch(&self) -> EpochNumber {
        self.epochs.iter().map(|epoch| epoch.number).fold(0, EpochNumber::max)
    }

    /// Log time may have gone back with wrong clocks, and coins dated by it would expire when they are mended.
    fn start_of_reseed(&self) -> Timestamp {
        self.time.max(self.active_epoch().starts_at)
    }

    /// The one epoch that is listed as active. Those after it are still to come.
    pub fn active_epoch(&self) -> &Epoch {
        &self.epochs[self.epochs.len() - 2]
    }

    /// Whether the active epoch and the next are frozen. Whoever does that distrusts their seed, which every later epoch has too.
    pub fn is_frozen(&self) -> bool {
        crate::Epoch::end_frozen(&self.epochs)
    }

    /// The epochs whose seeds a signer needs to be ready.
    pub fn needed_epochs(&self) -> impl Iterator<Item = &Epoch> {
        let active = self.active_epoch().seed;
        self.epochs.iter().filter(move |it| it.seed == active || !self.controls.lost_seeds.contains(&it.seed))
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
            | Command::Attribute(_)
            | Command::OpenDaybook
            | Command::TimeRegained
            | Command::Timekeeping(_)
            | Command::FurthestTime(_)
            | Command::ReopenDays(_)
            | Command::RaiseLoss(_)
            | Command::Overdrawn(_)
            | Command::Recount(_)
            | Command::Removed
            | Command::Unpooled(_)
            | Command::AcceptLoss { .. }
            | Command::RaiseBooks(_)
            | Command::CorrectDeposits(_)
            | Command::ResumeMints(_) => return,
            // The version rises, so that a store which has reached it is known to be past the restore.
            Command::Restored => {}
            Command::Rewind(time) => self.time = self.time.min(*time),
            Command::Time(time) => {
                self.time = self.time.max(*time);
                if !self.advance_epochs() {
                    return;
                }
            }
            Command::ReseedInOrder(seed) => self.reseed(self.highest_epoch() + 1, *seed),
            Command::Reseed(seed) => self.reseed(self.number_after_reseed(*seed), *seed),
            Command::GiveUpSeed(seed) => self.controls.lost_seeds.push(*seed),
            Command::Freeze { epoch, frozen } => {
                self.epochs.iter_mut().filter(|each| each.number == *epoch).for_each(|each| each.frozen = *frozen);
            }
            Command::InheritFreezes => self.controls.inherits_freezes = true,
            Command::TreasuryKeysUnrecorded(keys) => self.treasury_keys.clone_from(keys),
            Command::FeedKeysUnrecorded(keys) => self.controls.feed_keys.clone_from(keys),
            Command::TreasuryKeys(keys) => {
                replace_keys(&mut self.treasury_keys, keys, &mut self.controls.replaced_keys)
            }
            Command::FeedKeys(keys) => {
                replace_keys(&mut self.controls.feed_keys, keys, &mut self.controls.replaced_feed_keys)
            }
            Command::Operators(operators) => {
                self.set_controls(Controls { operators: operators.clone(), ..self.controls.clone() })
            }
            Command::RetireArchiveKeys(below) => {
                self.controls.archive_key_min = self.controls.archive_key_min.max(*below)
            }
            Command::ListedSwitch(switch) => self.controls.switch = Some(switch.clone().into()),
            Command::Switch(switch) => self.controls.switch = Some(switch.clone()),
            Command::Members(members) => {
                self.registry.change_members(&self.members, members);
                self.members.clone_from(members);
            }
            Command::Enrol(enrolment) => self.registry.enrol(enrolment, &self.members),
            Command::Authorities(authorities) => self.registry.access.authorities.clone_from(authorities),
            // It is kept in the ledger. The new version makes a late copy of it stale.
            Command::SetArchive(_) | Command::MoveArchive(_) | Command::SetAtRisk(_) => {}
            Command::RevokeKeepingFreezes(keep, receipt_key) => self.revoke(*keep, *receipt_key),
            Command::Revoke { keep, receipt_key } => {
                self.revoke(*keep, *receipt_key);
                // After a second theft, the operator has also frozen those that were revoked already.
                self.epochs.iter_mut().filter(|epoch| epoch.seed != *keep).for_each(|epoch| epoch.frozen = false);
            }
            Command::SetTerms(terms) => self.terms.clone_from(terms),
            Command::Pause { service, paused: true } => _ = self.paused.insert(*service),
            Command::Pause { service, paused: false } => _ = self.paused.remove(service),
            Command::Place(placement) => self.placement.clone_from(placement),
        }
        self.version = position;
    }

    /// Takes every step that is due, and says whether there was one.
    fn advance_epochs(&mut self) -> bool {
        let mut changed = false;
        while let Some(&last) = self.epochs.last().filter(|last| last.starts_at <= self.time) {
            self.open_epoch(last.number + 1, last.seed, last.ends_at);
            changed = true;
        }
        for epoch in &mut self.epochs {
            let due = epoch.state_due(self.terms.schedule.retry_window, self.time);
            changed |= due > epoch.state;
            epoch.state = epoch.state.max(due);
        }
        changed
    }

    fn reseed(&mut self, number: EpochNumber, seed: Fingerprint) {
        for epoch in &mut self.epochs {
            epoch.state = epoch.state.max(EpochState::Retired);
        }
        self.open_epoch(number, seed, self.start_of_reseed());
        let first = self.epochs[self.epochs.len() - 1];
        self.open_epoch(first.number + 1, seed, first.ends_at);
        self.advance_epochs();
    }

    fn open_epoch(&mut self, mut number: EpochNumber, seed: Fingerprint, starts_at: Timestamp) {
        let (Terms { fee_ppk, schedule, .. }, last) = (self.terms.clone(), self.epochs.last());
        if last.is_some_and(|last| (last.fee_ppk, last.schedule(schedule.retry_window)) != (fee_ppk, schedule)) {
            let terms = [fee_ppk, schedule.active, schedule.spendable].map(u64::to_le_bytes);
            number += jump(starts_at, terms.as_flattened());
        }
        let before = last.filter(|last| (last.seed, last.ends_at) == (seed, starts_at));
        let opens_at = before.map_or(starts_at.saturating_sub(schedule.active), |before| before.starts_at);
        // A recovery may have added another history's epoch of that number.
        while self.epoch(number).is_some() {
            number += 1;
        }
        let ends_at = starts_at + schedule.active;
        let frozen = self.controls.inherits_freezes && before.is_some() && self.is_frozen();
        self.epochs.push(Epoch {
            number,
            seed,
            fee_ppk,
            opens_at,
            starts_at,
            ends_at,
            expires_at: ends_at + schedule.spendable,
            state: EpochState::Issuing,
            frozen,
            revoked: false,
        });
    }
}

fn replace_keys(keys: &mut Vec<Point>, new: &[Point], replaced: &mut BTreeSet<Point>) {
    replaced.extend(std::mem::replace(keys, new.into()));
    replaced.retain(|key| !new.contains(key));
}

/// How far the numbers jump before an epoch that starts then, and that differs from the last in `novelty`.
fn jump(starts_at: Timestamp, novelty: &[u8]) -> EpochNumber {
    JUMP.start + (XxHash64::oneshot(starts_at, novelty) % u64::from(JUMP.end - JUMP.start)) as EpochNumber
}

impl View {
    /// Replaces the controls, and revokes the operators who are left out.
    pub(crate) fn set_controls(&mut self, controls: Controls) {
        let before = std::mem::replace(&mut self.controls, controls).operators.into_iter().map(|it| it.id);
        self.registry.access.revoked.extend(before.filter(|id| self.controls.operators.iter().all(|it| it.id != *id)));
        self.registry.access.revoked.extend(&self.controls.removed_operators);
    }
}

/// What the treasury's key signs to consent to a command. It is void in another bank, and once the command is stale.
pub fn consent_digest(bank: Fingerprint, edition: Edition, command: &crate::Command) -> [u8; 32] {
    let encoded = borsh::to_vec(&(bank, edition, command)).expect("a vector takes any write");
    blake3::derive_key("tallow v5 treasury consent", &encoded)
}

impl View {
    /// Whether one deposit or payout of this amount is allowed now, whatever is outstanding.
    pub fn allows(&self, service: Service, amount: u128) -> Result<(), Restriction> {
        match service {
            Service::Deposits => within(self.terms.limits.deposit, amount, Restriction::Deposit)?,
            Service::Payouts => within(self.terms.limits.payout, amount, Restriction::Payout)?,
            Service::Payments | Service::Drill => {}
        }
        if self.paused.contains(&service) { Err(Restriction::Paused(service)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{self, START};
    use EpochState::*;
    use tallow_cashu::Hex;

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
        assert_eq!((view.active_epoch(), view.active_epoch().seed), (&view.epochs[2], Hex([9; 16])));
    }

    fn with_terms(view: &mut View, fee_ppk: u64, active: u64) {
        let schedule = crate::Schedule { active, ..view.terms.schedule };
        view.apply(1, &Command::SetTerms(Terms { fee_ppk, schedule, ..view.terms.clone() }.into()));
    }

    #[test]
    fn new_terms_leave_the_open_epochs_as_they_are() {
        let (mut view, before) = (fixture::view(1), fixture::view(1).epochs);
        with_terms(&mut view, 100, 50);
        assert_eq!((&view.epochs, view.version), (&before, 1));
        view.apply(2, &Command::Time(START + 11));
        let Epoch { fee_ppk, opens_at, starts_at, ends_at, .. } = view.epochs[2];
        assert_eq!((fee_ppk, [opens_at, starts_at, ends_at]), (100, [10, 20, 70].map(|it| START + it)));
        assert_eq!(states(&view), [Retired, Issuing, Issuing], "the overlap is a tenth of an epoch's own length");
    }

    #[test]
    fn histories_that_part_at_new_terms_give_no_number_to_two_keysets() {
        let mut keysets = std::collections::BTreeMap::new();
        for (second, fee_ppk, active) in [(0, 0, 10), (0, 1, 10), (5, 1, 10), (10, 1, 10), (0, 2, 10), (0, 0, 11)] {
            for reseeds in [false, true] {
                let mut view = fixture::view(1);
                view.apply(1, &Command::Time(START + second));
                with_terms(&mut view, fee_ppk, active);
                reseeds.then(|| view.apply(2, &Command::Reseed(Hex([9; 16]))));
                view.apply(3, &Command::Time(START + 100));
                for epoch in &view.epochs {
                    let keyset = Epoch { state: Issuing, ..*epoch };
                    assert_eq!(*keysets.entry(epoch.number).or_insert(keyset), keyset);
                    assert_eq!(view.epoch(epoch.number), Some(epoch));
                }
            }
        }
    }

    /// pool-4
    #[test]
    fn rival_histories_give_no_number_to_two_keysets() {
        let mut keysets = std::collections::BTreeMap::new();
        for (seed, second) in [(None, 0), (Some(8), 0), (Some(9), 0), (Some(9), 1)] {
            let mut view = fixture::view(1);
            view.apply(1, &Command::Time(START + second));
            seed.into_iter().for_each(|seed| view.apply(2, &Command::Reseed(Hex([seed; 16]))));
            view.apply(3, &Command::Time(START + 100));
            for epoch in &view.epochs {
                let keyset = (epoch.seed, epoch.starts_at);
                assert_eq!(*keysets.entry(epoch.number).or_insert(keyset), keyset);
                assert_eq!(view.epoch(epoch.number), Some(epoch));
            }
            assert_eq!([0, 13, EpochNumber::MAX].map(|number| view.epoch(number)), [None; 3]);
        }
    }

    #[test]
    fn each_kind_of_reseed_in_a_log_keeps_its_numbers() {
        for (tag, number) in [(1u8, 3), (19, 405_403)] {
            let mut view = fixture::view(1);
            view.apply(1, &borsh::from_slice(&[&[tag][..], &[9; 16]].concat()).unwrap());
            assert_eq!(view.active_epoch().number, number);
        }
    }
}
