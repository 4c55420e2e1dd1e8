"""Starves one part of a bank until it is the limit, and offers three and ten times that limit.

    unshare --net python3 bench/starve.py target/release/tallow

It needs root, 8 cores, `tc` and a C compiler. A steady load of half the limit runs throughout, and bursts come on top.
Every answer is checked, and only those that reach a client count. It prints a row for each run, and exits with 0
only if all met every target.
"""

import argparse
import contextlib
import json
import math
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from slow_bank import Bank, Load, new_bank, pin, sleep_until, slow_disks

SHARE_MIN = 0.9
PAUSE_MAX = 1.0
RECOVERY_MAX = 2
LEAD_SECONDS = 8
CALM_SECONDS = 9
# Few enough that none is shed, and enough to keep a starved bank full.
IN_FLIGHT = 1536
STREAMS = 16
# A burst has room for this many payments, which is several seconds of a starved bank's work.
BURST_IN_FLIGHT = 24_576
# The steady load has as much, on fewer connections. Its overdue payments must not keep its new ones from being sent.
STEADY = ["--http2", "--connections=384", "--streams=64"]
SAMPLE_SECONDS = 0.1
# The starved part is the limit only if the bank clears far less of this load than it did just before.
PROBE_RATE = 15_000
LIMIT_SHARE_MAX = 0.4

# So many busy loops share one core with all the nodes of the role.
BUSY_LOOPS = {"gateway": 36, "signer": 4, "store": 60, "sequencer": 60}
DISK_BYTES_PER_SECOND = {"log-disk": 1_000_000, "store-disk": 2_000_000}
LINK_RATE = "30mbit"
PARTS = [*BUSY_LOOPS, *DISK_BYTES_PER_SECOND, "link"]


