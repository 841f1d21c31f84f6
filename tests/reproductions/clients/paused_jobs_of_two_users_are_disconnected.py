#!/usr/bin/python3
"""Q4, R1: a paused job within its user's limit is disconnected because another user's job pauses.

Two users each run one job with a gather of nine replies of 8 MiB, which is 72 of the 96 MiB that a
user may leave unread. Both jobs are stopped for 8 s. In the control, only the first is stopped.
"""

import os
import signal
import subprocess
import sys
import time

from support import finish_process, require, run_reproduction

SERVER_SOURCE = """
import sys, time
import coflow
client = coflow.Client(sys.argv[1])
reply = bytes(8 << 20)
client.serve("blob", lambda request: time.sleep(0.3) or reply, allow_all_users=True)
print("registered", flush=True)
time.sleep(120)
"""
JOB_SOURCE = """
import os, sys
import coflow
os.setuid(int(sys.argv[2]))
client = coflow.Client(sys.argv[1])
gather = client.gather("blob", [1, 2, 3] * 3, timeout=50, service_owner_uid=0, zero_copy=True)
print("started", flush=True)
update = gather.wait()
print(update.status, update.miss_reason, update.reply_count)
"""


def run_scenario(cluster, is_control):
    os.chmod(cluster.directory, 0o755)
    for host in (1, 2, 3):
        command = [sys.executable, "-c", SERVER_SOURCE, cluster.get_socket_path(host)]
        server = cluster.start_process(command, stdout=subprocess.PIPE)
        require(server.stdout.readline(), "a server did not start")
    jobs = {}
    for uid in (1001, 1002):
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_socket_path(0), uid]
        jobs[uid] = cluster.start_process(command, stdout=subprocess.PIPE, text=True)
        require(jobs[uid].stdout.readline(), "a job did not start")
        if uid == 1001 or not is_control:
            jobs[uid].send_signal(signal.SIGSTOP)
    time.sleep(8)
    for job in jobs.values():
        job.send_signal(signal.SIGCONT)
    outcomes = {uid: finish_process(job).stdout.strip() for uid, job in jobs.items()}
    log_lines = (cluster.directory / "host0.log").read_text().splitlines()
    print(outcomes, *(line for line in log_lines if "closed a connection" in line), sep="\n")
    return [
        f"status, reason and replies of uid {uid}: {outcome}"
        for uid, outcome in outcomes.items()
        if not outcome.startswith("complete")
    ]


run_reproduction(run_scenario, __doc__, host_count=4)
