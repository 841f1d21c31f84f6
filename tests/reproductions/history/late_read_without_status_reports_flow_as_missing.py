#!/usr/bin/python3
"""S8: Read names a flow as missing that a Read with allow_unknown_status has delivered.

While the lead of a finish_late coflow is paused, host 1 reads flow 1 from its open manifest. It then
returns with an empty disk, gets its list again, and the coflow is cancelled. Read must not name flow
1 as missing.

--control keeps the disk.
"""

import asyncio
import signal

import support

LEAD, RECEIVER, SENDER = 0, 1, 2


async def check_read(cluster, options):
    await cluster.start_cluster(6)
    flows = [[1, RECEIVER, SENDER], [2, RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=2, finish_late=True)
    await coflow.start_call(LEAD, "open")
    send = coflow.start_send(SENDER, 1, RECEIVER)
    await asyncio.sleep(1)
    cluster.signal_node(LEAD, signal.SIGSTOP)
    read = await support.wait_for_call(
        coflow.start_call(RECEIVER, "read", flow_ids=[1], options={"allow_unknown_status": True}),
        20,
    )
    support.require(read.get("result", {}).get("flows"), f"Read: {support.describe_result(read)}")
    await support.wait_for_call(send, 20)
    cluster.signal_node(LEAD, signal.SIGCONT)
    await cluster.stop_node(RECEIVER)
    if not options.control:
        cluster.replace_disk(RECEIVER)
    await cluster.start_node(RECEIVER)
    await asyncio.sleep(4)
    await coflow.start_call(LEAD, "cancel")
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read", flow_ids=[1]), 20)
    if read.get("result", {}).get("missing"):
        return [f"Read of the delivered flow: {support.describe_result(read)}"]
    return []


support.run_scenario(check_read, support.create_parser(__doc__))
