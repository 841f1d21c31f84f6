#!/usr/bin/python3
"""Trees keep one version, and complete, while any one tier or every other host runs 0.7.0.

A root calls two aggregators, which gather "search" by id, "documents" by host and "profiles", which
has no versions. The first two run without a version and as "v1". Each query has a later phase.
--released-build-directory is a build of 0.7.0. With --control, all hosts run the build under test.
"""

import collections
import sys
from pathlib import Path

from shard_support import join_payloads, list_versions, run_query, serve_index, wait_for_propagation
from support import require_condition, run_scenario

HOSTS = range(4)
LEAF_HOST = 3
OLD_HOST_SETS = ({0}, {1, 2}, {LEAF_HOST}, {0, 2}, {1, LEAF_HOST})
QUERY_COUNT = 100


def add_options(parser) -> None:
    parser.add_argument("--released-build-directory", type=Path, required=True)


def start_services(cluster) -> None:
    def aggregate(request):
        client, ids = cluster.get_client(1 + request.shard_id), [request.shard_id]
        join_payloads(client.gather("profiles", [LEAF_HOST], parent=request))
        search = join_payloads(client.gather("search", shard_ids=ids, parent=request))
        documents = client.gather("documents", [LEAF_HOST], shard_ids=ids, parent=request)
        return search + b" " + join_payloads(documents)

    for partition in (0, 1):
        client = cluster.get_client(1 + partition)
        client.serve("aggregate", aggregate, shard_ids=[partition], version="*")
    cluster.get_client(LEAF_HOST).serve("profiles", lambda request: b"")
    for service in ("search", "documents"):
        for version in ("", "v1"):
            serve_index(cluster, LEAF_HOST, service, version, shard_ids=[0, 1])


def run(cluster, options) -> str | None:
    new_build = cluster.build_directory
    old_build = new_build if options.control else options.released_build_directory.resolve()
    cluster.start_hosts(list(HOSTS))
    for old_hosts in OLD_HOST_SETS:
        for host in HOSTS:
            cluster.build_directory = old_build if host in old_hosts else new_build
            cluster.restart_host(host)
        start_services(cluster)
        wait_for_propagation()
        counts: collections.Counter[str] = collections.Counter()
        for _ in range(QUERY_COUNT):
            client = cluster.get_client(0)
            update, words, errors = run_query(client, "aggregate", shard_ids=[0, 1])
            later = run_query(client, "aggregate", shard_ids=[0, 1], version=update.version)
            if errors or later[1] != words or list_versions(words) != {update.version}:
                return f"with 0.7.0 on {old_hosts}: {update.version!r}, {words}, {errors}, {later}"
            counts[update.version] += 1
        require_condition(len(counts) == 2, f"with 0.7.0 on {old_hosts}, the versions are {counts}")
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
