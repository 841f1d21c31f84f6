#!/usr/bin/python3
"""S26, B8: all payload of a demoted coflow has DSCP 8. No fault is injected.

An all-to-all shuffle of three hosts is too large for its timeout, so it is demoted at once. It has
finish_late. The script captures the DSCP of payload from 200 ms after the demotion. With --control,
the shuffle omits the flows whose sender is their receiver.
"""

import collections
import os

from support import DSCP_DEMOTED, PayloadCapture, WatchRecorder, require, run_reproduction

HOST_IDS = range(3)


def add_arguments(parser):
    parser.add_argument("--timeout", type=float, default=2, help="of the coflow, in seconds")


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(HOST_IDS, ["link_mbps = 100"])
    cluster.start_cluster()
    clients = [cluster.connect_client(host_id) for host_id in HOST_IDS]
    source_path = cluster.directory / "source"
    source_path.write_bytes(os.urandom(1 << 20) * 20)
    flows = [
        coflow.ExpectedFlow(10 * sender + receiver, receiver, sender)
        for sender in HOST_IDS
        for receiver in HOST_IDS
        if sender != receiver or not context.is_control
    ]
    capture = PayloadCapture()
    spec = clients[0].create_spec(1, flows, timeout=context.options.timeout, finish_late=True)
    watch = WatchRecorder(clients[0].open_and_watch(spec, flows))
    for flow in flows:
        clients[flow.sender].send_file(spec, flow.id, source_path, flow.receiver)
    require(watch.wait_for_end(60) and not watch.error, "the coflow did not finish")
    capture.close()
    demotion_times = [time for time, update in watch.updates if update.status.value == "demoted"]
    require(demotion_times, "the coflow was not demoted")
    packets = [p for p in capture.packets if demotion_times[0] + 0.2 < p[0] < watch.end_time]
    for (source, dscp), count in sorted(collections.Counter(p[1::2] for p in packets).items()):
        print(f"host {source}: {count} payload packets with DSCP {dscp}")
    high_times = [packet[0] for packet in packets if packet[3] != DSCP_DEMOTED]
    if high_times:
        return False, (
            f"{len(high_times)} of {len(packets)} payload packets were not demoted, the last"
            f" {max(high_times) - demotion_times[0]:.1f} s after the demotion"
        )
    return True, f"all {len(packets)} payload packets had DSCP {DSCP_DEMOTED}"


run_reproduction(__doc__, run_scenario, add_arguments)
