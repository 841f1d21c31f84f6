#!/usr/bin/python3
"""A21, Q9: a job that has dropped its privileges loses its service at a restart of the daemon.

The job connects and registers as root, and then calls setuid. The control keeps its uid.
"""

import signal
import subprocess
import sys

from support import require, run_reproduction, wait_until

JOB_SOURCE = """
import os, sys
import coflow

client = coflow.Client(sys.argv[1])
client.serve("search", lambda request: b"reply")
os.setuid(int(sys.argv[2]))
print("serving", flush=True)
sys.stdin.read()
"""


def run_scenario(cluster, is_control):
    cluster.directory.chmod(0o755)
    command = [
        sys.executable,
        "-c",
        JOB_SOURCE,
        cluster.get_socket_path(1),
        0 if is_control else 1001,
    ]
    job = cluster.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(job.stdout.readline(), "the job did not start")
    caller = cluster.connect_client(0)

    def count_replies():
        return caller.gather("search", [1], timeout=2).wait().reply_count

    require(count_replies(), "the service does not answer before the restart")
    cluster.stop_host(1, signal.SIGTERM)
    cluster.start_host(1)
    return (
        [] if wait_until(count_replies, 5, 0.1) else ["the service is gone 5 s after the restart"]
    )


run_reproduction(run_scenario, __doc__)
