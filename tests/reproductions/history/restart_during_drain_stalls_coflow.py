#!/usr/bin/python3
"""S17, B9: a bulk coflow never completes after a draining holder restarts during a handover.

Host 0 sends flows to itself, so the lead holds their second copies. The lead drains, and restarts
with an empty disk while host 0 copies the first flows to other hosts. Once every flow has a second
copy again, the last flow is sent, and the coflow must complete. --keep-disk only restarts the lead,
which needs several runs. --control omits the drain.
"""

import asyncio

import support

RECEIVER, LEAD, LAST_SENDER = range(3)
HOST_COUNT = 5
FLOW_COUNT = 1500
FLOW_BYTES = 8000
LARGE_FLOW_COUNT = 64
LARGE_FLOW_BYTES = 300_000
COMPLETION_TIMEOUT_S = 30


async def wait_for_copies(cluster, hosts, min_count):
    async with asyncio.timeout(120):
        while True:
            metrics = await asyncio.gather(*map(cluster.get_metrics, hosts))
            counts = [values["held_copies"] if values else 0 for values in metrics]
            if sum(counts) >= min_count:
                print(f"copies on hosts {hosts}: {counts}")
                return sum(counts)
            await asyncio.sleep(0.1)


async def check_completion(cluster, options):
    await cluster.start_cluster(HOST_COUNT, link_mbps=100, shaping={"enabled": True})
    flows = [[flow_id, RECEIVER, RECEIVER] for flow_id in range(FLOW_COUNT)]
    flows.append([FLOW_COUNT, RECEIVER, LAST_SENDER])
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    await coflow.start_call(LEAD, "open")
    for flow_id in range(LARGE_FLOW_COUNT):
        coflow.start_send(RECEIVER, flow_id, RECEIVER, LARGE_FLOW_BYTES)
    await wait_for_copies(cluster, cluster.hosts, LARGE_FLOW_COUNT)
    for flow_id in range(LARGE_FLOW_COUNT, FLOW_COUNT):
        coflow.start_send(RECEIVER, flow_id, RECEIVER, FLOW_BYTES)
    await wait_for_copies(cluster, cluster.hosts, FLOW_COUNT)

    if not options.control:
        other_hosts = [host for host in cluster.hosts if host != LEAD]
        other_count = await wait_for_copies(cluster, other_hosts, 0)
        drain = asyncio.create_task(cluster.run_command("drain", host=LEAD, timeout=3))
        await wait_for_copies(cluster, other_hosts, other_count + 1)
    await cluster.stop_node(LEAD)
    if not options.keep_disk:
        cluster.replace_disk(LEAD)
    await cluster.start_node(LEAD)
    if not options.control:
        await drain
    await wait_for_copies(cluster, cluster.hosts, FLOW_COUNT)
    support.require(await cluster.wait_for_repair(30) == {}, "the cluster is not repaired")

    send = coflow.start_send(LAST_SENDER, FLOW_COUNT, RECEIVER)
    result = await support.wait_for_call(send, COMPLETION_TIMEOUT_S)
    print(f"Send of the last flow: {support.describe_result(result)}")
    if "error" not in result:
        return []
    await wait_for_copies(cluster, cluster.hosts, FLOW_COUNT + 1)
    await cluster.restart_node(RECEIVER)
    later_result = await support.wait_for_call(send, COMPLETION_TIMEOUT_S)
    print(f"after a restart of host 0: {support.describe_result(later_result)}")
    return [f"every flow has two copies, but Send gives {support.describe_result(result)}"]


parser = support.create_parser(__doc__)
parser.add_argument("--keep-disk", action="store_true", help="restart the lead with its disk")
support.run_scenario(check_completion, parser)
