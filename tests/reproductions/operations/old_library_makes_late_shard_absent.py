#!/usr/bin/python3
"""K2191: a lead that restarts together with a host reports a late shard of a 0.7.0 library as absent.

Host 1 has a paused process with the library of 0.7.0. Both listed hosts restart, and another process
on host 1 changes its shards before the lead, host 0, starts. A joiner has the earlier record of
host 1. It is paused during the restart, and its datagrams to host 1 are dropped for a second
more. With --control, the paused process has the library under test.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from shard_support import (
    run_query,
    serve_index,
    start_daemons,
    start_joiner,
    start_server,
    wait_for_propagation,
)
from support import FIRST_PORT, require_condition, run_scenario, wait_until

JOINER = 2
LATE_SHARD = 20
ROUND_COUNT = 8


def add_options(parser) -> None:
    parser.add_argument(
        "--released-build-directory", type=Path, default="build-release-0.7.0/build"
    )


def run_nft(command: str) -> None:
    subprocess.run(["nft", command], check=True)


def format_source_ports(process: subprocess.Popen) -> str:
    lines = subprocess.check_output(["ss", "-uanpH"], text=True).splitlines()
    ports = {line.split()[3].rpartition(":")[2] for line in lines if f"pid={process.pid}," in line}
    return "{" + ",".join(ports) + "}"


def restart_listed_hosts(cluster, change_count: int) -> None:
    joiner = cluster.processes[JOINER]
    ports = format_source_ports(joiner)
    joiner.send_signal(signal.SIGSTOP)
    run_nft(f"add rule inet outage input udp sport {ports} udp dport {FIRST_PORT + 1} drop")
    for host in range(2):
        cluster.stop_host(host, signal.SIGKILL)
    cluster.start_host(1)
    # The changes make the new record outrank the earlier one.
    serve_index(cluster, 1, "search", "", shard_ids=[0])
    for index in range(change_count):
        cluster.get_client(1).update_service("search", shard_ids=[LATE_SHARD + 1 + index])
    cluster.start_host(0)
    time.sleep(0.1)
    joiner.send_signal(signal.SIGCONT)
    time.sleep(1)
    run_nft("flush chain inet outage input")


def run(cluster, options) -> str | None:
    import coflow

    def list_errors() -> list:
        return run_query(cluster.get_client(0), "search", shard_ids=[LATE_SHARD])[2]

    start_daemons(cluster, range(2))
    start_joiner(cluster, JOINER)
    build_directory = cluster.build_directory
    if not options.control:
        cluster.build_directory = options.released_build_directory.resolve()
    server = start_server(cluster, "server", 1, "search", "--shard-ids", LATE_SHARD)
    cluster.build_directory = build_directory
    run_nft("add table inet outage")
    run_nft("add chain inet outage input { type filter hook input priority 0; }")
    for round_index in range(ROUND_COUNT):
        wait_for_propagation()
        server.send_signal(signal.SIGSTOP)
        restart_listed_hosts(cluster, 20 * (round_index + 1))
        time.sleep(4)
        (error,) = list_errors()
        server.send_signal(signal.SIGCONT)
        require_condition(wait_until(lambda: not list_errors(), 5), "the process has not renewed")
        if isinstance(error, coflow.NotFoundError):
            return f"in round {round_index}, host 0 gives {error!r}"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
