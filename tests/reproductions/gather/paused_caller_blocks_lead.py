#!/usr/bin/python3
"""R8, R9: one suspended job stops the gathers of every other user of its host.

A job starts 600 gathers with replies of 300 KB and gets SIGSTOP. At 64 MiB of unread replies the
lead pauses its other gathers, which stay in the ingress port's plan. The port is then idle, but the
lead sends no request for another user's gathers to an idle host. Every setting is the default. The
control does not suspend the job.
"""

import os
import signal
import subprocess
import sys
import time

import support

GATHER_COUNT = 600
REPLY_SIZE = 300_000
PROBE_COUNT = 10
OTHER_UID = 12345
JOB_SOURCE = f"""
import sys, time, support
client = support.import_coflow(sys.argv[1]).Client(sys.argv[2])
request = support.make_request(size={REPLY_SIZE}, delay=1)
gathers = [client.gather(support.SERVICE, [1 + index % 2], request, timeout=60)
           for index in range({GATHER_COUNT})]
time.sleep(0.3)
print("started", flush=True)
for gather in gathers:
    gather.wait()
"""


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 4) as cluster:
        for host in (1, 2):
            cluster.start_server(host, thread_count=GATHER_COUNT // 2)
        cluster.start_server(3)
        os.chmod(cluster.directory, 0o755)
        os.seteuid(OTHER_UID)
        try:
            other_client = cluster.connect(0)
        finally:
            os.seteuid(0)
        job = subprocess.Popen(
            [sys.executable, "-B", "-c", JOB_SOURCE]
            + [cluster.build_directory, cluster.get_socket_path(0)],
            cwd=os.path.dirname(os.path.abspath(__file__)),
            stdout=subprocess.PIPE,
        )
        cluster.processes.append(job)
        if not job.stdout.readline():
            raise support.SetupError("the job did not start")
        if not arguments.control:
            job.send_signal(signal.SIGSTOP)
        time.sleep(10)
        updates = [
            other_client.gather(
                support.SERVICE, [3], support.make_request(), timeout=1, service_owner_uid=0
            ).wait()
            for _ in range(PROBE_COUNT)
        ]
        call_count = cluster.get_metrics(3)["node"]["calls_started"]
        reasons = [str(update.miss_reason) for update in updates if update.status != "complete"]
        return len(reasons) > PROBE_COUNT // 2, (
            f"{len(reasons)} of {PROBE_COUNT} gathers of another user to idle host 3 missed "
            f"{sorted(set(reasons))}; {call_count} calls reached it"
        )


support.run_reproduction(check_promise, __doc__)
