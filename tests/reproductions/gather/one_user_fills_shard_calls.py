#!/usr/bin/python3
"""R2, R9: the queued calls of one user make a shard host refuse every other user's calls.

One user's server is suspended while that user's requests keep arriving. Another user then calls
an idle service of its own on the same host. Every setting is the default. The control does not
suspend the server.
"""

import os
import signal
import time

import support

OTHER_UID = 12345
GATHER_COUNT = 2400
REQUEST_SIZE = 100_000


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3) as cluster:
        server = cluster.start_server(1)
        os.chmod(cluster.directory, 0o755)
        os.seteuid(OTHER_UID)
        try:
            other_server, other_caller = cluster.connect(1), cluster.connect(2)
        finally:
            os.seteuid(0)
        other_server.serve("other", lambda request: bytes(REQUEST_SIZE))
        if not arguments.control:
            server.send_signal(signal.SIGSTOP)
        caller, request = cluster.connect(0), support.make_request(REQUEST_SIZE)
        gathers = []
        for _ in range(GATHER_COUNT):
            gathers.append(caller.gather(support.SERVICE, [1], request, timeout=30))
            time.sleep(0.003)
        time.sleep(1)
        replies = [
            reply for _ in range(20) for reply in other_caller.gather("other", [1], timeout=0.5)
        ]
        errors = [reply.error for reply in replies if reply.error]
        return bool(errors), f"{len(errors)} of 20 calls of uid {OTHER_UID} failed: {errors[:1]}"


support.run_reproduction(check_promise, __doc__)
