#!/usr/bin/python3
"""K1901: a coflow is `missed` with the reason `deadline` only once its deadline has passed.

A lead is cut off for 5 s, during which its job releases 50 earlier coflows. 20 s after the heal, the
cluster is idle and repaired. The lead opens a coflow with a timeout of 16 s, whose only flow of 4 kB is
sent 1.5 s before the deadline. It must complete. --control omits the partition.
"""

import argparse
import asyncio
import time

from fleet import Fleet, SetupError, StoredHistory, coflow, log_step, run_scenario

HOST_COUNT = 5
LEAD, SENDER = 0, 1
PARTITION_S = 5
COFLOW_COUNT = 50
IDLE_S = 20
TIMEOUT_S = 16
SLACK_S = 1.5


async def check_deadline(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(30) or await history.probe_hosts(fleet.hosts, "before"):
        raise SetupError("the cluster did not start")
    for _ in range(COFLOW_COUNT):
        if await history.run_coflow(LEAD, [(SENDER, LEAD)], is_held=True) != "complete":
            raise SetupError("a coflow did not complete")
    if not arguments.control:
        fleet.set_drop_matches(f"ip {end} {fleet.get_address(LEAD)}/32" for end in ("src", "dst"))
    releases = asyncio.gather(*map(history.release_flows, history.held))
    await asyncio.sleep(PARTITION_S)
    if not arguments.control:
        fleet.set_drop_matches([])
    await releases
    await asyncio.sleep(IDLE_S)
    if await fleet.wait_for_repair(30):
        raise SetupError("the hosts are not repaired")
    log_step(f"commit_latency_ns is {(await fleet.get_metrics(LEAD))['commit_latency_ns']}")

    lead, sender = await fleet.get_client(LEAD), await fleet.get_client(SENDER)
    deadline = time.monotonic() + TIMEOUT_S
    spec = lead.create_spec(1000, [0], timeout=TIMEOUT_S)

    async def watch_coflow() -> str:
        async for update in lead.open_and_watch(spec, [0]):
            time_left_s = deadline - time.monotonic()
            text = f"{update.status} ({update.miss_reason}) {time_left_s:.3f} s before the deadline"
            log_step(text)
        return text

    watch = asyncio.create_task(watch_coflow())
    await asyncio.sleep(deadline - SLACK_S - time.monotonic())
    try:
        await sender.send(spec, 0, bytes(4000))
    except coflow.MissedError as error:
        return [f"the lead reported {await watch}; Send: {error}"]
    await watch
    return []


run_scenario(lambda _: Fleet(range(HOST_COUNT)), check_deadline, __doc__)
