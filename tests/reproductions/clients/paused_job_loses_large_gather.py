#!/usr/bin/python3
"""Q4, R1: a gather within the limits ends as node_lost if its job pauses; no node was lost.

39 shards reply with 8 MiB each, with a timeout of 50 s. The job is stopped for 8 s. The daemon
closes its connection at 256 MiB of unread replies. The control has 27 shards, which stay below that.
"""

import os
import signal
import subprocess
import sys
import time

from support import finish_process, require, run_reproduction

JOB_SOURCE = """
import sys
import coflow
shards = [1, 2, 3] * int(sys.argv[2])
gather = coflow.Client(sys.argv[1]).gather("blob", shards, timeout=50, zero_copy=True)
print("started", flush=True)
update = gather.wait()
print(update.status, update.miss_reason, update.reply_count)
"""


def run_scenario(cluster, is_control):
    (cluster.directory / "reply").write_bytes(os.urandom(8 << 20))
    for host in (1, 2, 3):
        service = cluster.start_cli(host, "serve", "blob", "--reply-file", "reply")
        require(service.stdout.readline(), "serve did not start")
    command = [
        sys.executable,
        "-c",
        JOB_SOURCE,
        cluster.get_socket_path(0),
        9 if is_control else 13,
    ]
    job = cluster.start_process(command, stdout=subprocess.PIPE, text=True)
    require(job.stdout.readline(), "the job did not start")
    job.send_signal(signal.SIGSTOP)
    time.sleep(8)
    job.send_signal(signal.SIGCONT)
    outcome = finish_process(job).stdout.strip()
    print(outcome)
    return [] if outcome.startswith("complete") else [f"status, reason and replies: {outcome}"]


run_reproduction(run_scenario, __doc__, host_count=4)
