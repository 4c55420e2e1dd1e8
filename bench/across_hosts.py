"""The hosts and runs of `across.py`, how the hosts wait for each other, and what each measures of itself."""

import contextlib
import json
import os
import socket
import time
from collections import Counter
from pathlib import Path
from subprocess import Popen
from typing import Any, NamedTuple, TextIO

SHAPES = ("one-coin", "wallet", "invoice", "peak", "ledger")
# No step of a run takes this long, so a host has hung.
PATIENCE_S = 600


class Host(NamedTuple):
    zone: str
    name: str
    nodes: list[str]

    def has(self, role: str) -> bool:
        return any(node.partition(":")[0] == role for node in self.nodes)


class Run(NamedTuple):
    program: str
    machines: int
    shape: str
    rate: int
    seconds: int
    fault: str
    flags: list[str]
    at_risk: str = ""

    @property
    def loses_zone(self) -> bool:
        return self.fault == "lose-zone"

    @property
    def lost_s(self) -> range:
        """The seconds for which the zone is down."""
        return range(self.seconds // 4, self.seconds // 2)


def parse_hosts(text: str) -> list[Host]:
    return [Host(zone, name, nodes) for zone, name, *nodes in map(str.split, text.strip().splitlines())]


def parse_run(text: str) -> Run:
    program, machines, shape, rate, seconds, *rest = text.split(",")
    flags = [word for word in rest if word.startswith("--")]
    limits = [word for word in rest if word.startswith("at_risk=")]
    fault = ",".join(word for word in rest if word not in flags + limits)
    if shape not in SHAPES or fault not in ("", "lose-zone", "zone-down"):
        raise ValueError(text)
    return Run(program, int(machines), shape, int(rate), int(seconds), fault, flags, "".join(limits[-1:]))


def choose(hosts: list[Host], machines: int) -> list[Host]:
    """Leaves out all but the first so many signing machines, a third of them in each zone."""
    signing = [host for host in hosts if host.has("signer")]
    if machines == len(signing):
        return hosts
    zones = sorted({host.zone for host in signing})
    used = [host for zone in zones for host in [it for it in signing if it.zone == zone][: machines // len(zones)]]
    if len(used) != machines:
        raise SystemExit(f"the zones cannot give equal shares of {machines} signing machines")
    return [host for host in hosts if host in used or host not in signing]


class Rendezvous:
    """Holds each host until all have come. If one dies, the others end too."""

    def __init__(self, first: str, port: int, is_first: bool, count: int) -> None:
        self.is_first = is_first
        socket.setdefaulttimeout(PATIENCE_S)
        if is_first:
            with socket.create_server((first, port), backlog=count) as server:
                self.peers: list[TextIO] = [server.accept()[0].makefile("rw") for _ in range(count - 1)]
            return
        for _ in range(PATIENCE_S):
            with contextlib.suppress(ConnectionRefusedError):
                self.peers = [socket.create_connection((first, port)).makefile("rw")]
                return
            time.sleep(1)
        raise SystemExit(f"{first} is not listening")

    def __call__(self, value: object, share: bool = True) -> list[Any]:
        """Returns every host's value. Unless they are shared, only the first host gets them."""
        if not self.is_first:
            print(json.dumps([value]), file=self.peers[0], flush=True)
            return receive(self.peers[0])
        values = [value, *(it for peer in self.peers for it in receive(peer))]
        for peer in self.peers:
            print(json.dumps(values if share else []), file=peer, flush=True)
        return values


def receive(peer: TextIO) -> list[Any]:
    if line := peer.readline():
        return list(json.loads(line))
    raise SystemExit("another host has stopped")


class Meter:
    """How a host's processors and network are used from now on."""

    def __init__(self, processes: dict[str, Popen[Any]]) -> None:
        self.pids = {name: process.pid for name, process in processes.items()}
        self.began, self.machine, self.threads = time.monotonic(), machine_ticks(), self.thread_ticks()
        self.traffic, self.disk_ms, self.own = traffic(), disk_ms(), self.own_seconds()

    def own_seconds(self) -> Counter[str]:
        """How long the processes have run their own code and the kernel's, and how long they waited for a core."""
        seconds: Counter[str] = Counter()
        for pid in self.pids.values():
            with contextlib.suppress(OSError):
                user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
                queued = sum(int(it.read_text().split()[1]) for it in Path(f"/proc/{pid}/task").glob("*/schedstat"))
                tick = 1 / os.sysconf("SC_CLK_TCK")
                seconds.update({"user": int(user) * tick, "system": int(system) * tick, "queued": queued / 1e9})
        return seconds

    def thread_ticks(self) -> Counter[tuple[str, str]]:
        ticks: Counter[tuple[str, str]] = Counter()
        for name, pid in self.pids.items():
            # Threads and processes end at any time.
            with contextlib.suppress(OSError):
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    user, system = (thread / "stat").read_text().rpartition(")")[2].split()[11:13]
                    ticks[name, thread.name] = int(user) + int(system)
        return ticks

    def read(self) -> dict[str, Any]:
        """The host's cores, how many were busy and stolen, and how many each process and its busiest thread used.

        `link` is the MB a second that the busiest interface received and sent. `own` is `own_seconds`
        in cores, and `disk` is the share of the time in which the busiest disk had work.
        """
        seconds = time.monotonic() - self.began
        core = seconds * os.sysconf("SC_CLK_TCK")
        moved = traffic() - self.traffic
        link = max(
            ([moved[name, way] / seconds / 1e6 for way in ("rx", "tx")] for name, _ in moved), key=sum, default=[0, 0]
        )
        user, nice, system, _, _, irq, softirq, stolen = (
            (now - before) / core for now, before in zip(machine_ticks(), self.machine, strict=True)
        )
        processes: dict[str, list[float]] = {}
        for (name, _), ticks in (self.thread_ticks() - self.threads).items():
            processes.setdefault(name, []).append(ticks / core)
        used = {name: [sum(threads), max(threads)] for name, threads in processes.items()}
        busy = user + nice + system + irq + softirq
        own = {name: spent / seconds for name, spent in (self.own_seconds() - self.own).items()}
        disk = max((disk_ms() - self.disk_ms).values(), default=0) / 1000 / seconds
        machine = {"cores": os.cpu_count(), "has_ifma": "avx512ifma" in Path("/proc/cpuinfo").read_text()}
        return {**machine, "busy": busy, "stolen": stolen, "used": used, "link": link, "own": own, "disk": disk}


def describe(reading: dict[str, Any]) -> str:
    """Puts what `Meter.read` returned on one line."""
    used = ", ".join(f"{name} {total:.1f} ({most:.0%})" for name, (total, most) in reading["used"].items())
    cores = f"{reading['busy']:.1f} of {reading['cores']} cores, {reading['stolen']:.2f} stolen"
    received, sent = reading["link"]
    return f"{cores}, {received:.0f} MB/s in and {sent:.0f} out; {used}"


def traffic() -> Counter[tuple[str, str]]:
    counters = Path("/sys/class/net").glob("*/statistics/?x_bytes")
    return Counter({(it.parts[-3], it.name[:2]): int(it.read_text()) for it in counters if it.parts[-3] != "lo"})


def disk_ms() -> Counter[str]:
    lines = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    return Counter({fields[2]: int(fields[12]) for fields in lines})


def machine_ticks() -> list[int]:
    return [int(ticks) for ticks in Path("/proc/stat").read_text().split()[1:9]]
