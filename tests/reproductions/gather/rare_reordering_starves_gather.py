#!/usr/bin/python3
"""B14: if 5% of the datagrams are 5 ms late, an idle port stops granting to its only gather.

One gather at a time sends 33 KB to each of three shards, which takes 1 ms of the link, with a
timeout of 300 ms. Nothing is lost. The control delays every datagram by 5 ms.
"""

import itertools
import time

import support

DURATION_SECONDS = 40
MAX_MISS_COUNT = 2


def check_promise(arguments):
    settings = "link_mbps = 1000\n[shaping]\nenabled = true\n"
    settings += 'delay = "5ms"' if arguments.control else 'reordering = 0.05\nreorder_delay = "5ms"'
    with support.Cluster(arguments.build_directory, 4, settings) as cluster:
        for host in (1, 2, 3):
            cluster.start_server(host)
        caller, request = cluster.connect(0), support.make_request(33_000)
        end_time, miss_count = time.monotonic() + DURATION_SECONDS, 0
        for coflow_id in itertools.count(1):
            update = caller.gather(
                support.SERVICE, [1, 2, 3], request, timeout=0.3, coflow_id=coflow_id
            ).wait()
            if update.status != cluster.coflow.Status.COMPLETE:
                explanation = cluster.run_cli(
                    "explain", str(coflow_id), "--socket", cluster.get_socket_path(0)
                )
                miss_count += "limited by the host's path" in explanation
            if miss_count == MAX_MISS_COUNT or time.monotonic() > end_time:
                break
            time.sleep(0.002)
        return miss_count > 0, (
            f"{miss_count} of {coflow_id} gathers were demoted for a slow path, and missed"
        )


support.run_reproduction(check_promise, __doc__)
