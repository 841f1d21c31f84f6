#!/usr/bin/python3
"""R2, R9: one user's unsent replies take 97% of a shard's quota, and other users' calls fail.

One user's lead crashes just after it has requested 40 replies of 8.3 MB. Another user then asks
the same idle shard host for one reply of 8 MB. Every setting is the default, so user_quota_share
should leave it 64 MiB. The control requests 19 replies, which stay within that share.
"""

import os
import time

import support

OTHER_UID = 12345
PROBE_COUNT = 10


def check_promise(arguments, reply_count=1):
    with support.Cluster(arguments.build_directory, 3) as cluster:
        cluster.start_server(1, thread_count=40)
        os.chmod(cluster.directory, 0o755)
        os.seteuid(OTHER_UID)
        try:
            other_server, other_caller = cluster.connect(1), cluster.connect(2)
        finally:
            os.seteuid(0)
        other_server.serve("other", lambda request: bytes(8_000_000))
        caller, request = cluster.connect(0), support.make_request(size=8_300_000, delay=1)
        gathers = [
            caller.gather(support.SERVICE, [1], request, timeout=30)
            for _ in range(19 if arguments.control else 40)
        ]
        time.sleep(0.5)
        cluster.stop_daemon(0)
        time.sleep(4)
        errors = []
        for _ in range(PROBE_COUNT):
            gather = other_caller.gather("other", [1] * reply_count, timeout=2)
            errors += [reply.error for reply in gather if reply.error]
        return bool(errors), (
            f"after {len(gathers)} calls of another user, {len(errors)} calls of "
            f"uid {OTHER_UID} failed: {errors[:1]}"
        )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
