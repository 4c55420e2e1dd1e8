"""Stands in for a cluster's hosts: the kubelet, the pods' network with its policies, names, and volumes."""

import itertools
import threading
import time
from pathlib import Path

from control_plane import HOST, ControlPlane, Json, run
from pod_runner import PodRunner

SELECTED_HOST = "volume.kubernetes.io/selected-node"


def selects(selector: Json, pod: Json) -> bool:
    return bool(selector["matchLabels"].items() <= pod["metadata"]["labels"].items())


class StandIn(threading.Thread):
    """Runs every pod that the scheduler has placed. No address is used twice."""

    def __init__(self, plane: ControlPlane) -> None:
        super().__init__(daemon=True)
        self.plane = plane
        self.runners: dict[str, PodRunner] = {}
        self.addresses = (f"10.244.{1 + number // 250}.{1 + number % 250}" for number in itertools.count())
        self.images: dict[str, Path] = {}
        self.images_lock = threading.Lock()
        self.provisioned: set[str] = set()
        self.rules = ""
        metadata = {"name": "zonal", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}}
        kind = {"metadata": metadata, "provisioner": "stand-in", "volumeBindingMode": "WaitForFirstConsumer"}
        plane.call("POST", "/apis/storage.k8s.io/v1/storageclasses", kind)

    def run(self) -> None:
        while True:
            self.plane.check()
            self.provision_volumes()
            self.publish_names()
            self.follow_pods()
            time.sleep(0.4)

    def provision_volumes(self) -> None:
        for claim in self.plane.items("/api/v1/persistentvolumeclaims"):
            host, uid = claim["metadata"].get("annotations", {}).get(SELECTED_HOST), claim["metadata"]["uid"]
            if host is None or uid in self.provisioned:
                continue
            self.provisioned.add(uid)
            folder = self.plane.folder / "volumes" / uid
            (folder / "lost+found").mkdir(parents=True)
            label = "topology.kubernetes.io/zone"
            zone = self.plane.call("GET", f"/api/v1/nodes/{host}")["metadata"]["labels"][label]
            term = {"matchExpressions": [{"key": label, "operator": "In", "values": [zone]}]}
            spec = {
                "capacity": claim["spec"]["resources"]["requests"],
                "accessModes": claim["spec"]["accessModes"],
                "storageClassName": claim["spec"]["storageClassName"],
                "hostPath": {"path": str(folder)},
                "claimRef": {key: claim["metadata"][key] for key in ("namespace", "name", "uid")},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [term]}},
            }
            self.plane.call("POST", "/api/v1/persistentvolumes", {"metadata": {"name": f"pv-{uid}"}, "spec": spec})

    def publish_names(self) -> None:
        line = "{spec[clusterIP]} {metadata[name]}.{metadata[namespace]}.svc.cluster.local\n"
        text = "".join(line.format(**it) for it in self.plane.items("/api/v1/services") if "clusterIP" in it["spec"])
        names, draft = self.plane.names / "services", self.plane.names / ".draft"
        if not names.exists() or names.read_text() != text:
            draft.write_text(text)
            draft.replace(names)

    def follow_pods(self) -> None:
        pods = {pod["metadata"]["uid"]: pod for pod in self.plane.items("/api/v1/pods") if "nodeName" in pod["spec"]}
        secrets = {
            (secret["metadata"]["namespace"], secret["metadata"]["name"]): secret.get("data", {})
            for secret in self.plane.items("/api/v1/secrets")
        }
        new = [uid for uid in pods if uid not in self.runners]
        for uid in new:
            self.runners[uid] = PodRunner(self.plane, pods[uid], next(self.addresses), self.root_of)
        for uid, runner in self.runners.items():
            runner.secrets = secrets
            if uid not in pods or "deletionTimestamp" in pods[uid]["metadata"]:
                runner.is_deleted.set()
        self.enforce_policies([self.runners[uid] for uid in pods])
        for uid in new:
            self.runners[uid].start()

    def root_of(self, image: str) -> Path:
        """The files of an image that buildah has here. There is no registry."""
        with self.images_lock:
            if image not in self.images:
                container = run("buildah", "from", "--pull-never", image).strip()
                self.images[image] = Path(run("buildah", "mount", container).strip())
            return self.images[image]

    def enforce_policies(self, runners: list[PodRunner]) -> None:
        """Applies rules on ingress between pods. As in any cluster, a host reaches its pods regardless."""
        policies = self.plane.items("/apis/networking.k8s.io/v1/networkpolicies")
        allowed, refused = [], []
        for target, policy in itertools.product(runners, policies):
            if not selects(policy["spec"]["podSelector"], target.pod):
                continue
            refused.append(f"ip daddr {target.address} drop")
            for rule in policy["spec"]["ingress"]:
                ports = ",".join(str(target.port(port["port"])) for port in rule["ports"])
                peers = [peer["podSelector"] for peer in rule.get("from", []) if "podSelector" in peer]
                callers = [it.address for it in runners if any(selects(peer, it.pod) for peer in peers)]
                sources = f"ip saddr {{ {','.join([HOST, *callers])} }}" if "from" in rule else ""
                allowed.append(f"{sources} ip daddr {target.address} tcp dport {{ {ports} }} accept")
        rules = "\n".join(["ct state established,related accept", *allowed, *refused])
        if rules != self.rules:
            self.rules = rules
            chain = f"chain forward {{ type filter hook forward priority 0;\n{rules}\n}}"
            run(
                "nft",
                "-f",
                "-",
                stdin=f"table ip policies\ndelete table ip policies\ntable ip policies {{\n{chain}\n}}\n",
            )

    def running(self) -> dict[str, PodRunner]:
        """By the pod's name."""
        return {it.name: it for it in list(self.runners.values()) if it.is_alive() and not it.is_deleted.is_set()}

    def volume(self, claim: str) -> Path:
        uid = self.plane.call("GET", f"/api/v1/namespaces/tallow/persistentvolumeclaims/{claim}")["metadata"]["uid"]
        return self.plane.folder / "volumes" / str(uid)
