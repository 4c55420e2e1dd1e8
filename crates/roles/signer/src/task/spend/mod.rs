//! A spend: decode and verify, read, check notes and locks, claim, sign.
//!
//! This file moves one spend from stage to stage. The rules are in [`terms`], [`verdict`] and [`checks`].

pub(super) mod change_record;
pub(super) mod checks;
pub(super) mod deal;
pub(super) mod draft;
pub(super) mod recoup;
pub(super) mod redemption;
pub(super) mod terms;
pub(super) mod verdict;
pub(super) mod witnesses;

use crate::compact::Few;
use crate::task::after_loss::mending::Mending;
use crate::task::after_loss::rivals::{Finding, RivalSearch};
use crate::task::treasury::refund::{self, Holder};
use crate::task::{Claimed, Need, Progress, Setting, Stop, on_curve, unexpected};
use crate::work::{Checked, Decoded};
use deal::Deal;
use draft::{Draft, Offer};
use std::mem::take;
use tallow_curve::Signed;
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::{Position, Timestamp};
use verdict::{Bar, Permit, Verdict};

#[expect(clippy::large_enum_variant, reason = "every spend reaches the larger one")]
pub(super) enum Spend {
    Decoding(Offer),
    Drafted(Drafted),
}

pub(super) struct Drafted {
    draft: Draft,
    stage: Stage,
    verified: Verified,
    /// Whether its reads must not end at the first input that is found.
    needs_every_input: bool,
}

/// Whether a spend's signatures and locks can go unchecked when it is claimed again. Checking heavy locks takes so long that the
/// read before it would be too old for the leader each time.
#[derive(Clone, Copy)]
enum Verified {
    /// They have not been checked, or a change of the view can void the spend's authority.
    No,
    ForGood,
    /// They hold unless log time goes back to before this, since a lock that is open stays open.
    From(Timestamp),
}

enum Stage {
    Reading(Option<Box<Bar>>),
    /// Rivals hold its inputs, in a bank that may have merged it all the same.
    SeekingDisplaced(Box<RivalSearch>),
    CheckingSignatures(Permit),
    CheckingLocks(Permit),
    Claiming,
    Signing,
    /// It is the retry of a spend that had committed by this position.
    Repeating(Position),
    /// The retry has its answer, in a bank that may have lost some of its records.
    Mending(Box<Mending>),
}

impl Spend {
    pub fn start(deal: Deal, setting: &Setting) -> Result<(Self, Need), Stop> {
        let (offer, mut items) = (Offer::check(deal, setting.known)?, Few::new());
        offer.add_raw(setting.operation, &mut items);
        Ok((Self::Decoding(offer), Need::Decode(items)))
    }

    pub fn advance(&mut self, progress: Progress, deal: Deal, setting: &Setting) -> Result<Need, Stop> {
        match (&mut *self, progress) {
            (Self::Decoding(offer), Progress::Decoded(decoded)) => {
                // An output that cannot be signed is refused here, before the coins are at stake.
                let draft = take(offer).draft(on_curve(decoded)?, deal, setting.known);
                let mut drafted =
                    Drafted { draft, stage: Stage::Reading(None), verified: Verified::No, needs_every_input: false };
                let need = drafted.read(setting.refreshed.unwrap_or(0), None, deal, setting);
                *self = Self::Drafted(drafted);
                Ok(need)
            }
            (Self::Decoding(_), progress) => unexpected(&progress),
            (Self::Drafted(drafted), progress) => drafted.advance(progress, deal, setting),
        }
    }

    pub fn inputs(&self, deal: Deal) -> &[Decoded] {
        match self {
            Self::Decoding(_) => &[],
            Self::Drafted(it) => &it.draft.points[..deal.inputs().len()],
        }
    }

    /// How many of its look-ups, from the first, end the read as soon as one of them finds a record.
    pub fn settling_count(&self) -> usize {
        match self {
            Self::Drafted(Drafted { draft, stage: Stage::Reading(_), needs_every_input: false, .. }) => {
                draft.input_count()
            }
            _ => 0,
        }
    }
}

