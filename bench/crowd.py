#!/usr/bin/env python3
"""Offers one gateway more phones than it can shake hands with, while merchants pay on 200 kept connections.

Each phone opens a TLS connection from an address of its own, gives up after 2 to 10 s, and tries again until 10 s have
passed. The gateway's best is what it clears just before, from phones that wait their turn. Every run has a new bank,
and the exit status is 0 only if every run met every target.

A shared machine's speed can drift by half between the two. With --control, the best is what a second gateway clears
from such phones in the same seconds and on the same cores. Each gateway then has half of those cores.

The phones and the rest of the bank need about 7 cores for each of the gateway's with P-256, and 3 with RSA.
"""

import argparse
import itertools
import math
import sys
from dataclasses import dataclass
from pathlib import Path

import one_gateway
from banks import KEYS
from one_gateway import Gateway, Load, Report, begin, cpu_seconds, failures, per_second, row, sleep_until, sockets_each

KEPT = "--rate=400 --connections=200 --threads=1 --patience=5s"
PHONES = "--phones=1 --threads=1"
# More than a thread can shake hands with.
RATE_ABOVE_BEST = {"p256": 14_000, "rsa2048": 4000, "rsa4096": 1000}
BEST_SECONDS = 5
PATIENCE_SECONDS = 10
# The last phones to arrive may be trying for twice their patience.
AFTER_SECONDS = 2 * PATIENCE_SECONDS + 4
SHARE_MIN = 0.9
P99_MS_MAX = 200
RECOVERY_SECONDS_MAX = 2


@dataclass
class Reading:
    """The gateway at one moment."""

    cpu_seconds: float
    control_cpu_seconds: float
    accepted: float
    connections: float
    is_overloaded: bool

    @staticmethod
    def take(gateway: Gateway, controls: list[Gateway]) -> "Reading":
        cpu, control_cpu = cpu_seconds(gateway.pid), sum(cpu_seconds(it.pid) for it in controls)
        accepted, connections, overloaded = gateway.metrics(
            "http_accepted_total", "http_connections", "http_overloaded"
        )
        return Reading(cpu, control_cpu, accepted, connections, overloaded > 0)


def p99_ms(report: Report, second: int) -> float:
    return float(report["tally"]["seconds"][str(second)]["latency"]["p99_ms"])


def print_seconds(readings: list[Reading], crowd: list[Report], kept: Report, probe: Report) -> None:
    print("second dialled paid failed accepted open busy% kept-p99 new-p99", file=sys.stderr)
    for second, (before, after) in enumerate(itertools.pairwise(readings)):
        cells = [per_second(crowd, field, range(second, second + 1)) for field in ("sent", "cleared", "failed")]
        cells += [after.accepted - before.accepted, after.connections, 100 * (after.cpu_seconds - before.cpu_seconds)]
        cells += [p99_ms(kept, second), p99_ms(probe, second)]
        print(*(f"{cell:7.0f}" for cell in [second, *cells]), file=sys.stderr)
    print("kept connections' failures:", kept["tally"]["failures"], file=sys.stderr)


def patient_phones(gateway: Gateway, rate: float, seconds: int) -> list[Load]:
    """Keeps a gateway busy with phones that wait their turn, beside the merchants. Their generator comes first."""
    processes, when = 2 * len(gateway.own_cores), f"--duration={seconds}s"
    flags = f"{PHONES} {when} --rate={rate / processes:.0f} --patience=1s"
    return [gateway.load(f"{KEPT} {when}"), *(gateway.load(flags, sockets=128) for _ in range(processes))]


def best_rate(gateways: list[Gateway], key: str) -> float:
    """The mean of gateways that are all kept busy."""
    rate = RATE_ABOVE_BEST[key] * len(gateways[0].own_cores) / len(gateways)
    loads = [patient_phones(gateway, rate, BEST_SECONDS) for gateway in gateways]
    begin(*itertools.chain(*loads))
    reports = [report for each in loads for report in [load.report() for load in each][1:]]
    return per_second(reports, "cleared", range(1, BEST_SECONDS)) / len(gateways)


def recovery_seconds(crowd: list[Report], probe: Report, best: float, last: int) -> float:
    """From the last second in which the crowd ended attempts at half the best rate, until new phones stay prompt."""

    def is_busy(second: int) -> bool:
        return sum(per_second(crowd, field, range(second, second + 1)) for field in ("cleared", "failed")) >= best / 2

    def is_slow(second: int) -> bool:
        return p99_ms(probe, second) >= P99_MS_MAX

    ended, calm = (max(filter(test, range(last)), default=0) for test in (is_busy, is_slow))
    return math.inf if calm == last - 1 else max(0.0, calm - ended)


