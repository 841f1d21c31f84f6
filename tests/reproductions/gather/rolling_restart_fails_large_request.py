#!/usr/bin/python3
"""O10: planned restarts of two replicas' servers, one at a time, fail a query with a large request.

A gather starts while the server of host 1 restarts, so it fails over to host 2. Host 1 serves again.
Then the server of host 2 restarts while it is still being sent the request, and host 2 answers
kNotFound. The lead asks a replica again only after kUnavailable, so the shard fails. link_mbps = 5
only makes the upload long enough to time the restarts. The control restarts only host 2's server.
"""

import time

import support

REQUEST_SIZE = 1_000_000
ATTEMPT_COUNT = 4


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3, "link_mbps = 5") as cluster:
        servers = {host: cluster.start_server(host) for host in (1, 2)}
        client = cluster.connect(0)
        request = support.make_request(REQUEST_SIZE)
        for _ in range(ATTEMPT_COUNT):
            if not arguments.control:
                servers[1].terminate()
                servers[1].wait(30)
            gather = client.gather(support.SERVICE, [[1, 2]], request, timeout=20)
            time.sleep(0.5 if arguments.control else 2)
            if not arguments.control:
                servers[1] = cluster.start_server(1)
                time.sleep(0.2)
            servers[2].terminate()
            servers[2].wait(30)
            update = gather.wait()
            if update.status != "complete":
                errors = [reply.error for reply in gather]
                return True, f"the gather missed with {update.miss_reason}: {errors}"
            servers[2] = cluster.start_server(2)
    return False, f"all {ATTEMPT_COUNT} gathers are complete"


support.run_reproduction(check_promise, __doc__)
