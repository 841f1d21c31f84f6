#!/usr/bin/python3
"""Promise A12: a watcher gets `at_risk` with `unreachable_host` once for each outage (docs/stored-coflows.md#lost-hosts).

The only receiver of a bulk coflow is killed once, and a job on a third host watches. With --control, the job
watches on the lead.
"""

import support

LEAD, WATCHER, RECEIVER = 0, 1, 4


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, WATCHER]], timeout=12)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    future = coflow.start_call(LEAD if options.control else WATCHER, "watch")
    await cluster.stop_node(RECEIVER)
    updates = (await support.wait_for_call(future, 20))["updates"]
    notices = [update["status"] for update in updates if update["unreachable_host"] == RECEIVER]
    print("statuses of the updates with unreachable_host:", notices)
    support.require(notices, "no update has unreachable_host")
    if len(notices) > len(set(notices)):
        return [f"one outage caused {len(notices)} updates with unreachable_host"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
