#!/usr/bin/env python3
"""Strikes the leader or its zone again and again, and reports the longest that any payment waited.

    python3 bench/lead.py target/release/tallow --round-trip 2 30 100    # under a light load, side by side
    python3 bench/lead.py target/release/tallow --round-trip 2 --peak    # at 80% of the ceiling, on 24 cores or more

Twelve nodes talk through relays, which add the distance between zones and can hold a link's bytes back. Each zone's
gateway has its own load, which checks the answers. A zone that is struck as a whole is left out of that try's figures.
The run ends by restarting all but the gateways, a zone at a time. It exits with 1 if any bound is missed.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from slow_bank import sleep_until

ZONES = "abc"
ROLES = ["gateway", "signer", "sequencer", "store"]
PORTS_PER_BANK = 200
FAULTS = [f"{blow}-{victim}" for victim in ("leader", "zone") for blow in ("kill", "pause", "cut")]
FAULTS += ["cut-signer", "cut-store", "cut-sequencer"]
CALM_SECONDS, TRY_SECONDS, FAULT_SECONDS = 4, 5, 3
LIGHT_RATE, PEAK_SHARE, PEAK_WAIT_MS = 450, 0.8, 500
PROCESSES = multiprocessing.get_context("fork")


class Bank:
    """Twelve nodes, any spare sequencers, and their relays. Leaving the stack ends them."""

    def __init__(self, args: argparse.Namespace, index: int, stack: contextlib.ExitStack, sequencers: int = 1) -> None:
        spares = [f"sequencer-{number}" for number in range(2, sequencers + 1)]
        self.names = [f"{zone}-{role}" for zone in ZONES for role in ROLES + spares]
        # Who dials whom through a relay. A signer can also be cut off from its own zone's sequencer.
        self.links = [
            (one, other)
            for one, other in itertools.permutations(self.names, 2)
            if other[2:] != "gateway" and (one[0] != other[0] or (one[2:], other[2:]) == ("signer", "sequencer"))
        ]
        self.tallow, self.round_trip, self.stack = args.tallow, args.round_trip[index], stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.memory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        first_port = args.port + index * PORTS_PER_BANK
        self.ports = {name: first_port + 2 * at for at, name in enumerate(self.names)}
        self.first_relay = first_port + 2 * len(self.names)
        self.held = PROCESSES.RawArray("b", len(self.links))
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        cores = sorted(os.sched_getaffinity(0))
        # Near the ceiling, sequencers have cores of their own, as they have machines of their own in a large bank.
        self.sequencer_cores, self.node_cores, self.other_cores = (
            (cores[:3], cores[3:9], cores[9:]) if args.peak else (cores, cores, cores)
        )
        for name in self.names:
            relay = PROCESSES.Process(target=self.run_relays, args=(name,))
            relay.start()
            stack.callback(relay.kill)
        self.create()
        for name in self.names:
            self.start(name)
        self.run("status", "--wait=1min", f"--dir={self.folder}")

    def run(self, *words: str) -> None:
        subprocess.run([self.tallow, *words], check=True, capture_output=True)

    def create(self) -> None:
        plan = 'version = 1\n[bank]\nname = "Lead"\ndev = true\n[public]\nproxy = true\n'
        for zone in ZONES:
            plan += f'[[machine]]\nname = "{zone}"\nzone = "{zone}"\naddress = "127.0.0.1"\n'
            plan += f'data = "{self.folder}/data"\n'
            for name in self.in_zone(zone):
                plan += f'[[machine.node]]\nname = "{name}"\nrole = "{name.split("-")[1]}"\n'
                plan += f"port = {self.ports[name]}\nmetrics_port = {self.ports[name] + 1}\n"
        (self.folder / "bank.toml").write_text(plan)
        self.run("init", f"--dir={self.folder}")
        for zone in ZONES:
            self.run("format", f"--used-permits={self.folder}", f"{self.folder}/machines/{zone}")

    def start(self, name: str) -> None:
        command = [self.tallow, "node", f"{self.folder}/machines/{name[0]}/{name}", "--threads=2"]
        dialled = [(at, other) for at, (one, other) in enumerate(self.links) if one == name]
        command += [f"--route={other}=127.0.0.1:{self.first_relay + at}" for at, other in dialled]
        command += [f"--memory-dir={self.memory}/{name}"] if "sequencer" in name else []
        cores = self.sequencer_cores if "sequencer" in name else self.node_cores
        with (self.folder / f"{name}.log").open("a") as log:
            self.nodes[name] = self.stack.enter_context(subprocess.Popen(on_cores(cores, command), stderr=log))
        self.stack.callback(self.nodes[name].kill)

    def in_zone(self, zone: str) -> list[str]:
        return [name for name in self.names if name[0] == zone]

    def sequencers(self) -> list[str]:
        """Those that run."""
        return [name for name in self.names if "sequencer" in name and self.nodes[name].poll() is None]

    def leader(self) -> str:
        for name in self.sequencers():
            with urllib.request.urlopen(f"http://127.0.0.1:{self.ports[name] + 1}/metrics") as page:
                if b"\ntallow_sequencer_leads 1\n" in page.read():
                    return name
        raise RuntimeError("there is no leader")

    def run_relays(self, dialler: str) -> None:
        async def listen(link: int) -> None:
            async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
                with contextlib.suppress(OSError), contextlib.closing(writer):
                    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.ports[self.links[link][1]])
                    await asyncio.gather(self.carry(link, reader, far_writer), self.carry(link, far_reader, writer))

            await (await asyncio.start_server(serve, "127.0.0.1", self.first_relay + link)).serve_forever()

        async def listen_to_all() -> None:
            await asyncio.gather(*(listen(link) for link, (one, _) in enumerate(self.links) if one == dialler))

        os.sched_setaffinity(0, self.other_cores)
        asyncio.run(listen_to_all())

    async def carry(self, link: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        one, other = self.links[link]
        delay = 0 if one[0] == other[0] else self.round_trip / 2000
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def deliver() -> None:
            with contextlib.closing(writer):
                while True:
                    due, data = await queue.get()
                    await asyncio.sleep(max(0, due - time.monotonic()))
                    if not data or writer.is_closing():
                        return
                    writer.write(data)

        delivery, data = asyncio.create_task(deliver()), b"?"
        while data:
            data = b""
            with contextlib.suppress(OSError):
                data = await reader.read(1 << 18)
            while self.held[link]:
                await asyncio.sleep(0.02)
            queue.put_nowait((time.monotonic() + delay, data))
        await delivery

    def cut(self, is_cut: Callable[[str, str], bool]) -> None:
        self.held[:] = [is_cut(one, other) or is_cut(other, one) for one, other in self.links]

    def signal(self, names: list[str], number: int) -> None:
        for name in names:
            self.nodes[name].send_signal(number)

    @contextlib.contextmanager
    def down(self, names: list[str], number: int) -> Iterator[None]:
        names = [name for name in names if "gateway" not in name]
        self.signal(names, number)
        yield
        for name in names:
            self.nodes[name].wait()
            self.start(name)

    @contextlib.contextmanager
    def struck(self, fault: str, leader: str) -> Iterator[None]:
        blow, victim = fault.split("-")
        names = self.in_zone(leader[0]) if victim == "zone" else [leader]
        if blow == "kill":
            with self.down(names, signal.SIGKILL):
                yield
        elif blow == "pause":
            self.signal(names, signal.SIGSTOP)
            yield
            self.signal(names, signal.SIGCONT)
        else:
            self.cut(lambda one, other: one in names and other not in names and victim in ("leader", "zone", other[2:]))
            yield
            self.cut(lambda *_: False)


def on_cores(cores: list[int], command: list[str]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *command]


class Loads:
    """Wallet-shaped payments and some status queries at each zone's gateway."""

    def __init__(self, bank: Bank, rate: float, seconds: int) -> None:
        self.folder = bank.folder
        self.processes = [self.start(bank, zone, rate / len(ZONES), seconds) for zone in ZONES]
        if not all(process.stdout and "ready\n" in process.stdout for process in self.processes):
            raise RuntimeError("a load did not start")
        self.start_at = int(time.time()) + 3
        for process in self.processes:
            print(self.start_at, file=process.stdin, flush=True)

    def start(self, bank: Bank, zone: str, rate: float, seconds: int) -> subprocess.Popen[str]:
        command = [bank.tallow, "load", "soak", f"--dir={self.folder}", f"--json={self.folder}/{zone}.json", "--wait"]
        command += [f"--url=http://127.0.0.1:{bank.ports[f'{zone}-gateway']}", "--shape=wallet", "--polls=0.1"]
        command += [f"--rate={rate:.0f}", f"--duration={seconds}s", f"--threads={1 + int(rate) // 4000}"]
        command += ["--audit=0.01", "--http2", "--connections=16", "--streams=1000", "--hedge-after=1h"]
        command = on_cores(bank.other_cores, command)
        with (self.folder / f"{zone}-load.log").open("a") as log:
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
        bank.stack.enter_context(process)
        bank.stack.callback(process.kill)
        return process

    def finish(self) -> dict[str, Any]:
        """Each zone's tally."""
        for process in self.processes:
            process.communicate()
        tallies = {zone: json.loads((self.folder / f"{zone}.json").read_text())["tally"] for zone in ZONES}
        if broken := [tally["broken"] for tally in tallies.values() if tally["broken"]]:
            raise RuntimeError(broken)
        return tallies


