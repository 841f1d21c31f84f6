#!/usr/bin/python3
"""V6 (K2243): with 1% packet loss, queries to a service whose only version has weight 0 fail.

Hosts 1 and 2 serve "search" with weight 0, which must get the gathers if no version has another
weight. No host is silent or restarts. Host 3 changes the shards of another service every 2 s.

--control leaves the packet loss out.
"""

import subprocess
import sys
import time

from shard_support import run_query, serve_index, start_daemons
from support import run_scenario

LOSS_RULE = "meta l4proto udp numgen random mod 100 < 1 drop;"


def check_queries(cluster, options) -> str | None:
    start_daemons(cluster, range(4))
    for host in (1, 2):
        serve_index(cluster, host, "search", "v1", shard_ids=[0], weight=0)
    serve_index(cluster, 3, "other", "v1", shard_ids=[0])
    time.sleep(6)
    if not options.control:
        chain = f"chain input {{ type filter hook input priority 0; {LOSS_RULE} }};"
        subprocess.run(["nft", f"table inet loss {{ {chain} }}"], check=True)
    query_count, errors = 0, []
    for shard_id in range(1, 11):
        cluster.get_client(3).update_service("other", shard_ids=[0, shard_id])
        end_time = time.monotonic() + 2
        while time.monotonic() < end_time:
            errors += run_query(cluster.get_client(0), "search", shard_ids=[0], timeout=1)[2]
            query_count += 1
            time.sleep(0.005)
    return f"{len(errors)} of {query_count} queries failed: {errors[0]!r}" if errors else None


sys.exit(run_scenario(check_queries, __doc__))
