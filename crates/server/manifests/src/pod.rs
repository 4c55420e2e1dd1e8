//! The pod that runs a node.

use crate::{Manifests, names};
use k8s_openapi::api::core::v1::{
    Affinity, CSIVolumeSource, Capabilities, Container, ContainerPort, EmptyDirVolumeSource, EnvVar, EnvVarSource,
    HTTPGetAction, KeyToPath, LocalObjectReference, ObjectFieldSelector, PodAffinityTerm, PodAntiAffinity,
    PodSecurityContext, PodSpec, Probe, ProjectedVolumeSource, ResourceRequirements, SeccompProfile,
    SecretVolumeSource, SecurityContext, ServiceAccountTokenProjection, Volume, VolumeMount, VolumeProjection,
    WeightedPodAffinityTerm,
};
use k8s_openapi::apimachinery::pkg::api::resource::Quantity;
use k8s_openapi::apimachinery::pkg::util::intstr::IntOrString;
use std::net::SocketAddr;
use std::path::Path;
use tallow_protocol::Role;
use tallow_setup::{KeySource, Kubernetes, PlannedNode};

/// These three are as in `deploy/kubernetes/Containerfile`.
const USER: i64 = 65532;
const PROGRAM: &str = "/usr/local/bin/tallow";
const NEXT_PROGRAMS: &str = "/usr/local/lib/tallow";
pub const BUNDLES: &str = "/etc/tallow";
const DATA: &str = "/var/lib/tallow";
const MEMORY: &str = "/run/tallow";
/// A node refuses a secret that others can read. The pod's group owns the files.
const SECRET_MODE: i32 = 0o440;
/// A node takes up to 15 s to hand over its work.
const GRACE_SECONDS: i64 = 30;
const MIB: u64 = 1 << 20;

/// A volume, and the folder at which it is mounted.
pub struct Mount(pub Volume, pub String);

impl Mount {
    /// Each Secret has a mount of its own. A node resolves the links in its bundle's path, and a folder inside a Secret's
    /// volume is a link whose target goes with the next change of that Secret.
    pub fn secret(name: &str, items: Option<Vec<KeyToPath>>, folder: String) -> Self {
        let secret = SecretVolumeSource {
            secret_name: Some(name.into()),
            items,
            default_mode: Some(SECRET_MODE),
            optional: None,
        };
        Self(Volume { name: name.into(), secret: Some(secret), ..Default::default() }, folder)
    }
}

/// In whole mebibytes, rounded up.
pub fn size(bytes: u64) -> Quantity {
    let mebibytes = bytes.div_ceil(MIB);
    Quantity(if mebibytes.is_multiple_of(1024) { format!("{}Gi", mebibytes / 1024) } else { format!("{mebibytes}Mi") })
}

