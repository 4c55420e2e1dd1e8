//! The Kubernetes objects that run a bank. `docs/kubernetes.md` lists them, and `journal/kubernetes.md` has the reasons.
//!
//! Three rules keep a cluster from harming the bank:
//!
//! - Applying the objects restarts no pod. Pods are replaced by eviction, which the disruption budgets pace.
//! - No pod that runs a node has a permit, so none can begin an empty log. Only the [Jobs](Manifests::new_bank) can.
//! - A sequencer's marker lives and dies with its pod, so it never vouches for a volume that was restored.

mod names;
mod network;
mod new_bank;
mod pod;
mod workloads;

use k8s_openapi::ByteString;
use k8s_openapi::api::core::v1::{Namespace, Secret, ServiceAccount};
use k8s_openapi::apimachinery::pkg::apis::meta::v1::ObjectMeta;
use serde::Serialize;
use serde_json::Value;
use std::collections::BTreeMap;
use tallow_protocol::Role;
use tallow_setup::{ArchiveAccess, BankFolder, Bundle, Kubernetes, Plan, PlannedCredentials, PlannedNode, Pod};

/// The most that the API server takes in one Secret.
const SECRET_BYTES_MAX: usize = 1 << 20;

/// Why there are no manifests.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The plan is for machines.
    #[error("bank.toml has no [kubernetes] section; see `tallow example --kubernetes`")]
    NotForKubernetes,
    /// The plan has been edited since the bundles were written.
    #[error(
        "machines/ has no bundle of {0} that matches bank.toml; first run `tallow init` for a new bank, or else `tallow apply`"
    )]
    StaleBundle(String),
    /// The permits are gone.
    #[error(
        "the bundle of {0} has no permit, so this bank has already run, and an empty log would make its spent coins good again; \
         leave out --new-bank"
    )]
    NotNew(String),
    /// A bundle does not fit.
    #[error("the bundle of {0} is larger than a Secret can be")]
    TooLarge(String),
    /// A file cannot be used.
    #[error(transparent)]
    Setup(#[from] tallow_setup::Error),
}

/// A bank's objects, as YAML.
pub struct Manifests<'a> {
    folder: &'a BankFolder,
    plan: &'a Plan,
    cluster: &'a Kubernetes,
}

impl<'a> Manifests<'a> {
    /// It reads no bundle yet.
    pub fn new(folder: &'a BankFolder, plan: &'a Plan) -> Result<Self, Error> {
        plan.demand_archive(&folder.plan_path())?;
        Ok(Self { folder, plan, cluster: plan.kubernetes.as_ref().ok_or(Error::NotForKubernetes)? })
    }

    /// All that a bank runs from. The Secrets come before the pods that mount them.
    pub fn all(&self) -> Result<String, Error> {
        Ok(yaml(&[vec![self.namespace()], self.bundles()?, self.rest()].concat()))
    }

    /// The nodes' bundles alone.
    pub fn secrets(&self) -> Result<String, Error> {
        Ok(yaml(&self.bundles()?))
    }

    /// All else, which follows from the plan alone.
    pub fn without_secrets(&self) -> Result<String, Error> {
        Ok(yaml(&[vec![self.namespace()], self.rest()].concat()))
    }

    /// The Jobs that write each sequencer's first log, with their permits and volumes.
    pub fn new_bank(&self) -> Result<String, Error> {
        let jobs: Vec<_> = self.sequencers().map(|node| self.first_log(node)).collect::<Result<_, _>>()?;
        Ok(yaml(&[vec![self.namespace()], jobs.concat()].concat()))
    }

    /// Whether the bundles can still create the bank.
    pub fn has_permits(&self) -> bool {
        self.sequencers().any(|node| self.bundle(node).is_ok_and(|it| matches!(it.permit(), Ok(Some(_)))))
    }

    fn sequencers(&self) -> impl Iterator<Item = &PlannedNode> {
        self.plan.nodes.iter().filter(|node| node.role == Role::Sequencer)
    }

    fn rest(&self) -> Vec<Value> {
        let account = |name| ServiceAccount {
            metadata: self.metadata(name, names::of_bank()),
            automount_service_account_token: Some(false),
            ..Default::default()
        };
        let accounts = [Role::Store, Role::Signer, Role::Gateway].map(|role| object(account(names::account(role))));
        [accounts.into(), self.policies(), self.services(), self.budgets(), self.workloads()].concat()
    }

