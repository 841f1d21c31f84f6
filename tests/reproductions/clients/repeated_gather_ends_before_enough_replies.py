#!/usr/bin/python3
"""Q4, Q14: a gather that a planned restart repeats is missed while a healthy shard still runs.

It needs two replies of three. Before the restart, shard 0 fails and shard 1 replies. Both reply in
the repetition, so the daemon cancels shard 2, but the library drops shard 0's second result. The
gather ends with shard_failed and one reply. In the control, shard 0 fails both times.
"""

import signal
import time

from support import require, run_reproduction, wait_until

TIMEOUT_SECONDS = 40


def run_scenario(cluster, is_control):
    import coflow

    run_counts = [0, 0, 0]

    def handle_request(request):
        run_counts[request.shard_index] += 1
        is_first_run = run_counts[request.shard_index] == 1
        if request.shard_index == 0 and (is_first_run or is_control):
            raise coflow.InvalidArgumentError("the index is not loaded")
        if request.shard_index == 2:
            request.wait_for_cancellation(TIMEOUT_SECONDS if is_first_run else 1)
        return b"reply"

    clients = [cluster.connect_client(host) for host in range(4)]
    for client in clients[1:]:
        client.serve("search", handle_request, thread_count=2)
    gather = clients[0].gather("search", [1, 2, 3], timeout=TIMEOUT_SECONDS, min_reply_count=2)
    require(wait_until(lambda: all(run_counts), 10), "a handler did not start within 10 s")
    cluster.stop_host(0, signal.SIGTERM)
    cluster.start_host(0)
    update = gather.wait()
    if update.reply_count == 2:
        return []
    remaining_seconds = update.deadline - time.monotonic()
    return [f"{update.miss_reason}: {update.reply_count} reply, {remaining_seconds:.0f} s early"]


run_reproduction(run_scenario, __doc__, host_count=4)
