#!/usr/bin/env python3
"""Stops a store or its whole zone for longer than the log is kept, or erases the store, and times its return.

Payments go on meanwhile.

The other zones are behind a relay with the given rate and round trip. Most records are made up by the
`full_store` example of `tallow-runs`, so the books are wrong; the audit at the end checks that the replicas agree.
"""

import argparse
import contextlib
import json
import queue
import re
import shutil
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

ROLES = ("gateway", "signer", "sequencer", "store")
NODES = [f"{zone}-{role}" for zone in "abc" for role in ROLES]
ABSENT, PEERS = "c-store", ["a-store", "b-store"]
ZONE = [name for name in NODES if name[0] == ABSENT[0]]
RECORD_BYTES = 39
"""The mean of a serial and an output with its tag."""
DAY_RECORDS = 8e9
"""What the example bank of `docs/sizing.md` writes in a day."""


class Link:
    """A line of one rate in each direction, which all its connections share."""

    def __init__(self, bytes_per_second: float, delay: float) -> None:
        self.rate, self.delay = bytes_per_second, delay
        self.free_at, self.lock = [0.0, 0.0], threading.Lock()

    def listen(self, port: int, target: int, is_outward: bool) -> None:
        """`is_outward` says which way the diallers' bytes cross the line."""
        server = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, args=(server, target, is_outward), daemon=True).start()

    def accept(self, server: socket.socket, target: int, is_outward: bool) -> None:
        while True:
            near = server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", target))
            except OSError:
                near.close()
                continue
            for way, (source, sink) in enumerate([(near, far), (far, near)][:: 1 if is_outward else -1]):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                wire: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
                threading.Thread(target=self.send, args=(source, way, wire), daemon=True).start()
                threading.Thread(target=self.deliver, args=(wire, sink), daemon=True).start()

    def send(self, source: socket.socket, way: int, wire: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                with self.lock:
                    sent_at = self.free_at[way] = max(self.free_at[way], time.monotonic()) + len(data) / self.rate
                wire.put((sent_at + self.delay, data))
                time.sleep(max(0, sent_at - time.monotonic() - 0.02))
        wire.put((0, b""))

    @staticmethod
    def deliver(wire: queue.SimpleQueue[tuple[float, bytes]], sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while (packet := wire.get())[1]:
                time.sleep(max(0, packet[0] - time.monotonic()))
                sink.sendall(packet[1])
            sink.shutdown(socket.SHUT_RDWR)


class Bank:
    made_up_failure = "the books have"
    """What an audit says of records that are made up, as a pattern."""

    def __init__(
        self,
        args: argparse.Namespace,
        folder: Path,
        stack: contextlib.ExitStack,
        tables: str = "",
        env: dict[str, str] | None = None,
    ) -> None:
        """Creates it, with more `tables` in its plan, and in the environment `env`."""
        self.args, self.folder, self.stack = args, folder, stack
        self.ports = {name: args.port + 3 * index for index, name in enumerate(NODES)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.made_up = 0
        self.is_relayed = False
        self.pinned = ["taskset", "-c", args.bank_cores] if args.bank_cores else []
        extras = {"sequencer": 'log_budget = "16 MiB"\n', "store": f'memory = "{args.memory}"\n'}
        plan = 'version = 1\n[bank]\nname = "Catch up"\ndev = true\n[public]\nproxy = true\n' + tables
        for zone in "abc":
            plan += f'[[machine]]\nname = "{zone}"\nzone = "{zone}"\naddress = "127.0.0.1"\ndata = "{folder}/data"\n'
            for role in ROLES:
                plan += f'[[machine.node]]\nrole = "{role}"\nport = {self.ports[f"{zone}-{role}"]}\n'
                plan += extras.get(role, "")
        (folder / "bank.toml").write_text(plan)
        subprocess.run([args.tallow, "init", f"--dir={folder}"], env=env, check=True, stdout=subprocess.DEVNULL)
        for zone in "abc":
            command = [args.tallow, "format", f"--used-permits={folder}", folder / "machines" / zone]
            subprocess.run(command, check=True, capture_output=True)

    def relay_zone(self, link: Link) -> None:
        """Puts the link between the absent store's zone and the others."""
        self.is_relayed = True
        for name in NODES:
            link.listen(self.ports[name] + 2, self.ports[name], is_outward=name not in ZONE)

    def run(self, *words: str, check: bool = True) -> str:
        command = [self.args.tallow, *words, f"--dir={self.folder}"]
        result = subprocess.run(command, check=False, capture_output=True, text=True)
        if check and result.returncode:
            raise RuntimeError(result.stdout + result.stderr)
        return result.stdout

    def start(self, *names: str) -> None:
        for name in names:
            node = [*self.pinned, self.args.tallow, "node", f"{self.folder}/machines/{name[0]}/{name}", "--threads=3"]
            across = [peer for peer in NODES if self.is_relayed and (peer in ZONE) != (name in ZONE)]
            node += [f"--route={peer}=127.0.0.1:{self.ports[peer] + 2}" for peer in across]
            node += [f"--memory-dir={self.folder}/memory/{name}"] if "sequencer" in name else []
            log = self.stack.enter_context((self.folder / f"{name}.log").open("a"))
            self.processes[name] = self.stack.enter_context(subprocess.Popen(node, stderr=log))
            self.stack.callback(self.processes[name].kill)

    def stop(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes[name].wait()

    def metric(self, node: str, name: str) -> float:
        """Zero if the node does not show it yet."""
        url = f"http://127.0.0.1:{self.ports[node] + 1}/metrics"
        with contextlib.suppress(OSError), urllib.request.urlopen(url) as response:
            return sum(map(float, re.findall(rf"^tallow_{name}\S* (\S+)$", response.read().decode(), re.MULTILINE)))
        return 0

    def is_ready(self, node: str) -> bool:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{self.ports[node] + 1}/ready"):
            return True
        return False

    def make_up(self, records: int, stores: list[str], fence: float = 0) -> None:
        """Adds the same records to each of these stores, and merges none across the fence."""
        self.stop(*stores)
        command = [self.args.full_store, "prefill", f"--first={self.made_up}", f"--payments={records // 2}"]
        command += [f"--fence={fence:.0f}", *(f"{self.folder}/data/{store}" for store in stores)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.made_up += records // 2
        self.start(*stores)

    def load(self, seconds: float) -> subprocess.Popen[bytes]:
        command = [self.args.tallow, "load", "soak", f"--dir={self.folder}", f"--json={self.folder}/load.json"]
        command += [f"--rate={self.args.rate}", f"--duration={seconds:.0f}s", "--shape=wallet", "--audit=0.01"]
        log = self.stack.enter_context((self.folder / "load.log").open("a"))
        process = self.stack.enter_context(subprocess.Popen([*command, "--threads=6"], stdout=log, stderr=log))
        self.stack.callback(process.kill)
        return process

    def check_replicas(self, *flags: str) -> None:
        report = json.loads(self.run("audit", "--json", *flags, check=False))
        failures = [failure for failure in report["failures"] if not re.search(self.made_up_failure, failure)]
        if wrong := report["doubts"] + failures:
            raise RuntimeError(wrong)


def measure(args: argparse.Namespace, bank: Bank) -> None:
    bank.relay_zone(Link(args.megabits * 1e6 / 8, args.round_trip / 2000))
    bank.start(*NODES)
    bank.run("status", "--wait=2min")
    bank.make_up(args.old, [*PEERS, ABSENT])
    bank.run("status", "--wait=2min")
    time.sleep(2)
    fence = bank.metric(ABSENT, "store_durable_position")
    absent = ZONE if args.zone else [ABSENT]
    for name in absent:
        bank.processes[name].kill()
    # The log is trimmed by whole files of 32 MiB.
    while bank.metric(PEERS[0], "store_records_applied") < 3e6:
        bank.load(330_000 / args.rate).wait()
    missed = args.missed + bank.metric(PEERS[0], "store_records_applied")
    time.sleep(1)
    bank.make_up(args.missed, PEERS, fence)
    if args.erase:
        shutil.rmtree(bank.folder / "data" / ABSENT)
        missed += args.old
    load = bank.load(args.seconds)
    while not bank.metric(PEERS[0], "store_records_applied") > 20 * args.rate and load.poll() is None:
        time.sleep(0.1)
    started = time.monotonic()
    bank.start(*absent)
    while not bank.metric(ABSENT, "store_rebuilds"):
        time.sleep(0.02)
    skipped = time.monotonic()
    missed += bank.metric(PEERS[0], "store_records_applied")
    while bank.metric(ABSENT, "store_copied_slots") < 1 << 16:
        time.sleep(0.05)
    seconds, moved = time.monotonic() - skipped, bank.metric(ABSENT, "store_copy_received_bytes")
    while not all(map(bank.is_ready, absent)):
        time.sleep(0.05)
    in_all = time.monotonic() - started
    note = "" if load.poll() is None else ", which ended before the copy"
    if load.wait():
        print((bank.folder / "load.log").read_text())
    bank.check_replicas()
    print((bank.folder / "load.log").read_text()[-700:])
    print(f"It lacked {missed / 1e6:.1f} million records, and began to copy {skipped - started:.1f} s after its start.")
    print(f"It moved {moved / 1e6:.0f} MB in {seconds:.1f} s, beside {args.rate} payments a second{note}:")
    print(f"{moved / missed / RECORD_BYTES:.3f} times what it lacked, at {moved / seconds / 1e6:.0f} MB/s,", end=" ")
    print(f"{moved * 8 / seconds / args.megabits / 1e6:.0%} of the link")
    day_minutes = (in_all + seconds * (DAY_RECORDS / missed - 1)) / 60
    print(f"Every node was ready after {in_all:.1f} s. At that pace, a day of the example takes {day_minutes:.0f} min.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--tallow", default="target/release/tallow", help="the program")
    parser.add_argument("--full-store", default="target/release/examples/full_store", help="the example")
    parser.add_argument("--old", type=int, default=20_000_000, help="records from before the absence")
    parser.add_argument("--missed", type=int, default=50_000_000, help="made-up records during it")
    parser.add_argument("--zone", action="store_true", help="every node of the store's zone is away")
    parser.add_argument("--erase", action="store_true", help="the store returns on an empty disk")
    parser.add_argument("--megabits", type=float, default=1000, help="what the link carries in a second")
    parser.add_argument("--round-trip", type=float, default=2, help="in milliseconds")
    parser.add_argument("--rate", type=int, default=10_000, help="wallet-shaped payments a second")
    parser.add_argument("--seconds", type=int, default=30, help="how long they go on once it returns")
    parser.add_argument("--memory", default="4 GiB", help="each store's budget")
    parser.add_argument("--bank-cores", help="keep the nodes to these, such as 0-7")
    parser.add_argument("--port", type=int, default=28100, help="the first of 36")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        measure(args, Bank(args, Path(folder), stack))


if __name__ == "__main__":
    main()
