#!/usr/bin/python3
"""K1562: a gather reports the version "" if its status changes before its first reply.

The only shard has the version "v1", and replies once the gather is demoted. The second phase passes
the reported version, as docs/shards.md says, and so reaches the service's older registration without
a version. With --control, the shard replies at once.
"""

import sys
import time

from support import require_condition, run_scenario

HOSTS = range(2)
TIMEOUT_S = 2
REMAINING_TIME_S = 0.05


def run(cluster, options) -> str | None:
    for host in HOSTS:
        cluster.write_cluster_file(host, HOSTS)
        cluster.start_host(host)

    def search(request):
        if request.payload == b"first" and not options.control:
            time.sleep(max(0, request.deadline - time.monotonic() - REMAINING_TIME_S))
        return f"@{request.version}".encode()

    for version, weight in (("", 0), ("v1", 100)):
        cluster.get_client(1).serve("index", search, shard_ids=[1], version=version, weight=weight)
    client = cluster.get_client(0)
    first = client.gather("index", shard_ids=[1], request=b"first", timeout=TIMEOUT_S)
    texts = [reply.payload for reply in first]
    outcome = first.wait()
    require_condition(texts == [b"@v1"], f"the first phase has the replies {texts}")
    [reply] = client.gather("index", shard_ids=[1], timeout=TIMEOUT_S, version=outcome.version)
    if outcome.version == "v1" and reply.payload == b"@v1":
        return None
    return f'replies of "v1" are reported as {outcome.version!r}; phase 2 gets {reply.payload}'


sys.exit(run_scenario(run, __doc__))
