#!/usr/bin/python3
"""K1962: an upgraded lead asks a host of 0.7.0 for a version that it serves only as kAnyVersion.

Two hosts serve the shards 0 and 1 as "*", and a third serves shard 0 as "v1". All hosts run
--released-build-directory, a build of 0.7.0, and every query completes. Then the lead is upgraded.
With --control, all hosts are upgraded.
"""

import sys
from pathlib import Path

from shard_support import run_query, serve_index, wait_for_propagation
from support import require_condition, run_scenario

HOSTS = [0, 1, 2, 3]
QUERY_COUNT = 100


def add_options(parser) -> None:
    parser.add_argument("--released-build-directory", type=Path, required=True)


def list_failures(cluster) -> list[str]:
    wait_for_propagation()
    client = cluster.get_client(0)
    results = [run_query(client, "search", shard_ids=[0, 1]) for _ in range(QUERY_COUNT)]
    return [f"{update.version!r}: {errors}" for update, words, errors in results if len(words) != 2]


def start_services(cluster) -> None:
    for shard_id in (0, 1):
        serve_index(cluster, 1 + shard_id, "search", "*", shard_ids=[shard_id])
    serve_index(cluster, 3, "search", "v1", shard_ids=[0])


def run(cluster, options) -> str | None:
    cluster.start_release(options.released_build_directory, HOSTS)
    start_services(cluster)
    failures = list_failures(cluster)
    require_condition(not failures, f"before the upgrade: {failures}")
    for host in HOSTS if options.control else [0]:
        cluster.restart_host(host)
    if options.control:
        start_services(cluster)
    if failures := list_failures(cluster):
        return f"{len(failures)} of {QUERY_COUNT} queries failed, such as {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
