#!/usr/bin/python3
"""S5, R6, O18: after the repair of one damaged flow, its receiver must keep working.

One bit of a 2 KB flow flips in the receiver's log, and the daemon restarts. A Read repairs the flow,
which stays unreleased. For 130 s eight jobs then complete and release small coflows there, and each
must complete. --control flips no bit.
"""

import collections
import concurrent.futures
import random
import time

import support
from support import KIB, log_step

RECEIVER, SENDER = 0, 1


def run_scenario(context):
    cluster = support.Cluster(context, 4)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 2000)]
    spec = cluster.store_flows(SENDER, RECEIVER, payloads)
    cluster.require_health()
    cluster.kill_host(RECEIVER)
    (entry,) = [
        entry
        for path in support.list_segments(cluster.get_data_directory(RECEIVER))
        for entry in support.list_payload_entries(path)
        if entry.payload_size == 2000
    ][-1:]
    if not context.arguments.control:
        support.flip_bit(entry.path, entry.payload_offset + 100)
    cluster.start_host(RECEIVER)
    if failure := cluster.check_read(RECEIVER, spec, payloads):
        raise support.SetupError(f"the flow was not repaired: {failure}")
    cluster.require_health()

    errors = collections.Counter()
    start_time = time.monotonic()

    def run_job():
        with cluster.connect_client(RECEIVER) as client:
            while time.monotonic() < start_time + 130:
                try:
                    client.release(cluster.store_flows(SENDER, RECEIVER, [bytes(KIB)], timeout=5))
                except context.coflow.CoflowError as error:
                    errors[
                        f"second {time.monotonic() - start_time:.0f}: {type(error).__name__}"
                    ] += 1
                time.sleep(random.uniform(0.2, 0.6))

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        for job in [pool.submit(run_job) for _ in range(8)]:
            job.result()
    segments = support.list_segments(cluster.get_data_directory(RECEIVER))
    log_step(
        f"{len(segments)} segments; metrics: {cluster.get_metrics(RECEIVER)['write_error_count']}"
    )
    return [f"{count} coflows failed in {text}" for text, count in errors.items()]


support.run_scenario(run_scenario, __doc__)
