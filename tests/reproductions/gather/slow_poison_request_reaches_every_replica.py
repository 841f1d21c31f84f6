#!/usr/bin/python3
"""A request that blocks its worker, and then crashes the process, must reach at most two replicas.

A shard has five replicas with one worker each, and a load of fast queries. One request runs for 2 s
and then kills its process, as when it exhausts the memory. In the control it kills it at once.
"""

import argparse

import load_support as support

REPLICAS = [1, 2, 3, 4, 5]


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, range(6)) as cluster:
        cluster.start_daemons()
        servers = support.start_servers(cluster, REPLICAS, thread_count=1)
        load = support.Load(cluster, [REPLICAS], 5)
        load.run(duration=2, rate=30)
        poison = load.start_gather(0, crash_delay=0 if arguments.control else 2)
        outcomes = load.run(duration=6, rate=30)
        load.finish_gather(*poison)
        crash_count = sum(server.poll() is not None for server in servers.values())
    complete_count = support.count_complete(outcomes)
    message = (
        f"{crash_count} of {len(REPLICAS)} servers crashed, and {complete_count} of "
        f"{len(outcomes)} other gathers completed"
    )
    return crash_count > 2, message


support.run_reproduction(check_promise, __doc__)
