"""Measures a whole bank on some of this machine's cores, with the load generator on others. It needs Linux.

Each CASE is the arguments of one `tallow load`, such as "run --rate 50000" or "search --shape wallet", and gets a new
bank. A run also reports each role's CPU time for a payment. The case "idle" reports the CPU time of a bank at rest,
"operations" runs the example of that name, and "commands" times a wallet's and an operator's commands.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from banks import cdk_mintd, dev_bank

PROGRESS = re.compile(r"\s*\d+ s\s+sent\s+\d+\s+cleared\s+(\d+)")
SUMMARY = ("cleared", "payment", "send delay", "checked", " ", "|")
IDLE_SECONDS = 5


def cpu_micros(folder: Path) -> Counter[str]:
    """Returns each role's CPU time so far, with the signers' cryptography apart."""
    total: Counter[str] = Counter()
    for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            computes = node["role"] == "signer" and (thread / "comm").read_text() == "compute\n"
            nanoseconds = int((thread / "schedstat").read_text().split()[0])
            total["cryptography" if computes else node["role"]] += nanoseconds // 1000
    return total


def print_cpu(title: str, used: Counter[str], divisor: float) -> None:
    roles = ", ".join(f"{role} {micros / divisor:.1f}" for role, micros in sorted(used.items()))
    print(f"{title:11} {used.total() / divisor:.1f}: {roles}")


def measure_idle(folder: Path) -> None:
    # A new bank first fills its spare log files.
    time.sleep(IDLE_SECONDS)
    before = cpu_micros(folder)
    time.sleep(IDLE_SECONDS)
    print_cpu("CPU ms/s", cpu_micros(folder) - before, 1000 * IDLE_SECONDS)


def measure_commands(tallow: list[str], folder: Path) -> None:
    def run(title: str, *arguments: str, given: str = "") -> str:
        began = time.monotonic()
        done = subprocess.run([*tallow, *arguments], input=given, check=True, capture_output=True, text=True)
        print(f"{title:24} {1000 * (time.monotonic() - began):.0f} ms")
        return done.stdout.strip()

    url = "--url=" + json.loads((folder / "cluster.json").read_text())["gateways"][0]
    bank, wallet, restored = f"--dir={folder}", f"--wallet={folder}/wallet", f"--wallet={folder}/restored"
    words = run("wallet init", "wallet", wallet, "init", url)
    run("wallet receive", "wallet", wallet, "receive", run("issue", "issue", bank, "1000"))
    run("wallet send", "wallet", wallet, "send", "100", f"--order={time.time_ns()}")
    run("wallet balance", "wallet", wallet, "balance")
    run("wallet restore", "wallet", restored, "restore", url, "-", given=words)
    run("audit, new bank", "audit", bank)
    run("(a million payments)", "load", "run", bank, "--rate=100000", "--duration=10s", "--audit=0.01")
    run("audit, a million later", "audit", bank)


def measure(command: list[str], cpu_of: Path | None = None) -> bool:
    """Prints one case's results, and returns whether every check passed."""
    samples: list[tuple[int, Counter[str]]] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as generator:
        lines = []
        for line in generator.stdout or []:
            if not (progress := PROGRESS.match(line)):
                lines.append(line)
            elif cpu_of:
                samples.append((int(progress[1]), cpu_micros(cpu_of)))
    passed = generator.returncode == 0
    print(*(line for line in lines if line.startswith(SUMMARY) or not passed), sep="", end="")
    # The first and the last second are partly idle.
    if cleared := sum(count for count, _ in samples[1:-1]):
        print_cpu("CPU µs", samples[-2][1] - samples[0][1], cleared)
    return passed


def run_case(case: str, folder: Path, args: argparse.Namespace) -> bool:
    on_bank_cores, on_load_cores = (["taskset", "-c", cores] for cores in (args.bank_cores, args.load_cores))
    load = [*on_load_cores, args.load, "load", *shlex.split(case)]
    if args.cdk_mintd:
        with cdk_mintd([*on_bank_cores, args.cdk_mintd], folder) as url:
            return measure([*load, f"--url={url}", "--quote"])
    with dev_bank([*on_bank_cores, args.bank, "dev", *shlex.split(args.dev)], folder, args.tls):
        if case == "idle":
            measure_idle(folder)
            return True
        if case == "commands":
            measure_commands([*on_load_cores, args.load], folder)
            return True
        if case == "operations":
            return measure([*on_load_cores, str(Path(args.load).parent / "examples/operations"), str(folder)])
        return measure([*load, f"--dir={folder}"], folder if case.startswith("run") else None)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--bank", default="target/release/tallow", help="the bank's binary")
    parser.add_argument("--load", default="target/release/tallow", help="the load generator's binary")
    parser.add_argument("--bank-cores", default="0-23", help="a list for taskset")
    parser.add_argument("--load-cores", default="24-31", help="a list for taskset")
    parser.add_argument("--dev", default="", help="more arguments for `tallow dev`")
    parser.add_argument("--tls", action="store_true", help="have the gateways serve TLS; this needs openssl")
    parser.add_argument("--cdk-mintd", metavar="BINARY", help="measure this mint in place of the bank")
    args = parser.parse_args()
    passed = True
    for case in args.cases:
        print(f"== {case} (load average {os.getloadavg()[0]:.0f})", flush=True)
        # The working directory is on a real disk, which the system's temporary folder may not be.
        with tempfile.TemporaryDirectory(dir=".") as folder:
            passed &= run_case(case, Path(folder).resolve(), args)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
