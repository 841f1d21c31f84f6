#!/usr/bin/python3
"""R7, B14: one fast gather a second makes infeasible timeouts shed feasible ones again (K868).

A handler takes 30 ms, and most workers are idle. One job calls it with a timeout of 20 ms, and a
job on another host with 300 ms. The first job also sends a health check once a second, which the
handler answers at once. That becomes its lead's least delay, so each expiry counts as an overload.
The control leaves the health checks out.
"""

import collections
import time

import support

SHARD_HOSTS = [2, 3, 4]
GATHERS_PER_SECOND = 200


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 5) as cluster:
        for host in SHARD_HOSTS:
            cluster.start_server(host, thread_count=64)
        short_caller, long_caller = cluster.connect(0), cluster.connect(1)
        start_time, short_gathers, long_gathers = time.monotonic(), [], []
        for index in range(8 * GATHERS_PER_SECOND):
            time.sleep(max(0, start_time + index / GATHERS_PER_SECOND - time.monotonic()))
            caller, timeout, delay, gathers = short_caller, 0.02, 0.03, short_gathers
            if index % 10 == 0:
                caller, timeout, gathers = long_caller, 0.3, long_gathers
            elif index % GATHERS_PER_SECOND == 1 and not arguments.control:
                timeout, delay = 0.3, 0
            request = support.make_request(delay=delay)
            gathers.append(caller.gather(support.SERVICE, SHARD_HOSTS, request, timeout=timeout))
        reasons = collections.Counter(str(gather.wait().miss_reason) for gather in long_gathers)
        return reasons["refused"] > reasons.total() // 20, (
            f"of {reasons.total()} gathers with a timeout of 300 ms, {reasons['refused']} were "
            f"shed and {reasons['none']} completed"
        )


support.run_reproduction(check_promise, __doc__)
