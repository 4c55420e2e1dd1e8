//! What [`Status`](super::Status) reports, for programs and for people.

use crate::{EpochStatus, Money, table};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use tallow_protocol::{Fingerprint, Position, Timestamp};

/// The bank at a glance.
#[derive(Clone, Debug, Serialize)]
pub struct StatusReport {
    /// The bank's name.
    pub name: String,
    /// The sequencer that a majority follows. Without one, no payment clears.
    pub leader: Option<String>,
    /// The highest committed position heard of.
    pub position: Position,
    /// Log time, in seconds since 1970.
    pub time: Timestamp,
    /// What the bank owes. It is absent while a recovery is unfinished, since the next one may end in other books.
    #[serde(flatten)]
    pub money: Option<Money>,
    /// Absent if the bank has no archive.
    pub archive: Option<ArchiveReport>,
    /// How many ranges the keys are cut into.
    pub ranges: usize,
    /// How many of them are being copied to a new store.
    pub ranges_moving: usize,
    /// Every member.
    pub nodes: Vec<NodeStatus>,
    /// Every zone.
    pub zones: Vec<ZoneStatus>,
    /// Every epoch that is not archived, unless `money` is absent.
    pub epochs: Vec<EpochStatus>,
    /// Every reason why no payment could clear. It is empty if one could.
    pub stoppages: Vec<String>,
    /// Which restart of a sequencer would stop payments, while some node is down.
    pub restart_risk: Option<String>,
    /// How many more failures the bank can take. It is absent while no payment could clear.
    pub margin: Option<Margin>,
    /// What becomes of each store that is down, and how far each copy has got.
    pub healing: Vec<String>,
    /// Where spares are running out. These alone do not make the bank unhealthy.
    pub warnings: Vec<String>,
    /// What an operator should look into.
    pub alarms: Vec<String>,
}

/// How many more nodes may fail while payments go on, if the worst ones do.
#[derive(Clone, Debug, Serialize)]
pub struct Margin {
    /// At the same moment.
    pub at_once: u32,
    /// One after another, each once the last has been healed.
    pub in_turn: u32,
    /// The same for each role: sequencers, stores, signers and, if they were asked, gateways.
    pub roles: Vec<RoleMargin>,
}

/// The [`Margin`] of one role.
#[derive(Clone, Debug, Serialize)]
pub struct RoleMargin {
    /// The role.
    pub role: &'static str,
    /// See [`Margin::at_once`].
    pub at_once: u32,
    /// See [`Margin::in_turn`].
    pub in_turn: u32,
    /// By zone, how many sequencers or stores it could lose and replace, or how many spare signers or gateways are stopped.
    pub spares: BTreeMap<String, u32>,
}

impl fmt::Display for Margin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { at_once, in_turn, roles } = self;
        write!(f, "The bank can take {in_turn} more failure{}", if *in_turn == 1 { "" } else { "s" })?;
        if at_once < in_turn {
            write!(f, " one after another, or {at_once} at once")?;
        }
        let each = Vec::from_iter(roles.iter().map(|it| format!("{}s {}", it.role, it.in_turn)));
        write!(f, " ({}).", each.join(", "))?;
        for RoleMargin { role, spares, .. } in roles.iter().filter(|it| it.spares.values().any(|count| *count > 0)) {
            let each = Vec::from_iter(spares.iter().map(|(zone, count)| format!("{count} in {zone}")));
            let state = if ["signer", "gateway"].contains(role) { "that could be started" } else { "to spare" };
            write!(f, "\nIt has {role}s {state}: {}.", each.join(", "))?;
        }
        Ok(())
    }
}

/// How much the archive lacks.
#[derive(Clone, Debug, Serialize)]
pub struct ArchiveReport {
    /// Where it is.
    pub url: String,
    /// The last position that it holds.
    pub position: Position,
    /// How many committed entries follow that one.
    pub entries_behind: u64,
    /// How much log time those span, unless it holds no entry.
    pub seconds_behind: Option<u64>,
    /// The most that the coins spent in them are worth.
    pub value_behind: u128,
    /// Whether it has every record from before them.
    pub complete: bool,
    /// The most that `value_behind` may be, if that is limited.
    pub at_risk: Option<u64>,
}

impl fmt::Display for ArchiveReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { url, entries_behind, value_behind, .. } = self;
        let Some(seconds) = self.seconds_behind else { return write!(f, "NOTHING IS KNOWN TO BE ARCHIVED at {url}") };
        write!(f, "Not yet archived at {url}: {entries_behind} entries, {seconds} s, spends of up to {value_behind}")?;
        self.at_risk.iter().try_for_each(|limit| write!(f, " (at_risk is {limit})"))?;
        f.write_str(if self.complete { "" } else { ", and older records until a base is written" })
    }
}

