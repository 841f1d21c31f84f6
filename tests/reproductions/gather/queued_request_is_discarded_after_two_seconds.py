#!/usr/bin/python3
"""R1, B14: with no fault, a gather misses because requests that wait for 2 s are discarded.

One gather sends eight requests of 1 MB, which take 7 s on a link of 10 Mbps, within 12 s. The hosts
whose turn comes after 2 s free their downloads, and the link idles until the lead's retry. The
control sends the same requests in eight consecutive gathers, with the same deadline.
"""

import time

import support

SHARD_HOSTS = list(range(1, 9))
TIMEOUT = 12
SETTINGS = "link_mbps = 10\n[shaping]\nenabled = true"


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, len(SHARD_HOSTS) + 1, SETTINGS) as cluster:
        for host in SHARD_HOSTS:
            cluster.start_server(host)
        client = cluster.connect(0)
        request = support.make_request(1_000_000)
        start_time = time.monotonic()
        reply_times = []
        for hosts in [[host] for host in SHARD_HOSTS] if arguments.control else [SHARD_HOSTS]:
            timeout = max(start_time + TIMEOUT - time.monotonic(), 0.01)
            for _ in client.gather(
                support.SERVICE, hosts, shard_requests=[request] * len(hosts), timeout=timeout
            ):
                reply_times.append(round(time.monotonic() - start_time, 1))
        return len(reply_times) < len(SHARD_HOSTS), f"replies arrived after {reply_times} s"


support.run_reproduction(check_promise, __doc__)
