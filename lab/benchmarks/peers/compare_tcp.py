#!/usr/bin/env python3
"""Replays traces over kernel TCP and over coflowd, on the same kernel-shaped links. Needs root."""

import argparse
import json
from collections.abc import Callable
from pathlib import Path

from fabric import Fabric, create_namespaces, get_address
from runner import (
    Result,
    compute_median,
    create_directory,
    create_parser,
    divide,
    print_result,
    run_daemons,
    run_program,
)

DAEMON_PORT = 7000
ON_TIME_TARGET = 0.95
# The first value of each parameter is the default: the best in journal/kernel-tcp.md.
TCP_PARAMETERS: dict[str, list[object]] = {
    "rto_min": ["5ms", "1ms", "10ms", "200ms"],
    "congctl": ["reno", "cubic", "bbr"],
    "initcwnd": [10, 2],
    "quickack": [1, 0],
    "linear-timeouts": [1, 0],
    "pool-size": [4, 1, 8],
    "reset": [1, 0],
}
ROUTE_PARAMETERS = ("rto_min", "congctl", "initcwnd", "quickack")


class Comparison:
    def __init__(self, args: argparse.Namespace, fabric: Fabric, directory: Path) -> None:
        self.args = args
        self.fabric = fabric
        self.directory = directory
        self.addresses = [get_address(host) for host in range(args.hosts)]
        self.namespaces = [f"/run/netns/{fabric.get_namespace(host)}" for host in range(args.hosts)]

    def replay_trace(self, labels: Result, trace: Path, *command: object) -> Result:
        sent_before, dropped_before = self.fabric.count_switch_packets()
        result = run_program(
            *command,
            "--trace",
            trace,
            "--hosts",
            self.args.hosts,
            "--link-mbps",
            self.args.link_mbps,
        )
        sent, dropped = self.fabric.count_switch_packets()
        sent, dropped = sent - sent_before, dropped - dropped_before
        result = {key: value for key, value in result.items() if not isinstance(value, list)}
        return print_result(
            {
                **labels,
                "trace": trace.name,
                "qdisc": self.args.qdisc,
                "on_time_share": result["on_time"] / result["offered"],
                "switch_drop_share": divide(dropped, sent + dropped),
                **result,
            }
        )

    def run_tcp(self, trace: Path, parameters: Result) -> Result:
        self.fabric.set_route_options(
            " ".join(f"{name} {parameters[name]}" for name in ROUTE_PARAMETERS)
        )
        flags = [
            f"--{name}={value}"
            for name, value in parameters.items()
            if name not in ROUTE_PARAMETERS
        ]
        return self.replay_trace(
            {"system": "tcp", "parameters": parameters},
            trace,
            self.args.bin / "peer_tcp_replay",
            *flags,
            "--namespaces",
            *self.namespaces,
            "--addresses",
            *self.addresses,
        )

    def run_coflow(self, trace: Path) -> Result:
        addresses = [f"{address}:{DAEMON_PORT}" for address in self.addresses]
        settings = {"link_mbps": self.args.link_mbps, "port_buffer_bytes": self.args.buffer_bytes}
        with run_daemons(
            self.args.bin, self.directory, addresses, settings, self.namespaces
        ) as daemons:
            return self.replay_trace(
                {"system": "coflow"},
                trace,
                self.args.bin / "coflow",
                "bench",
                "--json",
                "--attach",
                "--cluster",
                daemons.cluster_file,
            )

    def tune_tcp(self, trace: Path, parameters: Result) -> Result:
        """Varies one parameter at a time, and keeps each value that puts more coflows on time."""
        best_count = self.run_tcp(trace, parameters)["on_time"]
        for name, values in TCP_PARAMETERS.items():
            for value in [value for value in values if value != parameters[name]]:
                candidate = {**parameters, name: value}
                if (count := self.run_tcp(trace, candidate)["on_time"]) > best_count:
                    parameters, best_count = candidate, count
        print_result({"best_tcp_parameters": parameters})
        return parameters