def measure(options: argparse.Namespace, gateway: Gateway, key: str, times: float, leave: str) -> list[object]:
    """Returns the cells of one row. The last names the targets that were missed."""
    controls, seconds = [gateway.control()] if options.control else [], options.seconds
    best = best_rate([gateway, *controls], key)
    rate = times * best
    # A phone that vanishes takes the generator two descriptors while it calls, and may leave one open for good.
    sockets = rate * (2 * PATIENCE_SECONDS + seconds / 2 if leave == "vanish" else PATIENCE_SECONDS)
    processes = max(2 * options.threads, math.ceil(sockets / sockets_each()))
    flags = f"{PHONES} --patience={PATIENCE_SECONDS}s --phones-leave={leave}"
    flags += f" --phones-stay={seconds + AFTER_SECONDS + 1}s"
    flags += f" --rate={rate / processes:.0f} --duration={seconds}s"
    crowd = [gateway.load(flags, is_nice=True) for _ in range(processes)]
    throughout = f"--duration={seconds + AFTER_SECONDS}s"
    kept, probe = gateway.load(f"{KEPT} {throughout}"), gateway.load(f"{PHONES} --rate=50 --patience=5s {throughout}")
    control_loads = [load for it in controls for load in patient_phones(it, 1.7 * best, seconds + AFTER_SECONDS)]
    start = begin(kept, probe, *crowd, *control_loads)
    storm, readings = range(2, seconds), []
    for second in range(seconds + AFTER_SECONDS + 1):
        sleep_until(start + second)
        readings.append(Reading.take(gateway, controls))
    first, last = readings[storm.start], readings[storm.stop]
    busy, accepted = (last.cpu_seconds - first.cpu_seconds) / len(storm), (last.accepted - first.accepted) / len(storm)
    reports, merchants, probed = [load.report() for load in crowd], kept.report(), probe.report()
    if options.verbose:
        print_seconds(readings, reports, merchants, probed)

    if controls:
        cleared = per_second([load.report() for load in control_loads][1:], "cleared", storm)
        # If the control had less of the cores, its best is what it would have cleared with as much.
        best = cleared * max(1, busy * len(storm) / (last.control_cpu_seconds - first.control_cpu_seconds))
    paid, dialled = (per_second(reports, field, storm) for field in ("cleared", "sent"))
    worst = min(per_second(reports, "cleared", range(second, second + 1)) for second in storm)
    recovery = recovery_seconds(reports, probed, best, seconds + AFTER_SECONDS)
    targets = {
        "overloaded": dialled > best,
        "paid": paid >= SHARE_MIN * best,
        "kept": failures(merchants) == 0 and merchants["p99_ms"] < P99_MS_MAX,
        "recovery": recovery <= RECOVERY_SECONDS_MAX,
        "shown": last.is_overloaded,
    }
    missed = ", ".join(name for name, is_met in targets.items() if not is_met)
    shares = [f"{dialled / best:.1f}", 100 * paid / best, 100 * worst / best, 100 * busy / len(gateway.own_cores)]
    shares.append(100 * paid / max(accepted, 1))
    return [
        best,
        *shares,
        merchants["p99_ms"],
        failures(merchants),
        recovery,
        one_gateway.memory_mib(gateway.pid),
        missed,
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    one_gateway.add_options(parser)
    parser.add_argument("--keys", nargs="+", choices=KEYS, default=["p256", "rsa2048"])
    parser.add_argument("--times", nargs="+", type=float, default=[1.3, 3, 10], help="new phones, over the best rate")
    parser.add_argument("--leave", nargs="+", choices=["close", "vanish"], default=["close", "vanish"])
    parser.add_argument("--seconds", type=int, default=15, help="how long new phones keep coming")
    parser.add_argument("--control", action="store_true", help="measure the best at the same time, on the same cores")
    parser.add_argument("--verbose", action="store_true", help="also print each second of each run")
    options = parser.parse_args()
    results = ["Best/s", "Dialled, times", "Paid, %", "Worst second, %", "Busy, %", "Paid of accepted, %"]
    results += ["Kept p99, ms", "Kept failed", "Recovery, s"]
    one_gateway.table("Bank", "Key", "Times", "Leave", *results, "MiB", "Missed")
    misses, banks = 0, options.banks or [options.tallow]
    for key, times, leave, _, bank in itertools.product(
        options.keys, options.times, options.leave, range(options.runs), banks
    ):
        with one_gateway.gateway(options, bank, key) as gateway:
            cells = measure(options, gateway, key, times, leave)
        row(Path(bank).name, key, str(times), leave, *cells)
        misses += bool(cells[-1])
    return int(misses > 0)


if __name__ == "__main__":
    sys.exit(main())
