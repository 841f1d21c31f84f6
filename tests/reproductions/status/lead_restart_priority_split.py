#!/usr/bin/python3
"""B8, B12, S16: all live senders use one DSCP within 200 ms of the last heal.

A pending bulk coflow has three receivers, of which one has not been sent anything yet. Its lead
restarts while it is partitioned from one receiver, and resumes the coflow as demoted. The script
captures the DSCP of payload datagrams after the partition heals. With --control, the lead restarts
after the heal.
"""

import os
import random
import time

from support import DSCP_BULK, DSCP_DEMOTED, PayloadCapture, require, run_reproduction

# FAR_RECEIVER is not among the seven nearest hosts of the lead, nor the reverse.
HOST_COUNT, LEAD, NEAR_RECEIVER, IDLE_RECEIVER, FAR_RECEIVER = 18, 0, 4, 5, 9
NEAR_SENDER, FAR_SENDER = 6, 7
MAX_SPLIT_SECONDS = 0.2


def add_arguments(parser):
    parser.add_argument("--trial-count", type=int, default=16)


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(HOST_COUNT), ["link_mbps = 20"])
    cluster.start_cluster()
    lead, near_sender, far_sender = map(cluster.connect_client, (LEAD, NEAR_SENDER, FAR_SENDER))
    payload = os.urandom(1 << 20) * 24
    flows = [
        coflow.ExpectedFlow(0, NEAR_RECEIVER, NEAR_SENDER),
        coflow.ExpectedFlow(1, FAR_RECEIVER, FAR_SENDER),
        coflow.ExpectedFlow(2, IDLE_RECEIVER, NEAR_SENDER),
    ]
    capture = PayloadCapture()
    splits = []
    for trial in range(context.options.trial_count):
        spec = lead.create_spec(trial, flows, timeout=120)
        lead.open(spec, flows)
        handles = [
            near_sender.send(spec, 0, payload, NEAR_RECEIVER),
            far_sender.send(spec, 1, payload, FAR_RECEIVER),
        ]
        time.sleep(0.5)
        cluster.partition_hosts([LEAD], [FAR_RECEIVER])
        cluster.kill_host(LEAD)
        if not context.is_control:
            cluster.start_hosts([LEAD])
        time.sleep(random.uniform(2, 4))
        heal_time = cluster.heal_partitions()
        if context.is_control:
            cluster.start_hosts([LEAD])
            heal_time = time.monotonic()
        time.sleep(1.5)
        packets = [
            packet
            for packet in capture.packets
            if packet[0] > heal_time and packet[1] in (NEAR_SENDER, FAR_SENDER)
        ]
        require(
            {source for _, source, _, _ in packets} >= {NEAR_SENDER, FAR_SENDER},
            "a sender sent no payload after the heal",
        )
        has_demoted = any(dscp == DSCP_DEMOTED for *_, dscp in packets)
        bulk_times = [packet[0] for packet in packets if packet[3] == DSCP_BULK]
        splits.append(max(bulk_times) - heal_time if has_demoted and bulk_times else 0)
        print(
            f"trial {trial}: DSCP {DSCP_BULK} beside DSCP {DSCP_DEMOTED} until"
            f" {splits[-1] * 1000:.0f} ms after the heal ({len(bulk_times)} packets)"
        )
        lead.cancel(spec)
        for handle in handles:
            try:
                handle.wait(10)
            except coflow.MissedError:
                pass
    capture.close()
    late_count = sum(split > MAX_SPLIT_SECONDS for split in splits)
    return late_count == 0, (
        f"{late_count} of {len(splits)} splits exceeded 200 ms; maximum {max(splits) * 1000:.0f} ms"
    )


run_reproduction(__doc__, run_scenario, add_arguments)
