#!/usr/bin/python3
"""K1969: a tree of "v1" uses a service without a version, although that service has "v1".

"documents" has no shard ids, and "search" has. Both run without a version and as "v1". An aggregator
starts a gather of each, and then reads both. With --control, it reads the first before it starts the
second.
"""

import sys

from shard_support import (
    join_payloads,
    list_versions,
    run_query,
    serve_index,
    start_daemons,
    wait_for_propagation,
)
from support import require_condition, run_scenario

LEAF_HOST = 2
QUERY_COUNT = 100


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(3))
    client = cluster.get_client(1)

    def aggregate(request):
        documents = client.gather("documents", [LEAF_HOST], parent=request)
        if options.control:
            documents.wait()
        search = client.gather("search", shard_ids=[0], parent=request)
        return join_payloads(documents) + b" " + join_payloads(search)

    client.serve("aggregate", aggregate, shard_ids=[0], version="*")
    for version in ("", "v1"):
        serve_index(cluster, LEAF_HOST, "documents", version)
        serve_index(cluster, LEAF_HOST, "search", version, shard_ids=[0])
    wait_for_propagation()
    mixtures = []
    for _ in range(QUERY_COUNT):
        update, words, errors = run_query(cluster.get_client(0), "aggregate", shard_ids=[0])
        require_condition(not errors, f"a query has failed: {errors}")
        if list_versions(words) != {update.version}:
            mixtures.append(f"{update.status.name} as {update.version!r} with {words}")
    if mixtures:
        return f"{len(mixtures)} of {QUERY_COUNT} queries mix versions, such as {mixtures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__))
