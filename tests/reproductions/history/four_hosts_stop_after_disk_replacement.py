#!/usr/bin/python3
"""A host can lose its disk without an operator's help.

Of four hosts, host 1 is down for 35 s, which is longer than the repair time. Host 2 then restarts
with an empty disk. Hosts 0 and 3 have never stopped, so they must still complete coflows, as they
do on 0.6.0. --control keeps the disk of host 2.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(4)
    for host in cluster.hosts:
        violations = await cluster.check_new_coflow(host + 1, (host + 1) % 4, host)
        support.require(not violations, f"a coflow has failed without a fault: {violations}")
    await cluster.stop_node(1)
    await asyncio.sleep(35)
    await cluster.stop_node(2)
    if not options.control:
        cluster.replace_disk(2)
    await cluster.start_node(2)
    await asyncio.sleep(20)
    print("states:", [await cluster.get_history_state(host) for host in cluster.hosts])
    return await cluster.check_new_coflow(10, 3, 0)


support.run_scenario(run_scenario, support.create_parser(__doc__))
