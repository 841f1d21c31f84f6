#!/usr/bin/python3
"""R9: while one user starts 40,000 small bulk coflows, another user's gathers miss.

There is no fault, every setting is the default, and the count is a fifth of max_coflow_count. Each
coflow has two flows of 1 KB. The control sleeps for 0.4 ms after each coflow.
"""

import collections
import multiprocessing
import os
import time

import support

OTHER_UID = 12345
COFLOW_COUNT = 40_000


def start_coflows(cluster, interval):
    lead, sender, handles = cluster.connect(0), cluster.connect(1), []
    for coflow_id in range(COFLOW_COUNT):
        spec = lead.create_spec(coflow_id, [0, 1], timeout=600)
        handles.append(lead.open_and_watch(spec, [0, 1]))
        handles += [sender.send(spec, flow_id, bytes(1000)) for flow_id in (0, 1)]
        time.sleep(interval)
    time.sleep(60)


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 5) as cluster:
        job = multiprocessing.get_context("fork").Process(
            target=start_coflows, args=(cluster, 0.0004 if arguments.control else 0), daemon=True
        )
        job.start()
        os.chmod(cluster.directory, 0o755)
        os.seteuid(OTHER_UID)
        try:
            other_caller, other_server = cluster.connect(0), cluster.connect(4)
        finally:
            os.seteuid(0)
        other_server.serve("other", lambda request: bytes(100_000))
        end_time, reasons = time.monotonic() + 12, collections.Counter()
        while time.monotonic() < end_time:
            reasons[str(other_caller.gather("other", [4], timeout=0.1).wait().miss_reason)] += 1
            time.sleep(0.05)
        job.kill()
        long_count = sum(cluster.get_metrics(0)["iteration_cpu_seconds"]["counts"][-3:])
        return reasons.total() - reasons["none"] > 10, (
            f"the miss reasons of the gathers of uid {OTHER_UID} were {dict(reasons)}; "
            f"{long_count} iterations of the lead's event loop took over 50 ms of CPU time"
        )


support.run_reproduction(check_promise, __doc__)
