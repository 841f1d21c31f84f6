#!/usr/bin/python3
"""K2064: while the only weighted version awaits its renewal, a version of weight 0 answers.

Host 1 serves "v1" and another service, and host 2 serves "v2" with weight 0. The daemon of host 1
is killed and started while the process of "v1" is paused for 0.3 s. With --control, it keeps running.
"""

import signal
import sys
import threading
import time

from shard_support import start_daemons, start_server, wait_for_propagation
from support import run_scenario

RESTART_COUNT = 5


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(3))
    process = start_server(cluster, "v1", 1, "search", "--shard-ids", 0, "--version", "v1")
    start_server(cluster, "other", 1, "documents", "--shard-ids", 0)
    start_server(cluster, "v2", 2, "search", "--shard-ids", 0, "--version", "v2", "--weight", 0)
    wait_for_propagation()
    client = cluster.get_client(0)
    has_ended, gathers = threading.Event(), []

    def start_gathers() -> None:
        while not has_ended.wait(0.002):
            gathers.append(client.gather("search", shard_ids=[0], timeout=1))

    thread = threading.Thread(target=start_gathers)
    thread.start()
    for _ in range(RESTART_COUNT):
        process.send_signal(signal.SIGSTOP)
        if not options.control:
            cluster.stop_host(1, signal.SIGKILL)
            cluster.start_host(1)
        time.sleep(0.3)
        process.send_signal(signal.SIGCONT)
        time.sleep(1.5)
    has_ended.set()
    thread.join()
    updates = [gather.wait() for gather in gathers]
    if count := sum(update.version == "v2" and update.reply_count > 0 for update in updates):
        return f'{count} gathers in {RESTART_COUNT} restarts got a reply of "v2", whose weight is 0'
    return None


sys.exit(run_scenario(run, __doc__))
