#!/usr/bin/python3
"""Promise S20, docs/stored-coflows.md#retention: a release of single flows lets a finish_late coflow go on.

Receiver 2 has both of its flows, and receiver 3 lacks one, when the lead crashes. While the lead is
down, the job reads the flows of host 2 with allow_unknown_status, and releases them one at a time.
After the lead's restart host 2 refuses the coflow, which then fails for every host.
--control releases only the first of the two flows.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    flows = [[0, 2, 1], [1, 2, 1], [2, 3, 1]]
    coflow = await cluster.create_coflow(0, 1, flows, timeout=2, finish_late=True)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    for flow_id in (0, 1):
        coflow.start_send(1, flow_id, 2)
    await asyncio.sleep(3)
    await cluster.stop_node(0)
    end = await coflow.start_call(2, "read", options={"allow_unknown_status": True})
    support.require(len(end.get("result", {}).get("flows", [])) == 2, f"the read failed: {end}")
    for flow_id in [0] if options.control else [0, 1]:
        end = await coflow.start_call(2, "release", flow_ids=[flow_id])
        support.require("error" not in end, f"the release of flow {flow_id} failed: {end}")
    await cluster.start_node(0)
    await asyncio.sleep(3)
    end = await support.wait_for_call(coflow.start_send(1, 2, 3), 20)
    print(f"send of the last flow, to host 3: {support.describe_result(end)}")
    return ["releases of single flows failed the coflow"] if "error" in end else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
