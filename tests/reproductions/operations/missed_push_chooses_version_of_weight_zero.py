#!/usr/bin/python3
"""K2187: a lead that misses the first step of a move chooses a version of weight 0.

The only shard of "v1" moves between hosts 1 and 2 as docs/shards.md describes, and host 3 serves it
as "v2" with weight 0. The datagrams to the lead, host 0, are dropped during the first step. With
--control, none is dropped.
"""

import subprocess
import sys
import time

from shard_support import run_query, serve_index, start_daemons, wait_for_propagation
from support import FIRST_PORT, run_scenario

ROUND_COUNT = 4


def run_nft(command: str) -> None:
    subprocess.run(["nft", command], check=True)


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(5))
    old_host, new_host = 1, 2
    serve_index(cluster, old_host, "search", "v1", shard_ids=[0])
    serve_index(cluster, 3, "search", "v2", shard_ids=[0], weight=0)
    run_nft("add table inet outage")
    run_nft("add chain inet outage input { type filter hook input priority 0; }")
    counts = []
    for _ in range(ROUND_COUNT):
        wait_for_propagation()
        if not options.control:
            run_nft(f"add rule inet outage input udp dport {FIRST_PORT} drop")
        serve_index(cluster, new_host, "search", "v1", shard_ids=[0])
        time.sleep(0.1)
        run_nft("flush chain inet outage input")
        cluster.clients.pop(old_host).close(0)
        old_host, new_host = new_host, old_host
        end_time, count = time.monotonic() + 2, 0
        while time.monotonic() < end_time:
            count += run_query(cluster.get_client(0), "search", shard_ids=[0])[1] == ["search/0@v2"]
            time.sleep(0.01)
        counts.append(count)
    return f"replies of weight 0 after each move: {counts}" if any(counts) else None


sys.exit(run_scenario(run, __doc__))
