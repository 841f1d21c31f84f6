#!/usr/bin/python3
"""S6: Read reports data_loss for a flow whose holder is wrongly in removed_host_ids.

Host 1 holds the second copy of a flow, and stops with its disk intact. Host 0, the receiver, returns
with an empty disk, and the operator declares host 1 removed. Read then gives `data_loss`, although
it returns the flow once host 1 is listed again.

--control deletes the entry of host 1 without declaring it removed.
"""

import asyncio

import support

RECEIVER, HOLDER = 0, 1


async def apply_cluster_file(cluster, removed_host_ids):
    cluster.write_cluster_file(removed_host_ids=removed_host_ids)
    for host in set(cluster.hosts) - {HOLDER}:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_read(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(RECEIVER, 1, [[0, RECEIVER, HOLDER]], timeout=10)
    await coflow.start_call(RECEIVER, "open")
    send = await coflow.start_send(HOLDER, 0, RECEIVER)
    support.require("error" not in send, f"Send: {support.describe_result(send)}")
    await asyncio.gather(cluster.stop_node(HOLDER), cluster.stop_node(RECEIVER))
    cluster.replace_disk(RECEIVER)
    await cluster.start_node(RECEIVER)
    await asyncio.sleep(3)
    cluster.hosts.remove(HOLDER)
    await apply_cluster_file(cluster, [] if options.control else [HOLDER])
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
    print(f"Read without the holder: {support.describe_result(read)}")

    cluster.hosts.insert(HOLDER, HOLDER)
    await apply_cluster_file(cluster, [])
    await cluster.start_node(HOLDER)
    await cluster.wait_for_repair(30)
    last_read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
    support.require("error" not in last_read, f"last Read: {support.describe_result(last_read)}")
    if read.get("error") == "DataLossError":
        return [f"Read of a flow that host 1 had: {support.describe_result(read)}"]
    return []


support.run_scenario(check_read, support.create_parser(__doc__))
