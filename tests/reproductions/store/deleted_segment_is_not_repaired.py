#!/usr/bin/python3
"""S5, S8: flows in a deleted log segment must be rebuilt, and never be reported as `not_found`.

Host 1 sends flows of 200 KiB to host 0. With --role holder, the segments that hold them are deleted
on host 1. After 75 s (two passes of the scrubber), once the gauges of O5 are 0, host 1 is restarted,
host 0's disk is replaced, and the flows are read.
With --role receiver, host 0 restarts (which empties its payload cache), the segments are deleted
there, and the flows are read. --control truncates the segments instead of deleting them.
"""

import os
import time

import support
from support import KIB, log_step

FLOW_SIZE = 200 * KIB


def add_arguments(parser):
    parser.add_argument("--role", default="holder", choices=["holder", "receiver"])


def run_scenario(context):
    cluster = support.Cluster(context, 6)
    cluster.start_hosts()
    payloads = [support.generate_payload(n, FLOW_SIZE) for n in range(3)]
    spec = cluster.store_flows(1, 0, payloads)
    host = 1 if context.arguments.role == "holder" else 0
    time.sleep(3)
    if host == 0:
        cluster.restart_host(0)
    time.sleep(8)
    cluster.require_health()
    for path in support.list_segments(cluster.get_data_directory(host)):
        if any(entry.payload_size == FLOW_SIZE for entry in support.list_payload_entries(path)):
            os.truncate(path, 0) if context.arguments.control else path.unlink()
            log_step(f"{'truncated' if context.arguments.control else 'deleted'} {path.name}")

    if host == 0:
        failure = cluster.check_read(0, spec, payloads)
        log_step(f"Read: {failure or 'correct'}")
        return [f"Read of unreleased flows: {failure}"] if "NotFound" in (failure or "") else []

    def count_rebuilt_copies():
        return sum(cluster.get_metrics(other)["copies_rebuilt"] for other in range(2, 6))

    support.wait_until(lambda: count_rebuilt_copies() >= len(payloads), 75, 1)
    cluster.wait_for_health(3)
    gauges = cluster.get_health_gauges()
    log_step(f"{count_rebuilt_copies()} copies rebuilt on other hosts; gauges: {gauges}")
    if any(gauges.values()):
        cluster.replace_disk(1)
        cluster.require_health()
    cluster.kill_host(1)
    cluster.replace_disk(0)
    try:
        cluster.start_host(1)
    except support.SetupError:
        cluster.replace_disk(1)  # The start refuses a log with a missing segment.
    cluster.wait_for_health(15)
    failure = cluster.check_read(0, spec, payloads)
    return [f"gauges were {gauges}; Read: {failure}"] if failure else []


support.run_scenario(run_scenario, __doc__, add_arguments)
