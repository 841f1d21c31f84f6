#!/usr/bin/python3
"""Q4: an idle client refuses gathers as overloaded while 256 earlier ones await their handlers.

The job starts 256 gathers with a timeout of 30 s, whose handlers answer after 5 s. One second later
it runs five gathers with a timeout of 500 ms against an idle service. The control starts 200.
"""

import subprocess
import sys
import time

from support import require, run_reproduction

SERVER_SOURCE = """
import sys, time
import coflow
requests = []
client = coflow.Client(sys.argv[1])
client.serve("slow", requests.append, concurrency=1000)
client.serve("fast", lambda request: b"reply")
print("registered", flush=True)
time.sleep(5)
for request in requests:
    request.reply(b"reply")
time.sleep(60)
"""


def run_scenario(cluster, is_control):
    command = [sys.executable, "-c", SERVER_SOURCE, cluster.get_socket_path(1)]
    server = cluster.start_process(command, stdout=subprocess.PIPE)
    require(server.stdout.readline(), "the server did not start")
    client = cluster.connect_client(0)
    require(client.gather("fast", [1], timeout=10).wait().status == "complete", "no first reply")
    slow_gathers = []
    for _ in range(200 if is_control else 256):
        slow_gathers.append(client.gather("slow", [1], timeout=30))
        time.sleep(0.002)
    time.sleep(1)
    fast_gathers = [client.gather("fast", [1], timeout=0.5) for _ in range(5)]
    refused_count = sum(gather.wait().miss_reason == "refused" for gather in fast_gathers)
    require(all(gather.wait().status == "complete" for gather in slow_gathers), "a slow one missed")
    return [f"an idle client refused {refused_count} of 5 gathers"] if refused_count else []


run_reproduction(run_scenario, __doc__, host_count=2)
