#!/usr/bin/python3
"""S19, S8: after an undone removal of the lead, Read of a missed coflow omits a flow silently.

Host 0 has one of its two flows of a bulk coflow, and lists the lead in removed_host_ids for 6 s.
The coflow then goes on, and is cancelled while host 0 is down. After two starts of host 0, a Read of
all flows must fail, or return or name each flow. --control declares no removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6
REMOVAL_S = 6


async def reload_receiver(cluster):
    exit_status, output = await cluster.run_command("reload", host=RECEIVER)
    support.require(exit_status == 0, f"reload: {output}")


async def check_read(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    await coflow.start_call(LEAD, "open")
    coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(2)

    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_receiver(cluster)
    await asyncio.sleep(REMOVAL_S)
    cluster.write_cluster_file()
    await reload_receiver(cluster)
    await asyncio.sleep(5)

    await cluster.stop_node(RECEIVER)
    cancel = await support.wait_for_call(coflow.start_call(LEAD, "cancel"), 15)
    support.require("error" not in cancel, f"Cancel: {support.describe_result(cancel)}")
    for _ in range(2):
        await cluster.restart_node(RECEIVER)
        await asyncio.sleep(2)
        read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
        print(f"Read: {support.describe_result(read)}")
    if "error" in read:
        return []
    flow_ids = read["result"]["missing"] + [flow[0] for flow in read["result"]["flows"]]
    return [] if sorted(flow_ids) == [0, 1] else [f"Read names only the flows {flow_ids}"]


support.run_scenario(check_read, support.create_parser(__doc__))
