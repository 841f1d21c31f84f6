#!/usr/bin/python3
"""B14: with no fault, a shard evicts the unsent replies of a running gather, which then misses.

The replies of a gather with an 8 s handler wait 3 s behind a more urgent gather at their lead.
Their shard takes that lead for dead, and evicts them for calls that have an idle second replica.
The handlers run again and end after the deadline. The small quota and link only scale the replies
down. The control sends those calls only to the second replica.
"""

import time

import support

LEAD, SHARD, REPLICA, OTHER_LEAD, *URGENT_SHARDS = range(6)
ROUND_COUNT = 3
SETTINGS = f"link_mbps = 100\nmemory_quota_bytes = {32 << 20}"


def run_round(arguments):
    with support.Cluster(arguments.build_directory, 6, SETTINGS) as cluster:
        for host in (SHARD, REPLICA, *URGENT_SHARDS):
            cluster.start_server(host, thread_count=24)
        caller, other_caller = cluster.connect(LEAD), cluster.connect(OTHER_LEAD)
        # A lead skips the replicas that it does not know.
        request = support.make_request()
        other_caller.gather(support.SERVICE, [SHARD], request, timeout=5).wait()
        request = support.make_request(size=1_000_000, delay=8)
        gathers = [caller.gather(support.SERVICE, [SHARD] * 24, request, timeout=18, coflow_id=1)]
        support.wait_until(
            lambda: cluster.get_metrics(SHARD)["node"]["cached_reply_bytes"] > 1_000_000,
            12,
            "the replies",
        )
        request = support.make_request(size=1_000_000)
        gathers.append(caller.gather(support.SERVICE, URGENT_SHARDS * 16, request, timeout=5))
        time.sleep(1.7)
        replicas = [REPLICA] if arguments.control else [SHARD, REPLICA]
        request = support.make_request(size=1_000_000, delay=0.2)
        for _ in range(4):  # The replicas take turns.
            gathers.append(other_caller.gather(support.SERVICE, [replicas] * 5, request, timeout=5))
        statuses = [gather.wait().status.value for gather in gathers]
        run_count = len(cluster.read_handler_runs(coflow_id=1))
        return statuses[0] != "complete", (
            f"the gathers ended as {statuses}; the first ran {run_count} handlers for 24 shards"
        )


def check_promise(arguments):
    for _ in range(ROUND_COUNT):
        is_broken, message = run_round(arguments)
        if is_broken:
            break
    return is_broken, message


support.run_reproduction(check_promise, __doc__)
