#!/usr/bin/env python3
"""Runs `coflow bench` with random faults for a long time, and samples the daemons' resource use.

Prints the largest and the median daemon for each tenth of the run, and the resident memory by the
daemon's age, because a restart hides a leak. Exits with the status of `coflow bench`. Arguments
after `--` go to `coflow bench`.
"""

import argparse
import csv
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

ROW_COUNT = 10
MEBIBYTE = 1 << 20


class Sample(NamedTuple):
    time_s: float
    host: int
    age_s: float
    resident_mib: float
    descriptors: int
    disk_mib: float


def sample_daemon(host_directory: Path) -> tuple[int, float, int, float]:
    """Returns the process id, resident MiB, descriptor count and MiB on disk."""
    process_id = int((host_directory / "pid").read_text().split()[0])
    process = Path("/proc", str(process_id))
    status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
    blocks = sum(path.stat().st_blocks for path in (host_directory / "data").rglob("*"))
    return (
        process_id,
        int(status["VmRSS"].split()[0]) / 1024,
        len(list((process / "fd").iterdir())),
        blocks * 512 / MEBIBYTE,
    )


def collect_samples(
    bench: subprocess.Popen[bytes], directory: Path, host_count: int, interval_s: float
) -> list[Sample]:
    samples = []
    start = time.monotonic()
    first_seen: dict[int, float] = {}
    while bench.poll() is None:
        time_s = time.monotonic() - start
        for host in range(host_count):
            try:
                process_id, *usage = sample_daemon(directory / f"host{host}")
            except (OSError, KeyError, IndexError):
                continue  # The daemon is down, or a file was deleted during the scan.
            age_s = time_s - first_seen.setdefault(process_id, time_s)
            samples.append(Sample._make([time_s, host, age_s, *usage]))
        time.sleep(interval_s)
    return samples


def print_table(samples: list[Sample], title: str, get_key: Callable[[Sample], float]) -> None:
    width = max(map(get_key, samples)) / ROW_COUNT + 1e-6
    print(f"\n| {title} | Samples | Resident MiB | Descriptors | Disk MiB |\n|---|---|---|---|---|")
    for row in range(ROW_COUNT):
        group = [sample for sample in samples if get_key(sample) // width == row]
        if not group:
            continue
        columns = [
            f"{statistics.median(values):.1f} / {max(values):.1f}"
            for values in zip(*((s.resident_mib, s.descriptors, s.disk_mib) for s in group))
        ]
        print(f"| {(row + 1) * width:.0f} | {len(group)} | {' | '.join(columns)} |")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/coflow"))
    parser.add_argument("--hosts", type=int, default=16)
    parser.add_argument("--duration-s", type=float, default=1200)
    parser.add_argument("--interval-s", type=float, default=5, help="time between samples")
    parser.add_argument("--samples", type=Path, help="write every sample to this CSV file")
    parser.add_argument("bench_arguments", nargs="*")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as output:
        command = [options.program, "bench", "--json", "--faults", "random"]
        command += ["--hosts", options.hosts, "--repeat-s", options.duration_s]
        command += ["--directory", directory, *options.bench_arguments]
        with subprocess.Popen(list(map(str, command)), stdout=output) as bench:
            samples = collect_samples(bench, Path(directory), options.hosts, options.interval_s)
        output.seek(0)
        result = json.loads(output.read() or "{}")

    if options.samples:
        with options.samples.open("w", newline="") as file:
            csv.writer(file).writerows([Sample._fields, *samples])
    print(json.dumps({key: value for key, value in result.items() if key != "port_load"}))
    if samples:
        print("\nEach cell is median / maximum.")
        print_table(samples, "Until (s)", lambda sample: sample.time_s)
        print_table(samples, "Age up to (s)", lambda sample: sample.age_s)
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
