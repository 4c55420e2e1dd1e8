//! A look at the whole bank.

mod alarms;
mod clearing;
mod margin;
mod report;
mod restarts;
#[cfg(test)]
mod tests;

pub use report::{ArchiveReport, Health, Margin, NodeStatus, RoleMargin, StatusReport, ZoneStatus};

use crate::survey::FRESH;
use crate::{EpochStatus, Error, Money, Procedure, Progress, Step, Survey};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_protocol::message::sequencer_admin::Standing;
use tallow_protocol::{Context, Ledger, Member, NoJob, NodeId, Position, Role, Stoppage, View};

/// Asks every node how it is. It changes nothing, and works without a leader.
#[derive(Debug, Default)]
pub struct Status {
    /// When the first sequencer answered, and the position that it had committed.
    first_answer: Option<(Duration, Position)>,
    /// When a majority first followed a leader, and the position that it had committed.
    first_leader: Option<(Duration, Position)>,
    /// The position in each store's first answer.
    first_positions: BTreeMap<NodeId, Position>,
    gateways: BTreeMap<String, Health>,
    routes: BTreeMap<String, String>,
    spares: BTreeSet<String>,
}

impl Status {
    /// A look at the bank as it is now.
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes into account how the gateways of these names are, which the caller has found out by other means.
    pub fn with_gateways(self, gateways: BTreeMap<String, Health>) -> Self {
        Self { gateways, ..self }
    }

    /// Takes into account that the nodes of these names are asked at these addresses, whatever the log lists.
    pub fn with_routes(self, routes: BTreeMap<String, String>) -> Self {
        Self { routes, ..self }
    }

    /// Takes into account that the plan has the nodes of these names as spares.
    pub fn with_spares(self, spares: BTreeSet<String>) -> Self {
        Self { spares, ..self }
    }

    fn pace(&mut self, bank: &Survey, now: Duration) -> Option<Pace> {
        let (_, leader) = bank.elected()?;
        let (since, committed) = *self.first_leader.get_or_insert((now, leader.committed));
        Some(match now - since {
            _ if leader.stall.is_some() => Pace::Stalled,
            _ if bank.leader().is_some() => Pace::Prompt,
            waited if waited >= FRESH && leader.committed > committed => Pace::Slow,
            waited if waited >= Stoppage::STALL => Pace::Stalled,
            waited => Pace::Unknown(waited),
        })
    }
}

/// How the leader commits the entries that its log held when it first answered.
#[derive(Clone, Copy, PartialEq)]
enum Pace {
    /// It has committed them all.
    Prompt,
    /// It has committed only some.
    Slow,
    /// It says that it is stalled, or has committed none in [`Stoppage::STALL`].
    Stalled,
    /// It has been watched for this long, which is too short to tell.
    Unknown(Duration),
}

impl Procedure for Status {
    type Output = StatusReport;

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<StatusReport>, Error> {
        let Some((position, ledger)) = bank.books() else { return Ok(Step::waiting("waiting for any sequencer")) };
        let (began, position_min) = *self.first_answer.get_or_insert((cx.now, position));
        // Without a leader, the furthest log may be older than every node that runs.
        let members = if bank.leader().is_some() { &ledger.view.members } else { bank.members() };
        let view = &View { members: members.into(), ..ledger.view.clone() };
        for store in view.members_with(Role::Store) {
            if let Some(status) = bank.store(store.id) {
                self.first_positions.entry(store.id).or_insert(status.position);
            }
        }
        let pace = self.pace(bank, cx.now);
        if let Some(Pace::Unknown(waited)) = pace {
            let text = "waiting for the leader to commit".into();
            return Ok(Step::Working(Progress { text, done: waited.as_secs(), total: Stoppage::STALL.as_secs() }));
        }
        let Self { gateways, routes, spares, first_positions, .. } = self;
        let report =
            Look { bank, gateways, routes, spares, first_positions, view, position, position_min, pace }.report(ledger);
        // A spare signer that has not answered yet may be running. The caller has already waited for the gateways.
        let is_known = |node: &NodeStatus| match node.health {
            Health::Up | Health::Unasked => true,
            Health::Stopped => node.role == Role::Gateway.name(),
            Health::Degraded | Health::Down => false,
        };
        let settled = report.leader.is_some() && report.nodes.iter().all(is_known);
        Ok(if settled || cx.now >= began + FRESH { Step::Done(report) } else { Step::waiting("asking every node") })
    }
}

