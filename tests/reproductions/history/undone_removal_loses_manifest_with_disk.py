#!/usr/bin/python3
"""S3, O5: after an undone removal, the loss of a receiver's disk loses its earlier manifests.

Host 0 has the flow of a complete coflow. It is partitioned, and the other hosts list it in
removed_host_ids for twice copy_retention. The partition then heals, and they reload the original
cluster file. Once the repair gauges are 0, host 0 loses its disk, and must still return the flow.
--restart restarts host 0 before that. --control has a copy_retention that outlasts the removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD = range(3)
HOST_COUNT = 5
REMOVAL_S = 10
SETTLE_S = 20


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != RECEIVER]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_flow(cluster, options):
    await cluster.start_cluster(HOST_COUNT, copy_retention="1h" if options.control else "5s")
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, SENDER]], timeout=30)
    await coflow.start_call(LEAD, "open")
    send = await support.wait_for_call(coflow.start_send(SENDER, 0, RECEIVER), 30)
    support.require("error" not in send, f"Send: {support.describe_result(send)}")
    await asyncio.sleep(1)

    cluster.set_link_faults("dropped", cluster.list_links(RECEIVER))
    cluster.write_cluster_file(omitted_hosts=[RECEIVER], removed_host_ids=[RECEIVER])
    await reload_hosts(cluster)
    await asyncio.sleep(REMOVAL_S)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    cluster.set_link_faults("dropped", [])
    await asyncio.sleep(SETTLE_S)
    if options.restart:
        await cluster.restart_node(RECEIVER)
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    support.require("error" not in read, f"Read after the heal: {support.describe_result(read)}")
    metrics = await asyncio.gather(*map(cluster.get_metrics, cluster.hosts))
    for name in ("own_facts", "witness_facts", "orphaned_flows"):
        print(f"{name}: {[values[name] for values in metrics]}")

    await cluster.stop_node(RECEIVER)
    cluster.replace_disk(RECEIVER)
    await cluster.start_node(RECEIVER)
    support.require(await cluster.wait_for_repair(40) == {}, "the disk loss is not repaired")
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    if "error" not in read and read["result"]["flows"] == [[0, send["digest"]]]:
        return []
    return [f"Read after the loss of one disk: {support.describe_result(read)}"]


parser = support.create_parser(__doc__)
parser.add_argument("--restart", action="store_true", help="restart host 0 after the heal")
support.run_scenario(check_flow, parser)
