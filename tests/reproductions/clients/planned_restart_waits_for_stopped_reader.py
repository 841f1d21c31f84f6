#!/usr/bin/python3
"""O10, Q14, R9: one client with unread replies makes a planned restart fail all gathers for 10 s.

A `coflow gather` is suspended, as by Ctrl-Z, before its reply of 4 MiB arrives. Another job runs
gathers with a timeout of 2 s, whose shards are on other hosts. The daemon gets SIGTERM, and is
started again as soon as it has exited. The control does not suspend `recv`.
"""

import collections
import signal
import threading
import time

from support import require, run_reproduction


def run_scenario(cluster, is_control):
    for host in (1, 2):
        require(cluster.start_cli(host, "serve", "echo").stdout.readline(), "serve did not start")
    service = cluster.start_cli(
        1, "serve", "dump", "--", "sh", "-c", "sleep 2; head -c 4M /dev/zero"
    )
    require(service.stdout.readline(), "serve did not start")
    lead = cluster.connect_client(0)
    reader = cluster.start_cli(0, "gather", "dump", "host1", "-t", "5s", "-o", "output")
    time.sleep(1)
    if not is_control:
        reader.send_signal(signal.SIGSTOP)
    time.sleep(5)

    def restart_daemon():
        time.sleep(1)
        cluster.stop_host(0, signal.SIGTERM)
        cluster.start_host(0)
        time.sleep(1)

    restart_thread = threading.Thread(target=restart_daemon)
    restart_thread.start()
    gathers = []
    while restart_thread.is_alive():
        gathers.append(lead.gather("echo", [[1, 2]], b"query", timeout=2))
        time.sleep(0.02)
    reasons = collections.Counter(str(gather.wait().miss_reason) for gather in gathers)
    print("miss reasons:", dict(reasons))
    missed_count = len(gathers) - reasons["none"]
    return [f"{missed_count} of {len(gathers)} gathers missed"] if missed_count else []


run_reproduction(run_scenario, __doc__)
