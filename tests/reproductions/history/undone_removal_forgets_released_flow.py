#!/usr/bin/python3
"""S9, B3: a released flow is delivered again after the removal of its lead is undone.

While the lead of a finish_late coflow is partitioned, host 0 reads flow 0 with allow_unknown_status,
releases it, and restarts. The other hosts then list the lead in removed_host_ids for 6 s. After the
heal and a reload of the original cluster file, the job repeats each Send that has failed, and the
coflow finishes late. Read must not return flow 0 again.

--absent has no restart and no Read: host 0 releases flow 1, which has not arrived, during the
removal. --control has the partition, but no removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6
REMOVAL_S = 6


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != LEAD]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def release_flow(coflow, flow_id):
    """Returns the ids of the flows whose Release has succeeded."""
    call = coflow.start_call(RECEIVER, "release", flow_ids=[flow_id])
    result = await support.wait_for_call(call, 15)
    print(f"Release of flow {flow_id}: {support.describe_result(result)}")
    return [] if "error" in result else [flow_id]


async def check_release(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=2, finish_late=True)
    await coflow.start_call(LEAD, "open")
    first_send = coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(1)

    cluster.set_link_faults("dropped", cluster.list_links(LEAD))
    if not options.absent:
        call = coflow.start_call(
            RECEIVER, "read", flow_ids=[0], options={"allow_unknown_status": True}
        )
        read = await support.wait_for_call(call, 20)
        support.require(read.get("result", {}).get("flows"), support.describe_result(read))
        released_ids = await release_flow(coflow, 0)
        support.require(released_ids, "flow 0 is not released")
        await cluster.restart_node(RECEIVER)
        await asyncio.sleep(3)
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_hosts(cluster)
    await asyncio.sleep(REMOVAL_S)
    if options.absent:
        released_ids = await release_flow(coflow, 1)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    cluster.set_link_faults("dropped", [])
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")
    await asyncio.sleep(2)

    print("first Send:", support.describe_result(await support.wait_for_call(first_send, 0.1)))
    sends = [coflow.start_send(sender, flow_id, RECEIVER) for flow_id, _, sender in flows]
    results = await asyncio.gather(*(support.wait_for_call(send, 15) for send in sends))
    print("Sends:", [result.get("error", "success") for result in results])
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print(f"Read: {support.describe_result(read)}")
    return [
        f"Read returns flow {flow_id}, whose Release has succeeded"
        for flow_id, _ in read.get("result", {}).get("flows", [])
        if flow_id in released_ids
    ]


parser = support.create_parser(__doc__)
parser.add_argument("--absent", action="store_true", help="release a flow that has not arrived")
support.run_scenario(check_release, parser)
