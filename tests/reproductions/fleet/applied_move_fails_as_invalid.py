#!/usr/bin/python3
"""K1411: a MoveReceiver that fails with invalid_argument has moved no flow.

Host 0 moves the flows of host 1 to host 4, which is paused. During the call, host 0 restarts with a
cluster file that omits host 4, so the library repeats the call. --control omits host 4 before the call.
"""

import argparse
import asyncio
import signal

from fleet import Fleet, SetupError, StoredHistory, coflow, run_scenario

NEW_RECEIVER = 4


async def restart_lead_without_new_receiver(fleet: Fleet) -> None:
    fleet.hosts.remove(NEW_RECEIVER)
    fleet.write_cluster_file()
    await fleet.stop_hosts([0], signal.SIGKILL, closes_clients=False)
    await fleet.start_hosts([0])


async def check_move(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    await fleet.wait_for_repair(60)
    lead, sender = await fleet.get_client(0), await fleet.get_client(2)
    flows = [coflow.ExpectedFlow(0, receiver=1)]
    spec = lead.create_spec(1, flows, timeout=60)
    await lead.open(spec, flows)
    fleet.signal_hosts([NEW_RECEIVER], signal.SIGSTOP)
    if arguments.control:
        await restart_lead_without_new_receiver(fleet)
    move = asyncio.ensure_future(lead.move_receiver(spec, 1, NEW_RECEIVER))
    if not arguments.control:
        await asyncio.sleep(1)
        await restart_lead_without_new_receiver(fleet)
    (error,) = await asyncio.gather(move, return_exceptions=True)
    if error is None:
        raise SetupError("the move to a paused host has succeeded")
    if not isinstance(error, coflow.InvalidArgumentError):
        return []
    try:
        await asyncio.wait_for(sender.send(spec, 0, b"bytes", 1), 30)
    except coflow.ConflictError as conflict:
        return [f"MoveReceiver failed with '{error}', and Send with '{conflict}'"]
    return []


run_scenario(lambda _: Fleet(range(5)), check_move, __doc__)
