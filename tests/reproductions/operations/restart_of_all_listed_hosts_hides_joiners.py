#!/usr/bin/python3
"""V2: after all listed hosts have restarted together, they report the joiners' shards as absent.

The cluster file lists only host 0, and a joiner serves shard 0 throughout. Host 0 restarts three
times, and gathers that shard at once. With --control, the file also lists a host that keeps running.
"""

import argparse
import sys

from shard_support import run_query, serve_index, start_daemons, start_joiner
from support import Cluster, require_condition, run_scenario, wait_until

JOINER = 2
RESTART_COUNT = 3


def run(cluster: Cluster, options: argparse.Namespace) -> str | None:
    start_daemons(cluster, range(2 if options.control else 1))
    start_joiner(cluster, JOINER)
    serve_index(cluster, JOINER, "search", "", shard_ids=[0])

    def gather_shard() -> tuple:
        return run_query(cluster.get_client(0), "search", shard_ids=[0])

    for _ in range(RESTART_COUNT):
        require_condition(wait_until(lambda: gather_shard()[1], 10), "the shard does not reply")
        cluster.restart_host(0)
        _, words, errors = gather_shard()
        if not words:
            return f"the first gather after the restart fails with {errors}"
    return None


sys.exit(run_scenario(run, __doc__))
