#!/usr/bin/python3
"""A rack of 40 receivers dies during a shuffle. Its job must learn of all of them within 5 s, move
them, and complete the coflow. The copies for those receivers must then be freed."""

import argparse
import asyncio

from fleet import (
    Fleet,
    Holding,
    StoredHistory,
    coflow,
    get_elapsed_s,
    log_step,
    make_payload,
    run_scenario,
)

HOST_COUNT = 72
LOST_HOSTS = list(range(32, HOST_COUNT))
FLOW_BYTES = 100_000
NOTICE_TIMEOUT_S = 5


async def check_rack_move(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    await fleet.wait_for_repair(60)
    lead, sender = await fleet.get_client(0), await fleet.get_client(1)
    flows = [coflow.ExpectedFlow(host, host, 1) for host in fleet.hosts]
    spec = lead.create_spec(1, flows, timeout=60)
    await lead.open(spec, flows)

    def send_flow(flow_id: int, receiver: int) -> object:
        return sender.send(spec, flow_id, make_payload(spec, flow_id, FLOW_BYTES), receiver)

    first_sends = [send_flow(host, host) for host in fleet.hosts[1:]]
    await asyncio.sleep(2)
    await fleet.stop_hosts(LOST_HOSTS)
    fault_s = get_elapsed_s()
    named_hosts = set()
    async for update in lead.watch(spec):
        named_hosts.add(update.unreachable_host)
        if named_hosts >= set(LOST_HOSTS):
            break
    notice_s = get_elapsed_s() - fault_s
    log_step(f"the watch named {len(named_hosts - {None})} hosts within {notice_s:.1f} s")

    # Half by the library, and half by the command.
    for host in LOST_HOSTS[:20]:
        await lead.move_receiver(spec, host, host % 32)
    lists = (
        ",".join(str(host % modulus) for host in LOST_HOSTS[20:]) for modulus in (HOST_COUNT, 32)
    )
    if (moved := await fleet.run_cli(0, "move", spec, *lists)).returncode != 0:
        return [f"coflow move failed: {moved.stderr}"]
    log_step(f"moved {len(LOST_HOSTS)} receivers {get_elapsed_s() - fault_s:.1f} s after the fault")
    await asyncio.gather(send_flow(0, 0), *(send_flow(host, host % 32) for host in LOST_HOSTS))
    await asyncio.gather(*first_sends, return_exceptions=True)
    log_step(f"the coflow is complete {get_elapsed_s() - fault_s:.1f} s after the fault")

    problems = [f"the notices took {notice_s:.1f} s"] if notice_s > NOTICE_TIMEOUT_S else []
    for host in fleet.daemons:
        holding = Holding(spec, host, fleet.hosts[host::32], FLOW_BYTES)
        if error := await history.read_flows(holding):
            problems.append(f"host {host}: {error}")
        await history.release_flows(holding)
    if gauges := await fleet.wait_for_repair(30, ["held_copies"]):
        problems.append(f"copies remain: {gauges}")
    return problems


run_scenario(
    lambda arguments: Fleet(range(HOST_COUNT), lambda host: min(host // 8, 4)),
    check_rack_move,
    __doc__,
)
