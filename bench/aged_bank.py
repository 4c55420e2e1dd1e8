#!/usr/bin/env python3
"""Compares a large, old bank with an empty one, and times its stores' start, audit, replacement and restore.

Both banks have over a hundred live keysets. Each minute one retires and one is archived, so merges never stop.
Their files are dropped from the page cache twice a second, as if they were far larger than memory. Stores get as much
memory for each record as the example bank of `docs/sizing.md` has.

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
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from catch_up import NODES, Bank

STORES = ["a-store", "b-store", "c-store"]
EPOCH_SECONDS = 60
EPOCHS = '[epochs]\nactive = "1min"\nspendable = "100min"\nretry_window = "3min"\n'
LIVE_EPOCHS = 104
EPOCHS_AHEAD = 6
"""These are filled too, since as many are archived while the stores are filled and compared."""
MEMORY_SHARE = 1.24
"""The example bank's bytes of memory for each record that is not archived."""
LOAD_MEMORY, BUFFERS_MAX, MEMORY_MIN = 32e6, 860e6, 256 << 20
"""For the filters of the load's own records, and what `tallow check` allows for a store's buffers."""
P99_MAX_MS = 50
THREADS = ["store", "compute", "disk", "background", "transfer"]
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
        for path in folder.glob("*/data/*/*.run"):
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


