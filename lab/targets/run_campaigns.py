#!/usr/bin/env python3
"""Runs 30,000 standard seeds of the fault campaign and 5,000 of each other mix.

Prints a row for each mix, and the command that replays each failed seed. The exit status is 1 if a
seed has a violation or crashes.
"""

import argparse
import json
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SEED_COUNTS = {
    "standard": 30_000,
    "many-disks": 5_000,
    "durability": 5_000,
    "long-outages": 5_000,
    "power-loss": 5_000,
    "membership": 5_000,
    "rack-loss": 5_000,
    "failure-domains": 5_000,
    "operations": 5_000,
    "shards": 5_000,
}
BATCH_SIZE = 25
VIOLATION_EXIT_STATUS = 11
TOTALS = ("exempt_read_failures", "beyond_fault_model", "remedies", "orphaned_flows")


def run_seeds(program: Path, mix: str, seeds: range) -> tuple[Counter[str], list[str]]:
    """Returns the sums of TOTALS, and a description of each failed seed."""
    command = f"sim --campaign {seeds.start}:{len(seeds)} --fault-mix {mix}".split()
    run = subprocess.run(
        [program, *command, "--threads", "1", "--json"], capture_output=True, text=True
    )
    if run.returncode > 0 and run.returncode != VIOLATION_EXIT_STATUS:
        sys.exit(f"{program} exited with {run.returncode}: {run.stderr}")
    result = json.loads(run.stdout) if run.returncode >= 0 else {}
    totals = Counter({name: result.get(name, 0) for name in TOTALS})
    if run.returncode == 0:
        return totals, []
    if len(seeds) == 1:
        causes = result.get("violation_examples", [f"crash: {run.stderr.strip()}"])
        return totals, ["\n    ".join([f"  coflow {' '.join(command)} --verbose", *causes])]
    failures = []
    for seed in result.get("failed_seeds", seeds):
        failures += run_seeds(program, mix, range(seed, seed + 1))[1]
    return totals, failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("--coflow", type=Path, default=Path("build/bin/coflow"), help="the program")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--scale", type=float, default=1, help="multiplies every seed count")
    parser.add_argument("--mixes", nargs="+", choices=SEED_COUNTS, default=list(SEED_COUNTS))
    arguments = parser.parse_args()
    has_failed = False
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for mix in arguments.mixes:
            seed_count = round(SEED_COUNTS[mix] * arguments.scale)
            seeds = range(arguments.first_seed, arguments.first_seed + seed_count)
            batches = [
                executor.submit(run_seeds, arguments.coflow, mix, seeds[i : i + BATCH_SIZE])
                for i in range(0, seed_count, BATCH_SIZE)
            ]
            totals: Counter[str] = Counter()
            failed_count = 0
            for batch in batches:
                batch_totals, failures = batch.result()
                totals.update(batch_totals)
                failed_count += len(failures)
                for failure in failures:
                    print(failure, flush=True)
            sums = ", ".join(f"{name} {totals[name]}" for name in TOTALS)
            print(f"{mix}: {failed_count} of {seed_count} seeds failed; {sums}", flush=True)
            has_failed |= failed_count > 0
    return 1 if has_failed else 0


if __name__ == "__main__":
    sys.exit(main())
