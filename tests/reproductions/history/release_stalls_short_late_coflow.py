#!/usr/bin/python3
"""Promise S20 and docs/stored-coflows.md#retention: a release of single flows lets a `finish_late` coflow go on.

One of two receivers is cut off from the lead before its flow arrives. Its job reads that flow with
`allow_unknown_status` and releases it by id, as `coflow recv --partial` does. The partition then heals. The
coflow has a timeout of 1 s, or is recomputable with --recomputable. With --control, it is a bulk coflow.
"""

import asyncio

import support

LEAD, RECEIVER, OTHER_RECEIVER, SENDER = 0, 1, 2, 3


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(
        LEAD,
        1,
        [[0, RECEIVER, SENDER], [1, OTHER_RECEIVER, SENDER]],
        timeout=2 if options.control or options.recomputable else 1,
        finish_late=True,
        recomputable=options.recomputable and not options.control,
    )
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    await asyncio.sleep(0.2)
    cluster.set_link_faults("dropped", [(LEAD, RECEIVER), (RECEIVER, LEAD)])
    coflow.start_send(SENDER, 0, RECEIVER)
    future = coflow.start_send(SENDER, 1, OTHER_RECEIVER)
    read = await coflow.start_call(RECEIVER, "read", options={"allow_unknown_status": True})
    support.require(read.get("result", {}).get("flows"), f"flow 0 is not readable: {read}")
    release = await coflow.start_call(RECEIVER, "release", flow_ids=[0])
    support.require("error" not in release, f"release failed: {release}")
    cluster.set_link_faults("dropped", [])
    await asyncio.sleep(2)
    coflow.start_send(SENDER, 0, RECEIVER)
    send = await support.wait_for_call(future, 25)
    print("send of flow 1:", support.describe_result(send))
    print("status:", support.describe_result(await coflow.start_call(LEAD, "get_status")))
    if "error" in send:
        return ["every flow was synced, but the coflow has not finished 25 s after the heal"]
    return []


parser = support.create_parser(__doc__)
parser.add_argument("--recomputable", action="store_true")
support.run_scenario(run_scenario, parser)
