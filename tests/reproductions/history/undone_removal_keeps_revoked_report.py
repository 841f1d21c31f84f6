#!/usr/bin/python3
"""S17: after the removal of a lead is undone, it ignores the reports of a receiver for good.

Host 0 has synced its flow of a bulk coflow. The flow's sender restarts with an empty disk, so host 0
revokes its report and rebuilds the second copy. Meanwhile the lead is partitioned, and the other
hosts list it in removed_host_ids for 6 s. After the heal and a reload of the original cluster file,
both flows are sent, and the coflow must complete. --control has the partition, but no removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6
FLOW_BYTES = 30_000_000
REMOVAL_S = 6
COMPLETION_TIMEOUT_S = 30


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != LEAD]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def wait_for_metric(cluster, host, name):
    async with asyncio.timeout(60):
        while not (await cluster.get_metrics(host))[name]:
            await asyncio.sleep(0.05)


async def check_completion(cluster, options):
    await cluster.start_cluster(HOST_COUNT, link_mbps=100, shaping={"enabled": True})
    flows = [[0, RECEIVER, SENDER], [1, LEAD, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    await coflow.start_call(LEAD, "open")
    coflow.start_send(SENDER, 0, RECEIVER, FLOW_BYTES)
    await wait_for_metric(cluster, RECEIVER, "flows_verified")
    await asyncio.sleep(2)

    await cluster.jobs[SENDER, 0].kill_process()
    await cluster.stop_node(SENDER)
    cluster.replace_disk(SENDER)
    await cluster.start_host(SENDER)
    await wait_for_metric(cluster, RECEIVER, "peer_restarts")
    await asyncio.sleep(0.3)
    cluster.set_link_faults("dropped", cluster.list_links(LEAD))
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_hosts(cluster)
    await asyncio.sleep(REMOVAL_S)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    cluster.set_link_faults("dropped", [])
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")

    coflow.start_send(SENDER, 0, RECEIVER, FLOW_BYTES)
    send = coflow.start_send(LAST_SENDER, 1, LEAD)
    result = await support.wait_for_call(send, COMPLETION_TIMEOUT_S)
    print(f"Send of the last flow: {support.describe_result(result)}")
    if "error" not in result:
        return []
    await cluster.restart_node(RECEIVER)
    later_result = await support.wait_for_call(send, COMPLETION_TIMEOUT_S)
    print(f"after a restart of host 0: {support.describe_result(later_result)}")
    return [f"all flows are sent, but Send gives {support.describe_result(result)}"]


support.run_scenario(check_completion, support.create_parser(__doc__))
