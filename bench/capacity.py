"""Measures a bank's ceiling or its rate within a p99, and its processor time for each payment by role.

Programs take turns, and each run has a new bank on the same cores. Every proof is checked. Linux only.
A program may be followed by flags of `tallow dev`, in which {dir} is a new folder: "new=./tallow --archive=file://{dir}".
Traffic with ten or more polls for each payment is reported by the query.
"""

import argparse
import contextlib
import json
import math
import os
import re
import shlex
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import cycle, pairwise
from pathlib import Path
from typing import NamedTuple

from banks import dev_bank

PROGRESS = re.compile(r"\s*\d+ s\s+sent\s+\d+\s+cleared\s+(\d+)")
ROLES = ("curve", "signer", "gateway", "store", "sequencer")
# A bank that clears less than this share of what is offered is at its ceiling.
SATURATED = 0.93
POLLS_MANY = 10
MEDIAN = re.compile(r"p50 ([\d.]+)")
# A search moves by the first step until it has both passed and failed, and then by the second.
STEP_COARSE, STEP_FINE = 1.15, 1.05

# The first rate of each kind of traffic and name of a program.
Sides = dict[tuple[str, str], float]


class Run(NamedTuple):
    cleared: float
    p50_ms: float
    p99_ms: float
    # Microseconds for each payment, by role. The signers' computing threads count as "curve".
    cpu: dict[str, float]
    # The share of a core that the generator's busiest thread used.
    busiest: float
    # The share of all cores' time that a virtual machine's host withheld.
    stolen: float


def cpu_used(roles: dict[int, str]) -> dict[str, float]:
    """Microseconds so far by role, kernel included. Also the time, and the seconds stolen from each core."""
    used: defaultdict[str, float] = defaultdict(float, time=time.monotonic())
    used["stolen"] = int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK") / (os.cpu_count() or 1)
    for pid, role in roles.items():
        for thread in Path(f"/proc/{pid}/task").iterdir():
            try:
                name, stat = (thread / "comm").read_text().strip(), (thread / "schedstat").read_text()
            except OSError:
                continue
            is_curve = role == "signer" and name in ("compute", "background")
            used["curve" if is_curve else role] += int(stat.split()[0]) / 1000
    return used


def requests_each(traffic: str) -> float:
    """How many of the requests that are reported come with each payment."""
    polls = re.search(r"--polls[= ]([\d.]+)", traffic)
    return float(polls[1]) if polls and float(polls[1]) >= POLLS_MANY else 1


@contextlib.contextmanager
def new_bank(command: str, args: argparse.Namespace) -> Iterator[Path]:
    """Runs a bank on its cores, and gives its folder."""
    with tempfile.TemporaryDirectory(dir=args.scratch) as name, tempfile.TemporaryDirectory(dir=args.scratch) as spare:
        program, *flags = shlex.split(f"{command} {args.dev}".replace("{dir}", str(Path(spare).resolve())))
        flags += [f"--signer-threads={args.one_signer}"] if args.one_signer else []
        with dev_bank(["taskset", "-c", args.bank_cores, program, "dev", *flags], Path(name), tls=False):
            if args.one_signer:
                keep_one_signer(Path(name), args.signer_cores)
            yield Path(name)


def keep_one_signer(folder: Path, cores: str | None) -> None:
    """Stops all of a bank's signers but the first, and moves that one to its own cores if it has any."""
    nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
    first, *others = (node["pid"] for node in nodes if node["role"] == "signer")
    for pid in others:
        os.kill(pid, signal.SIGTERM)
    if cores:
        subprocess.run(["taskset", "-acp", cores, str(first)], check=True, stdout=subprocess.DEVNULL)
    time.sleep(1)


def load_command(
    mode: str, traffic: str, rate: float, seconds: int, folder: Path, args: argparse.Namespace
) -> list[str]:
    command = ["taskset", "-c", args.load_cores, args.generator, "load", mode, f"--dir={folder}", "--audit=0.01"]
    command += [f"--rate={max(1, rate / requests_each(traffic)):.0f}", f"--duration={seconds}s"]
    return [*command, f"--json={folder}/report.json", *shlex.split(traffic)]


