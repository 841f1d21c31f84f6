#!/usr/bin/python3
"""B14: beside the partial reply of a dead host, a gather from healthy hosts stalls on an idle port.

The partial reply takes a third of memory_quota_bytes. The control has the default quota.
"""

import time

import support

SHARD_HOSTS = list(range(1, 13))
DEAD_HOST = 13


def check_promise(arguments):
    settings = f"link_mbps = 100\nmemory_quota_bytes = {(256 if arguments.control else 8) << 20}"
    with support.Cluster(arguments.build_directory, DEAD_HOST + 1, settings) as cluster:
        for host in [*SHARD_HOSTS, DEAD_HOST]:
            cluster.start_server(host)
        caller = cluster.connect(0)
        request = support.make_request(size=6_000_000)
        large_gather = caller.gather(support.SERVICE, [DEAD_HOST], request, timeout=10)
        time.sleep(0.35)
        cluster.stop_daemon(DEAD_HOST)
        time.sleep(0.2)
        if large_gather.is_done():
            raise support.SetupError("the large reply arrived before the kill")
        request = support.make_request(size=100_000)
        update = caller.gather(support.SERVICE, SHARD_HOSTS, request, timeout=0.6).wait()
        return update.reply_count < len(SHARD_HOSTS), (
            f"{update.reply_count} of {len(SHARD_HOSTS)} replies were on time"
        )


support.run_reproduction(check_promise, __doc__)
