#!/usr/bin/python3
"""K2118: after a short outage of a lead, a shard that has moved meanwhile is `not_found`.

The datagrams to the lead, host 0, are dropped for about 1 s, while shard 0 moves between hosts 1
and 2 as docs/shards.md describes. Every gather starts after the heal. With --control, the shard
moves before the outage.
"""

import subprocess
import sys
import time

from shard_support import start_daemons, wait_for_propagation
from support import FIRST_PORT, run_scenario

ROUND_COUNT = 4


def add_options(parser) -> None:
    parser.add_argument("--host-count", type=int, default=5)


def run_nft(command: str) -> None:
    subprocess.run(["nft", command], check=True)


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(options.host_count))
    servers = [cluster.get_client(host) for host in (1, 2)]
    for server, shard_ids in zip(servers, ([0, 1], [1])):
        server.serve("search", lambda request: b"", shard_ids=shard_ids)
    run_nft("add table inet outage")
    run_nft("add chain inet outage input { type filter hook input priority 0; }")

    def move_shard() -> None:
        servers[1].update_service("search", shard_ids=[0, 1])
        servers[0].update_service("search", shard_ids=[1])
        servers.reverse()

    absence_times = []
    for _ in range(ROUND_COUNT):
        if options.control:
            move_shard()
        wait_for_propagation()
        run_nft(f"add rule inet outage input udp dport {FIRST_PORT} drop")
        start_time = time.monotonic()
        if not options.control:
            move_shard()
        time.sleep(max(0, start_time + 1 - time.monotonic()))
        run_nft("flush chain inet outage input")
        heal_time, absence_time = time.monotonic(), 0.0
        while time.monotonic() < heal_time + 3:
            gather = cluster.get_client(0).gather("search", shard_ids=[0], timeout=0.2)
            if any(isinstance(reply.error, coflow.NotFoundError) for reply in gather):
                absence_time = time.monotonic() - heal_time
            time.sleep(0.01)
        print(f"outage of {heal_time - start_time:.2f} s; absent for {absence_time:.2f} s after it")
        absence_times.append(absence_time)
    if count := sum(absence_time > 0 for absence_time in absence_times):
        return (
            f"{count} of {ROUND_COUNT} outages gave not_found for up to {max(absence_times):.2f} s"
        )
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
