"""Runs one pod with runc, as a kubelet would: its command, user, mounts and probes all come from the API server."""

import base64
import contextlib
import http.client
import json
import os
import re
import shutil
import subprocess
import threading
import time
import urllib.error
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

from control_plane import HOST, ControlPlane, Json, run


def default_seccomp() -> Json:
    """Podman's and CRI-O's profile, for a process with no capabilities."""
    profile = json.loads(Path("/usr/share/containers/seccomp.json").read_text())
    calls = [call for call in profile["syscalls"] if "caps" not in call.get("includes", {})]
    return {
        "defaultAction": profile["defaultAction"],
        "defaultErrnoRet": profile.get("defaultErrnoRet"),
        "syscalls": calls,
    }


class PodRunner(threading.Thread):
    """The pod must have one container."""

    def __init__(self, plane: ControlPlane, pod: Json, address: str, root_of: Callable[[str], Path]) -> None:
        super().__init__(daemon=True, name=pod["metadata"]["name"])
        self.plane, self.pod, self.address, self.root_of = plane, pod, address, root_of
        self.uid, self.namespace = pod["metadata"]["uid"], pod["metadata"]["namespace"]
        self.url = f"/api/v1/namespaces/{self.namespace}/pods/{self.name}"
        (self.container,) = pod["spec"]["containers"]
        self.group = pod["spec"]["securityContext"]["fsGroup"]
        self.folder = plane.folder / "pods" / self.uid
        self.log = plane.logs / f"{self.name}-{address}.log"
        self.runc = ["runc", "--root", str(plane.folder / "runc")]
        self.secrets: dict[tuple[str, str], dict[str, str]] = {}
        self.projected: dict[Path, dict[str, bytes]] = {}
        self.is_deleted = threading.Event()
        self.starts = 0

    def port(self, name: str) -> int:
        return next(int(port["containerPort"]) for port in self.container["ports"] if port["name"] == name)

    def run(self) -> None:
        self.folder.mkdir(parents=True)
        self.log.touch()
        network, link = self.uid, f"pod{self.uid[:8]}"
        if root := self.await_image_and_secrets():
            self.connect(network, link)
            (self.folder / "config.json").write_text(json.dumps(self.specification(root, network)))
            self.report("Running", is_ready=False)
            code = self.run_container()
            while self.pod["spec"]["restartPolicy"] == "Always" and not self.is_deleted.wait(1):
                code = self.run_container()
            run("ip", "-batch", "-", stdin=f"link delete {link}\nnetns delete {network}\n")
            self.report("Succeeded" if code == 0 else "Failed", is_ready=False)
        self.is_deleted.wait()
        self.tell("DELETE", self.url, {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}})

    def await_image_and_secrets(self) -> Path | None:
        while not self.is_deleted.is_set():
            try:
                for volume in self.pod["spec"]["volumes"]:
                    self.secret_files(volume)
                return self.root_of(self.container["image"])
            except (KeyError, RuntimeError) as error:
                self.log.write_text(f"the pod waits for its image or a Secret: {error}\n")
                time.sleep(1)
        return None

    def connect(self, network: str, link: str) -> None:
        outside = f"""netns add {network}
            link add {link} type veth peer name eth0 netns {network}
            address add {HOST}/32 dev {link}
            link set {link} up
            route add {self.address}/32 dev {link}
        """
        inside = f"""link set lo up
            address add {self.address}/32 dev eth0
            link set eth0 up
            route add default via {HOST} dev eth0 onlink
        """
        run("ip", "-batch", "-", stdin=outside)
        run("ip", "-netns", network, "-batch", "-", stdin=inside)

    def secret_files(self, volume: Json) -> dict[str, bytes] | None:
        if "secret" not in volume:
            return None
        data = self.secrets[self.namespace, volume["secret"]["secretName"]]
        items = volume["secret"].get("items", [{"key": key, "path": key} for key in data])
        return {item["path"]: base64.b64decode(data[item["key"]]) for item in items}

    def project(self, folder: Path, files: dict[str, bytes], mode: int) -> None:
        """As the kubelet does, it writes a new hidden folder, turns one link to that, and deletes the old one."""
        old_files = self.projected.get(folder)
        if old_files == files:
            return
        self.projected[folder] = files
        old, new = (folder / "..data").resolve(), folder / f"..{time.time_ns()}"
        new.mkdir()
        for name, content in files.items():
            (new / name).write_bytes(content)
            os.chown(new / name, 0, self.group)
            (new / name).chmod(mode)
        (folder / "..data_tmp").symlink_to(new.name)
        (folder / "..data_tmp").replace(folder / "..data")
        for name in files.keys() - (old_files or {}).keys():
            (folder / name).symlink_to(f"..data/{name}")
        for name in (old_files or {}).keys() - files.keys():
            (folder / name).unlink()
        shutil.rmtree(old, ignore_errors=True)

    def refresh_volumes(self) -> None:
        for volume in self.pod["spec"]["volumes"]:
            folder = self.folder / volume["name"]
            # A mounted Secret that is deleted keeps its files.
            with contextlib.suppress(KeyError):
                if (files := self.secret_files(volume)) is not None:
                    self.project(folder, files, volume["secret"]["defaultMode"])
            if "csi" in volume:
                manager = (
                    self.plane.folder / "secret-providers" / volume["csi"]["volumeAttributes"]["secretProviderClass"]
                )
                self.project(folder, {file.name: file.read_bytes() for file in manager.glob("*")}, 0o644)

    def source_of(self, volume: Json) -> Path:
        folder: Path = self.folder / volume["name"]
        if claim := volume.get("persistentVolumeClaim"):
            url = f"/api/v1/namespaces/{self.namespace}/persistentvolumeclaims/{claim['claimName']}"
            folder = self.plane.folder / "volumes" / self.plane.call("GET", url)["metadata"]["uid"]
        # All of this is on tmpfs, as an emptyDir in memory is.
        folder.mkdir(exist_ok=True)
        os.chown(folder, 0, self.group)
        folder.chmod(0o2777 if "emptyDir" in volume else 0o2775)
        if "projected" in volume:
            (source,) = volume["projected"]["sources"]
            wanted, account = source["serviceAccountToken"], self.pod["spec"]["serviceAccountName"]
            spec = {"audiences": [wanted["audience"]], "expirationSeconds": wanted["expirationSeconds"]}
            url = f"/api/v1/namespaces/{self.namespace}/serviceaccounts/{account}/token"
            token = self.plane.call("POST", url, {"spec": spec})["status"]["token"]
            self.project(folder, {wanted["path"]: token.encode()}, volume["projected"]["defaultMode"])
        return folder

    def specification(self, root: Path, network: str) -> Json:
        container, user = self.container, self.pod["spec"]["securityContext"]
        own = container["securityContext"]
        assert own["capabilities"] == {"drop": ["ALL"]}
        assert user["seccompProfile"] == {"type": "RuntimeDefault"}
        fields = {"metadata.name": self.name}
        env = {it["name"]: fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in container.get("env", [])}
        words = container["command"] + container["args"]
        sources = {volume["name"]: self.source_of(volume) for volume in self.pod["spec"]["volumes"]}
        binds = [(it["mountPath"], sources[it["name"]], it.get("readOnly")) for it in container["volumeMounts"]]
        return {
            "ociVersion": "1.0.2",
            "root": {"path": str(root), "readonly": own["readOnlyRootFilesystem"]},
            "process": {
                "args": [
                    re.sub(r"\$\$|\$\((\w+)\)", lambda it: env.get(it[1], it[0]) if it[1] else "$", word)
                    for word in words
                ],
                "env": [f"{name}={value}" for name, value in env.items()],
                "cwd": "/",
                "user": {"uid": user["runAsUser"], "gid": user["runAsGroup"], "additionalGids": [self.group]},
                "noNewPrivileges": not own["allowPrivilegeEscalation"],
                "capabilities": {},
            },
            "mounts": [
                {"destination": "/proc", "type": "proc", "source": "proc"},
                {"destination": "/dev", "type": "tmpfs", "source": "tmpfs", "options": ["mode=755"]},
                *(
                    {"destination": path, "source": str(source), "options": ["bind", "ro" if is_read_only else "rw"]}
                    for path, source, is_read_only in [("/etc/resolv.conf", self.plane.resolver, True), *binds]
                ),
            ],
            "linux": {
                "namespaces": [
                    *({"type": kind} for kind in ("pid", "ipc", "uts", "mount")),
                    {"type": "network", "path": f"/run/netns/{network}"},
                ],
                "cgroupsPath": f"{self.plane.folder.parent.name}-{self.uid}",
                "seccomp": default_seccomp(),
            },
        }

    def signal(self, name: str) -> None:
        subprocess.run([*self.runc, "kill", self.uid, name], capture_output=True, check=False)

    def probe(self, kind: str) -> bool:
        probe = self.container[kind]
        link = http.client.HTTPConnection(
            self.address, self.port(probe["httpGet"]["port"]), timeout=probe["timeoutSeconds"]
        )
        try:
            link.request("GET", probe["httpGet"]["path"])
            return link.getresponse().status < 400
        except (OSError, http.client.HTTPException):
            return False
        finally:
            link.close()

    def run_container(self) -> int:
        """Probes the container until it ends, and stops it if its pod is deleted."""
        self.refresh_volumes()
        self.starts += 1
        with self.log.open("a") as log:
            command = [*self.runc, "run", "--bundle", str(self.folder), self.uid]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
        due = {"startupProbe": 0.0} if "startupProbe" in self.container else {}
        failures = dict.fromkeys(("startupProbe", "livenessProbe", "readinessProbe"), 0)
        is_ready, kill_at = False, None
        while process.poll() is None:
            time.sleep(0.2)
            self.refresh_volumes()
            if self.is_deleted.is_set() and kill_at is None:
                kill_at = time.monotonic() + self.pod["spec"]["terminationGracePeriodSeconds"]
                self.signal("TERM")
            if kill_at is not None and time.monotonic() > kill_at:
                self.signal("KILL")
            for kind in [kind for kind, at in due.items() if at <= time.monotonic()]:
                due[kind] = time.monotonic() + self.container[kind]["periodSeconds"]
                failures[kind] = 0 if self.probe(kind) else failures[kind] + 1
                has_failed = failures[kind] >= self.container[kind]["failureThreshold"]
                if kind == "readinessProbe":
                    if has_failed if is_ready else failures[kind] == 0:
                        is_ready = not is_ready
                        self.report("Running", is_ready)
                elif has_failed:
                    self.signal("KILL")
                elif kind == "startupProbe" and failures[kind] == 0:
                    due = {"livenessProbe": 0.0, "readinessProbe": 0.0}
        self.report("Running", is_ready=False)
        return process.returncode

    def report(self, phase: str, is_ready: bool) -> None:
        now = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        ready = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}
        status = {"phase": phase, "podIP": self.address, "podIPs": [{"ip": self.address}], "conditions": [ready]}
        container = {key: self.container[key] for key in ("name", "image")} | {"ready": is_ready, "imageID": ""}
        container |= {"restartCount": max(self.starts - 1, 0), "state": {"running": {}} if phase == "Running" else {}}
        status |= {"startTime": self.pod["metadata"]["creationTimestamp"], "containerStatuses": [container]}
        self.tell("PATCH", f"{self.url}/status", {"metadata": {"uid": self.uid}, "status": status})

    def tell(self, method: str, url: str, body: Json) -> None:
        """The pod may be gone, or another may have its name."""
        try:
            self.plane.call(method, url, body)
        except urllib.error.HTTPError as error:
            if error.code not in (404, 409) and b"metadata.uid" not in error.read():
                raise
