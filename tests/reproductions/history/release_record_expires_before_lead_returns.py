#!/usr/bin/python3
"""S9, B3: a receiver forgets a release while the coflow can run, and delivers the flow again.

The lead of a finish_late coflow is partitioned, and in removed_host_ids. Host 0 reads flow 0 with
allow_unknown_status, and releases it and the absent flow 1 by id. The removal is undone, but the
partition lasts for longer than missed_retention and retry_period. The job then repeats each Send.
Read must return neither flow.

--whole releases the whole coflow instead, and host 0 restarts after the undo. With --bulk, the
coflow has a long timeout and no finish_late, host 0 restarts before the removal and releases the
whole coflow, and the removal lasts until the heal. With --control, the heal follows the undo at
once.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD = range(3)
HOST_COUNT = 6
RETRY_PERIOD_S = 5
BULK_TIMEOUT_S = 70


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != LEAD]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_release(cluster, options):
    await cluster.start_cluster(HOST_COUNT, retry_period=f"{RETRY_PERIOD_S}s")
    flows = [[flow_id, RECEIVER, SENDER] for flow_id in range(3)]
    timeout = BULK_TIMEOUT_S if options.bulk else 2
    coflow = await cluster.create_coflow(
        LEAD, 1, flows, timeout=timeout, finish_late=not options.bulk
    )
    await coflow.start_call(LEAD, "open")
    coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(1)

    cluster.set_link_faults("dropped", cluster.list_links(LEAD))
    if options.bulk:
        await cluster.restart_node(RECEIVER)
        await asyncio.sleep(2)
        release_call = coflow.start_call(RECEIVER, "release")
        await asyncio.sleep(0.5)
    cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_hosts(cluster)
    await asyncio.sleep(5)
    flow_ids = None if options.whole or options.bulk else [0, 1]
    if not options.bulk:
        call = coflow.start_call(
            RECEIVER, "read", flow_ids=[0], options={"allow_unknown_status": True}
        )
        print("first Read:", support.describe_result(await support.wait_for_call(call, 20)))
        release_call = coflow.start_call(RECEIVER, "release", flow_ids=flow_ids)
    release = await support.wait_for_call(release_call, 20)
    support.require("error" not in release, f"Release: {support.describe_result(release)}")
    wait_time = 0 if options.control else RETRY_PERIOD_S + 18
    await asyncio.sleep(wait_time if options.bulk else 0)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    if options.whole:
        await cluster.restart_node(RECEIVER)
    await asyncio.sleep(0 if options.bulk else wait_time)
    cluster.set_link_faults("dropped", [])
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")
    await asyncio.sleep(2)

    sends = [coflow.start_send(sender, flow_id, RECEIVER) for flow_id, _, sender in flows]
    results = await asyncio.gather(*(support.wait_for_call(send, 15) for send in sends))
    print("Sends:", [result.get("error", "success") for result in results])
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print(f"Read: {support.describe_result(read)}")
    return [
        f"Read returns flow {flow_id}, whose Release has succeeded"
        for flow_id, _ in read.get("result", {}).get("flows", [])
        if flow_ids is None or flow_id in flow_ids
    ]


parser = support.create_parser(__doc__)
parser.add_argument("--whole", action="store_true", help="release the whole coflow, and restart")
parser.add_argument("--bulk", action="store_true", help="use a bulk coflow without finish_late")
support.run_scenario(check_release, parser)
