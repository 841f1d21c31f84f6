#!/usr/bin/python3
"""R3: an unreleased coflow causes no traffic of its own.

Three hosts are idle with a complete coflow of 4,000 flows. For 12 times host_loss_timeout, no interval
may have twice the bytes of the quietest one, which are heartbeats. --control releases the coflow.
"""

import pathlib
import time

from support import Cluster, run_scenario

INTERVAL_COUNT, INTERVAL_SECONDS = 12, 10


def count_loopback_bytes():
    return int(pathlib.Path("/proc/self/net/dev").read_text().partition("lo:")[2].split()[0])


def check_traffic(context):
    cluster = Cluster(context, 3, [f'host_loss_timeout = "{INTERVAL_SECONDS}s"'])
    cluster.start_hosts()
    spec = cluster.store_flows(1, 0, [bytes(8)] * 4000)
    if context.arguments.control:
        with cluster.connect_client(0) as client:
            client.release(spec)
    time.sleep(5)
    counts = []
    for _ in range(INTERVAL_COUNT):
        initial_count = count_loopback_bytes()
        time.sleep(INTERVAL_SECONDS)
        counts.append(count_loopback_bytes() - initial_count)
        if max(counts) > 2 * min(counts):
            return [f"the byte counts of the intervals are {counts}"]
    return []


run_scenario(check_traffic, __doc__)
