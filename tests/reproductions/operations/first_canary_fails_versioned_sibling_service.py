#!/usr/bin/python3
"""K1963: the first versioned process of one service fails the gathers of another in its tree.

An aggregator of version "*" gathers "profiles", which has no version, and then "search", which has
only "v1". Every query completes. Then a process of "profiles" with "v1" and --weight starts beside
the unversioned one, as in step 1 of docs/shards.md. With --control, it does not start.
"""

import sys

from shard_support import join_payloads, run_query, serve_index, start_daemons, wait_for_propagation
from support import require_condition, run_scenario

QUERY_COUNT = 100


def add_options(parser) -> None:
    parser.add_argument("--weight", type=int, default=5)


def list_failures(cluster) -> list[str]:
    wait_for_propagation()
    client = cluster.get_client(0)
    results = [run_query(client, "aggregate", shard_ids=[0]) for _ in range(QUERY_COUNT)]
    return [str(errors) for _, words, errors in results if len(words) != 2]


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(4))
    client = cluster.get_client(1)

    def aggregate(request):
        return b" ".join(
            join_payloads(client.gather(service, shard_ids=[0], parent=request))
            for service in ("profiles", "search")
        )

    client.serve("aggregate", aggregate, shard_ids=[0], version="*")
    serve_index(cluster, 2, "profiles", "", shard_ids=[0])
    serve_index(cluster, 2, "search", "v1", shard_ids=[0])
    failures = list_failures(cluster)
    require_condition(not failures, f"before the canary: {failures}")
    if not options.control:
        serve_index(cluster, 3, "profiles", "v1", shard_ids=[0], weight=options.weight)
    if failures := list_failures(cluster):
        return f"{len(failures)} of {QUERY_COUNT} queries failed, such as {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
