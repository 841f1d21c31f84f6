#!/usr/bin/python3
"""Promises S13, S20 and A13: a bulk coflow resumes after a restart of its lead.

Receiver 2 is lost. The job moves its flow to host 3, and the operator deletes host 2 from the
cluster file, both as documented. The lead's daemon then gets a planned restart with its disk
intact. --control leaves host 2 in the cluster file.
"""


import asyncio
import signal

import support

TIMEOUT_SECONDS = 20


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflows, watches = [], []
    for coflow_id, finish_late in [(1, False), (2, True)]:
        coflows.append(
            await cluster.create_coflow(
                0, coflow_id, [[0, 2, None]], timeout=TIMEOUT_SECONDS, finish_late=finish_late
            )
        )
        watches.append(coflows[-1].start_call(0, "open_and_watch"))
    await asyncio.sleep(1)
    await cluster.stop_node(2)
    for coflow in coflows:
        end = await coflow.start_call(0, "move_receiver", from_host=2, to_host=3)
        support.require("error" not in end, f"move_receiver failed: {end}")
    if not options.control:
        cluster.hosts.remove(2)
        cluster.write_cluster_file()
        for host in cluster.hosts:
            exit_status, output = await cluster.run_command("reload", host=host)
            support.require(exit_status == 0, f"reload of host {host} failed: {output}")
    await asyncio.sleep(1)
    await cluster.restart_node(0, signal.SIGTERM)
    await asyncio.sleep(3)

    sends = [coflow.start_send(1, 0, 3) for coflow in coflows]
    ends = await asyncio.gather(
        *[support.wait_for_call(send, TIMEOUT_SECONDS + 25) for send in sends]
    )
    violations = []
    for end, watch, name in zip(ends, watches, ["without finish_late", "with finish_late"]):
        watch_end = await support.wait_for_call(watch, 2)
        print(f"{name}: send to the new receiver: {support.describe_result(end)}")
        print(f"{name}: open_and_watch: {support.describe_result(watch_end)}")
        if "error" in end:
            violations.append(f"the coflow {name} did not resume")
        if "error" in watch_end:
            violations.append(f"the running open_and_watch {name} failed with {watch_end['error']}")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
