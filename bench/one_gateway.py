"""A bank on loopback whose first gateway has cores of its own, and the load generators that call on it."""

import argparse
import contextlib
import json
import os
import re
import resource
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from banks import dev_bank, wait_until_ready

Report = dict[str, Any]
# The load generator keeps this many descriptors back, and a few for each thread.
SPARE_FILES = 310


def cores(text: str) -> list[int]:
    """Reads a list such as 0-5,7."""
    ranges = (part.partition("-") for part in text.split(","))
    return [core for first, _, last in ranges for core in range(int(first), int(last or first) + 1)]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("tallow", help="the program, built with --release")
    parser.add_argument("--banks", nargs="+", default=[], help="releases that take turns as the bank, in its place")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1, help="the gateway's threads")
    parser.add_argument("--gateway-cores", type=int, help="how many cores they have [default: one each]")
    parser.add_argument(
        "--cores", type=cores, default=sorted(os.sched_getaffinity(0)), help="the gateway takes the last"
    )


def pin(pid: int, allowed: list[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), allowed)


def cpu_seconds(pid: int) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in Path(f"/proc/{pid}/task").iterdir()) / 1e9


def memory_mib(pid: int, field: str = "VmHWM") -> float:
    return int(re.findall(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024


def sleep_until(when: float) -> None:
    time.sleep(max(0, when - time.time()))


@dataclass
class Load:
    process: subprocess.Popen[str]
    path: Path

    def report(self) -> Report:
        """Waits for the end. Requests may go unanswered, but no answer may be wrong."""
        said = self.process.communicate()[0]
        if not self.path.exists() or not self.path.read_text():
            raise RuntimeError(said.strip())
        report: Report = json.loads(self.path.read_text())
        if report["tally"]["broken"]:
            raise RuntimeError(said.strip())
        return report


def begin(*loads: Load) -> int:
    """Starts the generators together once all have their coins, and returns when their timed phase begins."""
    for load in loads:
        wait_until_ready(load.process)
    start = int(time.time()) + 2
    for load in loads:
        print(start, file=load.process.stdin, flush=True)
    return start


@dataclass
class Gateway:
    tallow: str
    folder: Path
    url: str
    pid: int
    metrics_url: str
    own_cores: list[int]
    stack: contextlib.ExitStack
    loads: int = 0

    @staticmethod
    def find(
        tallow: str, folder: Path, index: int, tls: bool, own: list[int], stack: contextlib.ExitStack
    ) -> "Gateway":
        """Takes a gateway of the bank in `folder`, and holds it to the cores `own`."""
        cluster = json.loads((folder / "cluster.json").read_text())
        node = next(node for node in cluster["nodes"] if node["name"] == f"{'abc'[index]}-gateway")
        pin(node["pid"], own)
        url = cluster["gateways"][index].replace("http:", "https:" if tls else "http:")
        return Gateway(tallow, folder, url, node["pid"], node["metrics_url"], own, stack)

    def metrics(self, *names: str) -> list[float]:
        with urllib.request.urlopen(self.metrics_url, timeout=30) as reply:
            page = reply.read().decode()
        return [sum(map(float, re.findall(rf"^tallow_{it}(?:{{.*}})? (\S+)", page, re.MULTILINE))) for it in names]

    def metric(self, name: str) -> float:
        return self.metrics(name)[0]

    def control(self) -> "Gateway":
        """Moves the bank's second gateway to this one's cores. Each worker shares a core with its counterpart."""
        other = Gateway.find(self.tallow, self.folder, 1, self.url.startswith("https"), self.own_cores, self.stack)
        for task in (task for it in (self, other) for task in Path(f"/proc/{it.pid}/task").iterdir()):
            if (name := (task / "comm").read_text()).startswith("http-"):
                index = int(name.removeprefix("http-")) % len(self.own_cores)
                os.sched_setaffinity(int(task.name), [self.own_cores[index]])
        return other

    def load(self, flags: str, sockets: int | None = None, url: str | None = None, is_nice: bool = False) -> Load:
        """Prepares `tallow load run`. With `sockets`, no more phones than that call at once.

        One that `is_nice` gives way to the rest of the bank, whose cores it shares.
        """
        self.loads += 1
        path = self.folder / f"load-{self.pid}-{self.loads}.json"
        where = [f"--dir={self.folder}", f"--url={url or self.url}", f"--json={path}"]
        command = [self.tallow, "load", "run", "--wait", *where, *flags.split()]
        if sockets:
            command = ["prlimit", f"--nofile={sockets + SPARE_FILES}", *command]
        if is_nice:
            command = ["chrt", "--idle", "0", *command]
        pipe = subprocess.PIPE
        process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return Load(process, path)


def sockets_each() -> int:
    """How many sockets one generator can hold."""
    return min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 20_000) - SPARE_FILES


@contextlib.contextmanager
def gateway(options: argparse.Namespace, bank: str, key: str | None) -> Iterator[Gateway]:
    """Runs a new bank with the program `bank`. Without a `key` its gateways speak plain HTTP."""
    count = options.gateway_cores or options.threads
    others, own = options.cores[:-count], options.cores[-count:]
    os.sched_setaffinity(0, others)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        command = [bank, "dev", f"--gateway-threads={options.threads}", "--signer-threads=2"]
        stack.enter_context(dev_bank(command, folder, key is not None, key=key or "p256"))
        yield Gateway.find(options.tallow, folder, 0, key is not None, own, stack)


def per_second(reports: list[Report], field: str, seconds: range) -> float:
    """The mean of a count over these seconds of the timed phase, for all the generators together."""
    counts = (report["tally"]["seconds"].get(str(second), {}).get(field, 0) for report in reports for second in seconds)
    return float(sum(counts)) / len(seconds)


def failures(report: Report) -> int:
    return int(sum(report["tally"]["failures"].values()))


def table(*columns: str) -> None:
    row(*columns)
    print("|---" * len(columns) + "|", flush=True)


def row(*cells: object) -> None:
    print(
        "| " + " | ".join(f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in cells) + " |", flush=True
    )
