#!/usr/bin/env python3
"""A hook of `data_path_bench lead-daemon`: adds hosts to the cluster file, and reloads after each.

For each reload it prints the upper bound of the histogram bucket that holds the longest iteration
of the aggregator's event loop, in milliseconds. The control leaves the reload out.
"""

import json
import math
import os
import subprocess
import sys
import time
from pathlib import Path

DIRECTORY = Path(os.environ["DIRECTORY"])


def run_coflow(command: str) -> bytes:
    return subprocess.check_output([sys.argv[1], command, "--json", "-s", DIRECTORY / "0.sock"])


def measure_longest_iteration_ms(added_host: int | None) -> float:
    initial = json.loads(run_coflow("metrics"))["iteration_seconds"]
    if added_host is not None:
        with (DIRECTORY / "cluster.toml").open("a") as file:
            print(f'\n[[hosts]]\nid = {added_host}\nname = "added{added_host}"', file=file)
            print(f'address = "127.0.0.1:{added_host}"', file=file)
        run_coflow("reload")
    time.sleep(0.1)
    final = json.loads(run_coflow("metrics"))["iteration_seconds"]
    buckets = zip([*final["upper_bounds"], math.inf], initial["counts"], final["counts"])
    return 1000 * max(bound for bound, before, after in buckets if after > before)


for label, hosts in (("control", [None] * 9), ("reload", range(3001, 3010))):
    durations_ms = sorted(map(measure_longest_iteration_ms, hosts))
    print(f"{label}_ms=", *(f"{duration:g}" for duration in durations_ms))
