//! The plan's `[kubernetes]`, and what a plan must be like to run there.

use super::{Checker, Plan, PlannedCredentials, PlannedNode, archive, syntax};
use crate::KeySource;
use ipnet::IpNet;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use tallow_protocol::Role;
use toml::Spanned;

/// Kubernetes adds 11 characters to a StatefulSet's name for a label, which may have 63.
const NAME_BYTES_MAX: usize = 52;
/// Only root may listen below this.
const PORT_MIN: u16 = 1024;

/// The cluster that a bank runs on.
#[derive(Clone, Debug, PartialEq)]
pub struct Kubernetes {
    /// The bank has it to itself.
    pub namespace: String,
    /// What new pods run.
    pub image: String,
    /// The Secret that opens the image's registry.
    pub image_pull_secret: Option<String>,
    /// The class of every volume, if not the cluster's default.
    pub storage_class: Option<String>,
    /// The label of the cluster's hosts whose values are the plan's zones.
    pub zone_label: String,
    /// The networks outside the cluster from which commands may reach the nodes.
    pub operators: Vec<IpNet>,
    /// The `SecretProviderClass` that mounts the signers' keys.
    pub secret_provider_class: Option<String>,
}

impl Kubernetes {
    /// The Service of the gateways that are ready.
    pub const GATEWAY: &str = "gateway";
    /// The Service of all gateways.
    pub const FALLBACK: &str = "gateway-fallback";
    /// Where gateways have the public certificate and its key.
    pub const PUBLIC_TLS_FOLDER: &str = "/etc/tallow-public";
    /// Where signers have a file of keys.
    pub const KEYS_FOLDER: &str = "/run/tallow-keys";
}

/// A node's place in a StatefulSet.
#[derive(Clone, Debug, PartialEq)]
pub struct Pod {
    /// The StatefulSet. Only the replicas of a spare signer or gateway share one.
    pub set: String,
    /// The pod.
    pub name: String,
    /// The size of its volume.
    pub disk_bytes: u64,
}

/// Whether it will do as the name of a Service, or of a namespace.
fn is_label(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_lowercase()) && !name.ends_with('-') && is_name(name, "-")
}

fn is_name(name: &str, marks: &str) -> bool {
    let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
    name.starts_with(is_plain) && name.ends_with(is_plain) && name.chars().all(|c| is_plain(c) || marks.contains(c))
}

fn is_label_key(key: &str) -> bool {
    let (domain, name) = key.split_once('/').unwrap_or(("a", key));
    is_name(domain, "-.") && name.len() <= 63 && is_name(&name.to_ascii_lowercase(), "-._")
}

/// Whether it is `[REGISTRY/]REPOSITORY[:TAG][@DIGEST]`, as container runtimes read that.
fn is_image(image: &str) -> bool {
    let is_made_of = |text: &str, marks: &str| {
        !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || marks.contains(c))
    };
    let (image, digest) = image.split_once('@').unwrap_or((image, "sha256:0"));
    let is_registry = |first: &str| first.contains(['.', ':']) && is_made_of(first, "-.:[]");
    let path = image.split_once('/').filter(|(first, _)| is_registry(first)).map_or(image, |(_, path)| path);
    let (repository, tag) = path.split_once(':').unwrap_or((path, "latest"));
    repository.split('/').all(|part| is_name(part, "-._"))
        && (is_made_of(tag, "-._") && tag.len() <= 128 && !tag.starts_with(['-', '.']))
        && digest.split_once(':').is_some_and(|(kind, hash)| is_name(kind, "") && is_made_of(hash, ""))
}

/// Whether it leads to port 443, over TLS.
fn is_usual_https(url: &str) -> bool {
    let Some(host) = url.strip_prefix("https://").and_then(|rest| rest.split('/').next()) else { return false };
    host.ends_with(']') || host.rsplit_once(':').is_none_or(|(_, port)| port == "443")
}

fn is_in(folder: &str, file: &Path) -> bool {
    let is_plain = |name: &str| is_name(&name.to_ascii_lowercase(), "-._");
    file.parent() == Some(folder.as_ref()) && file.file_name().and_then(|it| it.to_str()).is_some_and(is_plain)
}

