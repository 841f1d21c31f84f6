#!/usr/bin/python3
"""K1964: the first versioned process on one host fails every nested gather by host of its service.

An aggregator of version "v1" gathers "documents" from two hosts, which serve it without ids and
without a version. Then the first host also starts a process of "v1", with weight 0. Both unversioned
processes keep running. With --control, the new process does not start.
"""

import sys

from shard_support import join_payloads, run_query, serve_index, start_daemons, wait_for_propagation
from support import require_condition, run_scenario

QUERY_COUNT = 50
LEAF_HOSTS = [2, 3]


def list_failures(cluster) -> list[str]:
    wait_for_propagation()
    client = cluster.get_client(0)
    results = [run_query(client, "aggregate", shard_ids=[0]) for _ in range(QUERY_COUNT)]
    return [str(errors) for _, words, errors in results if len(words) != 2]


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(4))
    client = cluster.get_client(1)

    def aggregate(request):
        return join_payloads(client.gather("documents", LEAF_HOSTS, parent=request))

    client.serve("aggregate", aggregate, shard_ids=[0], version="v1")
    for host in LEAF_HOSTS:
        serve_index(cluster, host, "documents", "")
    failures = list_failures(cluster)
    require_condition(not failures, f"before the new process: {failures}")
    if not options.control:
        serve_index(cluster, LEAF_HOSTS[0], "documents", "v1", weight=0)
    if failures := list_failures(cluster):
        return f"{len(failures)} of {QUERY_COUNT} queries failed, such as {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__))
