#!/usr/bin/python3
"""B8, S16: all live senders use one DSCP within 200 ms of a restart of the lead.

In a cluster of 300, the lead of a query with a 1 s timeout is killed and restarts at once. There is
no other fault. One sender is the next host by id; the other sender and the two receivers are among
the last. With --control, all are among the first hosts. The daemons need about 2.5 GB of memory.
"""

import os
import time

from support import DSCP_DEMOTED, PayloadCapture, require, run_reproduction

LEAD, NEAR_SENDER = 0, 1
MAX_SPLIT_SECONDS = 0.2


def add_arguments(parser):
    parser.add_argument("--host-count", type=int, default=300)
    parser.add_argument("--trial-count", type=int, default=5)


def run_scenario(context):
    import coflow

    host_count = context.options.host_count
    far_sender, receiver = (20, 21) if context.is_control else (host_count - 20, host_count - 19)
    cluster = context.create_cluster(range(host_count), ["link_mbps = 20"])
    cluster.start_cluster()
    time.sleep(5)
    lead = cluster.connect_client(LEAD)
    senders = {host_id: cluster.connect_client(host_id) for host_id in (NEAR_SENDER, far_sender)}
    # Each sender has its own receiver, so both transmit throughout.
    receivers = {NEAR_SENDER: receiver, far_sender: receiver + 1}
    flows = [coflow.ExpectedFlow(sender, receivers[sender], sender) for sender in senders]
    payload = os.urandom(1_700_000)  # About 0.75 s at link_mbps.
    capture = PayloadCapture()
    splits = []
    for trial in range(context.options.trial_count):
        spec = lead.create_spec(trial, flows, timeout=1)
        lead.open(spec, flows)
        for host_id, client in senders.items():
            client.send(spec, host_id, payload, receivers[host_id])
        time.sleep(0.05)
        cluster.kill_host(LEAD)
        cluster.start_hosts([LEAD])
        heal_time = time.monotonic()
        time.sleep(3)
        packets = [p for p in capture.packets if p[0] > heal_time and p[1] in senders]
        require(capture.packets, "no payload was captured")
        low_times = [packet[0] for packet in packets if packet[3] == DSCP_DEMOTED]
        high_times = [packet[0] for packet in packets if packet[3] != DSCP_DEMOTED]
        has_overlap = low_times and high_times and low_times[0] < high_times[-1] - 0.02
        splits.append(min(low_times[-1], high_times[-1]) - heal_time if has_overlap else 0)
        print(
            f"trial {trial}: two DSCPs until {splits[-1] * 1000:.0f} ms after the restart"
            f" ({len(high_times)} query and {len(low_times)} demoted packets)"
        )
    capture.close()
    late_count = sum(split > MAX_SPLIT_SECONDS for split in splits)
    return late_count == 0, (
        f"{late_count} of {len(splits)} splits exceeded 200 ms; maximum {max(splits) * 1000:.0f} ms"
    )


run_reproduction(__doc__, run_scenario, add_arguments)
