#!/usr/bin/python3
"""Promises O1 and B9: a flow that can never finish ends, so that its host can drain.

A short finish_late coflow has a flow to receiver 2, which is lost and declared removed. The lead
restarts, and so has no record of the coflow. The Send and a Cancel fail with outcome_unknown, but
the sender keeps the flow for copy_retention (1 h), which blocks its drain. K528 fixed this only for
a lead that is removed too. --control omits the restart of the lead.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(7)
    await cluster.stop_node(2)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1]], timeout=0.5, finish_late=True)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    send = coflow.start_send(1, 0, 2)
    await asyncio.sleep(1)
    if not options.control:
        await cluster.restart_node(0)
    print(f"send: {support.describe_result(await support.wait_for_call(send, 20))}")
    cluster.hosts.remove(2)
    cluster.settings["removed_host_ids"] = [2]
    cluster.write_cluster_file()
    for host in cluster.hosts:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload failed on host {host}: {output}")
    print(f"cancel: {support.describe_result(await coflow.start_call(1, 'cancel'))}")
    exit_status, output = await cluster.run_command("drain", "--timeout", "45s", host=1, timeout=60)
    print(output)
    return [f"the drain of sender 1 exited with {exit_status}"] if exit_status else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
