#!/usr/bin/python3
"""Promises B1 and A2: a `Read` with the status `complete` has every flow of its host.

A receiver syncs its two flows and loses its disk, and the coflow completes. The receiver returns during a
partition that cuts off the lead, which holds the copy of flow 0, and two of the lead's witnesses. A `Read` with
`allow_unknown_status` waits for flow 1, which returns slowly because of `ingress_limit_mbps`. After 32 s, the
holder of flow 1 is paused for 4 s, and then the partition heals. With --control, the `Read` starts after the heal.
"""

import asyncio
import itertools
import signal

import support

LEAD, SENDER, RECEIVER, OTHER_RECEIVER = 0, 3, 4, 5
PARTITIONED_HOSTS = {LEAD, 1, 2}


async def run_scenario(cluster, options):
    await cluster.start_cluster(8)
    flows = [[0, RECEIVER, LEAD], [1, RECEIVER, SENDER], [2, OTHER_RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=4)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    coflow.start_send(LEAD, 0, RECEIVER)
    await asyncio.sleep(0.2)
    coflow.start_send(SENDER, 1, RECEIVER, size=40_000_000)
    await asyncio.sleep(2)
    await cluster.stop_node(RECEIVER)
    cluster.replace_disk(RECEIVER)
    send = await support.wait_for_call(coflow.start_send(SENDER, 2, OTHER_RECEIVER), 10)
    support.require("error" not in send, f"the coflow did not complete: {send}")

    links = [
        link
        for link in itertools.permutations(cluster.hosts, 2)
        if len(PARTITIONED_HOSTS & set(link)) == 1
    ]
    cluster.set_link_faults("dropped", links)
    cluster.settings["ingress_limit_mbps"] = 8
    cluster.write_cluster_file()
    await cluster.start_node(RECEIVER)
    read_options = {"allow_unknown_status": True}
    if not options.control:
        future = coflow.start_call(RECEIVER, "read", options=read_options)
    await asyncio.sleep(32)
    cluster.signal_node(SENDER, signal.SIGSTOP)
    await asyncio.sleep(4)
    cluster.signal_node(SENDER, signal.SIGCONT)
    cluster.set_link_faults("dropped", [])
    if options.control:
        await asyncio.sleep(2)
        future = coflow.start_call(RECEIVER, "read", options=read_options)
    read = await support.wait_for_call(future, 90)
    print("read:", support.describe_result(read))
    print("second read:", support.describe_result(await coflow.start_call(RECEIVER, "read")))
    support.require("error" not in read and read["result"]["status"], "the Read has no status")
    if sorted(dict(read["result"]["flows"])) != [0, 1] or read["result"]["missing"]:
        return [f"the Read of a complete coflow lacks a flow: {read['result']}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
