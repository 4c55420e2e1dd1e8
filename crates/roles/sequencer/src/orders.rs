//! The operator's orders that change the bank, and the checks on them.

use crate::group::{Group, membership};
use crate::leader::{Leader, time};
use crate::{Context, attribution};
use std::collections::BTreeSet;
use tallow_cashu::Signature;
use tallow_curve::schnorr;
use tallow_protocol::message::peer::Membership;
use tallow_protocol::message::sequencer_admin::Outcome;
use tallow_protocol::{
    Attribution, Changes, Command, Edition, Mark, Member, NodeId, Peer, Placement, Position, Role, Service, Terms,
    Timestamp, View, consent_digest, day_of,
};

/// Appends an operator's command if it passes its checks, in which case `order` is answered when it commits.
/// The caller has checked [`Group::may_append`].
pub(crate) fn propose(
    command: Command,
    version: Position,
    consent: Option<Signature>,
    order: (Peer, u64),
    leader: &mut Leader,
    group: &mut Group,
    cx: &Context,
) -> Option<Outcome> {
    if leader.is_stale(&command, version) {
        return Some(Outcome::Stale(leader.view().version));
    }
    // The check below needs to know who votes at the end of the log.
    if !group.may_change_membership() {
        return Some(Outcome::Pending("a change of voters is being committed".into()));
    }
    if let Err(reason) = check(&command, leader.view(), &group.state().membership) {
        return Some(Outcome::Refused(reason));
    }
    if consent.is_some_and(|consent| !is_treasurys(&consent, &command, version, leader.view())) {
        return Some(Outcome::Refused(
            "the key in treasury/ is not the bank's present one, so this takes vault/".into(),
        ));
    }
    // No epoch of the old seed or terms would be opened again, so coins that lost history issued in one would be dead.
    if changes_keysets(&command, leader.view()) && time::may_lack_epochs(leader.view(), group, cx) {
        let reason = "log time is behind by a keyset that lost history may have used; run `tallow confirm-time` first";
        return Some(Outcome::Refused(reason.into()));
    }
    append(attribution::describe(&command, leader.view()), command, order, leader, group);
    None
}

/// Whether the epochs that are opened after this command are other keysets than they would have been.
fn changes_keysets(command: &Command, view: &View) -> bool {
    let keysets = |terms: &Terms| (terms.fee_ppk, terms.schedule.active, terms.schedule.spendable);
    match command {
        Command::SetTerms(terms) => keysets(terms) != keysets(&view.terms),
        _ => matches!(command, Command::Reseed(_)),
    }
}

fn is_treasurys(consent: &Signature, command: &Command, version: Position, view: &View) -> bool {
    let digest = consent_digest(view.charter.bank, Edition { generation: view.generation, version }, command);
    view.treasury_keys.iter().any(|key| schnorr::verify(&key.0, &digest, &consent.0))
}

/// Appends a command and, if it is a `change`, the name of the operator who ordered it.
fn append(change: Option<String>, command: Command, order: (Peer, u64), leader: &mut Leader, group: &mut Group) {
    let operator = leader.view().controls.name_of(order.0.node);
    tracing::info!(operator, ?command, "appending an operator's command");
    if let Some(change) = change {
        leader.command(Command::Attribute(Attribution { operator, change }.into()), None, group);
    }
    let is_left_out = |members: &[Member], old: &Member| members.iter().all(|member| member.id != old.id);
    let removes =
        matches!(&command, Command::Members(new) if leader.view().members.iter().any(|old| is_left_out(new, old)));
    leader.command(command, (!removes).then_some(order), group);
    if removes {
        leader.command(Command::Removed, Some(order), group);
    }
}

