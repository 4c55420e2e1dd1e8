"""Changes a bank's settings every two seconds under a steady load, and prints the waits that each gave.

Run it with bench/ on PYTHONPATH, on x86-64 Linux 6.12 or later, and give it a build that has knobs.patch.
"""

import argparse
import contextlib
import ctypes
import json
import os
import random
import re
import statistics
import struct
import subprocess
from pathlib import Path

from capacity import ROLES, add_options, ceiling, cpu_used, describe, load_command, named_programs, new_bank

SCHED_SETATTR = 314
KNOBS = ["beat_us", "convoy_us", "convoys", "job_outputs", "nap_ms", "detour_times", "decode_first"]
SETTINGS: list[dict[str, int]] = [
    {},
    {"loop_slice_us": 500},
    {"loop_slice_us": 1500, "compute_nice": 10},
    {"compute_nice": 19},
    {"compute_policy": os.SCHED_IDLE},
    {"beat_us": 2000},
    {"convoy_us": 2000, "convoys": 8},
    {"convoy_us": 8000, "convoys": 2},
    {"job_outputs": 96},
    {"nap_ms": 3},
    {"detour_times": 4},
    {"decode_first": 1},
]


def apply(setting: dict[str, int], pids: list[int]) -> None:
    Path(os.environ["KNOBS"]).write_text(" ".join(str(setting.get(knob, 0)) for knob in KNOBS))
    for thread in [thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()]:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (thread / "comm").read_text().strip()
            if name in ("background", "transfer"):
                continue
            policy, nice, slice_us = 0, 0, setting.get("loop_slice_us", 0)
            if name == "compute":
                policy, nice, slice_us = setting.get("compute_policy", 0), setting.get("compute_nice", 5), 0
            attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_us * 1000, 0, 0)
            if ctypes.CDLL(None, use_errno=True).syscall(SCHED_SETATTR, int(thread.name), attributes, 0):
                raise OSError(ctypes.get_errno(), "sched_setattr")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, seconds=4)
    parser.add_argument("--share", type=float, default=0.82, help="of the ceiling")
    args = parser.parse_args(namespace=argparse.Namespace(perf=None))
    [program], [traffic] = named_programs(args).values(), args.traffic or [""]
    os.environ["KNOBS"] = f"{args.scratch}/knobs"
    apply({}, [])
    top = ceiling(program, traffic, (args.first_rate or [40_000])[0], args)
    print(traffic, describe([top]))
    rate = args.share * top.cleared
    order = [0, *(it for _ in range(args.rounds) for it in random.sample(range(len(SETTINGS)), len(SETTINGS))), 0]
    results: list[list[tuple[str, float]]] = [[] for _ in SETTINGS]
    with new_bank(program, args) as folder:
        roles = {node["pid"]: node["role"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]}
        command, before = load_command("soak", traffic, rate, 2 * len(order) - 1, folder, args), cpu_used(roles)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as generator:
            for line in generator.stdout or []:
                if found := re.match(r"\s*(\d+) s .* p50 ([\d.]+)  p99 ([\d.]+)", line):
                    (turn, is_settled), now = divmod(int(found[1]), 2), cpu_used(roles)
                    if is_settled and turn + 1 < len(order):
                        micros = sum(now[it] - before[it] for it in ROLES) / rate / (now["time"] - before["time"])
                        results[order[turn]].append((f"{float(found[2]):.0f}/{float(found[3]):.0f}", micros))
                        apply(SETTINGS[order[turn + 1]], list(roles))
                    before = now
    for setting, turns in zip(SETTINGS, results, strict=True):
        print(setting, *(waits for waits, _ in turns), f"{statistics.median(it for _, it in turns):.0f} us")
    raise SystemExit(generator.returncode)


if __name__ == "__main__":
    main()
