#!/usr/bin/python3
"""G12: one paused process of a service must not stop the host's other, idle process.

Two processes of one thread serve a host. One is paused, and keeps the calls that were delivered
ahead to it. The plan counts each of them as a busy worker, so it takes both workers for blocked,
rejects every waiting call, and finds no spare worker for them. --control kills that process.
"""

import signal
import time

import support


def run_gathers(caller, duration):
    statuses = []
    end_time = time.monotonic() + duration
    while time.monotonic() < end_time:
        request = support.make_request(delay=0.0005)
        gather = caller.gather(support.SERVICE, [1] * 16, request, timeout=0.2)
        statuses.append(gather.wait().status)
        time.sleep(0.05)
    return statuses


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 2) as cluster:
        servers = [cluster.start_server(1, thread_count=1) for _ in range(2)]
        caller = cluster.connect(0)
        run_gathers(caller, 2)
        servers[0].send_signal(signal.SIGKILL if arguments.control else signal.SIGSTOP)
        run_gathers(caller, 5)  # The first gathers have calls in the paused process.
        statuses = run_gathers(caller, 10)
        miss_count = len(statuses) - statuses.count("complete")
        return miss_count > len(statuses) / 4, f"{miss_count} of {len(statuses)} gathers missed"


support.run_reproduction(check_promise, __doc__)
