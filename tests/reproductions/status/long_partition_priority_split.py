#!/usr/bin/python3
"""B8, S16: all live senders use one DSCP within 200 ms of a heal, after an outage of any length.

An admitted bulk coflow with finish_late misses its deadline while its lead is partitioned from four
of its five receivers. The partition heals 70 s after the deadline, which exceeds retry_period. The
script captures the DSCP of payload datagrams. With --control, it heals 20 s after the deadline.
"""

import os
import time

from support import (
    DSCP_BULK,
    DSCP_DEMOTED,
    PayloadCapture,
    WatchRecorder,
    require,
    run_reproduction,
    wait_until,
)

LEAD = 0
# (sender, receiver). Only the first receiver stays connected to the lead.
PAIRS = [(1, 6), (2, 7), (3, 8), (4, 9), (5, 10)]
TIMEOUT = 12
MAX_SPLIT_SECONDS = 0.2


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(11), ["link_mbps = 20"])
    cluster.start_cluster()
    lead = cluster.connect_client(LEAD)
    payload = os.urandom(1 << 20) * 16  # About 7 s at link_mbps.
    flows = [coflow.ExpectedFlow(sender, receiver, sender) for sender, receiver in PAIRS]
    start_time = time.monotonic()
    spec = lead.create_spec(1, flows, timeout=TIMEOUT, finish_late=True)
    watch = WatchRecorder(lead.open_and_watch(spec, flows))

    def send_flows():
        for sender, receiver in PAIRS:
            cluster.connect_client(sender).send(spec, sender, payload, receiver)

    send_flows()
    wait_until(lambda: watch.get_last_status() == "admitted", 6, "the coflow is admitted")
    time.sleep(0.5)

    # The senders' paths are also down until 2 s before the last heal, so that payload remains.
    far_receivers = [receiver for _, receiver in PAIRS[1:]]
    data_pairs = PAIRS + [(receiver, sender) for sender, receiver in PAIRS]
    cluster.partition_hosts([LEAD], far_receivers)
    cluster.block_pairs(data_pairs)
    time.sleep(start_time + TIMEOUT + (18 if context.is_control else 68) - time.monotonic())
    capture = PayloadCapture()
    cluster.unblock_pairs(data_pairs)
    send_flows()  # The first ones have ended with outcome_unknown.
    time.sleep(2)
    heal_time = cluster.heal_partitions()
    time.sleep(0.5)
    send_flows()  # Those to a receiver that was cut off from the lead have failed again.
    time.sleep(2.5)
    capture.close()
    watch.print_updates("watch", start_time)
    require(watch.get_last_status() == "missed", "the coflow did not miss")
    packets = [packet for packet in capture.packets if packet[0] > heal_time]
    require(any(dscp == DSCP_DEMOTED for *_, dscp in packets), "no demoted payload after the heal")
    splits = []
    for pair in PAIRS:
        bulk_times = [p[0] for p in packets if p[1:3] == pair and p[3] == DSCP_BULK]
        demoted_count = sum(p[1:3] == pair and p[3] == DSCP_DEMOTED for p in packets)
        require(demoted_count > 0, f"sender {pair[0]} sent no demoted payload")
        splits.append(max(bulk_times, default=heal_time) - heal_time)
        print(
            f"sender {pair[0]}: DSCP {DSCP_BULK} until {splits[-1] * 1000:.0f} ms after the heal"
            f" ({len(bulk_times)} packets); {demoted_count} packets with DSCP {DSCP_DEMOTED}"
        )
    return max(splits) <= MAX_SPLIT_SECONDS, f"the split lasted {max(splits) * 1000:.0f} ms"


run_reproduction(__doc__, run_scenario)