impl Drafted {
    fn advance(&mut self, progress: Progress, deal: Deal, setting: &Setting) -> Result<Need, Stop> {
        let (draft, known) = (&mut self.draft, setting.known);
        match (&mut self.stage, progress) {
            (Stage::Reading(barred), Progress::Read(reading)) => {
                let barred = barred.take();
                match verdict::decide(draft, &reading, barred.as_deref(), deal, setting) {
                    Verdict::Retry => Ok(self.repeat(reading.found_by, deal, setting)),
                    Verdict::Refuse(stop) => Err(stop),
                    Verdict::Wait(position, barred) => Ok(self.read(position, barred, deal, setting)),
                    Verdict::ReadEveryInput => {
                        self.needs_every_input = true;
                        Ok(self.read(reading.found_by, barred, deal, setting))
                    }
                    Verdict::Displaced(search) => {
                        let need = search.read();
                        self.stage = Stage::SeekingDisplaced(search);
                        Ok(need)
                    }
                    Verdict::Claim(permit) if permit.rests_on_view => self.check_signatures(permit, deal, setting),
                    Verdict::Claim(mut permit) => match self.verified {
                        Verified::ForGood => Ok(self.claim(&permit, deal)),
                        Verified::From(time) if time <= known.view.time => {
                            permit.rest_on_time(time, known);
                            Ok(self.claim(&permit, deal))
                        }
                        Verified::No | Verified::From(_) => self.check_signatures(permit, deal, setting),
                    },
                }
            }
            (Stage::SeekingDisplaced(search), progress) => match search.advance(progress) {
                Finding::Unfinished => Ok(search.read()),
                Finding::Displaced(found_by) => Ok(self.repeat(found_by, deal, setting)),
                Finding::Outspent => Err(deal.input_taken().into()),
                Finding::Ambiguous => Err(Doubt::Ambiguous.into()),
                Finding::Unavailable => Err(Doubt::Unavailable.into()),
            },
            (Stage::CheckingSignatures(permit) | Stage::CheckingLocks(permit), Progress::Checked(results)) => {
                let permit = take(permit);
                self.follow_checks(&results, permit, deal, setting)
            }
            (Stage::Claiming, Progress::Claimed(Claimed::Committed)) => {
                draft.assert_paid_for(deal);
                self.stage = Stage::Signing;
                Ok(Need::Sign(draft.to_sign(deal)))
            }
            (Stage::Claiming, Progress::Claimed(Claimed::ReadAgain(position))) => {
                Ok(self.read(position, None, deal, setting))
            }
            (Stage::Claiming, Progress::Claimed(Claimed::Barred(doubt))) => Err(doubt.into()),
            (Stage::Repeating(_), progress @ Progress::Read(_)) => {
                let change_record = draft.change_record.as_mut().expect("a retry reads only its change record");
                let need = change_record.advance(progress, deal, &draft.points[deal.inputs().len()..], known)?;
                Ok(need.unwrap_or_else(|| Need::SignAgain(draft.to_sign(deal))))
            }
            (&mut Stage::Repeating(committed_by), Progress::Signed(signed)) if known.may_have_lost_records() => {
                let (outcome, position) = (self.success(&signed, deal, setting)?, setting.refreshed.unwrap_or(0));
                let (mending, need) = Mending::start(self.draft.whole(deal), deal, outcome, committed_by.max(position));
                self.stage = Stage::Mending(mending.into());
                Ok(need)
            }
            (Stage::Signing | Stage::Repeating(_), Progress::Signed(signed)) => {
                Ok(Need::Reply(self.success(&signed, deal, setting)?))
            }
            (Stage::Mending(mending), progress) => mending.advance(progress, deal, known),
            (_, progress) => unexpected(&progress),
        }
    }

    fn read(&mut self, position_min: Position, barred: Option<Box<Bar>>, deal: Deal, setting: &Setting) -> Need {
        let mut lookups = Few::new();
        self.draft.add_lookups(deal, setting.known, &mut lookups);
        self.stage = Stage::Reading(barred);
        Need::Read(lookups, position_min)
    }

