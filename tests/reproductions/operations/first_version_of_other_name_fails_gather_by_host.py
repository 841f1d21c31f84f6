#!/usr/bin/python3
"""K2003: one host's first version fails a nested gather by host in the trees of another version.

"search" runs as "v1" and as "v2" with weight 0. "documents" has neither shard ids nor a version on
two hosts, and one of them starts a process of "v2" with weight 0. With --control, that process
has "v1".
"""

import sys

from shard_support import (
    join_payloads,
    run_query,
    serve_index,
    start_daemons,
    wait_for_propagation,
)
from support import require_condition, run_scenario

DOCUMENT_HOSTS = [2, 3]
QUERY_COUNT = 50


def list_failures(cluster) -> list[str]:
    wait_for_propagation()
    client = cluster.get_client(0)
    results = [run_query(client, "aggregate", shard_ids=[0]) for _ in range(QUERY_COUNT)]
    return [str(errors) for update, _, errors in results if update.status.name != "COMPLETE"]


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(4))
    client = cluster.get_client(1)

    def aggregate(request):
        hits = join_payloads(client.gather("search", shard_ids=[0], parent=request))
        documents = join_payloads(client.gather("documents", DOCUMENT_HOSTS, parent=request))
        return hits + b" " + documents

    client.serve("aggregate", aggregate, shard_ids=[0], version="*")
    serve_index(cluster, 2, "search", "v1", shard_ids=[0])
    serve_index(cluster, 2, "search", "v2", shard_ids=[0], weight=0)
    for host in DOCUMENT_HOSTS:
        serve_index(cluster, host, "documents", "")
    failures = list_failures(cluster)
    require_condition(not failures, f"before the first version: {failures}")
    serve_index(
        cluster, DOCUMENT_HOSTS[0], "documents", "v1" if options.control else "v2", weight=0
    )
    if failures := list_failures(cluster):
        return f"{len(failures)} of {QUERY_COUNT} queries failed, such as {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__))
