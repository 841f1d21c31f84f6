#!/usr/bin/python3
"""K2065: the awaited shards of a stopped joiner survive only one load of the directory.

A joiner's daemon is stopped with SIGTERM, and its process keeps running. The two listed hosts then
restart one after the other, and the joiner starts again, all within 10 s.
With --control, only host 0 restarts.
"""

import sys
import time

from shard_support import start_daemons, start_joiner, start_server
from support import require_condition, run_scenario, wait_until

JOINER = 2


def gather_shard(cluster, lead: int):
    (reply,) = cluster.get_client(lead).gather("search", shard_ids=[0], timeout=1)
    return reply.error


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(2))
    start_joiner(cluster, JOINER, seed_hosts=(0, 1))
    start_server(cluster, "server", JOINER, "search", "--shard-ids", 0)
    time.sleep(1)
    cluster.stop_host(JOINER)
    for host in [0] if options.control else [0, 1]:
        cluster.restart_host(host)
        time.sleep(2)
    errors = [gather_shard(cluster, lead) for lead in range(2)]
    start_joiner(cluster, JOINER, seed_hosts=(0, 1))
    require_condition(wait_until(lambda: not gather_shard(cluster, 1), 10), "no renewal")
    if any(isinstance(error, coflow.NotFoundError) for error in errors):
        return f"hosts 0 and 1 have reported {errors}"
    return None


sys.exit(run_scenario(run, __doc__))
