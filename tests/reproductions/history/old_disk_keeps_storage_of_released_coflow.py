#!/usr/bin/python3
"""Promises S9, R3 and O1: a release frees the storage, and survives an old disk.

A receiver is backed up, and its job then releases a complete coflow that has a retention of one day. After
`retry_period`, that one backup is restored. With --control, it is restored within `retry_period`.
"""

import asyncio

import support

LEAD, SENDER, RECEIVER = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(6, retry_period="3s")
    coflow = await cluster.create_coflow(
        LEAD, 1, [[0, RECEIVER, SENDER]], timeout=3, retention=86400
    )
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    send = await coflow.start_send(SENDER, 0, RECEIVER, size=5_000_000)
    support.require("error" not in send, f"send failed: {send}")
    snapshot = await cluster.save_snapshot(RECEIVER)
    support.require("error" not in await coflow.start_call(RECEIVER, "release"), "release failed")
    await asyncio.sleep(0 if options.control else 10)
    await cluster.stop_node(RECEIVER)
    cluster.replace_disk(RECEIVER, snapshot)
    await cluster.start_node(RECEIVER)
    support.require(await cluster.wait_for_repair(30) == {}, "the host has not caught up")
    exit_status, output = await cluster.run_command("drain", "--timeout", "25s", host=RECEIVER)
    print(f"drain: exit status {exit_status}: {output.strip()}")
    stored_bytes = (await cluster.get_metrics(RECEIVER))["stored_bytes"]
    if exit_status or stored_bytes:
        return [f"the coflow is released, but stored_bytes is {stored_bytes} and the drain fails"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
