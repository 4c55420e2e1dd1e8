#!/usr/bin/env python3
"""Measures what connections cost one gateway. Every run has a new bank.

new     CPU for a payment on a new TLS connection, beside nginx returning a fixed reply on one
kept    CPU for a payment on one of many kept connections, without TLS
idle    memory for idle connections of each kind over TLS, and whether so many are held
linger  what is cut when phones leave their connections open, beside payers and subscribers

For CPU, all servers run at the same time on the same core. That makes each cost larger, but a virtual machine's speed
drifts too much for turns to be compared.
"""

import argparse
import contextlib
import itertools
import socket
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import one_gateway
from banks import KEYS, running
from one_gateway import Gateway, begin, cpu_seconds, failures, memory_mib, per_second, row, sleep_until, table

SECONDS = 8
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


@dataclass
class Server:
    name: str
    gateway: Gateway
    pid: int
    # The count in a generator's report that its replies add to.
    counted_as: str = "cleared"
    url: str | None = None


def compare(servers: list[Server], flags: str, *cells: str) -> None:
    """Loads the servers at the same time, and prints each one's CPU for a request."""
    flags += f" --duration={SECONDS}s --threads=1"
    loads = [it.gateway.load(flags, 128 if "--phones" in flags else None, it.url) for it in servers]
    start, readings = begin(*loads), []
    for second in (MEASURED.start, MEASURED.stop):
        sleep_until(start + second)
        readings.append([cpu_seconds(server.pid) for server in servers])
    for server, load, before, after in zip(servers, loads, *readings, strict=True):
        rate = per_second([load.report()], server.counted_as, MEASURED)
        row(server.name, *cells, f"{1e6 * (after - before) / len(MEASURED) / rate:.1f}", rate)


def start_all(
    stack: contextlib.ExitStack, options: argparse.Namespace, banks: list[str], key: str | None
) -> list[Server]:
    gateways = [stack.enter_context(one_gateway.gateway(options, bank, key)) for bank in banks]
    return [Server(Path(bank).name, gateway, gateway.pid) for bank, gateway in zip(banks, gateways, strict=True)]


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
    for key, version, _ in itertools.product(options.keys, options.http, range(options.runs)):
        with contextlib.ExitStack() as stack:
            servers = start_all(stack, options, banks, key)
            pid, url = stack.enter_context(nginx(servers[0].gateway, version == "2"))
            rate = {"p256": 5000, "rsa2048": 2000, "rsa4096": 500}[key]
            flags = f"--phones=1 --rate={rate} --patience=1s" + " --http2" * (version == "2")
            compare([*servers, Server("nginx", servers[0].gateway, pid, "failed", url)], flags, key, version)


def kept(options: argparse.Namespace, banks: list[str]) -> None:
    table("Bank", "HTTP", "CPU, µs", "A second")
    for version, _ in itertools.product(options.http, range(options.runs)):
        with contextlib.ExitStack() as stack:
            flags = "--http2 --connections=16" if version == "2" else "--connections=1000"
            compare(start_all(stack, options, banks, None), f"{flags} --rate={options.rate}", version)


def idle(options: argparse.Namespace, banks: list[str]) -> None:
    table("Bank", "Kind", "Opened", "Lost", "Resident, KiB each", "Charged, KiB each")
    # As many as the manual says that a thread holds.
    kinds = [("HTTP/1.1", "--merchants", 19_000), ("HTTP/2", "--http2 --merchants", 12_000)]
    kinds.append(("WebSocket", "--subscribers", 19_000))
    for _, (kind, flag, each), bank in itertools.product(range(options.runs), kinds, banks):
        count = each * options.threads
        with one_gateway.gateway(options, bank, "p256") as gateway:
            before = memory_mib(gateway.pid, "VmRSS")
            flags = f"{flag}={each} --rate=100 --connections=4 --duration={SECONDS}s"
            loads = [gateway.load(flags) for _ in range(options.threads)]
            sleep_until(begin(*loads) + SECONDS - 1)
            resident, charged = memory_mib(gateway.pid, "VmRSS") - before, gateway.metric("http_client_bytes") / 2**20
            counts = [load.report()["tally"]["counts"] for load in loads]
            opened, lost = (sum(it.get(name, 0) for it in counts) for name in ("merchants", "merchants_cut"))
            row(Path(bank).name, kind, opened, lost, *(f"{mib * 1024 / count:.1f}" for mib in (resident, charged)))


def linger(options: argparse.Namespace, banks: list[str]) -> None:
    table("Bank", "Evicted", "Phones' requests cut", "Kept requests cut", "Kept p99, ms", "Subscribers cut")
    for _, bank in itertools.product(range(options.runs), banks):
        with one_gateway.gateway(options, bank, "p256") as gateway:
            flags = "--duration=30s --threads=1"
            # A generator closes its oldest sockets once it has no others, so there are enough that none does.
            crowd = [gateway.load(f"{flags} --rate=250 --phones=1 --phones-leave=vanish") for _ in range(4)]
            payers = gateway.load(f"{flags} --rate=1000 --connections=200")
            subscribers = gateway.load(f"{flags} --rate=10 --connections=1 --subscribers=1000")
            begin(*crowd, payers, subscribers)
            cut = sum(failures(load.report()) for load in crowd)
            paid, lost = payers.report(), subscribers.report()["tally"]["counts"].get("merchants_cut", 0)
            row(
                Path(bank).name,
                gateway.metric("http_evicted_total"),
                cut,
                failures(paid),
                paid["p99_ms"],
                lost,
            )


def main() -> None:
    modes = {mode.__name__: mode for mode in (new, kept, idle, linger)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=modes)
    one_gateway.add_options(parser)
    parser.add_argument("--keys", nargs="+", choices=KEYS, default=["p256", "rsa2048"], help="for new")
    parser.add_argument("--http", nargs="+", choices=["1.1", "2"], default=["1.1", "2"])
    parser.add_argument("--rate", type=int, default=8000, help="payments a second, for kept")
    options = parser.parse_args()
    modes[options.mode](options, options.banks or [options.tallow])


if __name__ == "__main__":
    main()
