#!/usr/bin/python3
"""A service that deadlocks on one replica of three must cost at most 1% of the gathers.

Twelve shards have a replica in each of three zones, and every handler of one zone stops returning.
The gathers count from 1 s after that. In the control no handler stops.
"""

import argparse

import replica_support as support

SHARD_COUNT = 12
GATHER_COUNT = 400


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    shards = [
        [1 + (index + 4 * zone) % SHARD_COUNT for zone in range(3)] for index in range(SHARD_COUNT)
    ]
    with support.Cluster(arguments.build_directory, range(SHARD_COUNT + 1)) as cluster:
        cluster.start_daemons()
        servers = [support.start_server(cluster, range(host, host + 4)) for host in (1, 5, 9)]
        if support.run_gathers(cluster, shards, 0.1, 100) < 99:
            raise support.SetupError("gathers missed before the trigger")
        if not arguments.control:
            support.stall_server(servers[0])
        support.run_gathers(cluster, shards, 0.1, 50)
        miss_count = GATHER_COUNT - support.run_gathers(cluster, shards, 0.1, GATHER_COUNT)
    return miss_count > GATHER_COUNT / 100, f"{miss_count} of {GATHER_COUNT} gathers missed"


support.run_reproduction(check_promise, __doc__)
