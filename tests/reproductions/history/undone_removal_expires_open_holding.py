#!/usr/bin/python3
"""S29, S17: while its lead is removed, the retention of a running coflow ends on a receiver.

Host 0 has one of its two flows of a bulk coflow with a retention of 10 s. The lead is partitioned,
and the other hosts list it in removed_host_ids for 20 s. After the heal and a reload of the original
cluster file, both flows are sent, and the coflow must complete. --control has the partition, but no
removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6
RETENTION_S = 10
REMOVAL_S = 20


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != LEAD]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_completion(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600, retention=RETENTION_S)
    await coflow.start_call(LEAD, "open")
    coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(2)

    cluster.set_link_faults("dropped", cluster.list_links(LEAD))
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_hosts(cluster)
    await asyncio.sleep(REMOVAL_S)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    cluster.set_link_faults("dropped", [])
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")

    for _ in range(3):
        sends = [coflow.start_send(sender, flow_id, RECEIVER) for flow_id, _, sender in flows]
        results = await asyncio.gather(*(support.wait_for_call(send, 10) for send in sends))
        print("Sends:", [result.get("error", "success") for result in results])
        if not any("error" in result for result in results):
            return []
        await asyncio.sleep(5)
    status = await support.wait_for_call(coflow.start_call(LEAD, "get_status"), 10)
    return [
        f"Send gives {support.describe_result(results[0])}; "
        f"GetStatus gives {support.describe_result(status)}"
    ]


support.run_scenario(check_completion, support.create_parser(__doc__))
