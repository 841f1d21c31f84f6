#!/usr/bin/python3
"""A service that has stalled and recovered must be avoided as well in its next stalls.

Each of 24 shards has a replica in each of three zones. The handlers of one zone stall for 10 s, four
times, with 3 s between. In the control they stall only the first time.
"""

import argparse
import time

import load_support as support

STALL_COUNT = 4
RATE = 4


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, range(7)) as cluster:
        cluster.start_daemons()
        support.start_servers(cluster, range(1, 7), thread_count=8)
        load = support.Load(cluster, support.make_zone_shards(24, zone_size=2), 2)
        miss_counts = []
        for index in range(STALL_COUNT):
            load.run(duration=3, rate=RATE)
            if index == 0 or not arguments.control:
                stall = {"stall_end_time": time.monotonic() + 10}
                load.options["hosts"] = {1: stall, 2: stall}
            outcomes = load.run(duration=10, rate=RATE)
            miss_counts.append(len(outcomes) - support.count_complete(outcomes))
        demoted_count = support.sum_metric(cluster, [0], "gathers_demoted")
    message = f"{miss_counts} of {len(outcomes)} gathers missed, and {demoted_count} were demoted"
    return sum(miss_counts) > 1, message


support.run_reproduction(check_promise, __doc__)
