# Running on Kubernetes

## The problem

A trial of 0.6.0 in containers found that nodes could change their addresses, but that a platform team could not run a bank. `upgrade` put the 44 MB program in
every bundle, and a Secret holds 1 MiB. The archive refused credentials by role. The marker needed a host's folder, which the `restricted` policy forbids. And every
seed lay in a Secret. [The manual](../docs/kubernetes.md) has the result. Nothing on the clearing path changed.

## The shape of the objects

| Question | Options | Chosen, and why |
|---|---|---|
| What writes them | A Helm chart; an operator with its own resource; a command | A command. The plan and the bundles already exist, and one checker names the line of each mistake. An operator would need the vault in the cluster. |
| How many StatefulSets | One for each role; one for each node | One for each node. A set has one template, so its pods cannot have their own zones or Secrets. Only spare signers and gateways share a set, and each of those pods mounts the bundles of its set. |
| Updates | `RollingUpdate`; `OnDelete` | `OnDelete`. Rolling updates heed no disruption budget, so one new image, or `kubectl rollout restart`, would restart all twelve sets at once. |
| Budgets | One for each zone; one for each role | One for each role. Budgets cannot say "one zone at a time", and one for each zone would let two drain together. The price is that a zone with two stores cannot be drained whole. |
| Addresses | A headless Service; a Service for each node | One for each node. A moved store is ready as soon as it has dialled a sequencer, while signers may dial its old address until DNS caches expire, commonly 30 s. Three evictions fit in that time. We reasoned this, and did not provoke it. |
| The marker | On the volume; the host's tmpfs; an `emptyDir` in memory | The `emptyDir`. It outlasts a container, which an upgrade needs, and ends with the pod, which is when a volume can be swapped for a snapshot. |
| A plan with no `at_risk` | A warning; an error | An error. With no marker in any new pod, only the archive can vouch for the volumes, and pods are replaced far more often than machines lose power. |
| Creating the bank | An init container; separate Jobs | Jobs, which alone mount the permits. A Secret is read-only, so a permit cannot be deleted as it is used, and a second small volume records its use. |
| A gateway's readiness | `/health`; `/ready` | `/ready`, and a second Service with every gateway. A Service has no fallback, so a stopped bank would otherwise answer no retries. |

A bundle cannot be a folder inside a Secret's volume. Such a folder is a link into a hidden one that the kubelet deletes at the next change, and a node resolves its bundle's path once.
So each bundle is a mount of its own.

## The upgrade

A rolling upgrade cannot work, since releases do not speak each other's wire version. An init container that fetches the program would need a server for it, and a volume to run it from.
So an image holds both programs, and the [switch](upgrades.md) is as before. The node hashes the files in one folder of its image at each start, so no tool needs to know our hash.

The image copies the program and does not compile it, since two builds have two hashes. It is `FROM scratch`, with the libraries that `ldd` names. A distribution's base image would suit scanners
better, but its C library may be older than the builder's, and CI has no registry, so it would ship untested.

## Roles

`object_store` chooses its credentials by which settings it has, and asks the metadata address if it has none. So our type has only a key or a whole role, and no builder reads the environment.
The plan must name the STS server. A default of Amazon's would have sent a token there from every bank that uses another S3 server.

## Keys

| Option | Verdict |
|---|---|
| Bundles hold `keys.json` wrapped by a KMS, and a command unwraps it | A new seed would need no upload. But it takes two commands, and a mounted file would be a second mechanism. |
| **A source gives `keys.json`, and bundles list the seeds' fingerprints** | Chosen. A running signer asks only for a seed that it lacks, so a source that is down stops nothing that runs. |

A command in a bundle would let whoever edits a Secret run a program with the signer's access to the KMS. So the manifests put the source on the pod's command line, which comes first.

## Build time

In a `fast` build on a machine at a load average near 70, `k8s-openapi` took 25 s, `serde-saphyr` 12 s, and our crate 14 s. They ran beside other crates in a build of 131 s,
whose slowest crate took 65 s. We had turned off optimisation for `k8s-openapi`, and guessed wrongly that this mattered: with it, one build took 21 s, since the crate is almost all generic. So it has no settings of its own.

## The test

The control plane, the autoscaler and kube-proxy are real. A script stands in for the kubelet, and takes each pod's command, user, mounts and probes from the API server.

In five runs of a `fast` build, on 32 cores at load averages of 40 to 145, the generators cleared 21,788 to 27,200 wallet-shaped payments, at up to 200 a second.
No request was sent again, and every answer was right. The worst p99 of any generator's run of 5 or 7 s was 1.5, 1.5, 2.0, 1.1 and 1.3 s. We did not trace those; an upgrade holds clients for about that long.
The first two runs did not finish, since the test looked for the notice of a restore in the wrong place. The others took 262 to 330 s.

By hand we also ran a bank with no archive, spare sequencers, a proxy and keys from a command. An image that did not exist took down one zone, where `replace-pods` stopped, and the bank still issued money.

Our first judge of a restore asked `tallow status` from the operator's folder. That folder keeps a mark, which alone exposes the restore, so the test proved nothing about the cluster.
It now asks as an auditor. Then only the archive knows better.

## What is left

- Commands must reach every node, so an operator needs a route into the cluster.
- The policies do not limit egress.
- An autoscaler keeps one pod of each line of spares, since it sees load only through a pod.
