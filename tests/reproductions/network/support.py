"""Shared code of the network reproductions: a namespace for each host, packet filters and load."""

import collections
import json
import random
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))

from field.support import (  # noqa: E402, F401
    Cluster,
    SetupError,
    create_bridged_namespaces,
    get_namespace_prefix,
    run_command,
    run_reproduction,
)

PORT = 26000
SERVICE = "search"

# Replies with as many bytes as the request's `reply_size` says.
SERVER_SOURCE = """
import json, signal, sys
import coflow

clients = [coflow.Client(socket_path) for socket_path in sys.argv[1:]]
for client in clients:
    client.serve("search", lambda request: bytes(json.loads(request.payload)["reply_size"]))
print("ready", flush=True)
signal.pause()
"""


def get_namespace(host: int) -> str:
    return f"host{host}"


def get_address(host: int) -> str:
    return f"10.9.0.{host + 1}"


@contextmanager
def run_cluster(
    build_directory: str, host_count: int, settings: str = "", max_segment_count: int = 1
) -> Iterator[Any]:
    """Yields a cluster whose daemons are not yet started. Port `to-hostN` of one bridge leads to
    host N. With `max_segment_count` 1, a veth carries single datagrams, as a physical link does."""
    hosts = range(host_count)
    create_bridged_namespaces([get_namespace(host) for host in hosts])
    for host in hosts:
        run_command(f"ip address add {get_address(host)}/24 dev eth0", get_namespace(host))
        run_command(f"ip link set eth0 gso_max_segs {max_segment_count}", get_namespace(host))
    addresses = {host: f"{get_address(host)}:{PORT}" for host in hosts}
    prefixes = {host: get_namespace_prefix(get_namespace(host)) for host in hosts}
    with Cluster(build_directory, hosts, settings, addresses, prefixes) as cluster:
        yield cluster


def start_python_process(cluster: Any, host: int, source: str, *arguments: str) -> None:
    """Returns once `source` has printed its first line."""
    command = [*cluster.prefixes[host], sys.executable, "-B", "-c", source, *arguments]
    environment = {"PYTHONPATH": f"{cluster.build_directory}/python", "PATH": "/usr/bin:/bin"}
    process = subprocess.Popen(command, stdout=subprocess.PIPE, env=environment)
    cluster.processes.append(process)
    if not process.stdout or not process.stdout.readline():
        raise SetupError(f"a process of host {host} exited at its start")


def start_servers(cluster: Any, hosts: range) -> None:
    start_python_process(cluster, hosts[0], SERVER_SOURCE, *map(cluster.get_socket_path, hosts))


def set_input_rules(host: int, *rules: str) -> None:
    """Replaces the nftables rules for the packets that arrive at `host`."""
    chain = "\n".join(["type filter hook prerouting priority -300;", *rules])
    ruleset = f"flush ruleset\ntable ip faults {{\nchain arrivals {{\n{chain}\n}}\n}}\n"
    run_command("nft -f -", get_namespace(host), ruleset)


def get_rule_packet_count(host: int) -> int:
    """Returns the sum of the `counter` statements in the rules of `host`."""
    ruleset = run_command("nft list ruleset", get_namespace(host))
    return sum(map(int, re.findall(r"counter packets (\d+)", ruleset)))


def run_gathers(
    cluster: Any, hosts: range, reply_size: int, timeout: float, rate: float, duration: float
) -> list[float]:
    """Host 0 starts gathers with Poisson arrivals. Returns the start times of the complete ones."""
    request = json.dumps({"reply_size": reply_size}).encode()
    shards = [[host] for host in hosts]
    generator = random.Random(1)
    gathers: collections.deque[tuple[float, Any]] = collections.deque()
    start_times = []

    def finish_gather() -> None:
        start_time, gather = gathers.popleft()
        if gather.wait().status == "complete":
            start_times.append(start_time)

    first_time, offset = time.monotonic(), 0.0
    while offset < duration:
        time.sleep(max(0, first_time + offset - time.monotonic()))
        gather = cluster.get_client(0).gather(SERVICE, shards, request, timeout=timeout)
        gathers.append((offset, gather))
        offset += generator.expovariate(rate)
        while gathers and gathers[0][1].is_done():
            finish_gather()
    while gathers:
        finish_gather()
    return start_times
