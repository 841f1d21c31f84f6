#!/usr/bin/python3
"""A lead must learn to avoid a zone whose calls all miss their deadlines.

Each of 12 shards has a replica in each of three zones. Handlers take 1.8 s of a timeout of 3 s, so
a hedge is too late. In one zone they take 6 s, except in the control.
"""

import argparse

import load_support as support


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, range(7)) as cluster:
        cluster.start_daemons()
        support.start_servers(cluster, range(1, 7), thread_count=128)
        shards = support.make_zone_shards(12, zone_size=2)
        load = support.Load(cluster, shards, 3, handler_time=1.8)
        load.run(duration=5, rate=5)
        if not arguments.control:
            load.options["hosts"] = {host: {"handler_time": 6} for host in (1, 2)}
        outcomes = load.run(duration=25, rate=5)
        shed_count = support.sum_metric(cluster, [0], "gathers_shed")
    complete_count = support.count_complete(outcomes)
    message = f"{complete_count} of {len(outcomes)} gathers completed, and {shed_count} were shed"
    return shed_count > 0 or complete_count < 0.9 * len(outcomes), message


support.run_reproduction(check_promise, __doc__)
