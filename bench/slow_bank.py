"""A bank on five cores, and load generators on the rest, for the benchmarks that slow its parts down."""

import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from banks import wait_until_ready

# A generator opens its connections in the second before it starts.
START_SECONDS = 3
SWAPS_CLEARED = re.compile(r'^tallow_gateway_responses_total\{(?=.*"swap")(?=.*"200").*\} (\S+)$', re.MULTILINE)


def pin(pid: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)


@dataclass
class Bank:
    folder: Path
    nodes: list[dict[str, Any]]
    cores: list[int]

    def with_role(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.nodes if node["role"] == role]

    def cleared(self) -> float:
        total = 0.0
        for node in self.with_role("gateway"):
            with urllib.request.urlopen(node["metrics_url"]) as response:
                total += sum(map(float, SWAPS_CLEARED.findall(response.read().decode())))
        return total


@contextlib.contextmanager
def new_bank(tallow: str, flags: list[str]) -> Iterator[Bank]:
    """Runs a bank on the first five cores that this process may use. Its disks can be made slow."""
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name, "bank")
        library = f"{name}/slow_disk.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_disk.c")], check=True)
        command = ["taskset", "-c", ",".join(map(str, cores[:5])), tallow, "dev", f"--dir={folder}", "--port=0"]
        command += ["--no-restart", "--gateway-threads=1", "--signer-threads=1", *flags]
        env = {**os.environ, "LD_PRELOAD": library, "SLOW_DISK": str(folder)}
        with subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                while not (folder / "cluster.json").exists():
                    if process.poll() is not None:
                        raise RuntimeError("the bank did not start")
                    time.sleep(0.05)
                yield Bank(folder, json.loads((folder / "cluster.json").read_text())["nodes"], cores)
            finally:
                process.terminate()


@contextlib.contextmanager
def slow_disks(bank: Bank, nodes: list[dict[str, Any]], bytes_per_second: int, sync_micros: int) -> Iterator[None]:
    files = [bank.folder / str(node["pid"]) for node in nodes]
    for file in files:
        file.write_text(f"{bytes_per_second} {sync_micros}")
    try:
        yield
    finally:
        for file in files:
            file.unlink()


class Load:
    """One run of the load generator, on the cores that the bank does not use. It prepares, and waits to be started."""

    def __init__(self, tallow: str, bank: Bank, seconds: int, rate: float, *flags: str) -> None:
        self.start_at = 0
        self.report = bank.folder / f"load-{time.time_ns()}.json"
        command = ["taskset", "-c", ",".join(map(str, bank.cores[5:])), tallow, "load", "run", f"--dir={bank.folder}"]
        command += ["--shape=wallet", "--audit=0.01", "--hedge-after=1h", f"--json={self.report}"]
        command += [f"--rate={rate:.0f}", f"--duration={seconds}s", "--wait", *flags]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True)

    def wait(self) -> None:
        """Waits until it has prepared."""
        wait_until_ready(self.process)

    def start(self, at: int | None = None) -> int:
        """Starts it at a Unix time, or else as soon as it can, and returns that time."""
        self.start_at = at or int(time.time()) + START_SECONDS
        print(self.start_at, file=self.process.stdin, flush=True)
        return self.start_at

    def finish(self) -> dict[int, Any]:
        """The figures of each second, by its Unix time."""
        output = self.process.communicate()[0]
        if "BROKEN" in output or not self.report.stat().st_size:
            raise RuntimeError(output)
        seconds = json.loads(self.report.read_text())["tally"]["seconds"]
        return {self.start_at + int(second): figures for second, figures in seconds.items()}


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