def ceiling(bank: Bank, offered: float) -> float:
    """The most that clears in a second, as the load is raised until the bank falls behind."""
    best = 0.0
    while True:
        tallies = Loads(bank, offered, 4).finish().values()
        cleared = statistics.median(sum(it["seconds"][str(at)]["cleared"] for it in tallies) for at in range(1, 4))
        best = max(best, cleared)
        if cleared < 0.95 * offered:
            return best
        offered *= 1.5


def measure(args: argparse.Namespace, index: int) -> tuple[list[str], bool]:
    """The report on one distance, and whether it kept its bounds."""
    with contextlib.ExitStack() as stack:
        bank = Bank(args, index, stack)
        rate = PEAK_SHARE * ceiling(bank, args.first_rate) if args.peak else LIGHT_RATE
        steps = args.faults * args.tries + [*ZONES]
        loads = Loads(bank, rate, CALM_SECONDS + TRY_SECONDS * len(steps))
        first_leader = bank.leader()[0]
        tries: dict[str, list[tuple[int, str]]] = {}
        for second, step in zip(itertools.count(CALM_SECONDS, TRY_SECONDS), steps):
            sleep_until(loads.start_at + second + 0.5 + random.random() / 5)
            leader = bank.leader()
            name, others = "restart" if step in ZONES else step, ZONES.replace(leader[0], "")
            tries.setdefault(name, []).append((second, others if step.endswith("zone") else ZONES))
            with bank.down(bank.in_zone(step), signal.SIGTERM) if step in ZONES else bank.struck(step, leader):
                sleep_until(loads.start_at + second + (0 if step in ZONES else FAULT_SECONDS))
        tallies = loads.finish()
        if args.logs:
            subprocess.run(["cp", *bank.folder.glob("*.log"), *bank.folder.glob("?.json"), args.logs], check=True)

    def figures(zones: str, first: int, count: int) -> list[Any]:
        return [tallies[zone]["seconds"][str(second)] for zone in zones for second in range(first, first + count)]

    def worst(field: str, zones: str, first: int, count: int) -> int:
        return round(float(max(second["latency"][field] for second in figures(zones, first, count))))

    bound = PEAK_WAIT_MS if args.peak else 150 + 6 * bank.round_trip
    near_first = sorted(ZONES, key=lambda zone: zone != first_leader)
    medians = "/".join(str(worst("p50_ms", zone, 2, CALM_SECONDS - 2)) for zone in near_first)
    polls = "/".join(str(round(tallies[zone]["latency"]["poll"]["p50_ms"])) for zone in near_first)
    calm = f"median {medians}, p99 {worst('p99_ms', ZONES, 2, CALM_SECONDS - 2)}, status {polls}"
    lines, holds = [f"{bank.round_trip} ms apart, {rate:.0f}/s: {calm}, bound {bound}"], True
    for name, each in tries.items():
        waits = [worst("max_ms", zones, second, TRY_SECONDS) for second, zones in each]
        errors = sum(it["failed"] for second, zones in each for it in figures(zones, second, TRY_SECONDS))
        line = f" {name} {' '.join(map(str, waits))}" + (f", {errors} errors" if errors else "")
        if args.peak:
            line += f"; then p99 {max(worst('p99_ms', zones, second + 2, 1) for second, zones in each)}"
        lines.append(line)
        for second, zones in each if args.verbose else []:
            cleared = [sum(it["cleared"] for it in figures(ZONES, second + at, 1)) for at in range(TRY_SECONDS)]
            longest = [worst("max_ms", zones, second + at, 1) for at in range(TRY_SECONDS)]
            lines.append(f"  cleared {cleared}, longest {longest}")
        holds &= errors == 0 if name == "restart" else max(waits) <= bound
    return lines, holds


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tallow")
    parser.add_argument("--round-trip", type=int, nargs="+", default=[2], help="between zones, in ms; a bank for each")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS, help="cut-ROLE parts leader and role")
    parser.add_argument("--tries", type=int, default=3, help="of each fault")
    parser.add_argument("--peak", action="store_true", help="run the bank on nine cores, at 80%% of its ceiling")
    parser.add_argument("--first-rate", type=int, default=4000, help="where the search for the ceiling begins")
    parser.add_argument("--port", type=int, default=21_000, help=f"the first; each bank takes {PORTS_PER_BANK}")
    parser.add_argument("--logs", help="a folder to which the last bank's logs are copied")
    parser.add_argument("--verbose", action="store_true", help="also print each second of each try")
    args = parser.parse_args()
    with ProcessPoolExecutor(len(args.round_trip), PROCESSES) as pool:
        reports = list(pool.map(measure, itertools.repeat(args), range(len(args.round_trip))))
    print(*(line for lines, _ in reports for line in lines), sep="\n")
    return int(not all(holds for _, holds in reports))


if __name__ == "__main__":
    sys.exit(main())
