#!/usr/bin/env python3
"""Measures what spare sequencers cost, and how soon the bank heals with them.

    python3 bench/spares.py target/release/tallow                   # two sequencers in each zone
    python3 bench/spares.py target/release/tallow --sequencers 1    # only the calm figures, to compare
    python3 bench/spares.py target/release/tallow --peak            # at half of the ceiling, on 24 cores or more

It runs the bank and the loads of lead.py, with disks in $TMPDIR. It kills the leader's zone, and 5 s later the next
leader dies, reboots or comes back empty. At last a leader is lost for good. A zone that is killed is left out of that
try's figures.
It exits with 1 if an answer is wrong, a payment fails or waits over 1 s, or the voters take over 5 s to change.
"""

import argparse
import contextlib
import shutil
import signal
import sys
import time
import urllib.request
from typing import Any

from lead import ZONES, Bank, Loads, ceiling
from slow_bank import sleep_until

CALM_SECONDS, GAP_SECONDS, TRY_SECONDS, WAIT_MAX_MS = 8, 5, 12, 1000
FATES = ["dies", "reboots", "empty", "lost"]


def metric(bank: Bank, node: str, name: str) -> float:
    with urllib.request.urlopen(f"http://127.0.0.1:{bank.ports[node] + 1}/metrics") as page:
        lines = page.read().decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"tallow_{name} "))


def power_off(bank: Bank, names: list[str]) -> None:
    bank.signal(names, signal.SIGKILL)
    for name in names:
        bank.nodes[name].wait()
        shutil.rmtree(f"{bank.memory}/{name}", ignore_errors=True)


def healing_time(bank: Bank) -> float:
    """Waits until the voters that run could lose one more and still be a majority."""
    start, running = time.monotonic(), bank.sequencers()
    while time.monotonic() < start + GAP_SECONDS:
        voting = sum(metric(bank, name, "sequencer_votes") for name in running)
        if all(2 * (voting - 1) > metric(bank, name, "sequencer_voters") for name in running):
            break
        time.sleep(0.05)
    return time.monotonic() - start


def strike(bank: Bank, fate: str, start: float) -> tuple[str, float]:
    """Plays one try. Returns the zones whose clients count, and how long the voters took to change."""
    leader = bank.leader()
    down = [leader] if fate == "lost" else [name for name in bank.in_zone(leader[0]) if "gateway" not in name]
    power_off(bank, down)
    healed_after = healing_time(bank)
    if fate == "lost":
        return ZONES, healed_after
    sleep_until(start + GAP_SECONDS)
    power_off(bank, [second := bank.leader()])
    if fate == "empty":
        shutil.rmtree(bank.folder / "data" / second)
    if fate == "dies":
        down.append(second)
    else:
        bank.start(second)
    sleep_until(start + GAP_SECONDS + 2)
    for name in down:
        bank.start(name)
    return ZONES.replace(leader[0], ""), healed_after


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tallow")
    parser.add_argument("--sequencers", type=int, choices=[1, 2], default=2, help="in each zone")
    parser.add_argument("--round-trip", type=int, nargs=1, default=[2], help="between zones, in ms")
    parser.add_argument("--rate", type=int, default=3000, help="wallet-shaped payments a second")
    parser.add_argument("--calm", action="store_true", help="strike nothing")
    parser.add_argument("--port", type=int, default=21_000, help="the first of 200")
    parser.add_argument("--peak", action="store_true", help="find the ceiling, from --rate up, and offer half of it")
    args = parser.parse_args()
    fates = [] if args.calm or args.sequencers == 1 else FATES
    with contextlib.ExitStack() as stack:
        bank = Bank(args, 0, stack, args.sequencers)
        if args.peak:
            args.rate = ceiling(bank, args.rate) / 2
            print(f"Half of the ceiling is {args.rate:.0f} payments a second.")
        loads = Loads(bank, args.rate, CALM_SECONDS + TRY_SECONDS * len(fates))
        leader, sent = bank.leader(), []
        for second in (2, CALM_SECONDS - 1):
            sleep_until(loads.start_at + second)
            sent.append(metric(bank, leader, "peer_sent_bytes_total"))
        tries = []
        for index, fate in enumerate(fates):
            sleep_until(loads.start_at + (first := CALM_SECONDS + index * TRY_SECONDS) + 0.5)
            tries.append((fate, first, *strike(bank, fate, loads.start_at + first + 0.5)))
        tallies = loads.finish()

    def figures(zones: str, first: int, count: int) -> list[Any]:
        return [tallies[zone]["seconds"][str(second)] for zone in zones for second in range(first, first + count)]

    def worst(field: str, zones: str, first: int, count: int) -> float:
        return float(max(second["latency"][field] for second in figures(zones, first, count)))

    near_first = sorted(ZONES, key=lambda zone: zone != leader[0])
    medians = "/".join(f"{worst('p50_ms', zone, 2, CALM_SECONDS - 2):.1f}" for zone in near_first)
    each = (sent[1] - sent[0]) / (args.rate * (CALM_SECONDS - 3))
    p99, holds = worst("p99_ms", ZONES, 2, CALM_SECONDS - 2), True
    print(
        f"{args.sequencers} in each zone, {args.round_trip[0]} ms apart: median {medians}, p99 {p99:.1f}, {each:.0f} B"
    )
    for fate, first, zones, healed_after in tries:
        waits = [worst("max_ms", zones, first, GAP_SECONDS - 1)]
        waits += [worst("max_ms", zones, first + GAP_SECONDS - 1, TRY_SECONDS - GAP_SECONDS + 1)]
        errors = sum(second["failed"] for second in figures(zones, first, TRY_SECONDS))
        print(f" {fate}: healed in {healed_after:.2f} s, waits {waits[0]:.0f} then {waits[1]:.0f} ms, {errors} errors")
        holds &= healed_after < GAP_SECONDS and max(waits) <= WAIT_MAX_MS and errors == 0
    return int(not holds)


if __name__ == "__main__":
    sys.exit(main())
