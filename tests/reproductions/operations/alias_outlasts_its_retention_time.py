#!/usr/bin/python3
"""K1967: queries report an alias for as long as aggregators run both with and without a version.

Aggregators run without a version and as "v1", above shards that have only "v1". No registration
changes. After 17 s, each query must report "v1", and a later phase through another client must
complete. With --control, only the aggregators of "v1" run.
"""

import sys
import time

from shard_support import join_payloads, run_query, serve_index, start_daemons
from support import run_scenario

SETTLING_TIME_S = 17
QUERY_COUNT = 100


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(4))
    client, aggregator_client = cluster.get_client(0), cluster.get_client(1)

    def aggregate(request):
        return join_payloads(aggregator_client.gather("search", shard_ids=[0], parent=request))

    serve_index(cluster, 2, "search", "v1", shard_ids=[0])
    for version in ["v1"] if options.control else ["", "v1"]:
        aggregator_client.serve("aggregate", aggregate, shard_ids=[0], version=version)
    end_time = time.monotonic() + SETTLING_TIME_S
    while time.monotonic() < end_time:
        run_query(client, "aggregate", shard_ids=[0])
        time.sleep(0.05)
    failures = []
    for _ in range(QUERY_COUNT):
        version = run_query(client, "aggregate", shard_ids=[0])[0].version
        try:
            join_payloads(
                cluster.get_client(3).gather("search", shard_ids=[0], version=version, timeout=5)
            )
        except coflow.CoflowError as error:
            failures.append(error)
    if failures:
        return f"{len(failures)} of {QUERY_COUNT} later phases failed with {failures[-1]!r}"
    return None


sys.exit(run_scenario(run, __doc__))
