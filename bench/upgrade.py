#!/usr/bin/env python3
"""Upgrades a dev bank under load, and says how long gateways held their clients and where that time went.

The new program is a copy of the old one with a later wire version, so the two refuse each other as releases do.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

Nodes = list[dict[str, Any]]

LABEL = b"tallow-wire-version="
NOTICE_SECONDS = 1
"""A gateway serves for this long after it has heard of the switch."""
CERTIFICATE = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 90 -subj /CN=bank -keyout public.key "
    "-out public.pem -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
)


@contextlib.contextmanager
def running(*command: str | Path) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def dev_bank(args: argparse.Namespace) -> Iterator[Nodes]:
    """Runs the bank of the current folder, and yields its nodes."""
    cluster = Path("cluster.json")
    cluster.unlink(missing_ok=True)
    with running(args.tallow, "dev", "--dir=.", f"--port={args.port}", "--gateway-threads=2") as dev:
        while not cluster.exists() and dev.poll() is None:
            time.sleep(0.05)
        yield json.loads(cluster.read_text())["nodes"]


def haproxy_config(nodes: Nodes, port: int) -> Path:
    text = (Path(__file__).parent.parent / "deploy/haproxy.cfg").read_text()
    for index, node in enumerate(node for node in nodes if node["role"] == "gateway"):
        metrics = node["metrics_url"].removesuffix("/metrics").rsplit(":", 1)[1]
        text = text.replace(f"10.0.{index}.1:3338 port 3339", f"{node['address']} port {metrics}")
    Path("public-and-key.pem").write_text(Path("public.pem").read_text() + Path("public.key").read_text())
    config = Path("haproxy.cfg")
    config.write_text(text.replace("/etc/tallow", ".").replace(" :443 ", f" 127.0.0.1:{port} "))
    return config


def stall_at_switch(nodes: Nodes, role: str) -> None:
    """Pauses a role for just long enough that its callers hang up."""
    while not all("switching" in Path(f"logs/{zone}-gateway.log").read_text() for zone in "ab"):
        time.sleep(0.005)
    for sent, seconds in (signal.SIGSTOP, 1.5), (signal.SIGCONT, 0):
        for node in nodes:
            if node["role"] == role:
                os.kill(node["pid"], sent)
        time.sleep(seconds)


def report(since: float, verbose: bool) -> None:
    lines = [json.loads(line) for log in Path("logs").glob("*.log") for line in log.read_text().splitlines()]
    events = sorted((datetime.fromisoformat(it["time"]).timestamp(), it["node"], it["message"]) for it in lines)
    events = [event for event in events if event[0] >= since]
    heard = {node: at for at, node, message in events if message == "switching to a new program"}
    for at, node, message in events:
        if verbose:
            print(f"{at - min(heard.values()):7.3f} {node:12} {message}")
        if message.startswith("letting in"):
            print(f"{node} held its clients for {at - heard[node] - NOTICE_SECONDS:.2f} s")


def upgrade(args: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    program = bytearray(args.tallow.read_bytes())
    program[program.index(LABEL) + len(LABEL)] += 1
    Path("next").write_bytes(program)
    subprocess.run(CERTIFICATE.split(), check=True, capture_output=True)
    if args.front == "tls":
        with dev_bank(args):
            plan, here = Path("bank.toml"), Path.cwd()
        public = f"certificate = '{here}/public.pem'\nkey = '{here}/public.key'\nauthority = 'public.pem'"
        plan.write_text(plan.read_text().replace("proxy = true", public))
    nodes = stack.enter_context(dev_bank(args))
    flags = ["--dir=.", "--wait", "--threads=2", *args.load]
    if args.front == "haproxy":
        stack.enter_context(running("haproxy", "-f", haproxy_config(nodes, args.port + 99)))
        flags += [f"--url=https://127.0.0.1:{args.port + 99}", "--ca=public.pem"]
    elif args.pause_zone is not None:
        scheme = "https" if args.front == "tls" else "http"
        flags += [f"--url={scheme}://{it['address']}" for it in nodes if it["name"] in ("a-gateway", "b-gateway")]
    load = stack.enter_context(running(args.tallow, "load", "run", *flags))
    if not (load.stdout and load.stdin and load.stdout.readline().strip() == "ready"):
        raise SystemExit("the load did not start")
    if args.pause_zone is not None:
        for pid in (node["pid"] for node in nodes if node["name"].startswith("c-")):
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        time.sleep(args.pause_zone)

    if args.stall:
        threading.Thread(target=stall_at_switch, args=[nodes, args.stall], daemon=True).start()
    began = time.time()
    command = [args.tallow, "upgrade", "--patience=2min", "next"]
    print(int(began) + 2, file=load.stdin, flush=True)
    time.sleep(3)
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    if load.poll() is not None:
        raise SystemExit("the load ended before the upgrade; give it a longer --duration")
    print(load.stdout.read())
    report(began, args.verbose)
    if load.wait():
        raise SystemExit("the load failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tallow", type=lambda path: Path(path).resolve())
    parser.add_argument("--port", type=int, default=3338, help="the first of 100 ports")
    parser.add_argument("--front", choices=["plain", "tls", "haproxy"], default="plain")
    parser.add_argument("--pause-zone", type=float, metavar="SECONDS", help="stop zone c so long before the load")
    parser.add_argument("--stall", choices=["signer", "sequencer", "store"], help="pause these during the switch")
    parser.add_argument("--dir", type=Path, help="a stopped dev bank to upgrade, in place of a new one")
    parser.add_argument("--verbose", action="store_true", help="print the nodes' logs, timed from the switch")
    parser.epilog = "Other flags go to `tallow load run`."
    args, rest = parser.parse_known_args()
    args.load = rest
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        stack.enter_context(contextlib.chdir(args.dir or scratch))
        upgrade(args, stack)


if __name__ == "__main__":
    main()
