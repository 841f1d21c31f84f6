#!/usr/bin/python3
"""R2, O10: a short planned restart of an uninvolved host makes a bulk coflow fail at once.

With storage_quota_bytes at 64 MiB, host 1 holds 30 MiB of second copies and host 2 holds none.
Host 0 sends 30 MiB to itself with a timeout of 60 s, while host 2 restarts for 2 s. The coflow is
refused with "no host takes the second copy". With --control, the restart precedes the Send.
"""

import signal
import time

from support import MIB, Cluster, generate_payload, run_scenario

RESTART_SECONDS = 2


def check_local_flow(context):
    coflow = context.coflow
    cluster = Cluster(context, 3, [f"storage_quota_bytes = {64 * MIB}"])
    cluster.start_hosts()
    payload = generate_payload(0, 30 * MIB)
    cluster.store_flows(1, 2, [payload])
    cluster.store_flows(2, 0, [b"payload"])
    cluster.kill_host(2, signal.SIGTERM)
    if context.arguments.control:
        cluster.start_host(2)
        cluster.require_health()
    client = cluster.connect_client(0)
    flows = [coflow.ExpectedFlow(0, 0)]
    spec = client.create_spec(100, flows, timeout=60, finish_late=True)
    client.open(spec, flows)
    handle = client.send(spec, 0, payload, 0)
    if not context.arguments.control:
        time.sleep(RESTART_SECONDS)
        cluster.start_host(2)
    try:
        handle.wait(70)
    except coflow.CoflowError as error:
        return [f"host 2 has room, but the Send failed with {error!r}; {client.get_status(spec)}"]
    return []


run_scenario(check_local_flow, __doc__)
