#!/usr/bin/python3
"""B1, B4: after the removal of a lead is undone, a coflow completes and its receiver lacks a flow.

Host 0 has synced its flow of a bulk coflow, and reported that. The lead is partitioned, and the other
hosts list it in removed_host_ids for 6 s. The flow's sender is killed, the partition heals, and all
hosts reload the original cluster file. While host 0 rebuilds the second copy, the last flow arrives
at the lead. If the coflow then succeeds, host 0 must return its flow. --control has no removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6
FLOW_BYTES = 40_000_000
REMOVAL_S = 6


async def reload_hosts(cluster, hosts):
    for host in hosts:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_flow(cluster, options):
    await cluster.start_cluster(HOST_COUNT, link_mbps=100, shaping={"enabled": True})
    flows = [[0, RECEIVER, SENDER], [1, LEAD, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    await coflow.start_call(LEAD, "open")
    coflow.start_send(SENDER, 0, RECEIVER, FLOW_BYTES)
    async with asyncio.timeout(60):
        while not (await cluster.get_metrics(RECEIVER))["flows_verified"]:
            await asyncio.sleep(0.1)
    await asyncio.sleep(2)

    hosts = [host for host in cluster.hosts if host != LEAD]
    cluster.set_link_faults("dropped", cluster.list_links(LEAD))
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_hosts(cluster, hosts)
    await asyncio.sleep(REMOVAL_S)
    cluster.write_cluster_file()
    await reload_hosts(cluster, [host for host in hosts if host != RECEIVER])
    await cluster.stop_node(SENDER)
    cluster.set_link_faults("dropped", [])
    await reload_hosts(cluster, [RECEIVER])
    await asyncio.sleep(1.5)

    send = await support.wait_for_call(coflow.start_send(LAST_SENDER, 1, LEAD), 30)
    support.require("error" not in send, f"Send of flow 1: {support.describe_result(send)}")
    await cluster.start_node(SENDER)
    await asyncio.sleep(15)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 20)
    print(f"Read: {support.describe_result(read)}")
    if "error" not in read and [flow[0] for flow in read["result"]["flows"]] == [0]:
        return []
    metrics = await asyncio.gather(*map(cluster.get_metrics, cluster.hosts))
    orphan_counts = [values["orphaned_flows"] for values in metrics]
    return [f"Read after the success: {support.describe_result(read)}; orphans: {orphan_counts}"]


support.run_scenario(check_flow, support.create_parser(__doc__))
