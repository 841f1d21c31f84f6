#!/usr/bin/python3
"""U10: a later phase through another client uses a first version that the earlier phase did not.

An aggregator of version "v1" gathers "search", which has no version. Between the two phases of a
query, "search" gets "v1" beside its unversioned process, which keeps running. The second phase
passes the version that the first has reported, through the client of another host. With --control,
both phases use one client.
"""

import sys

from shard_support import join_payloads, run_query, serve_index, start_daemons
from support import require_condition, run_scenario


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(4))
    root_client, aggregator_client = cluster.get_client(0), cluster.get_client(1)

    def aggregate(request):
        return join_payloads(aggregator_client.gather("search", shard_ids=[0], parent=request))

    aggregator_client.serve("aggregate", aggregate, shard_ids=[0], version="v1")
    serve_index(cluster, 2, "search", "", shard_ids=[0])
    first_update, first_words, errors = run_query(root_client, "aggregate", shard_ids=[0])
    require_condition(first_words == ["search/0@"], f"the first phase: {first_words}, {errors}")
    serve_index(cluster, 3, "search", "v1", shard_ids=[0], weight=0)
    later_client = root_client if options.control else cluster.get_client(2)
    update, words, errors = run_query(
        later_client, "aggregate", shard_ids=[0], version=first_update.version
    )
    print(f"{update.status.name}, version {update.version!r}: {words}, {errors}")
    if errors or words == first_words:
        return None
    return f"two phases of version {update.version!r} have the replies {first_words} and {words}"


sys.exit(run_scenario(run, __doc__))
