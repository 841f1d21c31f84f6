#!/usr/bin/python3
"""S25: a path MTU of at least 576 bytes does not stop transfers.

The network silently drops IP packets above --path-mtu. A coflow has 400 small flows to a receiver
other than its lead. With --control, the path MTU is 1280.
"""

import subprocess
import time

from support import WatchRecorder, run_reproduction

LEAD, RECEIVER, SENDER = 0, 4, 5
TIMEOUT = 20


def add_arguments(parser):
    parser.add_argument("--path-mtu", type=int, default=1000)
    parser.add_argument("--flow-count", type=int, default=400)


def run_scenario(context):
    import coflow

    path_mtu = 1280 if context.is_control else context.options.path_mtu
    cluster = context.create_cluster(range(6))
    # The kernel then segments each batch before the filter sees it.
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    subprocess.run(["nft", f"add rule ip faults input ip length > {path_mtu} drop"], check=True)
    cluster.start_cluster()
    lead, sender = map(cluster.connect_client, (LEAD, SENDER))
    flow_ids = range(context.options.flow_count)
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER, SENDER) for flow_id in flow_ids]
    start_time = time.monotonic()
    spec = lead.create_spec(1, flows, timeout=TIMEOUT)
    watch = WatchRecorder(lead.open_and_watch(spec, flows))
    for flow_id in flow_ids:
        sender.send(spec, flow_id, b"x" * 2000, RECEIVER)
    watch.wait_for_end(TIMEOUT + 10)
    watch.print_updates("watch", start_time)
    verified_count = cluster.get_metrics(RECEIVER)["flows_verified"]
    return watch.get_last_status() == "complete", (
        f"with a path MTU of {path_mtu}, the coflow is {watch.get_last_status()};"
        f" the receiver verified {verified_count} of {len(flows)} flows"
    )


run_reproduction(__doc__, run_scenario, add_arguments)
