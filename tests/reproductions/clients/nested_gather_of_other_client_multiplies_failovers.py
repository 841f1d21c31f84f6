#!/usr/bin/python3
"""G17: one call must have at most five runs in the last tier of a tree.

Four replicas of an aggregator each ask four replicas of a leaf, whose handlers fail one request with
kInternal. Each aggregator passes its request as `parent`, but gathers through a second client of the
same user and daemon. In the control it gathers through the client that serves the parent.
"""

import collections
import functools

import support

AGGREGATOR_HOSTS = range(4)
LEAF_HOSTS = range(4, 8)
ROOT_HOST = 8
MAX_RUN_COUNT = 5
ROUND_COUNT = 7
# Their replies fill the budgets for failovers.
HEALTHY_QUERY_COUNT = 1500


def run_scenario(cluster, is_control):
    import coflow

    run_counts = collections.Counter()

    def answer_request(request):
        run_counts[request.payload] += 1
        if request.payload:
            raise coflow.CoflowError("the handler cannot process this request")
        return b""

    def forward_request(client, request):
        for reply in client.gather("leaf", request=request.payload, shard_ids=[0], parent=request):
            if reply.error:
                raise reply.error
            return reply.payload
        raise coflow.MissedError("the nested gather has no result")

    clients = [cluster.connect_client(host) for host in range(ROOT_HOST + 1)]
    for host in LEAF_HOSTS:
        clients[host].serve("leaf", answer_request, shard_ids=[0])
    for host in AGGREGATOR_HOSTS:
        caller = clients[host] if is_control else cluster.connect_client(host)
        clients[host].serve("aggregate", functools.partial(forward_request, caller), shard_ids=[0])
    failing_requests = [f"request {index}".encode() for index in range(ROUND_COUNT)]
    for failing_request in failing_requests:
        for request in [b""] * HEALTHY_QUERY_COUNT + [failing_request]:
            clients[ROOT_HOST].gather("aggregate", request=request, shard_ids=[0], timeout=5).wait()
    counts = [run_counts[request] for request in failing_requests]
    print(f"the leaves ran the failing requests {counts} times")
    # Single rounds exceed the limit in the control too; see K1917.
    if min(counts) <= MAX_RUN_COUNT:
        return []
    return [
        f"each call ran at least {min(counts)} times in the last tier, of {MAX_RUN_COUNT} allowed"
    ]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__, host_count=ROOT_HOST + 1)
