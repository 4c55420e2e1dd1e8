"""Says where a run of `across.py` spent its time: in each hop, on each kind of machine, and on the slowest ones."""

from collections.abc import Iterable
from statistics import mean
from typing import Any

from across_hosts import Host

Reading = dict[str, Any]


def quantiles(values: Iterable[float], *shares: float) -> list[float]:
    ordered = sorted(values)
    return [ordered[min(int(share * len(ordered)), len(ordered) - 1)] for share in shares] if ordered else []


def cells(values: Iterable[float]) -> str:
    return " | ".join(f"{value:.1f}" for value in values)


def kind(reading: Reading) -> str:
    host = Host(*reading["host"])
    if host.has("sequencer"):
        return "leader" if reading["leads"] else "follower"
    return next(role for role in ("signer", "store", "load") if host.has(role))


def shares(reading: Reading) -> dict[str, float]:
    """Percent of the host's cores, but the disk's is of its time. The first five add up to 100."""
    own, cores = reading["own"], reading["cores"]
    user, system = own.get("user", 0), own.get("system", 0)
    parts = {
        "own code": user,
        "system calls": system,
        "other": max(0, reading["busy"] - user - system),
        "stolen": reading["stolen"],
        "idle": max(0, cores - reading["busy"] - reading["stolen"]),
        "awaiting a core": own.get("queued", 0),
        "disk": reading["disk"] * cores,
    }
    return {name: 100 * part / cores for name, part in parts.items()}


def print_hops(trace: Reading, readings: list[Reading]) -> None:
    """A gateway's wait is that of its typical payment."""
    gateways = {name: it for name, it in trace["gateways"].items() if it["samples"]}
    print("\n| Hop, ms | Typical | Slowest 1% | Half of the gateways | 90% | The last |\n|---" + "|--:" * 5 + "|")
    for hop, typical in trace["bank"]["median_ms"].items():
        spread = quantiles((it["median_ms"][hop] for it in gateways.values()), 0.5, 0.9, 1)
        print(f"| `{hop}` | {cells([typical, trace['bank']['slowest_1_percent_ms'][hop], *spread])} |")
    waits = {name: sum(it["median_ms"].values()) for name, it in gateways.items()}
    whole = [sum(trace["bank"][part].values()) for part in ("median_ms", "slowest_1_percent_ms")]
    print(f"| In all | {cells([*whole, *quantiles(waits.values(), 0.5, 0.9, 1)])} |\n")
    for name in sorted(waits, key=waits.__getitem__, reverse=True)[:3]:
        host = shares(next(it for it in readings if name in it["used"]))
        work = gateways[name]["samples"] / mean(it["samples"] for it in gateways.values())
        print(f"{name}: {waits[name]:.0f} ms, {work:.2f} of the mean work, {host['stolen']:.0f}% stolen")


def print_time(line: Reading) -> None:
    readings = [it for it in line["hosts"] if it.get("used") and "own" in it]
    if not line["load"] or not readings:
        return
    bare = quantiles((wait for it in readings for wait in it["bare_ms"]), 0.5, 0.9, 0.99)
    print(f"\nA bare pipeline's p50, p90 and p99, in ms: {cells(bare)}")
    done = quantiles((it["done_s"] for it in readings if "done_s" in it), 0.5, 0.9, 1)
    print(f"Seconds until half, 90% and all of the generators had their last answer: {cells(done)}")
    print(f"{sum(it['has_ifma'] for it in readings)} of {len(readings)} hosts have IFMA.\n")
    names = list(shares(readings[0]))
    print(f"| Percent | {' | '.join(names)} | Own µs a payment |\n|---" + "|--:" * (len(names) + 1) + "|")
    payments = line["load"]["cleared_per_second"]
    for name in sorted(set(map(kind, readings))):
        hosts = [it for it in readings if kind(it) == name]
        cost = 1e6 * sum(total for it in hosts for total, _ in it["used"].values()) / max(payments, 1)
        print(f"| {len(hosts)} {name} | {cells([*(mean(shares(it)[part] for it in hosts) for part in names), cost])} |")
    for trace in (it["trace"] for it in line["hosts"] if it.get("trace") and it["trace"]["bank"]["samples"]):
        print_hops(trace, readings)
