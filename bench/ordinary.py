#!/usr/bin/env python3
"""Times payments on kept connections with nothing wrong, on releases that take turns as the bank.

Every run has a new bank with the defaults of `tallow dev`, and the load has its defaults too. Every answer is checked.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import tempfile
from pathlib import Path

from banks import dev_bank
from one_gateway import failures, row, table


def measure(options: argparse.Namespace, bank: str, rate: int, version: str) -> tuple[float, float]:
    """Returns the median and p99, in ms."""
    with tempfile.TemporaryDirectory() as name, dev_bank([bank, "dev"], Path(name), options.tls):
        path, urls = Path(name, "report.json"), json.loads(Path(name, "cluster.json").read_text())["gateways"]
        url = ",".join(urls).replace("http:", "https:" if options.tls else "http:")
        flags = [f"--dir={name}", f"--url={url}", f"--json={path}", f"--rate={rate}", f"--duration={options.seconds}s"]
        flags += ["--http2"] * (version == "2")
        subprocess.run([options.tallow, "load", "run", *flags], check=True, capture_output=True)
        report = json.loads(path.read_text())
    if failures(report):
        raise RuntimeError(f"requests failed: {report['tally']['failures']}")
    return report["tally"]["latency"]["payment"]["p50_ms"], report["p99_ms"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tallow", help="the program that makes the load, built with --release")
    parser.add_argument("--banks", nargs="+", help="releases that take turns as the bank, in its place")
    parser.add_argument("--rates", nargs="+", type=int, default=[100, 20_000], help="payments a second")
    parser.add_argument("--http", nargs="+", choices=["1.1", "2"], default=["1.1", "2"])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    banks = options.banks or [options.tallow]
    table("Bank", "A second", "HTTP", "Median, ms", "In each run", "p99, ms", "In each run")
    for rate, version in itertools.product(options.rates, options.http):
        rounds = [[measure(options, bank, rate, version) for bank in banks] for _ in range(options.runs)]
        for bank, runs in zip(banks, zip(*rounds, strict=True), strict=True):
            cells = []
            for times in zip(*runs, strict=True):
                cells += [f"{statistics.median(times):.2f}", ", ".join(f"{time:.2f}" for time in times)]
            row(Path(bank).name, rate, version, *cells)


if __name__ == "__main__":
    main()
