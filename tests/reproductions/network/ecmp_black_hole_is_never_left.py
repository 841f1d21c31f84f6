#!/usr/bin/python3
"""Two hosts must communicate while three of the four equal-cost paths between them work.

A hash of the addresses and ports assigns each packet to one of four paths. The path that the daemons
use starts to drop packets, with its link up: in one direction, in the other, and in both. Gathers
and a stored coflow must complete each time, and after a restart of either host. Then a path loses a
fifth of its packets, and must be left too. In the control, an unused path fails.
"""

import argparse
import random
from typing import Any

import support

HOSTS = range(2)
PATH_COUNT = 4
PATH_EXPRESSION = f"jhash ip saddr . ip daddr . th sport . th dport mod {PATH_COUNT} seed 0x1"
GATHER_COUNT = 20


def count_complete_gathers(cluster: Any, size: int = 100) -> int:
    return sum(cluster.run_gather(0, [[1]], size, timeout=0.5) for _ in range(GATHER_COUNT))


def find_used_path(cluster: Any, host: int) -> int:
    """Returns the path of most packets to `host`."""

    def count_packets(path: int) -> int:
        support.set_input_rules(host, f"{PATH_EXPRESSION} {path} counter")
        count_complete_gathers(cluster)
        return support.get_rule_packet_count(host)

    return max(range(PATH_COUNT), key=count_packets)


def fail_paths(cluster: Any, hosts: list[int], is_control: bool, condition: str = "") -> None:
    """Heals all paths, and fails those to `hosts`."""
    paths = {host: find_used_path(cluster, host) for host in HOSTS}
    for host in hosts:
        path = (paths[host] + is_control) % PATH_COUNT
        support.set_input_rules(host, f"{PATH_EXPRESSION} {path} {condition} counter drop")


def restart_host(cluster: Any, host: int) -> None:
    cluster.clients.pop(host).close(0)
    cluster.stop_daemon(host)
    cluster.start_daemon(host)
    cluster.get_client(host).serve("echo", lambda request: request.payload)


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.run_cluster(arguments.build_directory, len(HOSTS)) as cluster:
        cluster.start_daemons()
        cluster.start_echo_services()
        for failed_hosts in ([0], [1], [0, 1]):
            fail_paths(cluster, failed_hosts, arguments.control)
            count = count_complete_gathers(cluster)
            if count < GATHER_COUNT - 1:
                return True, f"{count} gathers completed with failed paths to hosts {failed_hosts}"
            fail_paths(cluster, failed_hosts, arguments.control)
            flows = [(0, 1, 0, random.randbytes(1 << 20))]
            if not cluster.verify_coflow(cluster.store_coflow(0, flows), flows):
                return True, f"a flow is wrong with failed paths to hosts {failed_hosts}"
        # A restarted host starts with its own port.
        for host in HOSTS:
            support.set_input_rules(host, f"udp sport {support.PORT + arguments.control} drop")
        count_complete_gathers(cluster)
        for host in HOSTS:
            restart_host(cluster, host)
            if count_complete_gathers(cluster) < GATHER_COUNT / 2:
                return True, f"most gathers failed after a restart of host {host}"
        for host in HOSTS:
            support.set_input_rules(host)
        fail_paths(cluster, [0], arguments.control, "numgen random mod 5 0")
        for _ in range(10):
            earlier_count = support.get_rule_packet_count(0)
            count_complete_gathers(cluster, 200_000)
            drop_count = support.get_rule_packet_count(0) - earlier_count
    # A round sends 2,800 packets.
    return drop_count > 100, f"every failed path was left; the lossy one last dropped {drop_count}"


support.run_reproduction(check_promise, __doc__)
