//! The StatefulSets, their autoscalers, and the budgets that pace evictions.

use crate::{Manifests, names, object, pod, pod_of};
use k8s_openapi::api::apps::v1::{StatefulSet, StatefulSetSpec, StatefulSetUpdateStrategy};
use k8s_openapi::api::autoscaling::v2::{
    CrossVersionObjectReference, HorizontalPodAutoscaler, HorizontalPodAutoscalerSpec, MetricSpec, MetricTarget,
    ResourceMetricSource,
};
use k8s_openapi::api::core::v1::{
    PersistentVolumeClaim, PersistentVolumeClaimSpec, PodTemplateSpec, VolumeResourceRequirements,
};
use k8s_openapi::api::policy::v1::{PodDisruptionBudget, PodDisruptionBudgetSpec};
use k8s_openapi::apimachinery::pkg::apis::meta::v1::ObjectMeta;
use k8s_openapi::apimachinery::pkg::util::intstr::IntOrString;
use serde_json::Value;
use tallow_protocol::Role;
use tallow_setup::PlannedNode;

/// The loss of one zone in three adds half to the others' load, and a new pod takes a minute.
const TARGET_CPU_PERCENT: i32 = 50;

impl Manifests<'_> {
    pub(crate) fn workloads(&self) -> Vec<Value> {
        let sets = self.plan.nodes.chunk_by(|one, other| pod_of(one).set == pod_of(other).set);
        sets.flat_map(|nodes| [Some(self.stateful_set(nodes)), self.autoscaler(nodes)]).flatten().collect()
    }

    fn stateful_set(&self, nodes: &[PlannedNode]) -> Value {
        let (node, pod) = (&nodes[0], pod_of(&nodes[0]));
        let labels = ObjectMeta { labels: Some(names::of_set(node)), ..Default::default() };
        let data = ObjectMeta { name: Some(names::DATA.into()), ..Default::default() };
        let spec = StatefulSetSpec {
            // Applying a number would undo the autoscaler's.
            replicas: (!node.may_stop()).then_some(1),
            selector: names::matching(names::only_set(node)),
            // Rolling updates heed no disruption budget, so one new image would restart every StatefulSet's pod at once.
            update_strategy: Some(StatefulSetUpdateStrategy { type_: Some("OnDelete".into()), rolling_update: None }),
            pod_management_policy: Some("Parallel".into()),
            template: PodTemplateSpec { metadata: Some(labels), spec: Some(self.node_pod(nodes)) },
            volume_claim_templates: Some(vec![self.claim(data, pod.disk_bytes)]),
            service_name: Some(pod.set.clone()),
            ..Default::default()
        };
        object(StatefulSet { metadata: self.metadata(&pod.set, names::of_set(node)), spec: Some(spec), status: None })
    }

    pub(crate) fn claim(&self, metadata: ObjectMeta, bytes: u64) -> PersistentVolumeClaim {
        let requests = Some([("storage".into(), pod::size(bytes))].into());
        let spec = PersistentVolumeClaimSpec {
            access_modes: Some(vec!["ReadWriteOnce".into()]),
            resources: Some(VolumeResourceRequirements { requests, limits: None }),
            storage_class_name: self.cluster.storage_class.clone(),
            ..Default::default()
        };
        PersistentVolumeClaim { metadata, spec: Some(spec), status: None }
    }

    fn autoscaler(&self, nodes: &[PlannedNode]) -> Option<Value> {
        let node = nodes.first().filter(|node| node.may_stop())?;
        let target = MetricTarget {
            type_: "Utilization".into(),
            average_utilization: Some(TARGET_CPU_PERCENT),
            ..Default::default()
        };
        let resource = Some(ResourceMetricSource { name: "cpu".into(), target });
        let spec = HorizontalPodAutoscalerSpec {
            scale_target_ref: CrossVersionObjectReference {
                api_version: Some("apps/v1".into()),
                kind: "StatefulSet".into(),
                name: pod_of(node).set.clone(),
            },
            // The autoscaler sees the load only through a pod that runs.
            min_replicas: Some(1),
            max_replicas: nodes.len().try_into().expect("the plan limits the replicas"),
            metrics: Some(vec![MetricSpec { type_: "Resource".into(), resource, ..Default::default() }]),
            behavior: None,
        };
        let metadata = self.metadata(&pod_of(node).set, names::of_set(node));
        Some(object(HorizontalPodAutoscaler { metadata, spec: spec.into(), status: None }))
    }

    /// One node of each role may be away at a time, in the whole bank. A budget for each zone would let two zones drain at once.
    pub(crate) fn budgets(&self) -> Vec<Value> {
        let budget = |role: Role| {
            let spec = PodDisruptionBudgetSpec {
                max_unavailable: Some(IntOrString::Int(1)),
                selector: Some(names::matching(names::labels([(names::ROLE, role.name()), (names::SCALED, "false")]))),
                ..Default::default()
            };
            object(PodDisruptionBudget {
                metadata: self.metadata(role.name(), names::of_bank()),
                spec: Some(spec),
                status: None,
            })
        };
        [Role::Sequencer, Role::Store, Role::Signer, Role::Gateway].map(budget).into()
    }
}
