#!/usr/bin/env python3
"""Measures shuffles across racks and within racks, on real daemons without faults.

16 hosts are in 4 racks. In each pattern every host sends and receives the same number of flows:
`across` to the hosts of the other racks, `within` to the others of its own, and `all` to both. The
result is the median time from the creation of the spec to the success of the last Send. Every byte
is verified afterwards.
"""

import argparse
import concurrent.futures
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

HOST_COUNT = 16
RACK_SIZE = 4
FLOWS_PER_HOST = 60
PATTERNS = ["across", "within", "all"]
# The link rate, or None for unshaped loopback; the size of a flow; the number of timed shuffles.
CASES = [(1000, 1_000_000, 5), (None, 1_000_000, 5), (None, 2000, 60)]


def list_pairs(pattern: str) -> list[tuple[int, int]]:
    pairs = [
        (sender, receiver)
        for sender in range(HOST_COUNT)
        for receiver in range(HOST_COUNT)
        if sender != receiver
        and pattern
        in ("all", "within" if sender // RACK_SIZE == receiver // RACK_SIZE else "across")
    ]
    return pairs * (FLOWS_PER_HOST * HOST_COUNT // len(pairs))


def time_shuffle(coflow: Any, clients: list[Any], pattern: str, payload: bytes) -> float:
    flows = [
        coflow.ExpectedFlow(index, receiver, sender)
        for index, (sender, receiver) in enumerate(list_pairs(pattern))
    ]
    start_time = time.monotonic()
    spec = clients[0].create_spec(random.getrandbits(48), flows, timeout=60)
    clients[0].open(spec, flows)

    def send_flows(host: int) -> None:
        own_flows = [flow for flow in flows if flow.sender == host]
        handles = [clients[host].send(spec, flow.id, payload, flow.receiver) for flow in own_flows]
        for handle in handles:
            handle.wait()

    def verify_flows(host: int) -> None:
        received = clients[host].read(spec).flows
        if len(received) != FLOWS_PER_HOST or any(
            bytes(data) != payload for data in received.values()
        ):
            sys.exit(f"host {host} has other flows than were sent")
        clients[host].release(spec)

    with concurrent.futures.ThreadPoolExecutor(HOST_COUNT) as executor:
        list(executor.map(send_flows, range(HOST_COUNT)))
        duration_s = time.monotonic() - start_time
        list(executor.map(verify_flows, range(HOST_COUNT)))
    return duration_s


def measure_pattern(
    build_directory: Path, link_mbps: int | None, pattern: str, flow_size: int, shuffle_count: int
) -> float:
    """Returns the median time. A new cluster keeps one pattern's garbage from slowing the next."""
    import coflow

    with tempfile.TemporaryDirectory() as directory:

        def run_cluster_command(words: str) -> Any:
            command = [build_directory / "bin/coflow", "cluster", *words.split(), "--json"]
            return json.loads(subprocess.check_output([*command, "--directory", directory]))

        link = f"--link-mbps {link_mbps}" if link_mbps else "--link-mbps 10000 --no-shaping"
        cluster = run_cluster_command(
            f"up --hosts {HOST_COUNT} --racks {HOST_COUNT // RACK_SIZE} {link}"
        )
        try:
            clients = [coflow.Client(host["socket"]) for host in cluster["hosts"]]
            payload = random.randbytes(flow_size)
            durations = [
                time_shuffle(coflow, clients, pattern, payload) for _ in range(1 + shuffle_count)
            ]
            for client in clients:
                client.close()
        finally:
            run_cluster_command("down")
    return statistics.median(durations[1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default="build")
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=PATTERNS)
    arguments = parser.parse_args()
    build_directory = arguments.build_directory.resolve()
    sys.path.insert(0, str(build_directory / "python"))
    for link_mbps, flow_size, shuffle_count in CASES:
        results = []
        for pattern in arguments.patterns:
            time_s = measure_pattern(build_directory, link_mbps, pattern, flow_size, shuffle_count)
            results.append(f"{pattern} {1000 * time_s:.1f} ms")
        link = f"{link_mbps} Mbps" if link_mbps else "unshaped"
        print(f"{link}, flows of {flow_size} B: {', '.join(results)}", flush=True)


if __name__ == "__main__":
    main()
