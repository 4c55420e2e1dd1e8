"""Changes a bank's settings in every second of one long load, and prints the waits that each gave.

The load rests for the last fifth of each second, so that no setting inherits a queue. Several rates take turns.
Run it with bench/ on PYTHONPATH, as root on x86-64 Linux 6.12 or later, and give it a build that has knobs.patch.
"""

import argparse
import contextlib
import ctypes
import json
import os
import random
import struct
import subprocess
import time
from pathlib import Path

from banks import wait_until_ready
from capacity import add_options, load_command, named_programs, new_bank

SCHED_SETATTR = 314
Setting = dict[str, int]
Sample = dict[str, float]


def threads_of(roles: dict[int, str]) -> list[tuple[Path, str, str]]:
    found = []
    for pid, role in roles.items():
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                found.append((thread, role, (thread / "comm").read_text().strip()))
    return found


def schedule(setting: Setting, threads: list[tuple[Path, str, str]]) -> None:
    for thread, role, name in threads:
        policy, nice, slice_us = 0, 0, setting.get("loop_slice", 0)
        if name in ("background", "transfer"):
            nice, slice_us = setting.get("back_nice", 10), 0
        elif name == "compute" and role == "signer":
            policy, nice, slice_us = setting.get("policy", 0), setting.get("nice", 5), setting.get("slice", 0)
        elif name == "compute":
            nice = setting.get("search_nice", 5)
        attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_us * 1000, 0, 0)
        if ctypes.CDLL(None, use_errno=True).syscall(SCHED_SETATTR, int(thread.name), attributes, 0):
            print("sched_setattr:", os.strerror(ctypes.get_errno()))


def used(threads: list[tuple[Path, str, str]], cores: str) -> Sample:
    """Hundredths of a second on a core: the bank's, its background threads', and those that the host took."""
    first, last = map(int, cores.split("-"))
    stolen = sum(int(it.split()[8]) for it in Path("/proc/stat").read_text().splitlines()[1 + first : 2 + last])
    total = {"time": time.monotonic(), "all": 0, "background": 0, "stolen": stolen}
    for thread, _, name in threads:
        with contextlib.suppress(OSError):
            ran = int((thread / "schedstat").read_text().split()[0]) / 1e7
            total["all"] += ran
            total["background"] += ran * (name in ("background", "transfer", "remote"))
    return total


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def measure(program: str, traffic: str, rate: float, order: list[Setting], args: argparse.Namespace) -> list[Sample]:
    knobs, samples = Path(os.environ["KNOBS"]), []
    knobs.write_text("")
    with new_bank(program, args) as folder:
        roles = {node["pid"]: node["role"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]}
        command = [
            *load_command("run" if "invoice" in traffic else "soak", traffic, rate, len(order), folder, args),
            "--wait",
        ]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, text=True) as load:
            wait_until_ready(load)
            start = int(time.time()) + 2
            print(start, file=load.stdin, flush=True)
            for second, setting in enumerate(order):
                sleep_until(start + second - 0.08)
                knobs.write_text(" ".join(f"{name}={value}" for name, value in setting.items()))
                threads = threads_of(roles)
                schedule(setting, threads)
                sleep_until(start + second + 0.1)
                before = used(threads, args.bank_cores)
                sleep_until(start + second + 0.8)
                after = used(threads, args.bank_cores)
                samples.append({key: (after[key] - before[key]) / (after["time"] - before["time"]) for key in after})
            load.communicate()
        seconds = json.loads((folder / "report.json").read_text())["tally"]["seconds"]
    return [it | seconds[str(second)]["latency"] for second, it in enumerate(samples)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser, seconds=100)
    parser.add_argument("--rates", required=True, help="payments a second, separated by commas")
    parser.add_argument("--factors", required=True, help='such as "job=256,96 nice=5,0,19"')
    args = parser.parse_args()
    [program], [traffic] = named_programs(args).values(), args.traffic or [""]
    rates = [float(it) for it in args.rates.split(",")]
    os.environ["KNOBS"] = str(Path(args.scratch, "knobs").resolve())
    os.environ["CYCLE"] = ",".join(str(it / max(rates)) for it in rates)
    factors = {name: values.split(",") for name, values in (it.split("=") for it in args.factors.split())}
    draws = [[random.randrange(len(values)) for values in factors.values()] for _ in range(args.seconds)]
    settings = [{name: int(factors[name][n]) for name, n in zip(factors, draw, strict=True)} for draw in draws]
    samples = measure(program, traffic, max(rates), settings, args)
    print(f"{traffic}\nfactors {args.factors} rate={args.rates}")
    # The first second warms the bank up.
    for second, (draw, it) in list(enumerate(zip(draws, samples, strict=True)))[1:]:
        levels = "".join(map(str, [*draw, second % len(rates)]))
        print(levels, *(f"{it[key]:.0f}" for key in ("p50_ms", "p99_ms", "all", "background", "stolen")))


if __name__ == "__main__":
    main()
