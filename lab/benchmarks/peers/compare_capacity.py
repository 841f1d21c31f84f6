#!/usr/bin/env python3
"""Finds the gathers a second of which 99% end within 50 ms, for coflow, a TLS program and gRPC.

The aggregator gets the first CPUs of the caller's affinity mask, and each shard one of the others.
"""

import argparse
import os
from pathlib import Path

from runner import (
    Result,
    compute_median,
    create_certificate,
    create_cluster,
    create_directory,
    create_parser,
    divide,
    print_result,
    run_daemons,
    run_program,
    set_process_cpus,
)

BASE_PORT = 19000
CLUSTER_SETTINGS = {"mtu": 9000, "link_mbps": 100_000, "port_buffer_bytes": 4 << 20}
COFLOW_SYSTEMS = ["embedded", "daemon"]
# Where the first search of each system starts, for replies of 2 KB.
INITIAL_FLOWS_PER_SECOND = {"embedded": 50_000, "daemon": 25_000, "tls": 200_000, "grpc": 10_000}


def find_capacity(
    args: argparse.Namespace, directory: Path, system: str, shard_count: int, flags: list[object]
) -> Result:
    """Runs one search of `system`, with `flags` for its program."""
    program = args.bin / "peer_fan_in"
    if system not in COFLOW_SYSTEMS:
        # The TLS program is fastest with a thread for each CPU, and gRPC with one completion queue.
        return run_program(
            program if system == "tls" else args.bin / "peer_grpc_fan_in",
            system,
            *flags,
            f"--threads={args.aggregator_cpus if system == 'tls' else 1}",
            *create_certificate(directory),
        )
    addresses = [f"{args.address}:{BASE_PORT + host}" for host in range(1 + shard_count)]
    if system == "embedded":
        with create_cluster(args.bin, directory, addresses, CLUSTER_SETTINGS) as path:
            return run_program(program, "gather", *flags, f"--cluster={path}", "--embedded")
    cpus = sorted(os.sched_getaffinity(0))
    aggregator_cpus, shard_cpus = cpus[: args.aggregator_cpus], cpus[args.aggregator_cpus :]
    with run_daemons(args.bin, directory, addresses, CLUSTER_SETTINGS) as daemons:
        set_process_cpus(daemons.process_ids[0], aggregator_cpus)
        for index, process_id in enumerate(daemons.process_ids[1:]):
            set_process_cpus(process_id, [shard_cpus[index % len(shard_cpus)]])
        flags = [*flags, f"--cluster={daemons.cluster_file}", "--daemon-pids"]
        return run_program(program, "gather", *flags, *daemons.process_ids)


def compare_systems(
    args: argparse.Namespace, directory: Path, shard_count: int, reply_bytes: int
) -> None:
    labels = {"shards": shard_count, "reply_bytes": reply_bytes}
    scale = 1 / shard_count / max(1, reply_bytes / 5000)
    rates = {system: INITIAL_FLOWS_PER_SECOND[system] * scale for system in args.systems}
    runs: dict[str, list[Result]] = {system: [] for system in args.systems}
    for seed in range(args.seed, args.seed + args.repeats):
        for system in args.systems:
            flags: list[object] = [
                "--warmup-s=1" if args.latency_rate else "--find-capacity",
                "--timeout-ms=50",
                "--request-bytes=200",
                f"--senders={shard_count}",
                f"--flow-bytes={reply_bytes}",
                f"--rate={args.latency_rate or max(rates[system], 1)}",
                f"--duration-s={args.duration_s}",
                f"--seed={seed}",
                f"--aggregator-cpus={args.aggregator_cpus}",
                f"--sender-addresses={args.address}",
            ]
            result = find_capacity(args, directory, system, shard_count, flags)
            runs[system].append(print_result({"system": system, **labels, **result}))
            # The first trial meets cold processes, and its failure would cap the whole search.
            rates[system] = result.get("rounds_per_second", 0) / 2 or rates[system]
    figure = "p50_ms" if args.latency_rate else "rounds_per_second"
    medians = {system: compute_median(runs[system], figure) for system in runs}
    ratios = {
        f"{system}/{peer}": divide(medians[system], medians[peer])
        for system in medians
        for peer in medians
        if system in COFLOW_SYSTEMS and peer not in COFLOW_SYSTEMS
    }
    print_result({**labels, **medians, **ratios})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument(
        "--systems",
        nargs="+",
        choices=INITIAL_FLOWS_PER_SECOND,
        default=["embedded", "tls", "grpc"],
        help="embedded nodes, coflowd, the TLS program, or gRPC with TLS",
    )
    parser.add_argument("--shards", type=int, nargs="+", default=[32, 200], help="processes")
    parser.add_argument("--reply-bytes", type=int, nargs="+", default=[2000, 20_000], help="sizes")
    parser.add_argument("--aggregator-cpus", type=int, default=2, help="count")
    parser.add_argument("--duration-s", type=float, default=1, help="of each trial")
    parser.add_argument(
        "--latency-rate", type=float, help="compare p50 at this many gathers a second instead"
    )
    parser.add_argument("--seed", type=int, default=1, help="of the first search's arrivals")
    parser.add_argument("--address", default="127.77.0.1", help="a loopback address to bind")
    args = parser.parse_args()
    with create_directory(args.directory) as directory:
        for shard_count in args.shards:
            for reply_bytes in args.reply_bytes:
                compare_systems(args, directory, shard_count, reply_bytes)


if __name__ == "__main__":
    main()
