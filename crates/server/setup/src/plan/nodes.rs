//! Checks each machine and node, and fills in their defaults.

use super::{Checker, Kubernetes, PlannedNode, Pod, syntax};
use crate::error::Mistake;
use crate::roster::node_role;
use bytesize::{ByteSize, GIB, MIB};
use rustls::pki_types::DnsName;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Component, Path, PathBuf};
use tallow_protocol::Role;
use toml::Spanned;

const DATA: &str = "/var/lib/tallow";
/// Where the manual puts a machine's bundles. Only the machine knows whether they are anywhere else.
const BUNDLES: &str = "/etc/tallow";
const THREADS_MAX: usize = 1024;
const MEMORY_BYTES: u64 = GIB;
/// The program, a copy and a recount take up to 200 MiB of a store's memory, however little it has.
const MEMORY_BYTES_MIN: u64 = 256 * MIB;
const BUDGET_BYTES_MIN: u64 = 16 * MIB;
/// What a sequencer keeps of its log if the plan gives no `log_budget`.
const USUAL_BUDGET_BYTES: u64 = 16 * GIB;
/// A pod cannot see its share of its host's cores, so it gets this many threads unless the plan says.
const POD_THREADS: usize = 2;
/// The pods of a StatefulSet each mount the bundles of all.
const REPLICAS_MAX: usize = 32;

/// What a node's settings follow from, beside its own lines.
struct Site<'a> {
    machine: &'a syntax::Machine,
    public_tls: bool,
    cluster: Option<&'a Kubernetes>,
}

