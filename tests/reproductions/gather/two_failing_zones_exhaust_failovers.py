#!/usr/bin/python3
"""A gather must complete while each of its shards has a replica that answers.

Each of 240 shards has a replica in each of three zones. Every call in two zones fails with
`unavailable`, as after a bad deployment. In the control only one zone fails.
"""

import argparse

import load_support as support


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, range(7)) as cluster:
        cluster.start_daemons()
        support.start_servers(cluster, range(1, 7))
        load = support.Load(cluster, support.make_zone_shards(240, zone_size=2), 2)
        load.run(duration=1, rate=3)
        failing_hosts = range(1, 3 if arguments.control else 5)
        load.options["hosts"] = {host: {"error": "UnavailableError"} for host in failing_hosts}
        outcomes = load.run(duration=10, rate=3)
    complete_count = support.count_complete(outcomes)
    return complete_count < len(outcomes), f"{complete_count} of {len(outcomes)} gathers completed"


support.run_reproduction(check_promise, __doc__)