def prefill(args: argparse.Namespace, *stores: Path) -> None:
    """Makes up the records in the template, unless it has them, and links the stores to them."""
    command = [args.full_store, "prefill", f"--payments={args.records // 2 // LIVE_EPOCHS}"]
    command += [f"--epochs={LIVE_EPOCHS + EPOCHS_AHEAD}", f"--retired={LIVE_EPOCHS - 1}"]
    command += [f"--tombstones={args.tombstones}", f"--template={args.template}"]
    # The store keeps the rest for itself.
    engine_memory = args.memory_bytes - min(args.memory_bytes // 8 + (16 << 20), 96 << 20)
    subprocess.run([*command, f"--memory={engine_memory}", *stores], check=True, stdout=subprocess.DEVNULL)


class AgedBank(Bank):
    made_up_failure = "the books have|which should have none"

    def __init__(self, args: argparse.Namespace, folder: Path, port: int, stack: contextlib.ExitStack) -> None:
        """It is created under a clock that is set back, so all its keysets open when it starts."""
        clock = folder / "clock"
        folder.mkdir()
        clock.mkdir()
        subprocess.run(["cc", "-shared", "-fPIC", "-o", clock / "clock.so", WRONG_CLOCK], check=True)
        (clock / "dev").write_text(str(-LIVE_EPOCHS * EPOCH_SECONDS))
        env = os.environ | {"LD_PRELOAD": str(clock / "clock.so"), "WRONG_CLOCK": str(clock)}
        if args.logs:
            logs = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.logs)))
            (folder / "data").mkdir()
            for name in (name for name in NODES if "sequencer" in name):
                (logs / name).mkdir(mode=0o700)
                (folder / "data" / name).symlink_to(logs / name)
        super().__init__(argparse.Namespace(**vars(args) | {"port": port}), folder, stack, EPOCHS, env)
        self.start(*NODES)
        self.run("status", "--wait=2min")

    def fill(self) -> None:
        self.stop(*STORES)
        prefill(self.args, *(self.folder / "data" / store for store in STORES))
        self.start(*STORES)
        self.run("status", "--wait=2min")
        loaded = [0.0]

        def has_filters() -> bool:
            time.sleep(1)
            loaded.append(sum(self.metric(store, 'runs_memory_bytes{kind="filter"}') for store in STORES))
            return loaded[-1] <= loaded[-2]

        wait_for("the filters", has_filters, self.args.patience)

    def counts(self) -> Counter[str]:
        """The stores' counters, and microseconds of CPU by the name of the thread, or "others" for the other roles."""
        counts: Counter[str] = Counter()
        for node, process in self.processes.items():
            for thread in Path(f"/proc/{process.pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    name = (thread / "comm").read_text().strip() if node in STORES else "others"
                    counts[name] += int((thread / "schedstat").read_text().split()[0]) // 1000
        for name in ("runs_block_reads", "runs_lookups", "runs_considered", "runs_written_bytes"):
            counts[name] = int(sum(self.metric(store, name) for store in STORES))
        return counts

    def pay(self, what: str, rate: int, seconds: int) -> float:
        """Returns p99 in milliseconds."""
        before, path = self.counts(), self.folder / "load.json"
        pinned = ["taskset", "-c", self.args.load_cores] if self.args.load_cores else []
        flags = [f"--rate={rate}", f"--duration={seconds}s", f"--json={path}", "--shape=peak", "--audit=0.01"]
        command = [*pinned, self.args.tallow, "load", "soak", f"--dir={self.folder}", *flags, "--http2", "--threads=8"]
        result = subprocess.run(command, check=False, capture_output=True, text=True)
        if result.returncode:
            raise RuntimeError(result.stdout + result.stderr)
        used, report = self.counts() - before, json.loads(path.read_text())
        each = defaultdict(float, {name: count / report["cleared"] for name, count in used.items()})
        waits, threads = report["tally"]["latency"]["payment"], [each[name] for name in THREADS]
        print(
            f"{what} {rate}: {report['cleared_per_second']:.0f}/s,",
            f"p50 {waits['p50_ms']:.1f} p99 {waits['p99_ms']:.1f};",
            f"µs {each['others']:.0f} + stores {sum(threads):.0f} ({' '.join(f'{it:.0f}' for it in threads)});",
            f"a key {each['runs_considered'] / each['runs_lookups']:.1f} runs",
            f"{each['runs_block_reads'] / each['runs_lookups']:.2f} reads; wrote {each['runs_written_bytes']:.0f} B",
            flush=True,
        )
        return float(waits["p99_ms"])

    def climb(self, what: str) -> None:
        """Offers each rate, until two in a row miss the limit."""
        met: list[bool] = []
        for rate in self.args.rates:
            met.append(self.pay(what, rate, self.args.seconds) <= P99_MAX_MS)
            if met[-2:] == [False, False]:
                break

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
                self.run("recover", "--accept-loss=0", "--changes-are-current")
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
            self.run("recover", "--accept-loss=0", "--changes-are-current")
        self.start(*(name for name in NODES if name not in restored))
        wait_for("the alarms", lambda: self.run("status", check=False).count("the bank may lack") > 1, 120)
        with timed("Pooling its fork, with a recount of at most 30 s"):
            self.run("recover", "--accept-loss=0", "--changes-are-current")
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
            self.run("recover", "--accept-loss=0", "--changes-are-current")
        with timed("From then until every zone is whole"):
            wait_for("the copies", lambda: all(map(self.is_ready, STORES)), self.args.patience)
        self.describe()


def main() -> None:
    steps = ["empty", "aged", "describe", "restart", "audit", "replace", "recover", "restore"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--tallow", default="target/release/tallow", help="the program")
    parser.add_argument("--full-store", default="target/release/examples/full_store", help="the example")
    parser.add_argument("--steps", nargs="*", choices=steps, default=steps[:-2], help="what to measure, in order")
    parser.add_argument("--records", type=int, default=1_000_000_000, help="in each zone")
    parser.add_argument("--tombstones", type=int, default=0, help="in each zone, at the start")
    parser.add_argument("--template", type=Path, help="a folder that keeps the made-up records for the next run")
    parser.add_argument("--memory-bytes", type=int, help="each store's budget, in place of the example bank's share")
    parser.add_argument("--logs", type=Path, help="a folder for the sequencers' files, as if they had their own disks")
    parser.add_argument("--cached", action="store_true", help="leave the files in the page cache")
    parser.add_argument("--rates", type=int, nargs="+", default=[4000] * 3, help="payments a second, of the peak's mix")
    parser.add_argument("--seconds", type=int, default=20, help="for each of them")
    parser.add_argument("--patience", type=int, default=3600, help="seconds to wait for a copy")
    parser.add_argument("--bank-cores", help="keep the nodes to these, such as 0-7")
    parser.add_argument("--load-cores", help="and the generator to these")
    parser.add_argument("--port", type=int, default=28200, help="the first of 100")
    args = parser.parse_args()
    share = MEMORY_SHARE * args.records + LOAD_MEMORY
    args.memory_bytes = args.memory_bytes or max(int(share + min(share, BUFFERS_MAX)), MEMORY_MIN)
    args.memory = f"{args.memory_bytes} B"
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        args.template = args.template or Path(name, "template")
        if set(args.steps) != {"empty"}:
            with timed("Making up the records"):
                prefill(args)
        if not args.cached:
            threading.Thread(target=evict_forever, args=[Path(name)], daemon=True).start()
        if {"replace", "restore"} & set(args.steps):
            print(f"The disk writes {disk_speed(Path(name)) / 1e6:.0f} MB/s.")
        print(f"For each payment: µs of the other roles + of the stores ({' '.join(THREADS)})")
        aged = None
        for step in args.steps:
            if step == "empty":
                with contextlib.ExitStack() as own:
                    AgedBank(args, Path(name, "empty"), args.port + 50, own).climb("Empty")
                shutil.rmtree(Path(name, "empty"))
                continue
            if not aged:
                aged = AgedBank(args, Path(name, "aged"), args.port, stack)
                aged.fill()
            if step == "aged":
                aged.climb("Aged")
            else:
                getattr(aged, step)()


if __name__ == "__main__":
    main()
