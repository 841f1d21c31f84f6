#!/usr/bin/python3
"""R5: with one gather at a time and 1% loss, a shard must not run out of memory_quota_bytes.

Each gather has min_reply_count 1 and a timeout of 60 s, and ends within milliseconds. If the one
cancellation of its other shard is lost, that shard keeps the unsent reply of 4 MiB until the
deadline, and cannot evict it. --control loses no datagram.
"""

import time

import support

FAST_SHARD, SLOW_SHARD = 1, 2


def check_promise(arguments):
    settings = f"[shaping]\nenabled = true\nloss = {0.0 if arguments.control else 0.01}"
    with support.Cluster(arguments.build_directory, 3, settings) as cluster:
        for host in (FAST_SHARD, SLOW_SHARD):
            cluster.start_server(host)
        caller = cluster.connect(0)
        request = support.make_request(
            size={str(SLOW_SHARD): 4 << 20}, delay={str(FAST_SHARD): 0.004}
        )
        end_time, gather_count = time.monotonic() + 55, 0
        while time.monotonic() < end_time:
            for _ in range(100):
                shards = [FAST_SHARD, SLOW_SHARD]
                caller.gather(
                    support.SERVICE, shards, request, timeout=60, min_reply_count=1
                ).wait()
                gather_count += 1
            probe = caller.gather(support.SERVICE, [SLOW_SHARD], support.make_request(), timeout=1)
            for reply in probe:
                if isinstance(reply.error, cluster.coflow.ResourceExhaustedError):
                    return True, f"after {gather_count} ended gathers: {reply.error!r}"
        return False, f"no call was refused in {gather_count} gathers"


support.run_reproduction(check_promise, __doc__)
