#!/usr/bin/python3
"""R7, B14: with no fault and most workers free, gathers are shed if the handler takes half of the timeout.

The load needs 25 of 64 workers. With --control, the handler takes 35 ms instead of 50 ms.
"""

import time

from support import run_reproduction

GATHER_RATE, GATHER_COUNT = 500, 2000


def check_shedding(context):
    cluster = context.create_cluster(range(2))
    cluster.start_cluster()
    caller, server = cluster.connect_client(0), cluster.connect_client(1)
    handler_time = 0.035 if context.is_control else 0.05
    server.serve("search", lambda request: time.sleep(handler_time) or b"reply", thread_count=64)
    gathers = []
    start_time = time.monotonic()
    for index in range(GATHER_COUNT):
        time.sleep(max(0, start_time + index / GATHER_RATE - time.monotonic()))
        gathers.append(caller.gather("search", [1], timeout=0.1))
    updates = [gather.wait(5) for gather in gathers]
    missed_count = sum(update.status == "missed" for update in updates)
    refused_count = sum(update.miss_reason == "refused" for update in updates)
    verdict = f"of {GATHER_COUNT} gathers, {missed_count} missed, {refused_count} of them refused"
    return missed_count <= GATHER_COUNT // 50, verdict


run_reproduction(__doc__, check_shedding)
