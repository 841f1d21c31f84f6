#!/usr/bin/python3
"""Promise S1 and docs/state-machines.md: the only host with a data directory keeps one copy.

Hosts 1 and 2 are embedded nodes without a data directory. Host 0 sends a flow to itself. There is
no fault. The coflow must complete, or be refused with a cause. --control omits hosts 1 and 2.
"""


import support


async def run_scenario(cluster, options):
    if not options.control:
        cluster.storeless_hosts = cluster.embedded_hosts = {1, 2}
    await cluster.start_cluster(1 if options.control else 3)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 0]], timeout=10)
    if "error" in await coflow.start_call(0, "open"):
        return []
    sent = await support.wait_for_call(coflow.start_send(0, 0, 0), 20)
    print("send:", support.describe_result(sent))
    if sent.get("error") == "StillRunning" or sent.get("message", "").endswith("missed: deadline"):
        return ["a flow of 1000 bytes on an idle host misses a timeout of 10 s"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
