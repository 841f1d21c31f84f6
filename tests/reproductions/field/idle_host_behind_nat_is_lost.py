#!/usr/bin/python3
"""O26: a host behind a forwarded port becomes unreachable for good after an idle period.

Host 1 runs in a container whose port is published under another number; `address` is the published
endpoint and `bind_address` the inner one, as docs/configuration.md describes. After a planned
restart, its first datagram is masqueraded with the inner port number, and host 0 adopts that
endpoint. The NAT entry expires while the cluster is idle. The control publishes the port under the
same number.
"""

import signal
import time

import support

INNER_PORT = support.FIRST_PORT
RECOVERY_TIMEOUT = 30


def create_container_network(published_port, nat_timeout):
    support.create_bridged_namespaces(["host0", "machine"])
    support.run_command("ip address add 10.9.0.1/24 dev eth0", "host0")
    support.run_command("ip netns add container")
    for command in [
        "ip address add 10.9.0.2/24 dev eth0",
        "ip link add inner type veth peer name eth0 netns container",
        "ip address add 10.9.1.1/24 dev inner",
        "ip link set inner up",
        "sysctl -w net.ipv4.ip_forward=1",
        "nft add table ip nat",
        "nft add chain ip nat inbound { type nat hook prerouting priority dstnat ; }",
        "nft add chain ip nat outbound { type nat hook postrouting priority srcnat ; }",
        f"nft add rule ip nat inbound iif eth0 udp dport {published_port} dnat 10.9.1.2:{INNER_PORT}",
        "nft add rule ip nat outbound oif eth0 masquerade",
    ]:
        support.run_command(command, "machine")
    if nat_timeout:
        for name in ("nf_conntrack_udp_timeout", "nf_conntrack_udp_timeout_stream"):
            support.run_command(f"sysctl -w net.netfilter.{name}={nat_timeout}", "machine")
    for command in [
        "ip address add 10.9.1.2/24 dev eth0",
        "ip link set eth0 up",
        "ip route add default via 10.9.1.1",
    ]:
        support.run_command(command, "container")


def wait_for_gather(cluster, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if cluster.run_gather(0, [1]):
            return True
        time.sleep(0.2)
    return False


def check_promise(arguments):
    published_port = INNER_PORT if arguments.control else INNER_PORT + 1
    create_container_network(published_port, arguments.nat_timeout)
    with support.Cluster(
        arguments.build_directory,
        range(2),
        f'bind_address = "0.0.0.0:{INNER_PORT}"',
        {0: f"10.9.0.1:{INNER_PORT}", 1: f"10.9.0.2:{published_port}"},
        {0: support.get_namespace_prefix("host0"), 1: support.get_namespace_prefix("container")},
    ) as cluster:
        cluster.start_daemon(0)
        time.sleep(3)
        cluster.start_daemon(1)
        cluster.start_echo_services()
        idle_time = (arguments.nat_timeout or 120) + 10
        time.sleep(idle_time)
        cluster.stop_daemon(1, signal.SIGTERM)
        cluster.start_daemon(1)
        time.sleep(0.5)
        if not wait_for_gather(cluster, 10):
            raise support.SetupError("no gather completed before the idle period")
        time.sleep(idle_time)
        if wait_for_gather(cluster, RECOVERY_TIMEOUT):
            return False, f"host 1 is reachable after {idle_time} s without traffic"
        return True, f"after {idle_time} s idle, no gather reached host 1 for {RECOVERY_TIMEOUT} s"


if __name__ == "__main__":
    support.run_reproduction(
        check_promise,
        __doc__,
        lambda parser: parser.add_argument(
            "--nat-timeout", type=int, default=5, help="seconds; 0 keeps the kernel's defaults"
        ),
    )