/// Lists the operators who called the disks current. The bank had no leader then, and elects one only once that is known.
pub(crate) fn list_words(leader: &mut Leader, group: &mut Group) {
    const CHANGE: &str = "called the disks current";
    let is_unlisted = |(_, given): &(NodeId, Mark)| {
        let since = || leader.ledger().changes.latest.iter().filter(|it| it.position > given.position);
        since().count() < Changes::KEPT && since().all(|it| it.attribution.change != CHANGE)
    };
    for operator in BTreeSet::from_iter(group.words().into_iter().filter(is_unlisted).map(|(operator, _)| operator)) {
        let attribution = Attribution { operator: leader.view().controls.name_of(operator), change: CHANGE.into() };
        leader.command(Command::Attribute(attribution.into()), None, group);
        // An attribution counts only before a command, and this one changes nothing.
        leader.command(Command::Timekeeping(leader.ledger().timekeeping.clone().into()), None, group);
    }
}

/// Like [`propose`], for an operator's reading of the time.
pub(crate) fn confirm_time(
    time: Timestamp,
    order: (Peer, u64),
    leader: &mut Leader,
    group: &mut Group,
    cx: &Context,
) -> Option<Outcome> {
    match time::confirm(time, leader.view(), group, cx) {
        None => Some(Outcome::Pending("too few clocks have been heard".into())),
        Some(Err(reason)) => Some(Outcome::Refused(reason)),
        Some(Ok(command)) => {
            tracing::warn!(time, "an operator confirmed the time");
            // Clocks that were ahead may have closed days early. The furthest time stays as it is, since a refusal is final.
            let now = time.max(leader.view().time);
            if leader.ledger().statement_days().end > day_of(now) + 1 {
                leader.command(Command::ReopenDays(now), None, group);
            }
            append(
                Some(format!("confirmed the time {}", tallow_protocol::format_time(time))),
                command,
                order,
                leader,
                group,
            );
            None
        }
    }
}

/// Checks that a command leaves a bank that works. `view` is as of the end of the log.
fn check(command: &Command, view: &View, membership: &Membership) -> Result<(), String> {
    match command {
        Command::Time(_)
        | Command::Rewind(_)
        | Command::FurthestTime(_)
        | Command::Timekeeping(_)
        | Command::TimeRegained
        | Command::ReopenDays(_)
        | Command::OpenDaybook => Err("only the voters' clocks move log time".into()),
        Command::Restored => Err("only the stores can show that a restore is whole".into()),
        Command::RaiseLoss(_) => Err("a loss cannot be accepted without a hold on mints".into()),
        Command::RevokeKeepingFreezes(..) => Err("a revocation must end the freezes of its keysets".into()),
        Command::TreasuryKeysUnrecorded(_) | Command::FeedKeysUnrecorded(_) => {
            Err("a replaced key must be recorded".into())
        }
        Command::InheritFreezes => Err("only the leader extends a freeze".into()),
        Command::ReseedInOrder(_) => Err("a new seed needs numbers of its own".into()),
        Command::Reseed(seed) if !view.has_numbers_for(*seed) => Err("the bank has had too many seeds".into()),
        Command::SetTerms(_) if changes_keysets(command, view) && !view.has_numbers_for_terms() => {
            Err("the bank has changed its seed, fee or epochs too often".into())
        }
        Command::SetTerms(terms) if !terms.schedule.is_sound() => {
            Err("each stage of an epoch must last from 1 s to 100 years".into())
        }
        Command::RaiseBooks(_) => Err("only a recount brings the books to the records".into()),
        Command::Pause { service: Service::Drill, .. } => {
            Err("only a restore makes a bank a drill, or a real one".into())
        }
        Command::Removed => Err("only the leader notes a removal".into()),
        Command::Unpooled(_) => Err("only the leader notes spends that the bank lacks".into()),
        Command::Overdrawn(_) => Err("only the leader notes an overdraft".into()),
        Command::Freeze { epoch, .. } if view.epoch(*epoch).is_none() => Err(format!("there is no epoch {epoch}")),
        Command::Attribute(_) => Err("only the leader says who made a change".into()),
        Command::Operators(operators) => {
            tallow_protocol::NamedOperator::check_list(operators, &view.registry.access.revoked)
        }
        Command::Switch(switch) if view.controls.switch.as_ref().is_some_and(|last| last.number >= switch.number) => {
            Err("the bank has had a later upgrade".into())
        }
        Command::ListedSwitch(_) => Err("a switch must name its release".into()),
        Command::Switch(_) | Command::FeedKeys(_) | Command::RetireArchiveKeys(_) => Ok(()),
        Command::Members(members) => check_members(members, view, membership),
        Command::Enrol(enrolment) => view.registry.check_enrolment(enrolment),
        Command::Authorities(authorities) => view.registry.check_authorities(authorities),
        Command::Revoke { keep, .. } => view.check_revocation(*keep),
        Command::Place(placement) => check_placement(placement, view),
        Command::Reseed(_)
        | Command::GiveUpSeed(_)
        | Command::Freeze { .. }
        | Command::TreasuryKeys(_)
        | Command::Audit
        | Command::SetTerms(_)
        | Command::Pause { .. }
        | Command::AcceptLoss { .. }
        | Command::Recount(_)
        | Command::CorrectDeposits(_)
        | Command::SetArchive(_)
        | Command::MoveArchive(_)
        | Command::SetAtRisk(_)
        | Command::ResumeMints(_) => Ok(()),
    }
}

