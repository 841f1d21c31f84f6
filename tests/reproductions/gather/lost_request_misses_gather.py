#!/usr/bin/python3
"""The loss of one request datagram must not make a gather with 400 ms to spare miss.

Eight idle shards have two replicas each, a handler of 0.6 s and a timeout of 1 s. The network drops
exactly one request of each gather. The control drops nothing.
"""

import argparse

import replica_support as support

GATHER_COUNT = 5
REQUEST_SIZE = 600


def drop_one_request(port: str) -> None:
    # The quota covers one request, so every retransmission passes.
    rule = f"udp dport {port} udp length > {REQUEST_SIZE} quota until 1000 bytes counter drop"
    chain = f"chain arrivals {{\ntype filter hook prerouting priority -300;\n{rule}\n}}"
    support.run_command("nft -f -", None, f"flush ruleset\ntable ip faults {{\n{chain}\n}}\n")


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, range(9)) as cluster:
        cluster.start_daemons()
        support.start_server(cluster, range(1, 9))
        shards = [[host, host % 8 + 1] for host in range(1, 9)]
        options = {"handler_time": 0.6, "padding": " " * REQUEST_SIZE}
        support.run_gathers(cluster, shards, 1, 30, 10, **options)
        miss_count = drop_count = 0
        for _ in range(GATHER_COUNT):
            if not arguments.control:
                drop_one_request(cluster.addresses[1].split(":")[1])
            miss_count += 1 - support.run_gathers(cluster, shards, 1, 1, **options)
            drop_count += "packets 1" in support.run_command("nft list ruleset")
    if drop_count == 0 and not arguments.control:
        raise support.SetupError("the rule dropped no request")
    return miss_count > 0, f"{miss_count} of {GATHER_COUNT} gathers missed"


support.run_reproduction(check_promise, __doc__)
