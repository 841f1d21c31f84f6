#!/usr/bin/python3
"""K2063: with a library of 0.7.0, a root gather fails if its tree nests the root's service.

The aggregator and its leaf are shards of one service, both of "v1". The daemons are of this build,
and the callers and handlers use the library of 0.7.0. There is no fault.
With --control, the leaf has a service name of its own.
"""

import sys
from pathlib import Path

from shard_support import join_payloads, run_query, serve_index, start_daemons, wait_for_propagation
from support import run_scenario

AGGREGATOR_SHARD = 7
QUERY_COUNT = 5


def add_options(parser) -> None:
    default = Path("build-release-0.7.0/build")
    parser.add_argument("--released-build-directory", type=Path, default=default)


def run(cluster, options) -> str | None:
    sys.path.insert(0, str(options.released_build_directory.resolve() / "python"))
    start_daemons(cluster, range(3))
    client = cluster.get_client(1)
    leaf_service = "leaf" if options.control else "search"
    client.serve(
        "search",
        lambda request: join_payloads(client.gather(leaf_service, shard_ids=[0], parent=request)),
        shard_ids=[AGGREGATOR_SHARD],
        version="v1",
    )
    serve_index(cluster, 2, leaf_service, "v1", shard_ids=[0])
    wait_for_propagation()
    root = cluster.get_client(0)
    root.serve("slow", lambda request: wait_for_propagation() or b"reply")
    other_gather = root.gather("slow", [0], timeout=5)
    results = [run_query(root, "search", shard_ids=[AGGREGATOR_SHARD]) for _ in range(QUERY_COUNT)]
    print(f"an unrelated gather of the same client: {other_gather.wait()}")
    if failures := [result for result in results if result[1] != [f"{leaf_service}/0@v1"]]:
        return f"{len(failures)} of {QUERY_COUNT} queries have failed: {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