def count_coflows_per_second(trace: Path) -> float:
    """Requires the standard column order: coflow, then start_us."""
    with trace.open() as file:
        next(file)
        starts = dict(line.split(",")[:2] for line in file)
    return len(starts) * 1e6 / max(map(int, starts.values()))


def interpolate_capacity(points: list[tuple[float, float]]) -> float | None:
    """Returns the rate at which (rate, on-time share) points first fall below ON_TIME_TARGET."""
    points = sorted(points)
    for (low_rate, low_share), (high_rate, high_share) in zip(points, points[1:]):
        if low_share >= ON_TIME_TARGET > high_share:
            fraction = (low_share - ON_TIME_TARGET) / (low_share - high_share)
            return low_rate + fraction * (high_rate - low_rate)
    return None


def compare_traces(args: argparse.Namespace, systems: dict[str, Callable[[Path], Result]]) -> None:
    curves: dict[str, list[tuple[float, float]]] = {name: [] for name in systems}
    for trace in args.traces:
        runs = [{name: run(trace) for name, run in systems.items()} for _ in range(args.repeats)]
        shares = {
            name: compute_median([run[name] for run in runs], "on_time_share") for name in systems
        }
        summary: Result = {"trace": trace.name, "median_on_time_share": shares}
        if len(systems) == 2:
            summary["coflow_to_tcp_misses"] = divide(1 - shares["coflow"], 1 - shares["tcp"])
        print_result(summary)
        if len(args.traces) > 1:
            rate = count_coflows_per_second(trace)
            for name, share in shares.items():
                curves[name].append((rate, share))
    if len(args.traces) > 1:
        print_result(
            {
                "coflows_per_second_at_95_percent": {
                    name: interpolate_capacity(points) for name, points in curves.items()
                }
            }
        )


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument(
        "traces",
        type=Path,
        nargs="*",
        help="several loads of one workload also give the rate at 95%% on time",
    )
    parser.add_argument("--hosts", type=int, required=True)
    parser.add_argument("--link-mbps", type=float, default=100, help="of every port")
    parser.add_argument("--buffer-bytes", type=int, default=128 << 10, help="of every queue")
    parser.add_argument(
        "--qdisc",
        choices=["tbf", "htb"],
        default="tbf",
        help="one FIFO, or 8 strict-priority FIFOs, on every port",
    )
    parser.add_argument("--only", choices=["tcp", "coflow"], help="skip the other system")
    parser.add_argument(
        "--tcp",
        type=json.loads,
        default={},
        metavar="JSON",
        help=f"overrides of {', '.join(TCP_PARAMETERS)}",
    )
    parser.add_argument("--tune", type=Path, metavar="TRACE", help="first tune TCP on this trace")
    args = parser.parse_args()
    for trace in [*args.traces, *filter(None, [args.tune])]:
        if not trace.is_file():
            parser.error(f"the trace {trace} is not a file")
    if unknown_names := args.tcp.keys() - TCP_PARAMETERS.keys():
        parser.error(f"--tcp has unknown parameters: {', '.join(unknown_names)}")
    parameters = {name: values[0] for name, values in TCP_PARAMETERS.items()} | args.tcp
    fabric = Fabric(args.hosts, args.link_mbps, args.buffer_bytes, args.qdisc)
    with create_directory(args.directory) as directory, create_namespaces(fabric):
        comparison = Comparison(args, fabric, directory)
        if args.tune:
            parameters = comparison.tune_tcp(args.tune, parameters)
        systems: dict[str, Callable[[Path], Result]] = {
            "tcp": lambda trace: comparison.run_tcp(trace, parameters),
            "coflow": comparison.run_coflow,
        }
        compare_traces(args, {args.only: systems[args.only]} if args.only else systems)


if __name__ == "__main__":
    main()
