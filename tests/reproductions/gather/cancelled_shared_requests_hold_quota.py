#!/usr/bin/python3
"""R5: with two shards on a host, the requests of cancelled gathers still hold its quota (K150).

With no fault and default settings, a job cancels 400 gathers while their requests of 1 MB are on
their way. The idle shard host then refuses a new request. The control calls one shard on the host.
"""

import time

import support

GATHER_COUNT = 400


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 2) as cluster:
        cluster.start_server(1)
        caller, request = cluster.connect(0), support.make_request(1_000_000)
        shards = [1] if arguments.control else [1, 1]
        for _ in range(GATHER_COUNT):
            with caller.gather(support.SERVICE, shards, request, timeout=60):
                time.sleep(0.0003)
            time.sleep(0.001)
        time.sleep(0.3)
        gather = caller.gather(support.SERVICE, [1], request, timeout=1)
        errors = [reply.error for reply in gather if reply.error]
        return bool(errors), f"300 ms after the last cancellation, a gather got the errors {errors}"


support.run_reproduction(check_promise, __doc__)
