#!/usr/bin/env python3
"""Compares a large, old bank with an empty one, and times its stores' start, audit, replacement and restore.

Both banks have over a hundred live keysets. Each minute one retires and one is archived, so merges never stop.
Their files are dropped from the page cache twice a second, as if they were far larger than memory.

The old records are made up by the `full_store` example of `tallow-runs`, so an audit can only show that the replicas
agree. Build with `cargo build --release --bins --examples`. It needs Linux, and 100 bytes of disk for each record, or
170 to restore.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

from catch_up import NODES, Bank

STORES = ["a-store", "b-store", "c-store"]
EPOCH_SECONDS = 60
EPOCHS = '[epochs]\nactive = "1min"\nspendable = "100min"\nretry_window = "3min"\n'
LIVE_EPOCHS = 104
EPOCHS_AHEAD = 6
"""These are filled too, since as many are archived while the stores are filled and compared."""
WRONG_CLOCK = Path(__file__).parent.parent / "crates/checks/chaos/src/faults/wrong_clock.c"


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    started = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - started:.1f} s", flush=True)


def wait_for(what: str, condition: Callable[[], bool], seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.05)


def evict_forever(folder: Path) -> None:
    while True:
        for path in folder.glob("data/*/*.run"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(0.5)


def disk_speed(folder: Path) -> float:
    """Bytes a second, written and synced."""
    block, started = os.urandom(8 << 20), time.monotonic()
    with tempfile.TemporaryFile(dir=folder) as file:
        size = sum(file.write(block) for _ in range(256))
        file.flush()
        os.fsync(file.fileno())
        return size / (time.monotonic() - started)


class AgedBank(Bank):
    made_up_failure = "the books have|which should have none"

    def __init__(self, args: argparse.Namespace, folder: Path, port: int, stack: contextlib.ExitStack) -> None:
        """It is created under a clock that is set back, so all its keysets open when it starts."""
        clock = folder.with_suffix(".clock")
        folder.mkdir()
        clock.mkdir()
        subprocess.run(["cc", "-shared", "-fPIC", "-o", clock / "clock.so", WRONG_CLOCK], check=True)
        (clock / "dev").write_text(str(-LIVE_EPOCHS * EPOCH_SECONDS))
        env = os.environ | {"LD_PRELOAD": str(clock / "clock.so"), "WRONG_CLOCK": str(clock)}
        super().__init__(argparse.Namespace(**vars(args) | {"port": port}), folder, stack, EPOCHS, env)
        self.start(*NODES)
        self.run("status", "--wait=2min")

    def is_ready(self, node: str) -> bool:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{self.ports[node] + 1}/ready"):
            return True
        return False

    def fill(self) -> None:
        payments = self.args.records // 2 // LIVE_EPOCHS
        self.stop(*STORES)
        command = [self.args.full_store, "prefill", f"--payments={payments}", f"--retired={LIVE_EPOCHS - 1}"]
        command += [f"--epochs={LIVE_EPOCHS + EPOCHS_AHEAD}", *(f"{self.folder}/data/{store}" for store in STORES)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self.start(*STORES)
        self.run("status", "--wait=2min")

    def pay(self, what: str, rate: int, seconds: int) -> None:
        def cpu_seconds() -> float:
            stats = (Path(f"/proc/{self.processes[store].pid}/stat").read_text().split() for store in STORES)
            return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

        def counts() -> list[float]:
            sums = (sum(self.metric(store, name) for store in STORES) for name in ("runs_block_reads", "runs_lookups"))
            return [cpu_seconds(), *sums]

        before, path = counts(), self.folder / "load.json"
        flags = [f"--rate={rate}", f"--duration={seconds}s", f"--json={path}", "--shape=peak", "--audit=0.01"]
        self.run("load", "soak", *flags, "--http2", "--threads=8")
        cpu, reads, lookups = (now - then for now, then in zip(counts(), before, strict=True))
        report = json.loads(path.read_text())
        waits = report["tally"]["latency"]["payment"]
        print(f"{what} at {rate}: {report['cleared_per_second']:.0f} a second, p50 {waits['p50_ms']:.1f}", end=" ")
        print(f"p99 {waits['p99_ms']:.1f} ms; stores {cpu / report['cleared'] * 1e6:.0f} µs,", end=" ")
        print(f"{reads / lookups:.2f} reads a key", flush=True)

    @contextlib.contextmanager
    def under_load(self) -> Iterator[None]:
        load = threading.Thread(target=self.pay, args=("Meanwhile", self.args.rates[0], self.args.seconds))
        load.start()
        yield
        load.join()

    def describe(self) -> None:
        names = ["runs_rows", "runs_disk_bytes", "runs_memory_bytes", "runs_files"]
        rows, disk, memory, files = (self.metric(STORES[0], name) for name in names)
        print(f"A store has {rows / 1e6:.0f} million rows in {files:.0f} files:", end=" ")
        print(f"{disk / 1e9:.2f} GB of disk and {memory / 1e9:.2f} GB of memory. `tallow check` expects:")
        rate = self.args.records // 2 // LIVE_EPOCHS // EPOCH_SECONDS
        command = [self.args.tallow, "check", f"--rate={rate}", self.folder / "bank.toml"]
        advice = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        print(
            *(
                line
                for line in advice.splitlines()
                if line.startswith(("  disk", "  memory", "  status", "  restores"))
            ),
            sep="\n",
        )

    def restart(self) -> None:
        self.processes[STORES[-1]].kill()
        time.sleep(1)
        with timed("From a store's start until it is ready"):
            self.start(STORES[-1])
            wait_for("the start", lambda: self.is_ready(STORES[-1]), self.args.patience)

    def audit(self) -> None:
        with self.under_load(), timed("An audit with a recount"):
            self.check_replicas("--recount")
        with timed("An audit"):
            self.check_replicas()

    def replace(self) -> None:
        store = STORES[-1]
        self.stop(store)
        shutil.rmtree(self.folder / "data" / store)
        started = time.monotonic()
        self.start(store)
        with self.under_load():
            wait_for("the copy", lambda: self.metric(store, "store_copied_slots") >= 1 << 16, self.args.patience)
            seconds, moved = time.monotonic() - started, self.metric(store, "store_copy_received_bytes")
        print(f"Replacing a store: {seconds:.1f} s, at {moved / seconds / 1e6:.0f} MB/s", flush=True)

    def recover(self) -> None:
        """First every log is lost. Then zones a and b go back to backups, and c returns later with a fork."""
        data, backup = self.folder / "data", self.folder / "backup"
        sequencers, restored = [name for name in NODES if "sequencer" in name], [it for it in NODES if it[0] != "c"]
        for _ in range(3):
            self.pay("Before the loss", self.args.rates[0], 2)
            self.stop(*sequencers)
            for name in sequencers:
                shutil.rmtree(data / name)
            self.start(*sequencers)
            with timed("Recovering from the loss of every log"):
                self.run("recover", "--accept-loss=0")
            self.run("status", "--wait=2min")
        self.stop(*restored)
        for name in restored:
            shutil.copytree(data / name, backup / name, ignore=shutil.ignore_patterns("*.run"))
            for run in (data / name).glob("*.run"):
                os.link(run, backup / name / run.name)
        self.start(*restored)
        self.run("status", "--wait=2min")
        self.pay("In the fork", self.args.rates[0], 2)
        self.stop(*NODES)
        shutil.rmtree(self.folder / "memory")
        for name in restored:
            shutil.rmtree(data / name)
            (backup / name).rename(data / name)
        self.start(*restored)
        with timed("Recovering without a zone"):
            self.run("recover", "--accept-loss=0")
        self.start(*(name for name in NODES if name not in restored))
        wait_for("the alarms", lambda: self.run("status", check=False).count("the bank may lack") > 1, 120)
        with timed("Pooling its fork, with a recount of at most 30 s"):
            self.run("recover", "--accept-loss=0")
        with timed("From then until every zone is whole"):
            wait_for("the copies", lambda: all(map(self.is_ready, STORES)), self.args.patience)

    def has_all_bases(self) -> bool:
        """The records that were made up are in no log."""
        ranges = {tuple(map(int, path.name.split("-")[2:4])) for path in self.folder.glob("bucket/**/bases/[0-9]*")}
        return sum(last + 1 - first for first, last in ranges) == 1 << 16

    def restore(self) -> None:
        self.pay("Before the loss", self.args.rates[0], 2)
        (self.folder / "bucket").mkdir()
        with (self.folder / "bank.toml").open("a") as plan:
            print(f"[archive]\nurl = 'file://{self.folder}/bucket'\nbase_every = '1min'", file=plan)
        self.run("apply")
        with timed("Writing a base"):
            wait_for("the bases", self.has_all_bases, self.args.patience)
        for process in self.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.folder / "data")
        self.start(*NODES)
        with timed("Restoring, until payments clear"):
            self.run("recover", "--accept-loss=0")
        with timed("From then until every zone is whole"):
            wait_for("the copies", lambda: all(map(self.is_ready, STORES)), self.args.patience)
        self.describe()


def main() -> None:
    steps = ["compare", "describe", "restart", "audit", "replace", "recover", "restore"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--tallow", default="target/release/tallow", help="the program")
    parser.add_argument("--full-store", default="target/release/examples/full_store", help="the example")
    parser.add_argument("--steps", nargs="+", choices=steps, default=steps[:-2], help="what to measure, in order")
    parser.add_argument("--records", type=int, default=1_000_000_000, help="in each zone")
    parser.add_argument("--memory", default="4 GiB", help="each store's budget")
    parser.add_argument("--rates", type=int, nargs="+", default=[4000] * 3, help="payments a second, of the peak's mix")
    parser.add_argument("--seconds", type=int, default=20, help="for each of them")
    parser.add_argument("--patience", type=int, default=3600, help="seconds to wait for a copy")
    parser.add_argument("--port", type=int, default=28200, help="the first of 100")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        print(f"The disk writes {disk_speed(Path(name)) / 1e6:.0f} MB/s.")
        aged = AgedBank(args, Path(name, "aged"), args.port, stack)
        with timed("Making up the records"):
            aged.fill()
        threading.Thread(target=evict_forever, args=[aged.folder], daemon=True).start()
        for step in args.steps:
            if step != "compare":
                getattr(aged, step)()
                continue
            with contextlib.ExitStack() as own:
                empty = AgedBank(args, Path(name, "empty"), args.port + 50, own)
                for rate in args.rates:
                    empty.pay("Empty", rate, args.seconds)
                    aged.pay("Aged", rate, args.seconds)


if __name__ == "__main__":
    main()
