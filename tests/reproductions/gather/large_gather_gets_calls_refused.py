#!/usr/bin/python3
"""B14: without any fault, shards refuse the late calls of a large gather.

The gather gets 24 replies of 500 KB from each of 16 hosts, which is 90% of their
memory_quota_bytes. The control has the default quota.
"""

import support

SHARD_HOSTS = list(range(1, 17))
GATHER_COUNT = 6


def check_promise(arguments):
    settings = f"link_mbps = 1000\nmemory_quota_bytes = {(256 if arguments.control else 16) << 20}"
    with support.Cluster(arguments.build_directory, len(SHARD_HOSTS) + 1, settings) as cluster:
        for host in SHARD_HOSTS:
            cluster.start_server(host)
        caller, request = cluster.connect(0), support.make_request(size=500_000)
        error_counts = []
        for _ in range(GATHER_COUNT):
            gather = caller.gather(support.SERVICE, SHARD_HOSTS * 24, request, timeout=30)
            error_counts.append(sum(bool(reply.error) for reply in gather))
        return any(error_counts), f"failed calls in each gather: {error_counts}"


support.run_reproduction(check_promise, __doc__)
