#!/usr/bin/python3
"""K1450: the first version of a service is mixed with its unversioned replies in one tree.

Two aggregators of version "v1" each gather one shard of "index", which has no version. "index" gets
its version "v1" between the two nested gathers. With --control, it has that version from the start.
"""

import sys
import threading

from support import require_condition, run_scenario

HOSTS = range(4)
INDEX_HOST = 3
TIMEOUT_S = 20


def run(cluster, options) -> str | None:
    for host in HOSTS:
        cluster.write_cluster_file(host, HOSTS)
        cluster.start_host(host)
    has_first_reply = threading.Event()

    def serve_index(version: str) -> None:
        cluster.get_client(INDEX_HOST).serve(
            "index", lambda _: f"@{version}".encode(), shard_ids=[1, 2], version=version
        )

    def aggregate(request):
        host = request.shard_id
        if host == 2 and has_first_reply.wait(TIMEOUT_S) and not options.control:
            serve_index("v1")
        [reply] = cluster.get_client(host).gather("index", shard_ids=[host], parent=request)
        has_first_reply.set()
        if reply.error:
            raise reply.error
        return reply.payload

    serve_index("")
    if options.control:
        serve_index("v1")
    for host in (1, 2):
        cluster.get_client(host).serve("tier", aggregate, shard_ids=[host], version="v1")
    gather = cluster.get_client(0).gather("tier", shard_ids=[1, 2], timeout=TIMEOUT_S)
    texts = [reply.payload for reply in gather if not reply.error]
    require_condition(bool(texts), "no aggregator has replied")
    return f"one query has the replies {texts}" if len(set(texts)) > 1 else None


sys.exit(run_scenario(run, __doc__))
