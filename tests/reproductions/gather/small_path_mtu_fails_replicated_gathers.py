#!/usr/bin/python3
"""S25: a small path MTU must not stop gathers whose shards have replicas.

The path drops packets above 1,400 bytes, and each reply is one larger datagram. The lead takes a
lost reply for silence and switches replicas, with requests that are not marked as retries. A shard
probes the path only at its second retry. --control lists one replica for each shard.
"""

import support

SHARD_HOSTS = (1, 2, 3)
GATHER_COUNT = 10


def check_promise(arguments):
    settings = "[shaping]\nenabled = true\npath_mtu = 1400"
    with support.Cluster(arguments.build_directory, 4, settings) as cluster:
        for host in SHARD_HOSTS:
            cluster.start_server(host)
        caller = cluster.connect(0)
        shards = [[host] if arguments.control else [host, host % 3 + 1] for host in SHARD_HOSTS]
        request = support.make_request(size=1350)
        statuses = [
            caller.gather(support.SERVICE, shards, request, timeout=2).wait().status
            for _ in range(GATHER_COUNT)
        ]
        miss_count = GATHER_COUNT - statuses.count("complete")
        return miss_count > 0, f"{miss_count} of {GATHER_COUNT} gathers of 2 s missed"


support.run_reproduction(check_promise, __doc__)
