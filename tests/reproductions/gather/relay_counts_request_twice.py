#!/usr/bin/python3
"""R5: an idle relay refuses its own call, because it counts the request's one buffer twice.

A call with a 1 MB request counts as 1.25 MB, which fits in a quota of 2 MiB. A relay also adds the
same payload to request_bytes, so every gather fails with `resource_exhausted`. Before bc6505b they
completed. The control has one shard, and thus no relay.
"""

import support

GATHER_COUNT = 10


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 13, 'memory_quota_bytes = "2 MiB"') as cluster:
        shards = range(1, 2 if arguments.control else 13)
        for host in shards:
            cluster.start_server(host)
        caller, request = cluster.connect(0), support.make_request(1_000_000)
        errors = []
        for _ in range(GATHER_COUNT):
            gather = caller.gather(support.SERVICE, shards, request, timeout=3)
            errors += [reply.error for reply in gather if reply.error][:1]
        return bool(errors), f"{len(errors)} of {GATHER_COUNT} gathers had an error: {errors[:1]}"


support.run_reproduction(check_promise, __doc__)
