#!/usr/bin/python3
"""K2190: a gather of only upgraded hosts makes the next gather by host of that service fail.

An aggregator of version "v1" gathers "documents" from the hosts that its request names. Both hosts
serve it without ids and without a version, and host 3 takes 50 ms. Host 2 also has a process of
"v1". A query of host 2 precedes a query of both. With --control, the first query is left out.
"""

import sys
import time

from shard_support import join_payloads, run_query, serve_index, start_daemons, wait_for_propagation
from support import require_condition, run_scenario

ROUND_COUNT = 2
EVIDENCE_LIFETIME_S = 15


def reply_slowly(request) -> bytes:
    time.sleep(0.05)
    return b"documents/1@"


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(4))
    client = cluster.get_client(1)

    def aggregate(request):
        hosts = list(bytes(request.payload))
        return join_payloads(client.gather("documents", hosts, parent=request))

    def query_hosts(*hosts) -> list:
        lead = cluster.get_client(0)
        _, words, errors = run_query(lead, "aggregate", request=bytes(hosts), shard_ids=[0])
        print(f"hosts {hosts}: {words or errors}")
        return errors

    client.serve("aggregate", aggregate, shard_ids=[0], version="v1")
    serve_index(cluster, 2, "documents", "")
    cluster.get_client(3).serve("documents", reply_slowly)
    require_condition(not query_hosts(2, 3), "a query fails before the new process starts")
    serve_index(cluster, 2, "documents", "v1")
    wait_for_propagation()
    errors = []
    for round_index in range(ROUND_COUNT):
        time.sleep(EVIDENCE_LIFETIME_S + 1 if round_index else 0)
        if not options.control:
            require_condition(not query_hosts(2), "the query of host 2 fails")
        errors += query_hosts(2, 3)
    return f"{len(errors)} of {ROUND_COUNT} queries failed: {errors[-1]}" if errors else None


sys.exit(run_scenario(run, __doc__))
