#!/usr/bin/python3
"""K1965: a later phase that passes a reported alias gets kNotFound, although it uses the same client.

An aggregator of version "v1" gathers "search", which has no version. Then "search" gets "v1" beside
its unversioned process, and queries of two phases run for --duration seconds. With --control,
"search" has "v1" from the start.
"""

import sys
import time

from shard_support import join_payloads, run_query, serve_index, start_daemons
from support import require_condition, run_scenario


def add_options(parser) -> None:
    parser.add_argument("--duration", type=float, default=3)


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(4))
    root_client, aggregator_client = cluster.get_client(0), cluster.get_client(1)

    def aggregate(request):
        return join_payloads(aggregator_client.gather("search", shard_ids=[0], parent=request))

    def check_query() -> str | None:
        update, words, errors = run_query(root_client, "aggregate", shard_ids=[0])
        require_condition(not errors, f"the first phase: {errors}")
        try:
            later = run_query(root_client, "aggregate", shard_ids=[0], version=update.version)
        except coflow.CoflowError as error:
            return repr(error)
        return None if later[1] == words else str(later)

    aggregator_client.serve("aggregate", aggregate, shard_ids=[0], version="v1")
    serve_index(cluster, 2, "search", "v1" if options.control else "", shard_ids=[0])
    require_condition(check_query() is None, "the first query has failed")
    serve_index(cluster, 3, "search", "v1", shard_ids=[0])
    start_time, query_count, failures = time.monotonic(), 0, []
    while (age := time.monotonic() - start_time) < options.duration:
        query_count += 1
        if error := check_query():
            failures.append(f"after {age:.1f} s with {error}")
        time.sleep(0.05)
    if failures:
        return f"{len(failures)} of {query_count} later phases failed, the last {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