def run(command: str, traffic: str, rate: float, args: argparse.Namespace) -> Run:
    """With --within, a run ends once over 1% of its payments are known to be late, and its waits are then infinite."""
    with new_bank(command, args) as folder:
        roles = {node["pid"]: node["role"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]}
        roles = {pid: role for pid, role in roles.items() if Path(f"/proc/{pid}").exists()}
        load = load_command("soak" if args.soak else "run", traffic, rate, args.seconds, folder, args)
        seconds: list[tuple[int, dict[str, float]]] = []
        lines, profiler, slow_seconds, is_lost = [], None, 0, False
        with subprocess.Popen(load, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as generator:
            for line in generator.stdout or []:
                lines.append(line)
                if line.startswith("waiting for a new keyset"):
                    rotate = [shlex.split(command)[0], "rotate", "seed", f"--dir={folder}"]
                    subprocess.run(rotate, check=True, capture_output=True)
                elif (progress := PROGRESS.match(line)) and len(seconds) < args.seconds - 1:
                    seconds.append((int(progress[1]), cpu_used(roles)))
                    if args.perf and not profiler:
                        record = f"perf record -q -F 2000 -p {','.join(map(str, roles))} -o"
                        profiler = subprocess.Popen([*record.split(), args.perf, "sleep", "2"])
                    median = MEDIAN.search(line)
                    slow_seconds += bool(args.within and (not median or float(median[1]) > args.within))
                    if len(seconds) > 1 and slow_seconds / 2 > args.seconds / 100 and "BROKEN" not in line:
                        is_lost = True
                        generator.kill()
                        break
        if profiler:
            profiler.wait()
        if generator.returncode and not is_lost:
            raise SystemExit("the load failed:\n" + "".join(lines[-20:]))
        tally = None if is_lost else json.loads((folder / "report.json").read_text())["tally"]
    cleared = requests_each(traffic) * statistics.mean(count for count, _ in seconds[1:])
    first, last = seconds[0][1], seconds[-1][1]
    cpu = {role: (last[role] - first[role]) / max(1, cleared * (last["time"] - first["time"])) for role in ROLES}
    stolen = (last["stolen"] - first["stolen"]) / (last["time"] - first["time"])
    if tally is None:
        return Run(cleared, math.inf, math.inf, cpu, 0, stolen)
    p99_ms = max(kind["p99_ms"] for kind in tally["latency"].values())
    return Run(cleared, tally["latency"]["payment"]["p50_ms"], p99_ms, cpu, tally["busiest"], stolen)


def ceiling(program: str, traffic: str, offered: float, args: argparse.Namespace) -> Run:
    while (result := run(program, traffic, offered, args)).cleared > SATURATED * offered:
        offered *= 1.8
    return result


@dataclass
class Search:
    """A staircase: a rate that passes is raised, and one that fails is lowered.

    One run near the limit passes or fails by chance, and a bisection would never recover from that. The staircase keeps
    crossing the limit, so each result is a rate that passed beside one step more that failed.
    """

    rate: float
    tries: list[tuple[float, bool]] = field(default_factory=list)

    def note(self, passed: bool) -> None:
        self.tries.append((self.rate, passed))
        step = STEP_FINE if len({it for _, it in self.tries}) > 1 else STEP_COARSE
        self.rate *= step if passed else 1 / step

    def results(self) -> list[float]:
        """The rates that passed at each crossing but the first, whose step was coarse. No try counts twice."""
        pairs = pairwise(enumerate(passed for _, passed in self.tries))
        passes = [one if was else other for (one, was), (other, now) in pairs if was != now][1:]
        return [self.tries[number][0] for number in sorted(set(passes))]


def search(program: str, traffic: str, so_far: Search, args: argparse.Namespace) -> str:
    """Makes the next try, and describes it."""
    rate, result = so_far.rate, run(program, traffic, so_far.rate, args)
    so_far.note(result.p99_ms <= args.within)
    if so_far.rate < 1:
        raise SystemExit(f"no rate keeps p99 within {args.within} ms")
    return f"{'passed' if so_far.tries[-1][1] else 'failed'} {thousands([rate])}: {describe([result])}"


def thousands(rates: list[float]) -> str:
    """The median, with the worst in brackets."""
    return f"{statistics.median(rates) / 1000:.1f}k" + (f" ({min(rates) / 1000:.1f})" if len(rates) > 1 else "")


def describe(runs: list[Run]) -> str:
    cpu = {role: statistics.median(it.cpu[role] for it in runs) for role in ROLES}
    return (
        thousands([it.cleared for it in runs])
        + f" p50 {statistics.median(it.p50_ms for it in runs):.1f}"
        + f" p99 {statistics.median(it.p99_ms for it in runs):.1f}"
        + f" us {sum(cpu.values()):.1f}: "
        + " ".join(f"{role[:4]} {used:.1f}" for role, used in cpu.items())
        + f" gen {max(it.busiest for it in runs):.0%} stolen {max(it.stolen for it in runs):.1%}"
    )


def processor() -> str:
    return "With IFMA" if "avx512ifma" in Path("/proc/cpuinfo").read_text() else "Without IFMA"


def add_options(parser: argparse.ArgumentParser, seconds: int) -> None:
    parser.add_argument("programs", nargs="+", metavar="[NAME=]PROGRAM", help="a build of tallow")
    parser.add_argument("--traffic", action="append", metavar="FLAGS", help="flags of `tallow load run`; may repeat")
    parser.add_argument("--generator", help="the program that makes the load (default: the last)")
    parser.add_argument("--dev", default="", metavar="FLAGS", help="flags of `tallow dev`")
    parser.add_argument(
        "--first-rate", type=float, action="append", help="where a search begins; may repeat, once for each --traffic"
    )
    parser.add_argument("--rounds", type=int, default=3, help="the fewest results for each program")
    parser.add_argument("--within", type=float, metavar="MS", help="find the highest rate with such a p99")
    parser.add_argument("--soak", action="store_true", help="respend coins, for long runs of traffic without locks")
    parser.add_argument("--seconds", type=int, default=seconds, help="the length of a run, at least 3")
    parser.add_argument("--bank-cores", default="0-7")
    parser.add_argument("--one-signer", type=int, metavar="THREADS", help="run one signer, with so many threads")
    parser.add_argument("--signer-cores", help="cores for that signer, in place of the bank's")
    parser.add_argument("--load-cores", default=f"8-{(os.cpu_count() or 9) - 1}")
    parser.add_argument("--scratch", default=".", help="where the banks' folders go, which should be a real disk")


def named_programs(args: argparse.Namespace) -> dict[str, str]:
    """The programs by name. It also settles `args.generator`."""
    named = [re.fullmatch(r"([\w.-]+)=(.+)", text) for text in args.programs]
    programs = dict((it[1], it[2]) if it else (text, text) for it, text in zip(named, args.programs, strict=True))
    args.generator = args.generator or shlex.split(list(programs.values())[-1])[0]
    return programs


def find_rates_within(programs: dict[str, str], sides: Sides, args: argparse.Namespace) -> list[str]:
    """The programs take turns at a kind of traffic until all have their results, so that all see the same host."""
    searches = {side: Search(rate) for side, rate in sides.items()}
    while unsettled := {traffic for (traffic, _), it in searches.items() if len(it.results()) < args.rounds}:
        for (traffic, name), so_far in searches.items():
            if traffic in unsettled:
                print(name, traffic, search(programs[name], traffic, so_far, args), flush=True)
    return [f"{name} {traffic} {thousands(it.results())}" for (traffic, name), it in searches.items()]


def find_ceilings(programs: dict[str, str], sides: Sides, args: argparse.Namespace) -> list[str]:
    """Or holds --rate."""
    results: dict[tuple[str, str], list[Run]] = {side: [] for side in sides}
    for _ in range(args.rounds):
        for (traffic, name), runs in results.items():
            if args.rate:
                runs.append(run(programs[name], traffic, args.rate, args))
            else:
                offered = 1.3 * runs[-1].cleared if runs else sides[traffic, name]
                runs.append(ceiling(programs[name], traffic, offered, args))
            print(name, traffic, describe(runs[-1:]), flush=True)
    return [f"{name} {traffic} {describe(runs)}" for (traffic, name), runs in results.items()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, seconds=5)
    parser.add_argument("--rate", type=float, help="hold this rate, in place of finding the ceiling")
    parser.add_argument("--perf", metavar="FILE", help="write a profile of two seconds of the last run")
    args = parser.parse_args()
    if args.seconds < 3:
        parser.error("--seconds must be at least 3")
    programs = named_programs(args)
    traffics, first_rates = args.traffic or [""], args.first_rate or [40_000]
    if len(first_rates) not in (1, len(traffics)):
        parser.error("give --first-rate once, or once for each --traffic")
    if args.within and args.rate:
        parser.error("--within searches for a rate, so it takes no --rate")
    sides = {(it, name): rate for it, rate in zip(traffics, cycle(first_rates)) for name in programs}
    summary = (find_rates_within if args.within else find_ceilings)(programs, sides, args)
    print(f"{processor()}, medians:", *summary, sep="\n")


if __name__ == "__main__":
    main()
