#!/usr/bin/python3
"""One request that crashes its handler's process must reach at most one more replica.

A shard has five replicas, each with one server process. One gather has a request on which the
process dies. In the control, that request is rejected with `invalid_argument` instead.
"""

import argparse
import time

import replica_support as support

REPLICAS = [1, 2, 3, 4, 5]


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, range(6)) as cluster:
        cluster.start_daemons()
        servers = [support.start_server(cluster, [host]) for host in REPLICAS]
        if support.run_gathers(cluster, [REPLICAS], 1, 20) < 20:
            raise support.SetupError("a gather missed before the trigger")
        if arguments.control:
            support.run_gathers(cluster, [REPLICAS], 2, 1, error="InvalidArgumentError")
        else:
            support.run_gathers(cluster, [REPLICAS], 2, 1, crash=True)
        time.sleep(0.5)
        crash_count = sum(server.poll() is not None for server in servers)
        complete_count = support.run_gathers(cluster, [REPLICAS], 1, 20)
    message = f"{crash_count} of 5 servers crashed, and {complete_count} of 20 gathers completed"
    return crash_count > 2 or complete_count < 20, message


support.run_reproduction(check_promise, __doc__)
