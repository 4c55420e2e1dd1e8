"""Prints the results of `across.py`. A run counts only if all that was offered cleared and every check passed."""

import bisect
import itertools
import json
from collections import Counter
from pathlib import Path
from typing import Any, NamedTuple

from across_hosts import Host, Run, describe
from across_time import print_time

P99_MAX_MS = 50
# After a zone is lost, p99 may be over the limit for this many seconds.
FAILOVER_S = 2
# A run goes from idle to its whole rate at once. Its p99 is also given without these seconds, in which windows open.
START_S = 2


class Result(NamedTuple):
    run: Run
    cleared: float
    p50_ms: float
    p99_ms: float
    failures: set[str]

    @property
    def holds(self) -> bool:
        return self.p99_ms <= P99_MAX_MS and not self.failures


def judge(line: dict[str, Any]) -> Result:
    run, hosts, load = Run(*line["run"]), line["hosts"], line["load"]
    failures = {host["failure"] for host in hosts if "failure" in host}
    if load:
        p50_ms = load["tally"]["latency"]["payment"]["p50_ms"]
        return Result(run, load["cleared_per_second"], p50_ms, load["p99_ms"], failures)
    claims = [it for host in hosts for it in host.get("claims", [])]
    if not claims:
        return Result(run, 0, 0, 0, failures or {"no report"})
    if any(it[count] for it in claims for count in ("read_again", "turned_away", "unanswered")):
        failures.add("claims were sent back")
    fed: Counter[str] = Counter()
    for host in hosts:
        fed.update({Host(*host["host"]).zone: host["records"]} if "records" in host else {})
    # Each signer funds itself with one more claim.
    records = 2 * sum(it["committed"] + 1 for it in claims)
    if min(fed.values()) < records:
        failures.add("stores were behind")
    if max(fed.values()) > records + 2 * sum(it.get("in_doubt", 0) for it in claims):
        failures.add("stores were fed too much")
    p50_ms, p99_ms = (max(it[key] for it in claims) for key in ("p50_ms", "p99_ms"))
    return Result(run, sum(it["per_second"] for it in claims), p50_ms, p99_ms, failures)


def p99_by_second(line: dict[str, Any]) -> list[float]:
    return [line["load"]["tally"]["seconds"][str(it)]["latency"]["p99_ms"] for it in range(Run(*line["run"]).seconds)]


def settled_p99_ms(line: dict[str, Any]) -> float:
    seconds = (it for second, it in line["load"]["tally"]["seconds"].items() if int(second) >= START_S)
    buckets = sorted(bucket for it in seconds for bucket in it["latency"]["buckets"])
    counts = list(itertools.accumulate(count for _, count in buckets))
    return float(buckets[bisect.bisect_left(counts, 0.99 * counts[-1])][0] / 1000) if buckets else 0


def row(line: dict[str, Any]) -> str:
    run, cleared, p50_ms, p99_ms, failures = judge(line)
    bank = [it for it in line["hosts"] if "cores" in it and it["used"] and not Host(*it["host"]).has("load")]
    stolen = sum(it["stolen"] for it in bank) / max(1, sum(it["cores"] for it in bank))
    worst = max((it["stolen"] / it["cores"] for it in bank), default=0)
    notes = sorted(failures) + run.flags + (["a zone down"] if run.fault == "zone-down" else [])
    notes += [run.at_risk] if run.at_risk else []
    if line["load"] and not run.loses_zone:
        notes.append(f"p99 {settled_p99_ms(line):.0f} after {START_S} s")
    elif line["load"]:
        after = p99_by_second(line)[run.lost_s.start + FAILOVER_S :]
        over = sum(it > P99_MAX_MS for it in after)
        notes.append(
            f"zone lost: {over} of {len(after)} later seconds over {P99_MAX_MS} ms, the worst {max(after):.0f}"
        )
    offer = f"{run.program} | {run.machines} | {run.shape} | {run.seconds} | {run.rate:,}"
    return (
        f"| {offer} | {cleared:,.0f} | {p50_ms:.0f} | {p99_ms:.0f} | {stolen:.1%}, {worst:.0%} | {'; '.join(notes)} |"
    )


def print_detail(line: dict[str, Any]) -> None:
    print(f"\n{','.join(map(str, line['run'][:5]))} took {line['took_s']:.0f} s")
    print_time(line)
    if line["load"]:
        print("  p99 of each second:", *(f"{it:.0f}" for it in p99_by_second(line)))
    for host in sorted((it for it in line["hosts"] if it.get("used")), key=lambda it: it["host"]):
        name = host["host"][1] + (" leads" if host.get("leads") else "")
        waits = "; p50 {p50_ms:.0f} and p99 {p99_ms:.0f} ms".format(**host["waits"]) if "waits" in host else ""
        print(f"  {host['host'][0]} {name}: {describe(host)}{waits}")


def print_scaling(results: list[Result]) -> None:
    """A size's rate is the highest that held in more than half of its runs."""
    tries: dict[tuple[str, str, int, int], list[bool]] = {}
    for result in (it for it in results if not it.run.loses_zone):
        tries.setdefault((result.run.program, result.run.shape, result.run.machines, result.run.rate), []).append(
            result.holds
        )
    best: dict[tuple[str, str], dict[int, int]] = {}
    for (program, shape, machines, rate), held in sorted(tries.items()):
        if 2 * sum(held) > len(held):
            best.setdefault((program, shape), {})[machines] = rate
    for (program, shape), rates in best.items():
        each = rates[min(rates)] / min(rates)
        sizes = ", ".join(f"{rate:,} on {size} ({rate / size / each:.0%} of linear)" for size, rate in rates.items())
        print(f"Within {P99_MAX_MS} ms, {program}, {shape}: {sizes}")


def report(paths: list[Path], detail: bool) -> None:
    lines = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    print(
        "| Program | Machines | Shape | Seconds | Offered | Cleared | p50, ms | p99, ms | Stolen: all, worst host | |"
    )
    print("|---|--:|---|--:|--:|--:|--:|--:|--:|---|", *map(row, lines), "", sep="\n")
    print_scaling([judge(line) for line in lines])
    for line in lines if detail else []:
        print_detail(line)
