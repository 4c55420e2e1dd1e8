#!/usr/bin/env python3
"""Times what an archive costs, with and without `at_risk`, or how fast a bank is restored from one.

With `--model` it instead runs the example bank of docs/sizing.md with days of a few seconds. It counts the bytes on the
link to the bucket, restores the bank over a slow link, and compares all that with what `tallow check --rate` foresees.
Listings are counted apart: stores make most of them by the second, so short days inflate their share.

Every run has a new bank with the defaults of `tallow dev`, and the settings take turns. Every answer is checked.
The bucket is SeaweedFS on this machine, so `weed` must be on the PATH. A relay in front of it adds the round trip.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from banks import dev_bank
from one_gateway import failures, row, table

SETTINGS = ["none", "unset@20", "1000000@20", "0@2", "0@20"]
UP, DOWN, LISTED, LIMIT, CREATES, PEAK = range(6)
# The load generator mints each coin before it spends it. That second output adds this share to the bytes of a payment.
MINTING = 25 / 86


def free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]


def takes_writes(host: str, port: int) -> bool:
    """It takes one write, and then none while it makes its volumes."""
    try:
        for number in range(50):
            request = urllib.request.Request(f"http://{host}:{port}/bank/ready/{number}", b"yes", method="PUT")
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).close()
    except OSError:
        return False
    return True


@contextlib.contextmanager
def s3_server(host: str = "127.0.0.1", first_port: int | None = None) -> Iterator[int]:
    """Gives the port of a server that checks no credentials. It takes seven more ports."""
    ports = list(range(first_port, first_port + 8)) if first_port else free_ports(8)
    command = ["weed", "server", "-dir=.", f"-ip={host}", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024"]
    command += ["-volume.max=64", "-s3", "-s3.port.iceberg=0", "-s3.config=s3.json"]
    command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    for part, port, grpc in zip(["s3", "master", "volume", "filer"], ports[:4], ports[4:], strict=True):
        command += [f"-{part}.port={port}", f"-{part}.port.grpc={grpc}"]
    bank = {"name": "bank", "credentials": [{"accessKey": "bench", "secretKey": "bench"}], "actions": ["Admin"]}
    with tempfile.TemporaryDirectory() as folder:
        identities = [bank, {"name": "anonymous", "actions": ["Admin"]}]
        Path(folder, "s3.json").write_text(json.dumps({"identities": identities}))
        with subprocess.Popen(
            command, cwd=folder, env=os.environ | {"HOME": folder}, stderr=subprocess.DEVNULL
        ) as weed:
            try:
                deadline = time.monotonic() + 120
                while not takes_writes(host, ports[0]):
                    if weed.poll() is not None or time.monotonic() > deadline:
                        raise RuntimeError("the S3 server did not start")
                    time.sleep(0.5)
                yield ports[0]
            finally:
                weed.kill()


@dataclass
class Link:
    """What the relay shares with its parent."""

    # Bytes that have gone up, come as objects and come as listings; any limit on the objects, for each second;
    # and the counts of creates.
    shared: Any = field(default_factory=lambda: multiprocessing.RawArray("d", 6))
    free_at: float = 0
    second: int = 0

    def count_create(self) -> None:
        """Keeps the count of this second, and the highest of any."""
        is_same, self.second = self.second == int(time.monotonic()), int(time.monotonic())
        self.shared[CREATES] = self.shared[CREATES] + 1 if is_same else 1
        self.shared[PEAK] = max(self.shared[PEAK], self.shared[CREATES])

    async def carry(self, direction: int, count: int) -> None:
        self.shared[direction] += count
        if direction == DOWN and self.shared[LIMIT]:
            # A little credit makes up for sleeps that are too long.
            self.free_at = max(self.free_at, time.monotonic() - 0.02) + count / self.shared[LIMIT]
            await asyncio.sleep(self.free_at - time.monotonic())


async def forward(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay: float, note: Callable[[bytes], Awaitable[None]]
) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            await note(data)
            loop.call_later(delay, writer.write, data)
    loop.call_later(delay, writer.close)


async def relay(listener: socket.socket, port: int, round_trip: float, link: Link) -> None:
    async def connect(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answer = DOWN

        async def note_request(data: bytes) -> None:
            nonlocal answer
            answer = LISTED if data.startswith(b"GET ") and b"list-type=" in data else DOWN
            if data.startswith(b"PUT "):
                link.count_create()
            await link.carry(UP, len(data) if answer == DOWN else 0)

        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        replies, requests = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(
            forward(reader, requests, round_trip, note_request),
            forward(replies, writer, 0, lambda data: link.carry(answer, len(data))),
        )

    await (await asyncio.start_server(connect, sock=listener)).serve_forever()


@contextlib.contextmanager
def far_away(port: int, millis: float, link: Link | None = None) -> Iterator[int]:
    """Gives a port that leads to this one, with that round trip."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        fork = multiprocessing.get_context("fork")
        process = fork.Process(target=lambda: asyncio.run(relay(listener, port, millis / 1000, link or Link())))
        process.start()
        try:
            yield listener.getsockname()[1]
        finally:
            process.kill()
            process.join()