/// One member.
#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    /// Its id.
    pub id: u32,
    /// Its name.
    pub name: String,
    /// Its role.
    pub role: &'static str,
    /// Its zone.
    pub zone: String,
    /// Where it listens to other nodes.
    pub address: String,
    /// Whether it does its job.
    pub health: Health,
    /// Whether the plan has it as a spare.
    pub spare: bool,
    /// Whether others of its zone do its work: it is a store with no range, or a sequencer whose zone votes without it.
    pub idle: bool,
    /// How many entries it is behind, if it follows the log. It is negative for a store that is ahead of the log.
    pub lag: Option<i64>,
    /// More about it, for people.
    pub detail: String,
    /// The release that it runs, if its metrics could be read.
    pub version: Option<String>,
    /// The fingerprint of its program, once the bank has begun an upgrade.
    pub program: Option<Fingerprint>,
}

/// Whether a node does its job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// It does.
    Up,
    /// It answers, but cannot do all of its job yet.
    Degraded,
    /// It does not answer.
    Down,
    /// It does not answer, and need not, since it is a spare signer or gateway.
    Stopped,
    /// It is a gateway, which takes no calls from operators.
    Unasked,
}

/// One failure zone.
#[derive(Clone, Debug, Serialize)]
pub struct ZoneStatus {
    /// Its name.
    pub name: String,
    /// Whether payments would go on if it were lost right now.
    pub survives_loss: bool,
    /// What the other zones lack for that.
    pub lacking: Vec<String>,
}

impl StatusReport {
    /// The books in words: a line of totals, and then any notices.
    pub fn describe_money(&self) -> String {
        self.money.as_ref().map_or("no totals until the recovery has finished".into(), Money::to_string)
    }

    /// Whether a payment could clear, every node that was asked is up or may stop, any one zone could be lost, and nothing is amiss.
    pub fn is_healthy(&self) -> bool {
        self.stoppages.is_empty()
            && self.nodes.iter().all(|node| matches!(node.health, Health::Up | Health::Stopped | Health::Unasked))
            && self.zones.iter().all(|zone| zone.survives_loss)
            && self.alarms.is_empty()
    }
}

impl fmt::Display for StatusReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let leader = self.leader.as_ref().map_or("NO LEADER".into(), |name| format!("led by {name}"));
        writeln!(f, "{}: {leader}, at position {}", self.name, self.position)?;
        writeln!(f, "{}", self.describe_money())?;
        match &self.archive {
            Some(archive) => writeln!(f, "{archive}")?,
            None => writeln!(f, "There is no archive, so the bank would not survive the loss of all its machines")?,
        }
        let mut programs = BTreeMap::<_, Vec<&str>>::new();
        for NodeStatus { name, version, program, .. } in &self.nodes {
            version.iter().for_each(|version| programs.entry((version, program)).or_default().push(name));
        }
        for ((version, program), names) in &programs {
            let program = program.map(|it| format!(", program {it},")).unwrap_or_default();
            let nodes = if programs.len() == 1 { format!("{} nodes", names.len()) } else { names.join(", ") };
            writeln!(f, "Release {version}{program} runs on {nodes}")?;
        }
        writeln!(f, "{} ranges, {} moving\n", self.ranges, self.ranges_moving)?;

        let row = |node: &NodeStatus| {
            let health = match node.health {
                Health::Up => "up",
                Health::Degraded => "DEGRADED",
                Health::Down => "DOWN",
                Health::Stopped => "stopped",
                Health::Unasked => "-",
            };
            let lag = node.lag.map(|lag| lag.to_string()).unwrap_or_default();
            [&node.name, node.role, &node.zone, health, &lag, &node.detail].map(String::from)
        };
        table::write(f, ["NODE", "ROLE", "ZONE", "HEALTH", "LAG", "DETAIL"], self.nodes.iter().map(row))?;
        writeln!(f)?;
        let headings = ["EPOCH", "STATE", "ISSUED", "SPENT", "EXPIRED", "OUTSTANDING"];
        if let Some(money) = &self.money {
            table::write(f, headings, self.epochs.iter().map(|epoch| epoch.cells(&money.unit)))?;
        }

        if !self.stoppages.is_empty() {
            write!(f, "\nNO PAYMENT COULD CLEAR: {}.", self.stoppages.join("; "))?;
        }
        for zone in self.zones.iter().filter(|_| self.stoppages.is_empty()) {
            match zone.survives_loss {
                true => write!(f, "\nThe bank would survive losing {}.", zone.name)?,
                false => write!(f, "\nThe bank would STOP without {}: {}.", zone.name, zone.lacking.join("; "))?,
            }
        }
        self.margin.iter().try_for_each(|margin| write!(f, "\n{margin}"))?;
        self.healing.iter().try_for_each(|step| write!(f, "\nHealing: {step}."))?;
        self.warnings.iter().try_for_each(|warning| write!(f, "\nWARNING: {warning}."))?;
        self.restart_risk.iter().try_for_each(|risk| write!(f, "\n{risk}."))?;
        self.alarms.iter().try_for_each(|alarm| write!(f, "\nALARM: {alarm}"))
    }
}
