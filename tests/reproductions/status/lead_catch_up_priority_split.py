#!/usr/bin/python3
"""B8, S16: all live senders use one DSCP within 200 ms of the last heal, at a round trip of 5 ms.

The lead holds 5,000 complete, unreleased coflows. A bulk coflow is demoted while the lead is
partitioned from one receiver. The lead is killed, the partition heals, and the lead restarts. Every
other host is running. With --control, the lead holds no earlier coflows.
"""

import os
import time

from support import DSCP_BULK, DSCP_DEMOTED, PayloadCapture, require, run_reproduction, wait_until

LEAD, NEAR_SENDER, NEAR_RECEIVER, FAR_SENDER, FAR_RECEIVER = 0, 1, 2, 3, 4
SETTINGS = [
    "link_mbps = 50",
    'initial_rtt = "5ms"',
    "[shaping]",
    "enabled = true",
    'delay = "2500us"',
]
BATCH_SIZE = 250
MAX_SPLIT_SECONDS = 0.2


def add_arguments(parser):
    parser.add_argument("--coflow-count", type=int, default=5000)


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(5), SETTINGS)
    cluster.start_cluster()
    lead, near_sender, far_sender = map(cluster.connect_client, (LEAD, NEAR_SENDER, FAR_SENDER))
    for first_id in range(0, 0 if context.is_control else context.options.coflow_count, BATCH_SIZE):
        handles = []
        for coflow_id in range(first_id, first_id + BATCH_SIZE):
            spec = lead.create_spec(coflow_id, [0], timeout=20)
            lead.open(spec, [0])
            handles.append(near_sender.send(spec, 0, b"x"))
        for handle in handles:
            handle.wait(30)
    time.sleep(3)
    print(f"facts of the lead: {cluster.get_metrics(LEAD)['own_facts']}")

    flows = [
        coflow.ExpectedFlow(0, FAR_RECEIVER, FAR_SENDER),
        coflow.ExpectedFlow(1, NEAR_RECEIVER, NEAR_SENDER),
    ]
    block = os.urandom(1 << 20)
    spec = lead.create_spec(1 << 32, flows, timeout=12)
    lead.open(spec, flows)
    capture = PayloadCapture()
    far_sender.send(spec, 0, block * 30, FAR_RECEIVER)
    time.sleep(0.3)
    cluster.partition_hosts([LEAD], [FAR_RECEIVER])
    near_sender.send(spec, 1, block * 90, NEAR_RECEIVER)  # Needs 15 s, so it causes a demotion.
    wait_until(lambda: lead.get_status(spec).status.value == "demoted", 2, "the demotion")
    cluster.kill_host(LEAD)
    cluster.heal_partitions()
    cluster.start_hosts([LEAD])
    heal_time = time.monotonic()  # The daemon already accepts clients.
    time.sleep(3)
    capture.close()
    packets = [packet for packet in capture.packets if packet[0] > heal_time]
    require(any(dscp == DSCP_DEMOTED for *_, dscp in packets), "no demoted payload after the heal")
    bulk_times = [packet[0] for packet in packets if packet[1::2] == (FAR_SENDER, DSCP_BULK)]
    split = max(bulk_times, default=heal_time) - heal_time
    return split <= MAX_SPLIT_SECONDS, (
        f"the split lasted {split * 1000:.0f} ms after the restart ({len(bulk_times)} packets)"
    )


run_reproduction(__doc__, run_scenario, add_arguments)
