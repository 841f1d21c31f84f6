#!/usr/bin/python3
"""S5: a damaged flow must be found although its host restarts more often than a pass takes.

A receiver has 160 MiB, so a pass takes 20 s after the pause of 30 s. One bit near the end is
flipped. The daemon runs four times for 44 s, enough to verify 448 MiB. --control does not restart.
"""

import time

import support
from support import MIB

RECEIVER, HOLDER = 0, 1
RUN_COUNT, RUN_SECONDS = 4, 44


def run_scenario(context):
    cluster = support.Cluster(context, 3)
    cluster.start_hosts()
    cluster.store_flows(HOLDER, RECEIVER, [support.generate_payload(1, 160 * MIB)])
    cluster.restart_host(RECEIVER)
    (blob_path,) = cluster.get_data_directory(RECEIVER).glob("blob-*")
    support.flip_bit(blob_path, 159 * MIB)
    start_time = time.monotonic()
    for _ in range(RUN_COUNT):
        if support.wait_until(lambda: "or damaged" in cluster.read_log(RECEIVER), RUN_SECONDS):
            support.log_step(f"found after {time.monotonic() - start_time:.0f} s")
            return []
        if not context.arguments.control:
            cluster.restart_host(RECEIVER)
    return [f"the damage was not found in {RUN_COUNT * RUN_SECONDS} s of uptime"]


support.run_scenario(run_scenario, __doc__)
