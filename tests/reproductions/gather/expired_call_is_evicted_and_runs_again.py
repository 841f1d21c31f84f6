#!/usr/bin/python3
"""G6: calls that expired during a pause run again, after their deadline (caused by the fix of K964).

A shard's daemon is paused until just after the deadline of 20 running calls. They stay in its table,
so another lead's 35 calls evict them although those fit max_coflow_count. An evicted call is not
recorded as expired, and the delayed retries start it again. The control leaves the other lead out.
"""

import collections
import signal
import time

import support

LEAD, SHARD, OTHER_LEAD = 0, 1, 2
GATHER_COUNT = 20
TIMEOUT = 4


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3, "max_coflow_count = 52") as cluster:
        cluster.start_server(SHARD, thread_count=64)
        caller, other_caller = cluster.connect(LEAD), cluster.connect(OTHER_LEAD)
        other_caller.gather(support.SERVICE, [SHARD], support.make_request(), timeout=0.1).wait()
        request = support.make_request(delay=0.3)
        for index in range(GATHER_COUNT):
            caller.gather(support.SERVICE, [SHARD], request, timeout=TIMEOUT, coflow_id=index + 1)
        time.sleep(0.1)
        cluster.daemons[SHARD].send_signal(signal.SIGSTOP)
        if not arguments.control:
            other_caller.gather(support.SERVICE, [SHARD] * 35, support.make_request(), timeout=10)
        time.sleep(1.05 * TIMEOUT)
        cluster.daemons[SHARD].send_signal(signal.SIGCONT)
        time.sleep(1.5)
        run_counts = collections.Counter(run["coflow_id"] for run in cluster.read_handler_runs())
        repeated_count = sum(count > 1 for count in run_counts.values())
        return repeated_count > 0, f"{repeated_count} of {GATHER_COUNT} calls ran more than once"


support.run_reproduction(check_promise, __doc__)
