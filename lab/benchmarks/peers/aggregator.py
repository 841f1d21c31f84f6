#!/usr/bin/env python3
"""Sends the `aggregator` workload to one daemon that is pinned to a few cores.

The senders and the replay run on the other cores. Prints one JSON object for each run.
"""

import argparse
import os
from pathlib import Path

from runner import (
    Daemons,
    Result,
    create_parser,
    list_thread_ids,
    print_result,
    run_daemons,
    run_program,
    set_process_cpus,
)

DAEMON_BASE_PORT = 21000
WARM_UP_S = 2  # The heap and the log grow to their working size.
REPORTED_KEYS = (
    "offered",
    "on_time",
    "violations",
    "control_datagrams_per_flow",
    "drop_share",
)


def read_cpu_seconds(stat_path: Path) -> float:
    fields = stat_path.read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = int(fields[11]), int(fields[12])
    return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")


def replay_workload(
    args: argparse.Namespace, daemons: Daemons, duration_s: float, seed: int
) -> Result:
    receiver_id = daemons.process_ids[0]
    stat_paths = {
        "receiver_cores": Path(f"/proc/{receiver_id}/stat"),
        "event_loop_cores": Path(f"/proc/{receiver_id}/task/{receiver_id}/stat"),
    }
    start_seconds = {key: read_cpu_seconds(path) for key, path in stat_paths.items()}
    result = run_program(
        args.bin / "coflow",
        "bench",
        "--workload=aggregator",
        f"--cluster={daemons.cluster_file}",
        "--attach",
        f"--load={args.load}",
        f"--duration-s={duration_s}",
        f"--seed={seed}",
        "--json",
    )
    cpu_seconds = {
        key: read_cpu_seconds(stat_paths[key]) - start_seconds[key] for key in stat_paths
    }
    return {
        **{key: result[key] for key in REPORTED_KEYS},
        **{key: seconds / duration_s for key, seconds in cpu_seconds.items()},
        "event_loop_us_per_flow": cpu_seconds["event_loop_cores"] * 1e6 / result["flows"],
    }


def run_once(args: argparse.Namespace, receiver_cpus: list[int]) -> Result:
    addresses = [f"{args.address}:{DAEMON_BASE_PORT + host}" for host in range(args.senders + 1)]
    settings = {"link_mbps": args.link_mbps, "port_buffer_bytes": args.port_buffer_bytes}
    with run_daemons(args.bin, args.directory, addresses, settings) as daemons:
        set_process_cpus(daemons.process_ids[0], receiver_cpus)
        if args.realtime:
            for thread_id in list_thread_ids(daemons.process_ids[0]):
                os.sched_setscheduler(thread_id, os.SCHED_FIFO, os.sched_param(1))
        warm_up = replay_workload(args, daemons, WARM_UP_S, args.seed + 1)
        return {
            **replay_workload(args, daemons, args.duration_s, args.seed),
            "warm_up_on_time_share": warm_up["on_time"] / warm_up["offered"],
        }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--address", default="127.77.0.1", help="a loopback address to bind")
    parser.add_argument("--link-mbps", type=float, default=10_000, help="coflowd's pacing rate")
    parser.add_argument("--port-buffer-bytes", type=int, default=128 << 10, help="as configured")
    parser.add_argument("--senders", type=int, default=48, help="sender daemons")
    parser.add_argument("--cores", type=int, default=4, help="of the receiver")
    # It keeps other processes off the receiver's cores and spreads its threads over them, which
    # a shared machine needs (journal/busiest-receiver.md). It is off because it needs root.
    parser.add_argument("--realtime", action="store_true", help="run the receiver as SCHED_FIFO")
    parser.add_argument("--load", type=float, default=1, help="multiplies the arrival rate")
    parser.add_argument("--duration-s", type=float, default=10, help="of each run")
    parser.add_argument("--seed", type=int, default=1, help="of the workload")
    args = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    if not 0 < args.cores < len(cpus):
        parser.error(f"--cores must be 1 to {len(cpus) - 1}, got {args.cores}")
    os.sched_setaffinity(0, cpus[: -args.cores])
    for _ in range(args.repeats):
        print_result(run_once(args, cpus[-args.cores :]))


if __name__ == "__main__":
    main()
