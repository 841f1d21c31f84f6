#!/usr/bin/python3
"""While half of the hosts run 0.6.0, as leads, relays and shards, an upgraded lead must avoid a
stalled zone, and no host may get a frame that it cannot decode.

The odd hosts run the release. Each of 48 shards has a replica in each of three zones of four hosts,
so the requests are relayed. In the control no handler stops.
"""

import argparse
import os

import replica_support as support

HOST_COUNT = 14
NEW_LEAD, OLD_LEAD = 0, 13
GATHER_COUNT = 200
RATE = 20
TIMEOUT = 0.3


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    shards = [[1 + (index + 4 * zone) % 12 for zone in range(3)] for index in range(48)]
    with support.Cluster(arguments.build_directory, range(HOST_COUNT)) as cluster:
        directories = cluster.build_directory, os.path.abspath(arguments.latest_build_directory)
        for host in cluster.hosts:
            cluster.build_directory = directories[host % 2]
            cluster.start_daemon(host)
        cluster.build_directory = directories[0]
        servers = [support.start_server(cluster, range(host, host + 4)) for host in (1, 5, 9)]
        support.run_gathers(cluster, shards, 1, RATE, RATE)
        # The handlers are long enough to be acknowledged, if their lead asks for that.
        for lead in (NEW_LEAD, OLD_LEAD):
            if support.run_gathers(cluster, shards, 1, 5, 2, lead, handler_time=0.2) < 5:
                return True, f"a gather of host {lead} missed without a fault"
        if not arguments.control:
            support.stall_server(servers[0])
        support.run_gathers(cluster, shards, TIMEOUT, 2 * RATE, RATE)
        complete_count = support.run_gathers(cluster, shards, TIMEOUT, GATHER_COUNT, RATE)
        old_count = support.run_gathers(cluster, shards, TIMEOUT, RATE, RATE, OLD_LEAD)
        malformed_count = support.sum_metric(cluster, cluster.hosts, "malformed_datagrams")
        if support.sum_metric(cluster, range(1, 13, 2), "requests_relayed") == 0:
            raise support.SetupError("no host of 0.6.0 was a relay")
    message = (
        f"the upgraded lead completed {complete_count} of {GATHER_COUNT} gathers, and the other "
        f"{old_count} of {RATE}; {malformed_count} datagrams were malformed"
    )
    return complete_count < 0.99 * GATHER_COUNT or malformed_count > 0, message


support.run_reproduction(
    check_promise,
    __doc__,
    lambda parser: parser.add_argument(
        "--latest-build-directory", default="build-release-0.6.0/build"
    ),
)