    fn namespace(&self) -> Value {
        let mut labels = names::of_bank();
        labels.insert("pod-security.kubernetes.io/enforce".into(), "restricted".into());
        labels.insert("pod-security.kubernetes.io/warn".into(), "restricted".into());
        let metadata = ObjectMeta { namespace: None, ..self.metadata(&self.cluster.namespace, labels) };
        object(Namespace { metadata, ..Default::default() })
    }

    fn bundles(&self) -> Result<Vec<Value>, Error> {
        let secret =
            |node| self.secret(node, &names::bundle(node), names::of_set(node), self.bundle(node)?.files_to_run()?);
        self.plan.nodes.iter().map(secret).collect()
    }

    /// Refuses a bundle that would not run in the pod that the plan describes.
    fn bundle(&self, node: &PlannedNode) -> Result<Bundle, Error> {
        let (path, stale) = (self.folder.bundle_path(node), || Error::StaleBundle(node.name.clone()));
        let bundle = Bundle::open(path.exists().then_some(&path).ok_or_else(stale)?)?;
        let (member, own) = (&bundle.member, &bundle.settings);
        let has_role = ArchiveAccess::read(&path)?.is_some_and(|access| access.role().is_some());
        let fits = (member.role, &member.zone) == (node.role, &node.zone)
            && *own.routes.get(&node.name).unwrap_or(&member.address) == node.address
            && (own.listen, own.metrics_listen) == (node.listen, node.metrics_listen)
            && (own.threads, own.memory_bytes) == (node.threads, node.memory_bytes)
            && (node.role != Role::Gateway || own.public_tls == self.plan.public_tls)
            && (node.role != Role::Signer || own.key_source == self.plan.key_source)
            && has_role == self.token_file(node).is_some();
        fits.then_some(bundle).ok_or_else(stale)
    }

    /// Where the node needs a token, if it does. During a move, a sequencer may need one only for the archive that it is leaving.
    fn any_token_file(&self, node: &PlannedNode) -> Option<String> {
        let former =
            || Some(ArchiveAccess::read(&self.folder.bundle_path(node)).ok()??.former_role()?.token_file.clone());
        self.token_file(node).map(Into::into).or_else(former)
    }

    /// Where the node needs a token for the role in the plan, if it does.
    fn token_file(&self, node: &PlannedNode) -> Option<&str> {
        match (&self.plan.archive.as_ref()?.s3.as_ref()?.credentials, node.role) {
            (PlannedCredentials::Role(identity), Role::Sequencer | Role::Store) => Some(&identity.token_file),
            _ => None,
        }
    }

    fn secret(
        &self,
        node: &PlannedNode,
        name: &str,
        labels: names::Labels,
        files: BTreeMap<String, Vec<u8>>,
    ) -> Result<Value, Error> {
        if files.values().map(Vec::len).sum::<usize>() > SECRET_BYTES_MAX {
            return Err(Error::TooLarge(node.name.clone()));
        }
        let data = files.into_iter().map(|(name, bytes)| (name, ByteString(bytes))).collect();
        Ok(object(Secret { metadata: self.metadata(name, labels), data: Some(data), ..Default::default() }))
    }

    fn metadata(&self, name: &str, labels: names::Labels) -> ObjectMeta {
        let namespace = Some(self.cluster.namespace.clone());
        ObjectMeta { name: Some(name.into()), namespace, labels: Some(labels), ..Default::default() }
    }
}

fn pod_of(node: &PlannedNode) -> &Pod {
    node.pod.as_ref().expect("each node of a plan for Kubernetes has a pod")
}

fn object(typed: impl Serialize) -> Value {
    serde_json::to_value(typed).expect("every key of a Kubernetes object is text")
}

/// Every string is quoted, since Kubernetes reads YAML 1.1, in which a zone called `no` or `1_0` would not be text.
fn yaml(objects: &[Value]) -> String {
    let options = serde_saphyr::ser_options! { quote_all: true, prefer_block_scalars: false };
    serde_saphyr::to_string_multiple_with_options(objects, options).expect("YAML can hold any JSON")
}
