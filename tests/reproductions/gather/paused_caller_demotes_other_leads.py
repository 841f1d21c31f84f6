#!/usr/bin/python3
"""B14: the replies for a suspended job get another lead's gathers demoted at an idle shard.

A job on host 0 starts 200 gathers with replies of 1 MB on links of 100 Mbps, and gets SIGSTOP. Its
lead stops granting at 64 MiB of unread replies. Host 2 then runs one gather at a time to the same
shard, which needs 0.7 s of its timeout of 5 s. The control kills the job instead.
"""

import os
import signal
import subprocess
import sys
import time

import support

REQUEST = support.make_request(size=1_000_000)
GATHER_COUNT = 10
JOB_SOURCE = f"""
import sys, support
client = support.import_coflow(sys.argv[1]).Client(sys.argv[2])
gathers = [client.gather(support.SERVICE, [1], {REQUEST!r}, timeout=35) for _ in range(200)]
gathers[0].wait()
print("started", flush=True)
for gather in gathers:
    gather.wait()
"""


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3, "link_mbps = 100") as cluster:
        cluster.start_server(1)
        client = cluster.connect(2)
        job = subprocess.Popen(
            [sys.executable, "-B", "-c", JOB_SOURCE]
            + [cluster.build_directory, cluster.get_socket_path(0)],
            cwd=os.path.dirname(os.path.abspath(__file__)),
            stdout=subprocess.PIPE,
        )
        cluster.processes.append(job)
        if not job.stdout.readline():
            raise support.SetupError("the job did not start")
        job.send_signal(signal.SIGKILL if arguments.control else signal.SIGSTOP)
        time.sleep(26)
        demoted_count = 0
        for _ in range(GATHER_COUNT):
            gather = client.gather(support.SERVICE, [1] * 8, REQUEST, timeout=5)
            demoted_count += "demoted" in [getattr(event, "status", "") for event in gather.watch()]
        return demoted_count > 0, f"{demoted_count} of {GATHER_COUNT} gathers were demoted"


support.run_reproduction(check_promise, __doc__)
