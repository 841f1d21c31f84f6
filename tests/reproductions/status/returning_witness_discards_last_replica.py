#!/usr/bin/python3
"""S10, B4: manifests survive disk losses that are more than host_loss_timeout apart.

  1. Host 3 is down for a moment, so hosts 0, 1 and 2 commit a flow from host 5 to host 0.
  2. Hosts 0 and 2 crash, and host 1 loses its disk. A deputy replaces host 2 as a witness.
  3. Host 2 returns with its replica, and every gauge is 0 on the running hosts.
  4. A minute after the first disk loss, host 0 returns with an empty disk.
With --control, host 2 does not crash.
"""

import os
import shutil
import time

from support import BackgroundCall, run_reproduction, wait_until

OWNER, SENDER = 0, 5


def run_scenario(context):
    cluster = context.create_cluster(range(6))
    cluster.start_cluster()
    cluster.transfer_flow(1, SENDER, OWNER, b"first")
    time.sleep(2)
    cluster.kill_host(3)
    payload = os.urandom(100_000)
    spec = cluster.transfer_flow(2, SENDER, OWNER, payload)
    time.sleep(2)

    for host_id in (OWNER, 1) if context.is_control else (OWNER, 1, 2):
        cluster.kill_host(host_id)
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.start_hosts([1, 3])
    time.sleep(25)
    if not context.is_control:
        cluster.start_hosts([2])
    time.sleep(40)

    def are_running_hosts_healthy():
        gauge_names = ("unrepaired_flows", "lagging_witnesses", "catching_up")
        metrics = [cluster.get_metrics(host_id) for host_id in cluster.processes]
        return not any(values[name] for values in metrics for name in gauge_names)

    wait_until(are_running_hosts_healthy, 20, "the gauges of O5 are 0 on each running host")
    shutil.rmtree(cluster.get_data_directory(OWNER))
    cluster.start_hosts([OWNER])
    cluster.wait_for_health()
    read = BackgroundCall(cluster.connect_client(OWNER).read, spec)
    read.wait_for_end(25)
    print(f"Read of coflow 2: {read.describe_result()}")
    if read.result and bytes(read.result.flows.get(0, b"")) == payload:
        return True, "the acknowledged flow is readable"
    return False, "an acknowledged flow is lost after two disk losses that were 65 s apart"


run_reproduction(__doc__, run_scenario)
