#!/usr/bin/python3
"""R4, R5: a reply that finds no room in memory_quota_bytes is received on top of it.

Calls wait for the suspended server of host 1 while that host gathers one large reply. The control
gathers a reply that fits.
"""

import signal
import time

import support

QUOTA_BYTES = 16 << 20


def check_promise(arguments):
    settings = f"link_mbps = 100\nuser_quota_share = 1\nmemory_quota_bytes = {QUOTA_BYTES}"
    with support.Cluster(arguments.build_directory, 3, settings) as cluster:
        cluster.start_server(2)
        cluster.start_server(1).send_signal(signal.SIGSTOP)
        caller, request = cluster.connect(0), support.make_request(100_000)
        gathers = [caller.gather(support.SERVICE, [1], request, timeout=55) for _ in range(130)]
        time.sleep(4)
        initial_bytes = cluster.get_metrics(1)["node"]["payload_bytes_received"]
        request = support.make_request(size=100_000 if arguments.control else 8 << 20)
        gathers.append(cluster.connect(1).gather(support.SERVICE, [2], request, timeout=30))
        peak_bytes = 0
        while not gathers[-1].is_done():
            node = cluster.get_metrics(1)["node"]
            if node["running_gathers"] > 0:
                partial_bytes = node["payload_bytes_received"] - initial_bytes
                peak_bytes = max(peak_bytes, node["cached_reply_bytes"] + partial_bytes)
        message = f"calls and a partial reply took {peak_bytes} bytes; the quota is {QUOTA_BYTES}"
        return peak_bytes > QUOTA_BYTES, message


support.run_reproduction(check_promise, __doc__)
