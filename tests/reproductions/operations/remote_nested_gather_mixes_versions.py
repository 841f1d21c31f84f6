#!/usr/bin/python3
"""K1640: a nested gather on another node than its parent's mixes versions with its sibling.

Two aggregators each gather one shard of "index", which runs without a version and as "v1". That of
host 2 uses a client of host 3 for it. They reply in both orders, and register any version or none.
With --control, each aggregator uses the client of its own host.
"""

import sys
import time

from support import require_condition, run_scenario

HOSTS = range(4)
AGGREGATOR_HOSTS = (1, 2)
INDEX_HOST = 3
TIMEOUT_S = 20
REPLY_DELAY_S = 0.3


def run(cluster, options) -> str | None:
    import coflow

    for host in HOSTS:
        cluster.write_cluster_file(host, HOSTS)
        cluster.start_host(host)

    def serve_index(version: str, weight: int) -> None:
        cluster.get_client(INDEX_HOST).serve(
            "index",
            lambda request: f"@{request.version}".encode(),
            shard_ids=AGGREGATOR_HOSTS,
            version=version,
            weight=weight,
        )

    def aggregate(request):
        host = request.shard_id
        client = cluster.get_client(INDEX_HOST if host == 2 and not options.control else host)
        [reply] = client.gather("index", shard_ids=[host], parent=request)
        if bytes(request.payload) == bytes([host]):
            time.sleep(REPLY_DELAY_S)
        if reply.error:
            raise reply.error
        return reply.payload

    def gather_replies(service: str, delayed_host: int) -> list:
        return list(
            cluster.get_client(0).gather(
                service,
                shard_ids=AGGREGATOR_HOSTS,
                request=bytes([delayed_host]),
                timeout=TIMEOUT_S,
            )
        )

    services = {"any-version": "*", "no-version": ""}
    serve_index("", weight=1)
    for service, version in services.items():
        for host in AGGREGATOR_HOSTS:
            cluster.get_client(host).serve(service, aggregate, shard_ids=[host], version=version)
        errors = [reply.error for reply in gather_replies(service, 1) if reply.error]
        if errors:
            return f"a tree without versions has the errors {errors}"

    serve_index("v1", weight=10**9)
    time.sleep(1.5)  # Nested gathers prefer a version that has had its shards for 1 s.
    for service, version in services.items():
        for delayed_host in AGGREGATOR_HOSTS:
            replies = gather_replies(service, delayed_host)
            texts = [bytes(reply.payload) for reply in replies if not reply.error]
            require_condition(bool(texts), "no aggregator has replied")
            if len(set(texts)) > 1:
                return f"one query of service {service!r} has the replies {texts}"
            # An aggregator without a version cannot pass on that of its sibling.
            for error in (reply.error for reply in replies if reply.error):
                if version or not isinstance(error, coflow.ConflictError):
                    return f"a query of service {service!r} has the error {error!r}"
    return None


sys.exit(run_scenario(run, __doc__))
