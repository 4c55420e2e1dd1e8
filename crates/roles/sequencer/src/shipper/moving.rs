//! During a move, one place always has every spend.
//!
//! The new place lacks the older records until the stores have written their bases there, which takes a large bank hours. So a
//! sequencer's bundle names the former place too, and there is a [`Shipper`] for each. While the log names the former, that one
//! is *in charge*, just as if the bundle had not changed: commits count on it. The other only fills the new place, with objects that a
//! restore refuses, and has the log name that place once it is complete.
//!
//! The former place stays in charge even if the bundle lacks it. Such a leader counts on no archive, and hands over if it can.

use super::job::Outcome;
use super::{Done, Shipper, place, shuts_out};
use crate::Context;
use crate::group::Group;
use crate::state::State;
use std::time::Duration;
use tallow_archive::{Archive, TipState};
use tallow_protocol::message::peer::ArchiveEnd;
use tallow_protocol::message::sequencer_admin::ArchiveStatus;
use tallow_protocol::{Command, Fingerprint, Incarnations, Ledger, Metrics, Peer, Position, View};

/// What a shipper does in this turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Duty {
    /// Everything.
    InCharge,
    /// It writes the log, and nothing counts on that.
    Filling,
    /// It writes nothing.
    Watching,
}

/// The shippers of the place in the bundle, and of the place that the bank may still be leaving for that.
#[derive(Debug)]
pub(crate) struct Shippers {
    own: Shipper,
    former: Shipper,
    /// How far the log had got when this leader began to fill the new place.
    goal: Option<Position>,
}

impl Shippers {
    pub fn new(archive: Option<Archive>, genesis: &View, now: Duration) -> Self {
        let former =
            Shipper { is_former: true, ..Shipper::new(archive.as_ref().and_then(Archive::former), genesis, now) };
        Self { own: Shipper::new(archive, genesis, now), former, goal: None }
    }

    pub fn set_archive(&mut self, archive: Option<Archive>) {
        self.former.successor = Some(archive.as_ref().and_then(Archive::former));
        self.own.successor = Some(archive);
    }

    /// The bundle's own archive.
    pub fn archive(&self) -> Option<&Archive> {
        self.own.archive.as_ref()
    }

    /// The shipper of the former place, while that is in charge.
    ///
    /// An operator who has given that place up, or has restored the bank from another, has ended its charge.
    fn former(&self, group: &Group) -> Option<&Shipper> {
        // This spares a bank that is not moving a look through its uncommitted entries.
        self.former.archive.as_ref().map(drop).or(group.replicated().ledger.next_archive.map(drop))?;
        self.former_by(group.named_archives(), group)
    }

    /// The same, by this `archive` and `next_archive` of a ledger.
    fn former_by(
        &self,
        (named, next): (Option<Fingerprint>, Option<Option<Fingerprint>>),
        group: &Group,
    ) -> Option<&Shipper> {
        let is_given_up = self.own.end().is_some_and(|end| place::may_stand_in(end, &group.state().ledger));
        let is_moving = named.is_some() && !self.own.is_own(named) && self.own.is_own(next.flatten());
        let is_needed = is_moving || self.former.is_own(named) && !self.has_recovered(group);
        Some(&self.former).filter(|_| is_needed && !is_given_up)
    }

    /// Whether a recovery has begun a generation of which the former place knows nothing. After a drill, that place is the live
    /// bank's, which one object of this generation would stop.
    fn has_recovered(&self, group: &Group) -> bool {
        self.former.end().is_some_and(|end| end.fence < group.generation())
    }

    /// Whether the former place is in charge, and the bundle lacks it.
    fn lacks_former(&self, group: &Group) -> bool {
        self.former(group).is_some_and(|former| !former.is_own(group.named_archives().0))
    }

    fn in_charge(&self, group: &Group) -> &Shipper {
        self.former(group).unwrap_or(&self.own)
    }

    /// See [`Shipper::is_required`].
    pub fn is_required(&self, state: &State) -> bool {
        self.own.is_required(state)
    }

    /// Whether it has given the archive its chance to show that the disks are old.
    pub fn may_serve(&self, group: &Group, now: Duration) -> bool {
        now >= self.own.wary_until.max(self.in_charge(group).wary_until)
    }

    /// The log after this position is still to be shipped to either place.
    pub fn shipped(&self, group: &Group) -> Position {
        if self.lacks_former(group) { 0 } else { self.own.shipped(group).min(self.in_charge(group).shipped(group)) }
    }

    /// The core system waits throughout a move, so the former place answers no query.
    pub fn handle_query(&mut self, from: Peer, id: u64, group: &Group) {
        self.own.handle_query(from, id, group);
    }

    pub fn handle_done(&mut self, Done { is_former, outcome }: Done, group: &mut Group, cx: &mut Context) {
        let has_looked = matches!(outcome, Outcome::Looked(_));
        if is_former { &mut self.former } else { &mut self.own }.handle_done(outcome, group, cx);
        if has_looked {
            let read = self.read_end(group);
            read.iter().for_each(|(_, incarnations)| group.note_archive_read(incarnations.clone()));
            let end = read.filter(|(it, _)| it.loss_bound().is_some() && !shuts_out(it, group));
            // During a move, a place that it has not read may have later commits.
            let next = group.named_archives().1;
            let end = end.filter(|_| next.is_none_or(|next| self.former(group).is_some() && self.own.is_own(next)));
            let word = |TipState { mark, spent, at_risk, .. }| ArchiveEnd { mark, spent, at_risk };
            group.note_archive_end(end.map(|(it, incarnations)| (word(it), incarnations)));
        }
    }

