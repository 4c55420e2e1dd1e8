"""Runs storms, and other loads that take many machines, against a bank with full stores and a zone down.

Run `machine` on every host of a new bank that `plan.py` wrote. It starts that host's nodes, fills its stores, and takes
the last zone down. Run `load` on every generator's host, with the same arguments but for `--host`. The first of those
hosts tells the others when to start each case, adds up their reports and prints the result.

A case is the arguments of one `tallow load`, with rates and counts for the whole bank. With none, it is the storm after
a partition, in both shapes. Every answer is checked, and the exit status is 0 only if every storm met both targets.

`local` does all of that on this machine, in the folder of `--bank`, with the storm scaled to the cores of the bank.
"""

import argparse
import contextlib
import json
import math
import os
import shlex
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from across_hosts import Meter, describe
from banks import KEYS, SELF_SIGNED
from faults import Node, metrics, read_nodes

# Flags whose value is shared out among the generators.
SHARED_FLAGS = ("--rate", "--storm-rate", "--storm-connections", "--connections", "--merchants", "--subscribers")
COUNTERS = [
    "gateway_failovers",
    "gateway_hedges",
    "signer_hedged_reads",
    "signer_repeated_reads",
    "store_reads_dropped",
    "store_source_switches",
]
# From the last generator being ready until the clock starts.
START_SECONDS = 2
# For so long the last zone takes part in a new bank.
FOUNDING_SECONDS = 5
CORES_SECONDS = 5
# The full storm is for 96 cores, of which a third are down.
CORES_UP = 64
BACKLOG_SECONDS_MAX = 20
CALM_SECONDS_LATER = 5


def partition_cases(shapes: list[str], scale: float) -> list[str]:
    load = f"--rate={50_000 * scale:.0f} --storm-connections={200_000 * scale:.0f} --polls=0.2 --audit=0.02"
    return [f"storm --shape={shape} --duration=62s --cut-at=3s --cut-for=30s {load}" for shape in shapes]


def is_met(report: dict[str, Any]) -> bool:
    backlog, calm = report["backlog_cleared_after_s"], report["calm_after_s"]
    if backlog is None or calm is None:
        return report["offer"]["healed_s"] is None
    return bool(backlog <= BACKLOG_SECONDS_MAX and calm <= backlog + CALM_SECONDS_LATER)


def is_ready(node: Node) -> bool:
    try:
        with urllib.request.urlopen(f"http://{node.host}:{node.port + 1}/ready", timeout=1):
            return True
    except OSError:
        return False


def wait_until_ready(nodes: list[Node]) -> None:
    for node in nodes:
        while not is_ready(node):
            time.sleep(0.5)


def print_cores_used(processes: dict[str, subprocess.Popen[bytes]]) -> None:
    """Prints what this host and each of its nodes take, until the script is ended."""
    while True:
        meter = Meter(processes)
        time.sleep(CORES_SECONDS)
        print(time.strftime("%X"), describe(meter.read()), flush=True)


def run_machine(args: argparse.Namespace, nodes: list[Node]) -> None:
    own = [node for node in nodes if node.host == args.host]
    down_zone = nodes[-1].zone

    def start(node: Node) -> subprocess.Popen[bytes]:
        return subprocess.Popen([args.tallow, "node", args.bank / "machines" / node.machine / node.name])

    for machine in {node.machine for node in own if node.role == "sequencer"}:
        subprocess.run([args.tallow, "format", args.bank / "machines" / machine], check=True)
    # A new bank starts with all of its sequencers. The rest of the last zone is never needed.
    processes = {node: start(node) for node in own if node.zone != down_zone or node.role == "sequencer"}
    try:
        for node in [node for node in processes if node.role == "store" and args.payments]:
            # Filling needs a checkpoint, which a store writes when it stops, if it has applied anything.
            while not metrics(node).get("tallow_store_position"):
                time.sleep(0.5)
            processes[node].terminate()
            processes[node].wait()
            fill = [args.full_store, "prefill", f"--payments={args.payments}", args.data / node.name]
            subprocess.run(fill, check=True)
            processes[node] = start(node)
        for node in [node for node in processes if node.zone == down_zone]:
            wait_until_ready([other for other in nodes if other.role == "sequencer"])
            time.sleep(FOUNDING_SECONDS)
            processes[node].kill()
        print_cores_used({node.name: process for node, process in processes.items() if node.zone != down_zone})
    finally:
        for process in processes.values():
            process.kill()


