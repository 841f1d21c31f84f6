#!/usr/bin/python3
"""B8: a receiver that lacks CPU time keeps its sender at the normal priority for over 200 ms.

The lead of a pending bulk coflow restarts, and resumes it as demoted. One receiver runs at nice 19 on
a CPU that a busy loop also uses. The script captures the DSCP of payload datagrams. The control has
no busy loop.
"""

import os
import subprocess
import time

from support import DSCP_BULK, DSCP_DEMOTED, PayloadCapture, require, run_reproduction

LEAD, FAST_RECEIVER, SLOW_RECEIVER, IDLE_RECEIVER, FIRST_SENDER, SECOND_SENDER = range(6)
TRIAL_COUNT = 12
MAX_SPLIT_SECONDS = 0.2


def measure_split(context, cluster, coflow_id, cpu):
    import coflow

    lead, first, second = map(cluster.connect_client, (LEAD, FIRST_SENDER, SECOND_SENDER))
    flows = [
        coflow.ExpectedFlow(0, FAST_RECEIVER, FIRST_SENDER),
        coflow.ExpectedFlow(1, SLOW_RECEIVER, SECOND_SENDER),
        coflow.ExpectedFlow(2, IDLE_RECEIVER, FIRST_SENDER),
    ]
    spec = lead.create_spec(coflow_id, flows, timeout=120)
    lead.open(spec, flows)
    payload = bytes(24 << 20)
    sends = [first.send(spec, 0, payload, FAST_RECEIVER)]
    sends.append(second.send(spec, 1, payload, SLOW_RECEIVER))
    time.sleep(0.5)
    capture = PayloadCapture()
    script = "exec sleep 10" if context.is_control else "while :; do :; done"
    busy_loop = subprocess.Popen(["taskset", "-c", str(cpu), "sh", "-c", script])
    try:
        cluster.kill_host(LEAD)
        cluster.start_hosts([LEAD])
        start_time = time.monotonic()
        time.sleep(2.5)
    finally:
        busy_loop.kill()
        busy_loop.wait()
        capture.close()
    lead.cancel(spec)
    demoted_times = [packet[0] for packet in capture.packets if packet[3] == DSCP_DEMOTED]
    bulk_times = [packet[0] for packet in capture.packets if packet[3] == DSCP_BULK]
    require(demoted_times, "no sender sent demoted payload")
    return max(max(bulk_times, default=0) - max(start_time, min(demoted_times)), 0)


def run_scenario(context):
    cluster = context.create_cluster(range(6), ["link_mbps = 20"])
    cluster.start_cluster()
    cpu = max(os.sched_getaffinity(0))
    if not context.is_control:
        for thread_id in map(int, os.listdir(f"/proc/{cluster.processes[SLOW_RECEIVER].pid}/task")):
            os.sched_setaffinity(thread_id, {cpu})
            os.setpriority(os.PRIO_PROCESS, thread_id, 19)
    for trial in range(TRIAL_COUNT):
        split = measure_split(context, cluster, trial, cpu)
        if split > MAX_SPLIT_SECONDS:
            return False, f"in trial {trial}, the senders used two DSCPs for {split * 1000:.0f} ms"
    return True, f"no split exceeded 200 ms in {TRIAL_COUNT} trials"


run_reproduction(__doc__, run_scenario)
