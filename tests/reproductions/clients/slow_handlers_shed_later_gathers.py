#!/usr/bin/python3
"""Q4, R7: gathers whose handlers wait for most of the timeout get an idle host's later ones shed.

For 5 s the job starts 50 gathers a second with a timeout of 9 s. Their handlers answer after 7 s,
use no CPU and never queue, and all complete. The job then runs 200 gathers with the same timeout
whose handlers answer at once. In the control, the first handlers answer after 2 s.
"""

import subprocess
import sys
import time

from support import require, run_reproduction

SERVER_SOURCE = """
import sys, threading, time
import coflow
def handle_request(request):
    threading.Timer(float(request.payload), request.reply, [b"reply"]).start()
client = coflow.Client(sys.argv[1])
client.serve("search", handle_request, concurrency=10000)
print("registered", flush=True)
time.sleep(120)
"""


def run_gathers(client, count, handler_seconds):
    gathers = []
    for _ in range(count):
        gathers.append(client.gather("search", [1], str(handler_seconds).encode(), timeout=9))
        time.sleep(0.02)
    return [gather.wait() for gather in gathers]


def run_scenario(cluster, is_control):
    command = [sys.executable, "-c", SERVER_SOURCE, cluster.get_socket_path(1)]
    server = cluster.start_process(command, stdout=subprocess.PIPE)
    require(server.stdout.readline(), "the server did not start")
    client = cluster.connect_client(0)
    updates = run_gathers(client, 1, 0) + run_gathers(client, 250, 2 if is_control else 7)
    require(all(update.status == "complete" for update in updates), "a slow gather missed")
    refused_count = sum(update.miss_reason == "refused" for update in run_gathers(client, 200, 0))
    return [f"{refused_count} of 200 gathers were refused"] if refused_count else []


run_reproduction(run_scenario, __doc__, host_count=2)
