#!/usr/bin/python3
"""R5, B14: the replies for a paused caller still fill a shard's quota until their deadline (K962).

A job gets SIGSTOP during a gather of 40 replies of 8 MiB. Its lead grants nothing more, but answers
Pings and still needs the replies. So the idle shard refuses the replies for that user's other
leads. The control kills the job.
"""

import signal
import subprocess
import sys
import time

import support

LEAD, SHARD, OTHER_LEAD = 0, 1, 2
CALLER_SOURCE = f"""
import sys
sys.path.insert(0, sys.argv[1] + "/python")
import coflow
client = coflow.Client(sys.argv[2])
client.gather("{support.SERVICE}", [{SHARD}] * 40, sys.argv[3].encode(), timeout=60).wait()
"""


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3) as cluster:
        cluster.start_server(SHARD)
        command = [sys.executable, "-c", CALLER_SOURCE, cluster.build_directory]
        command += [cluster.get_socket_path(LEAD), support.make_request(size=8 << 20, delay=0.3)]
        job = subprocess.Popen(command)
        cluster.processes.append(job)
        support.wait_until(
            lambda: cluster.get_metrics(SHARD)["node"]["cached_reply_bytes"] > 0, 10, "the calls"
        )
        job.send_signal(signal.SIGKILL if arguments.control else signal.SIGSTOP)
        time.sleep(10)
        caller, request = cluster.connect(OTHER_LEAD), support.make_request(size=8 << 20)
        errors = []
        for _ in range(20):
            gather = caller.gather(support.SERVICE, [SHARD] * 2, request, timeout=5)
            errors += [reply.error for reply in gather if reply.error]
            time.sleep(0.1)
        return bool(errors), f"10 s later, {len(errors)} of 40 calls failed {errors[:1]}"


support.run_reproduction(check_promise, __doc__)
