#!/usr/bin/python3
"""R3: an unreleased coflow causes no traffic of its own.

Three hosts are idle with a complete coflow of 4,000 flows. For 310 s, no interval of 10 s may have
over twice the datagrams of the quietest one, which are heartbeats. --control releases the coflow.
"""

import time

from support import Cluster, count_sent_datagrams, run_scenario

INTERVAL_COUNT, INTERVAL_SECONDS = 31, 10


def check_traffic(context):
    cluster = Cluster(context, 3)
    cluster.start_hosts()
    spec = cluster.store_flows(1, 0, [bytes(8)] * 4000)
    if context.arguments.control:
        with cluster.connect_client(0) as client:
            client.release(spec)
    time.sleep(5)
    counts = []
    for _ in range(INTERVAL_COUNT):
        initial_count = count_sent_datagrams()
        time.sleep(INTERVAL_SECONDS)
        counts.append(count_sent_datagrams() - initial_count)
        if max(counts) > 2 * min(counts):
            return [f"the datagram counts of the intervals are {counts}"]
    return []


run_scenario(check_traffic, __doc__)
