#!/usr/bin/python3
"""K1961: a tree takes a version that lacks a shard, although another version has all of them.

"v1" has the shards 0 to 3, and a canary "v2" has 0 to 4. Two aggregators of version "*" gather
[0, 1] and [2, 3, 4], and the second takes 20 ms longer. --trigger selects why the root does not hold
the reply of the first:

  cached_reply  A third aggregator replies at once, without a nested gather.
  old_root      The root's daemon runs --released-build-directory, a build of 0.7.0.
  slow_sibling  The second aggregator takes 1.2 s of a timeout of 5 s.

--control leaves the trigger out.
"""

import sys
import time
from pathlib import Path

from shard_support import run_query, serve_index, wait_for_propagation
from support import run_scenario

PARTITIONS = ([0, 1], [2, 3, 4])
CACHED_PARTITION = 2


def add_options(parser) -> None:
    triggers = ("cached_reply", "old_root", "slow_sibling")
    parser.add_argument("--trigger", choices=triggers, default=triggers[0])
    parser.add_argument("--released-build-directory", type=Path)


def run(cluster, options) -> str | None:
    trigger = None if options.control else options.trigger
    cluster.start_hosts(list(range(5)))
    if trigger == "old_root":
        cluster.build_directory = options.released_build_directory.resolve()
        cluster.restart_host(0)

    def aggregate(request):
        if request.shard_id == CACHED_PARTITION:
            return b"cached"
        time.sleep(0.05)
        client, ids = cluster.get_client(1 + request.shard_id), PARTITIONS[request.shard_id]
        gather = client.gather("search", shard_ids=ids, parent=request)
        words = [
            f"{ids[reply.shard_index]}:{type(reply.error).__name__}".encode()
            if reply.error
            else bytes(reply.payload)
            for reply in gather
        ]
        if request.shard_id == 1:
            time.sleep(1.2 if trigger == "slow_sibling" else 0.02)
        return b" ".join(words)

    for partition in range(3):
        client = cluster.get_client(1 + partition)
        client.serve("aggregate", aggregate, shard_ids=[partition], version="*")
    serve_index(cluster, 3, "search", "v1", shard_ids=range(4))
    serve_index(cluster, 4, "search", "v2", shard_ids=range(5), weight=5)
    wait_for_propagation()
    partitions = [0, 1] + [CACHED_PARTITION] * (trigger == "cached_reply")
    query_count = 12 if trigger == "slow_sibling" else 60
    failures = []
    for _ in range(query_count):
        update, words, errors = run_query(cluster.get_client(0), "aggregate", shard_ids=partitions)
        if "search/4@v2" not in words:
            failures.append(f"{update.status.name}, {update.version!r}, {sorted(words)}, {errors}")
    if failures:
        return f"{len(failures)} of {query_count} queries lack shard 4, such as {failures[-1]}"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
