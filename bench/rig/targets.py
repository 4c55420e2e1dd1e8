#!/usr/bin/env python3
"""Plays the bank's five targets for faults, noise and overload, and prints each result beside its target.

    sudo bench/rig/targets.py target/release/tallow

It measures what two zones can clear, and sets each load from that. Zone faults and noise run on rig.py, and starved
parts on starve.py. Runs share the cores of its affinity mask, with 16 for each of the first kind and 8 for each of the
second. On 32 cores it takes about half an hour. The exit status is 0 only if every run met every target.
"""

import argparse
import json
import os
import queue
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
RIG_CORES, STARVE_CORES = 16, 8
PARTS = ["gateway", "signer", "store", "sequencer", "log-disk", "store-disk", "link"]
# The first offer that should overload two zones. It is raised until they clear less than this share of it.
FIRST_OFFER, OVERLOADED_SHARE = 12_000, 0.9
# The usual p99 is back when it is within this, or twice what it was.
P99_MS = 50


@dataclass
class Result:
    case: str
    target: str
    measured: str
    is_met: bool


@dataclass
class Player:
    """Plays one run of a case on some cores, and keeps what it printed."""

    args: argparse.Namespace
    name: str
    cores: list[int]

    def play(self, *command: str | Path) -> str:
        figures, log = (self.args.keep / f"{self.name}.{it}" for it in ("json", "txt"))
        figures.write_text("")
        with log.open("w") as file:
            pinned = ["taskset", "-c", ",".join(map(str, self.cores)), *command, f"--json={figures}"]
            subprocess.run(pinned, stdout=file, stderr=file, check=False)
        if not figures.read_text():
            raise RuntimeError(f"{self.name} gave no result: {log.read_text()[-300:]}")
        return str(figures.read_text())

    def rig(self, rate: float, script: str) -> dict[str, Any]:
        flags = [f"--rate={rate:.0f}", f"--seed={self.name}", "--seconds"]
        text = self.play(sys.executable, HERE / "rig.py", self.args.tallow, *flags, *script.split())
        report: dict[str, Any] = json.loads(text)
        if report["faults"]:
            raise RuntimeError(f"{self.name}: {'; '.join(report['faults'])}")
        return report


def find_ceiling(player: Player) -> float:
    offer = float(FIRST_OFFER)
    while (cleared := float(player.rig(offer, "2:kill=G- 4")["phases"][1]["cleared"])) > OVERLOADED_SHARE * offer:
        offer *= 1.3
    return cleared


def zone_faults(ceiling: float, player: Player) -> list[Result]:
    report = player.rig(0.8 * ceiling, "")
    longest = max(phase["longest"] for phase in report["phases"][1:])
    # A struck zone's connections fail. Any answer but the right one counts, whichever zone gave it.
    errors = sum(count for text, count in report["failures"].items() if "HTTP" in text)
    case = "Five zone faults at 80%: longest wait, and errors"
    return [Result(case, "500 ms, 0", f"{longest:.0f} ms, {errors}", longest <= 500 and not errors)]


def zone_down(ceiling: float, player: Player) -> list[Result]:
    _, _, quiet, noisy = (it["p99"] for it in player.rig(0.75 * ceiling, "2 1:power=L- 6 8:noise=10")["phases"])
    return [
        Result("A zone down and 10% noise, at 75%: p99", "98 ms", f"{noisy:.0f} ms", noisy <= 98),
        Result("The same with no noise, from 1 s after the loss", "50 ms", f"{quiet:.0f} ms", quiet <= P99_MS),
    ]


def collapse(ceiling: float, player: Player) -> list[Result]:
    """Two fronts of six carry 75% of what they can, and are frozen half of the time for 5 s."""
    phases = player.rig(0.75 * ceiling / 2, "1 1:kill=c-+front2 3 5:noise=50 5:noise=0 5")["phases"]
    usual, after = phases[2]["p99"], phases[5]["p99"]
    case = "From 5 s after a collapse: p99, and the usual"
    return [Result(case, "50 ms, or twice", f"{after:.0f} ms, {usual:.0f}", after <= max(P99_MS, 2 * usual))]


