#!/usr/bin/env python3
"""Measures what connections cost one gateway. Every run has a new bank, and releases take turns.

new     CPU for a payment on a new TLS connection, beside nginx returning a fixed reply on one
kept    CPU for a payment on one of many kept connections, without TLS
idle    memory for idle connections of each kind over TLS, and whether so many are held
linger  what is cut when phones leave their connections open, beside payers and subscribers
"""

import argparse
import contextlib
import itertools
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import one_gateway
from banks import KEYS, running
from one_gateway import Gateway, cpu_seconds, failures, memory_mib, per_second, row, sleep_until, start_for, table

SECONDS = 6
# CPU is read over these seconds of the timed phase, when every connection is open.
MEASURED = range(2, SECONDS)
# Funding comes from 127.0.0.1 and reaches the gateway. Phones come from other addresses, and get 300 fixed bytes.
NGINX = """
daemon off; master_process off; pid {folder}/nginx.pid; error_log {folder}/nginx.log;
events {{ worker_connections 4096; }}
http {{
    access_log off; client_max_body_size 4m; client_body_buffer_size 4m;
    server {{
        listen 127.0.0.1:{port} ssl backlog=4096 {http2};
        ssl_certificate {folder}/public.pem; ssl_certificate_key {folder}/public.key;
        ssl_protocols TLSv1.3; ssl_session_tickets off; ssl_session_cache off;
        location / {{
            if ($remote_addr != 127.0.0.1) {{ return 503 "{reply}"; }}
            proxy_pass {url}; proxy_ssl_protocols TLSv1.3;
        }}
    }}
}}
"""


def cpu_us(gateway: Gateway, pid: int, rate: int, flags: str, field: str, url: str | None = None) -> list[float]:
    """Runs two generators, and returns the process's CPU for each request counted in `field`, and their rate."""
    start = start_for(rate * SECONDS)
    flags += f" --rate={rate // 2} --start-at={start} --duration={SECONDS}s --threads=1"
    loads = [gateway.load(flags, 128 if "--phones" in flags else None, url) for _ in range(2)]
    sleep_until(start + MEASURED.start)
    before = cpu_seconds(pid)
    sleep_until(start + MEASURED.stop)
    used = cpu_seconds(pid) - before
    count = per_second([load.report() for load in loads], field, MEASURED)
    return [1e6 * used / len(MEASURED) / count, count]


@contextlib.contextmanager
def nginx(gateway: Gateway, is_http2: bool) -> Iterator[tuple[int, str]]:
    """Runs nginx on the gateway's core, with its certificate. Gives its process and its URL."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    config, pid_file = gateway.folder / "nginx.conf", gateway.folder / "nginx.pid"
    names = {"folder": gateway.folder, "port": port, "url": gateway.url, "http2": "http2" if is_http2 else ""}
    config.write_text(NGINX.format(reply="x" * 300, **names))
    with running(["nginx", "-c", str(config)], lambda: pid_file.exists() and bool(pid_file.read_text())):
        pid = int(pid_file.read_text())
        one_gateway.pin(pid, gateway.own_cores)
        yield pid, f"https://127.0.0.1:{port}"


def new(options: argparse.Namespace, banks: list[str]) -> None:
    table("Server", "Key", "HTTP", "CPU, µs", "A second")
    for key, version, _, bank in itertools.product(options.keys, options.http, range(options.runs), banks):
        rate = {"p256": 14_000, "rsa2048": 4000, "rsa4096": 1000}[key]
        flags = "--phones=1 --patience=1s" + " --http2" * (version == "2")
        with one_gateway.gateway(options, bank, key) as gateway:
            row(Path(bank).name, key, version, *cpu_us(gateway, gateway.pid, rate, flags, "cleared"))
            if bank == options.tallow:
                with nginx(gateway, version == "2") as (pid, url):
                    row("nginx", key, version, *cpu_us(gateway, pid, rate, flags, "failed", url))


def kept(options: argparse.Namespace, banks: list[str]) -> None:
    table("Bank", "HTTP", "CPU, µs", "A second")
    for version, _, bank in itertools.product(options.http, range(options.runs), banks):
        flags = "--http2 --connections=16" if version == "2" else "--connections=1000"
        with one_gateway.gateway(options, bank, None) as gateway:
            cpu, rate = cpu_us(gateway, gateway.pid, options.rate, flags, "cleared")
            row(Path(bank).name, version, f"{cpu:.1f}", rate)


def idle(options: argparse.Namespace, banks: list[str]) -> None:
    table("Bank", "Kind", "Opened", "Lost", "Resident, KiB each", "Charged, KiB each")
    kinds = {"HTTP/1.1": "--merchants={}", "HTTP/2": "--http2 --merchants={}", "WebSocket": "--subscribers={}"}
    count = options.count * options.threads
    for (kind, flag), _, bank in itertools.product(kinds.items(), range(options.runs), banks):
        with one_gateway.gateway(options, bank, "p256") as gateway:
            before, start = memory_mib(gateway.pid, "VmRSS"), int(time.time()) + 10 + options.count // 1000
            flags = f"{flag.format(options.count)} --rate=100 --connections=4 --start-at={start} --duration={SECONDS}s"
            loads = [gateway.load(flags) for _ in range(options.threads)]
            sleep_until(start + SECONDS - 1)
            resident, charged = memory_mib(gateway.pid, "VmRSS") - before, gateway.metric("http_client_bytes") / 2**20
            counts = [load.report()["tally"]["counts"] for load in loads]
            opened, lost = (sum(each.get(name, 0) for each in counts) for name in ("merchants", "merchants_cut"))
            row(Path(bank).name, kind, opened, lost, *(f"{mib * 1024 / count:.1f}" for mib in (resident, charged)))


def linger(options: argparse.Namespace, banks: list[str]) -> None:
    table("Bank", "HTTP", "Evicted", "Phones' requests cut", "Kept requests cut", "Kept p99, ms", "Subscribers cut")
    for version, _, bank in itertools.product(options.http, range(options.runs), banks):
        with one_gateway.gateway(options, bank, "p256") as gateway:
            flags = f"--start-at={start_for(100_000)} --duration=40s --threads=1" + " --http2" * (version == "2")
            # A generator closes its oldest sockets once it has no others, so there are enough that none does.
            crowd = [gateway.load(f"{flags} --rate=200 --phones=1 --phones-leave=vanish") for _ in range(4)]
            payers = gateway.load(f"{flags} --rate=1000 --connections=200" + " --streams=1" * (version == "2"))
            subscribers = gateway.load(f"{flags} --rate=10 --connections=1 --subscribers=1000").report()
            cut = sum(failures(load.report()) for load in crowd)
            paid, lost = payers.report(), subscribers["tally"]["counts"].get("merchants_cut", 0)
            row(Path(bank).name, version, gateway.metric("http_evicted_total"), cut, failures(paid), paid["p99_ms"], lost)


def main() -> None:
    modes = {mode.__name__: mode for mode in (new, kept, idle, linger)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=modes)
    one_gateway.add_options(parser)
    parser.add_argument("--keys", nargs="+", choices=KEYS, default=["p256", "rsa2048"], help="for new")
    parser.add_argument("--http", nargs="+", choices=["1.1", "2"], default=["1.1", "2"])
    parser.add_argument("--rate", type=int, default=30_000, help="payments a second, for kept")
    parser.add_argument("--count", type=int, default=16_384, help="connections for each thread, for idle")
    options = parser.parse_args()
    modes[options.mode](options, options.banks or [options.tallow])


if __name__ == "__main__":
    main()