fn check_members(members: &[Member], view: &View, membership: &Membership) -> Result<(), String> {
    let mut ids = BTreeSet::new();
    for Member { id, role, zone, .. } in members {
        if id.0 == 0 || !ids.insert(*id) || role.is_command() {
            return Err(format!("node {id} is listed twice, has the id zero or is an admin"));
        }
        if view.member(*id).is_some_and(|old| old.role != *role || old.zone != *zone) {
            return Err(format!("node {id} cannot change its role or zone; give its successor a new id"));
        }
    }
    view.registry.check_ids(members, &view.members)?;
    let stores = view.placement.ranges.iter().flat_map(|range| range.stores());
    if let Some(id) = membership::voters(membership).into_iter().chain(stores).find(|id| !ids.contains(id)) {
        return Err(format!("node {id} still votes or holds a range; replace it first"));
    }
    let zones = |members: &[Member]| -> BTreeSet<String> {
        members.iter().filter(|member| member.role == Role::Sequencer).map(|member| member.zone.clone()).collect()
    };
    let (before, after) = (zones(&view.members), zones(members));
    if let Some(old) = view.members_with(Role::Sequencer).find(|old| !after.contains(&old.zone)) {
        return Err(format!("node {} is the only sequencer of its zone; replace it first", old.id));
    }
    after
        .difference(&before)
        .next()
        .map_or(Ok(()), |zone| Err(format!("the bank has no zone {zone:?} for a sequencer")))
}

fn check_placement(placement: &Placement, view: &View) -> Result<(), String> {
    let mut next = Some(0);
    for range in &placement.ranges {
        let slots = range.slots;
        if next != Some(slots.first) || slots.last < slots.first {
            return Err(format!("range {slots} does not follow on from the one before"));
        }
        next = slots.last.checked_add(1);
        let store = |id: NodeId| view.member(id).filter(|member| member.role == Role::Store);
        if let Some(id) = range.stores().find(|&id| store(id).is_none()) {
            return Err(format!("node {id} is not listed as a store"));
        }
        let zones: BTreeSet<_> = range.replicas.iter().filter_map(|&id| Some(&store(id)?.zone)).collect();
        if zones.len() < 2 || zones.len() < range.replicas.len() {
            return Err(format!("range {slots} needs replicas in at least two zones, and one at most in each"));
        }
        let is_stranger = |id: NodeId| {
            let mut before = view.placement.ranges.iter().filter(|old| old.slots.overlap(slots).is_some());
            before.any(|old| old.stores().all(|store| store != id))
        };
        if let Some(id) = range.replicas.iter().find(|&&id| is_stranger(id)) {
            return Err(format!("store {id} must copy range {slots} as incoming before it answers for it"));
        }
    }
    if next.is_none() { Ok(()) } else { Err("the ranges do not cover every key".into()) }
}
