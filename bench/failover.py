"""Times ordinary traffic, and then what it costs payments when one node is paused or slow.

    python3 bench/failover.py target/release/tallow

It needs 8 cores and a C compiler. Every answer is checked. It prints a line for each binary and run.
"""

import argparse
import contextlib
import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from rig import Bank, Load, new_bank, sleep_until, slow_disks

ORDINARY_SECONDS = 8
PAUSES = 3
# A throttled node runs for a tenth of each period.
THROTTLE_PERIOD = 0.1
SLOW_SECONDS = 6
WORK_AROUND_SECONDS = 2
ROLES = ["signer", "store"]


def usage(bank: Bank) -> tuple[int, int]:
    """The microseconds that the bank's threads have run for, and how often they were started."""
    tasks = [task for node in bank.nodes for task in Path(f"/proc/{node['pid']}/task").iterdir()]
    figures = [(task / "schedstat").read_text().split() for task in tasks]
    return sum(int(each[0]) for each in figures) // 1000, sum(int(each[2]) for each in figures)


@contextlib.contextmanager
def paused(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def measure(args: argparse.Namespace, bank: Bank) -> str:
    seconds = 1 + ORDINARY_SECONDS + len(ROLES) * (2 * PAUSES + SLOW_SECONDS + 1) + SLOW_SECONDS + 1
    flags = ["--polls=0.2", "--http2", "--connections=24", "--streams=1024"]
    load = Load(args.load, bank, seconds, args.rate, *flags)
    load.wait()
    start = load.start()
    sleep_until(start + 1)
    before, at = usage(bank), start + 1 + ORDINARY_SECONDS
    sleep_until(at)
    micros, starts = (
        (now - then) / args.rate / ORDINARY_SECONDS for now, then in zip(usage(bank), before, strict=True)
    )
    pauses, slow = {}, {}
    for role in ROLES:
        pauses[role] = range(at, at + 2 * PAUSES, 2)
        for second, node in zip(pauses[role], bank.with_role(role), strict=True):
            sleep_until(second + 0.2)
            with paused(node["pid"]):
                sleep_until(second + 0.8)
        at += 2 * PAUSES
        sleep_until(at)
        while time.time() < at + SLOW_SECONDS:
            with paused(bank.with_role(role)[0]["pid"]):
                time.sleep(0.9 * THROTTLE_PERIOD)
            time.sleep(0.1 * THROTTLE_PERIOD)
        slow[f"{role} throttled"], at = at, at + SLOW_SECONDS + 1
    sleep_until(at)
    with slow_disks(bank, bank.with_role("sequencer")[:2], 1 << 40, 100_000):
        sleep_until(at + SLOW_SECONDS)
    slow["slow syncs"] = at
    figures = load.finish()

    def worst(field: str, span: range) -> str:
        return f"{max(figures[second]['latency'][field] for second in span):.1f}"

    def median(field: str, span: range) -> str:
        return f"{sorted(figures[second]['latency'][field] for second in span)[len(span) // 2]:.1f}"

    calm = range(start + 1, start + 1 + ORDINARY_SECONDS)
    cells = [f"{micros:.1f} us and {starts:.2f} wake-ups a payment"]
    cells += [f"p50 {median('p50_ms', calm)}, p99 {median('p99_ms', calm)}, slowest {worst('max_ms', calm)}"]
    for role, span in pauses.items():
        cells += [f"{role} paused: slowest " + ", ".join(worst("max_ms", range(at, at + 2)) for at in span)]
    for name, at in slow.items():
        cells += [f"{name}: p99 {worst('p99_ms', range(at + WORK_AROUND_SECONDS, at + SLOW_SECONDS))}"]
    return "; ".join([*cells, f"{sum(second['failed'] for second in figures.values())} failed"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tallow", nargs="+", help="binaries, which take turns")
    parser.add_argument("--load", help="the binary that makes the load [default: the first]")
    parser.add_argument("--rate", type=int, default=6000, help="wallet-shaped payments a second")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    args.load = args.load or args.tallow[0]
    for tallow in args.tallow * args.runs:
        with new_bank(tallow, []) as bank:
            print(f"{Path(tallow).name}: {measure(args, bank)}", flush=True)


if __name__ == "__main__":
    main()
