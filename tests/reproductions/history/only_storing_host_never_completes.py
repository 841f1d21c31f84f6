#!/usr/bin/python3
"""Promise S1 and docs/state-machines.md: the only host with a data directory may keep one copy.

Hosts 1 and 2 are embedded nodes without a data directory. Host 0 sends a flow to itself. There is
no fault. The coflow must be refused with an error that names allow_single_copy, and complete with
that setting. --control omits hosts 1 and 2.
"""

import support


async def run_scenario(cluster, options):
    if not options.control:
        cluster.storeless_hosts = cluster.embedded_hosts = {1, 2}
    await cluster.start_cluster(1 if options.control else 3, waits_for_repair=False)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 0]], timeout=10)
    opened = await support.wait_for_call(coflow.start_call(0, "open"), 20)
    if "allow_single_copy" not in opened.get("message", ""):
        return [f"without allow_single_copy, Open gives {support.describe_result(opened)}"]
    await cluster.allow_single_copy(0)
    support.require(await cluster.wait_for_repair(60) == {}, "the host has not become ready")
    return await cluster.check_new_coflow(2, sender=0, receiver=0)


support.run_scenario(run_scenario, support.create_parser(__doc__))