impl Manifests<'_> {
    /// A pod in the node's zone that runs `tallow` under the `restricted` policy. The caller adds the volume [`names::DATA`].
    pub(crate) fn restricted_pod(&self, node: &PlannedNode, container: Container, mounts: Vec<Mount>) -> PodSpec {
        let mount = |name: &str, folder: &str, is_read_only: bool| VolumeMount {
            name: name.into(),
            mount_path: folder.into(),
            read_only: is_read_only.then_some(true),
            ..Default::default()
        };
        let is_read_only = |volume: &Volume| volume.empty_dir.is_none() && volume.persistent_volume_claim.is_none();
        let others = mounts.iter().map(|Mount(volume, folder)| mount(&volume.name, folder, is_read_only(volume)));
        let container = Container {
            name: "tallow".into(),
            image: Some(self.cluster.image.clone()),
            command: Some(vec![PROGRAM.into()]),
            volume_mounts: Some([mount(names::DATA, DATA, false)].into_iter().chain(others).collect()),
            termination_message_policy: Some("FallbackToLogsOnError".into()),
            security_context: Some(SecurityContext {
                allow_privilege_escalation: Some(false),
                read_only_root_filesystem: Some(true),
                capabilities: Some(Capabilities { add: None, drop: Some(vec!["ALL".into()]) }),
                ..Default::default()
            }),
            ..container
        };
        PodSpec {
            containers: vec![container],
            volumes: Some(mounts.into_iter().map(|Mount(volume, _)| volume).collect()),
            node_selector: Some(names::labels([(&self.cluster.zone_label, &node.zone)])),
            image_pull_secrets: self.cluster.image_pull_secret.clone().map(|name| vec![LocalObjectReference { name }]),
            automount_service_account_token: Some(false),
            enable_service_links: Some(false),
            security_context: Some(PodSecurityContext {
                run_as_non_root: Some(true),
                run_as_user: Some(USER),
                run_as_group: Some(USER),
                fs_group: Some(USER),
                fs_group_change_policy: Some("OnRootMismatch".into()),
                seccomp_profile: Some(SeccompProfile { type_: "RuntimeDefault".into(), localhost_profile: None }),
                ..Default::default()
            }),
            ..Default::default()
        }
    }

    /// The pod of a StatefulSet with these nodes.
    pub(crate) fn node_pod(&self, nodes: &[PlannedNode]) -> PodSpec {
        let node = &nodes[0];
        let bundle = |node| Mount::secret(&names::bundle(node), None, format!("{BUNDLES}/{}", node.name));
        let mounts = nodes.iter().map(bundle).chain(marker(node)).chain(self.token(node)).chain(self.keys(node));
        let port = |name: &str, address: SocketAddr| ContainerPort {
            name: Some(name.into()),
            container_port: address.port().into(),
            protocol: Some("TCP".into()),
            ..Default::default()
        };
        let container = Container {
            args: Some(self.arguments(node)),
            env: node.may_stop().then(|| vec![pod_name()]),
            ports: Some(vec![port(names::MAIN_PORT, node.listen), port(names::METRICS_PORT, node.metrics_listen)]),
            resources: Some(resources(node)),
            // A large store may take long to open its files.
            startup_probe: Some(probe("/health", 1, 3600)),
            liveness_probe: Some(probe("/health", 10, 30)),
            // A stopping gateway serves on for as long as this is asked, up to 7 s, while its Service lets go of it.
            readiness_probe: Some(probe("/ready", 2, 2)),
            ..Default::default()
        };
        PodSpec {
            service_account_name: Some(names::account(node.role).into()),
            termination_grace_period_seconds: Some(GRACE_SECONDS),
            affinity: Some(Affinity { pod_anti_affinity: Some(apart(node.role)), ..Default::default() }),
            ..self.restricted_pod(node, container, mounts.collect())
        }
    }

    fn arguments(&self, node: &PlannedNode) -> Vec<String> {
        let bundle = format!("{BUNDLES}/{}", if node.may_stop() { "$(POD_NAME)" } else { &node.name });
        let own = match (node.role, &self.plan.key_source) {
            (Role::Sequencer, _) => vec![format!("--memory-dir={MEMORY}/marker")],
            (Role::Signer, Some(KeySource::File(file))) => vec![format!("--keys-file={}", file.display())],
            // Kubernetes expands `$(NAME)` in an argument, and takes `$$` for one `$`.
            (Role::Signer, Some(KeySource::Command(words))) => {
                words.iter().map(|word| format!("--keys-command={}", word.replace('$', "$$"))).collect()
            }
            _ => Vec::new(),
        };
        ["node".into(), bundle, format!("--programs={NEXT_PROGRAMS}")].into_iter().chain(own).collect()
    }

    /// The service account's token, for the archive's role. The kubelet renews it.
    fn token(&self, node: &PlannedNode) -> Option<Mount> {
        let path = self.any_token_file(node)?;
        let (folder, file) = path.rsplit_once('/')?;
        let token = ServiceAccountTokenProjection {
            audience: Some("sts.amazonaws.com".into()),
            // It then outlasts an API server that is down for over four hours.
            expiration_seconds: Some(24 * 60 * 60),
            path: file.into(),
        };
        let sources = vec![VolumeProjection { service_account_token: Some(token), ..Default::default() }];
        let projected = Some(ProjectedVolumeSource { default_mode: Some(SECRET_MODE), sources: Some(sources) });
        Some(Mount(Volume { name: "token".into(), projected, ..Default::default() }, folder.into()))
    }

    /// A gateway's public certificate, or a signer's keys, if those are not in its bundle.
    fn keys(&self, node: &PlannedNode) -> Option<Mount> {
        if node.role == Role::Gateway {
            let tls = self.plan.public_tls.as_ref()?;
            let item = |(key, file): (&str, &Path)| {
                Some(KeyToPath { key: key.into(), path: file.file_name()?.to_str()?.into(), mode: None })
            };
            let items = [("tls.crt", &*tls.certificate), ("tls.key", &tls.key)].into_iter().map(item).collect();
            return Some(Mount::secret("public-tls", items, Kubernetes::PUBLIC_TLS_FOLDER.into()));
        }
        let class = self.cluster.secret_provider_class.as_ref().filter(|_| node.role == Role::Signer)?;
        let csi = CSIVolumeSource {
            driver: "secrets-store.csi.k8s.io".into(),
            read_only: Some(true),
            volume_attributes: Some(names::labels([("secretProviderClass", class)])),
            ..Default::default()
        };
        Some(Mount(
            Volume { name: "keys".into(), csi: Some(csi), ..Default::default() },
            Kubernetes::KEYS_FOLDER.into(),
        ))
    }
}

