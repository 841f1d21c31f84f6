#!/usr/bin/python3
"""Promise A12: a silent receiver of a bulk coflow causes at_risk with unreachable_host.

A finish_late coflow with a timeout of 3 s is still running when receiver 2 dies, 1 s after the
deadline. No watch or GetStatus names that host, so the job cannot call MoveReceiver, which would
succeed, and the coflow waits for copy_retention. --control uses a timeout of 60 s.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(
        0, 1, [[0, 2, 1]], timeout=60 if options.control else 3, finish_late=True
    )
    watches = [coflow.start_call(0, "open_and_watch"), coflow.start_call(1, "watch")]
    await asyncio.sleep(4)
    await cluster.stop_node(2)
    coflow.start_send(1, 0, 2)
    await asyncio.sleep(15)
    status = await coflow.start_call(0, "get_status")
    updates = [status["result"], *watches[0].updates, *watches[1].updates]
    ends = [await coflow.start_call(0, "move_receiver", from_host=2, to_host=3)]
    ends.append(await coflow.start_send(1, 0, 3))
    support.require(all("error" not in end for end in ends), f"the coflow had ended: {ends}")
    if all(update["unreachable_host"] != 2 for update in updates):
        return ["receiver 2 of a running coflow was dead for 15 s, and no update named it"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
