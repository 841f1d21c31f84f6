#!/usr/bin/python3
"""Promises S13, S20 and O4: a bulk coflow resumes after the loss of its lead's disk.

docs/guarantees.md says that a connected client repeats Open by itself. Host 0 leads two coflows
from host 1 to host 2, with `open` followed by `watch`, and its job stays connected. Its daemon
restarts with an empty data directory. --control keeps the directory.

With --repeat-open the job repeats `open` itself, and the daemon then restarts again with its disk.
"""


import asyncio
import signal

import support

TIMEOUT_SECONDS = 20


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflows = []
    for coflow_id, finish_late in [(1, False), (2, True)]:
        coflow = await cluster.create_coflow(
            0, coflow_id, [[0, 2, 1]], timeout=TIMEOUT_SECONDS, finish_late=finish_late
        )
        support.require("error" not in await coflow.start_call(0, "open"), "open failed")
        coflow.start_call(0, "watch")
        coflows.append(coflow)
    await asyncio.sleep(2)
    await cluster.stop_node(0)
    if not options.control:
        cluster.replace_disk(0)
    await cluster.start_node(0)
    support.require(await cluster.wait_for_repair(8) == {}, "the cluster is not repaired after 8 s")
    if options.repeat_open:
        for coflow in coflows:
            support.require(
                "error" not in await coflow.start_call(0, "open"), "the second open failed"
            )
        await asyncio.sleep(2)
        await cluster.restart_node(0, signal.SIGTERM)

    sends = [coflow.start_send(1, 0, 2) for coflow in coflows]
    ends = await asyncio.gather(
        *[support.wait_for_call(send, TIMEOUT_SECONDS + 25) for send in sends]
    )
    violations = []
    for end, name in zip(ends, ["without finish_late", "with finish_late"]):
        print(f"send of 1000 bytes {name}: {support.describe_result(end)}")
        if "error" in end:
            violations.append(f"the coflow {name} did not resume in a healthy cluster")
    return violations


parser = support.create_parser(__doc__)
parser.add_argument("--repeat-open", action="store_true")
support.run_scenario(run_scenario, parser)
