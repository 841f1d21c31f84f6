#!/usr/bin/python3
"""Promises R3, S9, A5 and O1: releasing all of a host's flows frees them, and lets it drain.

The lead of a finish_late coflow is down. `coflow recv --partial` on receiver 2 writes and releases
both of its flows. The host keeps their bytes and the sender their copies, a Read succeeds with no
flow instead of failing with not_found, and the host's drain does not end. 43173b6 passes.
--control omits finish_late.
"""

import asyncio

import support

LEAD, SENDER, RECEIVER, OTHER_RECEIVER = 0, 1, 2, 3


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, SENDER], [2, OTHER_RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=4, finish_late=not options.control)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    for flow_id in (0, 1):
        coflow.start_send(SENDER, flow_id, RECEIVER, size=2 << 20)
    await asyncio.sleep(3)
    await cluster.stop_node(LEAD)
    _, output = await cluster.run_command(
        "recv", coflow.spec, "--partial", "-o", cluster.directory / "flows", host=RECEIVER
    )
    support.require("wrote 2 flows" in output, f"recv failed: {output}")
    await asyncio.sleep(5)

    violations = []
    for host, gauge in ((RECEIVER, "stored_bytes"), (SENDER, "held_copies")):
        if value := (await cluster.get_metrics(host))[gauge]:
            violations.append(f"{gauge} of host {host} is {value} after the release of all flows")
    end = await coflow.start_call(RECEIVER, "read", options={"allow_unknown_status": True})
    if end.get("error") != "NotFoundError":
        violations.append(f"read of the released flows: {support.describe_result(end)}")
    exit_status, output = await cluster.run_command(
        "drain", "--timeout", "45s", host=RECEIVER, timeout=60
    )
    if exit_status != 0:
        violations.append(f"drain exited with {exit_status}: {output.strip()}")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
