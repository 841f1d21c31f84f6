#!/usr/bin/python3
"""A valid query must fail over from a failing replica, whatever other queries of its service do.

Every call to host 1, one of three replicas, fails with `unavailable`. A quarter of the queries fail
like that on every replica, as if they raised an exception. The control has no such queries.
"""

import argparse
import time

import load_support as support

GATHER_COUNT = 320
ERROR = "UnavailableError"


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, range(4)) as cluster:
        cluster.start_daemons()
        support.start_servers(cluster, [1, 2, 3])
        load = support.Load(cluster, [[1, 2, 3]], 2, hosts={1: {"error": ERROR}})
        outcomes = []
        for index in range(GATHER_COUNT):
            time.sleep(0.025)
            if index % 4 != 3:
                outcomes.append(load.finish_gather(*load.start_gather(0)))
            elif not arguments.control:
                load.finish_gather(*load.start_gather(0, error=ERROR))
    complete_count = support.count_complete(outcomes)
    message = f"{complete_count} of {len(outcomes)} valid queries completed"
    return complete_count < len(outcomes), message


support.run_reproduction(check_promise, __doc__)
