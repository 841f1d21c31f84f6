#!/usr/bin/python3
"""K2230: once shedding has settled, it must last for as long as the overload does.

The simulator runs `crossed` on 128 hosts that need about 120 us of CPU time for each datagram.
From 2 s on, at most half of the coflows that start in any 500 ms may expire. A run depends
chaotically on that time, so the script tries several. --control charges no CPU time.
"""

import argparse
import collections
import csv
import subprocess
import sys
import tempfile
from pathlib import Path

DATAGRAM_CPU_TIMES_US = [120, 120.5, 119.5, 121]
SETTLING_TIME_MS = 2000
INTERVAL_MS = 500


def list_lapses(build_directory: Path, cpu_time_us: float) -> list[str]:
    expiries = collections.defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "outcomes.csv"
        command = [str(build_directory / "bin/coflow"), "sim", "--outcomes", str(path)]
        command += "--workload crossed --hosts 128 --duration-s 6".split()
        subprocess.run([*command, "--set", f"datagram_cpu_us={cpu_time_us}"], capture_output=True)
        for row in csv.DictReader(path.read_text().splitlines()):
            start_ms = int(float(row["start_ms"])) // INTERVAL_MS * INTERVAL_MS
            expiries[start_ms].append(row["miss_reason"] == "deadline")
    return [
        f"with {cpu_time_us} us, {sum(flags)} of {len(flags)} coflows expire from {start_ms} ms"
        for start_ms, flags in expiries.items()
        if start_ms >= SETTLING_TIME_MS and 2 * sum(flags) > len(flags)
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    options = parser.parse_args()
    for cpu_time_us in [0] if options.control else DATAGRAM_CPU_TIMES_US:
        try:
            lapses = list_lapses(options.build_directory, cpu_time_us)
        except OSError as error:
            print(f"VERDICT: could not run: {error}")
            return 2
        if lapses:
            print(*lapses, "VERDICT: promise broken", sep="\n")
            return 1
    print("VERDICT: promise holds")
    return 0


sys.exit(main())
