#!/usr/bin/python3
"""K1960: each later phase of a gather by host to aggregators of kAnyVersion gets kNotFound.

A root lists the hosts of two aggregators of version "*", which gather "search" of version "v1". The
second phase repeats the gather with the version that the first has reported. No registration
changes. With --control, the root names the aggregators by shard id.
"""

import sys

from shard_support import join_payloads, run_query, serve_index, start_daemons, wait_for_propagation
from support import require_condition, run_scenario

QUERY_COUNT = 20


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(4))

    def aggregate(request):
        client, ids = cluster.get_client(1 + request.shard_id), [request.shard_id]
        return join_payloads(client.gather("search", shard_ids=ids, parent=request))

    for partition in (0, 1):
        client = cluster.get_client(1 + partition)
        client.serve("aggregate", aggregate, shard_ids=[partition], version="*")
    serve_index(cluster, 3, "search", "v1", shard_ids=[0, 1])
    wait_for_propagation()
    client = cluster.get_client(0)
    targets = {"shard_ids": [0, 1]} if options.control else {"shards": [1, 2]}
    failures = []
    for _ in range(QUERY_COUNT):
        update, words, errors = run_query(client, "aggregate", **targets)
        require_condition(not errors, f"the first phase: {errors}")
        later = run_query(client, "aggregate", version=update.version, **targets)
        if later[1] != words:
            failures.append(f"{update.version!r}: {later[0].status.name}, {later[2]}")
    if failures:
        return f"{len(failures)} of {QUERY_COUNT} later phases failed, the last with {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__))
