#!/usr/bin/python3
"""G17: one call must have at most five runs in the last tier of a tree.

Four replicas of an aggregator each ask four replicas of a leaf, whose handlers fail one request with
kInternal after 20 ms. That is later than the healthy queries, so the root hedges the call. In the
control a healthy query takes longer than all those failures together, so the root does not hedge.
"""

import collections
import functools
import re
import time

import support

AGGREGATOR_HOSTS = range(4)
LEAF_HOSTS = range(4, 8)
ROOT_HOST = 8
MAX_RUN_COUNT = 5
ROUND_COUNT = 4
FAILURE_SECONDS = 0.02
# Their replies fill the budgets for failovers and hedges.
HEALTHY_BATCH_COUNT = 12
BATCH_SIZE = 50


def run_scenario(cluster, is_control):
    import coflow

    run_counts = collections.Counter()

    def answer_request(request):
        run_counts[request.payload] += 1
        if request.payload:
            time.sleep(FAILURE_SECONDS)
            raise coflow.CoflowError("the handler cannot process this request")
        time.sleep(0.3 if is_control else 0)
        return b""

    def forward_request(client, request):
        for reply in client.gather("leaf", request=request.payload, shard_ids=[0], parent=request):
            if reply.error:
                raise reply.error
            return reply.payload
        raise coflow.MissedError("the nested gather has no result")

    def count_hedges():
        metrics = cluster.run_cli(ROOT_HOST, "metrics", "--json").stdout
        return int(re.search(r'requests_hedged\w*":\s*(\d+)', metrics)[1])

    clients = [cluster.connect_client(host) for host in range(ROOT_HOST + 1)]
    options = {"shard_ids": [0], "thread_count": BATCH_SIZE if is_control else 2}
    for host in LEAF_HOSTS:
        clients[host].serve("leaf", answer_request, **options)
    for host in AGGREGATOR_HOSTS:
        clients[host].serve(
            "aggregate", functools.partial(forward_request, clients[host]), **options
        )
    start_query = functools.partial(
        clients[ROOT_HOST].gather, "aggregate", shard_ids=[0], timeout=5
    )
    results = []
    for index in range(ROUND_COUNT):
        for _ in range(HEALTHY_BATCH_COUNT):
            gathers = (start_query() for _ in range(BATCH_SIZE))
            for gather in list(gathers) if is_control else gathers:
                gather.wait()
        request, hedge_count = f"request {index}".encode(), count_hedges()
        start_query(request=request).wait()
        results.append((run_counts[request], count_hedges() - hedge_count))
    print(f"the runs of each failing request at the leaves, and the root's hedges: {results}")
    run_count, _ = max(results)
    if run_count <= MAX_RUN_COUNT:
        return []
    return [f"a call ran {run_count} times in the last tier, of {MAX_RUN_COUNT} allowed"]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__, host_count=ROOT_HOST + 1)
