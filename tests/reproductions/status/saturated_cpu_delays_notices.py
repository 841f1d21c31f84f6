#!/usr/bin/python3
"""B6: on a saturated CPU, some notices come after the deadline.

A job shares one CPU with 32 busy loops. It watches coflows with a timeout of 100 ms, whose only flow
is never sent. The control has no busy loop.
"""

import contextlib
import os
import subprocess
import time

from support import run_reproduction

TIMEOUT = 0.1
COFLOW_COUNT = 200
BUSY_LOOP_COUNT = 32
MIN_LATENESS = 0.01


def measure_lateness(client, coflow_id):
    """Returns None if the job could not start its watch in the first quarter of the timeout."""
    import coflow

    flows = [coflow.ExpectedFlow(0, 0, 1)]
    start_time = time.monotonic()
    spec = client.create_spec(coflow_id, flows, timeout=TIMEOUT)
    latest_deadline = time.monotonic() + TIMEOUT
    client.open(spec, flows)
    updates = client.watch(spec)
    if time.monotonic() > start_time + TIMEOUT / 4:
        return None
    next(update for update in updates if update.at_risk or update.status in ("demoted", "missed"))
    return time.monotonic() - latest_deadline


def run_scenario(context):
    cluster = context.create_cluster(range(3))
    cluster.start_cluster()
    with contextlib.ExitStack() as stack:
        if not context.is_control:
            os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
            for _ in range(BUSY_LOOP_COUNT):
                stack.callback(subprocess.Popen(["sh", "-c", "while :; do :; done"]).kill)
        client = cluster.connect_client(0)
        end_time = time.monotonic() + 60
        for coflow_id in range(COFLOW_COUNT):
            lateness = measure_lateness(client, coflow_id)
            if lateness is not None and lateness > MIN_LATENESS:
                return False, f"the notice of coflow {coflow_id} was {lateness * 1000:.0f} ms late"
            if time.monotonic() > end_time:
                break
    return True, "no notice was over 10 ms late"


run_reproduction(__doc__, run_scenario)
