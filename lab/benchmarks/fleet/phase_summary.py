"""Prints where the time of a step's queries and machines went; see README.md."""

import gzip
import json
import math
import statistics
from collections import Counter
from pathlib import Path

from timelines import PHASE_SHARES

# Coflow ends a query at its deadline, so only long timeouts show the whole distribution.
MIN_LONG_TIMEOUT_MS = 150
MIN_SLOW_MACHINE_STOLEN_CPUS = 1
MIN_REPORTED_CPUS = 0.02


def compute_quantile(values: list[float | None], share: float) -> float:
    """None counts as infinite."""
    ordered = sorted(math.inf if value is None else value for value in values)
    return ordered[int(share * len(ordered))] if ordered else math.nan


def compute_percent(flags: list[bool]) -> float:
    return 100 * sum(flags) / max(1, len(flags))


def find_missed_phase(query: dict) -> str | None:
    for share, time_ms in zip(PHASE_SHARES, query["arrived_ms"]):
        if time_ms is None or time_ms > query["timeout_ms"]:
            return f"before {share:.0%}"
    return None


def print_phases(queries: list[dict]) -> None:
    for name in ("handled_ms", "arrived_ms"):
        for quantile in (0.5, 0.99):
            times_ms = [
                compute_quantile([query[name][index] for query in queries], quantile)
                for index in range(len(PHASE_SHARES))
            ]
            print(f"  {name} for 50%, 90% and all of the shards, p{100 * quantile:.0f}: {times_ms}")


def print_last_replies(queries: list[dict], slow_machines: set[int]) -> None:
    completed = [query for query in queries if query["arrived_ms"][-1] is not None]
    from_slow, large, late_request = [], [], []
    for query in completed:
        machine, size, handled_ms, _ = query["last_replies"][-1]
        from_slow.append(machine in slow_machines)
        large.append(size > 2 * query["bytes"] / query["shard_count"])
        late_request.append(handled_ms > query["arrived_ms"][1])
    print(
        f"  last replies: {compute_percent(from_slow):.0f}% from slow machines,"
        f" {compute_percent(large):.0f}% of twice the mean size,"
        f" {compute_percent(late_request):.0f}% handled after 90% had arrived"
    )


def print_misses(queries: list[dict], slow_machines: set[int]) -> None:
    missed = [query for query in queries if find_missed_phase(query)]
    phases = Counter(map(find_missed_phase, missed))
    slow_percent = compute_percent([query["machine"] in slow_machines for query in missed])
    print(f"  {len(missed)} misses: {dict(phases)}; {slow_percent:.0f}% led by slow machines")


def print_machine_time(usages: list[dict]) -> None:
    prefixes = ("idle", "io_wait", "running:", "runnable:", "disk_busy:")
    names = sorted({name for usage in usages for name in usage if name.startswith(prefixes)})
    medians = {name: statistics.median(usage.get(name, 0) for usage in usages) for name in names}
    texts = [f"{name} {cpus:.2f}" for name, cpus in medians.items() if cpus >= MIN_REPORTED_CPUS]
    print(f"  median machine: {', '.join(texts)}")


def print_time_breakdown(results: Path, name: str) -> None:
    usage_paths = list(results.glob(f"*/{name}.usage"))
    usages = [json.loads(path.read_text()) for path in usage_paths]
    print_machine_time(usages)
    queries, round_trips_ms = [], []
    for path, usage in zip(usage_paths, usages):
        if (phases_path := path.with_suffix(".phases.gz")).exists():
            phases = json.loads(gzip.decompress(phases_path.read_bytes()))
            queries += [{**query, "machine": usage["machine"]} for query in phases["queries"]]
            round_trips_ms.append(phases["round_trip_ms"])
    if not queries:
        return
    slow_machines = {
        usage["machine"] for usage in usages if usage["stolen"] >= MIN_SLOW_MACHINE_STOLEN_CPUS
    }
    print(
        f"  least round trip {compute_quantile(round_trips_ms, 0.5):.1f} ms;"
        f" {100 * len(slow_machines) / len(usages):.0f}% of the machines are slow"
    )
    long_queries = [query for query in queries if query["timeout_ms"] >= MIN_LONG_TIMEOUT_MS]
    print_phases(long_queries)
    print_last_replies(long_queries, slow_machines)
    print_misses(queries, slow_machines)