struct Look<'a> {
    bank: &'a Survey,
    gateways: &'a BTreeMap<String, Health>,
    routes: &'a BTreeMap<String, String>,
    spares: &'a BTreeSet<String>,
    first_positions: &'a BTreeMap<NodeId, Position>,
    view: &'a View,
    position: Position,
    /// Answers are not taken at one instant, so a node counts as current if it has got this far.
    position_min: Position,
    /// Absent without a leader.
    pace: Option<Pace>,
}

impl Look<'_> {
    fn report(&self, ledger: &Ledger) -> StatusReport {
        let Self { bank, view, .. } = *self;
        let zones: BTreeSet<&str> = view.members.iter().map(|member| member.zone.as_str()).collect();
        let members = view.members.iter().filter(|member| self.unlisted_address(member).is_none()).cloned().collect();
        let reachable = Look { view: &View { members, ..view.clone() }, ..*self };
        let has_totals = !bank.are_books_provisional;
        let stoppages = self.stoppages(ledger);
        let margin = reachable.margin().filter(|_| stoppages.is_empty());
        StatusReport {
            name: view.terms.name.clone(),
            leader: bank.elected().map(|(id, _)| bank.name(id)),
            position: self.position,
            time: view.time,
            money: has_totals.then(|| Money::new(ledger)),
            archive: self.archive(),
            ranges: view.placement.ranges.len(),
            ranges_moving: view.placement.ranges.iter().filter(|range| !range.incoming.is_empty()).count(),
            nodes: view.members.iter().map(|member| self.node(member)).collect(),
            zones: zones.into_iter().map(|zone| reachable.zone(zone)).collect(),
            epochs: EpochStatus::all(ledger).filter(|epoch| has_totals && (epoch.frozen || !epoch.archived)).collect(),
            stoppages,
            restart_risk: self.restart_risk(),
            healing: self.healing(),
            warnings: margin.iter().flat_map(|margin| self.warnings(margin)).collect(),
            margin,
            alarms: self.alarms(),
        }
    }

    /// The leader's account, or else that of the sequencer which knows of the most that is archived.
    fn archive(&self) -> Option<ArchiveReport> {
        let others = self.view.members_with(Role::Sequencer).filter_map(|member| self.bank.sequencer(member.id));
        let furthest = others.max_by_key(|status| status.archive.as_ref().map(|archive| archive.position));
        let status = self.bank.elected().map(|(_, leader)| leader).or(furthest)?;
        status.archive.as_ref().map(|archive| ArchiveReport {
            url: archive.url.clone(),
            position: archive.position,
            entries_behind: status.committed.saturating_sub(archive.position),
            seconds_behind: archive.seconds_behind,
            value_behind: archive.value_behind,
            complete: archive.is_complete,
            at_risk: status.ledger.at_risk,
        })
    }

    fn node(&self, member: &Member) -> NodeStatus {
        let idle = self.is_idle(member);
        let (health, position, detail) = self.examine(member).unwrap_or_else(|| {
            (Health::Down, None, if idle && member.role == Role::Store { "has no range" } else { "" }.into())
        });
        NodeStatus {
            id: member.id.0,
            name: member.name.clone(),
            role: member.role.name(),
            zone: member.zone.clone(),
            address: member.address.clone(),
            health: if health == Health::Down && self.may_stop(member) { Health::Stopped } else { health },
            spare: self.spares.contains(&member.name),
            idle,
            lag: position.map(|position| match self.lead_of(member.id) {
                Some(lead) => 0i64.saturating_sub_unsigned(lead),
                None => 0i64.saturating_add_unsigned(self.position.saturating_sub(position)),
            }),
            detail,
            version: None,
            program: None,
        }
    }

    fn is_idle(&self, member: &Member) -> bool {
        let replicas = self.bank.elected().map(|(_, leader)| &leader.replicas[..]).unwrap_or_default();
        let voters = || replicas.iter().filter(|it| it.voter).filter_map(|it| self.view.member(it.node));
        match member.role {
            Role::Store => self.view.placement.followed_by(member.id).is_empty(),
            Role::Sequencer => voters().any(|it| it.zone == member.zone) && voters().all(|it| it.id != member.id),
            _ => false,
        }
    }

    fn may_stop(&self, member: &Member) -> bool {
        matches!(member.role, Role::Signer | Role::Gateway) && self.spares.contains(&member.name)
    }

    /// A node's health, position and detail, unless it is silent.
    fn examine(&self, member: &Member) -> Option<(Health, Option<Position>, String)> {
        let (works, position, detail) = match member.role {
            Role::Gateway | Role::Auditor | Role::Operator | Role::Admin | Role::Vault => {
                let health = self.gateways.get(&member.name).copied().unwrap_or(Health::Unasked);
                return Some((health, None, String::new()));
            }
            Role::Signer => {
                let pong = self.bank.signer(member.id)?;
                match self.view.needed_epochs().find(|epoch| !pong.seeds.contains(&epoch.seed)) {
                    Some(epoch) => (false, None, format!("lacks the seed of epoch {}, {}", epoch.number, epoch.seed)),
                    None if pong.stoppage == Some(Stoppage::StuckDisk) => {
                        (false, None, Stoppage::StuckDisk.to_string())
                    }
                    None if !pong.ready => (false, None, "hears no leader".into()),
                    None if pong.stoppage == Some(Stoppage::NoStore) => (false, None, Stoppage::NoStore.to_string()),
                    None => (true, None, format!("{} threads", pong.threads)),
                }
            }
            Role::Sequencer => {
                let status = self.bank.sequencer(member.id)?;
                let (works, standing) = match &status.standing {
                    Standing::Leader => (true, "leader".into()),
                    Standing::Follower => (true, "follower".into()),
                    Standing::Spare => (true, "spare".into()),
                    Standing::CatchingUp => (false, "catching up".into()),
                    Standing::Rejoining(peers) if peers.is_empty() => (false, "stopped".into()),
                    Standing::Rejoining(peers) => {
                        let names: Vec<_> = peers.iter().map(|peer| self.bank.name(*peer)).collect();
                        (false, format!("rejoining, waits for {}", names.join(" and ")))
                    }
                };
                let detail = format!("{standing}, term {}, {} MB of log", status.term, status.log_bytes / 1_000_000);
                (works, Some(status.committed), detail)
            }
            Role::Store => {
                let status = self.bank.store(member.id)?;
                let (placement, held) = (&self.view.placement, &status.complete);
                let (owned, followed) = (placement.owned_by(member.id), placement.followed_by(member.id));
                let percent = |slots: u32| f64::from(slots) / 655.36;
                let mut detail =
                    format!("{:.1}% of keys, {} MB", percent(owned.count()), status.disk_bytes / 1_000_000);
                if let missing @ 1.. = followed.without(held).count() {
                    detail += &format!(", {:.1}% of keys still to copy", percent(missing));
                }
                if followed.is_empty() {
                    detail += ", a spare";
                }
                let lead = self.lead_of(member.id);
                if let Some(lead) = lead {
                    detail += &format!(", holds {lead} entries that no answering sequencer has committed");
                }
                (owned.without(held).is_empty() && lead.is_none(), Some(status.position), detail)
            }
        };
        if let Some(address) = self.unlisted_address(member) {
            let detail = format!("answers at {address}, but the bank dials {} (run `tallow apply`)", member.address);
            return Some((Health::Degraded, position, detail));
        }
        let is_of_generation = self.bank.store(member.id).is_none_or(|it| it.generation == self.view.generation);
        let current = is_of_generation && position.is_none_or(|position| position >= self.position_min);
        Some((if works && current { Health::Up } else { Health::Degraded }, position, detail))
    }

    /// Where a store or signer is asked, if other nodes look for it elsewhere.
    ///
    /// If a sequencer has moved, the bank is found by its bundles' routes, as after `tallow dev --port` or a restore on
    /// new machines, and the log's addresses say nothing.
    fn unlisted_address(&self, member: &Member) -> Option<&String> {
        let moved_to = |member: &Member| self.routes.get(&member.name).filter(|address| **address != member.address);
        let is_routed = self.view.members_with(Role::Sequencer).any(|sequencer| moved_to(sequencer).is_some());
        moved_to(member).filter(|_| matches!(member.role, Role::Store | Role::Signer) && !is_routed)
    }

    /// How far a store is beyond every sequencer, if it is. Answers are not taken at one instant, so this compares
    /// the store's first answer with the sequencers' latest.
    fn lead_of(&self, store: NodeId) -> Option<u64> {
        self.first_positions.get(&store)?.checked_sub(self.position).filter(|&lead| lead > 0)
    }
}
