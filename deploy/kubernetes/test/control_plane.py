"""A real etcd, API server, controller manager, scheduler and kube-proxy. The caller must have namespaces of its own."""

import json
import os
import secrets
import socketserver
import ssl
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = Any
# The address of everything that is not a pod. It is on this namespace's loopback.
HOST = "10.244.0.1"
SERVICES = "10.96.0.0/16"
PATIENCE_SECONDS = 180


def run(*command: str | Path, stdin: str = "") -> str:
    """Returns what the command printed, or fails with it."""
    done = subprocess.run(command, input=stdin, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, command))} exited with {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain for {what}")
        time.sleep(0.25)


class ControlPlane:
    """Also makes a private authority, whose one certificate serves the API server, the bucket and the gateways."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.logs = folder / "logs"
        self.logs.mkdir()
        self.authority, self.certificate, self.key = (folder / name for name in ("ca.pem", "tls.crt", "tls.key"))
        self.token = secrets.token_hex()
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}
        self.make_certificates()
        self.tls = ssl.create_default_context(cafile=self.authority)
        self.set_up_network()
        self.start_daemons()

    def make_certificates(self) -> None:
        new = ["openssl", "req", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-subj"]
        run(*new, "/CN=authority", "-keyout", self.folder / "ca.key", "-out", self.authority)
        signed: list[str | Path] = ["-CA", self.authority, "-CAkey", self.folder / "ca.key"]
        signed += ["-addext", f"subjectAltName=IP:{HOST},DNS:gateway.tallow.svc"]
        signed += ["-addext", "basicConstraints=critical,CA:FALSE"]
        run(*new, "/CN=server", "-keyout", self.key, "-out", self.certificate, *signed)

    def set_up_network(self) -> None:
        # A Service's address needs some route before kube-proxy's rules can rewrite it.
        steps = f"""link set lo up
            address add {HOST}/32 dev lo
            link add services type veth peer name nowhere
            link set services up
            link set nowhere up
            route add {SERVICES} dev services src {HOST}
        """
        run("ip", "-batch", "-", stdin=steps)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.resolver, self.names = self.folder / "resolv.conf", self.folder / "names"
        self.resolver.write_text(f"nameserver {HOST}\nsearch svc.cluster.local cluster.local\noptions ndots:5\n")
        self.names.mkdir()
        run("mount", "--bind", self.resolver, "/etc/resolv.conf")
        flags = "--no-daemon --conf-file=/dev/null --no-resolv --no-hosts --local=/#/"
        self.start("dnsmasq", f"{flags} --hostsdir={self.names}")

    def start(self, program: str, flags: str) -> None:
        with (self.logs / f"{program}.log").open("w") as log:
            command = [program, *flags.split()]
            self.daemons[program] = subprocess.Popen(
                command, stdout=log, stderr=log, cwd=self.folder, env=os.environ | {"GOMAXPROCS": "4"}, process_group=0
            )

    def start_daemons(self) -> None:
        (self.folder / "tokens.csv").write_text(f"{self.token},admin,admin,system:masters\n")
        run("openssl", "genrsa", "-out", self.folder / "tokens.key")
        config = self.folder / "kubeconfig"
        cluster = {"server": f"https://{HOST}:6443", "certificate-authority": str(self.authority)}
        parts = {
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "admin", "user": {"token": self.token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}],
        }
        config.write_text(json.dumps({"apiVersion": "v1", "kind": "Config", "current-context": "test", **parts}))
        os.environ["KUBECONFIG"] = str(config)

        self.start("etcd", "--data-dir=etcd")
        self.start(
            "kube-apiserver",
            f"""--etcd-servers=http://127.0.0.1:2379 --advertise-address={HOST} --service-cluster-ip-range={SERVICES}
            --tls-cert-file=tls.crt --tls-private-key-file=tls.key --token-auth-file=tokens.csv
            --authorization-mode=RBAC
            --service-account-key-file=tokens.key --service-account-signing-key-file=tokens.key
            --service-account-issuer=https://{HOST}:6443 --disable-admission-plugins=TaintNodesByCondition""",
        )
        until("the API server", self.is_ready)
        alone = f"--kubeconfig={config} --leader-elect=false --secure-port=0"
        # No kubelet renews the hosts' leases.
        controllers = "--controllers=*,-node-lifecycle-controller"
        waits = {"sync-period": 2, "downscale-stabilization": 2, "cpu-initialization-period": 0}
        impatient = " ".join(f"--horizontal-pod-autoscaler-{wait}={seconds}s" for wait, seconds in waits.items())
        self.start("kube-controller-manager", f"{alone} {controllers} {impatient}")
        self.start("kube-scheduler", alone)
        for number in (1, 2):
            for zone in "abc":
                self.add_host(f"host-{zone}{number}", f"eu-west-1{zone}")
        # It must leave alone the settings that are the whole machine's.
        self.start(
            "kube-proxy",
            f"""--kubeconfig={config} --proxy-mode=nftables --hostname-override=host-a1 --oom-score-adj=0
            --conntrack-max-per-core=0 --conntrack-tcp-timeout-established=0 --conntrack-tcp-timeout-close-wait=0""",
        )

    def add_host(self, name: str, zone: str) -> None:
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
        room = {"cpu": "16", "memory": "64Gi", "pods": "110"}
        status = {
            "capacity": room,
            "allocatable": room,
            "addresses": [{"type": "InternalIP", "address": HOST}],
            "conditions": [{"type": "Ready", "status": "True"}],
        }
        self.call("POST", "/api/v1/nodes", {"metadata": {"name": name, "labels": labels}, "status": status})

    def serve_over_tls(self, server: socketserver.TCPServer) -> None:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.certificate, self.key)
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def check(self) -> None:
        for name, daemon in self.daemons.items():
            if daemon.poll() is not None:
                raise RuntimeError(f"{name} has ended:\n{(self.logs / f'{name}.log').read_text()[-2000:]}")

    def is_ready(self) -> bool:
        self.check()
        try:
            return bool(self.call("GET", "/api/v1/namespaces/default/services/kubernetes"))
        except OSError:
            return False

    def call(self, method: str, path: str, body: Json = None) -> Json:
        kind = "application/strategic-merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            f"https://{HOST}:6443{path}",
            method=method,
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self.token}", "Content-Type": kind},
        )
        with urllib.request.urlopen(request, context=self.tls, timeout=PATIENCE_SECONDS) as answer:
            return json.load(answer)

    def items(self, path: str) -> list[Json]:
        return list(self.call("GET", path)["items"])
