#!/usr/bin/env python3
"""Finds the rate at which each release keeps p99 within 50 ms in several long runs in a row. It needs Linux.

Each CASE is flags of `tallow load`, such as "--shape=wallet --http2". A search with short tries gives each release its
first rate. Then the releases take turns, each run on a new bank, and a run that fails lowers that release's rate and
begins its count again. Every run is reported, and every answer is checked.
"""

import argparse
import json
import shlex
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from banks import dev_bank
from one_gateway import row, table

P99_MAX_MS = 50
STEP_DOWN = 0.94


@dataclass
class Release:
    command: str
    rate: int = 0
    passes: list[float] = field(default_factory=list)
    earlier: list[str] = field(default_factory=list)

    def note(self, p99: float) -> None:
        if p99 <= P99_MAX_MS:
            self.passes.append(p99)
        else:
            self.earlier.append(f"{self.rate:,}: {listed([*self.passes, p99])}")
            self.rate, self.passes = int(self.rate * STEP_DOWN), []


def listed(times: list[float]) -> str:
    return ", ".join(f"{time:.0f}" for time in times)


def load(options: argparse.Namespace, release: Release, arguments: str) -> dict[str, Any]:
    """Runs `tallow load` against a new bank, and returns its report."""
    program, *flags = shlex.split(release.command)
    # The working directory is on a real disk, which the system's temporary folder may not be.
    with tempfile.TemporaryDirectory(dir=".") as name:
        folder = Path(name).resolve()
        with dev_bank(["taskset", "-c", options.bank_cores, program, "dev", *flags], folder, tls=False):
            command = ["taskset", "-c", options.load_cores, options.tallow, "load", *shlex.split(arguments)]
            command += [f"--dir={folder}", f"--json={folder}/report.json", "--audit=0.01"]
            done = subprocess.run(command, capture_output=True, text=True)
            if done.returncode:
                raise RuntimeError(f"{shlex.join(command)}\n{done.stdout}{done.stderr[-2000:]}")
        return dict(json.loads((folder / "report.json").read_text()))


def compare(options: argparse.Namespace, case: str) -> None:
    releases = [Release(command) for command in options.banks or [options.tallow]]
    for release in releases:
        found = load(options, release, f"search --rate={options.start} --duration=5s {case}")
        release.rate = found["best"]["rate"]
    while unsettled := [release for release in releases if len(release.passes) < options.runs]:
        for release in unsettled:
            p99 = load(options, release, f"run --rate={release.rate} --duration={options.seconds}s {case}")["p99_ms"]
            print(f"{case} {release.command} {release.rate}/s: p99 {p99:.0f} ms", file=sys.stderr, flush=True)
            release.note(p99)
    for release in releases:
        ratio = f"{release.rate / releases[0].rate:.2f}"
        cells = [f"{release.rate:,}", ratio, listed(release.passes), "; ".join(release.earlier)]
        row(case, Path(release.command).name, *cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tallow", help="the program that makes the load, built with --release")
    parser.add_argument("--banks", nargs="+", help="releases that take turns, each with any flags of `tallow dev`")
    parser.add_argument("--case", action="append", dest="cases", help="may be repeated; write it as --case=FLAGS")
    parser.add_argument("--bank-cores", default="0-7", help="a list for taskset")
    parser.add_argument("--load-cores", default="8-31", help="a list for taskset")
    parser.add_argument("--start", type=int, default=10_000, help="the search's first rate")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=60)
    options = parser.parse_args()
    table("Case", "Bank", "A second", "Ratio", "p99 of each run, ms", "Rates that failed")
    for case in options.cases or [""]:
        compare(options, case)


if __name__ == "__main__":
    main()
