#!/usr/bin/python3
"""G6, R5: a shard evicts only sent replies, so a call that it has accepted keeps its reply.

A job is paused during a gather of 20 replies of 8 MB, and resumes 10 s later. Meanwhile another lead
requests 30 such replies. No handler of the first gather may run twice. --control omits that lead.
"""

import signal
import subprocess
import sys
import time

import support

LEAD, SHARD, OTHER_LEAD = 0, 1, 2
SHARD_COUNT, REPLY_SIZE = 20, 8_000_000
CALLER_SOURCE = f"""
import sys
sys.path.insert(0, sys.argv[1] + "/python")
import coflow
client = coflow.Client(sys.argv[2])
shards, request = [{SHARD}] * {SHARD_COUNT}, sys.argv[3].encode()
gather = client.gather("{support.SERVICE}", shards, request, timeout=60, coflow_id=1)
print(gather.wait().status.value)
"""


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3) as cluster:
        cluster.start_server(SHARD, thread_count=48)
        request = support.make_request(size=REPLY_SIZE, delay=0.5)
        command = [sys.executable, "-c", CALLER_SOURCE, cluster.build_directory]
        command += [cluster.get_socket_path(LEAD), request]
        job = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        cluster.processes.append(job)
        support.wait_until(
            lambda: cluster.get_metrics(SHARD)["node"]["cached_reply_bytes"] > 0, 10, "the calls"
        )
        job.send_signal(signal.SIGSTOP)
        time.sleep(10)
        if not arguments.control:
            caller = cluster.connect(OTHER_LEAD)
            caller.gather(support.SERVICE, [SHARD] * 30, request, timeout=20).wait()
        job.send_signal(signal.SIGCONT)
        status = job.stdout.readline().strip()
        run_count = len(cluster.read_handler_runs(coflow_id=1))
        return status != "complete" or run_count > SHARD_COUNT, (
            f"the resumed gather is {status}, and ran {run_count} handlers for {SHARD_COUNT} shards"
        )


support.run_reproduction(check_promise, __doc__)
