#!/usr/bin/env python3
"""Merges the machines' results of run_steps.py; see README.md."""

import argparse
import csv
import gzip
import json
import statistics
import subprocess
import sys
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "probes"))

from phase_summary import print_time_breakdown  # noqa: E402
from summarize_probe import print_summaries  # noqa: E402

MAX_QUERY_TIMEOUT_MS = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="directory with each machine's --output")
    parser.add_argument("steps", nargs="*", help="names; default: all, in the order of their runs")
    parser.add_argument("--coflow", default="build/bin/coflow", help="program that merges records")
    parser.add_argument("--fault", action="append", default=[], help="as for `coflow bench merge`")
    parser.add_argument("--warmup-s", type=float, default=3, help="arrivals that are not counted")
    return parser.parse_args()


def describe_share(label: str, rows: list[dict[str, str]]) -> str:
    reasons = Counter(row["miss_reason"] or "other" for row in rows if row["on_time"] == "0")
    shares = [f"{name} {100 * count / len(rows):.1f}%" for name, count in reasons.most_common()]
    on_time_percent = 100 - 100 * reasons.total() / max(1, len(rows))
    return f"  {label}: {on_time_percent:.1f}% of {len(rows)} on time; {', '.join(shares)}"


def summarize_bench(name: str, paths: list[Path], options: argparse.Namespace) -> None:
    record_paths = [path.with_suffix("") for path in paths]
    for path, record_path in zip(paths, record_paths):
        record_path.write_bytes(gzip.decompress(path.read_bytes()))
    outcomes_path = options.results / f"{name}.csv"
    command = [options.coflow, "bench", "merge", "--json", f"--outcomes={outcomes_path}"]
    command += [f"--fault={fault}" for fault in options.fault]
    output = subprocess.run([*command, *record_paths], stdout=subprocess.PIPE, check=False).stdout
    (options.results / f"{name}.json").write_bytes(output)
    result = json.loads(output)
    print(
        f"{name}: records={len(paths)} cpu_us={result['total_cpu_us_per_flow']:.0f}"
        f" datagrams={result['datagrams_per_flow']:.2f} violations={result['violations_by_check']}"
    )
    with outcomes_path.open() as file:
        rows = [
            row for row in csv.DictReader(file) if float(row["start_ms"]) >= options.warmup_s * 1e3
        ]
    print(describe_share("gathers", [row for row in rows if row["api"] == "gather"]))
    stored = [(float(row["timeout_ms"]), row) for row in rows if row["api"] == "stored"]
    queries = [row for timeout_ms, row in stored if 100 <= timeout_ms <= MAX_QUERY_TIMEOUT_MS]
    print(describe_share("stored from 100 ms", queries))
    for timeout_ms, row in stored:
        if timeout_ms > MAX_QUERY_TIMEOUT_MS:
            print(f"  bulk: on_time={row['on_time']} bytes={row['bytes']} end_ms={row['end_ms']}")


def summarize_step(name: str, options: argparse.Namespace) -> None:
    if record_paths := sorted(options.results.glob(f"*/{name}.record.gz")):
        summarize_bench(name, record_paths, options)
    else:
        print_summaries(sorted(options.results.glob(f"*/{name}.json")))
    usages = [json.loads(path.read_text()) for path in options.results.glob(f"*/{name}.usage")]
    for key in ("busy", "stolen"):
        cpus = [usage[key] for usage in usages]
        print(f"  {key} CPUs: median {statistics.median(cpus):.2f}, max {max(cpus):.2f}", end=";")
    print(f" exit statuses: {dict(Counter(usage['exit_status'] for usage in usages))}")
    if times_s := sorted(time_s for usage in usages for time_s in usage.get("catch_up_s", [])):
        print(
            f"  {len(times_s)} hosts had their witnesses before the load:"
            f" half after {statistics.median(times_s)} s, and all of those after {times_s[-1]} s"
        )
    print_time_breakdown(options.results, name)


def main() -> None:
    options = parse_arguments()
    paths = sorted(options.results.glob("*/*.usage"), key=lambda path: path.stat().st_mtime)
    for name in options.steps or dict.fromkeys(path.stem for path in paths):
        summarize_step(name, options)


if __name__ == "__main__":
    main()
