#!/usr/bin/python3
"""G5, R5: the crash of one lead must not fail other leads' gathers at an idle shard.

A lead crashes during one gather of 26 replies of 8 MiB, and restarts at once. The shard keeps the
unsent replies of that incarnation until their deadline, 60 s later, although the new incarnation
has called it. Until then it refuses the calls of the user. --control lets the gather finish first.
"""

import time

import support

LEAD, SHARD, OTHER_LEAD = 0, 1, 2


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3, "link_mbps = 200") as cluster:
        cluster.start_server(SHARD)
        request = support.make_request(size=8 << 20)
        gather = cluster.connect(LEAD).gather(support.SERVICE, [SHARD] * 26, request, timeout=60)
        if arguments.control:
            gather.wait()
        else:
            support.wait_until(
                lambda: cluster.get_metrics(SHARD)["node"]["cached_reply_bytes"] >= 176 << 20,
                10,
                "the replies",
            )
        cluster.stop_daemon(LEAD)
        cluster.start_daemon(LEAD)
        request = support.make_request()
        cluster.connect(LEAD).gather(support.SERVICE, [SHARD], request, timeout=1).wait()
        time.sleep(15)
        caller = cluster.connect(OTHER_LEAD)
        request = support.make_request(size=8 << 20)
        errors = []
        for _ in range(20):
            gather = caller.gather(support.SERVICE, [SHARD] * 2, request, timeout=5)
            errors += [reply.error for reply in gather if reply.error]
            time.sleep(0.1)
        return bool(errors), f"15 s later, {len(errors)} of 40 calls failed {errors[:1]}"


support.run_reproduction(check_promise, __doc__)
