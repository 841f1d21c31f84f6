#!/usr/bin/python3
"""S17, R2: a short restart of the only host with room must not refuse a local flow (K884).

With storage_quota_bytes at 64 MiB, hosts 1 and 2 each hold 30 MiB of second copies. Host 0 sends
30 MiB to itself, with a timeout of 1 h. The copy to host 3 takes over 40 s, here because of its slow
link. After 30 s, host 3 restarts and is down for 3 s. --control restarts it after 5 s.
"""

import signal
import time

from support import MIB, Cluster, generate_payload, run_scenario

FREE_HOST = 3


def check_local_flow(context):
    coflow = context.coflow
    cluster = Cluster(context, 4, [f"storage_quota_bytes = {64 * MIB}"])
    with open(context.directory / "cluster.toml", "a") as file:
        file.write("link_mbps = 6\n")  # In the entry of the last host.
    cluster.start_hosts()
    payload = generate_payload(0, 30 * MIB)
    cluster.store_flows(1, 2, [payload])
    cluster.store_flows(2, 1, [payload])
    lead_client, client = cluster.connect_client(1), cluster.connect_client(0)
    flows = [coflow.ExpectedFlow(0, 0)]
    spec = lead_client.create_spec(100, flows, timeout=3600)
    lead_client.open(spec, flows)
    handle = client.send(spec, 0, payload, 0)
    time.sleep(5 if context.arguments.control else 30)
    cluster.kill_host(FREE_HOST, signal.SIGTERM)
    time.sleep(3)
    cluster.start_host(FREE_HOST)
    try:
        handle.wait(150)
    except coflow.CoflowError as error:
        return [f"host {FREE_HOST} has room and was down for 3 s, but the Send failed: {error!r}"]
    return []


run_scenario(check_local_flow, __doc__)
