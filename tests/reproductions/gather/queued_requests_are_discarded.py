#!/usr/bin/python3
"""R1, B14: with no fault, concurrent gathers with large requests miss although the link has time.

40 gathers send a request of 1 MB to eight hosts, within 30 s. On links of 100 Mbps that takes about
20 s. Hosts discard a download whose bytes wait for 500 ms in the sender's queue, so the bytes are
sent again and the port idles. The control starts the same gathers two at a time, with the same
deadline.
"""

import time

import support

SHARD_HOSTS = list(range(1, 9))
GATHER_COUNT = 40
REQUEST_SIZE = 1_000_000
TIMEOUT = 30
SETTINGS = "link_mbps = 100\n[shaping]\nenabled = true"


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, len(SHARD_HOSTS) + 1, SETTINGS) as cluster:
        for host in SHARD_HOSTS:
            cluster.start_server(host)
        client = cluster.connect(0)
        request = support.make_request(REQUEST_SIZE)
        start_time = time.monotonic()
        gathers = []
        for _ in range(GATHER_COUNT):
            if arguments.control and len(gathers) >= 2:
                gathers[-2].wait()
            timeout = max(start_time + TIMEOUT - time.monotonic(), 0.01)
            gathers.append(client.gather(support.SERVICE, SHARD_HOSTS, request, timeout=timeout))
        missed_count = sum(gather.wait().status != "complete" for gather in gathers)
        duration = time.monotonic() - start_time
        resent_size = cluster.get_metrics(0)["node"]["payload_bytes_retransmitted"]
        return missed_count > 0, (
            f"{missed_count} of {GATHER_COUNT} gathers missed; they ended after {duration:.1f} s, "
            f"and the lead sent {resent_size} bytes again"
        )


support.run_reproduction(check_promise, __doc__)
