"""Compares a bank whose stores are full with one whose stores are empty, then times a restart and a rebuild.

Run it from the repository's root, after `cargo build --release --bins --examples`. It needs Linux.
"""

import argparse
import contextlib
import json
import os
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

TALLOW = "target/release/tallow"
FULL_STORE = "target/release/examples/full_store"
Json = dict[str, Any]


@contextlib.contextmanager
def running(command: list[str]) -> Iterator[None]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()


@contextlib.contextmanager
def bank(folder: Path, port: int) -> Iterator[None]:
    (folder / "cluster.json").unlink(missing_ok=True)
    with running([TALLOW, "dev", f"--dir={folder}", f"--port={port}", "--store-memory=2GiB", "--no-restart"]):
        deadline = time.monotonic() + 120
        while not (folder / "cluster.json").exists():
            if time.monotonic() > deadline:
                raise TimeoutError(f"the bank in {folder} did not start")
            time.sleep(0.1)
        yield


def stores(folder: Path) -> list[Json]:
    return [node for node in json.loads((folder / "cluster.json").read_text())["nodes"] if node["role"] == "store"]


def metric(store: Json, name: str) -> float:
    with urllib.request.urlopen(store["metrics_url"]) as page:
        lines: list[str] = page.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"tallow_{name}"))


def cpu_seconds(store: Json) -> float:
    user, system = Path(f"/proc/{store['pid']}/stat").read_text().split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def evict_forever(root: Path) -> None:
    """Keeps the runs out of the page cache, as if the stores were far larger than memory."""
    while True:
        for path in root.glob("*/data/*/*.run"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(0.5)


def load(folder: Path, rate: int, seconds: int, *flags: str) -> Json:
    report = folder / "report.json"
    command = [TALLOW, "load", "run", f"--dir={folder}", f"--rate={rate}", f"--duration={seconds}s", "--http2"]
    subprocess.run([*command, "--audit=0.02", f"--json={report}", *flags], check=True, capture_output=True)
    result: Json = json.loads(report.read_text())
    return result


def describe(report: Json) -> str:
    waits = report["tally"]["latency"]["payment"]
    return f"{report['cleared_per_second']:.0f} a second, p50 {waits['p50_ms']:.1f} ms, p99 {waits['p99_ms']:.1f} ms"


def compare(folder: Path, rate: int, seconds: int) -> None:
    before = sum(map(cpu_seconds, stores(folder)))
    report = load(folder, rate, seconds)
    cpu = (sum(map(cpu_seconds, stores(folder))) - before) / report["cleared"] * 1e6
    print(f"{folder.name:5} at {rate}: {describe(report)}, {cpu:.1f} µs of store CPU a payment", flush=True)


def kill(store: Json) -> None:
    os.kill(store["pid"], 9)
    time.sleep(1)


def await_ready(store: Json) -> None:
    for _ in range(6000):
        with contextlib.suppress(OSError), urllib.request.urlopen(store["metrics_url"].replace("metrics", "ready")):
            return
        time.sleep(0.01)
    raise TimeoutError(f"{store['name']} did not become ready")


def restart_and_rebuild(folder: Path, rate: int, seconds: int) -> None:
    store = stores(folder)[-1]
    kill(store)
    started = time.monotonic()
    with running(store["command"]):
        await_ready(store)
        print(f"ready {time.monotonic() - started:.2f} s after a kill", flush=True)
    print(f"one store down: {describe(load(folder, rate, seconds))}", flush=True)

    # The made-up records are in no log. Keeping the manifest makes the store copy them rather than replay it.
    for run in Path(store["data_dir"]).glob("*.run"):
        run.unlink()
    start_at = int(time.time()) + 20

    def rebuild() -> None:
        time.sleep(start_at - time.time())
        with running(store["command"]):
            time.sleep(seconds)
            print(f"rebuilt {metric(store, 'store_copy_received_bytes') / seconds / 1e6:.0f} MB a second", flush=True)

    rebuilder = threading.Thread(target=rebuild)
    rebuilder.start()
    print(f"while it rebuilds: {describe(load(folder, rate, seconds, f'--start-at={start_at}'))}", flush=True)
    rebuilder.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="holds both banks, which are made if they are not there")
    parser.add_argument("--payments", type=int, default=250_000_000, help="in each full store")
    parser.add_argument("--rates", type=int, nargs="+", default=[50_000], help="to offer; the first is for the rebuild")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--port", type=int, default=3338)
    parser.add_argument("--rebuild", action="store_true", help="end with a restart and the start of a rebuild")
    options = parser.parse_args()
    empty, full = options.folder / "empty", options.folder / "full"
    if not full.exists():
        with bank(full, options.port + 50):
            time.sleep(2)
            folders = [store["data_dir"] for store in stores(full)]
        subprocess.run([FULL_STORE, "prefill", f"--payments={options.payments}", *folders], check=True)
    threading.Thread(target=evict_forever, args=[options.folder], daemon=True).start()
    with bank(empty, options.port), bank(full, options.port + 50):
        for rate in options.rates:
            for folder in [empty, full] * options.rounds:
                compare(folder, rate, options.seconds)
        if options.rebuild:
            restart_and_rebuild(full, options.rates[0], options.seconds)


if __name__ == "__main__":
    main()
