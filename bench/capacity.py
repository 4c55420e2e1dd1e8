"""Measures the ceiling of a bank, and its processor time for each payment by role.

Programs take turns, and each run has a new bank on the same cores. Every proof is checked. Linux only.
A program may be followed by flags of `tallow dev`, in which {dir} is a new folder: "new=./tallow --archive=file://{dir}".
Traffic with ten or more polls for each payment is reported by the query.
"""

import argparse
import contextlib
import json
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
from pathlib import Path
from typing import NamedTuple

from banks import dev_bank

PROGRESS = re.compile(r"\s*\d+ s\s+sent\s+\d+\s+cleared\s+(\d+)")
ROLES = ("curve", "signer", "gateway", "store", "sequencer")
# A bank that clears less than this share of what is offered is at its ceiling.
SATURATED = 0.93
POLLS_MANY = 10


class Run(NamedTuple):
    cleared: float
    p50_ms: float
    p99_ms: float
    # Microseconds for each payment, by role. The signers' computing threads count as "curve".
    cpu: dict[str, float]
    # The share of a core that the generator's busiest thread used.
    busiest: float


def cpu_used(roles: dict[int, str]) -> dict[str, float]:
    """Microseconds so far by role, kernel included, and the time."""
    used: defaultdict[str, float] = defaultdict(float, time=time.monotonic())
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
    with new_bank(command, args) as folder:
        roles = {node["pid"]: node["role"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]}
        roles = {pid: role for pid, role in roles.items() if Path(f"/proc/{pid}").exists()}
        load = load_command("run", traffic, rate, args.seconds, folder, args)
        seconds: list[tuple[int, dict[str, float]]] = []
        lines, profiler = [], None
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
        if profiler:
            profiler.wait()
        if generator.returncode:
            raise SystemExit("the load failed:\n" + "".join(lines[-20:]))
        report = json.loads((folder / "report.json").read_text())
    cleared = requests_each(traffic) * statistics.mean(count for count, _ in seconds[1:])
    first, last = seconds[0][1], seconds[-1][1]
    cpu = {role: (last[role] - first[role]) / max(1, cleared * (last["time"] - first["time"])) for role in ROLES}
    tally = report["tally"]
    return Run(cleared, tally["latency"]["payment"]["p50_ms"], report["p99_ms"], cpu, tally["busiest"])


def ceiling(program: str, traffic: str, offered: float, args: argparse.Namespace) -> Run:
    while (result := run(program, traffic, offered, args)).cleared > SATURATED * offered:
        offered *= 1.8
    return result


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
        + f" gen {max(it.busiest for it in runs):.0%}"
    )


def processor() -> str:
    return "With IFMA" if "avx512ifma" in Path("/proc/cpuinfo").read_text() else "Without IFMA"


def add_options(parser: argparse.ArgumentParser, seconds: int) -> None:
    parser.add_argument("programs", nargs="+", metavar="[NAME=]PROGRAM", help="a build of tallow")
    parser.add_argument("--traffic", action="append", metavar="FLAGS", help="flags of `tallow load run`; may repeat")
    parser.add_argument("--generator", help="the program that makes the load (default: the last)")
    parser.add_argument("--dev", default="", metavar="FLAGS", help="flags of `tallow dev`")
    parser.add_argument("--first-rate", type=float, default=40_000, help="where the search begins")
    parser.add_argument("--rounds", type=int, default=3)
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, seconds=5)
    parser.add_argument("--rate", type=float, help="hold this rate, in place of finding the ceiling")
    parser.add_argument("--perf", metavar="FILE", help="write a profile of two seconds of the last run")
    args = parser.parse_args()
    if args.seconds < 3:
        parser.error("--seconds must be at least 3")
    programs = named_programs(args)
    results: dict[tuple[str, str], list[Run]] = {(it, name): [] for it in args.traffic or [""] for name in programs}
    for _ in range(args.rounds):
        for (traffic, name), runs in results.items():
            if args.rate:
                runs.append(run(programs[name], traffic, args.rate, args))
            else:
                runs.append(ceiling(programs[name], traffic, 1.3 * runs[-1].cleared if runs else args.first_rate, args))
            print(name, traffic, describe(runs[-1:]), flush=True)
    print(f"{processor()}, medians:")
    for (traffic, name), runs in results.items():
        print(name, traffic, describe(runs))


if __name__ == "__main__":
    main()
