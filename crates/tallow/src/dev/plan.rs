//! A dev bank's `bank.toml`, and its ports.

use anyhow::{Context, Result, anyhow, bail, ensure};
use std::collections::BTreeSet;
use std::fmt::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::time::{Duration, Instant};
use tallow_protocol::Role;
use tallow_runtime::listen;
use tallow_setup::{BankFolder, HealAfter, Plan, write_atomically};
use toml::{Table, Value};

const FIRST_PORT: u16 = 3338;
/// Comes before the number in the name of a spare.
const SPARE: &str = "-spare-";
const PORTS_MAX: u16 = 100;
/// Below those that systems pick for outgoing connections.
const FREE_PORTS: Range<u16> = 15_000..24_000;
/// The nodes of a bank that was just killed may take a moment to let go of their ports.
const PORT_WAIT: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub struct NewBank {
    /// How long an epoch is the active one [default: 90days]
    #[arg(long, value_parser = tallow_time::parse_duration)]
    epoch: Option<Duration>,
    /// How long after that its coins can be spent [default: 730days]
    #[arg(long, value_parser = tallow_time::parse_duration)]
    spendable: Option<Duration>,
    /// How long after that retries are answered [default: 30days]
    #[arg(long, value_parser = tallow_time::parse_duration)]
    retry_window: Option<Duration>,
    /// Stores in each zone [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=12))]
    stores: Option<u16>,
    /// Spare stores in each zone, which take the ranges of one that dies [default: 0]
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=11))]
    spare_stores: Option<u16>,
    /// How long a store is dead before others take its ranges [default: 10min]
    #[arg(long, value_parser = tallow_time::parse_duration)]
    heal_after: Option<Duration>,
    /// Sequencers in each zone. With 2, the bank survives a zone and then any one more machine [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=3))]
    sequencers: Option<u16>,
    /// The fee for each coin spent, in thousandths of a sat [default: 0]
    #[arg(long)]
    fee_ppk: Option<u32>,
}

impl NewBank {
    /// One machine for each zone, with the gateways on the first three ports.
    pub fn plan(&self) -> Result<String> {
        let fee = self.fee_ppk.unwrap_or(0);
        let mut text = format!("version = 1\n\n[bank]\nname = \"Tallow dev bank\"\nfee_ppk = {fee}\ndev = true\n");
        self.heal_after
            .map(|time| writeln!(text, "heal_after = \"{}\"", tallow_time::format_duration(time)))
            .transpose()?;
        text += "\n[public]\nproxy = true\n\n[epochs]\n";
        for (key, time) in [("active", self.epoch), ("spendable", self.spendable), ("retry_window", self.retry_window)]
        {
            time.map(tallow_time::format_duration).map(|time| writeln!(text, "{key} = \"{time}\"")).transpose()?;
        }
        let mut ports = FIRST_PORT + 3..;
        for (zone, public_port) in ["a", "b", "c"].into_iter().zip(FIRST_PORT..) {
            writeln!(text, "\n[[machine]]\nname = \"{zone}\"\nzone = \"{zone}\"\naddress = \"127.0.0.1\"")?;
            writeln!(text, "data = \"../../data\"\nnode = [")?;
            let roles = [Role::Gateway, Role::Signer, Role::Sequencer, Role::Store].map(|role| (role, String::new()));
            let more_stores = (2..=self.stores.unwrap_or(1)).map(|number| (Role::Store, format!("-{number}")));
            let spares = (1..=self.spare_stores.unwrap_or(0)).map(|number| (Role::Store, format!("{SPARE}{number}")));
            let more_sequencers = (2..=self.sequencers.unwrap_or(1)).map(|it| (Role::Sequencer, format!("-{it}")));
            for (role, suffix) in roles.into_iter().chain(more_stores).chain(spares).chain(more_sequencers) {
                let mut next = || ports.next().expect("there are more ports than nodes");
                let (port, metrics) = (if role == Role::Gateway { public_port } else { next() }, next());
                let (role, ports) = (role.name(), format!("port = {port}, metrics_port = {metrics}"));
                let spare = if suffix.starts_with(SPARE) { ", spare = true" } else { "" };
                writeln!(text, "  {{ name = \"{zone}-{role}{suffix}\", role = \"{role}\", {ports}{spare} }},")?;
            }
            text += "]\n";
        }
        ensure!(ports.start - FIRST_PORT < PORTS_MAX, "so many nodes would need over {PORTS_MAX} ports");
        Plan::parse(&text).map_err(|mistakes| anyhow!(mistakes[0].cause.clone()))?;
        Ok(text)
    }

