#!/usr/bin/python3
"""S1, S3: in a cluster of several hosts, an acknowledged flow survives the loss of one disk.

Hosts 1 and 2 are embedded nodes without a data directory. Host 0 sends a flow to itself, and then
restarts with an empty disk. A refusal passes (K812). With --control, every host has a data directory.
"""

import support


async def run_scenario(cluster, options):
    if not options.control:
        cluster.storeless_hosts = cluster.embedded_hosts = {1, 2}
    await cluster.start_cluster(3, waits_for_repair=options.control)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 0]], timeout=10)
    if "error" in await coflow.start_call(0, "open"):
        return []
    if "error" in await support.wait_for_call(coflow.start_send(0, 0, 0), 20):
        return []
    await cluster.stop_node(0)
    cluster.replace_disk(0)
    await cluster.start_node(0)
    read = await support.wait_for_call(coflow.start_call(0, "read"), 30)
    return [f"Read gives {support.describe_result(read)}"] if "error" in read else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
