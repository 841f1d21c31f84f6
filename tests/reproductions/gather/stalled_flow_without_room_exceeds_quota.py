#!/usr/bin/python3
"""R4: beside a stalled reply that found no room, another is received on top of the memory quota.

Calls wait for the suspended server of host 1. That host gathers a large reply, whose sender is
paused in the middle, and then another. The control leaves the second reply out.
"""

import signal
import time

import support

QUOTA_BYTES = 16 << 20


def check_promise(arguments):
    settings = f"link_mbps = 100\nuser_quota_share = 1\nmemory_quota_bytes = {QUOTA_BYTES}"
    with support.Cluster(arguments.build_directory, 4, settings) as cluster:
        cluster.start_server(2)
        cluster.start_server(3)
        cluster.start_server(1).send_signal(signal.SIGSTOP)
        caller, request = cluster.connect(0), support.make_request(100_000)
        gathers = [caller.gather(support.SERVICE, [1], request, timeout=55) for _ in range(130)]
        time.sleep(4)
        lead, request = cluster.connect(1), support.make_request(size=8 << 20)
        initial_bytes = cluster.get_metrics(1)["node"]["payload_bytes_received"]
        partial_bytes = peak_bytes = 0
        for host in (2,) if arguments.control else (2, 3):
            gathers.append(lead.gather(support.SERVICE, [host], request, timeout=30))
            expected_bytes = partial_bytes + (5 << 20)
            while partial_bytes < expected_bytes:
                node = cluster.get_metrics(1)["node"]
                partial_bytes = node["payload_bytes_received"] - initial_bytes
            cluster.daemons[host].send_signal(signal.SIGSTOP)
            if gathers[-1].is_done():
                raise support.SetupError(f"the reply of host {host} arrived before its pause")
            peak_bytes = node["cached_reply_bytes"] + partial_bytes
        message = f"calls and partial replies took {peak_bytes} bytes; the quota is {QUOTA_BYTES}"
        return peak_bytes > QUOTA_BYTES, message


support.run_reproduction(check_promise, __doc__)
