#!/usr/bin/python3
"""Promises S3 and S6: `Read` fails with `data_loss` only if no host has a copy.

Host 0 of five receives a flow from host 4. The link between the two is cut, and host 0 returns with
an empty disk. Host 4 mirrors its copy to another host, after host 0 has searched there. 35 s after
the first disk loss, host 4 returns with an empty disk too, and the link heals. The mirror is intact
and its host responds. With --control, host 0 starts only after the mirror exists.
"""


import asyncio

import support

RECEIVER, LEAD, HOLDER = 0, 1, 4


async def count_copies(cluster, hosts):
    return {host: (await cluster.get_metrics(host))["held_copies"] for host in hosts}


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, HOLDER]], timeout=5)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    send = await coflow.start_send(HOLDER, 0, RECEIVER)
    support.require("error" not in send, "send failed")
    await asyncio.sleep(3)

    cluster.set_link_faults("dropped", [(RECEIVER, HOLDER), (HOLDER, RECEIVER)])
    await cluster.stop_node(RECEIVER)
    cluster.replace_disk(RECEIVER)
    if options.control:
        await asyncio.sleep(10)
    await cluster.start_node(RECEIVER)
    await asyncio.sleep(35)
    copy_counts = await count_copies(cluster, [1, 2, 3])
    print("held_copies of the other hosts:", copy_counts)
    support.require(any(copy_counts.values()), "host 4 has made no mirror")

    await cluster.stop_node(HOLDER)
    cluster.replace_disk(HOLDER)
    cluster.set_link_faults("dropped", [])
    await cluster.start_node(HOLDER)
    await asyncio.sleep(10)
    print("nonzero gauges:", await cluster.wait_for_repair(10))
    print("held_copies:", await count_copies(cluster, cluster.hosts))
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print("read:", support.describe_result(read))
    if "error" in read or read["result"]["flows"] != [[0, send["digest"]]]:
        return [f"a responding host has an intact copy, but: {support.describe_result(read)}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
