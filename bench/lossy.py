#!/usr/bin/env python3
"""Loses packets between distant zones, or slows every disk's syncs, and reports how much of a steady load clears.

It makes a network namespace of its own, so it needs root, `ip` and /dev/net/tun. Packets between zones pass a relay
there. The bank has six cores, and the relay and the load need as many more. The fault begins after 5 s of load.
It exits with 1 if, from 5 s after that, the bank clears under 90% of the load.
"""

import argparse
import collections
import contextlib
import ctypes
import fcntl
import json
import multiprocessing
import os
import random
import select
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from slow_bank import sleep_until

ZONES = "abc"
NODES = [f"{zone}-{role}" for zone in ZONES for role in ("gateway", "signer", "sequencer", "store")]
PORTS = {name: 28000 + 2 * index for index, name in enumerate(NODES)}
NEAR, FAR = "10.0.0.1", "10.1.0.1"
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
IPV4 = 0x45
CALM_SECONDS = 5
SETTLING_SECONDS = 5
SHARE_MIN = 0.9
BANK_CORES = 6


def relay(tun: int, delay: float, loss: ctypes.c_double) -> None:
    """Returns each packet after the delay with its addresses swapped, so that the far address leads back here."""
    os.set_blocking(tun, False)
    queue: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        select.select([tun], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)
        now, share = time.monotonic(), loss.value
        with contextlib.suppress(BlockingIOError):
            for _ in range(256):
                packet = os.read(tun, 2000)
                if packet[0] == IPV4 and random.random() >= share:
                    queue.append((now + delay, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while queue and queue[0][0] <= now:
            os.write(tun, queue.popleft()[1])


def start_relay(args: argparse.Namespace) -> ctypes.c_double:
    """Returns the share of packets that it loses, which can be set."""
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"far", TUN_WITHOUT_HEADER))
    setup = ["link set lo up", "link set far up txqueuelen 20000", f"address add {NEAR}/32 dev far"]
    for line in [*setup, f"route add {FAR} dev far congctl lock {args.congestion}"]:
        subprocess.run(["ip", *line.split()], check=True)
    processes = multiprocessing.get_context("fork")
    loss = processes.RawValue(ctypes.c_double, 0.0)
    processes.Process(target=relay, args=(tun, args.round_trip / 2000, loss), daemon=True).start()
    return loss


@contextlib.contextmanager
def bank(tallow: str, folder: Path, cores: list[int]) -> Iterator[list[int]]:
    """Runs twelve nodes whose disks can be made slow, and gives their process ids."""
    plan = 'version = 1\n[bank]\nname = "Lossy"\ndev = true\n[public]\nproxy = true\n'
    for zone in ZONES:
        plan += f'[[machine]]\nname = "{zone}"\nzone = "{zone}"\naddress = "{NEAR}"\ndata = "{folder}/data"\n'
        plan += "".join(f'[[machine.node]]\nrole = "{n[2:]}"\nport = {PORTS[n]}\n' for n in NODES if n[0] == zone)
    (folder / "bank.toml").write_text(plan)
    library = folder / "slow_disk.so"
    commands: list[list[str | Path]] = [
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_disk.c")],
        [tallow, "init", f"--dir={folder}"],
    ]
    commands += [[tallow, "format", f"--used-permits={folder}", folder / "machines" / zone] for zone in ZONES]
    for command in commands:
        subprocess.run(command, check=True, capture_output=True)
    env = {**os.environ, "LD_PRELOAD": str(library), "SLOW_DISK": str(folder)}
    with contextlib.ExitStack() as stack:
        pids = []
        for name in NODES:
            node = ["taskset", "-c", ",".join(map(str, cores))]
            node += [tallow, "node", f"{folder}/machines/{name[0]}/{name}", "--threads=2"]
            node += [f"--route={other}={FAR}:{PORTS[other]}" for other in NODES if other[0] != name[0]]
            node += [f"--memory-dir={folder}/memory/{name}"] if "sequencer" in name else []
            log = stack.enter_context((folder / f"{name}.log").open("w"))
            process = stack.enter_context(subprocess.Popen(node, env=env, stderr=log))
            stack.callback(process.kill)
            pids.append(process.pid)
        subprocess.run([tallow, "status", "--wait=2min", f"--dir={folder}"], check=True, capture_output=True)
        yield pids


def measure(args: argparse.Namespace, folder: Path) -> list[Any]:
    """The load's figures for each second."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[BANK_CORES:])
    loss, seconds = start_relay(args), CALM_SECONDS + args.seconds
    with bank(args.tallow, folder, cores[:BANK_CORES]) as pids:
        command = [args.tallow, "load", "soak", f"--dir={folder}", f"--json={folder}/report.json", "--wait"]
        command += [f"--rate={args.rate}", f"--duration={seconds}s", "--shape=wallet", "--audit=0.01", "--threads=5"]
        command += ["--http2", "--connections=48", "--streams=1000", "--hedge-after=1h"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as load:
            if load.stdout is None or "ready\n" not in load.stdout:
                raise RuntimeError("the load did not start")
            start_at = int(time.time()) + 4
            print(start_at, file=load.stdin, flush=True)
            sleep_until(start_at + CALM_SECONDS)
            loss.value = args.loss / 100
            for pid in pids if args.sync else []:
                (folder / str(pid)).write_text(f"{10**10} {1000 * args.sync}")
            sleep_until(start_at + seconds)
            links = subprocess.run(["ss", "-Htn", "dst", FAR], check=True, capture_output=True, text=True).stdout
            print(f"{len(links.splitlines()) // 2} connections between zones")
            loss.value = 0
            load.communicate()
    figures = json.loads((folder / "report.json").read_text())["tally"]["seconds"]
    return [figures[str(second)] for second in range(seconds)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tallow")
    parser.add_argument("--round-trip", type=float, default=60, help="between zones, in ms")
    parser.add_argument("--loss", type=float, default=2, help="the percentage of packets that is lost, each way")
    parser.add_argument("--sync", type=int, default=0, help="what is added to each sync, in ms")
    parser.add_argument(
        "--congestion", default="cubic", help="the only congestion control that is allowed between zones"
    )
    parser.add_argument("--rate", type=int, default=10_000, help="wallet-shaped payments a second")
    parser.add_argument("--seconds", type=int, default=20, help="how long the fault lasts")
    parser.add_argument("--overloaded", action="store_true", help="compare with what cleared before the fault")
    args = parser.parse_args()
    if "LOSSY_NAMESPACE" not in os.environ:
        return subprocess.call(
            ["unshare", "--net", sys.executable, *sys.argv], env={**os.environ, "LOSSY_NAMESPACE": ""}
        )
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        seconds = measure(args, Path(folder))
    # While the waits grow, more falls due than clears even if the bank keeps up.
    settled = seconds[CALM_SECONDS + SETTLING_SECONDS :]
    before, after = (statistics.mean(it["cleared"] for it in part) for part in (seconds[1:CALM_SECONDS], settled))
    wanted = before if args.overloaded else statistics.mean(it["due"] for it in settled)
    share = after / wanted
    print("cleared:", *(second["cleared"] for second in seconds))
    print("median, ms:", *(round(second["latency"]["p50_ms"]) for second in seconds))
    print("longest, ms:", *(round(second["latency"]["max_ms"]) for second in seconds))
    print(f"{share:.0%} of {wanted:.0f} a second cleared, with {sum(second['failed'] for second in seconds)} errors")
    return int(share < SHARE_MIN)


if __name__ == "__main__":
    sys.exit(main())