    /// How the bank's archive ends, if the last looks have shown that, and the incarnations that were known before them.
    fn read_end(&self, group: &Group) -> Option<(TipState, Incarnations)> {
        let (own, incarnations) = self.own.seen.as_ref()?;
        let Some(former) = self.former(group) else {
            return self.own.seen.clone().filter(|_| !self.own.has_left(own, group));
        };
        // The former place says that the bank is leaving. But no commit counts on the new one while that says so too.
        let (end, _) = former.seen.as_ref().filter(|(_, known)| known == incarnations && own.is_abandoned)?;
        (!self.lacks_former(group)).then(|| (TipState { is_abandoned: false, ..end.clone() }, incarnations.clone()))
    }

    /// See [`Shipper::check_fence`].
    pub fn check_fence(&mut self, group: &mut Group, now: Duration) {
        self.own.check_fence(group, now);
        if self.former(group).is_some() {
            self.former.check_fence(group, now);
        }
    }

    /// Starts what is due, and answers the signers. Returns when it needs the next turn.
    pub fn flush(&mut self, group: &mut Group, cx: &mut Context) -> Duration {
        [&mut self.former, &mut self.own].into_iter().for_each(|shipper| shipper.take_successor(cx.now));
        group.note_has_archive(self.own.archive.is_some());
        if self.former(group).is_none() {
            (self.goal, self.former.cursor) = (None, None);
            return self.own.flush(Duty::InCharge, group, cx);
        }
        let replicated = group.replicated();
        let is_next = self.own.is_own(replicated.ledger.next_archive.flatten()) && group.may_ship();
        self.goal = is_next.then(|| self.goal.unwrap_or(replicated.position()));
        let duty = if is_next { Duty::Filling } else { Duty::Watching };
        // Only a look at the bundle's own place since then shows whether that recovery has taken it over.
        let is_unsure = self.has_recovered(group) && self.own.looked_in != Some(group.generation());
        let of_former = if is_unsure { Duty::Watching } else { Duty::InCharge };
        self.former.flush(of_former, group, cx).min(self.own.flush(duty, group, cx))
    }

    /// See [`Shipper::adoption`].
    pub fn adoption(&self, ledger: &Ledger, group: &Group) -> Option<Command> {
        let is_filled = || self.own.is_complete() && self.goal.is_some_and(|goal| self.own.shipped(group) >= goal);
        let is_leaving = self.former_by((ledger.archive, ledger.next_archive), group).is_some();
        (!is_leaving || is_filled()).then(|| self.own.adoption(ledger, group)).flatten()
    }

    /// That of the bundle's own archive, which is as far behind as either place.
    pub fn status(&self, group: &Group) -> Option<ArchiveStatus> {
        let own = self.own.status(group)?;
        let own = ArchiveStatus { position: own.position.min(self.shipped(group)), ..own };
        let Some(former) = self.former(group).and_then(|it| it.status(group)) else { return Some(own) };
        Some(ArchiveStatus {
            seconds_behind: own.seconds_behind.zip(former.seconds_behind).map(|(own, former)| own.max(former)),
            value_behind: own.value_behind.max(former.value_behind),
            ..own
        })
    }

    pub fn alarm(&self, group: &Group) -> Option<String> {
        let own = self.own.alarm(group);
        let Some(former) = self.former(group) else { return own };
        if self.lacks_former(group) {
            let cause = "its bundle lacks the archive that the bank is leaving, and needs until the move has ended";
            return Some(format!(
                "{cause}; run `tallow bundles` where the move was begun, or if that archive is gone, `tallow bundles --without \
                 archive`, and copy the bundles"
            ));
        }
        if former.health.is_failing() || former.health.is_late() {
            let way_out = "the bank needs it until the move has ended, so if it is gone for good, run `tallow bundles --without archive`";
            return former.alarm(group).map(|alarm| format!("{alarm}; {way_out}"));
        }
        if self.goal.is_none() {
            return own;
        }
        let (new, old) = (self.archive()?.url(), former.archive.as_ref()?.url());
        if let Some(error) = self.own.health.error() {
            return Some(format!(
                "the archive at {new} cannot be used, so the move waits, and the core system too: {error}"
            ));
        }
        Some(format!(
            "the archive at {new} lacks some older records, so the bank keeps using the one at {old}, and the core system \
             waits until the stores have written their bases"
        ))
    }

    /// Whether the place that commits count on has entries to take, and has ceased to take them.
    pub fn is_stuck(&self, group: &Group, now: Duration) -> bool {
        self.in_charge(group).is_stuck(group, now)
    }

    pub fn report(&self, group: &Group, metrics: &mut Metrics) {
        self.in_charge(group).report(self.status(group), group, metrics);
    }
}
