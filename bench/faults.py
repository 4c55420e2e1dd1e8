"""Puts a bank on separate machines through faults on a timetable, and reports what each cost the payments.

Run `machine` as root on every host of a new bank, with the same arguments but for `--host`. It starts that host's nodes
and strikes them when the timetable says so, so the hosts need agreeing clocks and no channel between them. Meanwhile
run `tallow load soak` elsewhere, with the same `--start-at`, for the seconds that `machine` prints first. Then give its
report and the hosts' logs to `report`.

A fault is KIND:TARGET or KIND:TARGET:SECONDS, such as pause:leader or throttle:store:8.

  kinds    none, kill, reboot (a kill that also empties its memory folder), pause, cut, deafen,
           throttle (it runs for 10 ms in every 100), slow-syncs (each takes 100 ms more)
  targets  leader, follower, followers, quorum (the leader and a follower), zone (the leader's),
           or the store, signer or gateway of the leader's zone

`cut` and `deafen` need `nft`, and act on the target's whole machine, or on the links out of its zone.
`slow-syncs` needs `--slow-disk`. The generator returns to a killed gateway only after 5 s, so a fault that comes sooner
meets a load that is spread unevenly.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

KINDS = ("none", "kill", "reboot", "pause", "throttle", "slow-syncs", "cut", "deafen")
TARGETS = ("leader", "follower", "followers", "quorum", "zone", "store", "signer", "gateway")
# A slow node should have been worked around after this many seconds.
SETTLE_S = 2
SAMPLE_PERIOD_S = 0.25
POSITIONS = {"sequencer": "tallow_sequencer_committed_position", "store": "tallow_store_position"}


class Fault(NamedTuple):
    kind: str
    target: str
    seconds: int

    @property
    def offset_s(self) -> float:
        """How far into its first second it strikes.

        Payments are counted by the second in which they fell due, so a long fault must settle at the start of one.
        """
        return 1.0 if self.seconds > SETTLE_S else 0.5


class Node(NamedTuple):
    name: str
    role: str
    machine: str
    zone: str
    host: str
    port: int


def parse_fault(text: str) -> Fault:
    kind, target, *seconds = text.split(":")
    if kind not in KINDS or target not in TARGETS or len(seconds) > 1:
        raise ValueError(text)
    return Fault(kind, target, int(seconds[0]) if seconds else 2)


def read_nodes(bank: Path) -> list[Node]:
    """Reads a `bank.toml` that `plan.py` wrote."""
    machines = tomllib.loads((bank / "bank.toml").read_text())["machine"]
    return [
        Node(node["name"], node["role"], machine["name"], machine["zone"], machine["address"], node["port"])
        for machine in machines
        for node in machine["node"]
    ]


def metrics(node: Node) -> dict[str, float]:
    """Is empty if the node does not answer at once."""
    try:
        with urllib.request.urlopen(f"http://{node.host}:{node.port + 1}/metrics", timeout=0.2) as reply:
            lines = reply.read().decode().splitlines()
    except OSError:
        return {}
    samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
    return {name.partition("{")[0]: float(value) for name, value in samples}


def sleep_until(when: float) -> None:
    time.sleep(max(0.0, when - time.time()))


def log(**event: object) -> None:
    sys.stdout.write(json.dumps({"at": time.time(), **event}) + "\n")
    sys.stdout.flush()


class Machine:
    def __init__(self, args: argparse.Namespace, memory: Path) -> None:
        self.args = args
        self.memory = memory
        self.nodes = read_nodes(args.bank)
        self.own = [node for node in self.nodes if node.host == args.host]
        self.processes: dict[Node, subprocess.Popen[bytes]] = {}

    def start(self, node: Node) -> None:
        bundle = self.args.bank / "machines" / node.machine / node.name
        command, env = [self.args.tallow, "node", bundle], dict(os.environ)
        if node.role == "sequencer":
            command += [f"--memory-dir={self.memory / node.name}"]
            env |= {"LD_PRELOAD": self.args.slow_disk, "SLOW_DISK": str(self.memory)}
        self.processes[node] = subprocess.Popen(command, stdout=sys.stderr, env=env)

    def is_down(self, node: Node) -> bool:
        return node.name in self.args.down or node.zone in self.args.down

    def kill(self, node: Node) -> None:
        self.processes[node].kill()
        self.processes[node].wait()

    def signal(self, nodes: list[Node], number: signal.Signals) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def sample(self, node: Node) -> None:
        while True:
            if found := metrics(node):
                names = ("term", "leads", "election_timeout_seconds")
                figures = {name: found.get(f"tallow_sequencer_{name}") for name in names}
                log(node=node.name, position=found[POSITIONS[node.role]], **figures)
            time.sleep(SAMPLE_PERIOD_S)

    def victims(self, target: str) -> list[Node]:
        sequencers = [node for node in self.nodes if node.role == "sequencer" and not self.is_down(node)]
        leader = next((node for node in sequencers if metrics(node).get("tallow_sequencer_leads")), None)
        if leader is None:
            return []
        follower = sequencers[sequencers.index(leader) - 1]
        zone = [node for node in self.nodes if node.zone == leader.zone]
        groups = {
            "leader": [leader],
            "follower": [follower],
            "followers": [node for node in sequencers if node != leader],
            "quorum": [leader, follower],
            "zone": zone,
        }
        return groups.get(target, [node for node in zone if node.role == target][:1])

    @contextlib.contextmanager
    def firewall(self, fault: Fault, victims: list[Node]) -> Iterator[None]:
        """Drops packets from every other host, and for `cut` those to them as well."""
        others = {node.host for node in self.nodes} - {node.host for node in victims}
        others.update(self.args.clients if fault.target != "zone" else [])
        addresses = ", ".join(map(socket.gethostbyname, others))
        sides = {"input": "saddr", "output": "daddr"} if fault.kind == "cut" else {"input": "saddr"}
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; ip {end} {{ {addresses} }} drop; }}\n"
            for hook, end in sides.items()
        )
        subprocess.run(["nft", "-f", "-"], input=f"table ip tallow_bench {{\n{chains}}}\n", text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete", "table", "ip", "tallow_bench"], check=True)

    def strike(self, fault: Fault, second: int) -> None:
        start = self.args.start_at + second + fault.offset_s
        end = start + fault.seconds
        sleep_until(start - 0.3)
        victims = self.victims(fault.target)
        own = [node for node in victims if node in self.own]
        if not own:
            return
        sleep_until(start)
        log(fault=fault, second=second, victims=[node.name for node in own])
        match fault.kind:
            case "kill" | "reboot":
                self.signal(own, signal.SIGKILL)
                sleep_until(end)
                for node in own:
                    self.kill(node)
                    if fault.kind == "reboot" and node.role == "sequencer":
                        shutil.rmtree(self.memory / node.name)
                    self.start(node)
            case "pause":
                self.signal(own, signal.SIGSTOP)
                sleep_until(end)
                self.signal(own, signal.SIGCONT)
            case "throttle":
                while time.time() < end:
                    for number, seconds in ((signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01)):
                        self.signal(own, number)
                        time.sleep(seconds)
            case "slow-syncs":
                limits = [self.memory / str(self.processes[node].pid) for node in own]
                for file in limits:
                    file.write_text(f"{1 << 40} 100000")
                sleep_until(end)
                for file in limits:
                    file.unlink()
            case "cut" | "deafen":
                with self.firewall(fault, victims):
                    sleep_until(end)

    def run(self) -> None:
        args = self.args
        faults: list[Fault] = args.faults * args.tries
        if args.draw:
            faults = random.Random(args.seed).choices(args.faults, k=args.draw)
        log(load_seconds=args.first + sum(fault.seconds + args.gap for fault in faults))
        for machine in {node.machine for node in self.own if node.role == "sequencer"}:
            subprocess.run([args.tallow, "format", args.bank / "machines" / machine], stdout=sys.stderr, check=True)
        try:
            for node in self.own:
                self.start(node)
                if node.role in POSITIONS:
                    threading.Thread(target=self.sample, args=[node], daemon=True).start()
            sleep_until(args.start_at)
            down = [node for node in self.own if self.is_down(node)]
            log(down=[node.name for node in down])
            self.signal(down, signal.SIGKILL)
            second = args.first
            for fault in faults:
                self.strike(fault, second)
                second += fault.seconds + args.gap
            sleep_until(args.start_at + second + args.linger)
        finally:
            for node in self.processes:
                self.kill(node)


def run_machine(args: argparse.Namespace) -> None:
    if not args.slow_disk and any(fault.kind == "slow-syncs" for fault in args.faults):
        sys.exit("slow-syncs needs --slow-disk")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        Machine(args, Path(memory)).run()


def catch_up_s(samples: dict[str, list[dict[str, Any]]], end: float) -> float:
    """How long after `end` the last node showed a position that the furthest had reached one sample earlier."""

    def furthest(at: float) -> float:
        return max((it["position"] for log in samples.values() for it in log if it["at"] <= at), default=0.0)

    def level_at(log: list[dict[str, Any]]) -> float:
        level = (it["at"] for it in log if it["at"] > end and it["position"] >= furthest(it["at"] - SAMPLE_PERIOD_S))
        return next(level, float("inf"))

    return max(map(level_at, samples.values())) - end


def report(args: argparse.Namespace) -> None:
    load = json.loads(args.load.read_text())
    seconds = load["tally"]["seconds"]
    events = [json.loads(line) for path in args.logs for line in path.read_text().splitlines()]
    samples = defaultdict(list)
    down = {name for event in events for name in event.get("down", [])}
    for event in events:
        if "node" in event and event["node"] not in down:
            samples[event["node"]].append(event)
    tries: defaultdict[Fault, dict[int, float]] = defaultdict(dict)
    for event in sorted((event for event in events if "fault" in event), key=lambda event: event["second"]):
        tries[Fault(*event["fault"])][event["second"]] = event["at"]

    def waits(first: int, end: int, quantile: str) -> list[float]:
        return [seconds[str(second)]["latency"][quantile] for second in range(first, end)]

    def term(at: float) -> float:
        return max((event.get("term") or 0.0 for event in events if event["at"] <= at), default=0.0)

    def spread(values: list[float]) -> str:
        return f"{statistics.median(values):.0f} / {max(values):.0f}" if values else ""

    print("| Fault | Tries | Longest wait as it strikes | As it ends | p99 once settled | Elections | Caught up, s |")
    print("|---|--:|--:|--:|--:|--:|--:|")
    for (kind, target, length), starts in tries.items():
        strikes = [max(waits(second, second + length, "max_ms")) for second in starts]
        ends = [max(waits(second + length, second + length + 2, "max_ms")) for second in starts]
        settled = [wait for second in starts for wait in waits(second + 1 + SETTLE_S, second + 1 + length, "p99_ms")]
        elections = sum(term(at + length + 2) - term(at) for at in starts.values())
        caught_up = max(catch_up_s(samples, at + length) for at in starts.values())
        cells = [len(starts), *map(spread, (strikes, ends, settled)), f"{elections:.0f}", f"{caught_up:.1f}"]
        print(f"| {kind} {target}, {length} s |", " | ".join(map(str, cells)), "|")
    unanswered = load["tally"]["counts"].get("unanswered", 0)
    print(f"\nWaits are the median / the worst, in ms. Cleared {load['cleared_per_second']:.0f} a second.")
    print(f"Unanswered: {unanswered}. Broken promises: {load['tally']['broken'] or 'none'}.")
    if unanswered or load["tally"]["broken"]:
        sys.exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    machine = commands.add_parser("machine", help="run one host's nodes and faults, and print its log")
    machine.set_defaults(run=run_machine)
    machine.add_argument("faults", nargs="+", type=parse_fault, metavar="FAULT")
    machine.add_argument("--tallow", required=True, help="the program")
    machine.add_argument("--bank", type=Path, required=True, help="the folder of `tallow init`")
    machine.add_argument("--host", required=True, help="this host, as bank.toml names it")
    machine.add_argument("--clients", nargs="*", default=[], help="the generators' hosts")
    machine.add_argument("--start-at", type=int, required=True, help="when the load starts, in seconds since 1970")
    machine.add_argument("--tries", type=int, default=10, help="how often to go through the faults")
    machine.add_argument("--draw", type=int, help="draw this many of the faults at random instead")
    machine.add_argument("--seed", type=int, default=0, help="for --draw")
    machine.add_argument("--gap", type=int, default=4, help="seconds after each fault")
    machine.add_argument("--first", type=int, default=4, help="seconds before the first fault")
    machine.add_argument("--down", nargs="*", default=[], help="zones and nodes that are killed as the load starts")
    machine.add_argument("--slow-disk", default="", metavar="LIBRARY", help="slow_disk.c, built with cc -shared -fPIC")
    machine.add_argument("--linger", type=int, default=20, help="further seconds for the generator's last checks")
    reporter = commands.add_parser("report", help="print a table of the faults")
    reporter.set_defaults(run=report)
    reporter.add_argument("load", type=Path, help="the generator's JSON")
    reporter.add_argument("logs", nargs="+", type=Path, help="what `machine` printed on each host")
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
