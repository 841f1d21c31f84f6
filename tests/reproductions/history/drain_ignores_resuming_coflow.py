#!/usr/bin/python3
"""Promise O1: `coflow drain` exits with 0 only when the coflows that the host leads have ended.

The lead of a running bulk coflow is draining while the receiver is paused. Its daemon restarts, which ends the
draining, so the operator's script repeats the drain at once. With --control, it waits 1 s first.
"""

import asyncio
import signal

import support

LEAD, RECEIVER = 0, 8


async def run_scenario(cluster, options):
    await cluster.start_cluster(16)
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, 1]], timeout=600)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    await asyncio.sleep(1)
    cluster.signal_node(RECEIVER, signal.SIGSTOP)
    exit_status, output = await cluster.run_command("drain", "--timeout", "2s", host=LEAD)
    support.require(exit_status == 11, f"the first drain has exit status {exit_status}: {output}")
    await cluster.restart_node(LEAD)
    await asyncio.sleep(1 if options.control else 0)
    for _ in range(100):
        exit_status, output = await cluster.run_command("drain", "--timeout", "3s", host=LEAD)
        if exit_status in (0, 11):
            break
    cluster.signal_node(RECEIVER, signal.SIGCONT)
    print(f"drain: exit status {exit_status}: {output.strip()}")
    status = await coflow.start_call(LEAD, "get_status")
    print("status:", support.describe_result(status))
    if exit_status == 0 and not status["result"]["is_final"]:
        return ["the drain exited with 0 while the host leads a running coflow"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
