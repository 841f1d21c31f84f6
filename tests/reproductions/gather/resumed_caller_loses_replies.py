#!/usr/bin/python3
"""R5, B14: a shard evicts the unsent replies of a caller that has resumed (caused by K962).

A job is paused until its lead reports that, and then resumes and reads. The shard is not told.
A second later it evicts the job's replies for calls that have an idle second replica. The handlers
run again and end after the deadline. The control sends those calls only to the second replica.
"""

import signal
import subprocess
import sys
import time

import support

LEAD, SHARD, REPLICA, OTHER_LEAD = range(4)
SHARD_COUNT = 24
REPLY_SIZE = 8_000_000
CALLER_SOURCE = f"""
import sys
sys.path.insert(0, sys.argv[1] + "/python")
import coflow
client = coflow.Client(sys.argv[2])
shards, request = [{SHARD}] * {SHARD_COUNT}, sys.argv[3].encode()
gather = client.gather("{support.SERVICE}", shards, request, timeout=34, coflow_id=1)
filler = client.gather("{support.SERVICE}", [{REPLICA}] * 10, sys.argv[4].encode(), timeout=30)
print("started", flush=True)
print(gather.wait().status.value)
"""


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 4, "link_mbps = 200") as cluster:
        for host in (SHARD, REPLICA):
            cluster.start_server(host, thread_count=48)
        other_caller = cluster.connect(OTHER_LEAD)
        # A lead skips the replicas that it does not know.
        request = support.make_request()
        other_caller.gather(support.SERVICE, [SHARD, REPLICA], request, timeout=5).wait()
        command = [sys.executable, "-c", CALLER_SOURCE, cluster.build_directory]
        command += [cluster.get_socket_path(LEAD)]
        command += [support.make_request(size=REPLY_SIZE, delay=delay) for delay in (12, 0.5)]
        job = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        cluster.processes.append(job)
        job.stdout.readline()
        time.sleep(0.2)
        job.send_signal(signal.SIGSTOP)
        support.wait_until(
            lambda: cluster.get_metrics(SHARD)["node"]["cached_reply_bytes"]
            >= SHARD_COUNT * REPLY_SIZE,
            20,
            "the replies",
            0.1,
        )
        time.sleep(4.3)
        job.send_signal(signal.SIGCONT)
        time.sleep(1)
        replicas = [REPLICA] if arguments.control else [SHARD, REPLICA]
        request = support.make_request(size=REPLY_SIZE, delay=0.1)
        gathers = [  # The replicas take turns.
            other_caller.gather(support.SERVICE, [replicas] * 6, request, timeout=20)
            for _ in range(4)
        ]
        statuses = [gather.wait().status.value for gather in gathers]
        status = job.stdout.readline().strip()
        run_count = len(cluster.read_handler_runs(coflow_id=1))
        return run_count > SHARD_COUNT, (
            f"the resumed gather is {status} and ran {run_count} handlers for {SHARD_COUNT} "
            f"shards; the others are {statuses}"
        )


support.run_reproduction(check_promise, __doc__)
