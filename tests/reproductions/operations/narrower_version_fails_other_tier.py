#!/usr/bin/python3
"""K2008: a handler's narrower version makes a served shard absent for a gather in another tier.

"v1" has the shards 0 and 1, and a canary "v2" of weight 5 has 0 to 2. An aggregator gathers shard 0,
and then an inner aggregator, which gathers shard 2. With --trigger inner_first, the inner one comes
first and gathers shard 0. With --control, the outer aggregator gathers both shards itself.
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


def add_options(parser) -> None:
    triggers = ["inner_last", "inner_first"]
    parser.add_argument("--trigger", choices=triggers, default=triggers[0])


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(4))
    outer_client, inner_client = cluster.get_client(1), cluster.get_client(2)
    inner_shard_id = 2 if options.trigger == "inner_last" else 0

    def aggregate_inner(request):
        return join_payloads(
            inner_client.gather("search", shard_ids=[request.shard_id], parent=request)
        )

    def aggregate_outer(request):
        payloads = []
        for shard_id in (0, 2):
            service = "inner" if shard_id == inner_shard_id and not options.control else "search"
            gather = outer_client.gather(service, shard_ids=[shard_id], parent=request)
            payloads.append(join_payloads(gather))
        return b" ".join(payloads)

    outer_client.serve("outer", aggregate_outer, shard_ids=[0], version="*")
    inner_client.serve("inner", aggregate_inner, shard_ids=[0, 2], version="*")
    serve_index(cluster, 3, "search", "v1", shard_ids=[0, 1])
    serve_index(cluster, 3, "search", "v2", shard_ids=[0, 1, 2], weight=5)
    wait_for_propagation()
    client = cluster.get_client(0)
    results = [run_query(client, "outer", shard_ids=[0]) for _ in range(QUERY_COUNT)]
    if failures := [errors for _, words, errors in results if len(words) != 2]:
        return f"{len(failures)} of {QUERY_COUNT} queries failed, such as {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
