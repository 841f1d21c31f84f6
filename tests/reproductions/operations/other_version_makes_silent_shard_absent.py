#!/usr/bin/python3
"""K2001: a replica of another version makes the shard of a silent host absent.

Host 1 serves shard 0 of "v1", and host 2 shard 1. Host 2 is paused until the lead has dropped its
record. Host 3 then starts a canary "v2" of both shards, and changes its weight. A gather of "v1"
must still get kUnavailable for shard 1. With --control, the canary has only shard 0.
"""

import signal
import sys

from shard_support import run_query, serve_index, start_daemons, wait_for_propagation
from support import require_condition, run_scenario, wait_until

PAUSED_HOST = 2
CANARY_HOST = 3


def query_first_version(cluster) -> tuple:
    return run_query(cluster.get_client(0), "search", shard_ids=[0, 1], version="v1", timeout=0.5)


def is_host_lost(cluster) -> bool:
    # A release that forgets lost hosts says "no host serves" instead.
    errors = str(query_first_version(cluster)[2])
    return "until it stopped responding" in errors or "no host serves" in errors


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(4))
    for shard_id in (0, 1):
        serve_index(cluster, 1 + shard_id, "search", "v1", shard_ids=[shard_id])
    wait_for_propagation()
    cluster.processes[PAUSED_HOST].send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: is_host_lost(cluster), 30)
        require_condition(is_host_lost(cluster), "the lead still has the paused host's record")
        shard_ids = [0] if options.control else [0, 1]
        serve_index(cluster, CANARY_HOST, "search", "v2", shard_ids=shard_ids, weight=0)
        cluster.get_client(CANARY_HOST).update_service("search", weight=5)
        wait_for_propagation()
        errors = query_first_version(cluster)[2]
    finally:
        cluster.processes[PAUSED_HOST].send_signal(signal.SIGCONT)
    is_served = wait_until(lambda: len(query_first_version(cluster)[1]) == 2, 30)
    require_condition(is_served, "the resumed host does not serve its shard")
    if any(isinstance(error, coflow.NotFoundError) for error in errors):
        return f"the gather got {errors}, but the paused host still serves that shard"
    return None


sys.exit(run_scenario(run, __doc__))
