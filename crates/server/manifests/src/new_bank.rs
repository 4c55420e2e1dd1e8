//! The Jobs that create a bank, which are apart from the objects that run it.

use crate::pod::{BUNDLES, Mount};
use crate::{Error, Manifests, names, object, pod_of};
use k8s_openapi::api::batch::v1::{Job, JobSpec};
use k8s_openapi::api::core::v1::{Container, PersistentVolumeClaimVolumeSource, PodSpec, PodTemplateSpec, Volume};
use k8s_openapi::apimachinery::pkg::apis::meta::v1::ObjectMeta;
use serde_json::Value;
use tallow_setup::PlannedNode;

const USED_PERMITS: &str = "/var/lib/tallow-permits";
/// The least that most clouds provision.
const RECORD_BYTES: u64 = 1 << 30;

fn claimed(name: &str, claim: &str) -> Volume {
    let claim = PersistentVolumeClaimVolumeSource { claim_name: claim.into(), read_only: None };
    Volume { name: name.into(), persistent_volume_claim: Some(claim), ..Default::default() }
}

impl Manifests<'_> {
    /// A sequencer's volume, and a Job that runs `tallow format` on it.
    ///
    /// A permit in a Secret cannot be deleted as it is used. So a second volume records its use, and the same Job is refused
    /// from then on, even if the first volume has been lost.
    pub(crate) fn first_log(&self, node: &PlannedNode) -> Result<Vec<Value>, Error> {
        let bundle = self.bundle(node)?;
        bundle.permit()?.ok_or_else(|| Error::NotNew(node.name.clone()))?;
        let (name, record) = (format!("new-{}", node.name), format!("used-permit-{}", node.name));
        // The StatefulSet takes up the claim of this name.
        let data = format!("{}-{}", names::DATA, pod_of(node).name);
        let labels =
            || [names::of_bank(), names::labels([("tallow/new-bank", "true")])].into_iter().flatten().collect();

        let args = ["format", BUNDLES, "--used-permits", USED_PERMITS].map(String::from).into();
        let mounts = vec![
            Mount::secret(&name, None, format!("{BUNDLES}/{}", node.name)),
            Mount(claimed("used-permits", &record), USED_PERMITS.into()),
        ];
        let mut pod = self.restricted_pod(node, Container { args: Some(args), ..Default::default() }, mounts);
        pod.volumes.get_or_insert_default().push(claimed(names::DATA, &data));
        let template = PodTemplateSpec {
            metadata: Some(ObjectMeta { labels: Some(labels()), ..Default::default() }),
            spec: Some(PodSpec { restart_policy: Some("Never".into()), ..pod }),
        };
        let spec = JobSpec { template, backoff_limit: Some(1), ..Default::default() };
        Ok(vec![
            object(self.claim(self.metadata(&data, names::only_set(node)), pod_of(node).disk_bytes)),
            object(self.claim(self.metadata(&record, names::of_bank()), RECORD_BYTES)),
            self.secret(node, &name, labels(), bundle.files_to_format()?)?,
            object(Job { metadata: self.metadata(&name, labels()), spec: Some(spec), status: None }),
        ])
    }
}
