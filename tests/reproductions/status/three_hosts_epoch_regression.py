#!/usr/bin/python3
"""B4, S3, S13: acknowledged flows survive one lost disk, together with crashes of the other hosts.

In a cluster of three, one witness suffices for an election, so two elections need not intersect.
  1. Host 2 is down. Host 0 is paused for 15 s, so host 1 becomes its deputy. Host 0 is then elected
     again, and gives host 1 a watermark in the new epoch.
  2. Host 0 loses its disk, host 1 crashes, and host 2 returns. Host 2 alone elects host 0, in a
     lower epoch. A new coflow from host 2 to host 0 completes, and its Send succeeds.
  3. Host 0 restarts with SIGTERM, and host 1 returns with its disk intact.
The only disk loss precedes the coflow. With --control, host 0 is not paused in step 1.
"""

import os
import shutil
import signal
import time

from support import BackgroundCall, require, run_reproduction

OWNER, FIRST_WITNESS, SECOND_WITNESS = 0, 1, 2
PAUSE_SECONDS = 15


def transfer_flow(cluster, coflow_id, sender_id, payload):
    """Returns the spec of a coflow with one flow to OWNER, and the finished call of its Send."""
    import coflow

    owner, sender = cluster.connect_client(OWNER), cluster.connect_client(sender_id)
    flows = [coflow.ExpectedFlow(0, OWNER, sender_id)]
    spec = owner.create_spec(coflow_id, flows, timeout=5)
    opening = BackgroundCall(owner.open, spec, flows)
    opening.wait_for_end(20)
    send = BackgroundCall(sender.send(spec, 0, payload, OWNER).wait)
    require(send.wait_for_end(30), f"the Send of coflow {coflow_id} did not end")
    return spec, send


def run_scenario(context):
    cluster = context.create_cluster(range(3))
    cluster.start_cluster()
    _, send = transfer_flow(cluster, 1, FIRST_WITNESS, b"first")
    require(send.error is None, f"coflow 1: {send.describe_result()}")

    cluster.kill_host(SECOND_WITNESS)
    if not context.is_control:
        cluster.processes[OWNER].send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    cluster.processes[OWNER].send_signal(signal.SIGCONT)
    _, send = transfer_flow(cluster, 2, FIRST_WITNESS, b"second")
    print(f"Send of coflow 2: {send.describe_result()}")
    time.sleep(9)  # A witness syncs its watermark within 8 s.

    cluster.kill_host(OWNER)
    shutil.rmtree(cluster.get_data_directory(OWNER))
    cluster.kill_host(FIRST_WITNESS)
    cluster.start_hosts([SECOND_WITNESS, OWNER])
    payload = os.urandom(100_000)
    spec, send = transfer_flow(cluster, 3, SECOND_WITNESS, payload)
    print(f"Send of coflow 3: {send.describe_result()}")
    if send.error:
        return True, "nothing was acknowledged while host 1 was down"
    result = cluster.connect_client(OWNER).read(spec)
    require(bytes(result.flows[0]) == payload, "the first Read returned other bytes")
    print(f"first Read of coflow 3: {result.status.value}, with the sent bytes")
    time.sleep(2)

    cluster.kill_host(OWNER, signal.SIGTERM)
    cluster.start_hosts([OWNER, FIRST_WITNESS])
    cluster.wait_for_catch_up(cluster.host_ids)
    time.sleep(context.options.settle_seconds)
    for host_id in cluster.host_ids:
        metrics = cluster.get_metrics(host_id)
        names = (
            "unrepaired_flows",
            "lagging_witnesses",
            "flows_lost",
            "stored_bytes",
            "held_copies",
        )
        print(f"host {host_id}:", ", ".join(f"{name}={metrics[name]}" for name in names))
    owner = cluster.connect_client(OWNER)
    status = BackgroundCall(owner.get_status, spec)
    read = BackgroundCall(owner.read, spec)
    for name, call in (("GetStatus", status), ("Read", read)):
        call.wait_for_end(20)
        print(f"{name} of coflow 3: {call.describe_result()}")
    if read.result and bytes(read.result.flows.get(0, b"")) == payload:
        return True, "the acknowledged flow is readable"
    return False, "an acknowledged, unreleased flow is lost, although no disk failed after its Send"


def add_arguments(parser):
    parser.add_argument("--settle-seconds", type=float, default=15)


run_reproduction(__doc__, run_scenario, add_arguments)