    pub fn warn_unless_like(&self, plan: &Plan) {
        let seconds = |time: Option<Duration>| time.map(|time| time.as_secs());
        let stores = |is_spare| {
            plan.nodes.iter().filter(|it| it.role == Role::Store && it.is_spare == is_spare).count() as u64 / 3
        };
        let heal_after = plan.heal_after.map_or(Some(tallow_sequencer::Config::HEAL_AFTER), HealAfter::duration);
        let sequencers = plan.nodes.iter().filter(|node| node.role == Role::Sequencer).count() as u64 / 3;
        let settings = [
            ("epoch", seconds(self.epoch), plan.terms.schedule.active),
            ("spendable", seconds(self.spendable), plan.terms.schedule.spendable),
            ("retry-window", seconds(self.retry_window), plan.terms.schedule.retry_window),
            ("stores", self.stores.map(u64::from), stores(false)),
            ("spare-stores", self.spare_stores.map(u64::from), stores(true)),
            ("heal-after", seconds(self.heal_after), seconds(heal_after).unwrap_or(u64::MAX)),
            ("sequencers", self.sequencers.map(u64::from), sequencers),
            ("fee-ppk", self.fee_ppk.map(u64::from), plan.terms.fee_ppk),
        ];
        for (flag, ..) in settings.iter().filter(|(_, asked, is)| asked.is_some_and(|asked| asked != *is)) {
            eprintln!("warning: --{flag} is ignored, since the bank already exists");
        }
    }
}

/// Gives the plan this archive, unless it has it. The bank takes it up when it starts.
pub fn set_archive(folder: &BankFolder, url: &str) -> Result<()> {
    let mut plan = folder.plan()?;
    if let Some(old) = &plan.archive {
        let advice = "to move it, change bank.toml and run `tallow apply`";
        ensure!(
            old.url.trim_end_matches('/') == url.trim_end_matches('/'),
            "the bank's archive is {}; {advice}",
            old.url
        );
    } else {
        let advice = "for S3, add an [archive] to the dev bank's bank.toml and run `tallow apply`";
        ensure!(!url.starts_with("s3:"), "--archive takes only a folder, since a bucket needs credentials; {advice}");
        let section = Table::from_iter([("url".into(), url.into())]);
        let text = format!("{}\n[archive]\n{section}", std::fs::read_to_string(folder.plan_path())?);
        plan = Plan::parse(&text).map_err(|mistakes| anyhow!("--archive: {}", mistakes[0].cause))?;
        for path in plan.archive.iter().filter_map(|archive| archive.folder()) {
            std::fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        }
        write_atomically(&folder.plan_path(), text.as_bytes())?;
    }
    Ok(())
}

/// Holds the last port of a block that was chosen as free, which keeps other dev banks from choosing it too.
pub struct Ports {
    _guard: Option<TcpListener>,
}

/// Moves the plan's ports to begin at `first`, and checks that they are free.
pub fn claim_ports(folder: &BankFolder, first: Option<u16>) -> Result<Ports> {
    let plan = folder.plan()?;
    let used: BTreeSet<_> =
        plan.nodes.iter().flat_map(|node| [node.listen.port(), node.metrics_listen.port()]).collect();
    let old = used.iter().copied().min().context("the bank has no nodes")?;
    // Nodes that were added later may have any ports, and would otherwise move into other banks' blocks.
    let must_pack = first.is_some_and(|first| first != old) && used.iter().any(|port| port - old >= PORTS_MAX - 1);
    let offset = |port: u16| if must_pack { used.range(..port).count() as u16 } else { port - old };
    let bind = |port| listen((Ipv4Addr::LOCALHOST, port).into());
    let check = |first: u16| {
        used.iter().try_for_each(|port| {
            let port = first.checked_add(offset(*port)).with_context(|| format!("too few ports follow {first}"))?;
            bind(port).map(drop).with_context(|| format!("cannot listen on port {port}; choose others with --port"))
        })
    };
    let (first, guard) = match first.unwrap_or(old) {
        0 => {
            let claim = |first| Some((first, Some(bind(first + PORTS_MAX - 1).ok()?))).filter(|_| check(first).is_ok());
            FREE_PORTS.step_by(PORTS_MAX.into()).find_map(claim).context("there are no free ports")?
        }
        first => {
            let deadline = Instant::now() + PORT_WAIT;
            while let Err(error) = check(first) {
                ensure!(Instant::now() < deadline, error);
                std::thread::sleep(Duration::from_millis(50));
            }
            (first, None)
        }
    };
    if first != old || must_pack {
        let mut table: Table = std::fs::read_to_string(folder.plan_path())?.parse()?;
        move_ports(&mut table, |port| first + offset(port))?;
        write_atomically(&folder.plan_path(), table.to_string().as_bytes())?;
    }
    Ok(Ports { _guard: guard })
}

fn move_ports(plan: &mut Table, moved: impl Fn(u16) -> u16) -> Result<()> {
    fn items(list: Option<&mut Value>) -> impl Iterator<Item = &mut Value> {
        list.and_then(Value::as_array_mut).into_iter().flatten()
    }
    for node in items(plan.get_mut("machine")).flat_map(|machine| items(machine.get_mut("node"))) {
        for key in ["port", "metrics_port"] {
            match node.get_mut(key) {
                Some(Value::Integer(port)) => *port = moved((*port).try_into()?).into(),
                None if key == "metrics_port" => {}
                _ => bail!("a node in bank.toml has no `port`, so the bank cannot move to other ports"),
            }
        }
    }
    Ok(())
}