impl Checker<'_> {
    pub(super) fn nodes(
        &mut self,
        machines: &[syntax::Machine],
        public_tls: bool,
        cluster: Option<&Kubernetes>,
    ) -> Vec<PlannedNode> {
        let (mut nodes, mut lines) = (Vec::new(), BTreeMap::new());
        for machine in machines {
            let name = self.name(&machine.name);
            self.name(&machine.zone);
            if let Some(first) = lines.insert(name.clone(), self.line(&machine.name.span())) {
                self.refuse(machine.name.span(), format!("the machine on line {first} is also called {name}"));
            }
            match (&machine.address, cluster) {
                (_, Some(_)) => self.machine_of_pods(machine),
                (None, _) => self.refuse(machine.name.span(), "this machine needs an `address`"),
                (Some(address), _) if !is_host(address.get_ref()) => {
                    let cause = format!("{:?} is not a machine's IP address or host name", address.get_ref());
                    self.refuse(address.span(), cause + "; ports belong to nodes");
                }
                _ => {}
            }
            let site = Site { machine, public_tls, cluster };
            for node in &machine.node {
                let replicas = node.replicas.as_ref().map_or(1, |it| (*it.get_ref()).clamp(1, REPLICAS_MAX));
                nodes.extend((0..replicas).filter_map(|ordinal| self.node(&site, node, ordinal)));
            }
        }
        nodes
    }

    /// Refuses `replicas` and `disk` where they mean nothing. `is_scaled` says that an autoscaler starts and stops the node.
    fn pod_settings(&mut self, node: &syntax::Node, is_pod: bool, is_scaled: bool) {
        match &node.replicas {
            Some(given) if !is_scaled => {
                self.refuse(given.span(), "only a spare signer or gateway on Kubernetes has `replicas`");
            }
            Some(given) if !(1..=REPLICAS_MAX).contains(given.get_ref()) => {
                self.refuse(given.span(), format!("`replicas` must be from 1 to {REPLICAS_MAX}"));
            }
            _ => {}
        }
        if let Some(given) = node.disk.as_ref().filter(|_| !is_pod) {
            self.refuse(given.span(), "only a node on Kubernetes has a `disk`");
        }
    }

    fn node(&mut self, site: &Site, node: &syntax::Node, ordinal: usize) -> Option<PlannedNode> {
        let Site { machine, public_tls, cluster } = *site;
        let Some(role) = node_role(node.role.get_ref()) else {
            let cause = format!("{:?} is not a role: use gateway, signer, sequencer or store", node.role.get_ref());
            self.refuse(node.role.span(), cause);
            return None;
        };
        for (key, given, owner) in [
            ("url", &node.url, Role::Gateway),
            ("memory", &node.memory, Role::Store),
            ("log_budget", &node.log_budget, Role::Sequencer),
        ] {
            if let Some(given) = given.as_ref().filter(|_| role != owner) {
                self.refuse(given.span(), format!("only a {} has a `{key}`", owner.name()));
            }
        }
        if let Some(threads) = node.threads.as_ref().filter(|threads| !(1..=THREADS_MAX).contains(threads.get_ref())) {
            self.refuse(threads.span(), format!("`threads` must be from 1 to {THREADS_MAX}"));
        }
        let spare = node.spare.as_ref().filter(|spare| *spare.get_ref());
        if let Some(spare) = spare.filter(|_| role == Role::Sequencer) {
            self.refuse(spare.span(), "a sequencer takes no `spare`, since the bank chooses which of them vote");
        }
        let port = node.port.map_or(usual_port(role), NonZeroU16::get);
        let Some(metrics_port) = node.metrics_port.map(NonZeroU16::get).or(port.checked_add(1)) else {
            self.refuse(node.role.span(), "there is no port after this node's; give a `metrics_port`");
            return None;
        };

        let is_scaled = cluster.is_some() && spare.is_some() && matches!(role, Role::Signer | Role::Gateway);
        self.pod_settings(node, cluster.is_some(), is_scaled);
        let usual_name = format!("{}-{}{}", machine.name.get_ref(), if is_scaled { "spare-" } else { "" }, role.name());
        let given_name = node.name.as_ref().map_or(usual_name, |name| self.name(name));
        let log_budget_bytes = node.log_budget.as_ref().map(|budget| self.size(budget, BUDGET_BYTES_MIN));
        let pod = cluster.map(|_| Pod {
            name: format!("{given_name}-{ordinal}"),
            set: given_name.clone(),
            disk_bytes: self.disk_bytes(node, role, log_budget_bytes.unwrap_or(USUAL_BUDGET_BYTES)),
        });
        // Such a pod finds its bundle by its own name.
        let name = pod.as_ref().filter(|_| is_scaled).map_or(given_name, |pod| pod.name.clone());

        let host = &match cluster {
            Some(cluster) => format!("{name}.{}.svc", cluster.namespace),
            None => machine.address.as_ref()?.get_ref().clone(),
        };
        let private = machine.listen.or(host.parse().ok()).unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        let everywhere = if private.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        let is_public = role == Role::Gateway && public_tls && !private.is_loopback();
        let address = node.address.as_ref().map_or_else(|| join(host, port), |address| self.address(address));
        let usual_url = format!("{}://{address}", if public_tls { "https" } else { "http" });
        Some(PlannedNode {
            role,
            machine: machine.name.get_ref().clone(),
            zone: machine.zone.get_ref().clone(),
            listen: SocketAddr::new(node.listen.unwrap_or(if is_public { everywhere } else { private }), port),
            metrics_address: join(host, metrics_port),
            metrics_listen: SocketAddr::new(private, metrics_port),
            listens_by_name: machine.listen.is_none() && private.is_unspecified() && node.listen != Some(private),
            url: (role == Role::Gateway).then(|| node.url.as_ref().map_or(usual_url, |url| self.url(url))),
            data_dir: self.data_dir(node.data.as_ref().or(machine.data.as_ref()), &name),
            threads: node.threads.as_ref().map(|threads| *threads.get_ref()).or(cluster.map(|_| POD_THREADS)),
            memory_bytes: node.memory.as_ref().map_or(MEMORY_BYTES, |memory| self.size(memory, MEMORY_BYTES_MIN)),
            log_budget_bytes,
            is_spare: spare.is_some(),
            pod,
            span: node.role.span(),
            name,
            address,
        })
    }

    /// The size of a pod's volume. A sequencer's log grows to its budget while a store or the archive is away.
    fn disk_bytes(&mut self, node: &syntax::Node, role: Role, budget_bytes: u64) -> u64 {
        let Some(given) = &node.disk else { return usual_disk_bytes(role, budget_bytes) };
        // The file system and the log's spare segment take room too.
        let (bytes, least) = (self.size(given, GIB), budget_bytes.saturating_add(budget_bytes / 4));
        if role == Role::Sequencer && (GIB..least).contains(&bytes) {
            let (budget, least) = (ByteSize(budget_bytes), ByteSize(least));
            let cause = format!("a `log_budget` of {budget} needs a `disk` of {least}; raise this, or lower that");
            self.refuse(given.span(), cause);
        }
        bytes
    }

    fn data_dir(&mut self, given: Option<&Spanned<PathBuf>>, name: &str) -> PathBuf {
        let Some(given) = given else { return Path::new(DATA).join(name) };
        let (path, line) = (given.get_ref(), self.line(&given.span()));
        let first = path.components().find(|part| *part != Component::CurDir);
        let goes_out = matches!(first, Some(Component::ParentDir | Component::RootDir));
        let data_dir = path.join(name);
        if !goes_out || crate::bundle::by_name(&Path::new(BUNDLES).join(&data_dir)).starts_with(BUNDLES) {
            let note = if goes_out { "" } else { " (a relative path starts there, and `~` and `$` mean nothing)" };
            let cause = format!(
                "{path:?} is inside the machine's folder of bundles{note}, where each copy of those would erase the \
                 bank's records; write an absolute path outside it, such as {DATA:?}"
            );
            self.hazards.insert(Mistake { line, cause });
        }
        data_dir
    }

    /// Names become folders, so they must be safe as such, also where case is ignored.
    fn name(&mut self, given: &Spanned<String>) -> String {
        let name = given.get_ref();
        let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
        if name.len() > 63 || !name.starts_with(is_plain) || !name.chars().all(|c| is_plain(c) || "-_.".contains(c)) {
            let rule = "up to 63 lower-case letters, digits, '-', '_' or '.', starting with a letter or digit";
            self.refuse(given.span(), format!("{name:?} cannot be a name: use {rule}"));
        }
        name.clone()
    }

    fn address(&mut self, given: &Spanned<String>) -> String {
        let address = given.get_ref();
        let is_sound = address.rsplit_once(':').is_some_and(|(host, port)| {
            let host = host.trim_start_matches('[').trim_end_matches(']');
            port.parse().is_ok_and(|port: NonZeroU16| is_host(host) && join(host, port.get()) == *address)
        });
        if !is_sound {
            self.refuse(given.span(), format!("{address:?} is not a host and port such as \"192.0.2.1:7100\""));
        }
        address.clone()
    }

    fn size(&mut self, given: &Spanned<String>, least: u64) -> u64 {
        let bytes = given.get_ref().parse().map_or(0, |size: ByteSize| size.as_u64());
        if bytes < least {
            let (given_text, least) = (given.get_ref(), ByteSize(least));
            self.refuse(given.span(), format!("{given_text:?} is not a size of at least {least}, such as \"8 GiB\""));
        }
        bytes
    }
}

fn usual_port(role: Role) -> u16 {
    match role {
        Role::Sequencer => 7100,
        Role::Store => 7200,
        Role::Signer => 7300,
        _ => 3338,
    }
}

fn usual_disk_bytes(role: Role, budget_bytes: u64) -> u64 {
    match role {
        Role::Sequencer => budget_bytes.max(USUAL_BUDGET_BYTES).saturating_mul(2),
        Role::Store => 100 * GIB,
        _ => GIB,
    }
}

fn is_host(host: &str) -> bool {
    host.parse::<IpAddr>().map_or(DnsName::try_from(host).is_ok(), |ip| !ip.is_unspecified())
}

fn join(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}