impl Checker<'_> {
    pub(super) fn kubernetes(&mut self, table: &syntax::Kubernetes) -> Kubernetes {
        let mut checked = |given: &Spanned<String>, is_sound: fn(&str) -> bool, what: &str| {
            if !is_sound(given.get_ref()) {
                self.refuse(given.span(), format!("{:?} is not {what}", given.get_ref()));
            }
            given.get_ref().clone()
        };
        let is_namespace = |it: &str| it.len() <= 63 && is_label(it) && !it.starts_with("kube-") && it != "default";
        let [image_pull_secret, storage_class, secret_provider_class] =
            [&table.image_pull_secret, &table.storage_class, &table.secret_provider_class].map(|given| {
                given.as_ref().map(|it| checked(it, |it| is_name(it, "-."), "the name of a Kubernetes object"))
            });
        Kubernetes {
            namespace: checked(&table.namespace, is_namespace, "a namespace for this bank alone, such as \"tallow\""),
            image: checked(
                &table.image,
                is_image,
                "an image such as \"registry.example/tallow:0.8.0\", whose repository is in lower case",
            ),
            zone_label: (table.zone_label.as_ref())
                .map_or("topology.kubernetes.io/zone".into(), |it| checked(it, is_label_key, "the key of a label")),
            image_pull_secret,
            storage_class,
            secret_provider_class,
            operators: table.operators.iter().filter_map(|network| self.network(network)).collect(),
        }
    }

    fn network(&mut self, given: &Spanned<String>) -> Option<IpNet> {
        let cause = || format!("{:?} is not a network such as \"10.0.9.0/24\"", given.get_ref());
        given.get_ref().parse().map(|it: IpNet| it.trunc()).map_err(|_| self.refuse(given.span(), cause())).ok()
    }

    /// Refuses the settings that the cluster decides, and a zone that no label can name.
    pub(super) fn machine_of_pods(&mut self, machine: &syntax::Machine) {
        let mut given = vec![
            ("address", machine.address.as_ref().map(Spanned::span)),
            ("listen", machine.listen.map(|_| machine.name.span())),
            ("data", machine.data.as_ref().map(Spanned::span)),
        ];
        for node in &machine.node {
            given.push(("address", node.address.as_ref().map(Spanned::span)));
            given.push(("listen", node.listen.map(|_| node.role.span())));
            given.push(("data", node.data.as_ref().map(Spanned::span)));
            given.push(("url", node.url.as_ref().map(Spanned::span)));
        }
        for (key, span) in given.into_iter().filter_map(|(key, span)| Some((key, span?))) {
            self.refuse(span, format!("on Kubernetes each node has its own Service and volume, so leave out `{key}`"));
        }
        if machine.zone.get_ref().ends_with(['-', '_', '.']) {
            self.refuse(machine.zone.span(), "on Kubernetes a zone must end in a letter or digit");
        }
    }

    /// Call it for a plan with no other mistake.
    pub(super) fn fits_kubernetes(&mut self, file: &syntax::File, plan: &Plan) {
        let Some((cluster, span)) = plan.kubernetes.as_ref().zip(file.kubernetes.as_ref().map(Spanned::span)) else {
            return;
        };
        self.pods(&plan.nodes);
        match &file.public.get_ref().url {
            None => self.refuse(file.public.span(), "on Kubernetes give the `url` at which wallets reach the bank"),
            Some(url) if plan.public_tls.is_some() && !is_usual_https(url.get_ref()) => self.refuse(
                url.span(),
                "on Kubernetes the gateways' Service has only TLS on port 443, so give an https:// `url` with no other port",
            ),
            Some(_) => {}
        }
        let folder = Kubernetes::PUBLIC_TLS_FOLDER;
        if let Some(tls) = &plan.public_tls
            && !(is_in(folder, &tls.certificate) && is_in(folder, &tls.key) && tls.certificate != tls.key)
        {
            let cause = format!("on Kubernetes `certificate` and `key` must be two files in {folder}");
            self.refuse(file.public.span(), cause);
        }
        match (&plan.key_source, &cluster.secret_provider_class) {
            (Some(KeySource::File(path)), Some(_)) if is_in(Kubernetes::KEYS_FOLDER, path) => {}
            (None | Some(KeySource::Command(_)), None) => {}
            _ => self.refuse(
                file.keys.as_ref().map_or(span, Spanned::span),
                format!(
                    "on Kubernetes a `file` under [keys] must be in {}, and goes with a `secret_provider_class` under [kubernetes]",
                    Kubernetes::KEYS_FOLDER
                ),
            ),
        }
        let Some((archive, (_, span))) = plan.archive.as_ref().zip(file.archive_table()) else { return };
        match archive.s3.as_ref().map(|s3| &s3.credentials) {
            None => self.refuse(span.clone(), "on Kubernetes the archive must be an s3:// bucket"),
            Some(PlannedCredentials::Role(identity)) if identity.token_file != archive::TOKEN_FILE => {
                self.refuse(
                    span.clone(),
                    "on Kubernetes the pods get their token by themselves, so leave out `token_file`",
                );
            }
            Some(_) => {}
        }
        if archive.at_risk.is_none() && !plan.dev {
            let cause = "on Kubernetes `at_risk` must be an amount. A new pod has no proof that its volume is current, so \
                         without one the bank would wait for an operator whenever its sequencers' pods were replaced together";
            self.refuse(span, cause);
        }
    }

    fn pods(&mut self, nodes: &[PlannedNode]) {
        let mut sets = BTreeMap::new();
        for (node, pod) in nodes.iter().filter_map(|node| Some((node, node.pod.as_ref()?))) {
            let cause = if pod.set.len() > NAME_BYTES_MAX || !is_label(&pod.set) {
                let rule = format!("up to {NAME_BYTES_MAX} lower-case letters, digits or '-', starting with a letter");
                format!("{:?} cannot be a node's name on Kubernetes: use {rule}", pod.set)
            } else if [Kubernetes::GATEWAY, Kubernetes::FALLBACK].contains(&node.name.as_str()) {
                format!("{} is the name of one of the bank's Services; give this node another `name`", node.name)
            } else if *sets.entry(&pod.set).or_insert(&node.span) != &node.span {
                format!("the name {} is taken by the node on line {}", pod.set, self.line(sets[&pod.set]))
            } else if node.listen.port().min(node.metrics_listen.port()) < PORT_MIN {
                format!("pods run without root, so their ports must be {PORT_MIN} or more")
            } else {
                continue;
            };
            self.refuse(node.span.clone(), cause);
        }
        for role in [Role::Signer, Role::Gateway] {
            let regular = Vec::from_iter(nodes.iter().filter(|node| node.role == role && !node.is_spare));
            if BTreeSet::from_iter(regular.iter().map(|node| &node.zone)).len() == 1 {
                let cause =
                    format!("add a {} that is no spare to another zone, or a drain would stop the bank", role.name());
                self.refuse(regular[0].span.clone(), cause);
            }
        }
    }
}
