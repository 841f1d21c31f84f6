#!/usr/bin/python3
"""S9: a flow that is released during the removal of its lead is delivered after the undo.

The lead is partitioned just before its Open, so host 0 has no flow list. Host 0 starts a Release of
flow 1, which has not arrived. It succeeds once the other hosts list the lead in removed_host_ids.
After the undo and the heal, the job sends both flows. Read must not return flow 1.

--finish-late uses a short finish_late coflow instead of a bulk one. With --control, the partition
follows the Open, so host 0 has the list.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD = range(3)
HOST_COUNT = 6


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != LEAD]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_release(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, SENDER]]
    timeout = 2 if options.finish_late else 600
    coflow = await cluster.create_coflow(
        LEAD, 1, flows, timeout=timeout, finish_late=options.finish_late
    )
    if not options.control:
        cluster.set_link_faults("dropped", [(LEAD, RECEIVER), (RECEIVER, LEAD)])
    opened = await support.wait_for_call(coflow.start_call(LEAD, "open"), 10)
    support.require("error" not in opened, f"Open: {support.describe_result(opened)}")
    await asyncio.sleep(0.5)
    cluster.set_link_faults("dropped", cluster.list_links(LEAD))
    call = coflow.start_call(RECEIVER, "release", flow_ids=[1])
    await asyncio.sleep(0.5)
    cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_hosts(cluster)
    release = await support.wait_for_call(call, 20)
    print(f"Release of flow 1: {support.describe_result(release)}")
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    cluster.set_link_faults("dropped", [])
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")
    await asyncio.sleep(2)

    sends = [coflow.start_send(sender, flow_id, RECEIVER) for flow_id, _, sender in flows]
    results = await asyncio.gather(*(support.wait_for_call(send, 15) for send in sends))
    print("Sends:", [result.get("error", "success") for result in results])
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print(f"Read: {support.describe_result(read)}")
    if "error" not in release and 1 in dict(read.get("result", {}).get("flows", [])):
        return ["Read returns flow 1, whose Release has succeeded"]
    return []


parser = support.create_parser(__doc__)
parser.add_argument("--finish-late", action="store_true", help="use a finish_late coflow")
support.run_scenario(check_release, parser)