class Meeting:
    """Brings a value from each generator's host to the first, and one back."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.is_first = args.host == args.hosts[0]
        if self.is_first:
            with socket.create_server(("", args.port)) as server:
                links = [server.accept()[0] for _ in args.hosts[1:]]
        else:
            links = []
            while not links:
                with contextlib.suppress(ConnectionRefusedError):
                    links.append(socket.create_connection((args.hosts[0], args.port)))
                time.sleep(0.2)
        self.peers = [link.makefile("rw") for link in links]

    def send(self, value: object) -> None:
        for peer in self.peers:
            print(json.dumps(value), file=peer, flush=True)

    def receive(self) -> list[Any]:
        return [json.loads(peer.readline()) for peer in self.peers]

    def agree_on_start(self) -> int:
        if not self.is_first:
            self.send("ready")
            return int(self.receive()[0])
        self.receive()
        start = math.ceil(time.time()) + START_SECONDS
        self.send(start)
        return start


def share(case: str, generators: int) -> list[str]:
    words = [part for word in shlex.split(case) for part in word.split("=", 1)]
    pairs = zip(["", *words], words, strict=False)
    return [str(math.ceil(int(word) / generators)) if flag in SHARED_FLAGS else word for flag, word in pairs]


def counters(nodes: list[Node]) -> Counter[str]:
    pages = [metrics(node) for node in nodes]
    total = Counter({name: int(sum(page.get(f"tallow_{name}_total", 0) for page in pages)) for name in COUNTERS})
    total["elections"] = int(max(page.get("tallow_sequencer_term", 0) for page in pages))
    return total


def generate(args: argparse.Namespace, case: str, gateways: list[str], meeting: Meeting) -> list[str]:
    """Runs this host's generators, and returns their reports."""
    reports = [args.out / f"part-{index}.json" for index in range(args.processes)]
    processes = []
    for index, report in enumerate(reports):
        # Each begins at another gateway, in case its connections do not divide evenly among them.
        first = (args.hosts.index(args.host) * args.processes + index) % len(gateways)
        urls = ",".join(gateways[first:] + gateways[:first])
        command = [args.tallow, "load", *share(case, len(args.hosts) * args.processes), f"--threads={args.threads}"]
        command += [f"--dir={args.bank}", f"--url={urls}", f"--json={report}", "--wait"]
        processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    for process in processes:
        assert process.stdout is not None
        if process.stdout.readline() != "ready\n":
            raise RuntimeError("a generator could not prepare")
    start = meeting.agree_on_start()
    for process in processes:
        print(start, file=process.stdin, flush=True)
    for process in processes:
        print(process.communicate()[0], file=sys.stderr)
    return [report.read_text() for report in reports]


def run_loads(args: argparse.Namespace, nodes: list[Node]) -> int:
    up = [node for node in nodes if node.zone != nodes[-1].zone]
    gateways = [f"https://{node.host}:{node.port}" for node in up if node.role == "gateway"]
    meeting, failures = Meeting(args), 0
    args.out.mkdir(parents=True, exist_ok=True)
    for number, case in enumerate(args.cases * args.runs):
        wait_until_ready(up)
        while any(is_ready(node) for node in nodes if node not in up):
            time.sleep(0.5)
        before = counters(up) if meeting.is_first else Counter()
        reports = generate(args, case, gateways, meeting)
        if not meeting.is_first:
            meeting.send(reports)
            continue
        reports += [report for others in meeting.receive() for report in others]
        parts = [args.out / f"part-{index}.json" for index in range(len(reports))]
        for part, report in zip(parts, reports, strict=True):
            part.write_text(report)
        print(f"\n{number}: {case}\n{dict(counters(up) - before)}", flush=True)
        merge = [args.tallow, "load", "merge", *parts, f"--json={args.out / f'{number}.json'}"]
        is_sound = subprocess.run(merge, check=False).returncode == 0
        has_passed = is_sound and is_met(json.loads((args.out / f"{number}.json").read_text()))
        print("met" if has_passed else "MISSED", flush=True)
        failures += not has_passed
        for part in parts:
            part.unlink()
    return int(failures > 0)


