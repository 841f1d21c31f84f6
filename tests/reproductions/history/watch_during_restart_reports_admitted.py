#!/usr/bin/python3
"""Promises B5 and A7: the status only moves forward. K70 still shows after a daemon restart.

A job sees complete. Its daemon crashes, the job starts a watch, and the daemon
restarts 3 s later. On the sender's host, the watch reports admitted before it reports complete.
--control starts the watch after the restart.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    violations = []
    for host in (2, 1):  # The receiver, and then the sender.
        coflow = await cluster.create_coflow(0, host, [[0, 2, 1]], timeout=60)
        ends = await asyncio.gather(
            coflow.start_call(0, "open"),
            coflow.start_send(1, 0, 2),
            coflow.start_call(host, "watch"),
        )
        support.require(all("error" not in end for end in ends), f"the coflow failed: {ends}")
        await cluster.stop_node(host)
        await asyncio.sleep(0.1)
        if not options.control:
            watch = coflow.start_call(host, "watch")
        await asyncio.sleep(3)
        await cluster.start_node(host)
        support.require(await cluster.wait_for_repair(30) == {}, "the cluster is not healthy")
        if options.control:
            watch = coflow.start_call(host, "watch")
        updates = ends[-1]["updates"] + (await watch)["updates"]
        statuses = [update["status"] for update in updates if not update["at_risk"]]
        print(f"the job on host {host} saw {statuses}")
        first_index = statuses.index("complete")
        if set(statuses[first_index:]) != {"complete"}:
            violations.append(f"the status went backward on host {host}: {statuses}")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
