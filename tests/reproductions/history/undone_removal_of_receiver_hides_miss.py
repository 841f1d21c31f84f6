#!/usr/bin/python3
"""S19: a receiver that is in removed_host_ids at a Cancel does not learn of the miss.

Host 0 has one of its two flows of a bulk coflow. It is partitioned, the other hosts list it in
removed_host_ids, and the coflow is cancelled. After the heal and a reload of the original cluster
file, Read and a watcher on host 0 must report the miss. --control has the partition, but no removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6
REMOVAL_S = 8
TIMEOUT_S = 30


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != RECEIVER]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_miss(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    await coflow.start_call(LEAD, "open")
    coflow.start_send(SENDER, 0, RECEIVER)
    calls = {name: coflow.start_call(RECEIVER, name) for name in ("read", "watch")}
    await asyncio.sleep(2)

    cluster.set_link_faults("dropped", cluster.list_links(RECEIVER))
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[RECEIVER], removed_host_ids=[RECEIVER])
    await reload_hosts(cluster)
    cancel = await support.wait_for_call(coflow.start_call(LEAD, "cancel"), 30)
    support.require("error" not in cancel, support.describe_result(cancel))
    await asyncio.sleep(REMOVAL_S)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    cluster.set_link_faults("dropped", [])
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")

    await asyncio.wait(calls.values(), timeout=TIMEOUT_S)
    return [
        f"{name} on host {RECEIVER} has no result {TIMEOUT_S} s after the heal"
        for name, call in calls.items()
        if not call.done()
    ]


support.run_scenario(check_miss, support.create_parser(__doc__))
