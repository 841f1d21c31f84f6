#!/usr/bin/python3
"""R2: a user above user_quota_share evicts the unsent replies of a user far below it.

One user's replies take 19% of a shard's quota, and wait 3 s behind a more urgent gather at their
lead. Another user's replies then grow to 94%, and evict them. Their 8 s handlers run again, so the
gather misses with no fault. The small quota and link only scale the replies down. In the control,
the other user stays within its share.
"""

import os
import time

import support

LEAD, SHARD, OTHER_LEAD, *URGENT_SHARDS = range(5)
OTHER_UID = 12345
SETTINGS = f"link_mbps = 100\nmemory_quota_bytes = {32 << 20}"


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 5, SETTINGS) as cluster:
        for host in (SHARD, *URGENT_SHARDS):
            cluster.start_server(host, thread_count=16)
        os.chmod(cluster.directory, 0o755)
        os.seteuid(OTHER_UID)
        try:
            other_server, other_caller = cluster.connect(SHARD), cluster.connect(OTHER_LEAD)
        finally:
            os.seteuid(0)
        other_server.serve("other", lambda request: bytes(1_000_000))
        caller = cluster.connect(LEAD)
        request = support.make_request(size=1_000_000, delay=8)
        gathers = [caller.gather(support.SERVICE, [SHARD] * 5, request, timeout=18, coflow_id=1)]
        support.wait_until(
            lambda: cluster.get_metrics(SHARD)["node"]["cached_reply_bytes"] > 1_000_000,
            12,
            "the replies",
        )
        request = support.make_request(size=1_000_000)
        gathers.append(caller.gather(support.SERVICE, URGENT_SHARDS * 16, request, timeout=5))
        time.sleep(1.5)
        for _ in range(19 if arguments.control else 30):
            gathers.append(other_caller.gather("other", [SHARD], timeout=30))
        updates = [gather.wait() for gather in gathers]
        run_count = len(cluster.read_handler_runs(coflow_id=1))
        return updates[0].status != "complete", (
            f"the first user got {updates[0].reply_count} of 5 replies, in {run_count} handler runs"
        )


support.run_reproduction(check_promise, __doc__)
