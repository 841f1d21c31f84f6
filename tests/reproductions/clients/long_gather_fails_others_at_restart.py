#!/usr/bin/python3
"""O10, Q14: gathers that start while their daemon is finishing wait for its next incarnation.

One job's gather takes 20 s of a timeout of 60 s. Another job starts five gathers a second, each of
which takes 1.5 s of a timeout of 30 s. After SIGTERM the daemon starts those until its exit, and the
last ones end as `node_lost`. Every shard has two replicas. The control has no long gather.
"""

import signal
import threading
import time

import support


def handle_request(request):
    request.wait_for_cancellation(float(request.payload) * request.shard_index + 0.001)
    return b"reply"


def run_scenario(cluster, is_control, handler_seconds=b"1.5"):
    servers = [cluster.connect_client(host) for host in (1, 2)]
    for server in servers:
        for service in ("report", "search"):
            server.serve(service, handle_request, thread_count=32)
    long_client, client = cluster.connect_client(0), cluster.connect_client(0)
    shards = [[1, 2], [2, 1]]
    gathers, stopped = [], threading.Event()

    def start_gathers():
        while not stopped.wait(0.2):
            gathers.append(
                (time.monotonic(), client.gather("search", shards, handler_seconds, timeout=30))
            )

    thread = threading.Thread(target=start_gathers)
    thread.start()
    if not is_control:
        long_client.gather("report", shards, b"20", timeout=60)
    time.sleep(3)
    stop_time = time.monotonic()
    cluster.stop_host(0, signal.SIGTERM)
    cluster.start_host(0)
    time.sleep(1)
    stopped.set()
    thread.join()
    return [
        f"{gather.wait().miss_reason}, started {start_time - stop_time:.1f} s after SIGTERM"
        for start_time, gather in gathers
        if gather.wait().status != "complete"
    ]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
