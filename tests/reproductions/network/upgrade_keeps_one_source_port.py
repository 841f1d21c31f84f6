#!/usr/bin/python3
"""A host must send to a host of 0.6.0 only from its own port, which that host could else adopt.

Host 1 runs 0.6.0. Host 2 runs this release, behind a firewall that passes only the cluster's port
as the source. Host 0's datagrams to both are lost in part, and then entirely, and its device drops
segmented sends throughout. Gathers must complete in every direction after each fault. The control
has no faults.
"""

import argparse
from typing import Any

import support

PEERS = (1, 2)
GATHER_COUNT = 10
FIREWALL_RULE = f"udp sport != {support.PORT} counter drop"
SEGMENTATION_RULE = f"ip saddr {support.get_address(0)} meta length > 1500 drop"


def count_complete_gathers(cluster: Any, size: int) -> int:
    pairs = [pair for peer in PEERS for pair in ((0, peer), (peer, 0))]
    return sum(
        cluster.run_gather(lead, [[shard]], size, timeout=0.5)
        for lead, shard in pairs * GATHER_COUNT
    )


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.run_cluster(arguments.build_directory, 3, max_segment_count=64) as cluster:
        build_directory = cluster.build_directory
        for host in cluster.hosts:
            cluster.build_directory = (
                arguments.latest_build_directory if host == 1 else build_directory
            )
            cluster.start_daemon(host)
        cluster.start_echo_services()
        count_complete_gathers(cluster, 100)
        source = f"ip saddr {support.get_address(0)}"
        other_port_counts = dict.fromkeys(PEERS, 0)
        for fault in (f"{source} numgen random mod 5 0 drop", f"{source} drop"):
            rules = [] if arguments.control else [SEGMENTATION_RULE, fault]
            for peer in PEERS:
                support.set_input_rules(peer, FIREWALL_RULE, *rules)
            count_complete_gathers(cluster, 30_000)
            for peer in PEERS:
                other_port_counts[peer] += support.get_rule_packet_count(peer)
                support.set_input_rules(peer, FIREWALL_RULE, *rules[:1])
            if (count := count_complete_gathers(cluster, 30_000)) < 4 * GATHER_COUNT - 2:
                return True, f"{count} of {4 * GATHER_COUNT} gathers completed after '{fault}'"
    if other_port_counts[2] == 0 and not arguments.control:
        raise support.SetupError("the faults started no test of the source ports")
    return other_port_counts[1] > 0, f"datagrams from other ports, by host: {other_port_counts}"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--latest-build-directory", default="build-release-0.6.0/build")


support.run_reproduction(check_promise, __doc__, add_arguments)