@contextlib.contextmanager
def starved(bank: Bank, part: str) -> Iterator[None]:
    with contextlib.ExitStack() as undo:
        if part in BUSY_LOOPS:
            for node in bank.nodes:
                pin(node["pid"], bank.cores[:1] if node["role"] == part else bank.cores[1:5])
                undo.callback(pin, node["pid"], bank.cores[:5])
            for _ in range(BUSY_LOOPS[part]):
                loop = subprocess.Popen(["taskset", "-c", str(bank.cores[0]), "sh", "-c", "while :; do :; done"])
                undo.callback(loop.wait)
                undo.callback(loop.kill)
        elif part in DISK_BYTES_PER_SECOND:
            nodes = bank.with_role("sequencer" if part == "log-disk" else "store")
            undo.enter_context(slow_disks(bank, nodes, DISK_BYTES_PER_SECOND[part], 0))
        else:
            listening = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
            rules = [
                "qdisc add dev lo root handle 1: htb",
                f"class add dev lo parent 1: classid 1:1 htb rate {LINK_RATE} quantum 65536",
            ]
            for node in bank.with_role("signer"):
                for port in re.findall(rf":(\d+) .*pid={node['pid']},", listening):
                    match = "filter add dev lo parent 1: protocol ip u32 match ip"
                    rules += [f"{match} {end} {port} 0xffff flowid 1:1" for end in ["sport", "dport"]]
            subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True, check=True)
            undo.callback(subprocess.run, ["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
        yield


def room_for(payments: int) -> list[str]:
    return ["--http2", f"--connections={payments // STREAMS}", f"--streams={STREAMS}"]


def find_limit(args: argparse.Namespace, bank: Bank, part: str) -> tuple[float, float]:
    """What the bank clears of one load before and after the part is starved. It is kept full, and nothing is shed."""
    load = Load(args.load, bank, 5, PROBE_RATE, *room_for(IN_FLIGHT))
    load.wait()
    start = load.start()

    def rate(begin: float, end: float) -> float:
        sleep_until(start + begin)
        before, began = bank.cleared(), time.time()
        sleep_until(start + end)
        return (bank.cleared() - before) / (time.time() - began)

    unstarved = rate(0.5, 1.5)
    with starved(bank, part):
        limit = rate(3.5, 9.5)
    load.finish()
    return unstarved, limit


def measure(args: argparse.Namespace, bank: Bank, part: str) -> tuple[str, bool]:
    """A row of the table, and whether it meets the targets."""
    unstarved, limit = find_limit(args, bank, part)
    if limit > LIMIT_SHARE_MAX * unstarved:
        return f"{unstarved:,.0f} | {limit:,.0f} |{' |' * 6} NOT THE LIMIT", False
    # A payment that is shed is soon given up, or its retries would be a second burst.
    patience = "--patience=100ms"
    turns = {times: LEAD_SECONDS + turn * (args.seconds + CALM_SECONDS) for turn, times in enumerate([3, 10])}
    length = turns[10] + args.seconds + CALM_SECONDS
    steady = Load(args.load, bank, length, limit / 2, "--threads=1", patience, *STEADY)
    loads = [
        Load(args.load, bank, args.seconds, (times - 0.5) * limit, patience, *room_for(BURST_IN_FLIGHT))
        for times in turns
    ]
    for load in [steady, *loads]:
        load.wait()
    start = steady.start()
    bursts = {times: load.start(start + turns[times]) for times, load in zip(turns, loads, strict=True)}
    end = start + length
    sleep_until(start - 1)
    samples = []
    with starved(bank, part):
        sleep_until(start + 1)
        while time.time() < end:
            samples.append((bank.cleared(), time.time()))
            time.sleep(SAMPLE_SECONDS)
    seconds = steady.finish()
    received = Counter[int]()
    for tally in [seconds, *(load.finish() for load in loads)]:
        received.update({second: figures["cleared"] for second, figures in tally.items()})

    def rate(begin: int) -> float:
        return float(sum(received[second] for second in range(begin, begin + args.seconds)) / args.seconds)

    def p99(second: int) -> float:
        """Of the steady payments that fell due in a second. It is endless if any of them got no answer."""
        return math.inf if seconds[second]["unanswered"] else float(seconds[second]["latency"]["p99_ms"])

    # The bank has recovered once p99 stays within 50 ms, or twice what it was in the starved bank before the bursts.
    usual = max(p99(second) for second in range(start + 1, bursts[3] - 1))
    best = max(limit, *map(rate, bursts.values()))
    first_seen = dict(reversed(samples))
    pause = max(at - first_seen[count] for count, at in samples)
    cells, is_met = [f"{unstarved:,.0f}", f"{best:,.0f}", f"{usual:.0f}"], pause < PAUSE_MAX
    for times, at in bursts.items():
        calm = range(at + args.seconds, at + args.seconds + CALM_SECONDS - 1)
        recovery = max((second + 1 - calm.start for second in calm if p99(second) > max(50, 2 * usual)), default=0)
        cells += [f"{rate(at) / best:.0%}", f"{recovery}{'+' if recovery == len(calm) else ''}"]
        is_met &= rate(at) >= SHARE_MIN * best and recovery <= RECOVERY_MAX
        if args.json:
            with args.json.open("a") as file:
                result = {"part": part, "times": times, "best": best, "share": rate(at) / best, "recovery": recovery}
                print(json.dumps(result), file=file)
    if args.verbose:
        print("limit", round(limit), "p99", *(f"{p99(second):.0f}" for second in range(start, end)), file=sys.stderr)
        print("cleared", *(received[second] for second in range(start, end)), file=sys.stderr)
    return " | ".join([*cells, f"{pause:.1f}", "met" if is_met else "MISSED"]), is_met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tallow", nargs="+", help="binaries, which take turns")
    parser.add_argument("--load", help="the binary that makes the load [default: the first]")
    parser.add_argument("--part", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=6, help="the length of each burst [default: %(default)s]")
    parser.add_argument("--json", type=Path, help="a file that gets a line of figures for each burst")
    parser.add_argument("--verbose", action="store_true", help="also print each second's figures")
    args = parser.parse_args()
    args.load = args.load or args.tallow[0]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    figures = ["Unstarved", "Best", "p99 before, ms", "3 times", "Recovery, s", "10 times", "Recovery, s", "Pause, s"]
    print(f"| Starved | Build | {' | '.join(figures)} | |\n|---|---|{'--:|' * len(figures)}---|")
    all_met = True
    for part in args.part:
        for tallow in args.tallow * args.runs:
            # Small memtables bring many flushes into a short run.
            with new_bank(tallow, ["--store-memory=96MiB"] if part == "store-disk" else []) as bank:
                row, is_met = measure(args, bank, part)
            print(f"| {part} | {Path(tallow).name} | {row} |", flush=True)
            all_met &= is_met
    return 0 if all_met else 1


if __name__ == "__main__":
    sys.exit(main())
