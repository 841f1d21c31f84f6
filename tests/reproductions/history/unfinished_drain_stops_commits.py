#!/usr/bin/python3
"""Promises O4 and S7: two of three running hosts commit, unless one has finished its drain.

Host 2 holds an unreleased flow, so its drain exits with 11. Host 1 is then killed. Host 0 must
still complete a stored coflow and confirm a release (K990). --control omits the drain.
"""

import support


async def send_local_flow(cluster, host, coflow_id):
    coflow = await cluster.create_coflow(host, coflow_id, [[1, host, host]], timeout=15)
    coflow.start_call(host, "open")
    return coflow, await support.wait_for_call(coflow.start_send(host, 1, host), 18)


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    old_coflow, send = await send_local_flow(cluster, 0, 1)
    support.require("error" not in send, f"the first Send failed: {send}")
    _, send = await send_local_flow(cluster, 2, 2)
    support.require("error" not in send, f"the second Send failed: {send}")
    if not options.control:
        exit_status, output = await cluster.run_command("drain", "--timeout", "4s", host=2)
        support.require(exit_status == 11, f"drain exited with {exit_status}: {output}")
    await cluster.stop_node(1)
    _, send = await send_local_flow(cluster, 0, 3)
    release = await support.wait_for_call(old_coflow.start_call(0, "release"), 12)
    return [support.describe_result(end) for end in (send, release) if "error" in end]


support.run_scenario(run_scenario, support.create_parser(__doc__))
