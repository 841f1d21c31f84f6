#!/usr/bin/python3
"""B4, S3, S10: acknowledged flows survive the loss of one disk, together with partitions.

The cluster has six hosts, and host 0 is the receiver.
  1. Hosts 2 and 3 are isolated, so the witnesses of host 0 become hosts 1, 4 and 5.
  2. Host 0 is paused for 13 s, so host 1 becomes its deputy and catches up.
  3. Host 1 is isolated, and host 0 continues. Coflows to it complete, and each Send succeeds.
  4. Host 0 loses its disk. The network heals 7.5 s later, and then host 0 starts again.
Host 1 still counts as caught up, and moves the witness set back before it has read the new facts.
With --control, host 0 is not paused.
"""

import shutil
import signal
import time

from support import BackgroundCall, run_reproduction, wait_until

OWNER, DEPUTY, OTHER_WITNESSES, SENDER = 0, 1, (2, 3), 5
FLOWS_PER_COFLOW = 400


def add_arguments(parser):
    parser.add_argument("--coflow-count", type=int, default=50)
    parser.add_argument("--heal-delay", type=float, default=7.5, help="seconds after the disk loss")


def make_payload(coflow_id, flow_id):
    return f"flow {flow_id} of coflow {coflow_id}".encode()


def print_fact_counts(cluster, label):
    counts = {host_id: cluster.get_metrics(host_id)["witness_facts"] for host_id in range(1, 6)}
    print(f"witness_facts by host, {label}: {counts}")


def run_scenario(context):
    cluster = context.create_cluster(range(6))
    cluster.start_cluster()
    cluster.transfer_flow(0, SENDER, OWNER, b"first")
    time.sleep(1)
    cluster.partition_hosts(OTHER_WITNESSES, cluster.host_ids)
    wait_until(
        lambda: all(cluster.get_metrics(host_id)["witness_facts"] for host_id in (4, 5)),
        40,
        "hosts 4 and 5 are witnesses",
    )
    time.sleep(1)
    if not context.is_control:
        cluster.processes[OWNER].send_signal(signal.SIGSTOP)
    time.sleep(13)
    cluster.isolate_host(DEPUTY)
    cluster.processes[OWNER].send_signal(signal.SIGCONT)

    owner, sender = cluster.connect_client(OWNER), cluster.connect_client(SENDER)
    flow_ids = range(FLOWS_PER_COFLOW)
    specs = []
    for coflow_id in range(1, context.options.coflow_count + 1):
        specs.append(owner.create_spec(coflow_id, flow_ids, timeout=10))
        owner.open(specs[-1], flow_ids)
        for handle in [sender.send(specs[-1], i, make_payload(coflow_id, i)) for i in flow_ids]:
            handle.wait(20)
    print(f"{len(specs) * FLOWS_PER_COFLOW} Sends succeeded")
    print(f"second copies on host {SENDER}: {cluster.get_metrics(SENDER)['held_copies']}")

    cluster.kill_host(OWNER)
    loss_time = time.monotonic()
    shutil.rmtree(cluster.get_data_directory(OWNER))
    time.sleep(max(0, loss_time + context.options.heal_delay - time.monotonic()))
    print_fact_counts(cluster, "before the heal")
    cluster.heal_partitions()
    time.sleep(3)
    print_fact_counts(cluster, "3 s later")
    cluster.start_hosts([OWNER])
    cluster.wait_for_health()
    time.sleep(15)
    print(f"second copies on host {SENDER}: {cluster.get_metrics(SENDER)['held_copies']}")

    owner = cluster.connect_client(OWNER)
    lost_count = 0
    end_time = time.monotonic() + 40
    for spec, read in [(spec, BackgroundCall(owner.read, spec)) for spec in specs]:
        read.wait_for_end(end_time - time.monotonic())
        flows = read.result.flows if read.result else {}
        if any(bytes(flows.get(i, b"")) != make_payload(spec.id, i) for i in flow_ids):
            if lost_count == 0:
                print(f"Read of coflow {spec.id}: {read.describe_result()}")
            lost_count += 1
    return lost_count == 0, (
        f"{lost_count} of {len(specs)} acknowledged coflows are lost after the loss of one disk"
    )


run_reproduction(__doc__, run_scenario, add_arguments)
