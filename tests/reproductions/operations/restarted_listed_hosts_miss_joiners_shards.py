#!/usr/bin/python3
"""K1966: after all listed hosts have restarted, they report that no host serves a joiner's shards.

Four joiners serve one shard each, and keep running. The --listed-count hosts of the cluster file stop
cleanly, and start after --downtime seconds. Host 0 then gathers the shards until all reply, and may
get kUnavailable meanwhile, but not kNotFound. With --control, the last listed host keeps running.
"""

import sys
import time

from shard_support import run_query, serve_index, start_daemons, start_joiner
from support import require_condition, run_scenario

SHARD_IDS = range(4)
RESTART_COUNT = 3


def add_options(parser) -> None:
    parser.add_argument("--listed-count", type=int, default=3)
    parser.add_argument("--downtime", type=float, default=0.5)


def list_absence_times(client) -> list[float]:
    """Returns the start of each gather that has got kNotFound, in seconds from now."""
    import coflow

    start_time, times = time.monotonic(), []
    while (age := time.monotonic() - start_time) < 30:
        _, words, errors = run_query(client, "search", shard_ids=SHARD_IDS, timeout=0.1)
        if len(words) == len(SHARD_IDS):
            return times
        if any(isinstance(error, coflow.NotFoundError) for error in errors):
            times.append(age)
        time.sleep(0.005)
    require_condition(times, "no gather has completed")
    return times


def run(cluster, options) -> str | None:
    listed_hosts = list(range(options.listed_count))
    start_daemons(cluster, listed_hosts)
    for shard_id in SHARD_IDS:
        joiner = options.listed_count + shard_id
        start_joiner(cluster, joiner, seed_hosts=listed_hosts)
        serve_index(cluster, joiner, "search", "v1", shard_ids=[shard_id])
    restarted_hosts = listed_hosts[:-1] if options.control else listed_hosts
    absences = []
    for _ in range(RESTART_COUNT):
        time.sleep(2)
        for host in restarted_hosts:
            cluster.stop_host(host)
        time.sleep(options.downtime)
        for host in restarted_hosts:
            cluster.start_host(host, waits=False)
        cluster.wait_for_start(0)
        if times := list_absence_times(cluster.get_client(0)):
            absences.append(f"{len(times)} gathers in {times[-1]:.2f} s")
    return f"served shards got kNotFound in {', '.join(absences)}" if absences else None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
