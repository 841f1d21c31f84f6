#!/usr/bin/python3
"""K2002: a later phase uses a nested service with a version, after the first used it without one.

The aggregator of kAnyVersion is registered under the service of its leaves, "documents", and the
root lists its host. It gathers "search" at "v1", and the leaves, which get "v1" between two phases.
With --control, the aggregator has a service name of its own.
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

AGGREGATOR_HOST = 1
LEAF_HOST = 2


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(3))
    client = cluster.get_client(AGGREGATOR_HOST)

    def aggregate(request):
        hits = join_payloads(client.gather("search", shard_ids=[0], parent=request))
        documents = join_payloads(client.gather("documents", shard_ids=[0], parent=request))
        return hits + b" " + documents

    service = "aggregate" if options.control else "documents"
    client.serve(service, aggregate, version="*")
    serve_index(cluster, LEAF_HOST, "search", "v1", shard_ids=[0])
    serve_index(cluster, LEAF_HOST, "documents", "", shard_ids=[0])
    wait_for_propagation()
    root = cluster.get_client(0)
    first, first_words, errors = run_query(root, service, shards=[AGGREGATOR_HOST])
    require_condition(not errors and first.version == "v1", f"first phase: {first}, {errors}")
    serve_index(cluster, LEAF_HOST, "documents", "v1", shard_ids=[0])
    wait_for_propagation()
    try:
        later, later_words, errors = run_query(
            root, service, shards=[AGGREGATOR_HOST], version=first.version
        )
    except coflow.NotFoundError:
        return None
    if later_words and later_words != first_words:
        return f"after {first_words}, the later phase is {later.status.name} with {later_words}"
    return None


sys.exit(run_scenario(run, __doc__))
