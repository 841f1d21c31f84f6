#!/usr/bin/python3
"""B4, S3: acknowledged flows survive one lost disk, together with crashes of the other hosts.

In a cluster of two, host 1 is down and host 2 is added. Host 0 changes its witness set without any
vote of the old set, and a flow from host 2 completes. Host 0 then loses its disk and host 2 crashes.
Host 1 returns with the old set, and host 0 starts. Host 2 returns 3 s later with its disk intact.
With --control, host 1 is running when host 2 is added, and goes down afterwards.
"""

import os
import shutil
import time

from support import BackgroundCall, require, run_reproduction

OWNER, OLD_WITNESS, NEW_WITNESS = 0, 1, 2


def run_scenario(context):
    cluster = context.create_cluster(range(2))
    cluster.start_cluster()
    cluster.transfer_flow(1, OLD_WITNESS, OWNER, b"first")
    if not context.is_control:
        cluster.kill_host(OLD_WITNESS)
    cluster.set_membership(range(3))
    cluster.start_hosts([NEW_WITNESS])
    if context.is_control:
        cluster.wait_for_health()
        cluster.kill_host(OLD_WITNESS)
    time.sleep(38)  # Exceeds the default host_loss_timeout.
    payload = os.urandom(100_000)
    transfer = BackgroundCall(cluster.transfer_flow, 2, NEW_WITNESS, OWNER, payload)
    require(transfer.wait_for_end(40), "the Send did not end")
    print(f"Send of coflow 2: {transfer.describe_result()}")
    if transfer.error:
        return True, "nothing was acknowledged while host 1 was down"
    time.sleep(2)

    cluster.kill_host(OWNER)
    shutil.rmtree(cluster.get_data_directory(OWNER))
    cluster.kill_host(NEW_WITNESS)
    cluster.start_hosts([OLD_WITNESS, OWNER])
    time.sleep(3)
    cluster.start_hosts([NEW_WITNESS])
    time.sleep(15)
    cluster.wait_for_health()
    has_copy = bool(cluster.connect_client(NEW_WITNESS).find_coflows(coflow_id=2))
    print(f"the sender still has its copy: {has_copy}")
    read = BackgroundCall(cluster.connect_client(OWNER).read, transfer.result)
    read.wait_for_end(25)
    print(f"Read of coflow 2: {read.describe_result()}")
    if read.result and bytes(read.result.flows.get(0, b"")) == payload:
        return True, "the acknowledged flow is readable"
    return False, "an acknowledged, unreleased flow is lost after the loss of one disk"


run_reproduction(__doc__, run_scenario)
