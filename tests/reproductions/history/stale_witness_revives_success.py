#!/usr/bin/python3
"""Promise S11: no two observers report both `complete` and `missed`.

Host 0 of six decides on a success while only host 1, the receiver, hears it. The receiver stops, and
the lead returns with an empty disk, so the coflow misses. After the lead has forgotten the coflow
(`retry_period` is 10 s), it is removed, and the receiver returns. With --control, the lead is removed
before it forgets the coflow.
"""


import asyncio

import support

LEAD, RECEIVER, SENDER = 0, 1, 4


async def run_scenario(cluster, options):
    await cluster.start_cluster(6, retry_period="10s")
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, SENDER]], timeout=8)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    await asyncio.sleep(1)
    cluster.set_link_faults(
        "dropped", [link for link in cluster.list_links(LEAD) if RECEIVER not in link]
    )
    send = coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(2)
    await cluster.stop_node(RECEIVER)
    await cluster.stop_node(LEAD)
    cluster.replace_disk(LEAD)
    cluster.set_link_faults("dropped", [])
    await cluster.start_node(LEAD)
    watch = await support.wait_for_call(coflow.start_call(LEAD, "watch"), 20)
    support.require(watch.get("result", {}).get("status") == "missed", "the coflow did not miss")
    print("send:", support.describe_result(await support.wait_for_call(send, 10)))
    await asyncio.sleep(0 if options.control else 20)

    await cluster.stop_node(LEAD)
    cluster.hosts.remove(LEAD)
    cluster.settings["removed_host_ids"] = [LEAD]
    cluster.write_cluster_file()
    for host in cluster.hosts:
        if host != RECEIVER:
            exit_status, output = await cluster.run_command("reload", host=host)
            support.require(exit_status == 0, f"reload failed on host {host}: {output}")
    await cluster.start_node(RECEIVER)
    await asyncio.sleep(2)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 20)
    print("read:", support.describe_result(read))
    if read.get("result", {}).get("status") == "complete":
        return ["a watch reported missed, and Read reports complete"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
