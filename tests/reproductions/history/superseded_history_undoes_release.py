#!/usr/bin/python3
"""A release that has returned survives old and empty disks.

Three of five hosts are down. As docs/operations.md says, the operator deletes them from the cluster
file and recovers host 0, whose job then releases a flow. Host 0 loses its disk. The three hosts
return with the first cluster file, while host 4, which knows of the recovery, is down. The Read must
fail. --control keeps host 4 running.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 1]], timeout=5)
    await coflow.start_call(0, "open")
    support.require("error" not in await coflow.start_send(1, 0, 0), "send failed")
    await asyncio.sleep(1)
    for host in (1, 2, 3):
        await cluster.stop_node(host)
    cluster.write_cluster_file(omitted_hosts=[1, 2, 3])
    for host in (0, 4):
        support.require((await cluster.run_command("reload", host=host))[0] == 0, "reload failed")
    await asyncio.sleep(6)
    exit_status, output = await cluster.run_command("recover", host=0)
    support.require(exit_status == 0 and "new history" in output, f"recover: {output}")
    support.require("error" not in await coflow.start_call(0, "release"), "release failed")
    await cluster.stop_node(0)
    cluster.replace_disk(0)
    cluster.write_cluster_file()
    await (cluster.restart_node if options.control else cluster.stop_node)(4)
    for host in (1, 2, 3, 0):
        await cluster.start_node(host)
    await asyncio.sleep(6)
    read = await support.wait_for_call(coflow.start_call(0, "read"), 30)
    print("read:", support.describe_result(read))
    if read.get("error") in ("NotFoundError", "OutcomeUnknownError", "UnavailableError"):
        return []
    return [f"Read of a released flow: {support.describe_result(read)}"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
