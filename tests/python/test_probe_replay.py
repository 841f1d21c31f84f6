"""The probes of `coflow doctor` pass the replay window like every other datagram."""

import contextlib
import json
import re
import socket

from conftest import find_free_addresses, wait_until

# While no coflow runs, only the probes of the path MTU are this large.
MIN_PROBE_BYTES = 1000


def parse_address(text):
    host, port = text.split(":")
    return host, int(port)


def test_replayed_probe_is_counted_as_a_replay(cluster, cluster_directory, start_process):
    def get_replay_count():
        status = json.loads(cluster.run_cli(1, "status", "--json").stdout)
        return status["node"]["replayed_datagrams"]

    cluster_file = cluster_directory / "cluster.toml"
    cluster_text = cluster_file.read_text()
    addresses = re.findall(r'address = "(.*)"', cluster_text)[:2]
    first_address, second_address = map(parse_address, addresses)
    (proxy_address,) = find_free_addresses(1)
    with socket.socket(type=socket.SOCK_DGRAM) as proxy:
        proxy.bind(parse_address(proxy_address))
        proxy.settimeout(0.1)
        for host_id in (0, 1):
            cluster.stop_host(host_id)
        for host_id in (0, 1):
            cluster_file.write_text(cluster_text.replace(addresses[1 - host_id], proxy_address))
            cluster.start_host(host_id)
        command = [cluster.cli_path, "doctor", "--socket", cluster.get_socket_path(0)]
        doctor, probes = start_process([*command, "--timeout", "10s"]), []
        while doctor.poll() is None:
            with contextlib.suppress(TimeoutError):
                datagram, source = proxy.recvfrom(1 << 16)
                proxy.sendto(datagram, first_address if source != first_address else second_address)
                if source == first_address and len(datagram) >= MIN_PROBE_BYTES:
                    probes.append(datagram)
        initial_count = get_replay_count()
        proxy.sendto(probes[-1], second_address)
        wait_until(lambda: get_replay_count() > initial_count, timeout=30)
