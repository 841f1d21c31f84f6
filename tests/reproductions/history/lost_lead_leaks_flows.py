#!/usr/bin/python3
"""Promises A3, O19, O1 and O4: `retention` or `coflow prune` frees the flows of a crashed job.

Host 2 has all of its flows of two coflows, one of which has a retention of 2 s, when their lead is
lost for good with its job. The operator moves the lead to removed_host_ids. More than
retry_period after the deadline, the retention must have ended, and `coflow prune` must free the
other coflow, so that `coflow drain` can finish. --control lets the lead run past the deadline.
"""


import asyncio

import support

WAIT_SECONDS = 80


async def list_coflow_ids(cluster):
    reports = (await cluster.start_call(2, "find_coflows"))["result"]
    return sorted(report["id"] for report in reports)


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    for coflow_id, retention in [(1, 2), (2, 0)]:
        coflow = await cluster.create_coflow(
            0, coflow_id, [[0, 2, 1], [1, 3, 0]], timeout=4, retention=retention
        )
        support.require("error" not in await coflow.start_call(0, "open"), "open failed")
        coflow.start_send(1, 0, 2, size=1_000_000)
    await asyncio.sleep(6 if options.control else 2)
    await cluster.stop_node(0)
    await cluster.jobs[0, 0].kill_process()
    cluster.hosts.remove(0)
    cluster.settings["removed_host_ids"] = [0]
    cluster.write_cluster_file()
    for host in cluster.hosts:
        support.require((await cluster.run_command("reload", host=host))[0] == 0, "reload failed")
    await asyncio.sleep(WAIT_SECONDS)

    violations = []
    print((await cluster.run_command("list", host=2))[1], end="")
    if 1 in await list_coflow_ids(cluster):
        violations.append(
            f"coflow 1 (timeout 4 s, retention 2 s) is still stored after {WAIT_SECONDS} s"
        )
    print("prune:", await cluster.run_command("prune", "--older-than", "1s", host=2))
    if coflow_ids := await list_coflow_ids(cluster):
        violations.append(f"prune does not free coflows {coflow_ids}")
    exit_status, output = await cluster.run_command("drain", "--timeout", "10s", host=2)
    print("drain:", (exit_status, output))
    if exit_status != 0:
        violations.append(f"drain exits with {exit_status}")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
