#!/usr/bin/env python3
"""Floods a one-thread gateway with each kind of hostile client, while honest wallets pay from the same address.

Every run has a new bank on loopback. The exit status is 0 only if every run met every target.
"""

import argparse
import contextlib
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from banks import dev_bank
from one_gateway import cpu_seconds

KINDS = [
    "none",
    "unfinished-bodies",
    "unread-replies",
    "unfinished-messages",
    "unread-large-replies",
    "replays",
    "large-replays",
    "junk",
    "junk-by-proxy",
    "forgeries",
    "forgeries-by-proxy",
    "sig-all",
    "melts",
    "many-addresses",
    "slow-headers",
    "idle-connections",
    "reconnections",
    "resets",
    "pipelining",
    "status",
    "subscriptions",
]
P99_MS_MAX = 200
# These open thousands of connections a second from the payer's own address, which cannot be told from a crowd. Only the
# large swaps may wait longer beside them, since each of those comes on a new connection.
NEW_CONNECTIONS = ["idle-connections", "reconnections", "slow-headers", "unfinished-messages"]
NEW_CONNECTIONS_P99_MS_MAX = 1000
MEMORY_MIB_MAX = 1024
# The flood has this long to take hold before the honest payments begin.
LEAD_SECONDS = 3
# The honest wallets have this long to get their coins before the flood begins.
FUNDING_SECONDS = 4
COLUMNS = [
    "Flood",
    "Payments' p99, ms",
    "Failed",
    "Large swaps' p99, ms",
    "Notices' p99, ms",
    "MiB",
    "Load",
    "Notes",
    "Missed",
]


def metric(node: dict[str, Any], pattern: str) -> float:
    with urllib.request.urlopen(node["metrics_url"], timeout=30) as page:
        return sum(map(float, re.findall(rf"^tallow_{pattern} (\S+)", page.read().decode(), re.MULTILINE)))


def peak_mib(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024


@contextlib.contextmanager
def started(command: list[str]) -> Iterator[subprocess.Popen[str]]:
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def measure(options: argparse.Namespace, kind: str, folder: Path) -> list[str]:
    """Returns the cells of one row. The last names the targets that were missed."""
    bank = [options.bank or options.tallow, "dev", "--gateway-threads=1", "--signer-threads=2"]
    bank += [f"--arithmetic={options.arithmetic}"] if options.arithmetic else []
    proxy = "127.0.0.2" if kind == "forgeries-by-proxy" and not options.bank else None
    load, report = [options.tallow, "load"], folder / "report.json"
    with contextlib.ExitStack() as stack:
        stack.enter_context(dev_bank(bank, folder, options.tls, options.port, proxy))
        cluster = json.loads((folder / "cluster.json").read_text())
        nodes = {node["name"]: node for node in cluster["nodes"]}
        duration = f"--duration={LEAD_SECONDS + options.seconds}s"
        flood = stack.enter_context(started([*load, "flood", kind, f"--dir={folder}", duration, "--wait"]))
        assert flood.stdout is not None
        if (line := flood.stdout.readline()) != "ready\n":
            raise RuntimeError(f"the flood {kind} did not begin: {line}")
        start = math.ceil(time.time()) + FUNDING_SECONDS + LEAD_SECONDS
        flags = f"--rate={options.rate} --duration={options.seconds}s --start-at={start} --threads=2 --patience=20s"
        url = cluster["gateways"][0].replace("http:", "https:" if options.tls else "http:")
        where = [f"--dir={folder}", f"--url={url}", f"--json={report}"]
        honest = stack.enter_context(started([*load, "run", *flags.split(), *where]))
        time.sleep(start - LEAD_SECONDS - time.time())
        received = metric(nodes["a-store"], "peer_received_bytes_total")
        used = cpu_seconds(nodes["a-gateway"]["pid"])
        flooded = json.loads(flood.communicate("\n")[0].splitlines()[-1])
        used = cpu_seconds(nodes["a-gateway"]["pid"]) - used
        accepted = metric(nodes["a-gateway"], "http_accepted_total")
        load_average, said = os.getloadavg()[0], honest.communicate()[0]
        received = metric(nodes["a-store"], "peer_received_bytes_total") - received
        alarms = sum(metric(nodes[f"{zone}-sequencer"], r'sequencer_alarm\{alarm="books"\}') for zone in "abc")
        mib = peak_mib(nodes["a-gateway"]["pid"])

    paid = json.loads(report.read_text() or "{}")
    neighbour, large, notices = (flooded["honest"][name] for name in ("neighbour", "large_swaps", "notices"))
    p99 = max(paid.get("p99_ms", math.inf), neighbour["p99_ms"])
    failures = [paid.get("tally", {}).get("failures", {}), neighbour["failures"], large["failures"]]
    failed = sum(sum(each.values()) for each in failures)
    notes = [f"{count} {what}" for what, count in flooded["hostile"].items()]
    if kind == "sig-all":
        notes.append(f"a store received {received / flooded['hostile']['200'] / 1000:.0f} KB for each")
    if kind in NEW_CONNECTIONS:
        notes.append(f"the gateway took {1e6 * used / accepted:.0f} us for each")
    if options.verbose:
        print(said, flooded, file=sys.stderr)
    large_p99_max = NEW_CONNECTIONS_P99_MS_MAX if kind in NEW_CONNECTIONS else P99_MS_MAX
    targets = {
        "cleared": honest.returncode == 0 and failed == 0,
        "p99": p99 < P99_MS_MAX,
        "large swaps": large["p99_ms"] < large_p99_max,
        "notices": notices["count"] > 0 and not notices["failures"] and notices["p99_ms"] < P99_MS_MAX,
        "memory": mib < MEMORY_MIB_MAX,
        "alarm": alarms == 0,
    }
    figures = [f"{figure:.0f}" for figure in (p99, failed, large["p99_ms"], notices["p99_ms"], mib, load_average)]
    return [kind, *figures, ", ".join(notes), ", ".join(name for name, is_met in targets.items() if not is_met)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tallow", help="the program, built with --release")
    parser.add_argument("--bank", help="another release to run the bank, which is then told of no trusted proxy")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--rate", type=int, default=1000, help="honest payments a second")
    parser.add_argument("--seconds", type=int, default=10, help="how long the honest payments last")
    parser.add_argument("--port", type=int, default=0, help="the bank's first port")
    parser.add_argument("--arithmetic", help="as for `tallow dev`, to try slower signers")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--verbose", action="store_true")
    options = parser.parse_args()
    print(f"| {' | '.join(COLUMNS)} |\n|---|{'--:|' * 6}---|---|", flush=True)
    misses = 0
    for kind in options.kinds:
        for _ in range(options.runs):
            with tempfile.TemporaryDirectory() as folder:
                cells = measure(options, kind, Path(folder))
            print(f"| {' | '.join(cells)} |", flush=True)
            misses += bool(cells[-1])
    return int(misses > 0)


if __name__ == "__main__":
    sys.exit(main())
