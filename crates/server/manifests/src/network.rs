//! The Services, and the policies on who may reach which port.

use crate::names::{self, Labels, MAIN_PORT, METRICS_PORT};
use crate::{Manifests, object, pod_of};
use k8s_openapi::api::core::v1::{Service, ServicePort, ServiceSpec};
use k8s_openapi::api::networking::v1::{
    IPBlock, NetworkPolicy, NetworkPolicyIngressRule, NetworkPolicyPeer, NetworkPolicyPort, NetworkPolicySpec,
};
use k8s_openapi::apimachinery::pkg::util::intstr::IntOrString;
use serde_json::Value;
use tallow_protocol::Role;
use tallow_setup::{Kubernetes, PlannedNode};

fn port(name: &str, number: u16) -> ServicePort {
    ServicePort {
        name: Some(name.into()),
        port: number.into(),
        protocol: Some("TCP".into()),
        target_port: Some(IntOrString::String(name.into())),
        ..Default::default()
    }
}

fn of_role(role: Role) -> Labels {
    names::labels([(names::ROLE, role.name())])
}

impl Manifests<'_> {
    pub(crate) fn services(&self) -> Vec<Value> {
        let has_tls = self.plan.public_tls.is_some();
        let gateways = ServiceSpec {
            selector: Some(of_role(Role::Gateway)),
            ports: Some(vec![port(MAIN_PORT, if has_tls { 443 } else { 80 })]),
            ..Default::default()
        };
        let ready = ServiceSpec {
            // Coins must not leave the cluster in the clear, so without TLS only a proxy inside it reaches the gateways.
            type_: has_tls.then(|| "LoadBalancer".into()),
            // Gateways tell clients apart by their addresses.
            external_traffic_policy: has_tls.then(|| "Local".into()),
            ..gateways.clone()
        };
        // While no payment could clear, no gateway is ready, though each still answers retries.
        let all = ServiceSpec { publish_not_ready_addresses: Some(true), ..gateways };
        let public = [(Kubernetes::GATEWAY, ready), (Kubernetes::FALLBACK, all)];
        let public = public.map(|(name, spec)| self.service(name, names::of_bank(), spec));
        public.into_iter().chain(self.plan.nodes.iter().map(|node| self.node_service(node))).collect()
    }

    /// The Service has an address of its own. A headless one would have peers dial a replaced pod's old address until caches of
    /// DNS expire, which can be long after the new pod is ready and the next has been evicted.
    fn node_service(&self, node: &PlannedNode) -> Value {
        let spec = ServiceSpec {
            selector: Some(names::labels([("statefulset.kubernetes.io/pod-name", &pod_of(node).name)])),
            ports: Some(vec![port(MAIN_PORT, node.listen.port()), port(METRICS_PORT, node.metrics_listen.port())]),
            // A node becomes ready only by talking to others.
            publish_not_ready_addresses: Some(true),
            ..Default::default()
        };
        self.service(&node.name, names::of_set(node), spec)
    }

    fn service(&self, name: &str, labels: Labels, spec: ServiceSpec) -> Value {
        object(Service { metadata: self.metadata(name, labels), spec: Some(spec), status: None })
    }

    /// One policy for each role, on what reaches it. Nodes also check each caller's certificate.
    pub(crate) fn policies(&self) -> Vec<Value> {
        let pods =
            |role| NetworkPolicyPeer { pod_selector: Some(names::matching(of_role(role))), ..Default::default() };
        let namespaces = |access| NetworkPolicyPeer {
            namespace_selector: Some(names::matching(names::labels([(names::ACCESS, access)]))),
            ..Default::default()
        };
        let networks = self.cluster.operators.iter().map(|network| NetworkPolicyPeer {
            ip_block: Some(IPBlock { cidr: network.to_string(), except: None }),
            ..Default::default()
        });
        let operators = Vec::from_iter(networks.chain([namespaces("operator")]));
        let rule = |port: &str, from| {
            let port = NetworkPolicyPort {
                port: Some(IntOrString::String(port.into())),
                protocol: Some("TCP".into()),
                end_port: None,
            };
            NetworkPolicyIngressRule { from, ports: Some(vec![port]) }
        };
        let policy = |role: Role| {
            // Gateways call only signers.
            let callers = [Role::Sequencer, Role::Store, Role::Signer]
                .into_iter()
                .chain((role == Role::Signer).then_some(Role::Gateway));
            let callers = (role != Role::Gateway).then(|| callers.map(pods).chain(operators.clone()).collect());
            let watchers = operators.iter().cloned().chain([namespaces("metrics")]).collect();
            let spec = NetworkPolicySpec {
                pod_selector: names::matching(of_role(role)).into(),
                policy_types: Some(vec!["Ingress".into()]),
                ingress: Some(vec![rule(MAIN_PORT, callers), rule(METRICS_PORT, Some(watchers))]),
                egress: None,
            };
            object(NetworkPolicy { metadata: self.metadata(role.name(), names::of_bank()), spec: Some(spec) })
        };
        [Role::Sequencer, Role::Store, Role::Signer, Role::Gateway].map(policy).into()
    }
}
