#!/usr/bin/python3
"""Q4, R7: after a burst of wide gathers, an idle client refuses narrow ones that its node can take.

A job starts 2,500 gathers of 1,000 shards, which end at their first reply. After 5 idle seconds, a
new client and then the old one each start 1,000 gathers of one shard with a timeout of 500 ms. The
daemon is stopped just while they do, so that a queue forms. In the control, all have one shard.
"""

import collections
import signal
import time

from support import require, run_reproduction


def run_burst(cluster, client, count, service, shard_count, timeout):
    cluster.signal_host(0, signal.SIGSTOP)
    gathers = [
        client.gather(service, [1] * shard_count, timeout=timeout, min_reply_count=1)
        for _ in range(count)
    ]
    cluster.signal_host(0, signal.SIGCONT)
    return collections.Counter(str(gather.wait().miss_reason) for gather in gathers)


def run_scenario(cluster, is_control):
    (cluster.directory / "reply").write_bytes(b"reply")
    for name in ("scan", "search"):
        service = cluster.start_cli(1, "serve", name, "--reply-file", "reply")
        require(service.stdout.readline(), "serve did not start")
    client = cluster.connect_client(0)
    print(run_burst(cluster, client, 2500, "scan", 1 if is_control else 1000, 20))
    time.sleep(5)
    new_counts = run_burst(cluster, cluster.connect_client(0), 1000, "search", 1, 0.5)
    require(new_counts["none"] == 1000, f"the machine is too slow: {new_counts}")
    time.sleep(1)
    refused_count = run_burst(cluster, client, 1000, "search", 1, 0.5)["refused"]
    return [f"the old client refused {refused_count} of 1000 gathers"] if refused_count else []


run_reproduction(run_scenario, __doc__, host_count=2)
