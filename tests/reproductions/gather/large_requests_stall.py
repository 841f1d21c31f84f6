#!/usr/bin/python3
"""B14: on a busy machine, gathers with large requests are demoted with 12 s left, and stall.

Six gathers run at a time, and together need under 0.6 s of any port. The control has small
requests.
"""

import random
import time

import support

HOSTS = range(9)
MAX_WAIT = 0.9


def start_gather(caller, is_control):
    shards = [random.sample(HOSTS, random.choice([1, 1, 2])) for _ in range(random.randint(1, 12))]
    request_size = 200 if is_control else random.choice([3000, 20_000, 300_000, 1_000_000])
    request = support.make_request(request_size, size=random.choice([100, 50_000]))
    return caller.gather(support.SERVICE, shards, request, timeout=12)


def check_promise(arguments):
    settings = "link_mbps = 1000\n[shaping]\nenabled = true"
    with support.Cluster(arguments.build_directory, len(HOSTS), settings) as cluster:
        for host in HOSTS:
            cluster.start_server(host)
        caller, waits = cluster.connect(0), []
        while sum(waits) < 30:
            for gather in [start_gather(caller, arguments.control) for _ in range(6)]:
                start_time = time.monotonic()
                gather.wait()
                waits.append(time.monotonic() - start_time)
        stall_count = sum(wait > MAX_WAIT for wait in waits)
        demoted_count = cluster.get_metrics(0)["node"]["gathers_demoted"]
        return stall_count > 0, (
            f"of {len(waits)} gathers, {demoted_count} were demoted and {stall_count} stalled"
        )


support.run_reproduction(check_promise, __doc__)
