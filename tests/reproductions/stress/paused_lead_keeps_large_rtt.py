#!/usr/bin/python3
"""Pauses of a lead raise its round-trip estimate, which gathers of small replies never lower.

The lead's daemon is paused for 0.3 s during gathers of 12 KB replies, until a pause falls between
grants and their bytes. After 1,000 healthy gathers of 200-byte replies, one of each shard's two
replicas may die, and the lead no longer retries, hedges or fails over within a 50 ms timeout.
The control has the same gathers and the same dead host, without the pauses.
"""

import signal
import time

from support import SERVICE, Cluster, make_request, run_gathers, run_reproduction

HOST_COUNT = 9
SHARDS = [[1 + index % 8, 1 + (index + 1) % 8] for index in range(100)]
TIMEOUT = 0.05
MAX_PAUSE_COUNT = 80


def check_promise(arguments):
    with Cluster(arguments.build_directory, HOST_COUNT) as cluster:
        cluster.start_daemons()
        cluster.start_server(range(1, HOST_COUNT))
        client = cluster.connect(0)
        small_request = make_request(200)

        def get_rtt():
            return cluster.get_metrics(0)["node"]["rtt_ns"] / 1e9

        for index in range(8 if arguments.control else MAX_PAUSE_COUNT):
            run_gathers(client, SHARDS, small_request, timeout=0.3, rate=200, duration=0.15)
            gather = client.gather(SERVICE, SHARDS, make_request(12_000), timeout=1)
            time.sleep(0.0005 + index % 8 * 0.0004)
            if not arguments.control:
                cluster.daemons[0].send_signal(signal.SIGSTOP)
                time.sleep(0.3)
                cluster.daemons[0].send_signal(signal.SIGCONT)
            gather.wait()
            if get_rtt() > TIMEOUT:
                break
        print(f"after {index + 1} gathers of large replies: round trip {get_rtt() * 1e3:.1f} ms")
        time.sleep(4)
        outcomes = run_gathers(client, SHARDS, small_request, TIMEOUT, rate=200, duration=5)
        print(f"healthy cluster: {dict(outcomes)}; round trip {get_rtt() * 1e3:.1f} ms")
        cluster.stop_daemon(3)
        for index in range(4):
            outcomes = run_gathers(client, SHARDS, small_request, TIMEOUT, rate=20, duration=5)
            print(f"{5 * index} s after the death of host 3: {dict(outcomes)}")
        complete_count = outcomes["complete"]
        return (
            complete_count < 80,
            f"{complete_count} of the last {outcomes.total()} gathers completed",
        )


run_reproduction(check_promise, __doc__)
