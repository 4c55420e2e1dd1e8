"""Writes the `bank.toml` of a bank for benchmarks, given its hosts.

Each line of standard input is a zone, a host, and that host's nodes. A number after a role is its threads:

    a  192.0.2.1  sequencer
    a  192.0.2.2  store
    a  192.0.2.3  signer:5 gateway:3
"""

import argparse
import json
import sys
from collections import Counter

PORTS = {"sequencer": 7100, "store": 7200, "signer": 7300, "gateway": 3338}


def machine(name: str, line: str, taken: Counter[tuple[str, str]], args: argparse.Namespace) -> str:
    """`taken` counts each host's nodes of each role, so that every one gets ports of its own."""
    zone, host, *nodes = line.split()
    lines = ["", "[[machine]]", *settings(name=name, zone=zone, address=host, data=args.data)]
    for node in nodes:
        role, _, threads = node.partition(":")
        if role not in PORTS:
            raise ValueError(f"{role!r} is not one of {', '.join(PORTS)}")
        index = taken[host, role]
        taken[host, role] += 1
        lines += ["[[machine.node]]", *settings(role=role, name=f"{name}-{role}{index}", port=PORTS[role] + 2 * index)]
        if threads:
            lines += settings(threads=int(threads))
        if role == "store":
            lines += settings(memory=args.memory)
    return "\n".join(lines)


def settings(**values: str | int) -> list[str]:
    return [f"{key} = {json.dumps(value, ensure_ascii=False)}" for key, value in values.items()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tls", metavar="FOLDER", help="holds cert.pem and key.pem on every host [default: no TLS]")
    parser.add_argument("--data", default="/var/lib/tallow", help="where nodes keep their state")
    parser.add_argument("--memory", default="4 GiB", help="each store's budget")
    args = parser.parse_args()
    public = ["proxy = true"]
    if args.tls:
        certificate = f"{args.tls}/cert.pem"
        public = settings(certificate=certificate, key=f"{args.tls}/key.pem", authority=certificate)
    taken: Counter[tuple[str, str]] = Counter()
    try:
        machines = [
            machine(f"m{number}", line, taken, args) for number, line in enumerate(sys.stdin, 1) if line.strip()
        ]
    except ValueError as error:
        parser.error(f"cannot read the list of hosts: {error}")
    print(
        "version = 1",
        "",
        "[bank]",
        'name = "Benchmark"',
        "dev = true",
        "",
        "[public]",
        *public,
        *machines,
        sep="\n",
    )


if __name__ == "__main__":
    main()
