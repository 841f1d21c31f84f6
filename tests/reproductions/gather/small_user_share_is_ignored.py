#!/usr/bin/python3
"""R2, docs/configuration.md: user_quota_share applies to the calls at a shard.

With user_quota_share 0.25, one user queues requests of 1 MB behind a busy worker. They must stay
within that share of memory_quota_bytes, plus one call. --control uses the default share, 0.75.
"""

import time

import support

QUOTA_BYTES = 256 << 20
PAYLOAD_MEMORY_FACTOR = 1.25


def check_promise(arguments):
    share = 0.75 if arguments.control else 0.25
    with support.Cluster(arguments.build_directory, 2, f"user_quota_share = {share}") as cluster:
        cluster.start_server(1, thread_count=1)
        caller = cluster.connect(0)
        request = support.make_request(1_000_000, delay=30)
        gathers = []
        for _ in range(200):
            gathers.append(caller.gather(support.SERVICE, [1], request, timeout=60))
            time.sleep(0.02)
        call_bytes = cluster.get_metrics(1)["node"]["cached_reply_bytes"]
        used_share = PAYLOAD_MEMORY_FACTOR * call_bytes / QUOTA_BYTES
        return used_share > share + 0.02, f"one user has {used_share:.2f}; its share is {share}"


support.run_reproduction(check_promise, __doc__)
