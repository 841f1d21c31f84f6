#!/usr/bin/python3
"""K2110: during a planned restart, a tree that names "v1" gets unversioned replies of weight 0.

The aggregator on host 0 has "v1". Host 1 serves "search" as "v1", and host 2 still has its process
without a version, whose weight is 0. The daemon of host 1 is stopped for 1 s, and each query has a
new client. With --control, the process on host 2 has the version "v0".
"""

import sys
import time

from shard_support import (
    join_payloads,
    run_query,
    start_daemons,
    start_server,
    wait_for_propagation,
)
from support import require_condition, run_scenario

DOWNTIME_S = 1


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(3))
    old_flags = ["--weight", 0, *(["--version", "v0"] if options.control else [])]
    start_server(cluster, "new", 1, "search", "--shard-ids", 0, "--version", "v1", "echo", "new")
    start_server(cluster, "old", 2, "search", "--shard-ids", 0, *old_flags, "echo", "old")
    aggregator = cluster.get_client(0)
    aggregator.serve(
        "aggregate",
        lambda request: join_payloads(aggregator.gather("search", shard_ids=[0], parent=request)),
        shard_ids=[0],
        version="v1",
    )
    wait_for_propagation()

    def query_new_index() -> tuple[str, list[str]]:
        with coflow.Client(str(cluster.get_path(0, "socket"))) as client:
            update, words, _ = run_query(
                client, "aggregate", shard_ids=[0], version="v1", timeout=0.2
            )
        return update.version, words

    require_condition(query_new_index() == ("v1", ["new"]), "the first query has failed")
    cluster.stop_host(1)
    results, end_time = [], time.monotonic() + DOWNTIME_S
    while time.monotonic() < end_time:
        results.append(query_new_index())
        time.sleep(0.02)
    cluster.start_host(1)
    wait_for_propagation()
    require_condition(query_new_index() == ("v1", ["new"]), "the last query has failed")
    if count := results.count(("v1", ["old"])):
        return f'{count} of {len(results)} queries completed as "v1" with the unversioned reply'
    return None


sys.exit(run_scenario(run, __doc__))
