#!/usr/bin/python3
"""Promise O1: a host whose drain has exited with 0 can be removed without an entry in removed_host_ids.

Host 4 of five receives a flow and releases it. It is drained, stopped and removed at once. The coflow's lead
is then killed and restarted, and its drain must end. --control waits 5 s before the first drain.
"""

import asyncio
import signal

import support

LEAD, SENDER, RECEIVER = 0, 1, 4


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, SENDER]], timeout=5)
    ends = await asyncio.gather(
        coflow.start_call(LEAD, "open"),
        coflow.start_send(SENDER, 0, RECEIVER),
        coflow.start_call(RECEIVER, "release"),
    )
    support.require(all("error" not in end for end in ends), f"the coflow failed: {ends}")
    await asyncio.sleep(5 if options.control else 0)
    exit_status, output = await cluster.run_command("drain", host=RECEIVER)
    support.require(exit_status == 0, f"the receiver's drain failed: {output}")
    await cluster.stop_node(RECEIVER, signal.SIGTERM)
    cluster.hosts.remove(RECEIVER)
    cluster.write_cluster_file()
    for host in cluster.hosts:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload failed on host {host}: {output}")
    support.require(await cluster.wait_for_repair(30) == {}, "the gauges are not 0")
    await cluster.restart_node(LEAD)
    support.require(await cluster.wait_for_repair(30) == {}, "the gauges are not 0")
    exit_status, output = await cluster.run_command("drain", "--timeout", "20s", host=LEAD)
    return [f"the lead's drain exited with {exit_status}: {output}"] if exit_status else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
