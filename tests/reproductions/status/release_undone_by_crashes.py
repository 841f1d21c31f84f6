#!/usr/bin/python3
"""S9, B3: a release that has returned is never undone. No disk is lost or restored.

In a cluster of three, a restarted host commits with one witness, but has no watermark until it has
read both. An erasure in that time leaves no trace.
  1. Host 2 is down, and host 0 restarts. A flow from host 1 to host 0 completes.
  2. Host 1 crashes. Host 2 returns 15 s later. The job reads and releases the flow.
  3. After retry_period, host 0 restarts and host 1 returns.
With --control, host 0 does not restart in step 1.
"""

import signal
import time

from support import BackgroundCall, require, run_reproduction

OWNER, SENDER, OTHER_WITNESS = 0, 1, 2
ERASURE_SECONDS = 64  # The default retry_period and a margin.


def run_scenario(context):
    cluster = context.create_cluster(range(3))
    cluster.start_cluster()
    cluster.kill_host(OTHER_WITNESS)
    if not context.is_control:
        cluster.kill_host(OWNER, signal.SIGTERM)
        cluster.start_hosts([OWNER])
    transfer = BackgroundCall(cluster.transfer_flow, 1, SENDER, OWNER, b"released later")
    require(transfer.wait_for_end(40), "the Send did not end")
    if transfer.error:
        return True, f"nothing was acknowledged while host 2 was down: {transfer.describe_result()}"
    spec = transfer.result
    time.sleep(2)

    cluster.kill_host(SENDER)
    time.sleep(15)
    cluster.start_hosts([OTHER_WITNESS])
    owner = cluster.connect_client(OWNER)
    require(owner.read(spec).flows, "the first Read returned no flow")
    release = BackgroundCall(owner.release, spec)
    require(release.wait_for_end(20), "the Release did not end")
    print(f"Release: {release.describe_result()}")
    if release.error:
        return True, "no release was acknowledged"
    time.sleep(ERASURE_SECONDS)

    cluster.kill_host(OWNER, signal.SIGTERM)
    cluster.start_hosts([OWNER, SENDER])
    cluster.wait_for_catch_up(cluster.host_ids)
    read = BackgroundCall(cluster.connect_client(OWNER).read, spec)
    read.wait_for_end(20)
    print(f"Read of the released flow: {read.describe_result()}")
    if read.result and read.result.flows:
        return False, f"the released flow is delivered again: {bytes(read.result.flows[0])}"
    return True, "the release survived the restarts"


run_reproduction(__doc__, run_scenario)
