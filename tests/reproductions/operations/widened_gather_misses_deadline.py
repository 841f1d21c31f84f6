#!/usr/bin/python3
"""K2000: a wider canary makes a root discard a running gather that would have completed in time.

"v1" has the shards 0 and 1, and a canary "v2" of weight 5 has 0 to 2. Two aggregators need one of
the shards 0 and 1 each. One takes 10% of the timeout, and the other 85%. With --control, the canary
has only the shards 0 and 1.
"""

import sys
import time

from shard_support import (
    join_payloads,
    run_query,
    serve_index,
    start_daemons,
    wait_for_propagation,
)
from support import run_scenario

QUERY_COUNT = 10
TIMEOUT_S = 1.0
HANDLER_TIMES_S = [0.1, 0.85]


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(3))
    client = cluster.get_client(1)

    def aggregate(request):
        payloads = join_payloads(
            client.gather("search", shard_ids=[request.shard_id], parent=request)
        )
        time.sleep(HANDLER_TIMES_S[request.shard_id])
        return payloads

    client.serve("aggregate", aggregate, shard_ids=[0, 1], version="*", thread_count=8)
    serve_index(cluster, 2, "search", "v1", shard_ids=[0, 1])
    canary_shard_ids = [0, 1] if options.control else [0, 1, 2]
    serve_index(cluster, 2, "search", "v2", shard_ids=canary_shard_ids, weight=5)
    wait_for_propagation()
    failures = []
    for _ in range(QUERY_COUNT):
        update, words, _ = run_query(
            cluster.get_client(0), "aggregate", shard_ids=[0, 1], timeout=TIMEOUT_S
        )
        if update.status.name != "COMPLETE":
            failures.append(f"{update.status.name} as {update.version!r} with {words}")
    if failures:
        return f"{len(failures)} of {QUERY_COUNT} queries failed, such as {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__))