def create_local_bank(args: argparse.Namespace) -> None:
    args.bank.mkdir(parents=True)
    certify = SELF_SIGNED.format(key=KEYS["p256"]).replace("public.key", "key.pem").replace("public.pem", "cert.pem")
    subprocess.run(shlex.split(certify.replace("127.0.0.1", args.host)), cwd=args.bank, check=True, capture_output=True)
    nodes = f"sequencer store signer:{max(1, args.cores // 2 - 1)}" + " gateway:1" * math.ceil(args.cores / 8)
    plan = [sys.executable, str(Path(__file__).with_name("plan.py")), f"--tls={args.bank}", f"--data={args.data}"]
    hosts = "".join(f"{zone} {args.host} {nodes}\n" for zone in "abc")
    (args.bank / "bank.toml").write_text(subprocess.check_output(plan, input=hosts, text=True))
    subprocess.run([args.tallow, "init", f"--dir={args.bank}"], check=True, stdout=subprocess.DEVNULL)


def run_local(args: argparse.Namespace) -> int:
    args.bank, args.hosts, args.port = args.bank.resolve(), [args.host], 0
    args.data, args.out = args.bank / "data", args.bank / "reports"
    create_local_bank(args)
    cores = sorted(os.sched_getaffinity(0))
    command = ["taskset", "-c", ",".join(map(str, cores[: args.cores])), sys.executable, __file__]
    command += [f"--tallow={args.tallow}", f"--bank={args.bank}", f"--host={args.host}", "machine"]
    command += [f"--data={args.data}", f"--full-store={args.full_store}", f"--payments={args.payments}"]
    os.sched_setaffinity(0, cores[args.cores :])
    with (args.bank / "nodes.log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as machine:
        try:
            return run_loads(args, read_nodes(args.bank))
        finally:
            machine.terminate()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tallow", required=True, help="the program")
    parser.add_argument("--bank", type=Path, required=True, help="the folder of `tallow init`")
    parser.add_argument("--host", default="127.0.0.1", help="this host, as the others name it")
    modes = parser.add_subparsers(dest="mode", required=True)
    machine, load, local = (modes.add_parser(name) for name in ("machine", "load", "local"))
    for mode in (machine, local):
        mode.add_argument("--full-store", default="full_store", help="the example of that name, which fills a store")
        mode.add_argument("--payments", type=int, default=0, help="of two records each, shared by a zone's stores")
    # Two generators use three quarters of the cores, and leave the rest for the host's packets.
    threads = max(2, len(os.sched_getaffinity(0)) * 3 // 8)
    for mode in (load, local):
        mode.add_argument("cases", nargs="*")
        mode.add_argument("--shapes", nargs="+", default=["wallet", "one-coin"], help="if no case is given")
        mode.add_argument("--processes", type=int, default=2 if mode is load else 4, help="generators on each host")
        mode.add_argument("--threads", type=int, default=threads if mode is load else 4, help="for each generator")
        mode.add_argument("--runs", type=int, default=3)
    machine.add_argument("--data", type=Path, required=True, help="as given to plan.py")
    load.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="those of all the generators")
    load.add_argument("--out", type=Path, required=True, help="a folder for the reports")
    load.add_argument("--port", type=int, default=7000, help="on the first host")
    local.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)) // 2, help="for the bank")
    args = parser.parse_args()
    # Unlike the default, this ends the processes that the script has started.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if args.mode == "machine":
        run_machine(args, read_nodes(args.bank))
        return 0
    args.cases = args.cases or partition_cases(args.shapes, args.cores / CORES_UP if args.mode == "local" else 1)
    return run_local(args) if args.mode == "local" else run_loads(args, read_nodes(args.bank))


if __name__ == "__main__":
    sys.exit(main())
