#!/usr/bin/python3
"""S9, O15, O5: a release that has returned survives an old disk.

A flow is released, and its facts are erased after retry_period. Three hosts are added and become the
receiver's witnesses. Once every gauge is 0, all daemons stop with SIGTERM. They start again, the
receiver from a backup that precedes the release. With --control, they stop 10 s later.
"""

import shutil
import signal
import time

from support import BackgroundCall, run_reproduction

SENDER, OWNER = 1, 3
ERASURE_SECONDS = 68  # The coflow's timeout, the default retry_period, and a margin.


def run_scenario(context):
    cluster = context.create_cluster(range(4))
    cluster.start_cluster()
    cluster.transfer_flow(1, SENDER, OWNER, b"never released")
    released_spec = cluster.transfer_flow(2, SENDER, OWNER, b"released later")
    data_directory, backup_directory = cluster.get_data_directory(OWNER), cluster.directory / "old"
    cluster.kill_host(OWNER, signal.SIGTERM)
    shutil.copytree(data_directory, backup_directory)
    cluster.start_hosts([OWNER])
    cluster.connect_client(OWNER).release(released_spec)
    time.sleep(ERASURE_SECONDS)

    cluster.set_membership(range(7))
    cluster.start_hosts([4, 5, 6])
    time.sleep(11 if context.is_control else 1)
    cluster.wait_for_health()
    for host_id in cluster.host_ids:
        cluster.kill_host(host_id, signal.SIGTERM)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    cluster.start_cluster()
    read = BackgroundCall(cluster.connect_client(OWNER).read, released_spec)
    read.wait_for_end(25)
    print(f"Read of the released flow: {read.describe_result()}")
    if read.result and read.result.flows:
        return False, f"the released flow is delivered again: {bytes(read.result.flows[0])}"
    return True, "the release survived the old disk"


run_reproduction(__doc__, run_scenario)
