#!/usr/bin/python3
"""K2004: a tree that starts again with a wider version uses a service without that version.

"search" runs as "v1" with two shards, and as a canary "v2" with three. "documents" has no shard ids,
and its host runs it without a version, as "v1" and as "v2". Two aggregators gather both services,
and one takes 100 ms longer. With --control, neither does.
"""

import sys
import time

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
QUERY_COUNT = 20
SIBLING_DELAY_S = 0.1


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(3))
    client = cluster.get_client(1)

    def aggregate(request):
        hits = join_payloads(client.gather("search", shard_ids=[request.shard_id], parent=request))
        documents = join_payloads(client.gather("documents", [LEAF_HOST], parent=request))
        if request.shard_id == 1 and not options.control:
            time.sleep(SIBLING_DELAY_S)
        return hits + b" " + documents

    client.serve("aggregate", aggregate, shard_ids=[0, 1], version="*", thread_count=8)
    serve_index(cluster, LEAF_HOST, "search", "v1", shard_ids=[0, 1])
    serve_index(cluster, LEAF_HOST, "search", "v2", shard_ids=[0, 1, 2], weight=5)
    for version in ("", "v1", "v2"):
        serve_index(cluster, LEAF_HOST, "documents", version)
    wait_for_propagation()
    mixtures = []
    for _ in range(QUERY_COUNT):
        update, words, errors = run_query(cluster.get_client(0), "aggregate", shard_ids=[0, 1])
        require_condition(not errors, f"a query has failed: {errors}")
        if len(list_versions(words)) > 1:
            mixtures.append(f"{update.status.name} as {update.version!r} with {words}")
    if mixtures:
        return f"{len(mixtures)} of {QUERY_COUNT} queries mix versions, such as {mixtures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__))
