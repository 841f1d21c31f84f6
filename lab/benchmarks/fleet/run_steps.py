#!/usr/bin/env python3
"""Runs one machine's part of a sequence of measurements; see README.md."""

import argparse
import gzip
import json
import os
import resource
import shlex
import shutil
import subprocess
import time
import tomllib
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from machine_usage import compute_rates, read_counters
from timelines import extract_phases

WARMUP_S = 3
# A step starts its processes this long before its first arrival, for the handshakes and the
# search for witnesses.
SETUP_S = {"bare": 2, "probe": 15, "bench": 25}
CLEANUP_S = {"bare": 2, "probe": 3, "bench": 10}


@dataclass
class Step:
    name: str
    kind: str
    build: str
    duration_s: float
    arguments: list[str]

    @classmethod
    def parse(cls, line: str) -> "Step":
        name, kind, build, duration_s, *arguments = shlex.split(line)
        if kind not in SETUP_S:
            raise ValueError(f"step {name}: kind must be one of {list(SETUP_S)}, got {kind!r}")
        return cls(name, kind, build, float(duration_s), arguments)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", type=Path, help="file with one step on each line")
    parser.add_argument("--cluster", type=Path, required=True, help="cluster file")
    parser.add_argument("--machine", required=True, help="this machine's name in that file")
    parser.add_argument("--start-at", type=float, required=True, help="Unix time, in seconds")
    parser.add_argument("--builds", type=Path, required=True, help="directory of the builds")
    parser.add_argument("--output", type=Path, required=True, help="directory of the results")
    parser.add_argument("--scratch", type=Path, required=True, help="directory of the histories")
    parser.add_argument("--data", type=Path, required=True, help="directory of the daemons' data")
    return parser.parse_args()


def count_hosts_by_machine(cluster_path: Path) -> Counter[str]:
    hosts = tomllib.loads(cluster_path.read_text())["hosts"]
    return Counter(host["address"].rpartition(":")[0] for host in hosts)


def build_command(step: Step, start_s: float, options: argparse.Namespace) -> list[str]:
    programs = options.builds / step.build
    if step.kind == "bench":
        return [
            str(programs / "coflow"),
            "bench",
            f"--cluster={options.cluster}",
            f"--machine={options.machine}",
            f"--start-at={start_s}",
            f"--directory={options.scratch / step.name}",
            f"--data-directory={options.data / step.name}",
            f"--record={options.output / step.name}.record",
            f"--repeat-s={step.duration_s}",
            "--duration-s=2",
            "--drain-timeout=3s",
            *step.arguments,
        ]
    machines = count_hosts_by_machine(options.cluster)
    shared_arguments = [
        f"index={list(machines).index(options.machine)}",
        f"hosts={machines[options.machine]}",
        f"start_s={start_s}",
        f"warmup_s={WARMUP_S}",
        f"duration_s={step.duration_s - WARMUP_S}",
        *step.arguments,
    ]
    if step.kind == "bare":
        return [str(programs / "fan_in_probe"), ",".join(machines), *shared_arguments]
    program = str(programs / "gather_probe")
    return [program, str(options.cluster), f"machines={len(machines)}", *shared_arguments]


def sleep_until(time_s: float) -> None:
    time.sleep(max(0.0, time_s - time.time()))


def measure_catch_up(
    program: Path, environment: dict[str, str], directory: Path, end_s: float
) -> list[float]:
    """Returns the Unix times by which the daemons in `directory` had their witnesses."""
    times_s: dict[Path, float] = {}
    while time.time() + 1 < end_s:
        time.sleep(1)
        for socket_path in sorted(set(directory.rglob("*.sock")) - set(times_s)):
            command = [str(program), "metrics", "--json", f"--socket={socket_path}"]
            result = subprocess.run(command, env=environment, capture_output=True, check=False)
            if result.returncode != 0 or json.loads(result.stdout)["node"]["catching_up"]:
                break
            times_s[socket_path] = time.time()
    return list(times_s.values())


def run_step(step: Step, start_s: float, options: argparse.Namespace) -> None:
    library_path = f"{options.builds / step.build}:{options.builds / 'lib'}"
    environment = {**os.environ, "LD_LIBRARY_PATH": library_path}
    stem = options.output / step.name
    with open(f"{stem}.json", "w") as output, open(f"{stem}.log", "a") as log:
        process = subprocess.Popen(
            build_command(step, start_s, options), stdout=output, stderr=log, env=environment
        )
    setup = {}
    if step.kind == "bench" and "--attach" not in step.arguments:
        program = options.builds / step.build / "coflow"
        times_s = measure_catch_up(program, environment, options.scratch / step.name, start_s - 1)
        setup["catch_up_s"] = [round(time_s - start_s + SETUP_S["bench"], 1) for time_s in times_s]
    sleep_until(start_s + WARMUP_S / 2)
    initial_counters = read_counters()
    sleep_until(start_s + step.duration_s)
    usage = compute_rates(initial_counters, read_counters())
    usage["exit_status"] = process.wait()
    usage["machine"] = list(count_hosts_by_machine(options.cluster)).index(options.machine)
    Path(f"{stem}.usage").write_text(json.dumps(usage | setup))
    if "timelines=1" in step.arguments:
        phases = json.dumps(extract_phases(Path(f"{stem}.json")))
        Path(f"{stem}.phases.gz").write_bytes(gzip.compress(phases.encode()))
    if (record_path := Path(f"{stem}.record")).exists():
        Path(f"{stem}.record.gz").write_bytes(gzip.compress(record_path.read_bytes()))
        record_path.unlink()
    shutil.rmtree(options.data / step.name, ignore_errors=True)


def main() -> None:
    options = parse_arguments()
    steps = [Step.parse(line) for line in options.steps.read_text().splitlines() if line.strip()]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for directory in (options.output, options.scratch, options.data):
        directory.mkdir(parents=True, exist_ok=True)
    setup_time_s = options.start_at
    for step in steps:
        start_s = setup_time_s + SETUP_S[step.kind]
        # A machine that restarts rejoins the step that is running. The last one can have a bulk
        # coflow that outlasts its arrivals.
        if time.time() < start_s + step.duration_s or step is steps[-1]:
            sleep_until(setup_time_s)
            run_step(step, start_s, options)
        setup_time_s = start_s + step.duration_s + CLEANUP_S[step.kind]


if __name__ == "__main__":
    main()
