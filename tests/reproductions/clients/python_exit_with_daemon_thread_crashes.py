#!/usr/bin/python3
"""Y9: clients close at interpreter exit, so a job that ends normally must exit with 0.

Daemon threads run gathers in a loop, and continue after a CoflowError. The main thread returns. The
crash is a race, so the job runs RUN_COUNT times. In the control, a thread ends at its first error.
"""

import collections
import sys

import support

RUN_COUNT = 60
JOB_SOURCE = """
import sys, threading, time
import coflow

client = coflow.Client(sys.argv[1])

def run_gathers():
    while True:
        try:
            client.gather("echo", [0], b"request", timeout=1).wait()
        except coflow.CoflowError:
            if sys.argv[2] == "True":
                return

for _ in range(4):
    threading.Thread(target=run_gathers, daemon=True).start()
time.sleep(0.1)
"""


def run_scenario(cluster, is_control):
    server = cluster.connect_client(0)
    server.serve("echo", lambda request: request.payload, thread_count=4)
    command = [sys.executable, "-c", JOB_SOURCE, cluster.get_socket_path(0), is_control]
    statuses = collections.Counter(
        cluster.start_process(command).wait(30) for _ in range(RUN_COUNT)
    )
    print(f"runs by exit status: {dict(statuses)}")
    return [
        f"{count} of {RUN_COUNT} jobs ended with status {status}"
        for status, count in statuses.items()
        if status != 0
    ]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
