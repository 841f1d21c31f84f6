#!/usr/bin/python3
"""K2111: a lead that restarts beside the host of the weighted version chooses one of weight 0.

Host 1 serves "v1", and host 2 serves "v2" with weight 0. The daemon of host 1 is stopped for 2 s,
and that of the lead restarts meanwhile. With --all-hosts, the three daemons restart together.
With --control, only the daemon of host 1 restarts.
"""

import sys
import threading
import time

from shard_support import start_daemons, start_server, wait_for_propagation
from support import run_scenario

DOWNTIME_S = 2
COMMON_RESTART_COUNT = 8


def add_options(parser) -> None:
    parser.add_argument("--all-hosts", action="store_true")


def restart_all_hosts(cluster) -> None:
    for host in range(3):
        cluster.processes[host].terminate()
    for host in range(3):
        cluster.processes[host].wait()
    start_daemons(cluster, range(3))


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(3))
    start_server(cluster, "v1", 1, "search", "--shard-ids", 0, "--version", "v1")
    start_server(cluster, "v2", 2, "search", "--shard-ids", 0, "--version", "v2", "--weight", 0)
    wait_for_propagation()
    client = coflow.Client(str(cluster.get_path(0, "socket")))
    has_ended, gathers = threading.Event(), []

    def start_gathers() -> None:
        while not has_ended.wait(0.01):
            gathers.append(client.gather("search", shard_ids=[0], timeout=0.3))

    thread = threading.Thread(target=start_gathers)
    thread.start()
    if options.all_hosts and not options.control:
        for _ in range(COMMON_RESTART_COUNT):
            restart_all_hosts(cluster)
            wait_for_propagation()
    else:
        cluster.stop_host(1)
        end_time = time.monotonic() + DOWNTIME_S
        if not options.control:
            cluster.restart_host(0)
        time.sleep(max(0, end_time - time.monotonic()))
        cluster.start_host(1)
        wait_for_propagation()
    has_ended.set()
    thread.join()
    updates = [gather.wait() for gather in gathers]
    if count := sum(update.version == "v2" and update.reply_count > 0 for update in updates):
        return f'{count} of {len(updates)} gathers got a reply of "v2", whose weight is 0'
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