    /// Answers a retry of a spend that committed by this position.
    fn repeat(&mut self, found_by: Position, deal: Deal, setting: &Setting) -> Need {
        self.stage = Stage::Repeating(found_by);
        match &mut self.draft.change_record {
            Some(change_record) => change_record.look_up(&self.draft.claim, found_by, setting.known),
            // A retry costs its sender nothing, so it must not go ahead of new work.
            None => Need::SignAgain(self.draft.to_sign(deal)),
        }
    }

    fn check_signatures(&mut self, permit: Permit, deal: Deal, setting: &Setting) -> Result<Need, Stop> {
        let checks = checks::signatures(&self.draft, deal, setting.known)?;
        if checks.is_empty() {
            return self.check_locks(permit, deal, setting);
        }
        self.stage = Stage::CheckingSignatures(permit);
        Ok(Need::Check(checks))
    }

    fn check_locks(&mut self, mut permit: Permit, deal: Deal, setting: &Setting) -> Result<Need, Stop> {
        let checks = checks::locks(&self.draft, &mut permit, deal, setting.known)?;
        if checks.is_empty() {
            return self.check_refund(&permit, deal, setting);
        }
        self.stage = Stage::CheckingLocks(permit);
        Ok(Need::Check(checks))
    }

    fn follow_checks(
        &mut self,
        results: &[Checked],
        permit: Permit,
        deal: Deal,
        setting: &Setting,
    ) -> Result<Need, Stop> {
        let version = setting.known.view.version;
        match checks::all_hold(results, deal) {
            // A copy may have cleared after our read, and before the treasury's key was replaced. Until the task has been
            // refreshed, it starts again anyway.
            Err(Stop::Unsure(refusal @ (Outcome::Refused(_) | Outcome::Unauthorized(_))))
                if self.draft.claim.is_by_treasury() && setting.refreshed.is_some() && permit.absent_at < version =>
            {
                Ok(self.read(version, Some(Bar(version, refusal).into()), deal, setting))
            }
            Err(stop) => Err(stop),
            Ok(()) if matches!(self.stage, Stage::CheckingSignatures(_)) => self.check_locks(permit, deal, setting),
            Ok(()) => {
                self.lock_refund(results);
                self.check_refund(&permit, deal, setting)
            }
        }
    }

    /// Gives a melt's refund to the key that has opened every lock, if one has. Any less would let a payer take it, by adding
    /// a coin that it had locked to itself and signed.
    fn lock_refund(&mut self, results: &[Checked]) {
        let common = results.first().filter(|first| results.iter().all(|it| it == *first));
        if let (Some(&Checked::OpenedBy(key)), Some(change_record)) = (common, &mut self.draft.change_record) {
            change_record.holder = Holder::Key(key);
        }
    }

    /// The last check, which only a melt can fail.
    fn check_refund(&mut self, permit: &Permit, deal: Deal, setting: &Setting) -> Result<Need, Stop> {
        if let Deal::Melt(melt) = deal {
            refund::check_password(&melt.quote)?;
        }
        if let (Deal::Melt(melt), Some(change_record)) = (deal, &self.draft.change_record) {
            refund::check_holder(&melt.quote, change_record.holder, setting.known)?;
        }
        self.verified = match permit.locks_judged_at {
            _ if permit.rests_on_view => Verified::No,
            Some(time) => Verified::From(time),
            None => Verified::ForGood,
        };
        Ok(self.claim(permit, deal))
    }

    fn claim(&mut self, permit: &Permit, deal: Deal) -> Need {
        self.stage = Stage::Claiming;
        Need::Claim(permit.absent_at, self.draft.to_claim(permit.deadline, &permit.remnants, deal))
    }

    fn success(&self, signed: &[Signed], deal: Deal, setting: &Setting) -> Result<Outcome, Stop> {
        let change_record = self.draft.change_record.as_ref();
        let change = change_record.map(|it| it.outputs(deal));
        let signatures = deal::signatures(change.as_deref().unwrap_or(deal.outputs()), signed);
        let holder = change_record.map_or(Holder::Bearer, |it| it.holder);
        deal.success(signatures, holder, self.draft.coins_hash, setting.known)
    }
}
