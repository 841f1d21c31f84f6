#!/usr/bin/env python3
"""Runs search queries as gathers, through coflowd and on embedded nodes in turn.

Prints one JSON object for each run.
"""

import argparse
import os

from runner import (
    Result,
    create_cluster,
    create_parser,
    print_result,
    run_daemons,
    run_program,
    set_process_cpus,
)

BASE_PORT = 22000


def run_gathers(args: argparse.Namespace, is_embedded: bool, seed: int) -> Result:
    addresses = [f"{args.address}:{BASE_PORT + host}" for host in range(args.hosts)]
    settings = {"link_mbps": args.link_mbps, "mtu": args.mtu}
    command: list[object] = [
        args.bin / "peer_query_load",
        f"--hosts={args.hosts}",
        f"--hosts-per-process={args.hosts_per_process}",
        f"--shards-per-host={args.shards_per_host}",
        f"--rate={args.rate}",
        f"--duration-s={args.duration_s}",
        f"--seed={seed}",
    ]
    if args.aggregator_cpus:
        command += ["--callers=1", "--first-process-cpus", *args.aggregator_cpus]
    if is_embedded:
        with create_cluster(args.bin, args.directory, addresses, settings) as cluster_file:
            return run_program(*command, f"--cluster={cluster_file}", "--embedded")
    with run_daemons(args.bin, args.directory, addresses, settings) as daemons:
        if args.aggregator_cpus:
            set_process_cpus(daemons.process_ids[0], args.aggregator_cpus)
        return run_program(
            *command, f"--cluster={daemons.cluster_file}", "--daemon-pids", *daemons.process_ids
        )


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--address", default="127.77.0.1", help="a loopback address to bind")
    parser.add_argument("--link-mbps", type=float, default=10_000, help="of each host")
    parser.add_argument("--mtu", type=int, default=1500, help="of each host")
    parser.add_argument("--hosts", type=int, default=448, help="in the cluster")
    parser.add_argument("--shards-per-host", type=int, default=1, help="of one query, at most")
    parser.add_argument("--hosts-per-process", type=int, default=1, help="of the jobs")
    parser.add_argument("--rate", type=float, default=200, help="queries per second, in total")
    parser.add_argument("--duration-s", type=float, default=8, help="of each run")
    parser.add_argument("--seed", type=int, default=1, help="of the first repeat")
    modes = ["embedded", "daemon"]
    parser.add_argument("--modes", nargs="+", choices=modes, default=modes, help="of the nodes")
    parser.add_argument(
        "--aggregator-cpus",
        type=int,
        nargs="+",
        default=[],
        help="host 0 starts every query, and its job and node have these CPUs to themselves",
    )
    args = parser.parse_args()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(args.aggregator_cpus))
    for seed in range(args.seed, args.seed + args.repeats):
        for mode in args.modes:
            print_result({"mode": mode, **run_gathers(args, mode == "embedded", seed)})


if __name__ == "__main__":
    main()
