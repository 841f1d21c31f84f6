#!/usr/bin/python3
"""Promises O1 and S20: the removal of a drained receiver does not stall a finish_late coflow.

While the lead is down, receiver 2 reads and releases its flow, is drained, and is removed. The lead
returns, and the Send of the last flow, to host 3, must succeed. --control keeps host 2 in the cluster.
"""

import argparse
import asyncio
import signal

import support

LEAD, SENDER, RECEIVER, OTHER_RECEIVER = 0, 1, 2, 3


async def run_scenario(cluster: support.Cluster, options: argparse.Namespace) -> list[str]:
    await cluster.start_cluster(6)
    flows = [[0, RECEIVER, SENDER], [1, OTHER_RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=2, finish_late=True)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(3)
    await cluster.stop_node(LEAD)
    _, output = await cluster.run_command(
        "recv", coflow.spec, "--partial", "-o", cluster.directory / "flows", host=RECEIVER
    )
    support.require("wrote 1 flow" in output, f"recv failed: {output}")
    exit_status, output = await cluster.run_command("drain", host=RECEIVER, timeout=60)
    support.require(exit_status == 0, f"the receiver's drain failed: {output}")
    if not options.control:
        await cluster.stop_node(RECEIVER, signal.SIGTERM)
        cluster.hosts.remove(RECEIVER)
        cluster.settings["removed_host_ids"] = [RECEIVER]
        cluster.write_cluster_file()
        for host in set(cluster.hosts) - {LEAD}:
            exit_status, output = await cluster.run_command("reload", host=host)
            support.require(exit_status == 0, f"reload failed on host {host}: {output}")
    await cluster.start_node(LEAD)
    await asyncio.sleep(3)
    coflow.start_send(SENDER, 1, OTHER_RECEIVER)
    gauges = await cluster.wait_for_zero_gauges(["running_lead_coflows"], 30)
    end = await support.wait_for_call(coflow.start_send(SENDER, 1, OTHER_RECEIVER), 10)
    if gauges or "error" in end:
        return [f"the gauges are {gauges}; the last Send: {support.describe_result(end)}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
