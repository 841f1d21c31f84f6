#!/usr/bin/python3
"""Promise S19: after a miss, the lead names the absent flows.

A lead receives several bulk coflows that miss with one flow each. It is killed, and a GetStatus of
each coflow is pending while it restarts, cut off for its first 0.5 s. --control makes the calls 3 s
after the restart.
"""

import asyncio

import support

LEAD, SENDER = 0, 1


async def run_scenario(cluster, options):
    await cluster.start_cluster(4)
    flows = [[flow_id, LEAD, SENDER] for flow_id in range(options.flow_count)]

    async def run_missed_coflow(coflow_id):
        coflow = await cluster.create_coflow(LEAD, coflow_id, flows, timeout=4)
        await coflow.start_call(LEAD, "open")
        end = await coflow.start_send(SENDER, 0, LEAD)
        support.require(end.get("error") == "MissedError", support.describe_result(end))
        return coflow

    coflows = await asyncio.gather(*map(run_missed_coflow, range(1, options.coflow_count + 1)))
    await asyncio.sleep(3)
    await cluster.stop_node(LEAD)
    if options.control:
        await cluster.start_node(LEAD)
        await asyncio.sleep(3)
    calls = [coflow.start_call(LEAD, "get_status") for coflow in coflows]
    if not options.control:
        # The client reconnects before the witnesses respond.
        cluster.set_link_faults("dropped", cluster.list_links(LEAD))
        await cluster.start_node(LEAD)
        await asyncio.sleep(0.5)
        cluster.set_link_faults("dropped", [])
    updates = [end["result"] for end in await asyncio.gather(*calls) if "error" not in end]
    support.require(updates, "every GetStatus failed")
    empty_count = sum(u["status"] == "missed" and not u["late_flows"] for u in updates)
    print("lengths of late_flows:", [len(update["late_flows"]) for update in updates])
    return [f"{empty_count} of {len(updates)} misses name no late flow"] if empty_count else []


parser = support.create_parser(__doc__)
parser.add_argument("--flow-count", type=int, default=400)
parser.add_argument("--coflow-count", type=int, default=30)
support.run_scenario(run_scenario, parser)
