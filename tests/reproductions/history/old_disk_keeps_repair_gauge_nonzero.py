#!/usr/bin/python3
"""Promises O4, O5, S4 and R3: the repair gauges return to 0 after a return to an old disk.

Host 0 leads and sends a coflow with finish_late, which host 3 releases. Host 0 is drained and
removed. After retry_period, host 3 returns to a disk from before the release. Nothing is left to
repair. --control omits finish_late.
"""


import asyncio
import signal

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(
        0, 1, [[0, 3, 0]], timeout=2, finish_late=not options.control
    )
    ends = [await coflow.start_call(0, "open"), await coflow.start_send(0, 0, 3)]
    await asyncio.sleep(1)
    snapshot = await cluster.save_snapshot(3)
    ends.append(await coflow.start_call(3, "release"))
    support.require(all("error" not in end for end in ends), f"a call failed: {ends}")
    support.require((await cluster.run_command("drain", host=0))[0] == 0, "drain failed")
    await cluster.stop_node(0, signal.SIGTERM)
    cluster.hosts.remove(0)
    cluster.write_cluster_file()
    for host in cluster.hosts:
        support.require((await cluster.run_command("reload", host=host))[0] == 0, "reload failed")
    await asyncio.sleep(65)
    await cluster.stop_node(3)
    cluster.replace_disk(3, snapshot)
    await cluster.start_node(3)
    nonzero = await cluster.wait_for_repair(40)
    print("nonzero gauges:", nonzero)
    return [f"the gauges are {nonzero} after 40 s"] if nonzero else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