/// A sequencer's marker must outlast its container, and must not outlast its pod, since a new pod may get a restored volume.
fn marker(node: &PlannedNode) -> Option<Mount> {
    let empty_dir = Some(EmptyDirVolumeSource { medium: Some("Memory".into()), size_limit: Some(size(16 * MIB)) });
    let volume = Volume { name: "marker".into(), empty_dir, ..Default::default() };
    (node.role == Role::Sequencer).then(|| Mount(volume, MEMORY.into()))
}

fn pod_name() -> EnvVar {
    let field_ref = Some(ObjectFieldSelector { field_path: "metadata.name".into(), api_version: None });
    EnvVar { name: "POD_NAME".into(), value: None, value_from: Some(EnvVarSource { field_ref, ..Default::default() }) }
}

/// There are no limits, since a throttled node would stall payments.
fn resources(node: &PlannedNode) -> ResourceRequirements {
    let memory_bytes = match node.role {
        // As much again for the page cache.
        Role::Store => node.memory_bytes.saturating_mul(2),
        Role::Signer => 512 * MIB,
        _ => 1024 * MIB,
    };
    let cores = Quantity(node.threads.unwrap_or(1).to_string());
    ResourceRequirements {
        requests: Some([("cpu".into(), cores), ("memory".into(), size(memory_bytes))].into()),
        ..Default::default()
    }
}

fn probe(path: &str, period_seconds: i32, failures: i32) -> Probe {
    let port = IntOrString::String(names::METRICS_PORT.into());
    Probe {
        http_get: Some(HTTPGetAction { path: Some(path.into()), port, ..Default::default() }),
        period_seconds: Some(period_seconds),
        // A node answers within 2 s even if it is stuck.
        timeout_seconds: Some(3),
        failure_threshold: Some(failures),
        ..Default::default()
    }
}

/// The bank counts on two sequencers, or two stores, failing apart. Other nodes may share a host if they must.
fn apart(role: Role) -> PodAntiAffinity {
    let term = PodAffinityTerm {
        label_selector: Some(names::matching(names::labels([(names::ROLE, role.name())]))),
        topology_key: "kubernetes.io/hostname".into(),
        ..Default::default()
    };
    let mut rule = PodAntiAffinity::default();
    if matches!(role, Role::Sequencer | Role::Store) {
        rule.required_during_scheduling_ignored_during_execution = Some(vec![term]);
    } else {
        let wish = WeightedPodAffinityTerm { pod_affinity_term: term, weight: 100 };
        rule.preferred_during_scheduling_ignored_during_execution = Some(vec![wish]);
    }
    rule
}
