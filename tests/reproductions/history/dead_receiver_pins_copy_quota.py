#!/usr/bin/python3
"""R2: the unfinished copy of a dead receiver keeps a holder's quota until the coflow's deadline.

Host 0 sends a large flow to itself, and is lost for good while it forwards it to the lead. The job
cancels the coflow, and the operator lists host 0 in removed_host_ids and prunes all orphans. The
lead then has no flow, copy or orphan, so it must accept a Send of the same size.
--control cancels the coflow while host 0 still runs.
"""

import asyncio

import support

RECEIVER, LEAD, OTHER_RECEIVER = range(3)
HOST_COUNT = 5
FLOW_BYTES = 50_000_000
QUOTA_BYTES = 120_000_000


async def wait_for_forwarded_bytes(cluster):
    for _ in range(300):
        if (await cluster.get_metrics(LEAD))["payload_bytes_received"] > FLOW_BYTES / 10:
            return
        await asyncio.sleep(0.2)
    raise support.SetupError("host 0 has forwarded no flow to the lead")


async def check_quota(cluster, options):
    await cluster.start_cluster(
        HOST_COUNT, storage_quota_bytes=QUOTA_BYTES, link_mbps=100, shaping={"enabled": True}
    )
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, RECEIVER]], timeout=3600)
    await coflow.start_call(LEAD, "open")
    coflow.start_send(RECEIVER, 0, RECEIVER, FLOW_BYTES)
    await wait_for_forwarded_bytes(cluster)
    if options.control:
        await coflow.start_call(LEAD, "cancel")
        await asyncio.sleep(3)
    await cluster.stop_node(RECEIVER)
    cancel = await support.wait_for_call(coflow.start_call(LEAD, "cancel"), 15)
    support.require("error" not in cancel, f"Cancel: {support.describe_result(cancel)}")

    cluster.hosts.remove(RECEIVER)
    cluster.write_cluster_file(removed_host_ids=[RECEIVER])
    for host in cluster.hosts:
        await cluster.run_command("reload", host=host)
    await asyncio.sleep(options.delay)
    await cluster.run_command("orphans", "prune", "--all", host=LEAD)
    await asyncio.sleep(1)
    metrics = await cluster.get_metrics(LEAD)
    usage = {name: metrics[name] for name in ("held_copy_bytes", "orphaned_bytes")}
    support.require(not any(usage.values()), f"the lead still has copies: {usage}")

    coflow = await cluster.create_coflow(LEAD, 2, [[0, OTHER_RECEIVER, LEAD]], timeout=60)
    await coflow.start_call(LEAD, "open")
    send = await support.wait_for_call(coflow.start_send(LEAD, 0, OTHER_RECEIVER, FLOW_BYTES), 70)
    print(f"Send of a new coflow: {support.describe_result(send)}")
    return [f"with {usage}, Send gives {support.describe_result(send)}"] if "error" in send else []


parser = support.create_parser(__doc__)
parser.add_argument("--delay", type=float, default=40, help="seconds before the new Send")
support.run_scenario(check_quota, parser)
