#!/usr/bin/python3
"""Promise A12: a receiver that is silent for outcome_timeout causes at_risk with unreachable_host.

Receiver 2 of a bulk coflow is paused for 4 s and returns, so the job does not move its flows. Ten
seconds later it dies. The watcher must be told, because only the job can move the flows. Between
the two, get_status must not name the healthy host. --control omits the pause.
"""


import asyncio
import signal
import time

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1], [1, 2, 1]], timeout=600)
    watch = coflow.start_call(0, "open_and_watch")
    coflow.start_send(1, 0, 2)
    await asyncio.sleep(1)
    if not options.control:
        cluster.signal_node(2, signal.SIGSTOP)
        await asyncio.sleep(4)
        cluster.signal_node(2, signal.SIGCONT)
    await asyncio.sleep(10)

    violations = []
    status = (await coflow.start_call(0, "get_status"))["result"]
    if status["unreachable_host"] is not None:
        violations.append(
            f"get_status names host {status['unreachable_host']}, which has responded for 10 s"
        )
    kill_time = time.monotonic()
    await cluster.stop_node(2)
    await asyncio.sleep(15)
    for update in watch.updates:
        print(
            f"{update['time'] - kill_time:6.1f} s after the kill: {update['status']}, "
            f"at_risk {update['at_risk']}, unreachable_host {update['unreachable_host']}"
        )
    if not any(u["time"] > kill_time and u["unreachable_host"] == 2 for u in watch.updates):
        violations.append("the watcher has no update 15 s after the receiver died")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