def run(tallow: str, folder: Path, *words: str) -> str:
    done = subprocess.run([tallow, *words, f"--dir={folder}"], check=False, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{words} failed: {done.stdout}{done.stderr}")
    return done.stdout


def plan_archive(folder: Path, host: str, port: int, *lines: str) -> None:
    """Adds that server to the plan, or a folder if the port is 0."""
    (folder / "credentials").touch(0o600)
    (folder / "credentials").write_text("aws_access_key_id = bench\naws_secret_access_key = bench\n")
    place = [
        f"url = 's3://bank/{folder.parent.name}-{folder.name}'",
        f"endpoint = 'http://{host}:{port}'",
        "credentials = 'credentials'",
    ]
    if not port:
        (folder / "bucket").mkdir()
        place = [f"url = 'file://{folder}/bucket'"]
    with (folder / "bank.toml").open("a") as plan:
        print("\n[archive]", *place, *lines, sep="\n", file=plan)


def add_archive(tallow: str, folder: Path, port: int, *lines: str) -> None:
    plan_archive(folder, "127.0.0.1", port, *lines)
    run(tallow, folder, "apply")


def pay(tallow: str, folder: Path, rate: int, seconds: int, *flags: str) -> dict[str, Any]:
    path = folder / "report.json"
    run(tallow, folder, "load", "run", f"--json={path}", f"--rate={rate}", f"--duration={seconds}s", *flags)
    report: dict[str, Any] = json.loads(path.read_text())
    if failures(report):
        raise RuntimeError(f"requests failed: {report['tally']['failures']}")
    return report


def cost(options: argparse.Namespace, port: int) -> None:
    table("`at_risk`@ms", "Offered", "Cleared", "Median, ms", "p99, ms", "Most creates in a second")
    for setting in options.settings * options.runs:
        at_risk, _, millis = setting.partition("@")
        with (
            far_away(port, float(millis or 0), link := Link()) as far,
            tempfile.TemporaryDirectory() as name,
            dev_bank([options.tallow, "dev"], Path(name), tls=False),
        ):
            if setting != "none":
                add_archive(options.tallow, Path(name), far, "" if at_risk == "unset" else f"at_risk = {at_risk}")
            for rate in options.rates:
                # The default is too few for payments that take over 30 ms.
                connections = f"--connections={min(max(rate // 3, 32), 8000)}"
                link.shared[CREATES] = link.shared[PEAK] = 0
                report = pay(options.tallow, Path(name), rate, options.seconds, connections, f"--shape={options.shape}")
                median = report["tally"]["latency"]["payment"]["p50_ms"]
                cleared, objects = round(report["cleared_per_second"]), round(link.shared[PEAK])
                row(setting, rate, cleared, f"{median:.1f}", f"{report['p99_ms']:.1f}", objects)


@contextlib.contextmanager
def emptied(nodes: list[dict[str, Any]]) -> Iterator[None]:
    """Runs the nodes of a stopped bank on empty disks."""
    with contextlib.ExitStack() as stack:
        for node in nodes:
            shutil.rmtree(node["data_dir"], ignore_errors=True)
            process = stack.enter_context(subprocess.Popen(node["command"], stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
        yield


def restore(options: argparse.Namespace, port: int) -> None:
    table("From", "Records", "Seconds until payments clear", "Records a second")
    for source in ["the log", "a base"] * options.runs:
        with tempfile.TemporaryDirectory() as name:
            folder, rate = Path(name), options.rates[0]
            with dev_bank([options.tallow, "dev"], folder, tls=False):
                add_archive(options.tallow, folder, port)
                pay(options.tallow, folder, rate, options.seconds, "--shape=wallet")
                if source == "a base":
                    with (folder / "bank.toml").open("a") as plan:
                        print("base_every = '10s'", file=plan)
                    run(options.tallow, folder, "apply")
                    time.sleep(15)
                nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
            with emptied(nodes):
                began_at = time.monotonic()
                run(options.tallow, folder, "recover", "--accept-loss=0", "--changes-are-current")
                seconds, records = time.monotonic() - began_at, 15 * rate * options.seconds
                run(options.tallow, folder, "audit")
            row(source, records, f"{seconds:.1f}", round(records / seconds))


def foreseen(tallow: str, folder: Path, rate: float, years: float) -> list[float]:
    """Mbit/s up and down, and the seconds of a restore at 1 Gbit/s, so long after the first epoch was archived."""
    command = [tallow, "check", f"--rate={round(rate * (1 + MINTING))}", str(folder / "bank.toml")]
    said = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    patterns = [r"upload +(\S+) Mbit/s()()", r"download +(\S+) Mbit/s, and (\S+)()", r"take (\S+) s and (\S+) (\w+)"]
    found = [re.findall(pattern, said)[0] for pattern in patterns]
    # Minting adds no tombstones.
    return [
        float(first) + float(more or 0) * (3600 if unit == "hours" else 1) * years / (1 + MINTING)
        for first, more, unit in found
    ]


def model(options: argparse.Namespace, port: int) -> None:
    def days(count: int) -> str:
        return f"{count * options.day}s"

    def payments() -> float:
        """Each makes three records, with its minting."""
        store = next(node for node in nodes if node["role"] == "store")
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(store["metrics_url"]) as page:
            return float(re.findall(r"^tallow_store_records_applied\S* (\S+)", page.read().decode(), re.M)[0]) / 3

    def mean_rate() -> float:
        """Over the last 121 days, for which records are kept."""
        now, count = time.monotonic(), payments()
        then, before = next((it for it in history if it[0] >= now - 121 * options.day), (born, 0))
        return (count - before) / (now - then)

    def pay_until(day: int) -> float:
        """Keeps up the mean rate in short runs, since a run fails once its keyset stops issuing. Returns that rate."""
        since, before = time.monotonic(), payments()
        while (age := time.monotonic() - born) < day * options.day:
            history.append((time.monotonic(), payments()))
            if (due := round(options.rates[0] * (age + 2) - payments())) < options.rates[0]:
                time.sleep(0.2)
                continue
            with contextlib.suppress(RuntimeError):
                pay(tallow, folder, min(due, 8 * options.rates[0]), 1)
        return (payments() - before) / (time.monotonic() - since)

    def years(day: float) -> float:
        return float((day - 121) * options.day / (365.25 * 86400))

    tallow, link = options.tallow, Link()
    history: list[tuple[float, float]] = []
    epochs = [f"--epoch={days(7)}", f"--spendable={days(84)}", f"--retry-window={days(30)}"]
    table("Figure", "Foreseen", "Measured", "Ratio")
    with far_away(port, 0, link) as far, tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with dev_bank([tallow, "dev", *epochs], folder, tls=False):
            add_archive(tallow, folder, far, f"base_every = '{days(7)}'", f"scrub_every = '{days(30)}'")
            nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
            born = time.monotonic()
            pay_until(126)
            for first in range(126, options.days, 28):
                before, since = link.shared[:], time.monotonic()
                kept, rate = mean_rate(), pay_until(first + 28)
                seconds, age = time.monotonic() - since, years(first + 14)
                # What goes up follows these days' payments, and what comes down those of all days that are kept.
                rates = [rate, (kept + mean_rate()) / 2]
                expected = [foreseen(tallow, folder, rates[direction], age)[direction] for direction in (UP, DOWN)]
                for direction, what in enumerate(["Upload", "Download"]):
                    mbits = (link.shared[direction] - before[direction]) * 8e-6 / seconds
                    label = f"{what} from day {first}, at {rates[direction]:.0f} payments a second, Mbit/s"
                    row(label, f"{expected[direction]:.1f}", f"{mbits:.1f}", f"{mbits / expected[direction]:.2f}")
                row("Listings, Mbit/s", "", f"{(link.shared[LISTED] - before[LISTED]) * 8e-6 / seconds:.1f}", "")
            whole = foreseen(tallow, folder, mean_rate(), years(first + 28))[2] * 1000 / options.mbits
        link.shared[LIMIT] = options.mbits * 1e6 / 8
        with emptied(nodes):
            began_at = time.monotonic()
            run(
                tallow,
                folder,
                "recover",
                "--accept-loss=0",
                "--changes-are-current",
                *["--newest-first"] * options.newest_first,
            )
            seconds = time.monotonic() - began_at
            label = f"Restore at {options.mbits} Mbit/s, until payments clear, s"
            row(label, f"{whole:.1f}", f"{seconds:.1f}", f"{seconds / whole:.2f}")
            if options.newest_first:
                status = [tallow, "status", f"--dir={folder}"]
                while "older keysets" in subprocess.run(status, check=False, capture_output=True, text=True).stdout:
                    time.sleep(1)
                seconds = time.monotonic() - began_at
                row("Until it is whole, s", f"{whole:.1f}", f"{seconds:.1f}", f"{seconds / whole:.2f}")
                time.sleep(20)
            run(tallow, folder, "audit")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("tallow", help="the program, built with --release")
    parser.add_argument("--settings", nargs="+", default=SETTINGS, help="`none`, or AT_RISK@MS; AT_RISK may be `unset`")
    parser.add_argument("--rates", nargs="+", type=int, default=[20_000, 200_000], help="payments a second")
    parser.add_argument("--shape", default="one-coin", help="that of the payments, as for `tallow load`")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument(
        "--restore", action="store_true", help="restore one run at the first rate: 15 records for each payment"
    )
    parser.add_argument("--folder", action="store_true", help="with --restore, the bucket is a folder")
    parser.add_argument("--model", action="store_true", help="run the scale model, at the first rate")
    parser.add_argument("--day", type=int, default=2, help="with --model, the seconds that stand for a day")
    parser.add_argument("--days", type=int, default=182, help="with --model, how old the bank gets; over 126")
    parser.add_argument("--mbits", type=int, default=10, help="with --model, the link's Mbit/s in the restore")
    parser.add_argument("--newest-first", action="store_true", help="with --model, restore the newest keysets first")
    options = parser.parse_args()
    with contextlib.nullcontext(0) if options.folder and options.restore else s3_server() as port:
        (model if options.model else restore if options.restore else cost)(options, port)


if __name__ == "__main__":
    main()
