#!/usr/bin/env python3
"""Runs coflow and one peer alternately on loopback, and prints one JSON object for each run."""

import argparse
import os
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path

from runner import (
    Daemons,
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
)

DAEMON_BASE_PORT = 19000
MEBIBYTE = 1 << 20


def describe_cluster(args: argparse.Namespace, host_count: int) -> tuple[list[str], Result]:
    """Returns the addresses and the settings of a cluster."""
    addresses = [f"{args.address}:{DAEMON_BASE_PORT + host}" for host in range(host_count)]
    return addresses, {"link_mbps": args.link_mbps, "mtu": args.mtu}


def start_cluster(
    args: argparse.Namespace, directory: Path, host_count: int
) -> AbstractContextManager[Daemons]:
    return run_daemons(args.bin, directory, *describe_cluster(args, host_count))


def compare_systems(
    args: argparse.Namespace,
    labels: Result,
    keys: list[str],
    peers: dict[str, Callable[[], Result]],
    coflow_modes: dict[str, Callable[[], Result]],
) -> None:
    """Ends with each mode's median of each key divided by the best median among `peers`."""
    systems = {**peers, **coflow_modes}
    runs = [
        {name: print_result({"system": name, **labels, **run()}) for name, run in systems.items()}
        for _ in range(args.repeats)
    ]
    for mode in coflow_modes:
        ratios: Result = {}
        for key in keys:
            medians = {name: compute_median([run[name] for run in runs], key) for name in systems}
            select_best = max if key.endswith("_second") else min
            ratios[key] = divide(medians[mode], select_best(medians[name] for name in peers))
        print_result({"ratio": f"{mode}/{args.peer}", **labels, **ratios})


def compare_fan_in(args: argparse.Namespace, directory: Path, flow_bytes: int) -> None:
    common = [
        "--senders",
        args.senders,
        f"--middle-tier={args.middle_tier}",
        "--flow-bytes",
        flow_bytes,
        "--rate",
        args.rate,
        "--duration-s",
        args.duration_s,
        "--sender-addresses",
        args.address,
        "--aggregator-address",
        args.address,
    ]

    def run_grpc(thread_count: int) -> Result:
        return run_program(
            args.bin / "peer_grpc_fan_in",
            "grpc",
            *common,
            "--threads",
            thread_count,
            *(create_certificate(directory) if args.peer == "grpc" else []),
        )

    def run_udp() -> Result:
        with create_directory(directory) as output_directory:
            return run_program(
                args.bin / "peer_fan_in", "udp", *common, "--sync-file", output_directory / "rounds"
            )

    gather_command = [args.bin / "peer_fan_in", "gather", *common]
    host_count = 1 + args.middle_tier + args.senders

    def run_embedded() -> Result:
        with create_cluster(args.bin, directory, *describe_cluster(args, host_count)) as path:
            return run_program(*gather_command, f"--cluster={path}", "--embedded")

    def run_daemon() -> Result:
        with start_cluster(args, directory, host_count) as daemons:
            return run_program(
                *gather_command,
                f"--cluster={daemons.cluster_file}",
                "--daemon-pids",
                *daemons.process_ids,
            )

    def run_stored() -> Result:
        with start_cluster(args, directory, args.senders + 1) as daemons:
            return run_program(
                args.bin / "peer_fan_in",
                "coflow",
                *common,
                "--aggregator-socket",
                daemons.socket_paths[0],
                "--sender-sockets",
                *daemons.socket_paths[1:],
                "--daemon-pids",
                *daemons.process_ids,
            )

    peers: dict[str, Callable[[], Result]] = (
        {"udp": run_udp}
        if args.peer == "udp"
        else {f"grpc-{count}": partial(run_grpc, count) for count in args.threads}
    )
    modes = {"embedded": run_embedded, "daemon": run_daemon, "stored": run_stored}
    compare_systems(
        args,
        {"senders": args.senders, "flow_bytes": flow_bytes},
        ["flows_per_cpu_second", "p50_ms", "p99_ms"],
        peers,
        {mode: modes[mode] for mode in args.modes},
    )


def compare_bulk(args: argparse.Namespace, directory: Path) -> None:
    source = directory / "input"
    with source.open("wb") as file:
        for _ in range(args.mebibytes):
            file.write(os.urandom(MEBIBYTE))
        os.fsync(file.fileno())
    command = [args.bin / "peer_bulk", "--input", source]

    def run_tls() -> Result:
        with create_directory(directory) as output_directory:
            return run_program(
                *command,
                "tls",
                "--output",
                output_directory / "output",
                *create_certificate(directory),
            )

    def run_coflow() -> Result:
        with start_cluster(args, directory, 2) as daemons:
            return run_program(
                *command,
                "coflow",
                "--sender-socket",
                daemons.socket_paths[0],
                "--receiver-socket",
                daemons.socket_paths[1],
                "--daemon-pids",
                *daemons.process_ids,
            )

    compare_systems(
        args, {}, ["gbit_per_second", "cpu_ns_per_byte"], {"tls": run_tls}, {"stored": run_coflow}
    )


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--address", default="127.77.0.1", help="a loopback address to bind")
    parser.add_argument(
        "--link-mbps", type=float, default=25_000, help="coflowd's pacing rate; the peers have none"
    )
    parser.add_argument("--mtu", type=int, default=1500, help="coflowd's MTU")
    peers = parser.add_subparsers(dest="peer", required=True)
    for name, description, middle_tier, senders, flow_sizes, rate, duration_s in (
        ("grpc", "a fan-in over gRPC with TLS", 0, 32, [1000, 20_000], 150, 5),
        ("two-tier", "a two-tier search over gRPC without TLS", 4, 100, [2000], 100, 5),
        ("udp", "a fan-in over bare UDP, with one sync", 0, 300, [1000], 20, 15),
    ):
        peer = peers.add_parser(
            name,
            help=description,
            formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        )
        peer.add_argument("--senders", type=int, default=senders, help="sender processes")
        peer.add_argument("--flow-bytes", type=int, nargs="+", default=flow_sizes, help="sizes")
        peer.add_argument("--rate", type=float, default=rate, help="coflows per second")
        peer.add_argument("--duration-s", type=float, default=duration_s, help="of each run")
        peer.set_defaults(middle_tier=middle_tier)
        modes = ["embedded", "daemon"] + ([] if middle_tier else ["stored"])
        peer.add_argument(
            "--modes",
            nargs="+",
            choices=modes,
            default=modes,
            help="gathers on embedded nodes or through coflowd, or stored coflows",
        )
        if name != "udp":
            peer.add_argument(
                "--threads",
                type=int,
                nargs="+",
                default=[1, 4],
                help="completion queues; the best count for each figure is compared",
            )
    peers.add_parser("tls", help="one file over TCP with TLS").add_argument(
        "--mebibytes", type=int, default=2048
    )
    args = parser.parse_args()
    with create_directory(args.directory) as directory:
        if args.peer == "tls":
            compare_bulk(args, directory)
        else:
            for flow_bytes in args.flow_bytes:
                compare_fan_in(args, directory, flow_bytes)


if __name__ == "__main__":
    main()
