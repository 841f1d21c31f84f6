#!/usr/bin/python3
"""R7, B14: gathers whose timeout is below the handler's time get feasible ones shed.

With no fault and most workers idle, a handler takes 30 ms. One job calls it with a timeout of
20 ms, and a job on another host with 300 ms. The control gives the first job 100 ms.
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
        short_timeout = 0.1 if arguments.control else 0.02
        request = support.make_request(delay=0.03)
        start_time, short_gathers, long_gathers = time.monotonic(), [], []
        for index in range(8 * GATHERS_PER_SECOND):
            time.sleep(max(0, start_time + index / GATHERS_PER_SECOND - time.monotonic()))
            caller, timeout, gathers = (
                (short_caller, short_timeout, short_gathers)
                if index % 10
                else (long_caller, 0.3, long_gathers)
            )
            gathers.append(caller.gather(support.SERVICE, SHARD_HOSTS, request, timeout=timeout))
        reasons = collections.Counter(str(gather.wait().miss_reason) for gather in long_gathers)
        return reasons["refused"] > reasons.total() // 20, (
            f"of {reasons.total()} gathers with a timeout of 300 ms, {reasons['refused']} were "
            f"shed and {reasons['none']} completed"
        )


support.run_reproduction(check_promise, __doc__)
