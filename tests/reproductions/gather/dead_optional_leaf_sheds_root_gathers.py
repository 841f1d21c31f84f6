#!/usr/bin/python3
"""R7, B14: one dead host that no gather requires gets most queries of a two-tier search shed.

As docs/gather.md advises, each aggregator sets required_reply_count and answers when its nested
gather ends. With a dead leaf that is at 90% of the timeout, so the root gathers complete if they
run. No queue exists, and docs/overload.md says that silent hosts do not count. The control kills
no daemon.
"""

import collections
import time

import support

AGGREGATOR_HOSTS = [1, 2]
LEAF_HOSTS = [3, 4, 5]
GATHERS_PER_SECOND = 200


def start_aggregator(client):
    def handle_request(request):
        gather = client.gather(
            support.SERVICE, LEAF_HOSTS, request.payload, parent=request, required_reply_count=2
        )
        return bytes([gather.wait().reply_count])

    client.serve("aggregate", handle_request, thread_count=256)


def run_gathers(caller, seconds):
    start_time, gathers = time.monotonic(), []
    request = support.make_request()
    for index in range(seconds * GATHERS_PER_SECOND):
        time.sleep(max(0, start_time + index / GATHERS_PER_SECOND - time.monotonic()))
        gathers.append(caller.gather("aggregate", AGGREGATOR_HOSTS, request, timeout=0.3))
    return collections.Counter(str(gather.wait().miss_reason) for gather in gathers)


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 6) as cluster:
        for host in LEAF_HOSTS:
            cluster.start_server(host)
        for host in AGGREGATOR_HOSTS:
            start_aggregator(cluster.connect(host))
        caller = cluster.connect(0)
        run_gathers(caller, 3)
        if not arguments.control:
            cluster.stop_daemon(LEAF_HOSTS[-1])
        reasons = run_gathers(caller, 15)
        return reasons["refused"] > reasons.total() // 20, (
            f"of {reasons.total()} root gathers, {reasons['refused']} were shed, "
            f"{reasons['deadline']} expired and {reasons['none']} completed"
        )


support.run_reproduction(check_promise, __doc__)
