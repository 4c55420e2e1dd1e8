#!/usr/bin/env python3
"""Finds the rate at which each program keeps p99 within 50 ms through long runs. It needs Linux.

A search with short tries gives each program its first rate. Then the programs take turns, each run on a new bank,
until each has passed three. A run that fails lowers the rate, and one that passes easily raises it. Every run is
printed, and every signature is checked. Programs and traffic are given as for capacity.py.
"""

import argparse
import json
import math
import re
import subprocess
from dataclasses import dataclass, field

from capacity import add_options, load_command, named_programs, new_bank, processor, requests_each, thousands

P99_MS_MAX = 50
P99_MS_EASY = 42
STEP = 1.06
MEDIAN_OF_A_SECOND = re.compile(r"\s*\d+ s\s+sent .* p50 ([\d.]+)")


@dataclass
class Series:
    """The runs of one program under one kind of traffic. Each is a rate and its p99."""

    program: str
    traffic: str
    rate: float
    runs: list[tuple[float, float]] = field(default_factory=list)

    def passed(self) -> list[float]:
        return [rate for rate, p99 in self.runs if p99 <= P99_MS_MAX]

    def search(self, args: argparse.Namespace) -> None:
        with new_bank(self.program, args) as folder:
            command = load_command("search", self.traffic, self.rate, 3, folder, args)
            subprocess.run(command, check=True, capture_output=True)
            best = json.loads((folder / "report.json").read_text())["best"]["rate"]
        # A long run meets merges and slow spells that a short try misses.
        self.rate = best * requests_each(self.traffic) / STEP

    def step(self, args: argparse.Namespace) -> None:
        p99 = self.hold(args)
        self.runs.append((self.rate, p99))
        if p99 > P99_MS_MAX:
            self.rate /= STEP
        elif p99 <= P99_MS_EASY:
            self.rate *= STEP

    def hold(self, args: argparse.Namespace) -> float:
        """The p99 of the slowest kind of request, or infinity if the run was ended once it could not pass."""
        # A soak respends its coins, so it starts at once. It would have to buy locked ones while the clock runs.
        mode = "run" if re.search("invoice|locked|peak|uneven", self.traffic) else "soak"
        with new_bank(self.program, args) as folder:
            command = load_command(mode, self.traffic, self.rate, args.seconds, folder, args)
            lines, slow_seconds = [], 0
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as generator:
                for line in generator.stdout or []:
                    lines.append(line)
                    median = MEDIAN_OF_A_SECOND.match(line)
                    slow_seconds += bool(median and float(median[1]) > P99_MS_MAX)
                    if median and slow_seconds / 2 > args.seconds / 100 and "BROKEN" not in line:
                        generator.kill()
                        return math.inf
            if generator.returncode:
                raise SystemExit("the load failed:\n" + "".join(lines[-20:]))
            kinds = json.loads((folder / "report.json").read_text())["tally"]["latency"]
        return float(max(kind["p99_ms"] for kind in kinds.values()))

    def __str__(self) -> str:
        runs = ", ".join(f"{rate / 1000:.1f}k {p99:.0f} ms" for rate, p99 in self.runs)
        return f"{thousands(self.passed() or [0])} from {runs}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, seconds=60)
    args = parser.parse_args()
    programs = named_programs(args)
    print(processor())
    for traffic in args.traffic or [""]:
        sides = {name: Series(program, traffic, args.first_rate) for name, program in programs.items()}
        for series in sides.values():
            series.search(args)
        while unsettled := [name for name, series in sides.items() if len(series.passed()) < args.rounds]:
            for name in unsettled:
                sides[name].step(args)
                print(name, traffic, sides[name], flush=True)


if __name__ == "__main__":
    main()
