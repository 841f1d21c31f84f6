#!/usr/bin/python3
"""J1, J3, O10: hosts of 0.7.0 and later ones share one directory.

Two seeds of different releases start together, and four joiners follow through them. Each host
serves two shards, and restarts in turn with the other release. Every host must then gather all
shards, call an unserved one absent, and have read every datagram.
--released-build-directory is a build of 0.7.0. With --control, all hosts run the build under test.
"""

import argparse
import sys
import time
from pathlib import Path

from shard_support import run_query, serve_index, start_joiner
from support import Cluster, run_scenario, wait_until

HOSTS = range(6)
SEEDS = (0, 1)
UNSERVED_SHARD = 99


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--released-build-directory", type=Path, required=True)


def check_hosts(cluster: Cluster) -> str | None:
    for host in HOSTS:
        shard_ids = [*HOSTS, UNSERVED_SHARD]
        _, words, errors = run_query(cluster.get_client(host), "search", shard_ids=shard_ids)
        if len(words) != len(HOSTS) or "no host serves" not in str(errors[0]):
            return f"host {host} gets {words} and {errors}"
        if count := cluster.get_metrics(host)["malformed_datagrams"]:
            return f"host {host} has {count} malformed datagrams"
    return None


def run(cluster: Cluster, options: argparse.Namespace) -> str | None:
    new_build = cluster.build_directory
    builds = [new_build, new_build if options.control else options.released_build_directory]

    def start_host(host: int, build_index: int, waits: bool = True) -> None:
        cluster.build_directory = builds[build_index % 2].resolve()
        start_joiner(cluster, host, seed_hosts=SEEDS, waits=waits)
        cluster.build_directory = new_build

    for seed in SEEDS:
        start_host(seed, seed, waits=False)
    for host in HOSTS:
        cluster.wait_for_start(host) if host in SEEDS else start_host(host, host)
        serve_index(cluster, host, "search", "", shard_ids=[host, (host + 1) % len(HOSTS)])
    wait_until(lambda: check_hosts(cluster) is None, 10)
    for host in HOSTS:
        if violation := check_hosts(cluster):
            return violation
        cluster.stop_host(host)
        start_host(host, host + 1)
        serve_index(cluster, host, "search", "", shard_ids=[host, (host + 1) % len(HOSTS)])
        time.sleep(0.5)
    return check_hosts(cluster)


sys.exit(run_scenario(run, __doc__, add_options=add_options))
