#!/usr/bin/env python3
"""Runs two builds of the simulator on the same cases and seeds, and compares their on-time shares.

Prints the median and the worst seed of each build, in percent, and the mean difference. The exit
status is 1 if that difference is a loss of --tolerance points or more in any case, or if the
candidate breaks a promise.
"""

import argparse
import hashlib
import json
import re
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Result = dict[str, Any]

FAN_IN = "--workload fanin --hosts 128 --duration-s 6"
MIXED = "--workload mixed --hosts 128 --duration-s 6"
RACKS = "--workload racks --hosts 120 --duration-s 1.5 --set rack_size=40"
FAST_HOSTS = "--hosts 128 --link-mbps 10000 --duration-s 3"
AGGREGATOR = "--workload aggregator --hosts 400 --link-mbps 10000 --duration-s 1"
SLOW_FAN_IN = "--workload fanin --hosts 128 --duration-s 4 --link-mbps 200"
LONG_FIFO_PATH = "--rtt 2ms --set jitter_us=300 --set ignores_dscp=1"


@dataclass(frozen=True)
class Case:
    flags: str
    # The flags of `coflow bench trace`, if the workload must not scale with the run's --link-mbps.
    trace_flags: str = ""


def make_wrong_rate_case(link_mbps: int, flags: str = "") -> Case:
    return Case(f"--hosts 128 --link-mbps {link_mbps} --path-mbps 200 {flags}", SLOW_FAN_IN)


CASES = {
    "core/fanin": Case(FAN_IN),
    "core/mixed": Case(MIXED),
    "core/racks": Case(RACKS),
    "core/compute": Case(f"--workload compute {FAST_HOSTS}"),
    "core/compute-noisy": Case(f"--workload compute-noisy {FAST_HOSTS}"),
    "core/compute-skewed": Case(f"--workload compute-skewed {FAST_HOSTS}"),
    "core/fanin-loss": Case(f"{FAN_IN} --loss 0.01"),
    "core/uniform-loss": Case(f"--workload uniform {FAST_HOSTS} --load 4 --loss 0.01"),
    "stored/fanin": Case(f"{FAN_IN} --api stored"),
    "stored/mixed": Case(f"{MIXED} --api stored"),
    "stored/racks": Case(f"{RACKS} --api stored"),
    "stored/crossed": Case("--workload crossed --hosts 128 --duration-s 6 --api stored"),
    "stored/fanin-loss": Case(f"{FAN_IN} --api stored --loss 0.01"),
    "stored/large-bulk": Case("--workload large-bulk --hosts 128 --duration-s 6"),
    "aggregator/late-polls": Case(f"{AGGREGATOR} --set poll_interval_us=200"),
    "aggregator/late-polls-stored": Case(f"{AGGREGATOR} --set poll_interval_us=200 --api stored"),
    "aggregator/very-late-polls": Case(f"{AGGREGATOR} --load 0.7 --set poll_interval_us=500"),
    "path/2x": make_wrong_rate_case(400),
    "path/50x": make_wrong_rate_case(10_000),
    "path/50x-stored": make_wrong_rate_case(10_000, "--api stored"),
    "path/50x-long-fifo": make_wrong_rate_case(10_000, LONG_FIFO_PATH),
    "path/hot-senders": Case(
        "--workload hot-senders --hosts 128 --duration-s 6 --set egress_mbps=60"
    ),
    "noise/heavy-loss": Case(f"{FAN_IN} --load 0.5 --loss 0.1"),
    "noise/jitter": Case(
        f"--workload uniform {FAST_HOSTS} --load 4 --rtt 4ms --port-buffer 1MiB --set mtu=9000"
        " --set jitter_us=1500 --set max_steal_share=0.4"
    ),
}


@dataclass(frozen=True)
class Build:
    program: Path
    cache_directory: Path | None = None

    def run(self, case: Case, seed: int) -> Result:
        if not self.cache_directory:
            return json.loads(self.simulate(case, seed))  # type: ignore[no-any-return]
        key = f"{self.program.resolve()} {self.program.stat().st_mtime_ns} {case} {seed}"
        path = self.cache_directory / f"{hashlib.sha256(key.encode()).hexdigest()}.json"
        if not path.exists():
            self.cache_directory.mkdir(parents=True, exist_ok=True)
            path.write_text(self.simulate(case, seed))
        return json.loads(path.read_text())  # type: ignore[no-any-return]

    def simulate(self, case: Case, seed: int) -> str:
        command = [self.program, "sim", "--json", "--threads=1", f"--seed={seed}"]
        command += case.flags.split()
        trace = ""
        if case.trace_flags:
            flags = f"bench trace {case.trace_flags} --seed={seed}"
            trace = subprocess.check_output([self.program, *flags.split()], text=True)
            command += ["--trace", "/dev/stdin"]
        process = subprocess.run(command, input=trace, capture_output=True, text=True, check=False)
        if '"violations"' not in process.stdout:
            raise RuntimeError(f"{command}: exit status {process.returncode}: {process.stderr}")
        return process.stdout


def list_shares(results: list[Result]) -> list[float]:
    return [100 * result["on_time_share"] for result in results]


def format_results(results: list[Result]) -> str:
    shares = list_shares(results)
    dropped_share = 100 * statistics.mean(result["drop_share"] for result in results)
    return f"{statistics.median(shares):5.1f}, worst {min(shares):5.1f}, drops {dropped_share:5.2f}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baseline", type=Path, help="the program `coflow` of the earlier build")
    parser.add_argument("candidate", type=Path, help="that of the build under test")
    parser.add_argument("pattern", nargs="?", type=re.compile, default="", help="selects cases")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=4, help="simulations that run at once")
    parser.add_argument("--tolerance", type=float, default=0.5, help="in points")
    parser.add_argument("--cache", type=Path, help="a directory that keeps the baseline's results")
    arguments = parser.parse_args()
    if not any(map(arguments.pattern.search, CASES)):
        parser.error(f"pattern matches none of: {' '.join(CASES)}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    builds = Build(arguments.baseline, arguments.cache), Build(arguments.candidate)
    has_regression = False
    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {
            name: [
                [executor.submit(build.run, case, seed) for seed in arguments.seeds]
                for build in builds
            ]
            for name, case in CASES.items()
            if arguments.pattern.search(name)
        }
        for name, futures in runs.items():
            old, new = ([future.result() for future in seeds] for seeds in futures)
            gain = statistics.mean(list_shares(new)) - statistics.mean(list_shares(old))
            is_worse = gain <= -arguments.tolerance or any(result["violations"] for result in new)
            has_regression |= is_worse
            print(
                f"{'WORSE' if is_worse else 'ok':<5} {name:<28} {gain:+5.1f}:"
                f" {format_results(old)} -> {format_results(new)}",
                flush=True,
            )
    raise SystemExit(has_regression)


if __name__ == "__main__":
    main()
