#!/usr/bin/env python3
"""Runs the same gathers over bare UDP and over coflow on this machine; see README.md."""

import argparse
import os
import random
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from summarize_probe import print_summaries

WARMUP_S = 3
SLOW_HOSTS_PER_CPU = 4
STEAL_PERIOD_S = 0.02
# The arguments of gather_probe and of fan_in_probe for each variant.
COFLOW_VARIANTS = {"coflow": ["daemons=0"], "coflowd": ["daemons=1"]}
BARE_VARIANTS = {
    "bare": ["outliers=0"],
    "bare-own-outliers": ["outliers=1"],
    "bare-shared-outliers": ["outliers=2"],
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "variants",
        nargs="*",
        default=["bare", "coflow"],
        help=", ".join([*COFLOW_VARIANTS, *BARE_VARIANTS]),
    )
    parser.add_argument("--hosts", type=int, default=400, help="processes")
    parser.add_argument("--rate", type=float, default=400, help="gathers a second, of all hosts")
    parser.add_argument(
        "--replicas", type=int, default=1, help="hosts for each shard; above 1, bare UDP hedges"
    )
    parser.add_argument("--slow-hosts", type=int, default=0, help="count")
    parser.add_argument("--stolen-share", type=float, default=0.9, help="of the slow hosts' CPUs")
    parser.add_argument("--mtu", type=int, default=9000, help="bytes")
    parser.add_argument("--duration-s", type=int, default=5, help="after the warm-up")
    parser.add_argument("--seed", type=int, default=1, help="of the traffic and the slow hosts")
    parser.add_argument("--bin", type=Path, default=Path("build/bin"), help="directory of programs")
    options = parser.parse_args()
    if unknown_variants := set(options.variants) - {*COFLOW_VARIANTS, *BARE_VARIANTS}:
        parser.error(f"unknown variants {sorted(unknown_variants)}")
    return options


def generate_cluster(directory: Path, options: argparse.Namespace) -> None:
    subprocess.run(
        [
            options.bin / "coflow",
            "cluster",
            "generate",
            f"--directory={directory}",
            "--machines=127.0.0.1",
            f"--hosts={options.hosts}",
            "--link-mbps=10000",
            "--no-shaping",
            f"--mtu={options.mtu}",
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )


def start_stealing(cpu: int, stolen_share: float, end_s: float) -> int:
    """Returns the id of a process that takes `stolen_share` of `cpu` until Unix time `end_s`."""
    if (pid := os.fork()) != 0:
        return pid
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while (start_s := time.time()) < end_s:
        while time.time() < start_s + stolen_share * STEAL_PERIOD_S:
            pass
        time.sleep((1 - stolen_share) * STEAL_PERIOD_S)
    os._exit(0)


def list_children(pid: int) -> list[int]:
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def run_variant(
    variant: str, directory: Path, slow_cpus: list[int], options: argparse.Namespace
) -> Path:
    handshake_s = options.hosts**2 / 80_000 if variant in COFLOW_VARIANTS else 0
    start_s = time.time() + 3 + handshake_s
    command = (
        [options.bin / "gather_probe", directory / "cluster.toml", *COFLOW_VARIANTS[variant]]
        if variant in COFLOW_VARIANTS
        else [
            options.bin / "fan_in_probe",
            "127.0.0.1",
            f"mtu={options.mtu}",
            "relay=1",
            f"hedge={int(options.replicas > 1)}",
            *BARE_VARIANTS[variant],
        ]
    )
    command += [
        f"{name}={getattr(options, name)}"
        for name in ("hosts", "rate", "replicas", "duration_s", "seed")
    ]
    result_path = directory / f"{variant}.json"
    with result_path.open("w") as output:
        process = subprocess.Popen(
            [*command, f"warmup_s={WARMUP_S}", f"start_s={start_s}"],
            stdout=output,
            stderr=subprocess.DEVNULL,
        )
    # The hosts become slow one second before the counted period.
    time.sleep(start_s + WARMUP_S - 1 - time.time())
    host_pids = list_children(process.pid)
    for index, pid in enumerate(random.Random(options.seed).sample(host_pids, options.slow_hosts)):
        for process_id in [pid, *list_children(pid)]:
            for task in Path(f"/proc/{process_id}/task").iterdir():
                os.sched_setaffinity(int(task.name), {slow_cpus[index // SLOW_HOSTS_PER_CPU]})
    end_s = start_s + WARMUP_S + options.duration_s + 0.5
    for pid in [start_stealing(cpu, options.stolen_share, end_s) for cpu in slow_cpus]:
        os.waitpid(pid, 0)
    if process.wait() != 0:
        sys.exit(f"variant {variant} exited with {process.returncode}")
    return result_path


def main() -> None:
    options = parse_arguments()
    if "IS_IN_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "--net", sys.executable, *sys.argv],
            {**os.environ, "IS_IN_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cpus = sorted(os.sched_getaffinity(0))
    slow_cpu_count = -(-options.slow_hosts // SLOW_HOSTS_PER_CPU)
    os.sched_setaffinity(0, cpus[slow_cpu_count:])
    with tempfile.TemporaryDirectory() as name:
        generate_cluster(Path(name), options)
        paths = [
            run_variant(variant, Path(name), cpus[:slow_cpu_count], options)
            for variant in options.variants
        ]
        print_summaries(paths)


if __name__ == "__main__":
    main()
