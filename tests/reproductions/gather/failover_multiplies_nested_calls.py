#!/usr/bin/python3
"""While a service's last tier fails, failover must not multiply its load without a budget.

A root gather calls an aggregator with three replicas, whose nested gather calls a leaf with three
replicas. The aggregator passes on the leaf's error. Every leaf fails with `unavailable`. In the
control the leaves fail with `invalid_argument`.
"""

import argparse

import replica_support as support

GATHER_COUNT = 300
LEAVES = [4, 5, 6]
AGGREGATOR_SOURCE = """
import signal, sys
import coflow

client = coflow.Client(sys.argv[1])

def handle_request(request):
    for reply in client.gather("search", [[4, 5, 6]], request.payload, parent=request):
        if reply.error:
            raise reply.error
        return reply.payload
    raise coflow.MissedError("the nested gather has no result")

client.serve("search", handle_request, thread_count=16)
print("ready", flush=True)
signal.pause()
"""


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, range(7)) as cluster:
        cluster.start_daemons()
        support.start_server(cluster, LEAVES)
        for host in (1, 2, 3):
            support.start_server(cluster, [host], AGGREGATOR_SOURCE)
        if support.run_gathers(cluster, [[1, 2, 3]], 1, 50) < 50:
            raise support.SetupError("a gather missed before the trigger")
        initial_count = support.sum_metric(cluster, LEAVES, "calls_started")
        error = "InvalidArgumentError" if arguments.control else "UnavailableError"
        support.run_gathers(cluster, [[1, 2, 3]], 1, GATHER_COUNT, error=error)
        call_count = support.sum_metric(cluster, LEAVES, "calls_started") - initial_count
    factor = call_count / GATHER_COUNT
    return factor > 3, f"{factor:.1f} leaf calls for each root gather"


support.run_reproduction(check_promise, __doc__)