def starved(part: str, player: Player) -> list[Result]:
    flags = [f"--part={part}", "--runs=1", f"--seconds={player.args.seconds}", "--verbose"]
    lines = player.play("unshare", "--net", sys.executable, HERE.parent / "starve.py", player.args.tallow, *flags)
    results = []
    for burst in map(json.loads, lines.splitlines()):
        case = f"Starved {part} at {burst['times']} times: share of its best, and recovery"
        is_met = burst["share"] >= 0.9 and burst["recovery"] <= 5
        results.append(Result(case, "90%, 5 s", f"{burst['share']:.0%}, {burst['recovery']} s", is_met))
    return results


def play_all(args: argparse.Namespace, size: int, cases: Sequence[tuple[str, Callable[[Player], Any]]]) -> list[Any]:
    """Plays named cases side by side, each on so many cores. One that gives no figures yields its error."""
    cores, free = sorted(os.sched_getaffinity(0)), queue.Queue[list[int]]()
    for first in range(0, max(len(cores) - size, 0) + 1, size):
        free.put(cores[first : first + size])

    def play(name: str, case: Callable[[Player], object]) -> object:
        player = Player(args, name, free.get())
        try:
            return case(player)
        except RuntimeError as error:
            return error
        finally:
            free.put(player.cores)

    with ThreadPoolExecutor(free.qsize()) as pool:
        return list(pool.map(lambda it: play(*it), cases))


def measure(args: argparse.Namespace) -> int:
    outcomes = []
    if args.only != "starved":
        ceilings = play_all(args, RIG_CORES, [(f"ceiling-{run}", find_ceiling) for run in range(2)])
        for error in (it for it in ceilings if isinstance(it, RuntimeError)):
            raise error
        print("Two zones clear", " and ".join(f"{it:,.0f}" for it in ceilings), "payments a second.\n")
        ceiling = sum(ceilings) / len(ceilings)
        cases = [(it.__name__, partial(it, ceiling)) for it in (zone_faults, zone_down, collapse)]
        outcomes += play_all(args, RIG_CORES, [(f"{name}-{n}", it) for name, it in cases for n in range(args.runs)])
    if args.only != "rig":
        cases = [(part, partial(starved, part)) for part in args.part]
        outcomes += play_all(args, STARVE_CORES, [(f"{name}-{n}", it) for name, it in cases for n in range(args.runs)])
    rows: dict[tuple[str, str], list[Result]] = {}
    for result in (result for it in outcomes if isinstance(it, list) for result in it):
        rows.setdefault((result.case, result.target), []).append(result)
    print("| Case | Target | Each run | Met |\n|---|---|---|---|")
    for (case, target), runs in rows.items():
        met = f"{sum(it.is_met for it in runs)} of {args.runs}"
        print(f"| {case} | {target} | {'; '.join(it.measured for it in runs)} | {met} |")
    errors = [it for it in outcomes if isinstance(it, RuntimeError)]
    print(*errors, sep="\n")
    return int(bool(errors) or not all(it.is_met for runs in rows.values() for it in runs))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tallow", type=lambda it: Path(it).resolve(), help="the program")
    parser.add_argument("--runs", type=int, default=3, help="of each case [default: %(default)s]")
    parser.add_argument("--seconds", type=int, default=60, help="of each overload [default: %(default)s]")
    parser.add_argument("--only", choices=["rig", "starved"], help="play one kind of case")
    parser.add_argument("--part", nargs="+", choices=PARTS, default=PARTS, help="the parts to starve")
    parser.add_argument("--keep", type=lambda it: Path(it).resolve(), help="a folder for each run's output")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        args.keep = args.keep or Path(scratch)
        args.keep.mkdir(parents=True, exist_ok=True)
        return measure(args)


if __name__ == "__main__":
    sys.exit(main())
