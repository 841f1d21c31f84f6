#!/usr/bin/python3
"""Hosts of 0.6.0 never answer for a version, and as relays do not change whom a call reaches.

Half of 12 hosts run 0.6.0 and serve "search" without ids. The others have a process for each of their
shards, with and without a version. Gathers by host go through relays of both releases. No tree
with a root or an aggregator of 0.6.0 may mix versions.
--latest-build-directory is a build of 0.6.0. With --control, all hosts run the build under test.
"""

import subprocess
import sys
from pathlib import Path

from support import require_condition, run_scenario

HOSTS = range(12)
OLD_HOSTS = HOSTS[1::2]
SHARD_IDS = range(100, 196)
ROUND_COUNT = 50


def add_options(parser) -> None:
    parser.add_argument("--latest-build-directory", type=Path, required=True)


def get_host(shard_id: int) -> int:
    return shard_id % len(HOSTS)


def start_services(cluster) -> None:
    for shard_id in SHARD_IDS:
        if get_host(shard_id) in OLD_HOSTS:
            continue
        for version in ("", "v2"):
            text = f"{shard_id}@{version}".encode()
            cluster.get_client(get_host(shard_id)).serve(
                "search", lambda _, text=text: text, shard_ids=[shard_id], version=version
            )
    for host in OLD_HOSTS:
        cluster.get_client(host).serve("search", lambda request: f"{request.shard_id}@".encode())


def check_gathers(cluster, lead: int, version: str | None) -> str | None:
    options = {"shard_ids": SHARD_IDS, "version": version, "timeout": 20}
    expected = {
        index: f"{id}@{version or ''}".encode()
        for index, id in enumerate(SHARD_IDS)
        if not version or get_host(id) not in OLD_HOSTS
    }
    for _ in range(ROUND_COUNT):
        gather = cluster.get_client(lead).gather("search", map(get_host, SHARD_IDS), **options)
        replies = {reply.shard_index: reply.payload for reply in gather if not reply.error}
        if replies != expected:
            differences = set(replies.items()) ^ set(expected.items())
            return f"lead {lead}, version {version}: these replies differ: {differences}"
    return None


def check_old_library(cluster, build_directory: Path) -> str | None:
    """Its decoder refuses a report of the version that the nested gather has chosen."""
    client = cluster.get_client(2)

    def aggregate(request):
        [reply] = client.gather("search", shard_ids=[110], parent=request)
        return reply.payload

    client.serve("aggregate", aggregate)
    for lead in (0, 1):
        command = [build_directory / "bin/coflow", "gather", "aggregate", "h2", "--timeout", "20s"]
        command += ["--socket", cluster.get_path(lead, "socket")]
        result = subprocess.run(command, capture_output=True, text=True)
        if "110@" not in result.stdout:
            return f"a caller of 0.6.0 on host {lead}: {result.stderr}"
    return None


def check_trees(cluster) -> str | None:
    """Both shards exist without a version. Shard 0 also has "v2", and shard 1 "v3"."""
    for host, shard_id, version in ((4, 0, "v2"), (6, 1, "v3")):
        for name, weight in (("", 1), (version, 10**9)):
            cluster.get_client(host).serve(
                "index",
                lambda request: f"@{request.version}".encode(),
                shard_ids=[shard_id],
                version=name,
                weight=weight,
            )

    def start_aggregator(host: int, service: str, **options) -> None:
        def aggregate(request):
            [reply] = cluster.get_client(host).gather("index", parent=request, **options)
            if reply.error:
                raise reply.error
            return reply.payload

        cluster.get_client(host).serve(service, aggregate)

    # The nested gathers choose among the versions with the most shards.
    cluster.get_client(8).serve("index", bytes, shard_ids=[8, 9], version="v2", weight=10**9)
    cluster.get_client(8).serve("index", bytes, shard_ids=[8, 9], version="v3", weight=10**9)
    start_aggregator(2, "tier", shard_ids=[0])
    start_aggregator(8, "tier", shard_ids=[1])
    start_aggregator(10, "tier", shards=[6], shard_ids=[1])
    start_aggregator(3, "tier", shards=[6], shard_ids=[1])
    for case, lead, hosts in (
        ("a root of 0.6.0", 1, [2, 8]),
        ("an aggregator of 0.6.0", 0, [2, 3]),
        ("an aggregator that gathers by host", 0, [2, 10]),
    ):
        for _ in range(ROUND_COUNT):
            gather = cluster.get_client(lead).gather("tier", hosts, timeout=20)
            texts = [reply.payload for reply in gather if not reply.error]
            if len(set(texts)) > 1 or not texts or (len(texts) < 2 and 10 not in hosts):
                return f"with {case}, a query has the replies {texts}"
    return None


def check_old_daemon(cluster) -> str | None:
    import coflow

    client = cluster.get_client(OLD_HOSTS[0])
    for name, call in {
        "a registration of shard ids": lambda: client.serve("other", bytes, shard_ids=[1]),
        "a gather by id": lambda: list(client.gather("other", shard_ids=[1], timeout=5)),
        "a version": lambda: list(client.gather("other", shards=[0], version="v1", timeout=5)),
    }.items():
        try:
            call()
        except coflow.CoflowError as error:
            if "0.7.0" in str(error):
                continue
            return f"{name} at a daemon of 0.6.0: {error}"
        return f"a daemon of 0.6.0 has not refused {name}"
    return None


def run(cluster, options) -> str | None:
    new_build = cluster.build_directory
    old_build = new_build if options.control else options.latest_build_directory.resolve()
    for host in HOSTS:
        cluster.build_directory = old_build if host in OLD_HOSTS else new_build
        cluster.write_cluster_file(host, HOSTS)
        cluster.start_host(host)
    start_services(cluster)
    violation = (
        check_gathers(cluster, 0, "v2")
        or check_gathers(cluster, 0, None)
        or check_gathers(cluster, 1, None)
        or check_old_library(cluster, old_build)
    )
    require_condition(
        sum(cluster.get_metrics(host)["requests_relayed"] for host in OLD_HOSTS) > 0,
        "no host of 0.6.0 has relayed a request",
    )
    return violation or (
        None if options.control else check_trees(cluster) or check_old_daemon(cluster)
    )


sys.exit(run_scenario(run, __doc__, add_options=add_options))
