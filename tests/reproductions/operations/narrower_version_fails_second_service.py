#!/usr/bin/python3
"""K2009: a narrower version of one service makes a served shard of a second service absent.

"search" and "documents" both run as "v1" with the shards 0 and 1, and as a canary "v2" of weight 5
with 0 to 2. An aggregator gathers shard 0 of "search", and then shard 2 of "documents". With
--control, both gathers are of "search".
"""

import sys

from shard_support import (
    join_payloads,
    run_query,
    serve_index,
    start_daemons,
    wait_for_propagation,
)
from support import run_scenario

QUERY_COUNT = 50


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(3))
    client = cluster.get_client(1)
    second_service = "search" if options.control else "documents"

    def aggregate(request):
        hits = join_payloads(client.gather("search", shard_ids=[0], parent=request))
        documents = join_payloads(client.gather(second_service, shard_ids=[2], parent=request))
        return hits + b" " + documents

    client.serve("aggregate", aggregate, shard_ids=[0], version="*")
    for service in ("search", "documents"):
        serve_index(cluster, 2, service, "v1", shard_ids=[0, 1])
        serve_index(cluster, 2, service, "v2", shard_ids=[0, 1, 2], weight=5)
    wait_for_propagation()
    root = cluster.get_client(0)
    results = [run_query(root, "aggregate", shard_ids=[0]) for _ in range(QUERY_COUNT)]
    if failures := [errors for _, words, errors in results if len(words) != 2]:
        return f"{len(failures)} of {QUERY_COUNT} queries failed, such as {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__))
