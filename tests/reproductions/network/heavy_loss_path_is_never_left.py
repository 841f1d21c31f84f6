#!/usr/bin/python3
"""O29: a pair of hosts must leave a path that loses over 3% of its datagrams.

K2201. While gathers run, all paths from host 1 to host 0 lose 60% of their packets for 3 s. Then only
the path of host 1's own source port does. The hosts must leave it within 18 s. The control omits the
first 3 s.
"""

import argparse

import support

HOSTS = range(2)
LOSS_CONDITION = "numgen random mod 100 < 60"
ROUND_COUNT = 6
MAX_DROP_COUNT = 100  # A round sends about 13,000 packets.


def count_complete_gathers(cluster: support.Cluster) -> int:
    return len(support.run_gathers(cluster, HOSTS[1:], 200_000, timeout=0.3, rate=30, duration=3))


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.run_cluster(arguments.build_directory, len(HOSTS)) as cluster:
        cluster.start_daemons()
        support.start_servers(cluster, HOSTS[1:])
        count_complete_gathers(cluster)
        if not arguments.control:
            support.set_input_rules(0, f"meta l4proto udp {LOSS_CONDITION} drop")
            count_complete_gathers(cluster)
        support.set_input_rules(0, f"udp sport {support.PORT} {LOSS_CONDITION} counter drop")
        complete_counts, drop_counts = [], []
        for _ in range(ROUND_COUNT):
            earlier_count = support.get_rule_packet_count(0)
            complete_counts.append(count_complete_gathers(cluster))
            drop_counts.append(support.get_rule_packet_count(0) - earlier_count)
    return (
        drop_counts[-1] > MAX_DROP_COUNT,
        f"each round's dropped packets: {drop_counts}; complete gathers of 91: {complete_counts}",
    )


support.run_reproduction(check_promise, __doc__)
