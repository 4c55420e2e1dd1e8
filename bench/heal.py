#!/usr/bin/env python3
"""Kills stores for good under load, one after another, and times how the bank restores their copies. Linux only.

No command is given. It prints the payments' waits before each death, while the bank waits for the store, and while a
spare copies, and what `tallow status` then warns of. Most records are made up by the `full_store` example of
`tallow-runs`, so the audit at the end can only show that the replicas agree. With `--records 0` the audit must pass.
"""

import argparse
import contextlib
import json
import math
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from aged_bank import disk_speed, wait_for
from banks import dev_bank, wait_until_ready

CALM_SECONDS = 3
COMPLETE, SLOTS = 'store_slots{state="complete"}', 1 << 16
Json = dict[str, Any]


def metric(node: Json, name: str) -> float:
    with contextlib.suppress(OSError), urllib.request.urlopen(node["metrics_url"]) as page:
        found = re.search(rf"^tallow_{re.escape(name)} (\S+)", page.read().decode(), re.MULTILINE)
        return float(found[1]) if found else 0
    return 0


def waits(tally: Json, first: float, last: float) -> str:
    """Over every second that has a part of this time."""
    buckets: Counter[int] = Counter()
    for second in range(int(first), math.ceil(last)):
        buckets.update(dict(tally["seconds"].get(str(second), {}).get("latency", {}).get("buckets", [])))
    left, p99 = buckets.total() / 100, 0
    for p99 in sorted(buckets, reverse=True):
        if (left := left - buckets[p99]) < 0:
            break
    return f"{p99 / 1000:.0f}/{max(buckets, default=0) / 1000:.0f}"


def lose(store: Json, nodes: list[Json], folder: Path, args: argparse.Namespace) -> Json:
    """Returns the store that has taken its ranges."""
    command = ["taskset", "-c", args.load_cores, args.tallow, "load", "run", "--wait", f"--dir={folder}"]
    command += [f"--rate={args.rate}", f"--duration={args.seconds}s", f"--shape={args.shape}", "--audit=0.01"]
    command += [f"--json={folder}/load.json"]
    spares = [it for it in nodes if it["role"] == "store" and it["zone"] == store["zone"] and it is not store]

    def is_moving() -> bool:
        return any(metric(it, "sequencer_ranges_moving") for it in nodes if it["role"] == "sequencer")

    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True) as load:
        wait_until_ready(load)
        start = int(time.time()) + 2
        print(start, file=load.stdin, flush=True)
        time.sleep(start + CALM_SECONDS - time.time())
        os.kill(store["pid"], signal.SIGKILL)
        nodes.remove(store)
        wait_for("the move to begin", is_moving, 60)
        began = time.time() - start
        wait_for("the copy to end", lambda: any(metric(it, COMPLETE) == SLOTS for it in spares), 3600)
        ended = time.time() - start
        wait_for("the move to end", lambda: not is_moving(), 60)
        said = load.communicate()[0]
    if load.returncode:
        raise SystemExit(f"the load failed:\n{said}")
    shutil.rmtree(store["data_dir"])
    heir = max(spares, key=lambda it: metric(it, COMPLETE))
    size, tally = (
        metric(heir, "store_copy_received_bytes_total"),
        json.loads((folder / "load.json").read_text())["tally"],
    )
    status = subprocess.run([args.tallow, "status", "--json", f"--dir={folder}"], capture_output=True, check=False)
    print(
        f"{store['name']}: began after {began - CALM_SECONDS:.1f} s, {size / 1e9:.2f} GB in {ended - began:.1f} s,",
        f"{size / 1e6 / (ended - began):.0f} MB/s{', past the load' if ended > args.seconds else ''};",
        f"p99/longest ms: before {waits(tally, 1, CALM_SECONDS)}, dead {waits(tally, CALM_SECONDS, int(began))},",
        f"copying {waits(tally, began, ended)}; {sum(tally['failures'].values())} failed;",
        *(it.partition(",")[0] for it in json.loads(status.stdout)["warnings"] if f"zone {store['zone']} " in it),
        flush=True,
    )
    return heir


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--tallow", default="target/release/tallow", help="the program")
    parser.add_argument("--full-store", default="target/release/examples/full_store", help="the example")
    parser.add_argument("--records", type=int, default=50_000_000, help="in each zone; each takes 150 bytes of memory")
    parser.add_argument("--zones", default="aa", help="the zones whose stores die, in order; each has two spares")
    parser.add_argument("--rate", type=int, default=15_000, help="payments a second")
    parser.add_argument("--shape", default="wallet", help="of the payments")
    parser.add_argument("--seconds", type=int, default=20, help="of load for each death")
    parser.add_argument("--bank-cores", default="0-7", help="a list for taskset")
    parser.add_argument("--store-cores", help="the same, for stores [default: they share the bank's]")
    parser.add_argument("--load-cores", default=f"8-{(os.cpu_count() or 9) - 1}", help="a list for taskset")
    parser.add_argument("--scratch", default=".", help="where the bank's folder goes, which should be a real disk")
    args = parser.parse_args()
    dev = ["taskset", "-c", args.bank_cores, args.tallow, "dev", "--spare-stores=2", "--heal-after=2s"]
    with tempfile.TemporaryDirectory(dir=args.scratch) as name:
        folder = Path(name).resolve()
        print(f"The disk writes {disk_speed(folder) / 1e6:.0f} MB/s.")
        if args.records:
            with dev_bank(dev, folder, tls=False):
                subprocess.run([args.tallow, "audit", f"--dir={folder}"], check=True, capture_output=True)
            stores = [folder / "data" / f"{zone}-store" for zone in "abc"]
            fill = [args.full_store, "prefill", f"--payments={args.records // 4}", "--epochs=2", *stores]
            subprocess.run(fill, check=True, stdout=subprocess.DEVNULL)
        with dev_bank(dev, folder, tls=False):
            nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
            for node in (it for it in nodes if it["role"] == "store" and args.store_cores):
                subprocess.run(["taskset", "-apc", args.store_cores, str(node["pid"])], check=True, capture_output=True)
            holders = {it["zone"]: it for it in nodes if it["name"].endswith("-store")}
            for zone in args.zones:
                holders[zone] = lose(holders[zone], nodes, folder, args)
            command = [args.tallow, "audit", "--json", "--recount", f"--dir={folder}"]
            audit = json.loads(subprocess.run(command, check=False, capture_output=True).stdout)
    failures = [it for it in audit["failures"] if not (args.records and "the books have" in it)]
    if failures or audit["doubts"]:
        raise SystemExit(f"the audit did not pass: {failures} {audit['doubts']}")
    print("The replicas agree." if args.records else "The audit passed.")


if __name__ == "__main__":
    main()
