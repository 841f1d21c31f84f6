#!/usr/bin/python3
"""K1641: an aggregator of 0.6.0 returns an unversioned reply in a tree that uses a version.

A root calls two middle aggregators, and each of those calls one low aggregator. Both low ones gather
from "index", which runs without a version and as "v1". The daemon of one of them is of 0.6.0.
--latest-build-directory is a build of 0.6.0. With --control, all hosts run the build under test.
"""

import sys
import time
from pathlib import Path

from support import require_condition, run_scenario

HOSTS = range(6)
ROOT_HOST = 0
MIDDLE_HOSTS = (1, 2)
LOW_HOSTS = OLD_HOST, NEW_HOST = (3, 4)
INDEX_HOST = 5
SHARD_IDS = (0, 1)
TIMEOUT_S = 20
ROUND_COUNT = 20


def add_options(parser) -> None:
    parser.add_argument("--latest-build-directory", type=Path, required=True)


def start_index(cluster, version: str, weight: int) -> None:
    cluster.get_client(INDEX_HOST).serve(
        "index",
        lambda request: f"@{request.version}".encode(),
        shard_ids=SHARD_IDS,
        version=version,
        weight=weight,
    )


def start_aggregator(cluster, host: int, service: str, nested_service: str, **options) -> None:
    client = cluster.get_client(host)

    def aggregate(request):
        [reply] = client.gather(nested_service, parent=request, **options)
        if reply.error:
            raise reply.error
        return reply.payload

    client.serve(service, aggregate)


def gather_payloads(cluster) -> list[bytes]:
    """Returns the payloads of the root's replies that have no error."""
    gather = cluster.get_client(ROOT_HOST).gather("middle", MIDDLE_HOSTS, timeout=TIMEOUT_S)
    return sorted(bytes(reply.payload) for reply in gather if not reply.error)


def run(cluster, options) -> str | None:
    new_build = cluster.build_directory
    old_build = new_build if options.control else options.latest_build_directory.resolve()
    for host in HOSTS:
        cluster.build_directory = old_build if host == OLD_HOST else new_build
        cluster.write_cluster_file(host, HOSTS)
        cluster.start_host(host)

    start_index(cluster, "", weight=1)
    start_aggregator(cluster, OLD_HOST, "low", "index", shards=[INDEX_HOST], shard_ids=[0])
    start_aggregator(cluster, NEW_HOST, "low", "index", shard_ids=[1])
    for middle_host, low_host in zip(MIDDLE_HOSTS, LOW_HOSTS, strict=True):
        start_aggregator(cluster, middle_host, "middle", "low", shards=[low_host])
    payloads = gather_payloads(cluster)
    require_condition(payloads == [b"@", b"@"], f"a tree without versions has replied {payloads}")

    start_index(cluster, "v1", weight=10**9)
    time.sleep(1.5)  # Nested gathers prefer a version that has had its shards for 1 s.
    has_used_version = False
    for _ in range(ROUND_COUNT):
        payloads = gather_payloads(cluster)
        require_condition(bool(payloads), "no aggregator has replied")
        if len(set(payloads)) > 1:
            return f"one query has the replies {payloads}, and no error"
        has_used_version |= b"@v1" in payloads
    require_condition(has_used_version or not options.control, "no query has used 'v1'")
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
